//! Runs the game's views, which say what a watcher is shown of an object.

use unzoned_api::host::{Access, Call, Host, Logic, Missing, Origin, Value, ViewId};
use unzoned_api::{Key, code};

use crate::CellId;
use crate::feed::{Content, call_name};
use crate::leader::Context;

pub(super) fn show(
    cx: &Context,
    here: CellId,
    logic: &dyn Logic,
    key: &Key,
    view: ViewId,
    value: &Option<Value>,
) -> Content {
    let call = Call {
        name: &call_name(key),
        args: key.as_str().as_bytes(),
        caller: "",
        origin: Origin::View(view),
        now_ms: cx.now.wall_ms(),
        seed: &0,
    };
    match logic.run(&call, &mut Only(key, value)) {
        Err(why) if why.code == code::FORBIDDEN => Content::OtherBuild(here),
        _ if value.is_none() => Content::Shown(None),
        Err(why) => Content::Failed(why),
        Ok(effects) => Content::Shown(Some(effects.reply)),
    }
}

/// A world of one object.
struct Only<'a>(&'a Key, &'a Option<Value>);

impl Host for Only<'_> {
    fn get(&mut self, key: &Key, _: Access) -> Result<Option<Value>, Missing> {
        Ok(self.1.clone().filter(|_| key == self.0))
    }

    fn mint(&mut self, kind: &str) -> Key {
        Key::from(kind)
    }
}

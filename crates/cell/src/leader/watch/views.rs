//! Runs the game's views, which say what a watcher is shown of an object.

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Host, Logic, Missing, Origin, Value, ViewId};

use crate::feed::{Content, call_name};
use crate::leader::Context;

pub(super) fn show(
    cx: &Context,
    logic: &dyn Logic,
    key: &Key,
    view: ViewId,
    value: &Option<Value>,
) -> Content {
    let Some(value) = value else { return Content::Shown(None) };
    let call = Call {
        name: &call_name(key),
        args: key.as_str().as_bytes(),
        caller: "",
        origin: Origin::View(view),
        now_ms: cx.now.wall_ms(),
        seed: 0,
    };
    logic
        .run(&call, &mut Only(key, value))
        .map_or_else(Content::Failed, |effects| Content::Shown(Some(effects.reply)))
}

/// A world of one object.
struct Only<'a>(&'a Key, &'a Value);

impl Host for Only<'_> {
    fn get(&mut self, key: &Key, _: Access) -> Result<Option<Value>, Missing> {
        Ok((key == self.0).then(|| self.1.clone()))
    }

    fn mint(&mut self, kind: &str) -> Key {
        Key::from(kind)
    }
}

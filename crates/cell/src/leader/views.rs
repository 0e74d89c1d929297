//! Runs the game's code for watchers: the rules that say who sees what, and the views. Neither changes anything.

use smol_str::{SmolStr, format_smolstr};
use unzoned_api::host::{Access, Call, Host, Logic, Missing, Origin, Permit, Rejection, Value, ViewId};
use unzoned_api::{Key, code};

use super::Context;
use super::attempt::Attempt;
use super::job::{Need, Needs};
use super::requests::Serving;
use crate::Event;
use crate::feed::{Content, Verdict};
use crate::request::Identity;

/// Asks the rules about one watcher, as a task of its session would run, or says what they need first.
pub(super) fn judge(
    serving: &mut Serving,
    session: &Key,
    who: &Identity,
    key: &Key,
) -> Result<Verdict, Needs> {
    let Serving { cx, desk, runner, age, turn } = serving;
    let call = Call {
        name: &name_for(key),
        args: key.as_str().as_bytes(),
        caller: &who.account,
        origin: Origin::Watcher { operator: who.operator },
        now_ms: cx.now.wall_ms(),
        seed: *turn.luck.seed.get_or_insert_with(|| rand::Rng::random(&mut runner.rng)),
    };
    let mut attempt = Attempt::new(
        desk,
        &mut runner.mint,
        &mut turn.luck.minted,
        *age,
        vec![Need::sure(session, Access::Write)],
    );
    let result = runner.logic.run(&call, &mut attempt);
    if attempt.missed {
        return Err(attempt.touched);
    }
    cx.counters.count(Event::WatchersJudged);
    Ok(match result.map(|effects| Permit::from_reply(&effects.reply)) {
        Ok(Some(Permit { view, is_fickle })) => {
            Verdict::Allowed { view, may_lapse: is_fickle || attempt.touched.len() > 1 }
        }
        Ok(None) => Verdict::Refused(Rejection::new(code::FORBIDDEN, "the game has named no view")),
        Err(rejection) => Verdict::Refused(rejection),
    })
}

pub(super) fn show(
    cx: &Context,
    logic: &dyn Logic,
    key: &Key,
    view: ViewId,
    value: &Option<Value>,
) -> Content {
    let Some(value) = value else { return Content::Shown(None) };
    let call = Call {
        name: &name_for(key),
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

/// What the call goes by in messages and bans.
fn name_for(key: &Key) -> SmolStr {
    format_smolstr!("watch {}", key.kind())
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

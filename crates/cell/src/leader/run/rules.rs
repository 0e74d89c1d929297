//! Runs the game's rules that say who may watch what. They change nothing.

use unzoned_api::host::{Call, Origin, Permit, Rejection};
use unzoned_api::{Key, code};

use super::attempt::Attempt;
use super::dice::Throw;
use super::serving::Serving;
use crate::Event;
use crate::feed::{Verdict, call_name};
use crate::request::Identity;
use crate::wire::errand::Needs;

/// Asks the rules about one watcher, as a task of its session would run, or says what they need first.
/// `touched` is what the runtime has already used for this.
pub(crate) fn judge(
    serving: &mut Serving,
    session: &Key,
    who: &Identity,
    key: &Key,
    touched: Needs,
) -> Result<Verdict, Needs> {
    let Serving { cx, objects, waiting, runner, age, turn, .. } = serving;
    let (name, args, origin) =
        (&call_name(key), key.as_str().as_bytes(), Origin::Watcher { operator: who.operator });
    // Rules that draw numbers are asked again and again, and each question has its own time.
    let seed = Throw { anchor: session, seq: age.born_us, name, args }.seed(cx.config.secret, origin);
    let call = Call { name, args, caller: &who.account, origin, now_ms: cx.now.wall_ms(), seed };
    let before = touched.len();
    let mut attempt = Attempt::new(objects, waiting, &mut runner.mint, &mut turn.luck.minted, *age, touched);
    let result = runner.logic.run(&call, &mut attempt);
    if attempt.missed {
        turn.has_paused = attempt.has_paused;
        return Err(attempt.touched);
    }
    cx.counters.count(Event::WatchersJudged);
    Ok(match result.map(|effects| Permit::from_reply(&effects.reply)) {
        Ok(Some(Permit { view, is_fickle })) => {
            Verdict::Allowed { view, may_lapse: is_fickle || attempt.touched.len() > before }
        }
        Ok(None) => Verdict::Refused(Rejection::new(code::FORBIDDEN, "the game has named no view")),
        Err(rejection) => Verdict::Refused(rejection),
    })
}

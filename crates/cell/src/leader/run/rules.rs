//! Runs the game's rules that say who may watch what. They change nothing.

use unzoned_api::host::{Call, Origin, Permit, Rejection};
use unzoned_api::{Key, code};

use super::attempt::Attempt;
use super::dice::Throw;
use super::serving::Serving;
use crate::Event;
use crate::feed::{Verdict, call_name};
use crate::request::Identity;
use crate::wire::errand::{Need, Needs};

/// Asks the rules about one watcher, as a task of its session would run, or says what they need first.
/// `touched` is what the runtime has already used for this.
pub(crate) fn judge(
    serving: &mut Serving,
    session: &Key,
    who: &Identity,
    key: &Key,
    touched: &[Need],
) -> Result<Verdict, Needs> {
    let Serving { scene, logic, txn, go, .. } = serving;
    let (name, args, origin) =
        (&call_name(key), key.as_str().as_bytes(), Origin::Watcher { operator: who.operator });
    // Rules that draw numbers are asked again and again, and each question has its own time.
    let seed = Throw { anchor: session, seq: txn.age.born_us, name, args }.seed(scene.config.secret, origin);
    let call = Call { name, args, caller: &who.account, origin, now_ms: scene.now.wall_ms(), seed };
    let mut attempt = Attempt::new(txn, &mut go.minted, touched);
    let result = logic.run(&call, &mut attempt);
    let (missed, has_paused, all) = (attempt.missed, attempt.has_paused, attempt.into_touched());
    if missed {
        go.has_paused = Some(has_paused);
        return Err(all);
    }
    txn.count(Event::WatchersJudged);
    Ok(match result.map(|effects| Permit::from_reply(&effects.reply)) {
        Ok(Some(Permit { view, is_fickle })) => {
            Verdict::Allowed { view, may_lapse: is_fickle || all.len() > touched.len() }
        }
        Ok(None) => Verdict::Refused(Rejection::new(code::FORBIDDEN, "the game has named no view")),
        Err(rejection) => Verdict::Refused(rejection),
    })
}

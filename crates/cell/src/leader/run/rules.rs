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
/// The session is its `anchor`, if the runtime has read that for it.
pub(crate) fn judge(
    serving: &mut Serving,
    session: &Key,
    who: &Identity,
    key: &Key,
    anchor: Option<&Key>,
) -> Result<Verdict, Needs> {
    let (scene, seq) = (serving.scene, serving.txn.age.born_us);
    let (name, args, origin) =
        (&call_name(key), key.as_str().as_bytes(), Origin::Watcher { operator: who.operator });
    // Rules that draw numbers are asked again and again, and each question has its own time.
    let seed = &Throw { secret: scene.config.secret, anchor: session, seq, name, args, origin };
    let call = Call { name, args, caller: &who.account, origin, now_ms: scene.now.wall_ms(), seed };
    let (result, touched) = Attempt::new(serving, anchor).look(&call)?;
    let has_read = touched.len() > usize::from(anchor.is_some());
    serving.txn.count(Event::WatchersJudged);
    Ok(match result.map(|effects| Permit::from_reply(&effects.reply)) {
        Ok(Some(Permit { view, is_fickle })) => Verdict::Allowed { view, may_lapse: is_fickle || has_read },
        Ok(None) => Verdict::Refused(Rejection::new(code::FORBIDDEN, "the game has named no view")),
        Err(rejection) => Verdict::Refused(rejection),
    })
}

//! A draw binds its task.
//!
//! What a task has drawn may decide whether it can finish at once. If those that cannot could be refused or given up, their
//! outcomes would be rarer than the game says. So such a task is written into its session, in the very entry that would have
//! had its answer. From then on:
//!
//! - **The session does nothing else first.** Whatever is sent under that `seq` runs the bound task instead. So does a resume,
//!   a drop, a logout or an alarm, before its own work. The same `seq` and arguments give the same [dice](super::dice).
//! - **It ends only with an answer from its handler.** A cell may still drop the job, as it does any other, and the gateway sends
//!   it again. But that refusal [spares](crate::request::Request::spare) the task, so its player is never told `busy`.
//! - **Its id is [claimed](super::id_claims)**, so that no other session can turn it into a repeat.
//! - **An alarm runs it** if nobody asks any more, or the player could keep a win for a better moment.
//!
//! [`Bindings`](crate::leader::gate::bindings::Bindings) limits how many there are.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use unzoned_api::Key;

use super::deeds::Deed;
use super::outcome::Halt;
use super::runner::{self, Finished};
use super::serving::{Serving, assignment};
use super::{id_claims, room};
use crate::leader::route::job::Phase;
use crate::request::{Outcome, TaskRef};
use crate::state::books::Alarm;
use crate::state::session::Session;
use crate::wire::errand::Needs;

/// A bound task's alarm rings after one to two of these.
const ALARM_PERIOD_MS: u64 = 4000;

/// The session's next task has drawn, and its attempt has come to nothing.
#[cold]
pub(super) fn bind(
    serving: &mut Serving,
    key: &Key,
    session: &mut Session,
    task: TaskRef,
    needs: Option<Needs>,
) -> Halt {
    id_claims::make(&mut serving.txn, &assignment(serving.scene, key, session, task));
    session.bind(task.into(), serving.scene.objects.draft().start());
    serving.write(key, session);
    // Nearly all have finished by then, many in a cell that could not clear the alarm. So a session's tasks share one for each period.
    let offset_ms = FxBuildHasher.hash_one(key.as_str()) % ALARM_PERIOD_MS;
    let due_ms =
        (serving.scene.now.wall_ms() + offset_ms).next_multiple_of(ALARM_PERIOD_MS) + ALARM_PERIOD_MS;
    let alarm = Alarm { due_ms: due_ms - offset_ms, key: key.clone() };
    if !serving.scene.objects.draft().books().alarms().contains_key(&alarm) {
        serving.txn.deed(Deed::SetAlarm(alarm.first_ring(), alarm));
    }
    serving.go.bound = task.seq;
    wait(serving, key, task, needs)
}

/// Whether the session has a bound task.
#[inline]
pub(super) fn holds(serving: &Serving, session: &mut Session) -> bool {
    if session.bound().is_some() {
        session.free_unless_bound_in(serving.scene.objects.draft().start());
    }
    session.bound().is_some()
}

/// Tries the session's bound task, whose turn has started.
#[cold]
pub(super) fn run(serving: &mut Serving, key: &Key, session: &Session) -> Result<Finished, Halt> {
    let task = TaskRef::from(session.bound().expect("the session has a bound task"));
    serving.go.bound = task.seq;
    if serving.turn.phase == Phase::Expired {
        return Err(Halt::PutOff);
    }
    let assignment = assignment(serving.scene, key, session, task);
    match runner::run(serving, &assignment) {
        Ok(finished) if !finished.lacks_room => {
            id_claims::release(&mut serving.txn, &assignment);
            Ok(finished)
        }
        unfinished => Err(wait(serving, key, task, unfinished.err())),
    }
}

/// For work that is not the session's tasks. It goes on only once the bound task has finished, if there is one.
pub(super) fn finish(serving: &mut Serving, key: &Key, session: &mut Session) -> Result<(), Halt> {
    if holds(serving, session) {
        let seq = session.next;
        serving.start(seq);
        let answer = run(serving, key, session)?.answer;
        session.finish(&answer);
        serving.write(key, session);
        serving.notify(session.connection, Outcome::Finished { seq, answer });
        serving.end_turn();
    }
    Ok(())
}

/// Without `needs`, it waits for room on a disk.
fn wait(serving: &mut Serving, key: &Key, task: TaskRef, needs: Option<Needs>) -> Halt {
    serving.txn.deed(Deed::Bound(Box::new((task.name.into(), key.clone(), task.seq))));
    needs.map(Halt::Needs).unwrap_or_else(|| {
        let since = Alarm { due_ms: serving.txn.age.born_us / 1000, key: key.clone() };
        serving.txn.deed(Deed::Stuck(Box::new((since, room::refusal().to_string()))));
        Halt::PutOff
    })
}

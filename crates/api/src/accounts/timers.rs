//! An account's list of the pending timers and calls that its tasks have made.
//!
//! A player's task often sets a timer that the world depends on, such as the end of an auction. So an erasure cancels
//! only the tasks that the game has named. The others go on with [`ERASED`] as their caller.

use unzoned_base::Rejection;

use super::settings::ERASED;
use crate::boundary::{CALL_KIND, HookSet, TIMER_KIND, Timer, is_builtin, is_player};
use crate::collections::SortedMap;
use crate::{Key, Result, Tx, code};

/// Takes the place of a timer whose task was rejected, and so could not take it off the list. Its argument is the account.
pub(crate) const UNLIST_TIMER: &str = "$unlist_timer";
/// Each has to be fetched from its home.
pub(super) const TIMERS_PER_STEP: usize = 128;

/// What stands on a list for a timer or a call: the former's name, or the latter's whole key.
pub(super) fn entry_of(work: &Key) -> String {
    if work.kind() == TIMER_KIND { work.name() } else { work.as_str() }.into()
}

/// The reverse of [`entry_of`].
pub(super) fn key_of(entry: &str) -> Key {
    if entry.starts_with(CALL_KIND) { entry.into() } else { Key::new(TIMER_KIND, entry) }
}

/// By their [entries](entry_of).
pub(super) fn timers_of(account: &str) -> SortedMap<String, ()> {
    SortedMap::of_kind("@timers", account)
}

impl Timer {
    /// What its object becomes by a run at `now_ms`, which has committed or has had this verdict.
    pub fn after_run(self, now_ms: u64, verdict: Option<&Rejection>, hooks: HookSet) -> Option<Timer> {
        match verdict {
            // What it worked on has gone with the account.
            Some(verdict) if self.caller == ERASED && verdict.code == code::NOT_FOUND => None,
            Some(_) if self.period_ms.is_none() && hooks.tracks_accounts() && is_player(&self.caller) => {
                let account = rmp_serde::to_vec(&self.caller).expect("it is plain data");
                Some(Timer::once(UNLIST_TIMER, account.into(), "", now_ms.saturating_add(1)))
            }
            _ => self.next(now_ms),
        }
    }
}

impl Tx<'_> {
    /// Lists a timer or a call that this task has made. Says whether there is a list for it.
    pub(crate) fn list_work(&self, caller: &str, work: &Key) -> Result<bool> {
        if self.tracks(caller) {
            timers_of(caller).insert(self, &entry_of(work), ()).map(|_| true)
        } else if caller == ERASED
            && let Some(running) = self.task_id()
        {
            self.list_disowned_like(&running, work)
        } else {
            Ok(false)
        }
    }

    /// Lists `next` in place of `earlier`, whose work it carries on, even in a build that tracks no accounts. Says whether
    /// `next` is listed.
    pub(crate) fn hand_over(&self, caller: &str, earlier: &Key, next: &Key) -> Result<bool> {
        if caller == ERASED {
            let is_listed = self.list_disowned_like(earlier, next)?;
            return self.unlist_disowned(earlier).map(|()| is_listed);
        }
        let was_listed = is_player(caller) && timers_of(caller).discard(self, &entry_of(earlier))?;
        if was_listed || self.tracks(caller) {
            return timers_of(caller).insert(self, &entry_of(next), ()).map(|_| true);
        }
        Ok(false)
    }

    pub(crate) fn unlist_timer(&self, caller: &str, timer: &Key) -> Result<()> {
        if is_player(caller) {
            timers_of(caller).discard(self, &entry_of(timer))?;
        } else if caller == ERASED {
            self.unlist_disowned(timer)?;
        }
        Ok(())
    }

    /// The timer is about to be cancelled. A game's that cancels itself stays listed until its task ends, since that may
    /// yet set others, which are listed like it.
    ///
    /// A disowned one is left for its erasure to unlist, or each would cost a wait for its tag, long after that has ended.
    /// But a listed task tidies up, since it may set and cancel timers for as long as the erasure waits.
    pub(crate) fn track_cancellation(&self, key: &Key) -> Result<()> {
        if self.handlers.tracks_accounts
            && let Some(timer) = self.timer(key)?
            && (is_builtin(&timer.name) || self.task_id().as_ref() != Some(key))
            && (timer.caller != ERASED || self.is_listed_as_disowned()?)
        {
            self.unlist_timer(&timer.caller, key)?;
        }
        Ok(())
    }

    /// The timer has started this task.
    pub(crate) fn track_run(&self, key: &Key) -> Result<()> {
        let may_be_listed = is_player(self.caller()) || self.caller() == ERASED;
        if may_be_listed && self.timer(key)?.is_none_or(|timer| timer.period_ms.is_none()) {
            self.unlist_timer(self.caller(), key)?;
        }
        Ok(())
    }
}

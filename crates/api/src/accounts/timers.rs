//! An account's list of the pending timers that its tasks have set, and what an erasure does with them.
//!
//! A player's task often sets a timer that the world depends on, such as the end of an auction. So an erasure cancels
//! only the tasks that the game has named. The others go on with [`ERASED`] as their caller.

use super::{ERASED, Terms};
use crate::collections::SortedMap;
use crate::host::{Access, HookSet, MAX_WRITTEN_BYTES, Rejection, TIMER_KIND, Timer, is_builtin, is_player};
use crate::outside::calls;
use crate::{Key, Need, Result, TimerHandle, Tx, code, timers};

/// Takes the place of a timer whose task was rejected, and so could not take it off the list. Its argument is the account.
pub(crate) const UNLIST_TIMER: &str = "$unlist_timer";
/// Each has to be fetched from its home.
pub(super) const TIMERS_PER_STEP: usize = 128;

/// By their names.
fn timers_of(account: &str) -> SortedMap<String, ()> {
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
                Some(timers::once(UNLIST_TIMER, account.into(), "", now_ms.saturating_add(1)))
            }
            _ => self.next(now_ms),
        }
    }
}

impl Tx<'_> {
    pub(crate) fn list_timer(&self, caller: &str, timer: &Key) -> Result<()> {
        if self.tracks(caller) {
            timers_of(caller).insert(self, &timer.name().into(), ())?;
        } else if caller == ERASED
            && let Some(running) = self.task_id()
        {
            self.list_disowned_like(&running, timer)?;
        }
        Ok(())
    }

    /// Deletes a timer whose work `next` carries on. That is listed in its place, even by a build that tracks no accounts.
    pub(crate) fn hand_over_timer(
        &self,
        caller: &str,
        earlier: &TimerHandle,
        next: &TimerHandle,
    ) -> Result<()> {
        if caller == ERASED {
            self.list_disowned_like(&earlier.0, &next.0)?;
            self.unlist_disowned(&earlier.0)?;
        } else if is_player(caller) && timers_of(caller).discard(self, &earlier.0.name().into())? {
            timers_of(caller).insert(self, &next.0.name().into(), ())?;
        }
        self.delete_timer(earlier).map(drop)
    }

    pub(crate) fn unlist_timer(&self, caller: &str, timer: &Key) -> Result<()> {
        if is_player(caller) {
            timers_of(caller).discard(self, &timer.name().into())?;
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
        if self.handlers.accounts.are_tracked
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

    /// Cancels or disowns some of the account's timers, and says whether those were the last.
    pub(super) fn erase_timers(&self, account: &str, terms: &Terms) -> Result<bool> {
        let names = timers_of(account).range(..).page(self, TIMERS_PER_STEP)?.entries;
        let spared_too_soon = || self.some_disowned(account, terms.cancelled.len());
        let keys = names.iter().map(|(name, ())| Key::new(TIMER_KIND, name)).chain(spared_too_soon()?);
        let keys = Vec::from_iter(keys.take(TIMERS_PER_STEP));
        self.prefetch_tags(&keys)?;
        self.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
        let is_cancelled = |task: &str| terms.cancelled.contains(task);
        let mut written_bytes = 0;
        for key in keys {
            if written_bytes > MAX_WRITTEN_BYTES / 2 {
                break;
            }
            self.unlist_timer(account, &key)?;
            self.unlist_disowned(&key)?;
            let Some(timer) = self.timer(&key)? else { continue };
            let goes_on = if timer.name == calls::DUE {
                written_bytes += calls::MAX_STORED_BYTES;
                calls::erase_caller(self, &timer, is_cancelled)?
            } else {
                written_bytes += timer.args.len();
                timer.name != UNLIST_TIMER && !is_cancelled(&timer.name)
            };
            if goes_on {
                self.replace_timer(&key, &Timer { caller: ERASED.into(), ..timer })?;
                self.list_disowned(account, terms, &key)?;
            } else {
                self.delete_timer(&TimerHandle(key))?;
            }
        }
        Ok(timers_of(account).is_empty(self)? && spared_too_soon()?.is_empty())
    }
}

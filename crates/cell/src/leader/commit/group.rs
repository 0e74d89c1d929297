//! The group commit: when a leader looks at its inputs and seals an entry.
//!
//! An entry costs three syncs, four messages and a dozen wake-ups, whatever its size, so a busy leader makes
//! few and large ones. Its periods keep time with the wall clock, as every other leader's do. A node's cells then
//! share their syncs and their writes to each socket, and a loan that commits in one period is used in the next.
//! An idle leader does not wait.

use std::time::Duration;

use super::Draft;
use crate::{Now, Time};

pub(crate) const PERIOD: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub(crate) struct GroupCommit {
    period_us: u64,
    /// The open entry is not sealed before this.
    seal_at: Time,
    /// The open entry may hold ops that nobody waits for, and that should not stay there for ever.
    flush_due: bool,
}

impl GroupCommit {
    /// A busy leader uses the full period. A less busy one uses a half, a quarter, and then none.
    pub fn sweep(&mut self, tasks_per_s: f32, busy_tasks_per_s: f32) {
        let share = [1, 2, 4].into_iter().find(|&share| tasks_per_s * share as f32 >= busy_tasks_per_s);
        (self.period_us, self.flush_due) = (share.map_or(0, |share| PERIOD.as_micros() as u64 / share), true);
    }

    /// Returns whether it sealed an entry at the end of a period.
    pub fn seal_if_due(&mut self, now: Now, draft: &mut Draft, has_work: bool) -> bool {
        // What came in time for this entry should not miss it for being late in the queue.
        let grace = Duration::from_micros(if has_work { self.period_us } else { 0 });
        let is_due = now.time >= self.seal_at + grace
            && (draft.is_awaited() || self.flush_due && draft.has_nothing_in_flight());
        if is_due {
            draft.seal();
            (self.seal_at, self.flush_due) = (self.next_period(now), false);
        }
        is_due && self.period_us > 0
    }

    pub fn wake_at(&self, draft: &Draft) -> Option<Time> {
        draft.is_awaited().then_some(self.seal_at)
    }

    /// When the first period after `now` begins.
    pub fn next_period(&self, now: Now) -> Time {
        let past = now.wall_us.checked_rem(self.period_us).unwrap_or(0);
        now.time + Duration::from_micros(self.period_us - past)
    }
}

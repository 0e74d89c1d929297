//! The group commit: when a leader looks at its inputs and seals an entry.
//!
//! An entry costs three syncs, four messages and a dozen wake-ups, whatever its size, so a busy leader makes
//! few and large ones. Its periods keep time with the wall clock, as every other leader's do. A node's cells then
//! share their syncs and their writes to each socket, and a loan that commits in one period is used in the next.
//! An idle leader does not wait.
//!
//! Where commits take longer than all the entries that may be in flight, the network is slow or full. Hints then wait for the
//! next commit, and share its letters' packets.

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
    /// The last entry that had committed when mail was last sent. `None` after a sweep, so hints go even if nothing commits.
    mailed_through: Option<u64>,
}

impl GroupCommit {
    /// A busy leader uses the full period. A less busy one uses a half, a quarter, and then none.
    pub fn sweep(&mut self, tasks_per_s: f32, busy_tasks_per_s: f32) {
        let share = [1, 2, 4].into_iter().find(|&share| tasks_per_s * share as f32 >= busy_tasks_per_s);
        (self.period_us, self.flush_due) = (share.map_or(0, |share| PERIOD.as_micros() as u64 / share), true);
        self.mailed_through = None;
    }

    /// Whether to send mail now. What an entry has released is never held back.
    pub fn take_turn_to_mail(&mut self, draft: &Draft, committed: u64) -> bool {
        self.mailed_through.replace(committed) != Some(committed) || self.period_us == 0 || draft.has_room()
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CellId;

    #[test]
    fn a_busy_leader_with_no_room_for_an_entry_mails_only_after_a_commit_or_a_sweep() {
        let (mut group, mut draft) =
            (GroupCommit::default(), crate::leader::testing::Bench::new(CellId(0)).objects.draft);
        let turns = |group: &mut GroupCommit, draft: &Draft| {
            [0, 0, 1, 1].map(|it| group.take_turn_to_mail(draft, it))
        };
        group.sweep(1000.0, 600.0);
        assert_eq!(turns(&mut group, &draft), [true; 4]);
        while draft.has_room() {
            draft.send_receipt(CellId(1));
            draft.seal();
        }
        assert_eq!(turns(&mut group, &draft), [true, false, true, false]);
        group.sweep(1000.0, 600.0);
        assert!(group.take_turn_to_mail(&draft, 1));
        group.sweep(10.0, 600.0);
        assert_eq!(turns(&mut group, &draft), [true; 4]);
    }
}

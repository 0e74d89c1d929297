//! How long elections and handovers are given. Each needs several syncs in a row, and one that is begun again before those
//! have ended never succeeds. On quick disks none of this adds a moment, until two elections in a row have failed.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

const REMEMBERED_SYNCS: usize = 16;
/// In election timeouts: the most that a wait is lengthened by.
const LONGEST_EXTRA: u32 = 15;

/// How long this replica's latest writes to its log have taken.
#[derive(Debug, Default)]
pub struct SyncTimes {
    latest: VecDeque<Duration>,
    pub last_began_at: Time,
}

impl SyncTimes {
    pub fn note_synced(&mut self, now: Time) {
        self.latest.truncate(REMEMBERED_SYNCS - 1);
        self.latest.push_front(now - self.last_began_at);
    }

    /// Three in four were no slower, so one stall counts for nothing.
    pub fn usual(&self) -> Duration {
        let mut sorted = Vec::from_iter(self.latest.iter().copied());
        sorted.sort();
        sorted.get(sorted.len().saturating_sub(1) * 3 / 4).copied().unwrap_or_default()
    }
}

/// What an election is given beyond the usual timeout, once this replica's vote is on disk. `failures` have gone before it.
///
/// Only those tell of the other voters' disks, which may be far slower than ours.
pub fn for_election(election_timeout: Duration, own_sync: Duration, failures: u32) -> Duration {
    let timeouts = (2u32.saturating_pow(failures) - 1).min(LONGEST_EXTRA);
    (2 * own_sync + timeouts * election_timeout).min(LONGEST_EXTRA * election_timeout)
}

/// The least that a successor is given. It syncs the last entries and then its vote, and each may wait for an earlier write.
/// Those four are given half as long again, since one sync in four is slower than the usual.
pub fn for_handover(election_timeout: Duration, its_sync: Duration) -> Duration {
    (6 * its_sync).min(LONGEST_EXTRA * election_timeout)
}

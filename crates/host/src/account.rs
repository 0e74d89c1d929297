//! The one account of a node's disk. See journal/630-one-account-of-a-disk.md.
//!
//! What is *spare* is what is free, less all that the node is already bound to write. The *reserve* is a tenth of the disk,
//! up to a limit, and the disk's [`Fullness`] goes by how many reserves are spare:
//!
//! | spare, in reserves | |
//! |---|---|
//! | under 3, beside room for the largest merge | `Tight` |
//! | under 1.5, beside that | `Full` |
//! | under 1 | `InReserve` |
//! | under 0.5, beside room for the largest merge | `Closed` |
//! | under 0.25 | `Exhausted` |

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_cell::{CellId, Fullness, Headroom, Time};

const MOST_RESERVE_BYTES: u64 = 256 << 20;
/// A leader hears of a follower's fullness well within this time. What is logged meanwhile is written again by a checkpoint.
const LOOKS_AHEAD: Duration = Duration::from_millis(250);
/// The log's files may take this much for each replica, beside its size and their usual size. They hold all that any cell has written since the
/// oldest entry that is kept, so a limit for each cell would not bound them. The manual says 1 GiB, since they go on growing
/// until they have been purged.
const LOG_BYTES_PER_REPLICA: u64 = 768 << 20;
/// A byte of log is taken to have at most so many written again. So a replica with nothing to checkpoint holds no room.
const MOST_REWRITTEN_PER_BYTE: u64 = 64;

/// One look at the disk.
#[derive(Clone, Debug, Default)]
pub struct Reading {
    pub size_bytes: u64,
    pub free_bytes: u64,
    /// What the log's files take, and what they may even if nothing is kept for another replica.
    pub log_bytes: u64,
    pub usual_log_bytes: u64,
    /// All that has been written to them, since some time in the past.
    pub logged_bytes: u64,
    /// The most that a merge of files may need before it frees anything. Without that, to delete objects would free nothing.
    pub merge_bytes: u64,
    pub replicas: BTreeMap<CellId, Holding>,
}

/// One replica's part.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    /// The files of its objects, and how much of them is no garbage.
    pub file_bytes: u64,
    pub live_bytes: u64,
    /// See [`Status::owed_bytes`](unzoned_cell::Status::owed_bytes).
    pub owed_bytes: u64,
    /// What its recent checkpoints wrote beyond their log.
    pub rewritten_bytes: u64,
    /// What has yet to come of a snapshot.
    pub awaited_bytes: u64,
}

/// Until it has had a reading, the disk has no limit.
#[derive(Debug, Default)]
pub struct Account {
    last: Option<(Time, Reading)>,
    /// About what was logged in the last [`LOOKS_AHEAD`].
    recent_bytes: u64,
    spare_bytes: u64,
    fullness: Fullness,
}

pub fn reserve_bytes(disk_bytes: u64) -> u64 {
    MOST_RESERVE_BYTES.min(disk_bytes / 10)
}

impl Account {
    pub fn note(&mut self, now: Time, reading: Reading) {
        if let Some((at, last)) = &self.last {
            let kept = (-(now - *at).div_duration_f64(LOOKS_AHEAD)).exp();
            self.recent_bytes = (self.recent_bytes as f64 * kept) as u64
                + reading.logged_bytes.saturating_sub(last.logged_bytes);
        }
        let (reserve, replicas) = (reserve_bytes(reading.size_bytes), || reading.replicas.values());
        let owed = replicas().map(Holding::next_checkpoint_bytes).sum::<u64>() + 2 * self.recent_bytes;
        let most_log: u64 = replicas().map(|it| it.live_bytes + LOG_BYTES_PER_REPLICA).sum();
        self.spare_bytes = reading.free_bytes.saturating_sub(owed);
        self.fullness = match self.spare_bytes {
            spare if spare < reserve / 4 => Fullness::Exhausted,
            spare if spare < reserve / 2 + reading.merge_bytes => Fullness::Closed,
            spare if spare < reserve => Fullness::InReserve,
            spare if spare < reading.full_below_bytes() => Fullness::Full,
            spare
                if spare < 3 * reserve + reading.merge_bytes
                    || reading.log_bytes > reading.usual_log_bytes + most_log =>
            {
                Fullness::Tight
            }
            _ => Fullness::Roomy,
        };
        self.last = Some((now, reading));
    }

    pub fn fullness(&self) -> Fullness {
        self.fullness
    }

    /// What the planner may fill.
    pub fn room_bytes(&self) -> Option<u64> {
        let (_, reading) = self.last.as_ref()?;
        let beyond_reserve = reading.free_bytes.saturating_sub(reserve_bytes(reading.size_bytes));
        Some(if self.fullness < Fullness::Full { beyond_reserve } else { 0 })
    }

    /// What may be written by work that frees at least as much at its end. That goes on after all else has stopped, since
    /// nothing else leads out of a disk that is `Exhausted`.
    pub fn scratch_bytes(&self) -> u64 {
        let kept = |(_, reading): &(_, Reading)| reserve_bytes(reading.size_bytes) / 16;
        self.last.as_ref().map_or(u64::MAX, |last| self.spare_bytes.saturating_sub(kept(last)))
    }

    pub fn headroom(&self, cell: CellId) -> Headroom {
        let Some((_, reading)) = &self.last else { return Headroom::default() };
        let Reading { size_bytes, free_bytes, log_bytes, ref replicas, .. } = *reading;
        // Of snapshots that do not fit together, the first cell's goes on. Otherwise all would give up, and all begin again.
        let promised: u64 = replicas.range(..cell).map(|(_, it)| it.awaited_bytes).sum();
        let own_bytes = log_bytes + replicas.values().map(|it| it.file_bytes).sum::<u64>();
        let early = (reserve_bytes(size_bytes) as usize / 4 / replicas.len().max(1)).max(1);
        Headroom {
            fullness: self.fullness,
            is_crowded_out: self.fullness >= Fullness::Full
                && own_bytes < size_bytes.saturating_sub(free_bytes) / 2,
            free_bytes,
            for_new_replica_bytes: self.spare_bytes.saturating_sub(reading.full_below_bytes() + promised),
            for_replacement_bytes: self.spare_bytes.saturating_sub(reserve_bytes(size_bytes) / 2 + promised),
            checkpoint_bytes: if self.fullness == Fullness::Roomy { usize::MAX } else { early },
            stored_bytes: replicas.get(&cell).map_or(0, |it| it.live_bytes),
        }
    }
}

impl Holding {
    fn next_checkpoint_bytes(&self) -> u64 {
        self.owed_bytes + self.rewritten_bytes.min(self.owed_bytes * MOST_REWRITTEN_PER_BYTE)
    }
}

impl Reading {
    fn full_below_bytes(&self) -> u64 {
        reserve_bytes(self.size_bytes) / 2 * 3 + self.merge_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    /// Of a disk of 1,000 MB with two replicas.
    fn reading(free_mb: u64, each: Holding) -> Reading {
        let replicas = BTreeMap::from([1, 2].map(|cell| (CellId(cell), each)));
        Reading { size_bytes: 1000 * MB, free_bytes: free_mb * MB, replicas, ..Reading::default() }
    }

    fn account(reading: Reading) -> Account {
        let mut account = Account::default();
        account.note(Time(0), reading);
        account
    }

    #[test]
    fn a_disk_is_as_full_as_it_will_be_when_its_checkpoints_have_been_written() {
        use Fullness::*;
        let owing = Holding { owed_bytes: 50 * MB, ..Holding::default() };
        let fullness =
            [400, 399, 249, 199, 149, 124].map(|free_mb| account(reading(free_mb, owing)).fullness());
        assert_eq!(fullness, [Roomy, Tight, Full, InReserve, Closed, Exhausted]);
    }

    #[test]
    fn a_checkpoint_is_expected_to_rewrite_as_much_as_the_last_ones_unless_nothing_has_changed() {
        let fullness = |owed_bytes| {
            account(reading(320, Holding { owed_bytes, rewritten_bytes: 100 * MB, ..Holding::default() }))
                .fullness()
        };
        assert_eq!([0, 2 * MB].map(fullness), [Fullness::Roomy, Fullness::Full]);
    }

    #[test]
    fn data_is_not_added_where_the_largest_merge_would_no_longer_fit() {
        let account = account(Reading { merge_bytes: 300 * MB, ..reading(440, Holding::default()) });
        assert_eq!((account.fullness(), account.room_bytes()), (Fullness::Full, Some(0)));
        assert!(account.scratch_bytes() >= 300 * MB);
    }

    #[test]
    fn logins_and_rewrites_stop_while_the_largest_merge_still_fits() {
        let account = account(Reading { merge_bytes: 300 * MB, ..reading(349, Holding::default()) });
        assert_eq!(account.fullness(), Fullness::Closed);
        assert!(account.scratch_bytes() >= 300 * MB);
    }

    #[test]
    fn a_disk_that_has_just_stopped_logging_can_still_collect_a_file_of_garbage() {
        let account = account(reading(24, Holding::default()));
        assert_eq!(account.fullness(), Fullness::Exhausted);
        assert!(account.scratch_bytes() >= reserve_bytes(1000 * MB) / 8);
    }

    #[test]
    fn a_log_that_grows_fast_makes_a_disk_full_sooner_and_only_while_it_does() {
        let mut account = account(reading(320, Holding::default()));
        let fullness = [100_000, 3_000_000].map(|at_us| {
            account.note(Time(at_us), Reading { logged_bytes: 100 * MB, ..reading(320, Holding::default()) });
            account.fullness()
        });
        assert_eq!(fullness, [Fullness::Full, Fullness::Roomy]);
    }

    #[test]
    fn a_log_that_is_over_its_bound_is_cut_however_much_is_free() {
        let fullness = |log_mb| {
            account(Reading { log_bytes: log_mb * MB, ..reading(1 << 20, Holding::default()) }).fullness()
        };
        assert_eq!([1536, 1537].map(fullness), [Fullness::Roomy, Fullness::Tight]);
    }

    #[test]
    fn of_two_snapshots_the_first_cells_has_the_room() {
        let account = account(reading(450, Holding { awaited_bytes: 200 * MB, ..Holding::default() }));
        assert_eq!([1, 2].map(|cell| account.headroom(CellId(cell)).for_new_replica_bytes / MB), [300, 100]);
    }

    #[test]
    fn a_disk_is_crowded_out_only_if_other_files_have_filled_it() {
        let is_crowded_out = |(free_mb, each_mb)| {
            let each = Holding { file_bytes: each_mb * MB, ..Holding::default() };
            account(reading(free_mb, each)).headroom(CellId(1)).is_crowded_out
        };
        assert_eq!([(100, 400), (100, 10), (400, 10)].map(is_crowded_out), [false, true, false]);
    }
}

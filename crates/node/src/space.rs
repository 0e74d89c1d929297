//! Reads the node's disk for its [account](unzoned_host::Account), and tells the store and the planner what that leaves them.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::Duration;

use tracing::{info, warn};
use unzoned_cell::{CellId, Fullness, Status, Time};
use unzoned_control::Space;
use unzoned_host::{Holding, Reading, reserve_bytes};
use unzoned_store::{ObjectBytes, Store};

use crate::board::Board;
use crate::clock;

const TICK: Duration = Duration::from_millis(100);
/// For a disk with so little to spare that a fast load could use it up in a few ticks.
const QUICK_TICK: Duration = Duration::from_millis(20);
const QUICK_BELOW_BYTES: u64 = 1 << 30;
/// A figure is reported again when it is worse by this part, or has been better by as much for so long.
const COARSENESS: u64 = 8;
const BETTER_FOR: Duration = Duration::from_secs(30);
/// A replica counts as at least this large, so a small one's growth is no news.
const LEAST_CELL_BYTES: u64 = 1 << 20;

/// What is free in the file system of this folder, and its size, if the system will say.
pub fn free_and_size(dir: &Path) -> Option<(u64, u64)> {
    let disk = rustix::fs::statvfs(dir).ok().filter(|disk| disk.f_blocks > 0)?;
    Some((disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize))
}

/// What is free beyond the reserve.
pub fn room_bytes(dir: &Path) -> Option<u64> {
    free_and_size(dir).map(|(free, size)| free.saturating_sub(reserve_bytes(size)))
}

/// On a thread of its own, since it may wait for the disk.
pub fn watch(dir: &Path, board: &Board, store: &Store) -> anyhow::Result<()> {
    let (mut room, mut cells) = (Coarse::default(), BTreeMap::<CellId, Coarse>::new());
    loop {
        let (now, mut reading, mut sizes) = (clock::time(), Reading::default(), BTreeMap::new());
        let posted = |it: &Status| (it.cell, it.unmerged_bytes as u64, it.owed_bytes, it.awaited_bytes);
        let posted = Vec::from_iter(board.replicas.lock().values().map(posted));
        for (cell, unmerged_bytes, owed_bytes, awaited_bytes) in posted {
            let ObjectBytes { files, live, merge, rewritten } = store.object_bytes(cell);
            reading.replicas.insert(
                cell,
                Holding {
                    file_bytes: files,
                    live_bytes: live,
                    owed_bytes,
                    rewritten_bytes: rewritten,
                    awaited_bytes,
                },
            );
            reading.merge_bytes = reading.merge_bytes.max(merge);
            let bytes = LEAST_CELL_BYTES.max(files + unmerged_bytes);
            sizes.insert(cell, cells.entry(cell).or_default().follow(now, bytes, u64::max));
        }
        cells.retain(|cell, _| sizes.contains_key(cell));
        (reading.log_bytes, reading.logged_bytes) = (store.log_bytes(), store.stats().wal_bytes);
        reading.usual_log_bytes = store.usual_log_bytes();
        let disk = free_and_size(dir);

        let mut account = board.account.lock();
        if let Some((free_bytes, size_bytes)) = disk {
            account.note(now, Reading { free_bytes, size_bytes, ..reading });
        }
        let (fullness, scratch_bytes) = (account.fullness(), account.scratch_bytes());
        // The planner gets the figure that a new replica is held to. It counts the snapshots under way itself, and none
        // comes before the first cell's.
        let room_bytes = disk.map(|_| account.headroom(CellId(0)).for_new_replica_bytes);
        drop(account);
        store.set_leeway(fullness >= Fullness::Tight, scratch_bytes);
        let space =
            room_bytes.map(|bytes| Space { room_bytes: room.follow(now, bytes, u64::min), cells: sizes });
        post(board, space);
        thread::sleep(if scratch_bytes < QUICK_BELOW_BYTES { QUICK_TICK } else { TICK });
    }
}

fn post(board: &Board, space: Option<Space>) {
    let is_full = |space: &Option<Space>| space.as_ref().is_some_and(|it| it.room_bytes == 0);
    let has_filled = is_full(&space);
    let was_full = is_full(&std::mem::replace(&mut board.space.lock(), space));
    match (was_full, has_filled) {
        (false, true) => warn!(
            "this node's disk is nearly full, so it builds no replica, and tasks that add data may get `busy`: make room on it"
        ),
        (true, false) => info!("this node's disk has room again"),
        _ => {}
    }
}

/// A figure that changes seldom, since each change is a write to etcd, and that errs on the safe side.
#[derive(Default)]
pub struct Coarse(Option<(u64, Time)>);

impl Coarse {
    pub fn follow(&mut self, now: Time, bytes: u64, worse: fn(u64, u64) -> u64) -> u64 {
        let (told, true_at) = self.0.get_or_insert((bytes, now));
        if told.abs_diff(bytes) <= *told / COARSENESS {
            *true_at = now;
        } else if worse(*told, bytes) == bytes || now - *true_at >= BETTER_FOR {
            (*told, *true_at) = (bytes, now);
        }
        *told
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_space_that_swings_is_reported_at_its_lowest_and_a_lasting_gain_after_a_while() {
        let (mut room, free) = (Coarse::default(), [800, 790, 400, 800, 410, 800, 800, 800, 0]);
        let told = (0..).zip(free).map(|(n, bytes)| room.follow(Time(n * 10_000_000), bytes, u64::min));
        assert_eq!(Vec::from_iter(told), [800, 800, 400, 400, 400, 400, 400, 800, 0]);
    }
}

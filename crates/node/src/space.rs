//! Watches the free space on the node's disk, so that a new replica never fills it.
//!
//! The planner is told what there is, and gives the node only what fits. If the disk comes down to its *reserve* all the same,
//! the node builds no replica further, and the planner finds another.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::Duration;

use tracing::{info, warn};
use unzoned_cell::{CellId, Time};
use unzoned_control::Space;
use unzoned_store::Store;

use crate::board::Board;
use crate::clock;

const TICK: Duration = Duration::from_millis(100);
/// The reserve is a tenth of the disk, up to this. A snapshot writes far less in one tick.
const MOST_RESERVE_BYTES: u64 = 256 << 20;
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
    free_and_size(dir).map(|(free, size)| free.saturating_sub(MOST_RESERVE_BYTES.min(size / 10)))
}

/// On a thread of its own, since it may wait for the disk.
pub fn watch(dir: &Path, board: &Board, store: &Store) -> anyhow::Result<()> {
    let (mut room, mut cells) = (Coarse::default(), BTreeMap::<CellId, Coarse>::new());
    loop {
        let now = clock::time();
        let logged = Vec::from_iter(board.replicas.lock().values().map(|it| (it.cell, it.unmerged_bytes)));
        cells.retain(|cell, _| logged.iter().any(|it| it.0 == *cell));
        let size = |(cell, unmerged_bytes)| {
            let bytes = LEAST_CELL_BYTES.max(store.object_bytes(cell) + unmerged_bytes as u64);
            (cell, cells.entry(cell).or_default().follow(now, bytes, u64::max))
        };
        let cells = logged.into_iter().map(size).collect();
        let space =
            room_bytes(dir).map(|bytes| Space { room_bytes: room.follow(now, bytes, u64::min), cells });
        let was_full = board.is_disk_full();
        *board.space.lock() = space;
        match (was_full, board.is_disk_full()) {
            (false, true) => {
                warn!("this node's disk is nearly full, so it builds no replica: make room on it")
            }
            (true, false) => info!("this node's disk has room again"),
            _ => {}
        }
        thread::sleep(TICK);
    }
}

/// A figure that changes seldom, since each change is a write to etcd, and that errs on the safe side.
#[derive(Default)]
struct Coarse(Option<(u64, Time)>);

impl Coarse {
    fn follow(&mut self, now: Time, bytes: u64, worse: fn(u64, u64) -> u64) -> u64 {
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

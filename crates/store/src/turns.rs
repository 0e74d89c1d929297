//! Lets the replicas that a sync has just answered join the next one.
//!
//! A replica has one append under way, and holds back what comes meanwhile until that is answered. If the next sync
//! began at once, for other cells, this replica would miss it by microseconds and wait for the whole of it.
//! On a busy disk the cells would then take turns for ever, and each entry would wait for two syncs too many.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use unzoned_wire::CellId;

/// A replica that is busy holds up the others by this part of a sync at most,
const PATIENCE_DIVISOR: u32 = 5;
/// and by this much after a sync that stalled.
const MAX_PATIENCE: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Turns {
    /// Those that have been answered, and may be about to append.
    awaited: Mutex<Vec<CellId>>,
    all_taken: Condvar,
}

impl Turns {
    /// Call it before the cells are answered. Returns how long to wait for them.
    pub(crate) fn offer(&self, cells: impl Iterator<Item = CellId>, sync_took: Duration) -> Instant {
        let mut awaited = self.awaited.lock();
        awaited.clear();
        awaited.extend(cells);
        Instant::now() + (sync_took / PATIENCE_DIVISOR).min(MAX_PATIENCE)
    }

    /// The cell has queued its next append, or has none.
    pub(crate) fn take(&self, cell: CellId) {
        let mut awaited = self.awaited.lock();
        awaited.retain(|&other| other != cell);
        let is_last = awaited.is_empty();
        drop(awaited);
        if is_last {
            self.all_taken.notify_one();
        }
    }

    pub(crate) fn wait(&self, until: Instant) {
        self.all_taken.wait_while_until(&mut self.awaited.lock(), |awaited| !awaited.is_empty(), until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_ends_when_every_cell_has_taken_its_turn() {
        let turns = Turns::default();
        turns.offer([1, 2].map(CellId).into_iter(), Duration::ZERO);
        std::thread::scope(|scope| {
            scope.spawn(|| [2, 3, 1].map(|cell| turns.take(CellId(cell))));
            turns.wait(Instant::now() + Duration::from_secs(3600));
            assert!(turns.awaited.lock().is_empty());
        });
    }

    #[test]
    fn a_cell_that_never_comes_back_is_waited_for_briefly_and_only_once() {
        let turns = Turns::default();
        turns.wait(turns.offer([CellId(1)].into_iter(), Duration::from_secs(36_000)));
        turns.offer([CellId(2)].into_iter(), Duration::ZERO);
        assert_eq!(*turns.awaited.lock(), [CellId(2)]);
    }
}

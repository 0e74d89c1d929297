//! Measures the slots of the cells that this node leads, so that the planner can share data out by its bytes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use unzoned_cell::{CellId, Status};
use unzoned_control::Homes;
use unzoned_store::Store;

use crate::board::Board;
use crate::clock;
use crate::space::Coarse;

const TICK: Duration = Duration::from_millis(250);
/// After reading the store, it rests so many times as long.
const RESTS: u32 = 50;
/// A figure counts as at least this large, so that a small one's growth is no news.
const LEAST_BYTES: u64 = 1 << 16;
const LEAST_CELL_BYTES: u64 = 1 << 20;

/// What is known of one cell while it has the same slots.
struct Scales {
    /// The cell's live bytes when the runs were last weighed.
    weighed_at_bytes: Option<u64>,
    whole: Coarse,
    runs: Vec<(Range<u32>, u64, Coarse)>,
}

/// On a thread of its own, since it reads the disk.
pub fn watch(board: &Board, store: &Store) -> anyhow::Result<()> {
    let mut scales = BTreeMap::<CellId, Scales>::new();
    loop {
        let began = clock::time();
        let held = |it: &Status| {
            let runs = Vec::from_iter(it.estate.as_ref()?.slots.iter().map(|run| run.slots.clone()));
            Some((it.cell, runs, it.unmerged_bytes as u64))
        };
        let led = Vec::from_iter(board.replicas.lock().values().filter_map(held));
        let (mut earlier, mut homes) = (std::mem::take(&mut scales), Vec::new());
        for (cell, runs, unmerged_bytes) in led {
            let known = earlier.remove(&cell).filter(|it| it.runs.iter().map(|run| &run.0).eq(&runs));
            let of_cell = scales.entry(cell).or_insert(known.unwrap_or_else(|| Scales::new(runs)));
            homes.extend(of_cell.read(store, cell, unmerged_bytes));
        }
        *board.homes.lock() = homes;
        thread::sleep(TICK.max((clock::time() - began) * RESTS));
    }
}

impl Scales {
    fn new(runs: Vec<Range<u32>>) -> Scales {
        let runs = runs.into_iter().map(|slots| (slots, 0, Coarse::default())).collect();
        Scales { weighed_at_bytes: None, whole: Coarse::default(), runs }
    }

    /// `None` if the store has a fault, which stops the node anyway.
    fn read(&mut self, store: &Store, cell: CellId, unmerged_bytes: u64) -> Option<Homes> {
        let (now, live_bytes) = (clock::time(), store.object_bytes(cell).live);
        if self.weighed_at_bytes.replace(live_bytes) != Some(live_bytes) {
            for (slots, bytes, _) in &mut self.runs {
                *bytes = store.slot_bytes(cell, slots.clone()).ok()?;
            }
        }
        let runs = self
            .runs
            .iter_mut()
            .map(|(slots, bytes, told)| (slots.clone(), told.follow(now, LEAST_BYTES.max(*bytes), u64::max)));
        let bytes = self.whole.follow(now, LEAST_CELL_BYTES.max(live_bytes + unmerged_bytes), u64::max);
        Some(Homes { cell, bytes, runs: runs.collect() })
    }
}

//! Measures the slots of the cells that this node leads, so that the planner can share data out by its bytes.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::thread;
use std::time::Duration;

use unzoned_cell::{CellId, Status};
use unzoned_control::Homes;
use unzoned_store::{Fault, Store};

use crate::board::Board;
use crate::clock;
use crate::space::Coarse;

const TICK: Duration = Duration::from_millis(250);
/// After reading the store, it rests so many times as long.
const RESTS: u32 = 50;
/// A figure counts as at least this large, so that a small one's growth is no news.
const LEAST_BYTES: u64 = 1 << 16;
const LEAST_CELL_BYTES: u64 = 1 << 20;
/// A run with this many bytes is cut into parts if they are uneven, and so are those, down to single slots.
const CUT_FROM_BYTES: u64 = 8 << 20;
const PARTS: u32 = 8;
/// But no further once a cell has so many pieces, since they go into each report.
const ENOUGH_PIECES: usize = 256;

/// What is known of one cell while it has the same slots.
#[derive(Default)]
struct Scales {
    /// The cell's live bytes when the runs were last weighed.
    weighed_at_bytes: Option<u64>,
    whole: Coarse,
    runs: Vec<Range<u32>>,
    pieces: Vec<(Range<u32>, u64)>,
    told: BTreeMap<(u32, u32), Coarse>,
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
            let known = earlier.remove(&cell).filter(|it| it.runs == runs);
            let of_cell =
                scales.entry(cell).or_insert(known.unwrap_or_else(|| Scales { runs, ..Scales::default() }));
            homes.extend(of_cell.read(store, cell, unmerged_bytes));
        }
        *board.homes.lock() = homes;
        thread::sleep(TICK.max((clock::time() - began) * RESTS));
    }
}

impl Scales {
    /// `None` if the store has a fault, which stops the node anyway.
    fn read(&mut self, store: &Store, cell: CellId, unmerged_bytes: u64) -> Option<Homes> {
        let (now, live_bytes) = (clock::time(), store.object_bytes(cell).live);
        if self.weighed_at_bytes.replace(live_bytes) != Some(live_bytes) {
            self.pieces = pieces(&self.runs, |slots| store.slot_bytes(cell, slots)).ok()?;
        }
        let mut earlier = std::mem::take(&mut self.told);
        let runs = self.pieces.iter().map(|(slots, bytes)| {
            let ends = (slots.start, slots.end);
            let told = self.told.entry(ends).or_insert(earlier.remove(&ends).unwrap_or_default());
            (slots.clone(), told.follow(now, LEAST_BYTES.max(*bytes), u64::max))
        });
        let bytes = self.whole.follow(now, LEAST_CELL_BYTES.max(live_bytes + unmerged_bytes), u64::max);
        Some(Homes { cell, bytes, runs: runs.collect() })
    }
}

/// Cuts the runs into pieces whose slots are about equally full. A few large objects fill only the first slots of a run.
fn pieces(
    runs: &[Range<u32>],
    weigh: impl Fn(Range<u32>) -> Result<u64, Fault>,
) -> Result<Vec<(Range<u32>, u64)>, Fault> {
    let weighed = |slots: Range<u32>| weigh(slots.clone()).map(|bytes| (slots, bytes));
    let mut uncut: VecDeque<_> = runs.iter().cloned().map(weighed).collect::<Result<_, _>>()?;
    let mut pieces = Vec::new();
    while let Some((slots, bytes)) = uncut.pop_front() {
        if bytes >= CUT_FROM_BYTES && pieces.len() + uncut.len() < ENOUGH_PIECES {
            let edge = |part: u32| slots.start + slots.len() as u32 * part / PARTS;
            let parts = (0..PARTS).map(|part| edge(part)..edge(part + 1)).filter(|part| !part.is_empty());
            let parts: Vec<_> = parts.map(weighed).collect::<Result<_, _>>()?;
            let densities = || parts.iter().map(|(slots, bytes)| bytes / slots.len() as u64);
            if densities().max() > densities().min().map(|least| 2 * least) {
                uncut.extend(parts);
                continue;
            }
        }
        pieces.push((slots, bytes));
    }
    Ok(pieces)
}

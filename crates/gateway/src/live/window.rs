//! Keeps the replies of live queries from filling a link, where the answers of tasks would wait behind them.
//!
//! As with a feed, only so many bytes are on their way from one cell. Runs that must wait take turns by their sizes, as in
//! fair queueing, so a small one passes many large ones.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_api::host::SaltedMap;
use unzoned_wire::CellId;

use super::runner::QueryId;

#[derive(Default)]
pub(super) struct Windows {
    cells: BTreeMap<CellId, Window>,
    runs: SaltedMap<QueryId, Claim>,
}

#[derive(Default)]
struct Window {
    /// Of the runs that are under way.
    bytes: usize,
    waiting: BTreeSet<(u64, QueryId)>,
    /// That of the run which went last.
    turn: u64,
}

struct Claim {
    cell: CellId,
    bytes: usize,
    turn: u64,
}

impl Windows {
    /// The query is to run in this cell, and its answer will have about so many bytes. One that waits already keeps its turn.
    pub fn enqueue(&mut self, query: QueryId, cell: CellId, bytes: usize) {
        self.runs.entry(query).or_insert_with(|| {
            let window = self.cells.entry(cell).or_default();
            let turn = window.turn + bytes as u64;
            window.waiting.insert((turn, query));
            Claim { cell, bytes, turn }
        });
    }

    /// A run that may start now. One may take a window beyond its `limit`.
    pub fn admit(&mut self, limit: usize) -> Option<QueryId> {
        let window = self.cells.values_mut().find(|it| it.bytes < limit && !it.waiting.is_empty())?;
        let (turn, query) = window.waiting.pop_first()?;
        (window.turn, window.bytes) = (turn, window.bytes + self.runs[&query].bytes);
        Some(query)
    }

    /// The run has been answered or given up, or is so late that it must not hold up others.
    pub fn release(&mut self, query: QueryId) {
        let Some(Claim { cell, bytes, turn }) = self.runs.remove(&query) else { return };
        let window = self.cells.get_mut(&cell).expect("a window stays while it has runs");
        if !window.waiting.remove(&(turn, query)) {
            window.bytes -= bytes;
        }
        if window.bytes == 0 && window.waiting.is_empty() {
            self.cells.remove(&cell);
        }
    }
}

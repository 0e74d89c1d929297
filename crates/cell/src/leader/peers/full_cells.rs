//! The other cells that take no more data. What a task adds to a borrowed object ends up on its lender's disks.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{CellId, Fullness, Time};

/// A cell that is full may have nothing else to write about, so it is asked this often.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Each with when it was last heard or asked.
#[derive(Debug, Default)]
pub(crate) struct FullCells(BTreeMap<CellId, (Fullness, Time)>);

impl FullCells {
    pub fn note(&mut self, now: Time, cell: CellId, fullness: Fullness) {
        match fullness >= Fullness::Full {
            true => self.0.insert(cell, (fullness, now)),
            false => self.0.remove(&cell),
        };
    }

    pub fn retain(&mut self, is_there: impl Fn(CellId) -> bool) {
        self.0.retain(|&cell, _| is_there(cell));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, cell: CellId) -> Fullness {
        self.0.get(&cell).map_or(Fullness::Roomy, |&(fullness, _)| fullness)
    }

    /// Those to ask now.
    pub fn poll_stale(&mut self, now: Time) -> Vec<CellId> {
        let stale = self.0.iter_mut().filter(|(_, (_, at))| now - *at >= ASK_EVERY);
        let ask = |(&cell, (_, at)): (&CellId, &mut (Fullness, Time))| {
            *at = now;
            cell
        };
        stale.map(ask).collect()
    }
}

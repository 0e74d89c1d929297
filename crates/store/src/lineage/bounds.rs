//! How much of each cell's log a folder has made good, or given up.
//!
//! A folder that nobody told of its predecessor takes its epochs from the clock. If that is behind, its writes seem to be
//! among those which the predecessor had settled. Their entries show otherwise, since a cell's log has an order of its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use unzoned_wire::disk::Ends;
use unzoned_wire::{CellId, Position};

use super::loss::{ALL_CELLS, Cells};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bounds {
    settled: BTreeMap<CellId, Position>,
    /// What they will be if the present loss is accepted.
    owed: BTreeMap<CellId, Position>,
}

impl Bounds {
    /// Returns whether any was news.
    pub(super) fn owe(&mut self, ends: impl Iterator<Item = (CellId, Position)>) -> bool {
        let before = self.owed.clone();
        for (cell, end) in ends {
            let owed = self.owed.entry(cell).or_default();
            *owed = end.max(*owed);
        }
        self.owed != before
    }

    pub(super) fn settle(&mut self) {
        self.settled = self.owed.clone();
    }

    /// The cells in which a folder with these ends may have more. One that is further on in any came later. One that only
    /// has other cells may have come before.
    pub(super) fn passed_by(&self, ends: &Ends) -> Cells {
        let is_passed = |(cell, end)| self.settled.get(&cell).is_some_and(|&settled| end > settled);
        if ends.iter().any(is_passed) { ALL_CELLS } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_predecessor_that_had_a_cell_which_has_since_gone_has_passed_nothing() {
        let end = |cell, index| (CellId(cell), Position { term: 2, index });
        let mut bounds = Bounds::default();
        bounds.owe([end(0, 9)].into_iter());
        bounds.settle();
        let passed = [9, 10].map(|index| bounds.passed_by(&Ends::of(&[end(0, index), end(3, 5)])));
        assert_eq!(passed, [0, ALL_CELLS]);
    }
}

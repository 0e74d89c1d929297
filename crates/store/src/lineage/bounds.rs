//! How much of each cell's log a folder has made good, or given up.
//!
//! A folder that nobody told of its predecessor takes its epochs from the clock. If that is behind, its writes seem to be
//! among those which the predecessor had settled. Their entries show otherwise, since a cell's log has an order of its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use unzoned_wire::disk::Ends;
use unzoned_wire::{CellId, Position};

use super::loss::{ALL_CELLS, Cells, bit};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bounds {
    settled: BTreeMap<CellId, Position>,
    /// What they will be if the present loss is accepted.
    owed: BTreeMap<CellId, Position>,
    /// An operator has accepted a loss since the folder last caught up, and so that it has nothing of any other cell.
    pub(super) waives_others: bool,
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
        ends.iter().fold(0, |cells, (cell, end)| match self.settled.get(&cell) {
            Some(&settled) if end <= settled => cells,
            Some(_) => ALL_CELLS,
            None if self.waives_others => cells,
            None => cells | bit(cell),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known bug: `journal/bugs/retired-cell-marks-a-sound-disk.md`.
    #[test]
    #[should_panic(expected = "a sound disk is marked")]
    fn known_bug_a_predecessor_that_had_a_cell_which_has_since_gone_has_passed_nothing() {
        let end = |cell, index| (CellId(cell), Position { term: 2, index });
        let mut bounds = Bounds::default();
        bounds.owe([end(0, 9)].into_iter());
        bounds.settle();
        let passed = [9, 10].map(|index| bounds.passed_by(&Ends::of(&[end(0, index), end(3, 5)])));
        assert_eq!(passed, [0, ALL_CELLS], "a sound disk is marked");
    }
}

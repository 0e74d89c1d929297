//! Keeps a new node from answering for another that had its id.
//!
//! A map that has gone back gives out ids again, and a cell's logs may name the first owner. If the second came to the cell's
//! muster, that would take the first for a node whose disk is empty, and go on without its commits. So a new node is a
//! *stranger* to each cell, and starts no replica of it, until that cell's roll is no longer doubted.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use unzoned_wire::{CellId, Wish};

/// The cells that may know another node by this one's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stranger {
    /// It has only just registered, perhaps in a map that the planner has yet to doubt.
    ToAny,
    To(BTreeSet<CellId>),
}

impl Default for Stranger {
    fn default() -> Stranger {
        Stranger::To(BTreeSet::new())
    }
}

impl Stranger {
    pub(crate) fn is_to_none(&self) -> bool {
        *self == Stranger::default()
    }

    pub(crate) fn is_to(&self, cell: CellId, wish: &Wish) -> bool {
        wish.doubted
            && match self {
                Stranger::ToAny => true,
                Stranger::To(cells) => cells.contains(&cell),
            }
    }

    /// Only for the planner, whose map has been doubted if it may be an old one.
    pub(crate) fn review(&mut self, cells: &BTreeMap<CellId, Wish>) {
        if !self.is_to_none() {
            let left = cells.iter().filter(|&(&cell, wish)| self.is_to(cell, wish));
            *self = Stranger::To(left.map(|(&cell, _)| cell).collect());
        }
    }

    /// For one node in two histories. A cell that has come to know it in either may have given it a seat.
    pub(crate) fn join(&mut self, other: &Stranger) {
        match (&mut *self, other) {
            (Stranger::To(ours), Stranger::To(theirs)) => ours.retain(|cell| theirs.contains(cell)),
            (Stranger::To(_), Stranger::ToAny) => {}
            (Stranger::ToAny, _) => *self = other.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use unzoned_wire::{NodeId, Stage};

    use super::*;

    #[test]
    fn a_cell_that_has_confirmed_its_roll_knows_a_new_node_through_later_doubts() {
        let wish = |doubted| Wish { doubted, ..Wish::new(vec![NodeId(1)], Stage::Open) };
        let mut stranger = Stranger::ToAny;
        for doubts in [[false, true, true], [true, false, true]] {
            stranger.review(&(0..).map(CellId).zip(doubts.map(wish)).collect());
        }
        assert_eq!(
            [0, 1, 2, 3].map(|cell| stranger.is_to(CellId(cell), &wish(true))),
            [false, false, true, false]
        );
    }
}

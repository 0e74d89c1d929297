//! The order in which cells are called on to work: next is the one whose nodes have the fewest working replicas.
//!
//! So working cells share no node until they must. It follows from the layout alone, so all cells come to agree on it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use crate::wire::mail::Crew;
use crate::{CellId, Layout, NodeId};

#[derive(Debug, Default)]
pub(super) struct CallOrder {
    /// The one that it was made from.
    layout: Option<Arc<Layout>>,
    cells: Vec<CellId>,
    /// By the cells' numbers.
    places: Vec<u32>,
}

impl CallOrder {
    pub fn of(layout: &Arc<Layout>) -> CallOrder {
        let mut working = BTreeMap::<NodeId, u32>::new();
        let mut waiting = BinaryHeap::from_iter(layout.open_cells().map(|cell| Reverse((0, cell))));
        let mut places = vec![Crew::ALL; layout.open_cells().last().map_or(0, |cell| cell.0 as usize + 1)];
        let mut cells = Vec::new();
        // A cost only rises, so it is brought up to date when its cell comes to the top.
        while let Some(Reverse((noted, cell))) = waiting.pop() {
            let seats = layout.replicas(cell);
            let cost: u32 = seats.iter().filter_map(|node| working.get(node)).sum();
            if cost > noted {
                waiting.push(Reverse((cost, cell)));
                continue;
            }
            seats.iter().for_each(|&node| *working.entry(node).or_default() += 1);
            places[cell.0 as usize] = cells.len() as u32;
            cells.push(cell);
        }
        CallOrder { layout: Some(layout.clone()), cells, places }
    }

    pub fn follow(&mut self, layout: &Arc<Layout>) {
        if !self.layout.as_ref().is_some_and(|known| Arc::ptr_eq(known, layout)) {
            *self = CallOrder::of(layout);
        }
    }

    /// The open cells.
    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        self.cells.iter().copied()
    }

    /// A cell that is not open comes after all others.
    #[inline]
    pub fn place(&self, cell: CellId) -> u32 {
        self.places.get(cell.0 as usize).copied().unwrap_or(Crew::ALL)
    }
}

//! What cells and gateways need of the cluster map.

use serde::{Deserialize, Serialize};
use unzoned_api::{Key, SLOTS, Slot};

use crate::{CellId, NodeId};

/// Where the planner wants each cell. It is a wish and a hint: who really votes in a cell is in that
/// cell's log. Only the number of cells is binding, and it is fixed when the world is made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Every node, including those that hold no replica.
    pub nodes: Vec<NodeId>,
    /// For each cell, the nodes that should hold its replicas. The first should lead.
    pub cells: Vec<Vec<NodeId>>,
    /// False only while the world is being made. Until then a cell may be founded on empty disks,
    /// and no session can be opened.
    pub opened: bool,
}

impl Layout {
    pub fn cell_ids(&self) -> impl Iterator<Item = CellId> + use<> {
        (0..self.cells.len() as u32).map(CellId)
    }

    /// The nodes that should hold this cell's replicas. Empty if there is no such cell.
    pub fn replicas(&self, cell: CellId) -> &[NodeId] {
        self.cells.get(cell.0 as usize).map_or(&[], Vec::as_slice)
    }

    /// The cell's place among those that are best led by the same node.
    pub(crate) fn turn(&self, cell: CellId) -> u32 {
        let first = self.replicas(cell).first();
        self.cells.iter().take(cell.0 as usize).filter(|nodes| nodes.first() == first).count() as u32
    }

    /// The cell where this key rests, and which knows where it is otherwise.
    pub fn home(&self, key: &Key) -> CellId {
        Homes::new(CellId(0), self.cells.len()).of(key)
    }
}

/// The slot map, as seen from one cell. Each cell has one run of slots.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Homes {
    pub here: CellId,
    cells: u32,
}

impl Homes {
    pub fn new(here: CellId, cells: usize) -> Homes {
        Homes { here, cells: cells as u32 }
    }

    pub fn of(self, key: &Key) -> CellId {
        CellId(key.slot().0 * self.cells / SLOTS)
    }

    pub fn is_here(self, key: &Key) -> bool {
        self.of(key) == self.here
    }

    /// The slot of the keys that this cell mints.
    pub fn own_slot(self) -> Slot {
        Slot((self.here.0 * SLOTS).div_ceil(self.cells))
    }

    pub fn cells(self) -> u32 {
        self.cells
    }
}

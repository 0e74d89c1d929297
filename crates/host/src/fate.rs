//! Whether the data of a replica that has ended is erased. It is kept if it may be the last copy of a commit.

use std::collections::{BTreeMap, BTreeSet};

use tracing::{error, info, warn};
use unzoned_cell::disk::Damaged;
use unzoned_cell::{CellId, Era, Layout, NodeId, Status, Wish};
use unzoned_control::ClusterMap;

/// The status with which a replica was dismissed, or the damage that it found.
pub type Ending = Result<Status, Damaged>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Erase,
    Keep,
}

/// The node must stop.
#[derive(Debug, thiserror::Error)]
#[error("cell {0} has no other replica, and {1}. Restore the data folder")]
pub struct OnlyCopyDamaged(CellId, Damaged);

/// What any map that this process has seen has said of the cells' pasts.
#[derive(Debug, Default)]
pub(crate) struct Pasts {
    /// Given up while they were being founded. That map may be old, and the cell have lived.
    abandoned: BTreeSet<CellId>,
    /// Where `recover` has taken them.
    eras: BTreeMap<CellId, Era>,
}

impl Pasts {
    pub fn follow(&mut self, map: &ClusterMap) {
        self.abandoned.extend(map.abandoned());
        self.eras.extend(map.recovered());
    }

    pub fn fate_of_dismissed(&self, layout: &Layout, last: &Status) -> Fate {
        let is_gone = layout.is_gone(last.cell);
        let has_parted = self.eras.get(&last.cell).is_some_and(|&era| era != Era::of(last.term));
        if is_gone && self.abandoned.contains(&last.cell) {
            // Unless the map is an old one, that is only a few entries.
            info!("the map has given the cell up before it opened, and its data here is kept");
        } else if is_gone && last.has_data && has_parted {
            warn!("`recover` went on without this replica, and the cell is gone: its data here is kept");
        } else if !last.may_be_erased {
            warn!(
                "the cell has moved on without this node, and nothing shows that it had all of this replica's \
                 commits: its data here is kept. See \"Data that is kept in doubt\" in docs/operate/recovery.md"
            );
        } else {
            info!("the cell has moved on without this node, so its data here is erased");
            return Fate::Erase;
        }
        Fate::Keep
    }
}

/// Whether no other node has the cell's data. One that is growing has seats whose nodes have nothing yet.
pub fn has_only_copy(wish: &Wish, node: NodeId) -> bool {
    wish.holders.iter().eq([&node]) || wish.seats == [node]
}

pub(crate) fn of_damaged(
    layout: &Layout,
    node: NodeId,
    cell: CellId,
    damaged: Damaged,
) -> Result<Fate, OnlyCopyDamaged> {
    // It has been retired. If the map is only too old to have it, a later one starts the replica again.
    if layout.replicas(cell).is_empty() {
        error!(
            "{damaged}. The map has no such cell, so its data here is left as it is. Check this node's disk"
        );
        return Ok(Fate::Keep);
    }
    if layout.cells.get(&cell).is_some_and(|wish| has_only_copy(wish, node)) {
        return Err(OnlyCopyDamaged(cell, damaged));
    }
    error!("{damaged}. Erasing it, to catch up from the other replicas. Check this node's disk");
    Ok(Fate::Erase)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_stops_a_node_only_if_it_is_in_the_only_copy_of_a_cell_that_the_map_has() {
        let [here, other] = [NodeId(1), NodeId(2)];
        let layout = Layout::founded(vec![here, other], vec![vec![here], vec![other, here]], true);
        let fates =
            [0, 1, 2].map(|cell| of_damaged(&layout, here, CellId(cell), Damaged("a gap".into())).ok());
        assert_eq!(fates, [None, Some(Fate::Erase), Some(Fate::Keep)]);
    }
}

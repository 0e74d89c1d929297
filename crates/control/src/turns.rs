//! The order of a rolling restart: which nodes may be stopped together.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_wire::{CellId, NodeId};

use crate::{ClusterMap, Member};

impl ClusterMap {
    /// The first of these nodes, and the others of its zone that can stop with it, so that no cell misses two replicas.
    /// With as many zones as replicas, that is the whole zone. A node without a zone goes alone.
    pub fn next_turn<'a>(&self, waiting: impl IntoIterator<Item = &'a Member>) -> Vec<&'a Member> {
        let mut held: BTreeMap<NodeId, BTreeSet<CellId>> = BTreeMap::new();
        for (&cell, wish) in &self.cells {
            for &id in wish.seats.iter().chain(&wish.leaving) {
                held.entry(id).or_default().insert(cell);
            }
        }
        let (mut turn, mut short): (Vec<&Member>, _) = (Vec::new(), BTreeSet::new());
        for member in waiting {
            let (zone, cells) = (&member.profile.zone, held.remove(&member.id).unwrap_or_default());
            let is_its_zone =
                turn.first().is_none_or(|first| !zone.is_empty() && first.profile.zone == *zone);
            if is_its_zone && short.is_disjoint(&cells) {
                short.extend(cells);
                turn.push(member);
            }
        }
        turn
    }
}

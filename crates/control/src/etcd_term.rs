//! A map is believed only in the etcd term that wrote it.
//!
//! Nothing tells an etcd that was started from an old copy of its folder from one that was merely restarted. But both
//! must hold an election, whose term is higher than any in the copy. So the map carries the term in which the planner
//! last doubted it, and in any other term the planner's next write doubts it again. Until then no node takes it.
//!
//! Only the planner sets the term. Every other writer leaves it as it was, or removes it by
//! [putting a map back](ClusterMap::put_back). So an election costs one write, however many nodes see it.

use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// From the header of one of etcd's replies. Compare it only with the map that the same reply has shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EtcdTerm {
    /// Another etcd counts its terms afresh.
    pub cluster_id: u64,
    pub raft_term: u64,
}

/// The ids of two of etcd's leases, whose ages show a restore that has reached the same term. See `etcd/stopwatch.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stopwatch {
    pub first: i64,
    pub second: i64,
}

impl ClusterMap {
    /// `None` for a map that a node has put back, and for one of format 6.
    pub fn etcd_term(&self) -> Option<EtcdTerm> {
        self.ancestry.etcd_term
    }

    pub fn is_believed_in(&self, term: EtcdTerm) -> bool {
        self.etcd_term() == Some(term)
    }

    /// What the planner must write before anything else, if the map is not believed in this term.
    pub fn renewed_in(&self, term: EtcdTerm, random: u32) -> Option<ClusterMap> {
        (!self.is_believed_in(term)).then(|| self.doubted_in(term, random))
    }

    /// Whether nothing has been planned since the last doubt. Such a map does no harm, even if a restore has brought it back.
    pub(crate) fn is_only_a_doubt(&self) -> bool {
        self.ancestry.stopwatch.is_none() && self.cells.values().all(|wish| wish.doubted)
    }

    pub(crate) fn doubted_in(&self, term: EtcdTerm, random: u32) -> ClusterMap {
        let mut map = self.put_back_with(None, random);
        map.ancestry.etcd_term = Some(term);
        // A grant that was meant for one etcd may have reached its restored copy. The low half names the cell's birth.
        for wish in map.cells.values_mut() {
            wish.granted = wish.granted.map(|nonce| u64::from(nonce as u32));
        }
        map
    }
}

#[cfg(test)]
mod tests {
    use unzoned_wire::{CellId, NodeId, Stage, Wish};

    use super::*;
    use crate::ClusterId;

    const TERM: EtcdTerm = EtcdTerm { cluster_id: u64::MAX, raft_term: 2 };
    const NONCE: u64 = 7 << 32 | 9;

    /// A cell whose third node is away and off the roll, and which has been granted a muster.
    fn believed() -> ClusterMap {
        let mut map = ClusterMap::new(ClusterId(1)).renewed_in(TERM, 0).unwrap();
        let mut wish = Wish::new([1, 2, 3].map(NodeId).into(), Stage::Open);
        (wish.away, wish.granted) = ([NodeId(3)].into(), Some(NONCE));
        wish.roll.nodes.remove(&NodeId(3));
        (map.cells, map.births, map.opened) = ([(CellId(0), wish)].into(), 1, true);
        map
    }

    #[test]
    fn a_map_is_doubted_once_in_any_other_term_of_any_etcd() {
        let map = believed();
        assert_eq!(map.renewed_in(TERM, 0), None);
        for (cluster_id, raft_term) in [(u64::MAX, 3), (u64::MAX, 1), (1, 2)] {
            let term = EtcdTerm { cluster_id, raft_term };
            let renewed = map.renewed_in(term, 0).unwrap();
            let wish = &renewed.cells[&CellId(0)];
            assert!(wish.doubted && wish.roll.nodes.contains(&NodeId(3)));
            assert_eq!(renewed.renewed_in(term, 0), None);
        }
    }

    #[test]
    fn a_grant_does_not_outlast_its_term_but_still_names_the_cells_birth() {
        let mut maps = [believed(), believed().renewed_in(EtcdTerm::default(), 0).unwrap()];
        assert_ne!(maps[1].cells[&CellId(0)].granted, Some(NONCE));
        maps.iter_mut().for_each(|map| map.mark(0, 5));
        assert_eq!(maps[0].birth(CellId(0)), maps[1].birth(CellId(0)));
    }

    /// A new etcd may well reach the term that it names.
    #[test]
    fn a_map_that_a_node_puts_back_is_believed_in_no_term() {
        assert!(!believed().put_back(None).is_believed_in(TERM));
    }

    #[test]
    fn a_map_of_format_6_has_no_term_and_is_doubted() {
        let mut json = serde_json::to_value(believed()).unwrap();
        assert!(serde_json::from_value::<ClusterMap>(json.clone()).unwrap().is_believed_in(TERM));
        json["ancestry"].as_object_mut().unwrap().remove("etcd_term").unwrap();
        let old: ClusterMap = serde_json::from_value(json).unwrap();
        assert!(old.renewed_in(TERM, 0).unwrap().cells[&CellId(0)].doubted);
    }
}

//! Whether a node's disk can take one more replica. One that is filled stops, and takes its other cells' votes with it.

use std::collections::BTreeMap;

use unzoned_wire::{CellId, NodeId};

use super::Survey;
use crate::Member;

pub(super) struct Room {
    /// What each node has left once its unfinished replicas are whole. One that does not say is taken to have enough.
    left: BTreeMap<NodeId, u64>,
    /// What a replica of each cell needs.
    needs: BTreeMap<CellId, u64>,
}

impl Room {
    pub fn of(survey: &Survey) -> Room {
        let spaces = || survey.health.iter().filter_map(|(&id, it)| Some((id, it, it.space.as_ref()?)));
        let mut needs = BTreeMap::new();
        for (_, report, space) in spaces() {
            for (&cell, &bytes) in space.cells.iter().filter(|(cell, _)| report.voting.contains(cell)) {
                // The smallest replica has the least garbage. Any may come to have half as much again.
                let need = bytes.saturating_add(bytes / 2);
                needs.entry(cell).and_modify(|least| *least = need.min(*least)).or_insert(need);
            }
        }
        let mut left = BTreeMap::from_iter(spaces().map(|(id, _, space)| (id, space.room_bytes)));
        for (cell, wish) in &survey.map.cells {
            let is_joining = |id: &&NodeId| survey.led.get(cell).is_some_and(|led| !led.voters.contains(id));
            for id in wish.seats.iter().filter(is_joining) {
                let need = needs.get(cell).copied().unwrap_or(0);
                left.entry(*id).and_modify(|left| *left = left.saturating_sub(need));
            }
        }
        Room { left, needs }
    }

    /// Those of the nodes that have room for a replica of the cell.
    pub fn among<'a>(&self, nodes: &[&'a Member], cell: CellId) -> Vec<&'a Member> {
        let need = self.need(cell);
        nodes.iter().copied().filter(|node| self.left.get(&node.id).is_none_or(|&left| left > need)).collect()
    }

    pub fn give(&mut self, to: NodeId, cell: CellId) {
        let need = self.need(cell);
        self.left.entry(to).and_modify(|left| *left = left.saturating_sub(need));
    }

    /// A cell that is yet to be born will take a share of what the others have.
    fn need(&self, cell: CellId) -> u64 {
        let share = || self.needs.values().map(|need| need / (self.needs.len() as u64 + 1)).sum();
        self.needs.get(&cell).copied().unwrap_or_else(share)
    }
}

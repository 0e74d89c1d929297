//! Whether the nodes' disks can take what the planner would send them: a replica, or more data for a cell that they hold.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_wire::{CellId, NodeId};

use super::Survey;
use crate::Member;

/// The default knows of no disk, so everything fits.
#[derive(Clone, Default)]
pub(super) struct Room {
    /// What each node has left once its unfinished replicas are whole, and the slots that are moving have come. One that does not say is taken to have enough.
    left: BTreeMap<NodeId, u64>,
    /// What a replica of each cell needs.
    needs: BTreeMap<CellId, u64>,
    /// The nodes that have been found to lack room for something.
    short: BTreeSet<NodeId>,
}

/// Any data may come to have half as much again of garbage.
fn with_garbage(bytes: u64) -> u64 {
    bytes.saturating_add(bytes / 2)
}

impl Room {
    pub fn of(survey: &Survey) -> Room {
        let spaces = || survey.health.iter().filter_map(|(&id, it)| Some((id, it, it.space.as_ref()?)));
        let mut room = Room::default();
        for (id, report, space) in spaces() {
            room.left.insert(id, survey.stalls.doubts().believed(id, space.room_bytes));
            for (&cell, &bytes) in space.cells.iter().filter(|(cell, _)| report.voting.contains(cell)) {
                // The smallest replica has the least garbage.
                let need = with_garbage(bytes);
                room.needs.entry(cell).and_modify(|least| *least = need.min(*least)).or_insert(need);
            }
        }
        for (cell, wish) in &survey.map.cells {
            let is_joining = |id: &&NodeId| survey.led.get(cell).is_some_and(|led| !led.voters.contains(id));
            for &id in wish.seats.iter().filter(is_joining) {
                room.spend(&[id], room.needs.get(cell).copied().unwrap_or(0));
            }
        }
        for order in &survey.map.moves {
            room.spend(survey.seats(order.to), with_garbage(survey.sizes.of_slots(&order.slots)));
        }
        room
    }

    pub fn short(&self) -> &BTreeSet<NodeId> {
        &self.short
    }

    /// Those of the nodes that have room for a replica of the cell.
    pub fn among<'a>(&mut self, nodes: &[&'a Member], cell: CellId) -> Vec<&'a Member> {
        let need = self.need(cell);
        nodes.iter().copied().filter(|node| self.has(&[node.id], need)).collect()
    }

    pub fn give(&mut self, to: NodeId, cell: CellId) {
        self.spend(&[to], self.need(cell));
    }

    /// The most data that all of these nodes have room for.
    pub fn most(&self, nodes: &[NodeId]) -> u64 {
        let least = nodes.iter().filter_map(|id| self.left.get(id)).min();
        least.map_or(u64::MAX, |left| left.saturating_sub(1) / 3 * 2)
    }

    /// Whether all of these nodes have room for so much more data.
    pub fn fits(&mut self, nodes: &[NodeId], bytes: u64) -> bool {
        self.has(nodes, with_garbage(bytes))
    }

    /// The same, and if so, it is counted.
    pub fn take(&mut self, nodes: &[NodeId], bytes: u64) -> bool {
        self.take_need(nodes, with_garbage(bytes))
    }

    /// Whether all that the cell has can be shared out among the cells with these seats. If so, it is counted.
    pub fn share_out(&mut self, cell: CellId, heirs: &[&[NodeId]]) -> bool {
        let Some(mut rest) = self.needs.get(&cell).copied() else { return true };
        let (before, part) = (self.left.clone(), rest.div_ceil(heirs.len().max(1) as u64));
        let mut heirs = heirs.to_vec();
        while rest > 0 && !heirs.is_empty() {
            heirs.retain(|seats| {
                let need = part.min(rest);
                let fits = need == 0 || self.take_need(seats, need);
                rest -= if fits { need } else { 0 };
                fits
            });
        }
        if rest > 0 {
            self.left = before;
        }
        rest == 0
    }

    fn take_need(&mut self, nodes: &[NodeId], need: u64) -> bool {
        let fits = self.has(nodes, need);
        if fits {
            self.spend(nodes, need);
        }
        fits
    }

    fn has(&mut self, nodes: &[NodeId], need: u64) -> bool {
        let Room { left, short, .. } = self;
        let lacking = nodes.iter().filter(|id| left.get(id).is_some_and(|&left| left <= need));
        lacking.map(|&id| short.insert(id)).count() == 0
    }

    fn spend(&mut self, nodes: &[NodeId], need: u64) {
        for &id in nodes {
            self.left.entry(id).and_modify(|left| *left = left.saturating_sub(need));
        }
    }

    /// A cell that is yet to be born will take a share of what the others have.
    fn need(&self, cell: CellId) -> u64 {
        let share = || self.needs.values().map(|need| need / (self.needs.len() as u64 + 1)).sum();
        self.needs.get(&cell).copied().unwrap_or_else(share)
    }
}

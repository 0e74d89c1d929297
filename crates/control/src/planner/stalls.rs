//! Replicas that get nowhere, whatever the reason, and nodes that stay full. Both are best replaced by others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use unzoned_wire::{CellId, NodeId, Time};

use super::doubts::Doubts;
use crate::report::led_cells;
use crate::{ClusterMap, Health};

/// For so long after a replica has stalled on a node, that node gets another only if no other node can.
const AVOIDED_FOR: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Stalls {
    /// Only time in which the cell had a leader counts.
    stalled_since: BTreeMap<(NodeId, CellId), Time>,
    hopeless: BTreeSet<(NodeId, CellId)>,
    avoided_until: BTreeMap<NodeId, Time>,
    /// It begins again whenever the node has lost a replica, whose space takes a while to show.
    full_since: BTreeMap<NodeId, Time>,
    overfull: BTreeSet<NodeId>,
    doubts: Doubts,
}

impl Stalls {
    /// A replica that lacks room is given up at once, and any other after `patience`.
    pub fn learn(&mut self, now: Time, map: &ClusterMap, health: &Health, patience: Duration) {
        let (led, earlier) = (led_cells(health), std::mem::take(&mut self.stalled_since));
        let mut refusing = BTreeSet::new();
        self.hopeless.clear();
        self.avoided_until.retain(|_, until| now < *until);
        for (cell, wish) in &map.cells {
            let Some(led) = led.get(cell) else { continue };
            for (id, report) in wish.seats.iter().filter_map(|&id| Some((id, health.get(&id)?))) {
                let seat = (id, *cell);
                if report.lacks_room.contains(cell) || report.is_full() && !led.voters.contains(&id) {
                    self.hopeless.insert(seat);
                    refusing.insert(id);
                } else if report.stalled.contains(cell) {
                    let since = earlier.get(&seat).copied().unwrap_or(now);
                    self.stalled_since.insert(seat, since);
                    if now - since >= patience {
                        self.hopeless.insert(seat);
                        self.avoided_until.insert(id, now + AVOIDED_FOR);
                    }
                }
            }
        }
        let leaving = BTreeSet::from_iter(map.cells.values().flat_map(|wish| &wish.leaving));
        let full = health.iter().filter(|(id, report)| report.is_full() && !leaving.contains(id));
        self.full_since =
            full.map(|(&id, _)| (id, self.full_since.get(&id).copied().unwrap_or(now))).collect();
        let overfull = self.full_since.iter().filter(|(_, since)| now - **since >= patience);
        self.overfull = overfull.map(|(&id, _)| id).collect();
        let room = |&id: &NodeId| Some((id, health[&id].space.as_ref()?.room_bytes));
        self.doubts.learn(now, refusing.union(&self.overfull).filter_map(room));
    }

    pub fn doubts(&self) -> &Doubts {
        &self.doubts
    }

    /// The seats that should go to other nodes.
    pub fn hopeless(&self) -> &BTreeSet<(NodeId, CellId)> {
        &self.hopeless
    }

    pub fn is_avoided(&self, node: NodeId) -> bool {
        self.avoided_until.contains_key(&node)
    }

    /// The nodes that should give up a replica, though it keeps up.
    pub fn overfull(&self) -> &BTreeSet<NodeId> {
        &self.overfull
    }
}

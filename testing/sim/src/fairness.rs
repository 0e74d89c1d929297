//! Which faults the promises cover, in the cluster as it is now. The nemesis does all of those, and no others.
//!
//! - Nodes that may have lost acknowledged data are never more than a minority of a cell's replicas.
//! - While a node that will never return is on a roll, no muster may be needed, since it would wait for an operator.
//!   So those that have lost their votes, for whatever reason, must be a minority too. A muster can sometimes do
//!   without that node, but not after any crash, so that is left to seeds of their own, in `stand_ins`.
//!
//! A process may crash at any time, since it comes back with its vote.

use unzoned_cell::{NodeId, Role, Wish};

use crate::cluster::Cluster;
use crate::node::Node;

impl Cluster {
    pub(crate) fn may_lose_data(&self, id: NodeId) -> bool {
        self.is_minority(id, |node| node.forgetful) && !self.node(id).retired && self.may_lose_power(id)
    }

    pub(crate) fn may_lose_power(&self, id: NodeId) -> bool {
        let is_awaited = |id| {
            let is_on_roll = self.map().cells.values().any(|wish| wish.roll.nodes.contains(&id));
            is_on_roll || self.etcd.reports.contains_key(&id)
        };
        !self.nodes.iter().any(|node| node.retired && is_awaited(node.machine.id)) || self.may_lose_votes(id)
    }

    /// Whether the cells must go on without an operator if this node dies for good now.
    pub fn may_retire(&self, id: NodeId) -> bool {
        self.map().opened && !self.node(id).retired && self.may_lose_votes(id)
    }

    /// Whether every other node is trusted in each cell, or is off its roll and will be when it returns.
    pub fn has_stand_ins(&self, id: NodeId) -> bool {
        let is_sound = |node: &Node| {
            let (id, lineage) = (node.machine.id, node.machine.lineage);
            let has_no_old_report = self.etcd.reports.get(&id).is_none_or(|it| it.lineage == Some(lineage));
            let is_trusted = |wish: &Wish| match wish.roll.nodes.contains(&id) {
                true => wish.trusted.get(&id) == Some(&lineage),
                false => has_no_old_report,
            };
            !node.retired && self.map().cells.values().all(|it| !it.doubted && is_trusted(it))
        };
        self.setup.policy.replicas >= 3
            && self.nodes.iter().filter(|node| node.machine.id != id).all(is_sound)
    }

    fn may_lose_votes(&self, id: NodeId) -> bool {
        self.is_minority(id, |node| node.forgetful || node.rebooted && !node.retired)
    }

    fn is_minority(&self, id: NodeId, is_faulty: impl Fn(&Node) -> bool) -> bool {
        let faulty = self.nodes.iter().filter(|node| is_faulty(node) || node.machine.id == id);
        faulty.count() <= (self.setup.policy.replicas - 1) / 2
    }

    /// A node that lost data counts as sound again once each cell either has it voting, or does without it.
    pub(crate) fn note_recoveries(&mut self) {
        for id in Vec::from_iter(self.node_ids().into_iter().filter(|&id| self.node(id).forgetful)) {
            let is_settled = |(&cell, wish): (_, &Wish)| {
                // The cell is short of a copy until another node has been promoted.
                let is_whole = self.newest_voters(cell).is_some_and(|it| it.len() >= self.map().replicas);
                self.node(id).votes_in(cell) || !wish.needs(id) && is_whole
            };
            self.node_mut(id).forgetful = !self.map().cells.iter().all(is_settled);
        }
        // A muster costs the others their votes too, so it is over only when all have theirs back.
        for id in Vec::from_iter(self.node_ids().into_iter().filter(|&id| self.node(id).rebooted)) {
            let is_settled = |cell| {
                let votes = |&id: &NodeId| self.node(id).retired || self.node(id).votes_in(cell);
                self.newest_voters(cell).is_some_and(|voters| voters.iter().chain([&id]).all(votes))
            };
            let is_settled = self.layout().cells_that_need(id).all(is_settled);
            self.node_mut(id).rebooted = !is_settled;
        }
    }

    /// According to a running leader that no replica knows to be deposed.
    fn newest_voters(&self, cell: unzoned_cell::CellId) -> Option<Vec<NodeId>> {
        let replicas = self.statuses().filter(|(_, status)| status.cell == cell);
        let (node, status) = replicas.max_by_key(|(_, status)| (status.term, status.role == Role::Leader))?;
        (status.role == Role::Leader && self.node(node).vitals.is_running()).then_some(status.voters)
    }
}

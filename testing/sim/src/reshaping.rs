//! Worlds that grow and shrink while all the other faults strike.

use std::sync::Arc;
use std::time::Duration;

use unzoned_cell::{NodeId, Stage};

use crate::Setup;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::env::{MS, SECOND};
use crate::faults::Fault;
use crate::nemesis::Menace;
use crate::node::Node;

/// What becomes of a node that has been drained. Its disk is thrown away in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// An empty spare takes its name at once, and so answers a muster that asks for it.
    Spare,
    UntilAdded,
    ForGood,
}

pub(crate) fn add_to(setup: &mut Setup, dice: &mut Dice) {
    setup.hooks.take_if(|_| dice.chance(0.6));
    setup.nodes += dice.within(1..=3) as usize;
    setup.storm = setup.storm.max(dice.scale(4 * SECOND..=16 * SECOND));
    setup.temper.gap = setup.temper.gap.min(setup.storm / 8);
    setup.policy.reshape_after = Duration::from_micros(dice.scale(MS..=500 * MS));
    setup.cell.handover_keys = dice.scale(1..=256) as usize;
    setup.cell.move_bytes_per_s = dice.scale(200_000..=8_000_000);
    let others: u64 = setup.temper.menaces.iter().map(|(_, weight)| weight).sum();
    setup.temper.menaces.push((Menace::Reshape, 1 + others * dice.within(1..=4) / 3));
    if dice.chance(0.4) {
        setup.temper.menaces.push((Menace::Restart, 1 + others / 4));
    }
}

impl Cluster {
    pub(crate) fn reshape(&mut self, dice: &mut Dice) {
        let id = dice.pick(&self.node_ids());
        let fault = match self.etcd.map.member(id) {
            Some(member) if member.draining => Fault::Drain(id, dice.chance(0.7)),
            Some(member) if member.share() > 0 && dice.chance(0.7) => Fault::Drain(id, true),
            _ => Fault::Resize(id, dice.pick(&[1, 1, 2])),
        };
        self.apply(fault);
    }

    pub(crate) fn resize(&mut self, id: NodeId, share: u16) {
        let stays_away = self.node(id).departed && self.setup.departure == Departure::ForGood;
        if !self.etcd.down && self.etcd.map.opened && !stays_away {
            let zone = (usize::from(id.0) - 1) % self.setup.zones;
            assert_eq!(self.etcd.register(format!("n{id}"), format!("zone{zone}"), share), id);
            if std::mem::take(&mut self.node_mut(id).departed) {
                self.apply(Fault::Start(id));
            }
        }
    }

    pub(crate) fn drain(&mut self, id: NodeId, draining: bool) {
        let etcd = &mut self.etcd;
        if !etcd.down {
            let answer =
                Arc::make_mut(&mut etcd.map).set_draining(&[format!("n{id}")], draining, &etcd.reports);
            self.env.coverage.count(if answer.is_ok() { "sim_drains_ordered" } else { "sim_drains_refused" });
        }
    }

    /// A node that has left the map is thrown away, disk and all.
    pub(crate) fn release_drained(&mut self) {
        for id in self.node_ids() {
            if self.etcd.map.member(id).is_none() && !self.etcd.down && !self.node(id).departed {
                self.env.coverage.count("sim_nodes_drained");
                self.apply(Fault::PowerCut(id));
                let node = self.node_mut(id);
                (node.machine.disk, node.backups, node.departed) = (Disk::default(), Vec::new(), true);
                if self.setup.departure == Departure::Spare {
                    self.resize(id, 0);
                }
            }
        }
    }

    /// As the guide tells an operator to.
    pub(crate) fn drain_the_dead(&mut self) {
        for id in self.node_ids() {
            if self.node(id).retired {
                self.apply(Fault::Drain(id, true));
            }
        }
    }

    pub(crate) fn is_taker(&self, node: &Node) -> bool {
        !node.retired && self.etcd.map.member(node.machine.id).is_some_and(|member| !member.draining)
    }

    /// What the planner has yet to finish. It waits for as long as a node that is gone for good has a seat or a share,
    /// or too few others are left.
    pub(crate) fn unshaped(&self) -> Option<String> {
        let map = &self.etcd.map;
        let is_done = map.cells.len() == map.wanted_cells()
            && map.cells.values().all(|wish| wish.stage == Stage::Open)
            && map.moves.is_empty()
            && map.nodes.iter().all(|member| !member.draining);
        let has_seat = |id| map.cells.values().any(|wish| wish.seats.contains(&id));
        let has_share = |id| map.member(id).is_some_and(|it| it.share() > 0);
        let takers = self.nodes.iter().filter(|it| self.is_taker(it) && has_share(it.machine.id)).count();
        let is_waited_for = |id| has_seat(id) || has_share(id) || takers < map.replicas;
        let is_excused = self.nodes.iter().any(|node| node.retired && is_waited_for(node.machine.id));
        let shares = || Vec::from_iter(map.nodes.iter().map(|it| (it.id.0, it.profile.share, it.draining)));
        (!is_done && !is_excused).then(|| format!("not in shape for {:?}: {:?}", shares(), map.layout()))
    }
}

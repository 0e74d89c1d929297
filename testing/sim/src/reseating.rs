//! A plot against the muster: a seat moves while some replicas hear nothing of it, and then the others forget.
//!
//! ```text
//! cut off the ignorant, drain a seat ──> the seat has moved ──> perhaps move it back ──> the rest forget
//! ```
//!
//! Chance alone takes these steps in this order about once in thousands of seeds.

use std::time::Duration;

use unzoned_cell::NodeId;

use crate::Setup;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::env::{Happening, MS, Micros, SECOND};
use crate::faults::Fault;
use crate::nemesis::{Menace, Nemesis};
use crate::network::{Cut, ETCD};
use crate::reshaping::Departure;

/// How long a plot waits for the seat to move.
const PATIENCE: Micros = 8 * SECOND;

pub(crate) fn add_to(setup: &mut Setup, dice: &mut Dice) {
    setup.storm = setup.storm.max(dice.within(10 * SECOND..=16 * SECOND));
    setup.departure = dice.pick(&[Departure::Spare, Departure::UntilAdded, Departure::ForGood]);
    setup.reshapes_under_load = dice.chance(0.5);
    if dice.chance(0.5) {
        setup.policy.replace_after = Duration::from_secs(60);
    }
    let others: u64 = setup.temper.menaces.iter().map(|(_, weight)| weight).sum();
    setup.temper.menaces.push((Menace::Reseat, others * dice.pick(&[1, 4, 16])));
}

pub(crate) struct Plot {
    dice: Dice,
    step: Step,
    leaving: NodeId,
    ignorant: Vec<NodeId>,
    forgetful: Vec<NodeId>,
    /// These end its cuts.
    heals: Vec<Fault>,
}

enum Step {
    AwaitMove { until: Micros },
    MoveBack,
    Forget,
}

impl Plot {
    fn is_old(&self, node: NodeId) -> bool {
        node == self.leaving || self.ignorant.contains(&node) || self.forgetful.contains(&node)
    }

    /// The voters that have joined cells which the leaving node has left.
    fn newcomers(&self, cluster: &Cluster) -> Vec<NodeId> {
        let leaders = cluster.map().cells.keys().filter_map(|&cell| cluster.leader(cell));
        let has_moved = |voters: &Vec<NodeId>| {
            !voters.contains(&self.leaving)
                && self.ignorant.iter().chain(&self.forgetful).all(|node| voters.contains(node))
        };
        let voters = leaders.map(|(_, status)| status.voters).filter(has_moved);
        voters.flatten().filter(|&node| !self.is_old(node)).collect()
    }
}

impl Nemesis {
    pub(crate) fn hatch_plot(&mut self, cluster: &mut Cluster, mut dice: Dice) {
        let wishes = Vec::from_iter(cluster.map().cells.values());
        let mut seats = dice.pick(&wishes).seats.clone();
        dice.shuffle(&mut seats);
        let outsiders = Vec::from_iter(cluster.node_ids().into_iter().filter(|node| !seats.contains(node)));
        let Some(leaving) = seats.pop().filter(|_| self.plot.is_none() && !outsiders.is_empty()) else {
            return;
        };
        let forgetful = seats.split_off(seats.len() / 2);
        for &node in forgetful.iter().chain([&leaving]) {
            cluster.apply(Fault::BackUp(node));
        }
        let step = Step::AwaitMove { until: cluster.env.now + PATIENCE };
        let mut plot = Plot { dice, step, leaving, ignorant: seats, forgetful, heals: Vec::new() };
        let ignorant = plot.ignorant.clone();
        self.isolate(cluster, &mut plot, &ignorant);
        cluster.apply(Fault::Resize(plot.dice.pick(&outsiders), 1));
        cluster.apply(Fault::Drain(leaving, true));
        self.pause_plot(cluster, plot, 50 * MS);
    }

    pub(crate) fn advance_plot(&mut self, cluster: &mut Cluster) {
        let Some(mut plot) = self.plot.take() else { return };
        let (now, newcomers) = (cluster.env.now, plot.newcomers(cluster));
        match plot.step {
            _ if now >= self.until || cluster.nodes.iter().any(|node| node.retired) => {}
            Step::AwaitMove { until } if newcomers.is_empty() && now >= until => {}
            Step::AwaitMove { .. } if newcomers.is_empty() => return self.pause_plot(cluster, plot, 50 * MS),
            Step::AwaitMove { .. } => {
                cluster.env.coverage.count("sim_seats_moved_in_secret");
                let lasts = plot.dice.scale(300 * MS..=4 * SECOND);
                // Then the planner does not hear that the ignorant still need the leaving node.
                if plot.dice.chance(0.4) {
                    let (cut, heal) = self.cut(Cut::between(&plot.ignorant, &[ETCD]));
                    cluster.apply(cut);
                    self.later(cluster, lasts, heal);
                }
                if plot.dice.chance(0.4) {
                    let menace = plot.dice.pick(&[Menace::EmptyDisk, Menace::OldDisk]);
                    self.strike(cluster, menace, plot.leaving, Some(MS));
                }
                plot.step = if plot.dice.chance(0.5) { Step::MoveBack } else { Step::Forget };
                return self.pause_plot(cluster, plot, lasts);
            }
            Step::MoveBack => {
                let (leaving, lasts) = (plot.leaving, plot.dice.scale(300 * MS..=3 * SECOND));
                self.isolate(cluster, &mut plot, &[leaving]);
                cluster.apply(Fault::Drain(leaving, false));
                cluster.apply(Fault::Resize(leaving, 1));
                for node in newcomers {
                    self.later(cluster, 200 * MS, Fault::Drain(node, true));
                }
                plot.step = Step::Forget;
                return self.pause_plot(cluster, plot, lasts);
            }
            Step::Forget => {
                cluster.env.coverage.count("sim_moves_forgotten");
                let (old, new): (Vec<_>, Vec<_>) =
                    cluster.node_ids().into_iter().partition(|&node| plot.is_old(node));
                let (cut, heal) = self.cut(Cut::between(&old, &new));
                cluster.apply(cut);
                self.later(cluster, plot.dice.within(SECOND..=6 * SECOND), heal);
                for &node in &plot.forgetful {
                    let menace = plot.dice.pick(&[Menace::OldDisk, Menace::OldDisk, Menace::ShortLog]);
                    self.strike(cluster, menace, node, Some(MS));
                }
            }
        }
        plot.heals.into_iter().for_each(|heal| cluster.apply(heal));
    }

    fn isolate(&mut self, cluster: &mut Cluster, plot: &mut Plot, nodes: &[NodeId]) {
        let others = Vec::from_iter(cluster.node_ids().into_iter().filter(|node| !nodes.contains(node)));
        let (cut, heal) = self.cut(Cut::between(nodes, &others));
        cluster.apply(cut);
        plot.heals.push(heal);
    }

    fn pause_plot(&mut self, cluster: &mut Cluster, plot: Plot, delay: Micros) {
        cluster.env.after(delay, Happening::Plot);
        self.plot = Some(plot);
    }
}

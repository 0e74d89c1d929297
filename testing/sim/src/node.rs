//! A node: a machine, and the process on it, which may be running, paused or dead.

use std::time::Duration;

use tracing::debug;
use unzoned_cell::packet::{Body, Packet};
use unzoned_cell::{CellId, NodeId, Role, Status, Time};

use crate::clock::Clock;
use crate::disk::{Disk, Job, Latency};
use crate::env::{Env, Happening, MS, Micros};
use crate::faults::{Damage, Fault};
use crate::lines::Down;
use crate::process::{Around, Input, Machine, Process};
use crate::rollbacks::MachineCopy;

/// The longest that inputs wait on a machine that is not overloaded.
pub const USUAL_LAG: Micros = 60;

/// A paused node's socket buffers hold only so much.
const BACKLOG_PACKETS: usize = 5000;

pub struct Node {
    pub machine: Machine,
    pub vitals: Vitals,
    pub backups: Vec<Disk>,
    pub snapshot: Option<MachineCopy>,
    /// It may be missing data that it acknowledged, and has not caught up since.
    pub forgetful: bool,
    /// It has lost its votes, and does not have them all back.
    pub rebooted: bool,
    /// It will never start again.
    pub retired: bool,
    /// It has been drained, and starts only if it is added again.
    pub departed: bool,
}

#[derive(Default)]
pub struct Vitals {
    pub process: Option<Process>,
    /// While it is paused, what has come for it.
    backlog: Option<Vec<Input>>,
    paused_at: Time,
}

impl Node {
    pub fn new(id: NodeId, clock: Clock, latency: Latency) -> Node {
        let disk = Disk::default();
        let machine = Machine {
            id,
            life: 0,
            clock,
            disk,
            lineage: 0,
            lineages: 0,
            latency,
            disk_busy_until: 0,
            hang: None,
            lag: USUAL_LAG,
            costs: None,
            congested: false,
            is_disk_full: false,
            lost_writes: Default::default(),
            disk_bytes: None,
            counts_bytes: false,
            corrupted: false,
            has_gone_back: false,
            etcd_contact: None,
            is_unaware: false,
            is_starting: false,
        };
        Node {
            machine,
            vitals: Vitals::default(),
            backups: Vec::new(),
            snapshot: None,
            forgetful: false,
            rebooted: false,
            retired: false,
            departed: false,
        }
    }

    pub fn statuses(&self) -> impl Iterator<Item = Status> {
        self.vitals.process.iter().flat_map(Process::statuses)
    }

    /// Whether its replica of the cell has caught up since it started.
    pub fn votes_in(&self, cell: CellId) -> bool {
        self.statuses()
            .any(|status| status.cell == cell && matches!(status.role, Role::Follower | Role::Leader))
    }

    pub fn reboot(&mut self) {
        self.machine.draw_lineage();
        self.rebooted = true;
    }

    pub fn damage(&mut self, env: &mut Env, damage: Damage) {
        let backup = (!self.backups.is_empty()).then(|| &self.backups[env.dice.below(self.backups.len())]);
        let disk = &mut self.machine.disk;
        match (damage, backup) {
            (Damage::Empty, _) | (Damage::OldCopy, None) => *disk = Disk::default(),
            (Damage::OldCopy, Some(backup)) => *disk = backup.after_crash(&mut env.dice),
            (Damage::ShortLog, _) => {
                let earlier = backup.filter(|_| env.dice.chance(0.5));
                disk.shorten_logs(&mut env.dice, earlier);
                self.machine.corrupted = true;
            }
        }
        self.reboot();
        self.forgetful = true;
    }
}

impl Vitals {
    /// The process, if it is neither dead nor paused.
    pub fn running(&mut self) -> Option<&mut Process> {
        self.process.as_mut().filter(|_| self.backlog.is_none())
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some() && self.backlog.is_none()
    }

    pub fn start(&mut self, around: &mut Around<'_>) {
        if self.process.is_none() {
            around.machine.clock.restart(around.env.now);
            let process = self.process.insert(Process::default());
            if let Some(map) = around.machine.disk.map.clone() {
                process.handle(around, Input::Map(map));
            }
        }
    }

    pub fn crash(&mut self, around: &mut Around<'_>) {
        let Some(process) = self.process.take() else { return };
        self.backlog = None;
        around.env.coverage.add(process.counters());
        around.machine.life += 1;
        around.machine.disk = around.machine.disk.after_crash(&mut around.env.dice);
        around.network.lose_unsent(around.env, around.machine.id);
        // A machine that has lost its power closes no connections.
        if around.env.dice.chance(0.6) {
            process.lines().for_each(|line| around.lines.send_down(around.env, line, Down::Close));
            if around.setup.notices_deaths {
                let dead = around.machine.id;
                for witness in (1..=around.setup.nodes as u16).map(NodeId).filter(|&node| node != dead) {
                    let delay = around.env.dice.scale(100..=20 * MS);
                    around.env.after(delay, Happening::Fault(Fault::Suspect(witness, dead)));
                }
                around.env.coverage.count("sim_deaths_noticed");
            }
        }
    }

    pub fn pause(&mut self, around: &mut Around<'_>) {
        if self.is_running() {
            (self.backlog, self.paused_at) = (Some(Vec::new()), around.now().time);
        }
    }

    /// Drops what has come from outside the machine during the pause.
    pub fn forget_packets_and_players(&mut self) {
        let is_from_inside = |it: &Input| !matches!(it, Input::Packet(_) | Input::Line(..));
        self.backlog.iter_mut().for_each(|backlog| backlog.retain(is_from_inside));
    }

    pub fn resume(&mut self, around: &mut Around<'_>) {
        let Some(mut backlog) = self.backlog.take() else { return };
        debug!("{} inputs came during the pause", backlog.len());
        let (now, nap) = (around.now().time, Duration::from_millis(25));
        self.process
            .iter_mut()
            .for_each(|it| it.checkup.note_wake(now, nap, now - self.paused_at, Duration::ZERO));
        // Threads wake in any order. At worst the replicas hear from players before they hear of an election.
        if around.env.dice.chance(0.5) {
            let (sooner, later): (Vec<_>, Vec<_>) =
                backlog.into_iter().partition(|input| !is_replication(input));
            for input in later {
                let delay = around.env.dice.within(1000..=5000);
                around.env.after(delay, Happening::Input(around.machine.id, around.machine.life, input));
            }
            backlog = sooner;
        }
        backlog.into_iter().for_each(|input| self.handle(around, input));
    }

    pub fn handle(&mut self, around: &mut Around<'_>, input: Input) {
        match (&mut self.process, &mut self.backlog, input) {
            (Some(_), Some(backlog), Input::Packet(_)) if backlog.len() >= BACKLOG_PACKETS => {}
            (Some(_), Some(backlog), input) => backlog.push(input),
            (Some(process), None, input) => process.handle(around, input),
            (None, _, Input::Line(line, _)) => around.lines.send_down(around.env, line, Down::Close),
            (None, ..) => {}
        }
    }

    /// The disk works on while the process is paused.
    pub fn work_disk(&mut self, around: &mut Around<'_>, cell: CellId, job: Job) {
        if let Some(process) = &mut self.process {
            process.work_disk(around, cell, job);
        }
    }
}

fn is_replication(input: &Input) -> bool {
    matches!(input, Input::Packet(Packet { body: Body::Cell { message, .. }, .. }) if message.is_replication())
}

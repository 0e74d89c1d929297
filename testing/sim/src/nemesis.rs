//! Decides which fault strikes next, where, and for how long.
//!
//! It stays within the promises: see [`fairness`](crate::fairness).

use strum::IntoEnumIterator;
use unzoned_cell::NodeId;
use unzoned_check::Split;

use crate::clock::{FASTEST_PACE, TRUE_PACE};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::disk::Latency;
use crate::env::{Happening, MS, Micros, SECOND};
use crate::faults::{Damage, Fault};
use crate::network::{Cut, CutId, ETCD, Weather};
use crate::node::{Node, USUAL_LAG};
use crate::reseating::Plot;
use crate::strains::Hang;
use crate::trap::Trap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case", prefix = "fault_")]
pub enum Menace {
    Crash,
    Pause,
    /// Several nodes crash together, so that cells may lose their majority.
    ZoneLoss,
    PowerLoss,
    EmptyDisk,
    OldDisk,
    ShortLog,
    Retirement,
    Split,
    OneWayCut,
    PartialCut,
    Flapping,
    Weather,
    SlowDisk,
    Overload,
    Clock,
    Etcd,
    /// Some of a cell's replicas fall behind, the others lose their data, and then its leader crashes.
    Amnesia,
    /// One kind of message from one node is held back or lost, while all else flows.
    Censor,
    /// Connections from a healthy node break again and again, so that others think that it has died.
    Slander,
    /// A node's news of the objects that it has kept is held back, while they move on.
    SlowNotice,
    /// Amnesia, after which the leader is back for the muster, but is not heard in the election.
    Coup,
    /// A node joins, or changes its size, or is drained.
    Reshape,
    /// A node hands over what it can, and is restarted.
    Restart,
    /// A seat moves behind the back of some replicas, and the others forget it.
    Reseat,
    /// The log, the reads or the checkpoints of one disk hang, while the rest of it works.
    Hang,
    /// A machine is copied with its memory, or goes back to that copy once the others have all that it had.
    Snapshot,
    /// etcd is wiped or restored, and gets back seats and rolls that may be old.
    EtcdLoss,
    /// A disk ends not far beyond what it holds, or other files fill it.
    FullDisk,
}

impl Menace {
    /// [`Setup`](crate::Setup) adds these one by one, after all else.
    fn is_extra(self) -> bool {
        matches!(
            self,
            Menace::Amnesia
                | Menace::Censor
                | Menace::Slander
                | Menace::SlowNotice
                | Menace::Coup
                | Menace::Reshape
                | Menace::Restart
                | Menace::Reseat
                | Menace::Hang
                | Menace::Snapshot
                | Menace::EtcdLoss
                | Menace::FullDisk
        )
    }
}

/// What the censor looks for, in a packet's `Debug` text.
const CENSORED: &str = "Loan Return Kept Moved Copy Revoke Visit News Finished Opened Hello Muster Found Chunk \
                        MsgAppendResponse MsgHeartbeat MsgRequestVote MsgSnapshot MsgTimeoutNow";

/// The faults of one run.
#[derive(Clone, Debug, Default)]
pub struct Temper {
    pub menaces: Vec<(Menace, u64)>,
    /// The mean time between faults.
    pub gap: Micros,
    pub longest: Micros,
    /// The chance that a fault waits for an interesting moment.
    pub aim: f64,
    /// Whether faults begin before the world is founded.
    pub early: bool,
}

impl Temper {
    pub(crate) fn draw(dice: &mut Dice, storm: Micros) -> Temper {
        let share = dice.pick(&[0.06, 0.15, 0.15, 0.4, 0.4, 1.0]);
        let menaces: Vec<_> =
            Menace::iter().filter(|&menace| !menace.is_extra() && dice.chance(share)).collect();
        Temper {
            menaces: menaces.into_iter().map(|menace| (menace, dice.scale(1..=8))).collect(),
            gap: storm / dice.scale(2..=30),
            longest: if dice.chance(0.01) { 150 * SECOND } else { dice.scale(300 * MS..=8 * SECOND) },
            aim: dice.pick(&[0.0, 0.5, 0.9]),
            early: dice.chance(0.1),
        }
    }

    pub fn has(&self, menace: Menace) -> bool {
        self.menaces.iter().any(|&(chosen, _)| chosen == menace)
    }
}

#[derive(Default)]
pub struct Nemesis {
    /// Faults strike until then.
    pub until: Micros,
    /// When the last fault so far will have been undone.
    pub busy_until: Micros,
    pub splits: Vec<Split>,
    pub(crate) plot: Option<Plot>,
    cuts: CutId,
}

impl Nemesis {
    /// Strikes or sets a trap, and arranges its next turn.
    pub fn act(&mut self, cluster: &mut Cluster) {
        let (temper, nodes) = (cluster.setup.temper.clone(), cluster.node_ids());
        let dice = &mut cluster.env.dice;
        let Some(menace) = dice.weighted(&temper.menaces).filter(|_| cluster.env.now < self.until) else {
            return;
        };
        let (gap, anybody) = (dice.within(1..=2 * temper.gap), dice.pick(&nodes));
        cluster.env.after(gap, Happening::Nemesis);
        if temper.has(Menace::OldDisk) || temper.has(Menace::ShortLog) {
            nodes.iter().for_each(|&node| cluster.apply(Fault::BackUp(node)));
        }

        // A trap that caught nothing strikes at random after all.
        let missed = cluster.env.trap.take().map(|trap| trap.menace);
        if cluster.env.dice.chance(temper.aim) {
            cluster.env.trap = Some(Trap::set(cluster, menace));
        } else {
            let cells = &cluster.etcd.map.cells;
            let cell =
                cells.keys().nth(cluster.env.dice.below(cells.len().max(1))).copied().unwrap_or_default();
            let leader = cluster.leader(cell).filter(|_| cluster.env.dice.chance(0.5));
            self.strike(cluster, menace, leader.map_or(anybody, |(node, _)| node), None);
        }
        if let Some(menace) = missed {
            self.strike(cluster, menace, anybody, None);
        }
    }

    /// The fault lasts as long as the temper has it, unless `lasts` is given.
    pub fn strike(&mut self, cluster: &mut Cluster, menace: Menace, node: NodeId, lasts: Option<Micros>) {
        if cluster.env.now >= self.until || !is_fair(cluster, menace, node) {
            return;
        }
        cluster.env.coverage.count(menace.into());
        let (setup, nodes) = (cluster.setup.clone(), cluster.node_ids());
        let mut dice = Dice::new(cluster.env.dice.seed());
        let span = |dice: &mut Dice| {
            let least = dice.pick(&[MS, setup.temper.longest / 8]);
            dice.scale(least..=setup.temper.longest)
        };
        let lasts = lasts.unwrap_or(span(&mut dice));
        let (fault, undo) = match menace {
            Menace::Crash if dice.chance(0.5) && cluster.may_lose_power(node) => {
                (Fault::PowerCut(node), Fault::Start(node))
            }
            Menace::Crash => (Fault::Crash(node), Fault::Start(node)),
            Menace::Pause => (Fault::Pause(node), Fault::Resume(node)),
            Menace::EmptyDisk => (Fault::Damage(node, Damage::Empty), Fault::Start(node)),
            Menace::OldDisk => (Fault::Damage(node, Damage::OldCopy), Fault::Start(node)),
            Menace::ShortLog => (Fault::Damage(node, Damage::ShortLog), Fault::Start(node)),
            Menace::Weather => (Fault::Weather(Weather::draw(&mut dice, 0.3)), Fault::Weather(setup.weather)),
            Menace::SlowDisk => {
                let slow = Latency(dice.scale(10 * MS..=SECOND));
                (Fault::DiskLatency(node, slow), Fault::DiskLatency(node, setup.disk))
            }
            Menace::FullDisk if dice.chance(0.2) => {
                (Fault::DiskFull(node, true), Fault::DiskFull(node, false))
            }
            Menace::FullDisk => {
                let free_bytes = cluster.disk(node).used_bytes() * dice.scale(1..=100) / 100;
                (Fault::DiskRoom(node, Some(free_bytes)), Fault::DiskRoom(node, None))
            }
            Menace::Overload => (
                Fault::Load(node, dice.scale(MS..=200 * MS), dice.chance(0.7)),
                Fault::Load(node, USUAL_LAG, false),
            ),
            Menace::Censor => {
                let receivers: Vec<NodeId> = nodes.iter().copied().filter(|_| dice.chance(0.6)).collect();
                let only = Some(dice.pick(&CENSORED.split_whitespace().collect::<Vec<_>>()).into());
                self.cut(Cut { only, holds: dice.chance(0.7), ..Cut::one_way(&[node], &receivers) })
            }
            Menace::SlowNotice => {
                // An object that has just been kept is left in peace for a second, so this must last longer.
                let only = Some(dice.pick(&["Kept {", "Moved {", "Moved {"]).into());
                let (hold, release) = self.cut(Cut { only, holds: true, ..Cut::one_way(&[node], &nodes) });
                cluster.apply(hold);
                return self.later(cluster, lasts + dice.within(SECOND..=3 * SECOND), release);
            }
            Menace::Slander => {
                for _ in 0..dice.scale(1..=32) {
                    let witness = dice.pick(&nodes);
                    self.later(cluster, dice.within(0..=lasts), Fault::Suspect(witness, node));
                }
                return nodes.iter().for_each(|&witness| cluster.apply(Fault::Suspect(witness, node)));
            }
            Menace::Etcd if dice.chance(0.5) => {
                if dice.chance(0.7) {
                    cluster.env.coverage.count("sim_etcd_elections");
                    cluster.apply(Fault::EtcdElection);
                }
                (Fault::EtcdDown(true), Fault::EtcdDown(false))
            }
            Menace::Etcd => self.cut(Cut::between(&[node], &[ETCD])),
            Menace::Clock if dice.chance(0.4) => {
                (Fault::ClockPace(node, dice.scale(250..=FASTEST_PACE)), Fault::ClockPace(node, TRUE_PACE))
            }
            Menace::Clock => {
                let by = dice.scale(10 * MS..=100_000 * SECOND) as i64 * dice.pick(&[-1, 1]);
                (Fault::ClockJump(node, by), Fault::ClockJump(node, -by * dice.pick(&[0, 1, 1])))
            }
            Menace::Hang => {
                let part = dice.pick(&[
                    Hang::Log,
                    Hang::Log,
                    Hang::Reads,
                    Hang::Store,
                    Hang::LogReplies,
                    Hang::ReadReplies,
                ]);
                let is_hung =
                    |node: &Node| node.machine.hang.is_some_and(|(_, until)| cluster.env.now < until);
                if setup.strains.hang.is_some() && cluster.nodes.iter().any(is_hung) {
                    return;
                }
                let part = setup.strains.hang.unwrap_or(part);
                let lasts = dice.pick(&[lasts, lasts + SECOND, lasts + 6 * SECOND]);
                self.busy_until = self.busy_until.max(cluster.env.now + lasts);
                return cluster.apply(Fault::DiskHang(node, part, lasts));
            }
            Menace::Reshape => return cluster.reshape(&mut dice),
            Menace::Snapshot => return self.snapshot(cluster, &mut dice, node),
            Menace::EtcdLoss => return cluster.lose_wishes(node),
            Menace::Reseat => return self.hatch_plot(cluster, dice),
            Menace::Restart => {
                let handing_over = dice.scale(10 * MS..=4 * SECOND);
                cluster.apply(Fault::Stop(node));
                cluster.env.after(handing_over, Happening::Strike(Menace::Crash, node, Some(lasts)));
                self.busy_until = self.busy_until.max(cluster.env.now + handing_over);
                return;
            }
            Menace::Amnesia => return self.amnesia(cluster, &mut dice, node, lasts),
            Menace::Coup => {
                let (gag, ungag) =
                    self.cut(Cut { only: Some("Raft".into()), ..Cut::one_way(&[node], &nodes) });
                self.later(cluster, lasts + SECOND, gag);
                self.later(cluster, lasts + 4 * SECOND, ungag);
                return self.amnesia(cluster, &mut dice, node, lasts);
            }
            Menace::Retirement => {
                cluster.node_mut(node).retired = true;
                return cluster.apply(Fault::Damage(node, Damage::Empty));
            }
            Menace::ZoneLoss | Menace::PowerLoss => {
                let zone = |id: NodeId| usize::from(id.0) % setup.zones.max(2);
                let is_hit = |&id: &NodeId| menace == Menace::PowerLoss || zone(id) == zone(node);
                let victims = Vec::from_iter(nodes.into_iter().filter(is_hit));
                // On the others only the process dies, as when a bad build is rolled out.
                let unpowered = dice.pick(&[0.0, 0.5, 1.0, 1.0]);
                for other in victims {
                    let loses_power = dice.chance(unpowered) && cluster.may_lose_power(other);
                    cluster.apply(if loses_power { Fault::PowerCut(other) } else { Fault::Crash(other) });
                    self.later(cluster, lasts + dice.pick(&[0, 0, 1]) * span(&mut dice), Fault::Start(other));
                }
                return;
            }
            Menace::Split | Menace::OneWayCut | Menace::PartialCut | Menace::Flapping => {
                return self.partition(cluster, &mut dice, menace, node, lasts);
            }
        };
        cluster.apply(fault);
        self.later(cluster, lasts, undo);
    }

    /// Leaves `leader` alone with the latest entries, and the rest a majority without it.
    fn amnesia(&mut self, cluster: &mut Cluster, dice: &mut Dice, leader: NodeId, lasts: Micros) {
        let Some(mut behind) =
            cluster.layout().cells.into_values().map(|wish| wish.seats).find(|seats| seats[0] == leader)
        else {
            return;
        };
        behind.remove(0);
        dice.shuffle(&mut behind);
        let forgetful = behind.split_off(behind.len() / 2);
        let (blow_in, (cut, heal)) =
            (dice.scale(20 * MS..=500 * MS), self.cut(Cut::between(&[leader], &behind)));
        cluster.apply(cut);
        self.later(cluster, blow_in, heal);
        for node in forgetful {
            cluster.apply(Fault::BackUp(node));
            let menace = dice.pick(&[Menace::EmptyDisk, Menace::OldDisk, Menace::ShortLog]);
            cluster.env.after(blow_in, Happening::Strike(menace, node, Some(MS)));
        }
        cluster.env.after(blow_in, Happening::Strike(Menace::Crash, leader, Some(lasts + SECOND)));
    }

    fn partition(
        &mut self,
        cluster: &mut Cluster,
        dice: &mut Dice,
        menace: Menace,
        node: NodeId,
        lasts: Micros,
    ) {
        let mut those = cluster.node_ids();
        those.retain(|&other| other != node);
        dice.shuffle(&mut those);
        let mut these =
            those.split_off(those.len() - dice.below(those.len().div_ceil(2).max(1)).min(those.len()));
        these.push(node);

        let now = cluster.env.now;
        if menace == Menace::Split && these.len() <= cluster.setup.policy.replicas / 2 {
            let minority = these.iter().map(|node| node.0).collect();
            self.splits.push(Split { from: now, until: now + lasts, minority });
        }
        if dice.chance(0.7) {
            those.push(ETCD);
        }
        let mut cut = match menace {
            Menace::OneWayCut if dice.chance(0.5) => Cut::one_way(&these, &those),
            Menace::OneWayCut => Cut::one_way(&those, &these),
            Menace::PartialCut => Cut::between(&these, &those[..those.len().div_ceil(2)]),
            _ => Cut::between(&these, &those),
        };
        cut.holds = dice.chance(0.3);

        let flaps = if menace == Menace::Flapping { dice.within(2..=10) } else { 1 };
        let (fault, undo) = self.cut(cut);
        cluster.apply(fault.clone());
        for flap in 1..flaps {
            self.later(cluster, flap * lasts / flaps - dice.within(0..=lasts / flaps), undo.clone());
            self.later(cluster, flap * lasts / flaps, fault.clone());
        }
        self.later(cluster, lasts, undo);
    }

    pub(crate) fn cut(&mut self, cut: Cut) -> (Fault, Fault) {
        self.cuts += 1;
        (Fault::Cut(self.cuts, cut), Fault::Heal(self.cuts))
    }

    pub(crate) fn later(&mut self, cluster: &mut Cluster, delay: Micros, fault: Fault) {
        self.busy_until = self.busy_until.max(cluster.env.now + delay);
        cluster.env.after(delay, Happening::Fault(fault));
    }
}

fn is_fair(cluster: &Cluster, menace: Menace, node: NodeId) -> bool {
    match menace {
        Menace::EmptyDisk | Menace::OldDisk | Menace::ShortLog | Menace::Snapshot => {
            cluster.may_lose_data(node)
        }
        Menace::Retirement => cluster.may_retire(node),
        _ => true,
    }
}

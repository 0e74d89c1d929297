//! Whether this node is fit to lead. There is one rule: **a node that loses clearly more of its time than the usual node is
//! *shunned*.** It hands its leads to nodes that do clearly better, gets none back for a while, and sends its players away.
//!
//! Time is lost to a few [ailments](Ailment), each of which is compared by itself. All nodes measure themselves alike, whether
//! they lead or follow, so nothing moves while all are equally bad.
//!
//! Fellows that are busy themselves would do worse with another lead, and be shunned in their turn. So beside them it takes more,
//! but only of the time that a node's own load can cost it.

mod falls;
mod links;
mod meter;
mod panel;
mod shunning;

use std::array;
use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_cell::{Ailment, Fitness, Layout, LostTime, NodeId, Role, Status, Time};

use self::falls::Falls;
use self::links::{Links, STANDING_QUEUE};
use self::meter::{Meter, Reading};
use self::panel::Panel;
use self::shunning::Shunning;
use crate::leads::BUSY_PERCENT;

/// A process that has only just started would look well.
const KNOWN_AFTER: Duration = Duration::from_secs(10);
/// A meter has all but forgotten what is older than this.
const FULL_AGE_S: u64 = 30;
/// A thread that is late by this much, and was not waiting for a core, has been frozen with its process or its machine.
const FROZEN: Duration = Duration::from_millis(1);
/// It waits less than this for a core, even on a machine that is busy with the node's own work.
const CROWDED_OUT: Duration = Duration::from_millis(8);
/// One pause counts for no more, however long it is.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// Unless it follows another. Even then one alone must shun nobody: all nodes may have had it, and the others' word comes later.
const LONGEST_REPEATED_PAUSE: Duration = Duration::from_millis(300);
/// The links are probed for so long after the last entry, so an idle node stays quiet.
const ACTIVE_FOR: Duration = Duration::from_secs(3);
/// Behind a leader that is this busy, probes wait for the node's own work, and would on any other node.
const OVERLOADED_PERCENT: u64 = 90;

#[derive(Debug, Default)]
pub struct Checkup {
    started_at: Option<Time>,
    processor: Meter,
    /// The part of that in which it did not wait for a core, which no work of its own can cause.
    frozen: Meter,
    wakes: u32,
    /// When it last stood still for long enough to lose an election.
    paused_at: Option<Time>,
    links: Links,
    falls: Falls,
    panel: Panel,
    /// The sum of the replicas' applied indexes, and when that last changed.
    activity: (u64, Time),
    is_overloaded: bool,
    /// The last, which may be over.
    shunning: Option<Shunning>,
    findings: Findings,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// `None` until it is known.
    pub fitness: Option<Fitness>,
    pub shunned_for: Option<Ailment>,
    /// It is shunned, and most other nodes are better places.
    pub sends_players_away: bool,
    /// To each of [`Ailment::ALL`].
    pub lost: [LostTime; 5],
}

impl Checkup {
    /// How long to sleep next, for so long `on_average`. Equal naps would fall into step with a machine that is stopped at even
    /// intervals, and end only while it runs.
    pub fn next_nap(&self, on_average: Duration) -> Duration {
        const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
        on_average.mul_f64(0.75 + (f64::from(self.wakes) * GOLDEN_RATIO).fract() / 2.0)
    }

    /// A thread that does little but sleep has slept for `nap`, and then been `late`. For `queued` of that it has waited
    /// for a core. Its wake-ups are samples: each that is late stands for a whole nap.
    pub fn note_wake(&mut self, now: Time, nap: Duration, late: Duration, queued: Duration) {
        self.wakes = self.wakes.wrapping_add(1);
        let lost =
            (nap + late).min(if self.has_paused(now) { LONGEST_REPEATED_PAUSE } else { LONGEST_PAUSE });
        if late >= LONGEST_PAUSE {
            self.paused_at = Some(now);
        }
        let was_frozen = late.saturating_sub(queued) >= FROZEN;
        if was_frozen {
            self.frozen.add(now, lost);
        }
        if was_frozen || late >= CROWDED_OUT {
            self.processor.add(now, lost);
        }
    }

    fn has_paused(&self, now: Time) -> bool {
        self.paused_at.is_some_and(|at| now - at < ACTIVE_FOR)
    }

    /// An echo brings its sender's fitness.
    pub fn note_echo(&mut self, now: Time, from: NodeId, sent_at: Time, fitness: Option<Fitness>) {
        self.links.note_echo(now, from, sent_at, self.is_overloaded);
        self.panel.note_answer(now, from, fitness);
    }

    /// Since the last call, the connection to that node has sent so many packets, and lost so many. They are `queued` in the
    /// network for so long.
    pub fn note_losses(&mut self, now: Time, to: NodeId, sent: u32, lost: u32, queued: Duration) {
        let is_excused = self.is_overloaded && queued >= STANDING_QUEUE;
        self.links.note_losses(now, to, sent, if is_excused { 0 } else { lost }, queued);
    }

    pub fn findings(&self) -> Findings {
        self.findings
    }

    /// Call it at least ten times a second. Returns the nodes to probe.
    pub fn look(&mut self, now: Time, node: NodeId, layout: &Layout, replicas: &[&Status]) -> Vec<NodeId> {
        let leaders = || replicas.iter().filter(|it| it.role == Role::Leader);
        self.is_overloaded = leaders().any(|it| it.busy_percent >= OVERLOADED_PERCENT);
        let is_known = now - *self.started_at.get_or_insert(now) >= KNOWN_AFTER;
        self.shunning.take_if(|it| it.is_forgiven(now));
        let is_suspect =
            self.shunning.is_some_and(|it| matches!(it.ailment, Ailment::Links | Ailment::Elections));
        self.falls.look(now, replicas, is_suspect, self.has_paused(now));

        let readings = Ailment::ALL.map(|ailment| self.read(now, ailment, replicas));
        let lost = readings.map(|it| it.lately);
        let busy = leaders().filter(|it| it.busy_percent >= BUSY_PERCENT).count();
        let share = || layout.cells.values().filter(|wish| wish.seats.first() == Some(&node)).count();
        let age_s = |since: Option<Time>| since.map_or(0, |at| (now - at).as_secs().min(FULL_AGE_S) as u8);
        let mut fitness = Fitness {
            lost,
            watched_s: age_s(self.started_at),
            probed_s: age_s(self.links.probed_since()),
            is_shunned: false,
            is_on_probation: self.shunning.is_some_and(|it| it.is_on_probation(now)),
            is_crowded: busy >= 2 && busy >= 2 * share(),
            busy_percent: leaders().map(|it| it.busy_percent.min(100) as u8).max().unwrap_or(0),
        };
        let fellows = BTreeMap::from_iter(replicas.iter().flat_map(|it| it.fellows.iter().copied()));
        let others = BTreeMap::from_iter(self.panel.answers(now).chain(fellows.clone()));
        let usual = Ailment::ALL.map(|ailment| usual(&others, fitness, ailment).filter(|_| is_known));
        let working = fellows.values().filter(|it| !it.is_shunned);
        let their_busy_percent = median(working.clone().map(|it| it.busy_percent)).unwrap_or(0);
        let is_spread = working.filter(|it| u64::from(it.busy_percent) >= BUSY_PERCENT).count() > 1;
        let beyond_load = Ailment::ALL.map(|ailment| self.read_beyond_load(now, ailment));
        let is_worse = |lost: LostTime, at: usize| {
            let LostTime(borne) = borne_beside(their_busy_percent, Ailment::ALL[at]);
            let unexcused = LostTime(lost.0.saturating_sub(borne)).max(beyond_load[at]);
            usual[at].is_some_and(|it| unexcused.is_clearly_more_than(it))
        };
        for (at, ailment) in Ailment::ALL.into_iter().enumerate() {
            // If several are busy and fare as badly, they need this node back.
            let successors = usual[at].filter(|_| !is_spread);
            let goes_on = |it: Shunning| it.ailment == ailment && it.goes_on(now, lost[at], successors);
            if is_worse(lost[at], at) || self.shunning.is_some_and(goes_on) {
                Shunning::renew(&mut self.shunning, now, ailment, lost[at].max(readings[at].just_now));
            }
        }
        let shunning = self.shunning.filter(|it| it.holds(now));
        if let Some(Shunning { worst, .. }) = shunning {
            (fitness.is_shunned, fitness.lost) = (true, array::from_fn(|at| worst[at].max(lost[at])));
        }
        self.findings = Findings {
            fitness: is_known.then_some(fitness),
            shunned_for: shunning.map(|it| it.ailment),
            sends_players_away: fitness.is_shunned
                && (0..lost.len()).any(|at| is_worse(fitness.lost[at], at)),
            lost,
        };
        self.probes(now, node, layout, replicas)
    }

    fn read(&self, now: Time, ailment: Ailment, replicas: &[&Status]) -> Reading {
        match ailment {
            Ailment::Processor => self.processor.read(now),
            Ailment::PacketLoss => self.links.losses(now),
            Ailment::Links => self.links.stalls(now),
            Ailment::Disk => Reading::all_if(replicas.iter().any(|it| it.is_often_ahead_of_disk)),
            Ailment::Elections => Reading::all_if(self.falls.ails(now)),
        }
    }

    /// The part of an ailment that no load can have caused.
    fn read_beyond_load(&self, now: Time, ailment: Ailment) -> LostTime {
        match ailment {
            Ailment::Processor => self.frozen.read(now).lately,
            Ailment::PacketLoss => self.links.unforced_losses(now).lately,
            _ => LostTime(0),
        }
    }

    fn probes(&mut self, now: Time, node: NodeId, layout: &Layout, replicas: &[&Status]) -> Vec<NodeId> {
        let applied = replicas.iter().fold(0u64, |sum, it| sum.wrapping_add(it.applied));
        let mut leaders = replicas.iter().filter(|it| it.role == Role::Leader && it.voters.len() > 1);
        let leads = leaders.clone().next().is_some() && !self.is_overloaded;
        if applied != self.activity.0 || leaders.any(|it| it.has_uncommitted) {
            self.activity = (applied, now);
        }
        if now - self.activity.1 > ACTIVE_FOR {
            self.links = Links::default();
            return Vec::new();
        } else if !self.links.is_due(now) {
            return Vec::new();
        }
        let mut fellows =
            Vec::from_iter(replicas.iter().flat_map(|it| &it.voters).copied().filter(|&it| it != node));
        // Each node begins with the next, so that none is probed by all.
        fellows.sort_by_key(|&it| (it < node, it));
        fellows.dedup();
        let stranger = self.panel.poll_question(now, node, layout).filter(|it| !fellows.contains(it));
        self.links.probe(now, &fellows, leads).into_iter().chain(stranger).collect()
    }
}

/// What a node may lose beyond the usual, since a sound one does under load, and its fellows have little room for its leads.
fn borne_beside(busy_percent: u8, ailment: Ailment) -> LostTime {
    match ailment {
        // A network that is full drops the packets of whoever sends most.
        Ailment::Processor | Ailment::Links | Ailment::PacketLoss => {
            LostTime(u16::from(busy_percent).pow(2) / 10)
        }
        Ailment::Disk | Ailment::Elections => LostTime(0),
    }
}

fn usual(others: &BTreeMap<NodeId, Fitness>, own: Fitness, ailment: Ailment) -> Option<LostTime> {
    let comparable = others.values().filter(|it| it.has_measured_as_long_as(own, ailment));
    median(comparable.map(|it| it.lost[ailment as usize]))
}

/// Or the less of two. By the best of many, most nodes would be shunned.
fn median<T: Ord + Copy>(all: impl Iterator<Item = T>) -> Option<T> {
    let mut all = Vec::from_iter(all);
    let middle = all.len().checked_sub(1)? / 2;
    Some(*all.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests;

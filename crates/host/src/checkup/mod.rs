//! Whether this node is fit to lead. There is one rule: **a node that loses clearly more of its time than its fellows is
//! *shunned*.** It hands its leads to nodes that do clearly better, gets none back for a while, and sends its players away.
//!
//! Time is lost to one of four [ailments](Ailment), and the worst counts. All nodes measure themselves alike, whether they
//! lead or follow, so nothing moves while all are equally bad. Some ailments show only under a leader's load. So a shunned
//! node goes on telling the worst that it has seen, and the lead does not go round in circles.

mod falls;
mod links;
mod meter;

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_cell::{Ailment, Fitness, Layout, LostTime, NodeId, Role, Status, Time};

use self::falls::Falls;
use self::links::Links;
use self::meter::{Meter, Reading};
use crate::leads::BUSY_PERCENT;

/// A process that has only just started would look well.
const KNOWN_AFTER: Duration = Duration::from_secs(10);
/// A thread that is late by this much, and was not waiting for a core, has been frozen with its process or its machine.
const FROZEN: Duration = Duration::from_millis(2);
/// It waits less than this for a core, even on a machine that is busy with the node's own work.
const CROWDED_OUT: Duration = Duration::from_millis(8);
/// One pause counts for no more, however long it is.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// A node that is well again is still shunned for so long. That doubles with each relapse, up to so many times.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
const MAX_DOUBLINGS: u32 = 5;
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);
/// The links are probed for so long after the last entry, so an idle node stays quiet.
const ACTIVE_FOR: Duration = Duration::from_secs(3);
/// Behind a leader that is this busy, probes wait for the node's own work, and would on any other node.
const OVERLOADED_PERCENT: u64 = 90;

#[derive(Debug, Default)]
pub struct Checkup {
    started_at: Option<Time>,
    processor: Meter,
    /// When it last stood still for long enough to lose an election.
    paused_at: Option<Time>,
    links: Links,
    falls: Falls,
    /// The sum of the replicas' applied indexes, and when that last changed.
    activity: (u64, Time),
    is_overloaded: bool,
    /// The last, which may be over.
    shunning: Option<Shunning>,
    findings: Findings,
}

#[derive(Clone, Copy, Debug)]
struct Shunning {
    ailment: Ailment,
    worst: LostTime,
    since: Time,
    until: Time,
    relapses: u32,
}

impl Shunning {
    /// It does while the node is no better. It also does, for a while, if those who took its leads have fared as badly.
    /// The load is then the cause, and another round would be in vain.
    fn lasts(&self, now: Time, lost: LostTime, fellows: &BTreeMap<NodeId, Fitness>) -> bool {
        let is_in_vain = now - self.since < FORGIVEN_AFTER
            && fellows.values().any(|it| it.is_shunned)
            && fellows.values().all(|it| !self.worst.is_clearly_more_than(it.lost));
        now < self.until && (lost >= self.worst || is_in_vain)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// `None` until it is known.
    pub fitness: Option<Fitness>,
    pub shunned_for: Option<Ailment>,
    /// It is shunned, and most other nodes are better places.
    pub sends_players_away: bool,
    /// To each of [`Ailment::ALL`].
    pub lost: [LostTime; 4],
}

impl Checkup {
    /// A thread that does little but sleep has slept for `nap`, and then been `late`. For `queued` of that it has waited
    /// for a core. Its wake-ups are samples: each that is late stands for a whole nap.
    pub fn note_wake(&mut self, now: Time, nap: Duration, late: Duration, queued: Duration) {
        if late >= LONGEST_PAUSE {
            self.paused_at = Some(now);
        }
        if late >= CROWDED_OUT || late.saturating_sub(queued) >= FROZEN {
            self.processor.add(now, (nap + late).min(LONGEST_PAUSE));
        }
    }

    pub fn note_echo(&mut self, now: Time, from: NodeId, sent_at: Time) {
        self.links.note_echo(now, from, sent_at, self.is_overloaded);
    }

    /// Since the last call, the connection to that node has sent so many packets, and lost so many.
    pub fn note_losses(&mut self, now: Time, to: NodeId, sent: u32, lost: u32) {
        self.links.note_losses(now, to, sent, if self.is_overloaded { 0 } else { lost });
    }

    pub fn findings(&self) -> Findings {
        self.findings
    }

    /// Call it at least ten times a second. Returns the nodes to probe.
    pub fn look(&mut self, now: Time, node: NodeId, layout: &Layout, replicas: &[&Status]) -> Vec<NodeId> {
        let leaders = || replicas.iter().filter(|it| it.role == Role::Leader);
        self.is_overloaded = leaders().any(|it| it.busy_percent >= OVERLOADED_PERCENT);
        let is_known = now - *self.started_at.get_or_insert(now) >= KNOWN_AFTER;
        self.shunning.take_if(|it| now - it.until >= FORGIVEN_AFTER);
        let is_suspect = self.shunning.is_some_and(|it| it.ailment == Ailment::Elections);
        self.falls.look(now, replicas, is_suspect, self.paused_at.is_some_and(|at| now - at < ACTIVE_FOR));

        let readings = Ailment::ALL.map(|ailment| self.read(now, ailment, replicas));
        let (ailment, reading) = worst(readings);
        let fellows = BTreeMap::from_iter(replicas.iter().flat_map(|it| it.fellows.iter().copied()));
        let usual = usual(fellows.values().map(|it| it.lost));
        let is_worse = |lost: LostTime| usual.is_some_and(|usual| lost.is_clearly_more_than(usual));
        let lasts = self.shunning.is_some_and(|it| it.lasts(now, reading.lately, &fellows));
        if is_known && is_worse(reading.lately) || lasts {
            self.shun(now, ailment, reading);
        }
        let shunning = self.shunning.filter(|it| now < it.until);
        let busy = leaders().filter(|it| it.busy_percent >= BUSY_PERCENT).count();
        let share = || layout.cells.values().filter(|wish| wish.seats.first() == Some(&node)).count();
        let fitness = Fitness {
            lost: shunning.map_or(reading.lately, |it| it.worst.max(reading.lately)),
            is_shunned: shunning.is_some(),
            is_crowded: busy >= 2 && busy >= 2 * share(),
        };
        self.findings = Findings {
            fitness: is_known.then_some(fitness),
            shunned_for: shunning.map(|it| it.ailment),
            sends_players_away: fitness.is_shunned && is_worse(fitness.lost),
            lost: readings.map(|it| it.lately),
        };
        self.probes(now, node, replicas)
    }

    fn read(&self, now: Time, ailment: Ailment, replicas: &[&Status]) -> Reading {
        match ailment {
            Ailment::Processor => self.processor.read(now),
            Ailment::Links => self.links.read(now),
            Ailment::Disk => Reading::all_if(replicas.iter().any(|it| it.is_often_ahead_of_disk)),
            Ailment::Elections => Reading::all_if(self.falls.ails(now)),
        }
    }

    fn shun(&mut self, now: Time, ailment: Ailment, reading: Reading) {
        let relapses = self.shunning.map_or(0, |it| MAX_DOUBLINGS.min(it.relapses + 1));
        let fresh = Shunning { ailment, worst: LostTime(0), since: now, until: now, relapses };
        let shunning = self.shunning.insert(self.shunning.filter(|it| now < it.until).unwrap_or(fresh));
        let worst = reading.lately.max(reading.just_now);
        if worst > shunning.worst {
            (shunning.worst, shunning.ailment) = (worst, ailment);
        }
        shunning.until = now + SHUNNED_FOR * (1 << shunning.relapses);
    }

    fn probes(&mut self, now: Time, node: NodeId, replicas: &[&Status]) -> Vec<NodeId> {
        let applied = replicas.iter().fold(0u64, |sum, it| sum.wrapping_add(it.applied));
        let mut leaders = replicas.iter().filter(|it| it.role == Role::Leader && it.voters.len() > 1);
        let leads = leaders.clone().next().is_some() && !self.is_overloaded;
        if applied != self.activity.0 || leaders.any(|it| it.has_uncommitted) {
            self.activity = (applied, now);
        }
        if now - self.activity.1 > ACTIVE_FOR || !self.links.is_due(now) {
            return Vec::new();
        }
        let mut fellows =
            Vec::from_iter(replicas.iter().flat_map(|it| &it.voters).copied().filter(|&it| it != node));
        // Each node begins with the next, so that none is probed by all.
        fellows.sort_by_key(|&it| (it < node, it));
        fellows.dedup();
        self.links.probe(now, &fellows, leads)
    }
}

/// A process that stands still is late for its echoes too, and that is not the fault of its links.
fn worst(readings: [Reading; 4]) -> (Ailment, Reading) {
    let all = Ailment::ALL.into_iter().zip(readings);
    let (ailment, reading) = all.max_by_key(|&(_, reading)| reading).expect("there are four");
    let is_frozen = ailment == Ailment::Links && 2 * readings[0].lately.0 >= reading.lately.0;
    (if is_frozen { Ailment::Processor } else { ailment }, reading)
}

/// The median, or the better of two. By the best of many, most nodes would be shunned.
fn usual(fellows: impl Iterator<Item = LostTime>) -> Option<LostTime> {
    let mut sorted = Vec::from_iter(fellows);
    sorted.sort();
    sorted.get(sorted.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests;

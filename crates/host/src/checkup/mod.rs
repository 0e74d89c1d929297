//! Whether this node is fit to lead. There is one rule: **a node that loses clearly more of its time than its fellows is
//! *shunned*.** It hands its leads to nodes that do clearly better, gets none back for a while, and sends its players away.
//!
//! Time is lost to a few [ailments](Ailment), each of which is compared by itself. All nodes measure themselves alike, whether
//! they lead or follow, so nothing moves while all are equally bad.

mod falls;
mod links;
mod meter;
mod shunning;

use std::array;
use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_cell::{Ailment, Fitness, Layout, LostTime, NodeId, Role, Status, Time};

use self::falls::Falls;
use self::links::Links;
use self::meter::{Meter, Reading};
use self::shunning::Shunning;
use crate::leads::BUSY_PERCENT;

/// A process that has only just started would look well.
const KNOWN_AFTER: Duration = Duration::from_secs(10);
/// A thread that is late by this much, and was not waiting for a core, has been frozen with its process or its machine.
const FROZEN: Duration = Duration::from_millis(2);
/// It waits less than this for a core, even on a machine that is busy with the node's own work.
const CROWDED_OUT: Duration = Duration::from_millis(8);
/// One pause counts for no more, however long it is.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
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
        self.shunning.take_if(|it| it.is_forgiven(now));
        let is_suspect =
            self.shunning.is_some_and(|it| matches!(it.ailment, Ailment::Links | Ailment::Elections));
        self.falls.look(now, replicas, is_suspect, self.paused_at.is_some_and(|at| now - at < ACTIVE_FOR));

        let readings = Ailment::ALL.map(|ailment| self.read(now, ailment, replicas));
        let (lost, usual) = (readings.map(|it| it.lately), usual(replicas).filter(|_| is_known));
        for (ailment, reading) in Ailment::ALL.into_iter().zip(readings) {
            let is_worse =
                usual.is_some_and(|it| reading.lately.is_clearly_more_than(it.lost[ailment as usize]));
            if is_worse
                || self.shunning.is_some_and(|it| it.ailment == ailment && it.goes_on(now, lost, usual))
            {
                Shunning::renew(&mut self.shunning, now, ailment, reading.lately.max(reading.just_now));
            }
        }
        let shunning = self.shunning.filter(|it| it.holds(now));
        let busy = leaders().filter(|it| it.busy_percent >= BUSY_PERCENT).count();
        let share = || layout.cells.values().filter(|wish| wish.seats.first() == Some(&node)).count();
        let fitness = Fitness {
            lost: shunning.map_or(lost, |it| array::from_fn(|at| it.worst[at].max(lost[at]))),
            is_shunned: shunning.is_some(),
            is_crowded: busy >= 2 && busy >= 2 * share(),
        };
        self.findings = Findings {
            fitness: is_known.then_some(fitness),
            shunned_for: shunning.map(|it| it.ailment),
            sends_players_away: fitness.is_shunned
                && usual.is_some_and(|it| fitness.is_clearly_worse_than(it)),
            lost,
        };
        self.probes(now, node, replicas)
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

/// For each ailment the fellows' median, or the better of two. By the best of many, most nodes would be shunned.
fn usual(replicas: &[&Status]) -> Option<Fitness> {
    let fellows = BTreeMap::from_iter(replicas.iter().flat_map(|it| it.fellows.iter().copied()));
    let middle = fellows.len().checked_sub(1)? / 2;
    let median =
        |at: usize| *Vec::from_iter(fellows.values().map(|it| it.lost[at])).select_nth_unstable(middle).1;
    Some(Fitness { lost: array::from_fn(median), ..Fitness::default() })
}

#[cfg(test)]
mod tests;

//! Founding a cell again when too few of its incarnations are left to elect a leader.
//!
//! Any one disk may be old or empty without knowing it, so a majority is not enough: every seat must be
//! heard. The lowest seat calls the muster.
//!
//! ```text
//!   Muster ──> each drops its Raft identity, and makes one for this muster only ──> Report
//!   Roster ──> each syncs the new membership, and a term above all reported     ──> Confirmed
//!   Found  ──> each starts Raft, and votes for no log worse than the best reported
//! ```
//!
//! The second round shows that all the new identities were alive at one moment. By then every older group
//! was dead, so the reports were final. This is no second consensus: an ordinary election follows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::log::{Log, Position};
use super::membership::{Membership, ReplicaId};
use super::moved::check_not_moved;
use super::{Message, Setting};
use crate::planted::{self, Bug};
use crate::query::Decree;
use crate::{Era, NodeId, Time};

/// What one replica has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub id: ReplicaId,
    pub term: u64,
    pub last: Position,
    membership: Membership,
    /// The memberships in its log that have not taken effect.
    pending: Vec<Membership>,
    /// Whether it knows that the world has been open, so that an empty cell would be a loss.
    world_opened: bool,
    /// Where its layout wants the cell.
    pub wished: Vec<NodeId>,
    /// The newest membership that its layout knows of.
    pub since: Position,
}

impl Report {
    pub fn new(id: ReplicaId, log: &Log, setting: &Setting) -> Report {
        let (term, membership) = (log.state.term, log.state.membership.clone());
        Report {
            id,
            term,
            last: log.last(),
            membership,
            pending: log.pending_memberships().collect(),
            world_opened: setting.world_opened,
            wished: setting.wished.to_vec(),
            since: setting.since,
        }
    }

    /// Whether its data is of an earlier era, and so of no use in this one.
    pub fn is_before(&self, era: Era) -> bool {
        self.last.index > 0 && Era::of(self.term) < era
    }

    /// Every node that it has reason to think is part of the cell.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.memberships().flat_map(nodes_of)
    }

    pub fn memberships(&self) -> impl Iterator<Item = &Membership> {
        self.pending.iter().chain([&self.membership])
    }
}

fn nodes_of(membership: &Membership) -> impl Iterator<Item = NodeId> {
    membership.seats.iter().chain(&membership.witnesses).copied()
}

/// The outcome of a muster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Founding {
    pub membership: Membership,
    /// The end of the best log.
    pub floor: Position,
}

pub(super) type Reports = BTreeMap<NodeId, Report>;

fn newest_era(reports: &Reports) -> Era {
    Era::of(reports.values().map(|report| report.term).max().unwrap_or(0))
}

/// The seats that the cell should have, and the nodes that may hold something committed.
fn who_counts(reports: &Reports, wished: &[NodeId]) -> (Vec<NodeId>, BTreeSet<NodeId>) {
    let best = reports.values().max_by_key(|report| report.last).expect("there is our own report");
    let newest =
        reports.values().map(|report| &report.membership).max_by_key(|membership| membership.version);
    let newest = newest.expect("there is our own report");
    let pending = best.pending.iter().filter(|membership| membership.version > newest.version);
    let possible: Vec<_> = [newest].into_iter().chain(pending).collect();
    // The best log's holder may not have heard that a change in it committed, or may have lost its note of that.
    // If another has applied the change, the node that it replaced no longer counts, and may never return.
    let applied = reports.values().map(|report| &report.membership);
    let in_best_log = applied.filter(|it| it.version.index > 0 && it.version <= best.last);
    let in_force =
        in_best_log.chain([&best.membership]).max_by_key(|it| it.version).expect("there is the best's");
    match &possible[possible.len() - 1].seats {
        seats if seats.is_empty() => (wished.to_vec(), wished.iter().copied().collect()),
        seats => (seats.clone(), possible.iter().copied().chain([in_force]).flat_map(nodes_of).collect()),
    }
}

/// Adds those whom the reports of `called` alone would ask for. A learner's log may be the only one to show that a
/// change in theirs came to nothing, and then it must report too.
fn add_missed(called: &mut BTreeSet<NodeId>, hellos: &Reports, wished: &[NodeId]) {
    loop {
        let reports: Reports = called.iter().map(|node| (*node, hellos[node].clone())).collect();
        called.extend(who_counts(&reports, wished).1.into_iter().filter(|node| hellos.contains_key(node)));
        if called.len() == reports.len() {
            return;
        }
    }
}

/// Fails, with words for an operator, unless these reports are sure to include every committed entry.
fn found(reports: &Reports, wished: &[NodeId]) -> Result<Founding, String> {
    let (mut seats, required) = who_counts(reports, wished);
    let missing: Vec<_> =
        required.iter().filter(|node| !reports.contains_key(node)).map(|node| node.0).collect();
    let excused = if planted::is(Bug::VoteFromOldDisk) { (required.len() - 1) / 2 } else { 0 };
    if missing.len() > excused {
        return Err(format!(
            "it has lost its majority, and waits for the nodes with ids {missing:?}: start them, or see `recover`"
        ));
    }
    let heard = || required.iter().filter_map(|node| reports.get(node));
    let blank =
        seats.iter().filter_map(|node| reports.get(node)).filter(|report| report.last.index == 0).count();
    if 2 * blank >= seats.len() && reports.values().any(|report| report.world_opened) {
        return Err(format!(
            "{blank} of its {} replicas have empty disks, so committed tasks may be lost: put their data back",
            seats.len()
        ));
    }
    let last = |node: &NodeId| reports.get(node).map(|report| report.last).unwrap_or_default();
    let best =
        *required.iter().max_by_key(|node| (last(node), seats.contains(node))).expect("there are seats");
    if !seats.contains(&best) {
        // A muster that was cut short can leave the best log with a witness. It must be able to lead.
        *seats.iter_mut().min_by_key(|seat| last(seat)).expect("there are seats") = best;
    }
    let term = heard().map(|report| report.term).max().unwrap_or(0) + 1;
    let id = |node: &NodeId| reports.get(node).map_or(ReplicaId::absent(*node), |report| report.id);
    let membership = Membership {
        version: Position { term, index: 0 },
        witnesses: required.iter().copied().filter(|node| !seats.contains(node)).collect(),
        voters: seats.iter().map(id).collect(),
        learners: Vec::new(),
        seats,
    };
    let floor = if planted::is(Bug::SkipFloor) { Position::default() } else { last(&best) };
    Ok(Founding { floor, membership })
}

/// As [`found`], on an operator's word that there are no other reports to be had.
fn found_by_decree(reports: &Reports, Decree { survivors, era }: &Decree) -> Result<Founding, String> {
    let heard: Option<Vec<&Report>> = survivors.iter().map(|node| reports.get(node)).collect();
    let heard = heard.ok_or("it is to go on from its survivors, and has not heard them all")?;
    let floor = heard.iter().map(|report| report.last).max().unwrap_or_default();
    if floor.index == 0 || Era::of(floor.term) >= *era {
        return Err("its survivors are not as they were when `recover` looked at them".into());
    }
    let term = heard.iter().map(|report| report.term).fold(era.first_term(), u64::max) + 1;
    let membership = Membership {
        version: Position { term, index: 0 },
        seats: reports.keys().copied().collect(),
        voters: reports.values().map(|report| report.id).collect(),
        ..Membership::default()
    };
    Ok(Founding { floor, membership })
}

/// The caller's side of a muster. Every replica has one, and listens, in case it is the lowest seat.
#[derive(Debug, Default)]
pub(crate) struct Caller {
    hellos: BTreeMap<NodeId, (Time, Report)>,
    /// Since when all who count have been saying hello.
    all_present_since: Option<Time>,
    round: Option<Round>,
    pub trouble: Option<String>,
    /// With the time at which it lapses.
    pub decree: Option<(Decree, Time)>,
}

#[derive(Debug)]
struct Round {
    nonce: u64,
    deadline: Time,
    /// What each node has yet to answer.
    unanswered: BTreeMap<NodeId, Message>,
    /// Also of the nodes that were heard, and need not take part.
    hellos: Reports,
    reports: Reports,
    decree: Option<Decree>,
}

impl Caller {
    pub fn handle_hello(&mut self, now: Time, report: Report) {
        let node = report.id.node();
        if let Some(Message::Muster { of, .. }) =
            self.round.as_mut().and_then(|r| r.unanswered.get_mut(&node))
        {
            *of = report.id;
        }
        self.hellos.insert(node, (now, report));
    }

    /// Those who have said hello lately.
    pub fn heard(&mut self, now: Time, within: Duration) -> impl Iterator<Item = &Report> {
        self.hellos.retain(|_, (at, _)| now - *at <= within);
        self.hellos.values().map(|(_, report)| report)
    }

    /// Called at intervals while the cell has no leader. Returns what to send. `own` is this replica's
    /// report, if it is free to take part in a new muster.
    pub fn poll(
        &mut self,
        now: Time,
        own: Option<Report>,
        wished: &[NodeId],
        timeouts: Timeouts,
        nonce: u64,
    ) -> Vec<(NodeId, Message)> {
        self.round.take_if(|round| now >= round.deadline);
        if let (None, Some(own)) = (&self.round, own) {
            self.round = self.call(now, own, wished, timeouts, nonce);
        }
        self.round.as_ref().map_or(Vec::new(), |round| round.unanswered.clone().into_iter().collect())
    }

    fn call(
        &mut self,
        now: Time,
        own: Report,
        wished: &[NodeId],
        timeouts: Timeouts,
        nonce: u64,
    ) -> Option<Round> {
        let here = own.id.node();
        let mut hellos: Reports = self.heard(now, timeouts.hello).map(|r| (r.id.node(), r.clone())).collect();
        hellos.insert(here, own);
        self.decree.take_if(|(_, until)| now >= *until);
        let decree = self.decree.as_ref().map(|(decree, _)| decree.clone());
        let era = newest_era(&hellos);
        hellos.retain(|node, report| {
            decree.as_ref().map_or(!report.is_before(era), |decree| decree.survivors.contains(node))
        });
        let mut required: BTreeSet<NodeId>;
        (self.trouble, required) = match &decree {
            _ if !hellos.contains_key(&here) => {
                (Some("`recover` has begun to found it again without this replica".into()), BTreeSet::new())
            }
            Some(decree) => (found_by_decree(&hellos, decree).err(), hellos.keys().copied().collect()),
            None => {
                let founding = found(&hellos, wished).and_then(|it| check_not_moved(&hellos, &it));
                (founding.err(), who_counts(&hellos, wished).1)
            }
        };
        required.retain(|node| hellos.contains_key(node));
        if self.trouble.is_some() || required.first() != Some(&here) {
            self.all_present_since = None;
            return None;
        }
        // A muster ends the running incarnations, so it is the last resort while they might still elect.
        let is_alive = |id: &&ReplicaId| hellos.get(&id.node()).is_some_and(|report| report.id == **id);
        let may_elect = hellos
            .values()
            .map(|report| &report.membership)
            .any(|membership| membership.voters.iter().filter(is_alive).count() >= membership.quorum());
        if may_elect && now - *self.all_present_since.get_or_insert(now) < timeouts.election {
            return None;
        }
        self.all_present_since = None;
        if decree.is_none() {
            add_missed(&mut required, &hellos, wished);
        }
        let unanswered = required.iter().map(|node| (*node, Message::Muster { nonce, of: hellos[node].id }));
        Some(Round {
            nonce,
            deadline: now + timeouts.round,
            unanswered: unanswered.collect(),
            hellos,
            reports: Reports::new(),
            decree,
        })
    }

    pub fn handle_report(&mut self, nonce: u64, report: Report, wished: &[NodeId]) -> Vec<(NodeId, Message)> {
        let node = report.id.node();
        let Some(round) = self.answered(nonce, node, |asked| matches!(asked, Message::Muster { .. })) else {
            return Vec::new();
        };
        round.reports.insert(node, report);
        if !round.unanswered.is_empty() {
            return Vec::new();
        }
        let founding = match &round.decree {
            Some(decree) => found_by_decree(&round.reports, decree),
            None if round.reports.values().any(|it| it.is_before(newest_era(&round.reports))) => {
                return Vec::new();
            }
            None => {
                // A seat may have been erased since it said hello.
                round.hellos.extend(round.reports.clone());
                found(&round.reports, wished).and_then(|it| check_not_moved(&round.hellos, &it).map(|()| it))
            }
        };
        let Ok(founding) = founding else { return Vec::new() };
        let roster = Message::Roster { nonce, founding };
        round.unanswered = round.reports.keys().map(|&node| (node, roster.clone())).collect();
        round.unanswered.clone().into_iter().collect()
    }

    pub fn handle_confirmed(&mut self, nonce: u64, node: NodeId) -> Vec<(NodeId, Message)> {
        let answered = self.answered(nonce, node, |asked| matches!(asked, Message::Roster { .. }));
        let Some(round) = answered.filter(|round| round.unanswered.is_empty()) else { return Vec::new() };
        // The round stays until its deadline, so that stale hellos do not call another at once.
        round.unanswered = round.reports.keys().map(|&node| (node, Message::Found { nonce })).collect();
        round.unanswered.clone().into_iter().collect()
    }

    /// The cell has a leader.
    pub fn stand_down(&mut self) {
        (self.round, self.trouble, self.all_present_since, self.decree) = (None, None, None, None);
    }

    fn answered(
        &mut self,
        nonce: u64,
        node: NodeId,
        is_question: fn(&Message) -> bool,
    ) -> Option<&mut Round> {
        let round = self.round.as_mut().filter(|round| round.nonce == nonce)?;
        round.unanswered.get(&node).filter(|asked| is_question(asked))?;
        round.unanswered.remove(&node);
        Some(round)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    /// How long a hello counts.
    pub hello: Duration,
    /// How long the old incarnations are given to elect a leader, if they may be enough.
    pub election: Duration,
    /// How long a muster may take.
    pub round: Duration,
}

impl Timeouts {
    pub fn new(election_timeout: Duration) -> Timeouts {
        Timeouts { hello: election_timeout, election: 12 * election_timeout, round: 10 * election_timeout }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn membership(index: u64, seats: [u16; 3]) -> Membership {
        let version = Position { term: 2, index };
        Membership { version, seats: seats.map(NodeId).into(), ..Membership::default() }
    }

    /// Entry 9 gave the seat of node 2, which is gone, to node 3. Only `applied` know that it committed, and
    /// only `best` has entry 10.
    fn reports_after_a_replacement(applied: &[u16], best: u16) -> Reports {
        let (old, new) = (membership(8, [1, 2, 4]), membership(9, [1, 3, 4]));
        let report = |node: NodeId| {
            let knows = applied.contains(&node.0);
            Report {
                id: ReplicaId::absent(node),
                term: 2,
                last: Position { term: 2, index: if node.0 == best { 10 } else { 9 } },
                membership: if knows { new.clone() } else { old.clone() },
                pending: if knows { Vec::new() } else { vec![new.clone()] },
                world_opened: true,
                wished: new.seats.clone(),
                since: old.version,
            }
        };
        new.seats.iter().map(|&node| (node, report(node))).collect()
    }

    fn muster_after_a_replacement(applied: &[u16], best: u16) -> Result<Founding, String> {
        found(&reports_after_a_replacement(applied, best), &[1, 3, 4].map(NodeId))
    }

    #[test]
    fn a_replaced_node_is_not_waited_for_whoever_has_the_best_log() {
        for best in [1, 3, 4] {
            let founding = muster_after_a_replacement(&[1], best).unwrap();
            assert_eq!(founding.membership.seats, [1, 3, 4].map(NodeId));
            assert_eq!(founding.floor.index, 10);
        }
    }

    #[test]
    fn a_replaced_node_is_not_waited_for_though_the_best_log_has_forgotten_the_change() {
        let mut reports = reports_after_a_replacement(&[1], 4);
        reports.get_mut(&NodeId(4)).unwrap().pending.clear();
        assert_eq!(found(&reports, &[1, 3, 4].map(NodeId)).unwrap().floor.index, 10);
    }

    #[test]
    fn a_learner_reports_if_only_its_log_shows_that_its_promotion_came_to_nothing() {
        let mut hellos = reports_after_a_replacement(&[], 4);
        let mut second = hellos[&NodeId(1)].clone();
        second.id = ReplicaId::absent(NodeId(2));
        hellos.insert(NodeId(2), second);
        let learner = hellos.get_mut(&NodeId(3)).unwrap();
        (learner.last, learner.pending) = (Position { term: 3, index: 9 }, Vec::new());

        let wished = [1, 3, 4].map(NodeId);
        let mut called = who_counts(&hellos, &wished).1;
        assert_eq!(called, [1, 2, 4].map(NodeId).into());
        add_missed(&mut called, &hellos, &wished);
        assert_eq!(called, [1, 2, 3, 4].map(NodeId).into());
    }

    #[test]
    fn a_node_is_waited_for_until_its_replacement_is_known_to_have_committed() {
        let trouble = muster_after_a_replacement(&[], 4).unwrap_err();
        assert!(trouble.contains("ids [2]"), "{trouble}");
    }
}

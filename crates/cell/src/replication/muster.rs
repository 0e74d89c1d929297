//! Founding a cell again when too few of its identities are left to elect a leader.
//!
//! Any one disk may be old or empty without knowing it, so a majority is not enough: everybody on the
//! [`Roll`](crate::Roll) must be heard. The lowest of them calls the muster.
//!
//! ```text
//!   Muster ──> each gives up its Raft identity, and makes one for this muster only ──> Report
//!              the caller has etcd show it the roll, and all on it must have reported
//!   Roster ──> each that is still waiting says so                                  ──> Confirmed
//!   Found  ──> each starts Raft, and votes for no log worse than the best reported
//! ```
//!
//! The second round shows that all were stopped at the moment when the roll was read. No other group could commit
//! then, so the reports were final. This is no second consensus: an ordinary election follows.

use std::collections::BTreeMap;
use std::time::Duration;

use super::founding::Founding;
use super::report::{Report, Reports, of_newest_era};
use super::{Message, Setting};
use crate::planted::{self, Bug};
use crate::query::Decree;
use crate::{NodeId, Time};

/// In election timeouts: how long either side of a muster waits for the other.
pub(super) const PATIENCE: u32 = 10;

/// The caller's side of a muster. Every replica has one, and listens, in case it is the lowest.
#[derive(Debug, Default)]
pub(crate) struct Caller {
    hellos: BTreeMap<NodeId, (Time, Report)>,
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
    reports: Reports,
    /// All have reported, so a roll that etcd shows from now on will do.
    awaits_roll: bool,
    decree: Option<Decree>,
}

impl Round {
    fn ask_all(&mut self, question: impl Fn(&Report) -> Message) -> Vec<(NodeId, Message)> {
        self.unanswered = self.reports.iter().map(|(&node, report)| (node, question(report))).collect();
        self.unanswered.clone().into_iter().collect()
    }
}

impl Caller {
    pub fn handle_hello(&mut self, now: Time, report: Report) {
        let node = report.id.node();
        if self.hellos.get(&node).is_none_or(|(_, known)| !report.is_overtaken_by(known)) {
            self.hellos.insert(node, (now, report));
        }
    }

    /// Those who have said hello lately.
    pub fn heard(&mut self, now: Time, within: Duration) -> impl Iterator<Item = &Report> {
        self.hellos.retain(|_, (at, _)| now - *at <= within);
        self.hellos.values().map(|(_, report)| report)
    }

    /// The nonce that etcd should write beside the roll.
    pub fn awaits_roll(&self) -> Option<u64> {
        self.round.as_ref().filter(|round| round.awaits_roll).map(|round| round.nonce)
    }

    /// Called at intervals while the cell has no leader. Returns what to send. `own` is this replica's
    /// report, if it is free to take part in a new muster.
    pub fn poll(&mut self, setting: &Setting, own: Option<Report>, nonce: u64) -> Vec<(NodeId, Message)> {
        self.round.take_if(|round| setting.now >= round.deadline);
        if let (None, Some(own)) = (&self.round, own) {
            self.round = self.call(setting, own, nonce);
        }
        self.round.as_ref().map_or(Vec::new(), |round| round.unanswered.clone().into_iter().collect())
    }

    fn call(&mut self, setting: &Setting, own: Report, nonce: u64) -> Option<Round> {
        let (now, timeout, here) = (setting.now, setting.config.election_timeout, own.id.node());
        let mut hellos: Reports = self.heard(now, timeout).map(|it| (it.id.node(), it.clone())).collect();
        hellos.insert(here, own);
        self.decree.take_if(|(_, until)| now >= *until);
        let decree = self.decree.as_ref().map(|(decree, _)| decree.clone());

        // A muster ends the identities that are left, and a crash in the middle of it would leave none.
        let electors = of_newest_era(&hellos);
        if decree.is_none() && electors.values().any(|report| report.could_win(&electors)) {
            self.trouble = None;
            return None;
        }
        self.trouble = found(setting, &hellos, decree.as_ref()).err();
        match &decree {
            Some(decree) => hellos.retain(|node, _| decree.survivors.contains(node)),
            None => hellos.retain(|node, _| setting.wish.roll.nodes.contains(node)),
        }
        if self.trouble.is_some() || hellos.keys().next() != Some(&here) {
            return None;
        }
        let unanswered =
            hellos.iter().map(|(&node, it)| (node, Message::Muster { nonce, of: it.id })).collect();
        let deadline = now + PATIENCE * timeout;
        Some(Round { nonce, deadline, unanswered, reports: Reports::new(), awaits_roll: false, decree })
    }

    pub fn handle_report(&mut self, setting: &Setting, nonce: u64, report: Report) -> Vec<(NodeId, Message)> {
        let node = report.id.node();
        let Some(round) = self.answered(nonce, node, |asked| matches!(asked, Message::Muster { .. })) else {
            return Vec::new();
        };
        round.reports.insert(node, report);
        if !round.unanswered.is_empty() {
            return Vec::new();
        }
        round.deadline = setting.now + PATIENCE * setting.config.election_timeout;
        let has_roll = setting.wish.musters.contains(&nonce) || planted::is(Bug::TrustOldRoll);
        round.awaits_roll = !has_roll && round.decree.is_none();
        if round.awaits_roll {
            // Asking again, at the next poll, keeps them all waiting for as long as etcd takes.
            round.ask_all(|report| Message::Muster { nonce, of: report.id });
            self.trouble = Some("it has lost its majority, and needs etcd to found itself again".into());
            return Vec::new();
        }
        let Ok(founding) = found(setting, &round.reports, round.decree.as_ref()) else { return Vec::new() };
        let mut rosters = round.ask_all(|_| Message::Roster { nonce, founding: founding.clone() });
        if planted::is(Bug::SkipConfirmation) {
            rosters.extend(round.ask_all(|_| Message::Found { nonce }));
        }
        rosters
    }

    pub fn handle_confirmed(&mut self, nonce: u64, node: NodeId) -> Vec<(NodeId, Message)> {
        let answered = self.answered(nonce, node, |asked| matches!(asked, Message::Roster { .. }));
        let Some(round) = answered.filter(|round| round.unanswered.is_empty()) else { return Vec::new() };
        // The round stays until its deadline, so that stale hellos do not call another at once.
        round.ask_all(|_| Message::Found { nonce })
    }

    /// The cell has a leader.
    pub fn stand_down(&mut self) {
        (self.round, self.trouble, self.decree) = (None, None, None);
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

fn found(setting: &Setting, reports: &Reports, decree: Option<&Decree>) -> Result<Founding, String> {
    match decree {
        Some(decree) => Founding::by_decree(setting.wish, reports, decree),
        None => Founding::new(setting, reports),
    }
}

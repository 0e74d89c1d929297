//! Founding a cell again when too few of its identities are left to elect a leader.
//!
//! Any one disk may be old or empty without knowing it, so a majority is not enough: everybody on the
//! [`Roll`](crate::Roll) must be heard, unless etcd vouches for enough of their disks. The lowest calls the muster.
//!
//! ```text
//!   Muster ──> each that is as it was at the call gives up its Raft identity, and makes a new one ──> Report
//!              etcd grants the muster, if the roll still has the edition that was called, and raises that
//!   Found  ──> each starts Raft, and votes for no log worse than the best reported
//! ```
//!
//! The grant shows that the roll did not change, and that no other muster was granted, since before the first report.
//! So nothing has committed that the reports lack. This is no second consensus: an ordinary election follows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::evidence::founding::{self, Founding};
use crate::evidence::report::{Report, Reports, of_newest_era};
use crate::message::Message;
use crate::planted::{self, Bug};
use crate::query::Decree;
use crate::setting::Setting;
use crate::{NodeId, Objection, Petition, Time};

/// In election timeouts: how long either side of a muster waits for the other.
pub(crate) const PATIENCE: u32 = 10;

pub(crate) const NEEDS_ETCD: &str = "it has lost its majority, and needs etcd to found itself again";

const MAY_HAVE_GROWN: &str = "it has one replica, and etcd may have lost data, so this may be an old copy of a world that has \
                              grown since: start every node that the cluster has had. If it has had no other, see `go-on-alone`";

pub(crate) fn is_granted(setting: &Setting, nonce: u64) -> bool {
    setting.wish.granted == Some(nonce) || planted::is(Bug::TrustOldRoll)
}

/// A cell is known for good by the low half of the last nonce before it began to live. A muster that finds data on every
/// seat of a new cell does not make it another, so it keeps that half.
fn name_founding(&Setting { wish, world_opened, .. }: &Setting, hellos: &Reports, random: u64) -> u64 {
    let is_same_cell = wish.seats.iter().all(|node| hellos.get(node).is_some_and(|it| !it.is_blank()));
    match wish.granted {
        Some(last) if is_same_cell && !world_opened => random << 32 | u64::from(last as u32),
        _ => random,
    }
}

/// The caller's side of a muster. Every replica has one, and listens, in case it is the lowest.
#[derive(Debug, Default)]
pub(crate) struct Caller {
    hellos: BTreeMap<NodeId, (Time, Report)>,
    round: Option<Round>,
    /// The `Found`s of the last round, if it did without a node. They outlast it, since a second muster may be impossible.
    founded: Vec<(NodeId, Message)>,
    pub trouble: Option<String>,
    pub objection: Option<Objection>,
    /// With the time at which it lapses.
    pub decree: Option<(Decree, Time)>,
}

#[derive(Debug)]
struct Round {
    petition: Petition,
    deadline: Time,
    /// What is sent to each node at every poll, until it has reported.
    repeated: BTreeMap<NodeId, Message>,
    reports: Reports,
    /// If it does without a node on the roll, those who vouched for etcd. They must still do so after the grant.
    vouchers: BTreeSet<NodeId>,
    /// The caller, if it is a stand-in that cannot vouch. It is summoned once all others have reported, since a hello may
    /// be stale. If it ended a voter's identity for nothing, no later muster could rely on it.
    joins_last: Option<NodeId>,
    /// All have reported.
    awaits_grant: bool,
    decree: Option<Decree>,
}

impl Round {
    fn tell_all(&mut self, message: Message) {
        self.repeated = self.reports.keys().map(|&node| (node, message.clone())).collect();
    }

    fn messages(&self) -> Vec<(NodeId, Message)> {
        let waits = |node, message: &Message| {
            let is_summons = matches!(message, Message::Muster { of: Some(_), .. });
            is_summons && self.joins_last == Some(node) && self.repeated.len() > 1
        };
        self.repeated.clone().into_iter().filter(|(node, message)| !waits(*node, message)).collect()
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

    /// Only their hellos show a fork, which a restart has made this replica forget.
    pub fn has_heard_all_survivors(&self, setting: &Setting, here: NodeId) -> bool {
        let is_recent = |(at, _): &(Time, Report)| setting.now - *at <= setting.config.election_timeout;
        let is_heard = |node: &NodeId| *node == here || self.hellos.get(node).is_some_and(is_recent);
        self.decree.as_ref().is_some_and(|(decree, _)| decree.survivors.iter().all(is_heard))
    }

    pub fn petition(&self) -> Option<Petition> {
        self.round.as_ref().filter(|round| round.awaits_grant).map(|round| round.petition)
    }

    /// Called at intervals while the cell has no leader. Returns what to send. `own` is this replica's
    /// report, if it is free to take part in a new muster.
    pub fn poll(&mut self, setting: &Setting, own: Option<Report>, nonce: u64) -> Vec<(NodeId, Message)> {
        // Without etcd it would wait for its grant for ever, and keep an operator's decree waiting.
        let is_decreed = self.decree.as_ref().is_some_and(|(_, until)| setting.now < *until);
        let is_lost = |round: &Round| {
            round.decree.is_none()
                && (round.petition.is_lost(setting.wish) || round.awaits_grant && is_decreed)
        };
        if self.round.take_if(|round| is_lost(round)).is_some() {
            // Those who joined it have other identities now, and would ignore a summons to the ones that said hello.
            self.hellos.clear();
        }
        self.round.take_if(|round| setting.now >= round.deadline);
        if let (None, Some(own)) = (&self.round, own) {
            self.round = self.call(setting, own, nonce);
        }
        self.round.as_ref().map_or_else(|| self.founded.clone(), Round::messages)
    }

    fn call(&mut self, setting: &Setting, own: Report, nonce: u64) -> Option<Round> {
        let (now, timeout, here) = (setting.now, setting.config.election_timeout, own.id.node());
        let mut hellos: Reports = self.heard(now, timeout).map(|it| (it.id.node(), it.clone())).collect();
        hellos.insert(here, own);
        self.decree.take_if(|(_, until)| now >= *until);
        let (decree, roll) = (self.decree.as_ref().map(|(decree, _)| decree.clone()), &setting.wish.roll);

        self.objection = None;
        let mut vouchers = BTreeSet::new();
        if let Some(decree) = &decree {
            hellos.retain(|node, _| decree.survivors.contains(node));
            self.trouble = Founding::by_decree(setting.wish, &hellos, decree).err();
        } else {
            // A muster ends the identities that are left, and a crash in the middle of it would leave none.
            let electors = of_newest_era(&hellos);
            if electors.values().any(|report| report.could_win(&electors, setting.wish)) {
                self.trouble = None;
                // They may be waiting for an edition that etcd has lost, and then no leader will tell it so.
                self.objection =
                    founding::objection(setting.wish, &hellos).filter(|it| it.logged.edition > it.against);
                return None;
            }
            self.objection = founding::objection(setting.wish, &hellos);
            if self.objection.is_some() {
                self.trouble = Some(NEEDS_ETCD.into());
                return None;
            }
            hellos.retain(|node, _| roll.nodes.contains(node));
            let missing = founding::check_all_heard(roll, &hellos).err();
            vouchers.extend(
                hellos.values().filter(|it| missing.is_some() && it.vouches_for_etcd).map(|it| it.id.node()),
            );
            let missing = missing.filter(|_| !founding::can_do_without_the_rest(setting.wish, &hellos));
            let forgotten = || {
                let grown = founding::check_no_growth_is_unseen(setting.wish, &hellos).err();
                grown
                    .or_else(|| founding::check_no_move_is_forgotten(setting.wish, &hellos).err())
                    // After those, since their remedies give up less.
                    .or_else(|| founding::check_losses_can_be_made_good(setting.wish, &hellos).err())
                    .or_else(|| setting.wish.may_have_grown.then(|| MAY_HAVE_GROWN.into()))
            };
            self.trouble = missing
                .or_else(|| Founding::new(setting, &hellos).err())
                .or_else(|| setting.world_opened.then(forgotten)?);
        }
        if self.trouble.is_some() || hellos.keys().next() != Some(&here) {
            return None;
        }
        self.founded.clear();
        let nonce = name_founding(setting, &hellos, nonce);
        let edition = decree.is_none().then_some(roll.edition);
        let summons = |report: &Report| Message::Muster { nonce, of: Some(report.likeness()), edition };
        Some(Round {
            petition: Petition { nonce, edition: roll.edition },
            deadline: now + PATIENCE * timeout,
            repeated: hellos.iter().map(|(&node, report)| (node, summons(report))).collect(),
            reports: Reports::new(),
            joins_last: (!vouchers.is_empty() && !vouchers.contains(&here)).then_some(here),
            vouchers,
            awaits_grant: false,
            decree,
        })
    }

    pub fn handle_report(&mut self, setting: &Setting, nonce: u64, report: Report) -> Vec<(NodeId, Message)> {
        let node = report.id.node();
        let Some(round) = self.round.as_mut().filter(|round| {
            round.petition.nonce == nonce && matches!(round.repeated.get(&node), Some(Message::Muster { .. }))
        }) else {
            return Vec::new();
        };
        round.repeated.remove(&node);
        round.reports.insert(node, report);
        if !round.repeated.is_empty() {
            return Vec::new();
        }
        // After a founding too the round stays until then, so that stale hellos do not call another at once.
        let deadline = setting.now + PATIENCE * setting.config.election_timeout;
        let former = std::mem::replace(&mut round.deadline, deadline);
        round.awaits_grant = false;
        let founding = match &round.decree {
            Some(decree) => Founding::by_decree(setting.wish, &round.reports, decree),
            None if is_granted(setting, nonce) => Founding::new(setting, &round.reports),
            None if setting.wish.roll.edition == round.petition.edition => {
                round.awaits_grant = true;
                round.tell_all(Message::Muster { nonce, of: None, edition: None });
                self.trouble = Some(NEEDS_ETCD.into());
                return Vec::new();
            }
            None => return Vec::new(),
        };
        let is_vouched_for = round.vouchers.iter().all(|node| round.reports[node].vouches_for_etcd);
        let may_lose_commits = round.decree.is_none()
            && setting.world_opened
            && !founding::is_loss_ruled_out(setting.wish, &round.reports);
        let Some(founding) = founding.ok().filter(|_| is_vouched_for && !may_lose_commits) else {
            // The grant may not yet have reached the replica that is to vouch for etcd, nor the others have reached etcd.
            round.deadline = former;
            round.tell_all(Message::Muster { nonce, of: None, edition: None });
            return Vec::new();
        };
        round.tell_all(Message::Found { nonce, founding: founding.into() });
        if !round.vouchers.is_empty() {
            self.founded = round.messages();
        }
        round.messages()
    }

    /// The cell has a leader.
    pub fn stand_down(&mut self) {
        (self.round, self.trouble, self.objection, self.decree) = (None, None, None, None);
        self.founded.clear();
    }
}

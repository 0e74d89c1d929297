//! What a replica does while it has no leader: it says hello, and answers a muster.

use std::collections::BTreeSet;

use rand::Rng;

use super::group::Group;
use super::log::Position;
use super::membership::ReplicaId;
use super::muster::{Caller, Founding, Report, Timeouts};
use super::{Message, Setting};
use crate::{Counters, Event, NodeId, Time};

#[derive(Debug, Default)]
pub(super) struct Recovery {
    pub caller: Caller,
    pub invited_by: Option<NodeId>,
    pledge: Option<Pledge>,
    next_hello: Time,
}

/// This incarnation was made for one muster. Until that ends, it takes no part in Raft.
#[derive(Debug)]
struct Pledge {
    nonce: u64,
    expires: Time,
    report: Report,
    /// Known once the roster has come.
    floor: Option<Position>,
}

pub(super) fn is_leaderless(setting: &Setting, group: &Group) -> bool {
    !group.is_leader()
        && group.leader_heard_at.is_none_or(|at| setting.now - at > setting.config.election_timeout)
}

impl Recovery {
    pub fn is_pledged(&self) -> bool {
        self.pledge.is_some()
    }

    /// The muster that this incarnation was made for, while it lasts.
    pub fn pledged_to(&self) -> Option<u64> {
        self.pledge.as_ref().map(|pledge| pledge.nonce)
    }

    pub fn tick(&mut self, setting: &Setting, group: &mut Group) {
        let Setting { now, wished, .. } = *setting;
        let timeouts = Timeouts::new(setting.config.election_timeout);
        if self.pledge.take_if(|pledge| now >= pledge.expires).is_some() {
            group.reincarnate();
        }
        let leaderless = is_leaderless(setting, group);
        if !leaderless && group.leader().is_some() {
            return self.caller.stand_down();
        }
        if now < self.next_hello {
            return;
        }
        self.next_hello = now + timeouts.hello / 4;
        let own = (leaderless && !self.is_pledged()).then(|| Report::new(group.id, group.log(), setting));
        if let Some(own) = &own {
            // Those who have said hello may know of seats that we do not.
            let theirs = self
                .caller
                .heard(now, timeouts.hello)
                .flat_map(|heard| heard.nodes().chain([heard.id.node()]));
            let mut audience: BTreeSet<NodeId> =
                own.nodes().chain(theirs).chain(wished.iter().copied()).chain(self.invited_by).collect();
            audience.remove(&group.id.node());
            group.outbox.extend(audience.into_iter().map(|node| (node, Message::Hello(own.clone().into()))));
        }
        let nonce = group.rng.random();
        group.outbox.extend(self.caller.poll(now, own, wished, timeouts, nonce));
    }

    pub fn handle_muster(
        &mut self,
        setting: &Setting,
        group: &mut Group,
        (caller, nonce): (NodeId, u64),
        of: ReplicaId,
        counters: &mut Counters,
    ) {
        if of == group.id && !self.is_pledged() && is_leaderless(setting, group) {
            counters.count(Event::MustersJoined);
            group.reincarnate();
            let report = Report::new(group.id, group.log(), setting);
            let expires = setting.now + Timeouts::new(setting.config.election_timeout).round;
            self.pledge = Some(Pledge { nonce, expires, report, floor: None });
        }
        if let Some(pledge) = self.pledge.as_ref().filter(|pledge| pledge.nonce == nonce) {
            let report = Message::Report { nonce, report: pledge.report.clone().into() };
            group.writer.after_sync().messages.push((caller, report));
        }
    }

    pub fn handle_roster(&mut self, group: &mut Group, (caller, nonce): (NodeId, u64), founding: Founding) {
        let Some(pledge) = self.pledge.as_mut().filter(|pledge| pledge.nonce == nonce) else { return };
        if pledge.floor.replace(founding.floor).is_none() {
            let state = &mut group.log_mut().state;
            state.term = state.term.max(founding.membership.version.term);
            group.adopt(founding.membership);
            group.save_state();
            group.restart(founding.floor);
        }
        group.writer.after_sync().messages.push((caller, Message::Confirmed { nonce }));
    }

    pub fn handle_found(
        &mut self,
        setting: &Setting,
        group: &mut Group,
        nonce: u64,
        counters: &mut Counters,
    ) {
        let Some(pledge) = self.pledge.take_if(|pledge| pledge.nonce == nonce && pledge.floor.is_some())
        else {
            return;
        };
        counters.count(Event::MustersFounded);
        tracing::info!(seats = ?group.membership().seats, term = group.term(), "founded the cell in a muster");
        group.leader_heard_at = Some(setting.now);
        if pledge.floor <= Some(group.log().last()) {
            group.hasten_election(setting.rank(group));
        }
    }
}

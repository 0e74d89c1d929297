//! What a replica does while it has no leader: it says hello, and answers a muster.

use std::collections::BTreeSet;

use rand::Rng;

use super::muster::{Caller, NEEDS_ETCD, PATIENCE, is_granted};
use crate::evidence::founding::Founding;
use crate::evidence::report::{Likeness, Report};
use crate::group::Group;
use crate::membership::{Membership, ReplicaId};
use crate::message::Message;
use crate::position::Position;
use crate::setting::Setting;
use crate::{Counters, Event, NodeId, Petition, Time};

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    pub caller: Caller,
    pledge: Option<Pledge>,
    /// The last pledge that ran out of patience, and the identity that was made in its place.
    lapsed: Option<(Pledge, ReplicaId)>,
    next_hello: Time,
}

/// This identity was made for one muster. Until that ends, it takes no part in Raft.
#[derive(Debug)]
struct Pledge {
    nonce: u64,
    /// `None` if an operator has overruled the roll.
    petition: Option<Petition>,
    expires: Time,
    report: Report,
}

pub(crate) fn is_leaderless(setting: &Setting, group: &Group) -> bool {
    !group.is_leader()
        && group.leader_heard_at.is_none_or(|at| setting.now - at > setting.config.election_timeout)
}

impl Recovery {
    pub fn is_pledged(&self) -> bool {
        self.pledge.is_some()
    }

    /// What it has promised cannot be relied on, so it joins again as a learner.
    pub fn give_up_identity(&mut self, group: &mut Group) {
        self.pledge = None;
        group.drop_own_proposals();
        start_over(group);
    }

    pub fn tick(&mut self, setting: &Setting, group: &mut Group) {
        let (now, timeout) = (setting.now, setting.config.election_timeout);
        if let Some(pledge) = self.pledge.take_if(|it| now >= it.expires || is_lost(setting, it.petition)) {
            start_over(group);
            self.lapsed = Some((pledge, group.id));
        }
        let leaderless = is_leaderless(setting, group);
        if !leaderless && group.leader().is_some() {
            return self.caller.stand_down();
        }
        if now < self.next_hello {
            return;
        }
        self.next_hello = now + timeout / 4;
        let own = (leaderless && !self.is_pledged()).then(|| setting.report(group));
        if let Some(own) = &own {
            // Without etcd, only those who have said hello may know where the cell has moved.
            let heard = self.caller.heard(now, timeout);
            let theirs = heard.flat_map(|it| it.membership.nodes().chain([it.id.node()]));
            let wished = setting.wish.roll.nodes.iter().chain(&setting.wish.seats).copied();
            let mut audience: BTreeSet<NodeId> = own.membership.nodes().chain(theirs).chain(wished).collect();
            audience.extend(self.caller.decree.iter().flat_map(|(decree, _)| &decree.survivors));
            audience.remove(&group.id.node());
            group.outbox.extend(audience.into_iter().map(|node| (node, Message::Hello(own.clone().into()))));
        }
        let nonce = group.rng.random();
        group.outbox.extend(self.caller.poll(setting, own, nonce));
    }

    pub fn handle_muster(
        &mut self,
        setting: &Setting,
        group: &mut Group,
        (caller, nonce): (NodeId, u64),
        summons: Option<(Likeness, Option<Petition>)>,
        counters: &mut Counters,
    ) {
        let expires = setting.now + PATIENCE * setting.config.election_timeout;
        let is_free = !self.is_pledged() && is_leaderless(setting, group);
        // To answer a muster that etcd will never grant would only cost this replica its vote.
        if let Some((of, petition)) = summons
            && is_free
            && of == setting.report(group).likeness()
            && !is_lost(setting, petition)
        {
            counters.count(Event::MustersJoined);
            group.reincarnate();
            self.pledge = Some(Pledge { nonce, petition, expires, report: setting.report(group) });
        }
        if let Some(pledge) = self.pledge.as_mut().filter(|pledge| pledge.nonce == nonce) {
            pledge.expires = expires;
            // Everybody was heard. The caller keeps them waiting only for the grant.
            (self.caller.trouble, self.caller.objection) =
                (summons.is_none().then(|| NEEDS_ETCD.into()), None);
            pledge.report.vouches_for_etcd = group.vigil.is_unbroken() && is_granted(setting, nonce);
            pledge.report.lost_writes = group.lost_writes;
            pledge.report.has_heard_etcd = group.vigil.has_been_in_touch();
            // Until the disk has forgotten the old identity, a restart would bring it back.
            let report = Message::Report { nonce, report: pledge.report.clone().into() };
            group.writer.after_sync().messages.push((caller, report));
        }
    }

    pub fn handle_found(
        &mut self,
        setting: &Setting,
        group: &mut Group,
        nonce: u64,
        Founding { membership, floor }: Founding,
        counters: &mut Counters,
    ) {
        if let Some(pledged) = self.take_lapsed(setting, group, nonce, &membership, floor) {
            group.id = pledged;
        } else if self.pledge.take_if(|pledge| pledge.nonce == nonce).is_none() {
            return;
        }
        if !membership.voters.contains(&group.id) {
            return start_over(group);
        }
        counters.count(Event::MustersFounded);
        self.caller.trouble = None;
        tracing::info!(roll = ?membership.roll, term = membership.version.term, "founded the cell in a muster");
        group.was_sure_holder = setting.is_sure_holder(group, floor);
        let state = &mut group.log_mut().state;
        state.term = state.term.max(membership.version.term);
        group.adopt(membership);
        group.begin(floor);
        group.leader_heard_at = Some(setting.now);
        if floor <= group.log().last() {
            group.hasten_election(setting.rank(group));
        }
    }

    /// The pledged identity, if a late founding may still have it. It has never taken part in Raft. The one that took its
    /// place must have done nothing but say hello, so that the log is the one that was reported.
    fn take_lapsed(
        &mut self,
        setting: &Setting,
        group: &Group,
        nonce: u64,
        founded: &Membership,
        floor: Position,
    ) -> Option<ReplicaId> {
        // Until a best log has this membership, a second muster can rely on the stand-in. Others may have joined one.
        let mut heard = self.caller.heard(setting.now, setting.config.election_timeout);
        if group.log().last() >= floor
            && !heard.any(|it| it.last >= floor && it.membership.version >= founded.version)
        {
            return None;
        }
        let (Pledge { report, .. }, _) = self.lapsed.take_if(|(pledge, successor)| {
            let is_unused = group.id == *successor
                && group.leader_heard_at.is_none()
                && (group.term(), group.log().last()) == (pledge.report.term, pledge.report.last);
            let stands = pledge.petition.is_some_and(|it| !it.is_lost(setting.wish));
            // With everybody there, another muster will do, and may have been called.
            let is_needed = founded.roll.nodes.iter().any(|node| setting.wish.away.contains(node));
            pledge.nonce == nonce
                && founded.voters.contains(&pledge.report.id)
                && is_unused
                && stands
                && is_needed
        })?;
        Some(report.id)
    }
}

fn is_lost(setting: &Setting, petition: Option<Petition>) -> bool {
    petition.is_some_and(|it| it.is_lost(setting.wish))
}

/// The pledged identity may be in a founding, so it is not used without that.
fn start_over(group: &mut Group) {
    group.reincarnate();
    group.begin(Position::default());
}

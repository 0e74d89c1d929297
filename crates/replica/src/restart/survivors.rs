//! Going on without a majority: an operator's decree, and the end of the replicas that it gave up.
//!
//! ```text
//!   no leader ── decree: a muster of the survivors alone ──> held ── Release ──> an ordinary cell
//! ```
//!
//! A held cell has a leader in a new [`Era`], which commits notes and nothing else. The other cells must
//! first be shown to have acted on nothing that it has lost. A replica of an earlier era that turns up stops,
//! and asks. Its log may differ from ours in entries that both call committed. From the release on, it erases itself if
//! the era's [`Origin`](crate::Origin) has given up its node, or the cell shows that it has its whole log. Any other may
//! have commits that the operator has never heard of, since `recover` may have gone by an old map. It stays as it is,
//! unless the cell wants its seat filled, and its known commits seem to be the cell's. It then preserves its data, and makes way.
//!
//! A replica that has been through a recovery of its own may have the later work, whatever the eras' numbers say. Unless
//! the other era's origin proves that it came after, that one stops too.

use std::collections::BTreeSet;

use super::defence::{Defence, Dismissal};
use super::recovery::is_leaderless;
use crate::evidence::sample::Sample;
use crate::message::Message;
use crate::planted::{self, Bug};
use crate::position::{Mark, Position};
use crate::query::Decree;
use crate::setting::Setting;
use crate::{Era, NodeId, Uptime};

/// In election timeouts. The operator's tool repeats its decree for as long as it means it.
const DECREE_LASTS: u32 = 20;

impl Defence<'_> {
    pub fn handle_decree(&mut self, setting: &Setting, decree: Decree) {
        if is_leaderless(setting, self.group) && decree.survivors.contains(&self.group.id.node()) {
            let until = setting.now + DECREE_LASTS * setting.config.election_timeout;
            if self.restart.recovery.caller.decree.is_none() {
                tracing::warn!(survivors = ?decree.survivors, "an operator has given up the other replicas");
            }
            self.restart.recovery.caller.decree = Some((decree, until));
        }
    }

    /// The cell has been released in this era, as that node knows.
    pub fn handle_successor(&mut self, node: NodeId, era: Era) {
        let own = Era::of(self.group.term());
        if own >= era || self.group.last_index() == 0 || planted::is(Bug::WelcomeTheLost) {
            return;
        }
        self.restart.rival = Some(node);
    }

    /// An old map may have given this node's id to another, which the operator has named. etcd does not register the
    /// first owner under that id.
    pub fn handle_given_up(&mut self, era: Era) {
        let is_meant = self.group.vigil.is_in_touch() || self.group.last_index() == 0;
        if self.restart.rival.is_some() && Era::of(self.group.term()) == era && is_meant {
            tracing::warn!("an operator has let the cell go on without this replica");
            self.restart.dismissal = Some(Dismissal::Erase);
        }
    }

    pub fn handle_rivals_sample(&mut self, setting: &Setting, sample: Sample) {
        if sample.outgrows(self.group.marks.last()).is_some_and(|era| era > Era::of(self.group.term())) {
            tracing::info!("the cell has gone on in a later era, from all that this replica has");
            self.restart.dismissal = Some(Dismissal::Erase);
        } else if let Some(own) = self.last_commit_if_in_the_way(setting)
            && let Some(theirs) = sample.commit_after(Era::of(self.group.term()))
            // It may be an earlier mark, if ours is gone there. The first of each term is kept.
            && theirs.at.term >= own.at.term
            && !self.group.marks.differs_from(theirs)
        {
            self.download.abandon();
            // If the store is busy, another sample will come.
            let is_idle = self.is_store_free && !self.download.is_active() && !self.group.has_work();
            if is_idle && !self.restart.makes_way {
                self.group.preserve(self.group.marks.last());
                self.restart.makes_way = true;
            }
        }
    }

    /// It is in the way if a later era has given its node a seat. One that has seen a fork is left to an operator.
    fn last_commit_if_in_the_way(&self, &Setting { wish, .. }: &Setting) -> Option<Mark> {
        let has_seat = wish.era > Era::of(self.group.term()) && wish.seats.contains(&self.group.id.node());
        // Entry 0 would pass for an empty log, which is erased.
        let commit = self.group.marks.at(self.group.commit_in_log().max(1));
        commit.filter(|_| has_seat && self.group.stranded_by().is_none())
    }

    /// Two eras need share no member, and then Raft would never have them meet.
    pub fn proclaim(&mut self, &Setting { now, wish, config, released, .. }: &Setting) {
        if now < self.restart.next_proclamation {
            return;
        }
        self.restart.next_proclamation = now + config.election_timeout;
        if released == Era(0) && self.restart.rival.is_none() {
            return;
        }
        let wished = wish.seats.iter().chain(&wish.roll.nodes).copied();
        let mut audience: BTreeSet<NodeId> = self.group.membership().nodes().chain(wished).collect();
        audience.remove(&self.group.id.node());
        let rivalled = self.restart.rival.map(|rival| Message::Rivalled(Era::of(self.group.term()), rival));
        for message in [Message::Succeeded(released)].into_iter().chain(rivalled) {
            self.group.outbox.extend(audience.iter().map(|&node| (node, message.clone())));
        }
    }

    pub fn handle_rivalled(&mut self, era: Era, rival: NodeId) {
        // An empty disk is in the first era too, and may be wanted by the latest.
        if Era::of(self.group.term()) == era && era > Era(0) {
            self.restart.rival.get_or_insert(rival);
        }
    }

    /// Repeated for as long as this replica has a rival.
    pub fn contest(&mut self, setting: &Setting, rival: NodeId) {
        if self.restart.makes_way && self.group.writer.is_settled() {
            self.restart.dismissal = Some(Dismissal::Erase);
            return;
        }
        let (era, origin) = (Era::of(self.group.term()), &self.group.membership().origin);
        let at = origin.at.clone().filter(|_| origin.era == era);
        let last = self.group.stranded_by().is_none().then(|| self.group.log().last());
        self.group.outbox.push((rival, Message::Contest(era, at.clone(), last)));
        if let Some(commit) = self.last_commit_if_in_the_way(setting).filter(|it| Some(it.at) != last) {
            self.group.outbox.push((rival, Message::Contest(era, at, Some(commit.at))));
        }
    }

    pub fn handle_contest(
        &mut self,
        setting: &Setting,
        from: NodeId,
        era: Era,
        at: Option<Uptime>,
        last: Option<Position>,
    ) {
        let membership = self.group.membership();
        let origin = &membership.origin;
        // Its terms have only run over into the next era. A newcomer may have yet to learn the latest origin.
        let is_ours = era == origin.era && setting.released > era && membership.contains(self.group.id);
        let may_go = origin.has_given_up(from) || last.is_some_and(|it| it.index == 0);
        let is_outlived = era < origin.era && setting.released >= origin.era;
        if era < origin.era && !origin.follows(era, at.as_ref()) {
            self.restart.rival.get_or_insert(from);
        } else if is_ours || is_outlived && may_go {
            self.group.outbox.push((from, Message::GivenUp(era)));
        } else if let Some(last) = last.filter(|&it| is_outlived && self.group.marks.had_reached(it)) {
            // Old disks may have elected a leader of their own before `recover` ran, so the two logs must be compared.
            self.send_sample(from, last.index, true);
        }
    }

    /// A replica has spoken, in this term.
    pub fn note_term(&mut self, setting: &Setting, from: NodeId, term: u64) {
        if Era::of(term) < setting.released {
            self.group.outbox.push((from, Message::Succeeded(setting.released)));
        }
    }
}

//! Going on without a majority: an operator's decree, and the end of the replicas that it gave up.
//!
//! ```text
//!   no leader ── decree: a muster of the survivors alone ──> held ── Release ──> an ordinary cell
//! ```
//!
//! A held cell has a leader in a new [`Era`], which commits notes and nothing else. The other cells must
//! first be shown to have acted on nothing that it has lost. A replica of an earlier era that turns up stops,
//! and asks. Its log may differ from ours in entries that both call committed. From the release on, it erases itself if
//! the cell shows that it has its whole log. If the era's [`Origin`](crate::Origin) has given up its node, it preserves its
//! data, and makes way. Any other may
//! have commits that the operator has never heard of, since `recover` may have gone by an old map. It stays as it is,
//! unless the cell wants its seat filled, and its known commits seem to be the cell's. It then makes way too.
//!
//! A held era is *tentative* while it has only empty entries. Nothing depends on it yet, so its replicas make way for any
//! leader of another era whose log is as good: the lost nodes have returned, or `recover` has gone on from one of them.
//! `recover` ends that with a note in every held cell, before any other cell hears of the era.
//!
//! A replica that has been through a recovery of its own may have the later work, whatever the eras' numbers say. Unless
//! the other era's origin proves that it came after, that one stops too.

use std::collections::BTreeSet;

use super::defence::{Defence, Dismissal, Preservation};
use super::recovery::is_leaderless;
use crate::evidence::sample::Sample;
use crate::membership::ReplicaId;
use crate::message::Message;
use crate::planted::{self, Bug};
use crate::position::{Mark, Position};
use crate::query::Decree;
use crate::setting::Setting;
use crate::steward::Survey;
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
    pub fn handle_given_up(&mut self, era: Era, sample: Option<Sample>) {
        let is_meant = self.group.vigil.is_in_touch() || self.group.last_index() == 0;
        if self.restart.rival.is_some() && Era::of(self.group.term()) == era && is_meant {
            tracing::warn!("an operator has let the cell go on without this replica");
            self.make_way(sample.is_some_and(|it| it.outgrows(self.group.marks.last()).is_some()));
        }
    }

    /// `is_outgrown` if the cell has shown that it has this replica's whole log. Its objects may be further on than that.
    fn make_way(&mut self, is_outgrown: bool) {
        let log = self.group.log();
        if log.last().index == 0 || is_outgrown && log.state.filled_to <= log.firm_end() {
            self.restart.dismissal = Some(Dismissal::Erase);
        } else {
            self.download.abandon();
            self.restart.makes_way = Some(Preservation::Due);
        }
    }

    pub fn preserve_and_go(&mut self) {
        let is_idle = self.is_store_free && !self.download.is_active() && !self.group.has_work();
        match self.restart.makes_way {
            Some(Preservation::Due) if is_idle => {
                self.group.preserve(self.group.marks.last());
                self.restart.makes_way = Some(Preservation::Begun);
            }
            Some(Preservation::Begun) if self.group.writer.is_settled() => {
                self.restart.dismissal = Some(Dismissal::Erase)
            }
            _ => {}
        }
    }

    /// Where its log ended before its era, if that is tentative. A newcomer that is only far behind has joined no muster.
    fn tentative_from(&self) -> Option<Position> {
        let (era, version) = (Era::of(self.group.term()), self.group.membership().version);
        let is_mustered = version.index == 0 && Era::of(version.term) == era;
        is_mustered
            .then(|| self.group.log().firm_end())
            .filter(|end| Era::of(end.term) < era && end.index > 0)
    }

    pub fn handle_held(&mut self, setting: &Setting, id: ReplicaId, era: Era, end: Position) {
        let (&Setting { now, wish, config, .. }, own) = (setting, Era::of(self.group.term()));
        let survey = Survey { now, group: self.group, wish, election_timeout: config.election_timeout };
        let leads = self.group.is_in_office() && survey.has_quorum();
        if leads && own != era && (self.group.log().firm_end(), own) > (end, era) {
            self.send_sample(id.node(), end.index, true);
            self.group.outbox.push((id.node(), Message::GiveWay(id)));
        }
    }

    pub fn handle_give_way(&mut self, from: NodeId, id: ReplicaId) {
        if let Some(end) = self.tentative_from().filter(|_| id == self.group.id) {
            tracing::warn!(
                "this held replica gives way to nodes that were taken for lost, and have returned"
            );
            self.make_way(
                self.restart.outgrown_by.is_some_and(|(node, mark)| (node, mark.at) == (from, end)),
            );
        }
    }

    pub fn handle_rivals_sample(&mut self, setting: &Setting, sample: Sample) {
        if sample.outgrows(self.group.marks.last()).is_some_and(|era| era > Era::of(self.group.term())) {
            tracing::info!("the cell has gone on in a later era, from all that this replica has");
            self.make_way(true);
        } else if let Some(own) = self.last_commit_if_in_the_way(setting)
            && let Some(theirs) = sample.commit_after(Era::of(self.group.term()))
            // It may be an earlier mark, if ours is gone there. The first of each term is kept.
            && theirs.at.term >= own.at.term
            && !self.group.marks.differs_from(theirs)
        {
            self.make_way(false);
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
        let held =
            self.tentative_from().map(|end| Message::Held(self.group.id, Era::of(self.group.term()), end));
        if released == Era(0) && self.restart.rival.is_none() && held.is_none() {
            return;
        }
        let wished = wish.seats.iter().chain(&wish.roll.nodes).copied();
        let mut audience: BTreeSet<NodeId> = self.group.membership().nodes().chain(wished).collect();
        audience.remove(&self.group.id.node());
        let rivalled = self.restart.rival.map(|rival| Message::Rivalled(Era::of(self.group.term()), rival));
        for message in [Message::Succeeded(released)].into_iter().chain(rivalled).chain(held) {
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
        // Old disks may have elected a leader of their own before `recover` ran, so the two logs must be compared.
        let sample =
            last.filter(|&it| self.group.marks.had_reached(it)).and_then(|it| self.sample(it.index, true));
        if era < origin.era && !origin.follows(era, at.as_ref()) {
            self.restart.rival.get_or_insert(from);
        } else if is_ours || is_outlived && may_go {
            self.group.outbox.push((from, Message::GivenUp(era, sample)));
        } else if is_outlived {
            self.group.outbox.extend(sample.map(|sample| (from, Message::Compare(sample))));
        }
    }

    /// A replica has spoken, in this term.
    pub fn note_term(&mut self, setting: &Setting, from: NodeId, term: u64) {
        if Era::of(term) < setting.released {
            self.group.outbox.push((from, Message::Succeeded(setting.released)));
        }
    }
}

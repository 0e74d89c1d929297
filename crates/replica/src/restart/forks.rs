//! What a replica does when its [marks](crate::evidence::marks) show that another's log has forked from its own.
//!
//! Only a term's leader can fork it, and what that leader has now is what it wrote after it had forgotten. So it gives way:
//! it drops those entries, and its identity. If they have committed, another replica has them too. That is not so if a voter
//! has gone back, and has given the term two leaders. So each entry says who proposed it, and a leader that has been restarted
//! gives way only to a branch that names it.
//!
//! Nobody else drops anything, because either branch may have committed. Two such replicas neither vote for nor follow each
//! other, and join no muster, until an operator has chosen. If the cell goes on without one of them, that one takes no snapshot,
//! and is not erased.
//!
//! Branches of different terms look like any tail that Raft replaces. They are a fork only where this replica
//! [knows](Group::known_commit) that its own has committed.
//!
//! Not every fork is seen. So a replica that is dismissed is erased only if it has been shown that the cell has committed
//! its whole log. Otherwise it stops, and its data stays. And unless a snapshot shows that the cell has all that this replica
//! knows to have committed, the old data is *preserved*: copied to where only an operator deletes it.

use raft::eraftpb::{self, MessageType};

use super::defence::{Defence, Dismissal, Fork};
use super::recovery::is_leaderless;
use crate::evidence::marks::Marks;
use crate::evidence::report::Report;
use crate::evidence::sample::Sample;
use crate::group::Group;
use crate::log::Stranded;
use crate::membership::ReplicaId;
use crate::message::{Annex, Message};
use crate::position::{Mark, Position};
use crate::setting::Setting;
use crate::{NodeId, Time};

/// In election timeouts: how long a fork counts after it was last seen. Hellos and heartbeats show it several times in each.
const LASTS: u32 = 2;

impl Group {
    /// The commit of another branch that keeps this replica from taking a snapshot, if there is one.
    pub fn stranded_by(&self) -> Option<Mark> {
        self.log().state.stranded.filter(|it| it.last == self.marks.last()).map(|it| it.theirs)
    }

    /// Preserves the old data first, unless the snapshot has all that this replica knows to have committed, in whatever era.
    pub fn take_snapshot(&mut self, now: Time, offer: eraftpb::Message) {
        let known = self.commit_in_log();
        let has_all = |mark: Mark| mark.at.index >= known && self.marks.at(mark.at.index) == Some(mark);
        let is_harmless = known == 0 || Marks::in_snapshot(offer.get_snapshot()).any(has_all);
        let last = self.marks.last();
        self.step(now, offer, &Annex::default());
        if self.has_snapshot_to_take() && !is_harmless {
            self.preserve(last);
        }
    }

    /// The copy is named after the log's `last` mark, so a crash does not lead to a second one.
    pub fn preserve(&mut self, last: Mark) {
        // A truncation has no answer. It is done when the write that follows it is.
        self.save_state();
        self.writer.preserve(format!("term-{}-entry-{}-{:016x}", last.at.term, last.at.index, last.digest));
    }
}

impl Defence<'_> {
    /// The leader sends a sample just before it dismisses a replica. If that is lost, the data stays.
    pub fn dismissal_by(&self, leader: NodeId) -> Dismissal {
        match self.restart.outgrown_by == Some((leader, self.group.marks.last())) {
            true => Dismissal::Erase,
            false => Dismissal::Keep,
        }
    }

    /// That node would have this replica's data replaced or erased.
    pub fn keeps_its_branch(&mut self, setting: &Setting, from: NodeId) -> bool {
        self.group.stranded_by().inspect(|&theirs| self.handle_fork(setting, from, theirs)).is_some()
    }

    /// Any of the others may be the only one that still has the mark.
    pub fn show_log_before_it_is_replaced(&mut self, setting: &Setting) {
        let (last, here) = (self.group.marks.last().at.index, self.group.id.node());
        for &node in setting.wish.roll.nodes.iter().filter(|&&node| node != here && last > 0) {
            self.send_sample(node, last, false);
        }
    }

    pub fn handle_forked_raft(&mut self, setting: &Setting, message: &eraftpb::Message, theirs: Mark) {
        self.handle_fork(setting, ReplicaId(message.from).node(), theirs);
        let has_committed = match message.get_msg_type() {
            MessageType::MsgHeartbeat | MessageType::MsgSnapshot => true,
            MessageType::MsgAppend => theirs.at.index <= message.commit,
            _ => false,
        };
        if has_committed {
            self.note_commit_of(theirs);
        }
    }

    /// Its sender may have that mark nowhere else, and then answers no sample.
    pub fn handle_forked_snapshot(&mut self, setting: &Setting, offer: &eraftpb::Message, theirs: Mark) {
        let leader = Marks::leader_named_in(offer.get_snapshot(), theirs.at.term);
        if self.group.drop_own_branch(theirs.at, leader == Some(self.group.id.node())) {
            return self.refute();
        }
        self.handle_forked_raft(setting, offer, theirs);
    }

    /// Says whether its sender is on another branch.
    pub fn compare_hello(&mut self, setting: &Setting, report: &Report) -> bool {
        let from = report.id.node();
        self.restart.fork.take_if(|fork| fork.with == from && report.is_blank());
        if self.group.marks.contradicts(report.mark) {
            self.handle_fork(setting, from, report.mark);
            return true;
        }
        let theirs = report.commit.filter(self.group.undoes_commit(report.term));
        theirs.inspect(|&theirs| self.handle_other_commit(setting, from, theirs, false)).is_some()
    }

    /// Both branches have committed. A replica that is being led hears from its leader's appends whether it is left behind.
    fn handle_other_commit(&mut self, setting: &Setting, from: NodeId, theirs: Mark, is_answer: bool) {
        self.note_fork(setting, from, theirs);
        if is_leaderless(setting, self.group) || self.download.is_active() {
            self.note_commit_of(theirs);
        }
        if !is_answer {
            self.send_sample(from, theirs.at.index, true);
        }
    }

    pub fn handle_sample(&mut self, setting: &Setting, from: NodeId, sample: Sample) {
        let Sample { mark, leader, committed, commit, is_answer } = sample;
        let ends = [Some(self.group.marks.last()), self.group.marks.at(self.group.log().firm_end().index)];
        if let Some(end) = ends.into_iter().flatten().find(|&end| sample.outgrows(end).is_some()) {
            self.restart.outgrown_by = Some((from, end));
        }
        if !self.group.marks.contradicts(mark) {
            if let Some((theirs, _)) = commit.filter(|(it, term)| self.group.undoes_commit(*term)(it)) {
                self.handle_other_commit(setting, from, theirs, is_answer);
            }
            return;
        }
        if self.group.drop_own_branch(mark.at, leader == Some(self.group.id.node())) {
            return self.refute();
        }
        self.note_fork(setting, from, mark);
        if committed >= self.group.last_index() {
            self.note_commit_of(mark);
        }
        if !is_answer {
            self.send_sample(from, mark.at.index, true);
        }
    }

    pub fn handle_fork(&mut self, setting: &Setting, from: NodeId, theirs: Mark) {
        if self.group.drop_own_branch(theirs.at, false) {
            return self.refute();
        }
        self.note_fork(setting, from, theirs);
        self.send_sample(from, theirs.at.index, false);
    }

    fn note_fork(&mut self, setting: &Setting, with: NodeId, theirs: Mark) {
        let until = setting.now + LASTS * setting.config.election_timeout;
        let (fork, caller) = (Fork { with, index: theirs.at.index, until }, &self.restart.recovery.caller);
        // One with a node that a decree leaves out must not hide one with a survivor.
        if !fork.is_settled_by(caller) || self.restart.fork.as_ref().is_none_or(|it| it.is_settled_by(caller))
        {
            self.restart.fork = Some(fork);
        }
    }

    fn note_commit_of(&mut self, theirs: Mark) {
        if self.group.marks.differs_from(theirs) && self.group.stranded_by().is_none() {
            tracing::error!(index = theirs.at.index, "the cell has gone on from another branch of its log");
            self.group.log_mut().state.stranded = Some(Stranded { theirs, last: self.group.marks.last() });
            self.group.save_state();
            self.download.abandon();
        }
    }

    pub fn send_sample(&mut self, to: NodeId, index: u64, is_answer: bool) {
        let sample = self.sample(index, is_answer);
        self.group.outbox.extend(sample.map(|sample| (to, Message::Compare(sample))));
    }

    pub fn sample(&self, index: u64, is_answer: bool) -> Option<Sample> {
        let mark = self.group.marks.recall_up_to(index)?;
        let (Position { term, index }, committed) = (mark.at, self.group.committed());
        let leader = self.group.log().leader_in(term).or(self.group.marks.leader_in(term));
        let commit = self
            .group
            .known_commit()
            .map(|it| (if it.at.index < index { it } else { mark }, self.group.term()));
        Some(Sample { mark, leader, committed, commit, is_answer })
    }
}

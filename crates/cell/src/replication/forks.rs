//! What a replica does when its [marks](super::marks) show that another's log has forked from its own.
//!
//! Only a term's leader can fork it, and what that leader has now is what it wrote after it had forgotten. So it gives way:
//! it drops those entries, and its identity. If they have committed, another replica has them too.
//!
//! Nobody else drops anything, because either branch may have committed. Two such replicas neither vote for nor follow each
//! other, and join no muster, until an operator has chosen. If the cell goes on without one of them, that one takes no snapshot.

use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use super::marks::Mark;
use super::{Message, ReplicaId, Replication, Setting};
use crate::{NodeId, Time};

/// In election timeouts: how long a fork counts after it was last seen. Hellos and heartbeats show it several times in each.
const LASTS: u32 = 2;

#[derive(Debug)]
pub(super) struct Fork {
    with: NodeId,
    index: u64,
    pub until: Time,
}

impl Fork {
    pub fn trouble(&self) -> String {
        let Fork { with, index, .. } = self;
        format!(
            "its log and that of node {with} differ at entry {index}, since a machine has gone back in time. Either may have \
             committed tasks, so both are kept: see \"Logs that have forked\" in docs/operations.md"
        )
    }
}

/// A leader has committed on another branch, so this log may be the last copy of its own. It is kept on disk, because the two
/// cannot be compared once the leader has dropped that part of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stranded {
    theirs: Mark,
    /// It holds while the log ends here. If that changes, a leader has built on this branch.
    last: Mark,
}

impl Replication {
    /// The commit of another branch that keeps this replica from taking a snapshot, if there is one.
    pub(super) fn stranded_by(&self) -> Option<Mark> {
        self.group.log().state.stranded.filter(|it| it.last == self.group.marks.last()).map(|it| it.theirs)
    }

    pub(super) fn handle_forked_raft(&mut self, setting: &Setting, message: &eraftpb::Message, theirs: Mark) {
        self.handle_fork(setting, ReplicaId(message.from).node(), theirs, true);
        let has_committed = match message.get_msg_type() {
            MessageType::MsgHeartbeat | MessageType::MsgSnapshot => true,
            MessageType::MsgAppend => theirs.at.index <= message.commit,
            _ => false,
        };
        if has_committed && self.group.marks.contradicts(theirs) && self.stranded_by().is_none() {
            tracing::error!(index = theirs.at.index, "the cell has gone on from another branch of its log");
            self.group.log_mut().state.stranded = Some(Stranded { theirs, last: self.group.marks.last() });
            self.group.save_state();
        }
    }

    /// Compares a mark that came outside Raft.
    pub(super) fn handle_mark(&mut self, setting: &Setting, from: NodeId, theirs: Mark, may_answer: bool) {
        if self.group.marks.contradicts(theirs) {
            self.handle_fork(setting, from, theirs, may_answer);
        }
    }

    pub(super) fn handle_fork(&mut self, setting: &Setting, from: NodeId, theirs: Mark, may_answer: bool) {
        let (index, until) = (theirs.at.index, setting.now + LASTS * setting.config.election_timeout);
        if self.group.drop_own_branch(theirs.at) {
            return self.refute();
        }
        self.fork = Some(Fork { with: from, index, until });
        let own = self.group.marks.at(index).filter(|_| may_answer);
        self.group.outbox.extend(own.map(|own| (from, Message::Forked(own))));
    }
}

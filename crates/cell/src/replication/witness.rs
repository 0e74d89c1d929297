//! What a replica has heard of how far the others had got.
//!
//! A machine that goes back to a snapshot with its memory keeps its identities, and has forgotten what they promised. It
//! cannot know that, so it is told. Each message below names an entry that its receiver has acknowledged, and that has
//! committed. No honest replica ever lacks such an entry.
//!
//! ```text
//!   a heartbeat ── its commit, and how far each voter has got ──> a follower
//!   a request for a vote, an append, or an answer ── how far the receiver had got ──> a voter or a leader
//! ```
//!
//! This rides in fields that Raft leaves unused. It is a best effort: a replica that was cut off has seen nothing.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};
use raft::{Raft, RaftLog};

use super::ReplicaId;
use super::log::Log;
use crate::NodeId;

#[derive(Debug, Default)]
pub(super) struct Witness {
    /// By the voters' ids, from the heartbeats that it has sent or been sent.
    acknowledged: BTreeMap<u64, u64>,
    /// The same for the nodes that have lost their votes. They may yet return with another branch.
    unseated: BTreeMap<NodeId, u64>,
}

fn asks_for_vote(message: &Message) -> bool {
    matches!(message.get_msg_type(), MessageType::MsgRequestVote | MessageType::MsgRequestPreVote)
}

impl Witness {
    /// Adds what this replica knows to a message that is about to leave.
    pub fn sign(&mut self, raft: &Raft<Log>, own_reach: u64, message: &mut Message) {
        let log = &raft.raft_log;
        let (kind, reached) =
            (message.get_msg_type(), self.acknowledged.get(&message.to).copied().unwrap_or(0));
        if kind == MessageType::MsgHeartbeat {
            let voters = log.store.state.membership.electors().map(|id| id.0);
            let progress = voters.filter_map(|id| Some((id, raft.prs().get(id)?.matched.min(log.committed))));
            let progress = Vec::from_iter(progress);
            message.context = postcard::to_stdvec(&progress).expect("it is plain data").into();
            self.note(progress);
            message.log_term = log.term(message.commit).unwrap_or(0);
        } else if asks_for_vote(message) {
            message.reject_hint = reached;
        } else if kind == MessageType::MsgAppend {
            (message.commit_term, message.reject_hint) = (reached, own_reach);
        } else if matches!(kind, MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse) {
            message.commit_term = reached;
        }
    }

    /// Takes out of a heartbeat what is not for Raft.
    pub fn handle_heartbeat(&mut self, heartbeat: &mut Message) {
        self.note(postcard::from_bytes(&heartbeat.take_context()).unwrap_or_default());
    }

    fn note(&mut self, progress: Vec<(u64, u64)>) {
        let known = |id| self.acknowledged.get(&id).copied().unwrap_or(0);
        let latest = progress.into_iter().map(|(id, index)| (id, index.max(known(id)))).collect();
        for (id, index) in std::mem::replace(&mut self.acknowledged, latest) {
            if !self.acknowledged.contains_key(&id) {
                self.unseated.insert(ReplicaId(id).node(), index);
            }
        }
        self.acknowledged.keys().for_each(|&id| _ = self.unseated.remove(&ReplicaId(id).node()));
    }

    pub fn acknowledged(&self) -> Vec<u64> {
        self.acknowledged.values().chain(self.unseated.values()).copied().collect()
    }

    /// Whether this is from a candidate or a leader that has not come as far as it once had.
    pub fn refutes(&self, message: &Message) -> bool {
        let reach = match message.get_msg_type() {
            MessageType::MsgAppend => message.reject_hint,
            _ if asks_for_vote(message) => message.index,
            _ => return false,
        };
        self.acknowledged.get(&message.from).is_some_and(|&index| reach < index)
    }
}

/// How far the sender has seen the receiver get, if it says.
pub(super) fn testimony(message: &Message) -> u64 {
    match message.get_msg_type() {
        MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => message.reject_hint,
        MessageType::MsgAppend | MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
            message.commit_term
        }
        _ => 0,
    }
}

/// Whether this is a heartbeat that counts on an entry that the log lacks.
pub(super) fn lacks_commit(log: &RaftLog<Log>, term: u64, message: &Message) -> bool {
    let is_another = || message.log_term != 0 && !log.match_term(message.commit, message.log_term);
    message.get_msg_type() == MessageType::MsgHeartbeat
        && message.term >= term
        && message.commit > log.committed
        && (message.commit > log.last_index() || is_another())
}

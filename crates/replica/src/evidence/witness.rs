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
//! It is a best effort: a replica that was cut off has seen nothing.

use std::collections::BTreeMap;

use raft::eraftpb::{Message, MessageType};
use raft::{Raft, RaftLog};
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::log::Log;
use crate::membership::ReplicaId;

#[derive(Debug, Default)]
pub(crate) struct Witness {
    /// By the voters' ids, from the heartbeats that it has sent or been sent.
    acknowledged: BTreeMap<u64, u64>,
    /// The same for the nodes that have lost their votes. They may yet return with another branch.
    unseated: BTreeMap<NodeId, u64>,
}

/// What one message tells. A field is zero in those that it is not for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// How far the sender has seen the receiver get.
    receiver_reached: u64,
    /// With an append: how far its sender has got.
    sender_reached: u64,
    /// With a heartbeat: the term of the entry that is its commit.
    commit_term: u64,
    /// With a heartbeat: how far each voter has got, by its id.
    voters_reached: Vec<(u64, u64)>,
}

fn asks_for_vote(message: &Message) -> bool {
    matches!(message.get_msg_type(), MessageType::MsgRequestVote | MessageType::MsgRequestPreVote)
}

impl Witness {
    /// What this replica knows, for a message that is about to leave.
    pub fn testify(&mut self, raft: &Raft<Log>, own_reach: u64, message: &Message) -> Testimony {
        use MessageType::*;
        let (log, none) = (&raft.raft_log, Testimony::default());
        let receiver_reached = self.acknowledged.get(&message.to).copied().unwrap_or(0);
        match message.get_msg_type() {
            MsgHeartbeat => {
                let voters = log.store.state.membership.electors().map(|id| id.0);
                let reached = |id| Some((id, raft.prs().get(id)?.matched.min(log.committed)));
                let voters_reached = Vec::from_iter(voters.filter_map(reached));
                self.note(&voters_reached);
                Testimony { voters_reached, commit_term: log.term(message.commit).unwrap_or(0), ..none }
            }
            MsgAppend => Testimony { receiver_reached, sender_reached: own_reach, ..none },
            MsgRequestVote | MsgRequestPreVote | MsgAppendResponse | MsgHeartbeatResponse => {
                Testimony { receiver_reached, ..none }
            }
            _ => none,
        }
    }

    pub fn handle_heartbeat(&mut self, testimony: &Testimony) {
        self.note(&testimony.voters_reached);
    }

    fn note(&mut self, progress: &[(u64, u64)]) {
        let known = |id| self.acknowledged.get(&id).copied().unwrap_or(0);
        let latest = progress.iter().map(|&(id, index)| (id, index.max(known(id)))).collect();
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
    pub fn refutes(&self, message: &Message, testimony: &Testimony) -> bool {
        let reach = match message.get_msg_type() {
            MessageType::MsgAppend => testimony.sender_reached,
            _ if asks_for_vote(message) => message.index,
            _ => return false,
        };
        self.acknowledged.get(&message.from).is_some_and(|&index| reach < index)
    }
}

impl Testimony {
    /// Leaves out how far this voter has got.
    pub(crate) fn pass_over(&mut self, voter: u64) {
        self.voters_reached.iter_mut().filter(|(id, _)| *id == voter).for_each(|(_, index)| *index = 0);
    }

    /// Whether it shows that its receiver, which has got as far as `reach`, has lost what it had acknowledged.
    pub(crate) fn shows_loss(&self, raft: &Raft<Log>, reach: u64, message: &Message) -> bool {
        self.receiver_reached > reach || self.is_commit_lacking(&raft.raft_log, raft.term, message)
    }

    /// Whether this is a heartbeat that counts on an entry that the log lacks.
    fn is_commit_lacking(&self, log: &RaftLog<Log>, term: u64, message: &Message) -> bool {
        let is_another = || self.commit_term != 0 && !log.match_term(message.commit, self.commit_term);
        message.get_msg_type() == MessageType::MsgHeartbeat
            && message.term >= term
            && message.commit > log.committed
            && (message.commit > log.last_index() || is_another())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Annex;

    #[test]
    fn a_heartbeat_refutes_an_older_append_unless_it_has_overtaken_it() {
        for overtakes in [false, true] {
            let from_leader = |msg_type| Message { msg_type, from: 1, ..Message::default() };
            let testimony = Testimony { voters_reached: vec![(1, 9)], ..Testimony::default() };
            let annex = Annex { testimony, ..Annex::default() };
            let sent = crate::Message::Raft(from_leader(MessageType::MsgHeartbeat).into(), annex);
            let sent = if overtakes { sent.for_overtaking() } else { sent };
            let crate::Message::Raft(_, annex) = sent else { unreachable!() };
            let mut witness = Witness::default();
            witness.handle_heartbeat(&annex.testimony);
            let older = Testimony { sender_reached: 5, ..Testimony::default() };
            assert_eq!(witness.refutes(&from_leader(MessageType::MsgAppend), &older), !overtakes);
        }
    }
}

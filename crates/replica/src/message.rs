//! What the replicas of one cell say to each other.

use std::time::Duration;

use bytes::Bytes;
use protobuf::Message as _;
use raft::eraftpb;
use serde::{Deserialize, Serialize};
use unzoned_base::Key;

use super::evidence::founding::Founding;
use super::evidence::listing::Listing;
use super::evidence::report::{Likeness, Report};
use super::evidence::sample::Sample;
use super::evidence::standing::Counted;
use super::evidence::witness::Testimony;
use super::membership::ReplicaId;
use super::position::Mark;
use super::position::Position;
use crate::disk::Stored;
use crate::{Era, Fitness, Fullness, NodeId, Uptime};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Raft(#[serde(with = "as_protobuf")] Box<eraftpb::Message>, Annex),
    /// The sender has no leader. One that hears this takes it in; the others may hold a muster.
    Hello(Box<Report>),
    /// The cell has no more use for this replica.
    Dismissed {
        id: ReplicaId,
        as_of: Position,
    },
    /// Without `of`, it only keeps those who have reported waiting.
    Muster {
        nonce: u64,
        of: Option<Likeness>,
        /// That of the roll which is called, unless an operator has overruled it.
        edition: Option<u64>,
    },
    Report {
        nonce: u64,
        report: Box<Report>,
    },
    Found {
        nonce: u64,
        founding: Box<Founding>,
    },
    /// Asks for the next piece of the books of the checkpoint at `index`.
    PullBooks {
        of: ReplicaId,
        ticket: u64,
        index: u64,
        offset: usize,
    },
    Books {
        ticket: u64,
        piece: Bytes,
        is_last: bool,
        /// The log is gaining on the snapshot, so the next piece is to be pulled at once.
        is_urgent: bool,
    },
    /// Asks for the next of a snapshot's objects.
    Pull {
        of: ReplicaId,
        ticket: u64,
        after: Option<Key>,
    },
    Chunk {
        ticket: u64,
        objects: Vec<(Key, Stored)>,
        /// They reflect no later entry.
        reflects: Position,
        is_urgent: bool,
    },
    /// The last chunk is still on its way to the disk, or the rate limit holds the next one back.
    Staging,
    /// The sender's node is about to stop, so it must not be handed the lead.
    Stopping,
    /// The cell has gone on from its survivors, in this era.
    Succeeded(Era),
    /// The receiver is to see whether its log has forked from the sender's.
    Compare(Sample),
    /// The sender is of this earlier era, and asks whether it was given up. Its log ends there, unless it has forked.
    Contest(Era, Option<Uptime>, Option<Position>),
    /// It was. The sample may show that the cell has its whole log.
    GivenUp(Era, Option<Sample>),
    /// The sender has stopped for this rival, and so must the other replicas of its era.
    Rivalled(Era, NodeId),
    /// Asks whether the receiver's map shows this.
    AskListing(Listing),
    /// It does.
    Listed(Listing),
    /// The sender was quiescent, and now expects heartbeats again.
    Rouse,
    /// The sender is held in this era, which is still tentative. Before that its log ended there.
    Held(ReplicaId, Era, Position),
    /// The sender leads the cell in another era, from a log that is at least as good.
    GiveWay(ReplicaId),
    /// Answers a repeated pull. It queues behind the piece that was asked for, so if it arrives without that, the piece was lost.
    Sent {
        ticket: u64,
    },
}

/// What we send along with one of Raft's messages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Annex {
    pub marks: Vec<Mark>,
    pub testimony: Testimony,
    /// With a heartbeat, whose own commit is capped at what its receiver has.
    pub leaders_commit: Option<u64>,
    /// With a heartbeat.
    pub counted: Option<Counted>,
    /// With a heartbeat: the next may be a whole [interval](crate::quiescence::interval) away.
    pub is_quiescent: bool,
    /// With a heartbeat, and with its answer.
    pub condition: Option<Condition>,
    /// With the offer of a snapshot: about what it takes on disk.
    pub snapshot_bytes: u64,
}

/// What a leader and its followers tell each other about themselves.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Condition {
    /// It vouches for etcd, or else lacks more than a leader's word.
    pub is_settled: bool,
    /// It has the objects that are in use in memory, as far as there is room.
    pub is_warm: bool,
    /// Its node's.
    pub fitness: Option<Fitness>,
    /// How long a write to its log usually takes.
    pub sync_ms: u16,
    pub fullness: Fullness,
    /// See [`Headroom::is_crowded_out`](crate::Headroom::is_crowded_out).
    pub is_crowded_out: bool,
}

impl Condition {
    pub fn sync_time(&self) -> Duration {
        Duration::from_millis(self.sync_ms.into())
    }
}

impl Message {
    /// Or the answer to one.
    pub fn is_heartbeat(&self) -> bool {
        use eraftpb::MessageType::{MsgHeartbeat, MsgHeartbeatResponse};
        matches!(self, Message::Raft(it, _) if matches!(it.get_msg_type(), MsgHeartbeat | MsgHeartbeatResponse))
    }

    /// A heartbeat as it must be sent ahead of older appends. If it told how far its sender has got, they would be dropped, as
    /// those of a leader that has gone back in time.
    pub fn for_overtaking(mut self) -> Message {
        if let Message::Raft(message, annex) = &mut self {
            annex.testimony.pass_over(message.from);
        }
        self
    }

    pub fn brings_entries(&self) -> bool {
        matches!(self, Message::Raft(it, _) if it.get_msg_type() == eraftpb::MessageType::MsgAppend && !it.entries.is_empty())
    }
}

mod as_protobuf {
    use serde::{Deserializer, Serializer, de, ser};

    use super::*;

    /// The entries' data goes beside the message, so that `Packet::encode_around` need not copy it.
    pub fn serialize<S: Serializer>(message: &eraftpb::Message, serializer: S) -> Result<S::Ok, S::Error> {
        let mut message = message.clone();
        let data = Vec::from_iter(message.entries.iter_mut().map(eraftpb::Entry::take_data));
        (Bytes::from(message.write_to_bytes().map_err(ser::Error::custom)?), data).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Box<eraftpb::Message>, D::Error> {
        let (bytes, data) = <(Bytes, Vec<Bytes>)>::deserialize(deserializer)?;
        let mut message = eraftpb::Message::parse_from_carllerche_bytes(&bytes).map_err(de::Error::custom)?;
        if message.entries.len() != data.len() {
            return Err(de::Error::custom("entries and their data differ in number"));
        }
        message.entries.iter_mut().zip(data).for_each(|(entry, data)| entry.data = data);
        Ok(Box::new(message))
    }
}

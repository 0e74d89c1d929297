//! What an operator's tool may ask of one replica, to back the world up, restore it, or recover a cell.
//!
//! A query or its reply may be lost, late or repeated. The tools that ask are in `unzoned-backup`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use unzoned_base::Key;

use crate::{CellId, Era, NodeId, Origin, Position, SlotMap, Stuck};

/// What a replica counts for each entry of its log beside its bytes, in memory and when it fills an answer to `Tail`.
pub const ENTRY_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Answered by `Looks`.
    Look,
    /// Keeps the log after this entry for a while, for this reader, or with `None` no longer. Answered by `Reached`.
    Bookmark { era: Era, reader: u64, after: Option<u64> },
    /// The next committed entries. The reader's bookmark moves here.
    Tail { era: Era, reader: u64, after: u64 },
    /// For the leader. Answered by `Done` once it has committed.
    Order(Order),
    /// Found the cell again from these replicas alone. Answered by `Looks`.
    Refound(Decree),
    /// For the leader. Answered by `Stuck`.
    Stuck,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Cuts the log for the backup with this number. No backup has 0, so that only asks for a summary.
    Cut(u64),
    /// Take no more mail from these cells' earlier eras.
    Fence(Vec<(CellId, Era)>),
    /// Lets a cell that was founded again in this era go on.
    Release(Era),
    /// Takes a step of a restore, unless the cell is no longer in this era. It may then have lost the steps before.
    Restore(Restore, Era),
    /// Puts objects of this backup into their home.
    Load { backup: u64, objects: Vec<(Key, Bytes)> },
}

/// An operator's word that the cell's other replicas are gone for good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decree {
    pub survivors: Vec<NodeId>,
    pub origin: Origin,
}

/// How far a cell has come with a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub backup: u64,
    /// Higher than that of any slot in the backup.
    pub slot_version: u32,
    pub step: Step,
}

/// Every cell must reach one step before any is ordered to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    Loading,
    /// It ignores loads, so that one which was delayed cannot undo a player's task.
    Sealed,
    /// It may begin the world.
    Open,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Looks(Looks),
    /// The store reflects the log up to `checkpoint`. Up to `index`, which is no earlier, the log's highest cut is `cut`.
    Reached {
        checkpoint: Position,
        index: u64,
        cut: u64,
        /// Changes whenever the store may have been filled from another replica's, which can put objects ahead of the log.
        filling: u64,
    },
    /// Consecutive. Empty when there are no more yet.
    Entries(Vec<Bytes>),
    Done(Box<Summary>),
    /// Not here, or not now.
    Later {
        leader: Option<NodeId>,
    },
    /// This replica has moved past that, or has never had it. Waiting will not help.
    Gone,
    /// A key of the load has its home in another cell.
    NotHome,
    /// In words for an operator.
    Refused(String),
    /// The longest overdue first, and about two thousand at most. Then any that are [untried](Stuck::is_untried).
    Stuck(Vec<Stuck>),
}

/// One replica's own view, which nobody has confirmed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Looks {
    /// The leader that it has heard just now.
    pub leader: Option<NodeId>,
    pub term: u64,
    /// The end of its log. Index 0 means an empty disk.
    pub last: Position,
    /// The same, but for the entries of a later era in which it is held and has logged nothing of substance.
    pub end: Position,
    /// Its store was filled from another replica's, and may reflect some of the entries up to this one.
    pub filled_to: Position,
    /// The nodes that it would wait for in a muster.
    pub seats: Vec<NodeId>,
}

/// A cell's committed books in brief, some time after an order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// The log's entry that it reflects.
    pub index: u64,
    pub era: Era,
    /// It has fenced its own earlier eras.
    pub is_settled: bool,
    /// All that it has noted, in order. Numbers may have skipped for any of them.
    pub eras: Vec<Era>,
    pub cut: u64,
    pub begun: bool,
    pub restore: Option<Restore>,
    /// If the cell has been founded again, and not released yet: where its survivors' log ended.
    pub held_at: Option<Position>,
    /// It is held after `accept-loss`, and not by `recover`.
    pub is_accepted_loss: bool,
    /// Its leader's [`Looks::filled_to`].
    pub filled_to: Position,
    pub tallies: Tallies,
    pub homes: SlotMap,
    /// The older cells that there were when it was born, unless it is a founder.
    pub elders: Option<Vec<CellId>>,
}

impl Summary {
    /// The one that its numbers go by.
    pub fn last_era(&self) -> Era {
        self.eras.last().copied().unwrap_or_default()
    }
}

/// For each cell that this one has dealt with, how far they have come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tallies(pub BTreeMap<CellId, Tally>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The last of our letters to it.
    pub posted: u64,
    /// The last of those that it has told us that it took.
    pub acknowledged: u64,
    /// The last of its letters that we took.
    pub taken: u64,
    /// A place that its log is known to have reached.
    pub heard: Position,
    /// We have said farewell to it, which comes after all that it gave us.
    pub closed: bool,
}

impl Tallies {
    pub fn peers(&self) -> impl Iterator<Item = CellId> {
        self.0.keys().copied()
    }

    pub fn with(&self, peer: CellId) -> Tally {
        self.0.get(&peer).copied().unwrap_or_default()
    }
}

impl Tally {
    /// What the other cell, whose tally with us is `theirs`, knows that we did, and we do not.
    pub fn forgotten(self, theirs: Tally) -> Option<String> {
        match (theirs.taken.saturating_sub(self.posted), theirs.acknowledged.saturating_sub(self.taken)) {
            (0, 0) => None,
            (sent, taken) => Some(format!("{sent} letters that it sent to, and {taken} that it took from,")),
        }
    }
}

impl Query {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a query is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Option<Query> {
        postcard::from_bytes(bytes).ok()
    }
}

impl Reply {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a reply is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Option<Reply> {
        postcard::from_bytes(bytes).ok()
    }
}

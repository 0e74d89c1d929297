//! What a replica asks of its disk: a log, and a store of objects with a checkpoint.
//!
//! Requests of different kinds may be served in any order and at the same time, except that `Append` and
//! `Truncate` keep their order. A replica has several `Append`s outstanding only if each has nothing but entries, which
//! follow those of the last. It has at most one of `Checkpoint`, `Stage`, `Install` and `Preserve`.
//! There is no error reply: a node whose disk fails stops.

use std::num::NonZeroU32;
use std::ops::Range;

use bytes::Bytes;
pub use raft::eraftpb::Entry;
use unzoned_base::Key;

pub use super::changes::{Changes, Patched};
pub use super::delta::Delta;
pub use super::job::{CheckpointJob, Encode};
pub use super::milestone::{Claim, Claim8, Earlier, LogId, MapWrite, Milestone, Record, Stamp8, Write};
pub use super::records::{Checkpoint, Damaged, Stored};

#[derive(Debug)]
pub enum DiskRequest {
    /// Write, atomically, and sync. Answered by `Appended`.
    Append(Append),
    /// The log's entries before this index are no longer needed. Need not be synced, and has no answer.
    Truncate { before: u64 },
    /// Read these synced entries, until they exceed `max_bytes` or one is no longer there. Answered by `LogRead`.
    ReadLog { indexes: Range<u64>, max_bytes: usize },
    /// Answered by `Loaded`.
    Load { ticket: u64, key: Key },
    /// Read these objects, until they exceed `max_bytes`. No task waits for them. Answered by `Warmed`.
    Warm { keys: Vec<Key>, max_bytes: usize },
    /// Merge each object's changes into the store, in as many steps as suits it. Once all of them are
    /// durable, replace the checkpoint and sync. Answered by `Checkpointed`.
    Checkpoint(CheckpointJob),
    /// Read objects in an order of the store's own, from the first after `after`, until they exceed `max_bytes`. Checkpoints
    /// may be written meanwhile. Answered by `Scanned`.
    Scan { ticket: u64, after: Option<Key>, max_bytes: usize },
    /// Name the objects in these slots, slot by slot, but stop at the end of the slot in which they reach `enough`. Answered by
    /// `Listed`.
    List { ticket: u64, slots: Range<u32>, enough: usize },
    /// Put objects aside, unseen by `Load` and `Scan`. If `first`, drop what was put aside earlier.
    /// Answered by `Staged`.
    Stage { first: bool, objects: Vec<(Key, Stored)> },
    /// Atomically and durably replace all objects by the staged ones, and the checkpoint by this one.
    /// Answered by `Installed`.
    Install(Checkpoint),
    /// Durably copy the log, the state, the checkpoint and the objects to where only an operator deletes them, unless the cell
    /// has a copy of this name. No write of any kind is outstanding meanwhile. Answered by `Preserved`.
    Preserve { name: String },
    /// Drop this, on a thread that no task is waiting for. Has no answer.
    Free(Garbage),
}

/// Memory that would take milliseconds to free.
pub struct Garbage {
    _contents: Box<dyn Send>,
}

impl Garbage {
    pub fn new(contents: impl Send + 'static) -> Garbage {
        Garbage { _contents: Box::new(contents) }
    }
}

impl std::fmt::Debug for Garbage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Garbage")
    }
}

#[derive(Debug)]
pub enum DiskReply {
    Appended,
    /// `first` is the index that was asked for.
    LogRead {
        first: u64,
        entries: Vec<Entry>,
    },
    Loaded {
        ticket: u64,
        key: Key,
        stored: Option<Stored>,
    },
    /// With the result of [`CheckpointJob::checkpoint`].
    Checkpointed(Checkpoint),
    /// `objects` is empty when there are no more.
    Scanned {
        ticket: u64,
        objects: Vec<(Key, Stored)>,
    },
    /// `slots` are those that it got through.
    Listed {
        ticket: u64,
        slots: Range<u32>,
        keys: Vec<Key>,
    },
    /// In any order.
    Warmed(Vec<(Key, Option<Stored>)>),
    Staged,
    Installed,
    Preserved,
}

#[derive(Debug, Default)]
pub struct Append {
    /// First drop every entry in the log.
    pub reset: bool,
    /// Consecutive. They replace any entries at or after the first one's index.
    pub entries: Vec<Entry>,
    /// Replaces the last state.
    pub state: Option<Bytes>,
    /// Tells this cell from others that have been founded under its number. The node adds it, once its map has it.
    pub founding: Option<NonZeroU32>,
}

/// What a disk held when its replica started. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// Stays the same from one start to the next only if the disk is proved to have lost nothing that it has
    /// answered for. The driver must never go back to a value that it has replaced.
    pub lineage: u64,
    pub checkpoint: Option<Checkpoint>,
    pub state: Option<Bytes>,
    pub entries: Vec<Entry>,
}

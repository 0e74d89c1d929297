//! What the players sent and what they got back: the only evidence that the check and the timing use.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::reply::Reply;
use crate::task::Task;

/// One task and its fate. Times are microseconds from the start of the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub player: u32,
    /// Its place in the player's send order.
    pub seq: u64,
    pub task: Task,
    /// Whether it belongs to a storm and not to the traffic underneath.
    pub storm: bool,
    /// When it should have been sent. Its latency runs from here.
    pub due_us: u64,
    /// When it was handed to its session. It took effect no sooner.
    pub sent_us: u64,
    /// When its answer was read. It took effect no later. [`NEVER`] if there was none.
    pub answered_us: u64,
    /// Whether it was ever turned away with `busy`.
    pub refused: bool,
    pub fate: Fate,
}

/// The time of what did not happen.
pub const NEVER: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    Committed(Reply),
    /// It committed, and its reply makes no sense for this reason.
    Garbled(String),
    /// The game refused it, with this message.
    Rejected(String),
    /// The cluster rejected it because something that it needs could not be reached.
    Unavailable,
    /// It was sent and never answered, so it may or may not have committed.
    Unknown,
    /// The run ended while it was still queued behind its player's earlier tasks.
    Unsent,
    /// Its client let it expire, or replaced it, and says that it never ran.
    GivenUp,
}

impl Record {
    pub fn reply(&self) -> Option<&Reply> {
        match &self.fate {
            Fate::Committed(reply) => Some(reply),
            _ => None,
        }
    }

    /// Whether this is a `settle` that a timer started. No player sent it, and nobody was answered.
    pub fn is_scheduled(&self) -> bool {
        matches!(self.task, Task::Settle { .. }) && self.answered_us == NEVER && self.reply().is_some()
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_scheduled() {
            return write!(f, "the scheduled {:?}", self.task);
        }
        write!(
            f,
            "player {}'s task {}, {:?} (sent at {} µs",
            self.player, self.seq, self.task, self.sent_us
        )?;
        match self.answered_us {
            NEVER => f.write_str(")"),
            answered_us => write!(f, ", answered at {answered_us} µs)"),
        }
    }
}

/// A record's place in a [`History`].
pub type RecordId = u32;

/// Records in no particular order, packed to about 45 bytes each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    starts: Vec<u64>,
}

impl History {
    /// It will not have to grow, which copies it, until it has about this many records.
    pub fn with_room(records: usize) -> History {
        History { packed: Vec::with_capacity(64 * records), starts: Vec::with_capacity(records) }
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    pub fn push(&mut self, record: &Record) {
        self.starts.push(self.packed.len() as u64);
        postcard::to_io(record, &mut self.packed).expect("a record is plain data");
    }

    pub fn append(&mut self, other: History) {
        let shift = self.packed.len() as u64;
        self.starts.extend(other.starts.iter().map(|start| start + shift));
        self.packed.extend(other.packed);
    }

    pub fn get(&self, id: RecordId) -> Record {
        let start = self.starts[id as usize] as usize;
        postcard::from_bytes(&self.packed[start..]).expect("only whole records are packed")
    }

    pub fn iter(&self) -> impl Iterator<Item = (RecordId, Record)> + '_ {
        (0..self.len() as RecordId).map(|id| (id, self.get(id)))
    }
}

impl<'a> FromIterator<&'a Record> for History {
    fn from_iter<I: IntoIterator<Item = &'a Record>>(records: I) -> History {
        let mut history = History::default();
        records.into_iter().for_each(|record| history.push(record));
        history
    }
}

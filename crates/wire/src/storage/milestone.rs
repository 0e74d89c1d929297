//! What a witness keeps of a node's disk, so that a folder which lacks entries can be told from one that has them.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::{CellId, Position};

/// How far a node's disk had got. etcd keeps the latest, as a witness against a machine that goes back in time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    pub lineage: u64,
    /// Names the process.
    pub run: u64,
    /// The number of the log's last write. It orders the milestones of one lineage.
    pub write: u64,
    /// `None` before format 9.
    #[serde(rename = "records", skip_serializing_if = "Option::is_none")]
    pub claim: Option<Claim>,
    /// What format 8 had in its place. Format 7 had neither.
    #[serde(rename = "claim", skip_serializing_if = "Option::is_none")]
    pub claim8: Option<Claim8>,
    /// For one from before format 9: the map that its etcd had, before any node could put a later one there.
    #[serde(skip)]
    pub beside_map: Option<MapWrite>,
    /// By the machine's clock. It may cast doubt on a proof, but never shows a loss.
    pub at_ms: i64,
}

impl Milestone {
    pub fn is_before_format9(&self) -> bool {
        self.claim.is_none()
    }
}

/// Names a cluster map, by its version and the random mark of its write.
pub type MapWrite = (u64, u32);

/// What a node's folder must have, if it is to have lost no entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub cells: BTreeMap<LogId, Record>,
    /// What the witness had before format 9, until a folder that has it goes on.
    pub earlier: Vec<Earlier>,
}

/// Names a cell's log. An etcd that goes back can have a cell founded again, and places in the two logs are in no order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct LogId {
    pub cell: CellId,
    /// See [`Append::founding`](super::disk::Append::founding).
    pub founding: Option<NonZeroU32>,
}

impl From<CellId> for LogId {
    fn from(cell: CellId) -> LogId {
        LogId { cell, founding: None }
    }
}

/// A key in JSON must be a number or a text.
impl From<LogId> for u64 {
    fn from(LogId { cell, founding }: LogId) -> u64 {
        u64::from(founding.map_or(0, NonZeroU32::get)) << 32 | u64::from(cell.0)
    }
}

impl From<u64> for LogId {
    fn from(both: u64) -> LogId {
        LogId { cell: CellId(both as u32), founding: NonZeroU32::new((both >> 32) as u32) }
    }
}

/// Names one write to a node's log, and with it all that the folder had before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Write {
    pub run: u64,
    /// The first is 1.
    pub number: u64,
}

/// The last entry that a node has logged for one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 4]", into = "[u64; 4]")]
pub struct Record {
    /// `None` if the node has logged entries in two folders, of which neither had the other's.
    pub write: Option<Write>,
    pub end: Position,
}

/// etcd keeps every milestone until it is compacted, and names for the fields would double their size.
impl From<Record> for [u64; 4] {
    fn from(Record { write, end }: Record) -> Self {
        let Write { run, number } = write.unwrap_or_default();
        [run, number, end.term, end.index]
    }
}

impl From<[u64; 4]> for Record {
    fn from([run, number, term, index]: [u64; 4]) -> Record {
        Record { write: (number > 0).then_some(Write { run, number }), end: Position { term, index } }
    }
}

/// A write from before format 9.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Earlier {
    pub write: Write,
    /// The cells that a folder without it lacks entries of, as bits by their numbers modulo 64.
    pub cells: u64,
    /// Where all of the folder's logs ended. Empty if that is not known.
    pub ends: Vec<(CellId, Position)>,
}

/// A claim of format 8.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim8 {
    pub last: Stamp8,
    /// The last epoch in which the node has logged entries in a folder that lacked `last`.
    pub stray_epoch: u64,
    pub stray_cells: u64,
    /// Of 32 cells at most.
    #[serde(default)]
    pub ends: Vec<(CellId, Position)>,
}

/// A write of format 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp8 {
    /// It came from the clock, so it is only a name for a part of the run.
    pub epoch: u64,
    pub run: u64,
    pub write: u64,
}

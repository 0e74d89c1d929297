//! How full a node's disk is, and what that leaves each of its replicas.

use serde::{Deserialize, Serialize};

/// Each step keeps the measures of those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fullness {
    #[default]
    Roomy,
    /// No log stays on disk for another's sake, checkpoints come early, and garbage is collected sooner.
    Tight,
    /// No data is added.
    Full,
    /// Only what reads or frees space goes on, since even a write that adds no data needs log.
    InReserve,
    /// No player's session is opened, and no hook adds anything. What is left is for deleting, and for collecting the garbage.
    Closed,
    /// Nothing more is logged. To its cells the node is as good as down.
    Exhausted,
}

/// What one replica is told of its node's disk. The default is a disk without limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Headroom {
    pub fullness: Fullness,
    /// It is full, and mostly of something other than the node's data. So its cells go on without it, if they can.
    pub is_crowded_out: bool,
    pub free_bytes: u64,
    /// What a snapshot may yet take, if the node has no data of the cell.
    pub for_new_replica_bytes: u64,
    /// And if it replaces the cell's data, which is then freed. That may use some of the reserve.
    pub for_replacement_bytes: u64,
    /// A checkpoint is due after this much log at the latest.
    pub checkpoint_bytes: usize,
    /// About what a snapshot of this replica takes.
    pub stored_bytes: u64,
}

impl Default for Headroom {
    fn default() -> Headroom {
        Headroom {
            fullness: Fullness::Roomy,
            is_crowded_out: false,
            free_bytes: u64::MAX,
            for_new_replica_bytes: u64::MAX,
            for_replacement_bytes: u64::MAX,
            checkpoint_bytes: usize::MAX,
            stored_bytes: 0,
        }
    }
}

//! The part of a cell's settings that replication goes by.

use std::time::Duration;

/// `unzoned_cell::Config` has the same fields, with their meanings and defaults.
#[derive(Clone, Copy, Debug)]
#[cfg_attr(test, derive(Default))]
pub struct Config {
    pub election_timeout: Duration,
    pub checkpoint_bytes: usize,
    pub retained_log_bytes: usize,
    pub catch_up_bytes: usize,
    pub snapshot_chunk_bytes: usize,
    pub snapshot_bytes_per_s: u64,
    pub snapshots_keep_pace: bool,
}

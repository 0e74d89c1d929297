//! What replication is told with each call.

use crate::{Config, Era, Fitness, Time, Wish};

/// The circumstances of one call.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub now: Time,
    /// Seconds since 1970, by a clock that may be wrong.
    pub unix_s: u64,
    pub config: &'a Config,
    /// This node's copy, which may be of any age.
    pub wish: &'a Wish,
    /// This cell's place among those that the layout wants led by the same node.
    pub turn: u32,
    pub world_opened: bool,
    /// Nothing is wrong with the node, so even if it is stopping it has time to wait for a warm successor.
    pub may_wait: bool,
    /// The node is about to stop.
    pub stopping: bool,
    /// It is too busy to hand over for the layout's sake alone.
    pub keeps_lead: bool,
    /// See `Condition::is_warm`.
    pub is_warm: bool,
    /// This node's. `None` until it is known.
    pub fitness: Option<Fitness>,
    /// The latest era that the cell is known to have been released in.
    pub released: Era,
}

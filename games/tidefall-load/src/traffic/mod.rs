//! Who sends what, and when: drawn from a scenario and a seed, or read from a trace.

mod friends;
mod plan;
mod ranking;
mod scenario;
mod sea;
#[cfg(test)]
mod tests;
pub mod trace;
mod untidy;

pub use plan::{Plan, Scenario, begins_at_us};
pub use scenario::{Generator, play_per_s};

use crate::task::Task;

/// Microseconds in a second.
pub const SECOND_US: u64 = 1_000_000;

/// A task, and when a player is to send it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub due_us: u64,
    pub player: u32,
    pub task: Task,
    /// Whether it belongs to a storm and not to the traffic underneath.
    pub storm: bool,
}

/// Arrivals in order of time.
pub type Traffic = Box<dyn Iterator<Item = anyhow::Result<Arrival>> + Send>;

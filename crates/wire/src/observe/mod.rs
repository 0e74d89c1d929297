//! What a replica tells operators and the planner.

pub(crate) mod census;
pub(crate) mod fitness;
pub(crate) mod latencies;
pub(crate) mod stats;
pub(crate) mod status;
pub mod stuck;

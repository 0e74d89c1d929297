//! What a replica tells operators and the planner. No task's outcome depends on any of it.

pub(crate) mod census;
pub(crate) mod diary;
pub mod finding;
pub(crate) mod latencies;
pub mod page;
pub(crate) mod stats;
pub(crate) mod status;
pub(crate) mod stuck;

//! What a replica tells operators and the planner. No task's outcome depends on any of it.

pub(crate) mod common;
pub(crate) mod diary;
pub mod finding;
pub(crate) mod long_runs;
pub mod page;
pub(crate) mod stuck;

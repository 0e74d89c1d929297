//! What a replica tells operators and the planner. No task's outcome depends on any of it.

pub(crate) mod diary;
pub mod finding;
pub mod page;
pub(crate) mod stuck;

//! Judges a [`History`], the record of what clients sent and heard, against the promises.
//!
//! Nothing here knows how the runtime works, so the same checkers serve the simulator and real clusters.
//! Each module is one concern, with one function, `check`. [`check`] runs all that need only a history.

pub mod busy;
pub mod cut;
pub mod durability;
mod graph;
mod history;
pub mod hooks;
mod lists;
pub mod messages;
pub mod minority;
pub mod once;
pub mod resumes;
pub mod serializability;
pub mod session;
pub mod watching;

pub use history::{Answer, Heard, History, Key, Mark, Micros, Read, Reply, Resume, Split, Task, Turn};

/// What was promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concern {
    Durability,
    Serializability,
    AtMostOnce,
    SessionOrder,
    Busy,
    Minority,
    Hooks,
    Watching,
    Messages,
    Backup,
}

/// A promise that the history breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{concern:?}: {evidence}")]
pub struct Anomaly {
    pub concern: Concern,
    pub evidence: String,
}

impl Concern {
    fn broken<T>(self, evidence: String) -> Result<T, Anomaly> {
        Err(Anomaly { concern: self, evidence })
    }
}

/// Runs every checker, and returns the first anomaly. The history need not be finished.
pub fn check(history: &History) -> Result<(), Anomaly> {
    once::check(history)?;
    durability::check(history)?;
    minority::check(history)?;
    busy::check(history)?;
    serializability::check(history)?;
    session::check(history)?;
    resumes::check(history)
}

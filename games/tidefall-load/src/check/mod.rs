//! The check: could one thread, running the tasks one at a time, have given the answers that players got?
//!
//! In general that takes a search. Here it does not, because each reply says which `rev` of each object
//! the task saw, and that fixes the order of any two tasks that could affect each other.
//!
//! 1. `revs` lines up the readers and writers of each object.
//! 2. `order` merges those lines and the sessions' into one, and holds it against real time.
//! 3. `replay` runs the tasks in that order on the model, and compares every reply.
//! 4. `rejections` looks for a moment at which each rejected task deserved it.

mod doubts;
mod order;
mod rejections;
mod replay;
mod revs;
pub mod settlements;

use serde::Serialize;

pub use doubts::Doubts;
pub use replay::Replayed;

use crate::anomaly::{Anomaly, Rule};
use crate::history::{Fate, History};
use crate::model::Model;

/// How much of the check is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Depth {
    /// Rebuild the order, and replay every task
    Full,
    /// Only require that each object's writers saw each of its revs once
    Shrunken,
}

impl Depth {
    pub fn for_tasks(tasks: usize) -> Depth {
        if tasks > 20_000_000 { Depth::Shrunken } else { Depth::Full }
    }
}

/// Checks a history that began in the world `opening`. Times in different records may be off by up to
/// `tolerance_us` from each other. A full check returns the world as the model left it.
pub fn check(
    history: &History,
    opening: Model,
    depth: Depth,
    tolerance_us: u64,
) -> Result<Option<Replayed>, Anomaly> {
    for (_, record) in history.iter() {
        if let Fate::Garbled(problem) = &record.fate {
            return Err(Rule::Replies.broken(format!("the reply to {record} is unreadable: {problem}")));
        }
    }
    let doubts = Doubts::of(history);
    let uses = revs::line_up(history, depth);
    revs::check(&uses, history, &opening, &doubts)?;
    if depth == Depth::Shrunken {
        return Ok(None);
    }
    let order = order::rebuild(history, uses, tolerance_us)?;
    let mut witness = rejections::Witness::new(history, &opening);
    let replayed = replay::replay(history, &order, opening, &doubts, &mut witness)?;
    witness.justify(history, &replayed, &doubts, tolerance_us)?;
    Ok(Some(replayed))
}

//! Promise 2: tasks take effect whole, one at a time, each at some instant between its sending and its answer.
//!
//! What read-only and rejected tasks saw counts too: a player acts on a refusal as much as on a reply.

use crate::graph::Graph;
use crate::lists::sightings;
use crate::{Anomaly, Answer, Concern, History};

pub fn check(history: &History) -> Result<(), Anomaly> {
    let seen = sightings(history);
    for task in &history.tasks {
        if let Some(Answer::Rejected { code, .. }) = task.outcome().map(|heard| &heard.answer)
            && let Some(key) = seen.get(&task.mark)
        {
            return Concern::Serializability.broken(format!("{task} was rejected ({code}), but is in {key}"));
        }
    }
    Graph::of(history)?.cycle().map_or(Ok(()), |cycle| Concern::Serializability.broken(cycle))
}

//! `busy` tells the truth: the copy was not admitted, its number is not used up, and nothing overtakes it.

use rustc_hash::FxHashMap;

use crate::lists::sightings;
use crate::{Anomaly, Answer, Concern, History, Task, Turn};

pub fn check(history: &History) -> Result<(), Anomaly> {
    let seen = sightings(history);
    let ran = |task: &Task| task.outcome().is_some() || seen.contains_key(&task.mark);

    let mut barriers: FxHashMap<u64, (u64, &Task)> = FxHashMap::default();
    for task in history.tasks.iter().filter(|task| always_refused(task)) {
        if ran(task) {
            return Concern::Busy.broken(format!("every copy of {task} got `busy`, and yet it ran"));
        }
        if let Some(Turn { session, seq }) = task.turn
            && barriers.get(&session).is_none_or(|&(first, _)| seq < first)
        {
            barriers.insert(session, (seq, task));
        }
    }
    for task in history.tasks.iter().filter(|task| ran(task)) {
        if let Some(Turn { session, seq }) = task.turn
            && let Some((_, refused)) = barriers.get(&session).filter(|&&(first, _)| first < seq)
        {
            return Concern::Busy.broken(format!("{task} overtook {refused}, which only ever got `busy`"));
        }
    }
    Ok(())
}

/// Whether each copy got a `busy` of its own, before the next one was sent.
fn always_refused(task: &Task) -> bool {
    let refusals = task.heard.iter().filter(|heard| heard.answer == Answer::Busy).map(|heard| heard.at);
    let ends = task.sent.iter().skip(1).copied().chain([u64::MAX]);
    let refused = |(&sent, end)| refusals.clone().any(|at| sent < at && at <= end);
    !task.sent.is_empty() && task.sent.iter().zip(ends).all(refused)
}

//! Promise 4: a session's tasks take effect in the order of their numbers, and each sees those before it.

use crate::graph::{Graph, Reason};
use crate::{Anomaly, Concern, History};

/// Also fails on a history that is not serializable at all, so check that first.
pub fn check(history: &History) -> Result<(), Anomaly> {
    let tasks = history.tasks.iter().enumerate();
    let mut turns: Vec<_> = tasks.filter_map(|(n, task)| Some((task.turn?, n))).collect();
    turns.sort_unstable();

    let mut graph = Graph::of(history)?;
    for pair in turns.windows(2).filter(|pair| pair[0].0.session == pair[1].0.session) {
        graph.add(pair[0].1, pair[1].1, Reason::Session);
    }
    graph.cycle().map_or(Ok(()), |cycle| Concern::SessionOrder.broken(cycle))
}

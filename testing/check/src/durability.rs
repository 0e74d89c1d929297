//! Promise 1: what was acknowledged, or shown to anyone, is still there later.
//!
//! Each list is judged by the last read of the whole of it, so a history should end with one.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Anomaly, Concern, History, Key, Mark, Read, Task};

pub fn check(history: &History) -> Result<(), Anomaly> {
    let mut last: FxHashMap<&Key, (&Task, &Read)> = FxHashMap::default();
    for task in &history.tasks {
        for read in task.reads().iter().filter(|read| read.skipped == 0) {
            if last.get(&read.key).is_none_or(|(other, _)| other.began() <= task.began()) {
                last.insert(&read.key, (task, read));
            }
        }
    }
    let kept: FxHashSet<(&Key, Mark)> =
        last.iter().flat_map(|(&key, (_, read))| read.marks.iter().map(move |&mark| (key, mark))).collect();

    for task in &history.tasks {
        let Some(answered) = task.outcome() else { continue };
        let appended = task.own_reply().into_iter().flat_map(|reply| &reply.appends);
        let shown = task.reads().iter().flat_map(|read| read.marks.iter().map(|&mark| (&read.key, mark)));
        for (key, mark) in appended.map(|key| (key, task.mark)).chain(shown) {
            if let Some((reader, _)) = last.get(key)
                && answered.at < reader.began()
                && !kept.contains(&(key, mark))
            {
                return Concern::Durability
                    .broken(format!("{task} was told that {key} holds {mark}, but {reader} found it gone"));
            }
        }
    }
    Ok(())
}

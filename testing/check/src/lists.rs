//! The one true order of each list, pieced together from every read of it.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::{Anomaly, Concern, History, Key, Mark};

/// For each list, the mark at each position that some task has seen.
pub(crate) struct Lists<'a>(pub BTreeMap<&'a Key, BTreeMap<usize, Mark>>);

impl<'a> Lists<'a> {
    /// Fails if two tasks disagree about a position, as they do after a lost update or a fork.
    pub fn of(history: &'a History) -> Result<Lists<'a>, Anomaly> {
        let mut lists: BTreeMap<&Key, BTreeMap<usize, Mark>> = BTreeMap::new();
        for task in &history.tasks {
            for read in task.reads() {
                let appended = task.own_reply().is_some_and(|reply| reply.appends.contains(&read.key));
                let marks = read.marks.iter().copied().chain(appended.then_some(task.mark));
                let list = lists.entry(&read.key).or_default();
                for (position, mark) in (read.skipped..).zip(marks) {
                    let other = *list.entry(position).or_insert(mark);
                    if other != mark {
                        return Concern::Serializability.broken(format!(
                            "{task} has {mark} at position {position} of {}, where another task has {other}",
                            read.key
                        ));
                    }
                }
            }
        }
        Ok(Lists(lists))
    }
}

/// For each mark that some task has read, one list that it was read in.
pub(crate) fn sightings(history: &History) -> FxHashMap<Mark, &Key> {
    let reads = history.tasks.iter().flat_map(|task| task.reads());
    reads.flat_map(|read| read.marks.iter().map(|&mark| (mark, &read.key))).collect()
}

//! A backup is one moment of the world: some tasks whole, the others not at all, and in an order that could have been.
//!
//! A task is *before* the cut if the backup holds its mark, or one that it did not see. It is *after* the cut if it
//! saw or made a mark that the backup lacks. No task may be both, nor after the cut while a later one of its session
//! is before, nor after the cut though it was answered before the backup began.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;

use crate::lists::Lists;
use crate::{Anomaly, Concern, History, Key, Mark, Micros, Task};

/// What a backup holds.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    pub began: Micros,
    /// A list that is not here is not judged, so name the empty ones too.
    pub lists: BTreeMap<Key, Vec<Mark>>,
}

pub fn check(history: &History, cut: &Cut) -> Result<(), Anomaly> {
    for (key, seen) in Lists::of(history)?.0 {
        let held = |position: usize| cut.lists.get(key)?.get(position).copied();
        if let Some((at, mark)) = seen.iter().find(|&(&at, &mark)| held(at).is_some_and(|held| held != mark))
        {
            return Concern::Backup
                .broken(format!("{key} had {mark} at position {at}, and the backup has another"));
        }
    }
    let marks: FxHashSet<Mark> = cut.lists.values().flatten().copied().collect();
    let mut tasks: Vec<&Task> = history.tasks.iter().collect();
    tasks.sort_by_key(|task| task.turn);
    let mut earlier: Option<(&Task, &Key)> = None;
    for task in tasks {
        let session = |task: &Task| task.turn.map(|turn| turn.session);
        earlier.take_if(|(other, _)| session(other).is_none() || session(other) != session(task));
        let is_held = marks.contains(&task.mark);
        let lacking = what_is_lacking(task, is_held, cut);
        if let Some(key) = lacking
            && task.outcome().is_some_and(|heard| heard.at < cut.began)
        {
            return Concern::Backup
                .broken(format!("{task} was over before the backup began, which has an older {key}"));
        }
        earlier = lacking.map(|key| (task, key)).or(earlier);
        let missed =
            |read: &crate::Read| cut.lists.get(&read.key).is_some_and(|list| read.end() < list.len());
        if let Some((other, key)) = earlier.filter(|_| is_held || task.reads().iter().any(missed)) {
            return Concern::Backup
                .broken(format!("{task} is before the cut, but its {key} is older than {other} left it"));
        }
    }
    Ok(())
}

/// A list that is shorter in the backup than the task found or left it.
fn what_is_lacking<'a>(task: &'a Task, is_held: bool, cut: &Cut) -> Option<&'a Key> {
    let appends = match task.own_reply() {
        Some(reply) => &reply.appends[..],
        None if is_held => &task.intends,
        None => &[],
    };
    let saw_more =
        task.reads().iter().find(|read| cut.lists.get(&read.key).is_some_and(|it| read.end() > it.len()));
    let is_unwritten = |key: &&Key| cut.lists.get(*key).is_some_and(|list| !list.contains(&task.mark));
    saw_more.map(|read| &read.key).or_else(|| appends.iter().find(is_unwritten))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Answer, Heard, Read, Reply, Turn};

    /// Task 1 appends to `a` and `b`. Task 2 reads `a`, and appends to `c`. Task 3 follows it, and appends to `d`.
    fn fits(began: Micros, held: [&[Mark]; 4]) -> bool {
        let task = |mark: Mark, session, seen: &[&str], appends: &[&str]| {
            let read = |key: &str, marks| Read { key: key.into(), skipped: 0, marks };
            let reads =
                seen.iter().map(|key| read(key, vec![1])).chain(appends.iter().map(|key| read(key, vec![])));
            let reply = Reply {
                mark,
                reads: reads.collect(),
                appends: appends.iter().map(|&it| it.into()).collect(),
            };
            let heard = vec![Heard { at: 10 * mark, node: 1, answer: Answer::Committed(reply) }];
            Task { mark, turn: Some(Turn { session, seq: mark }), heard, ..Task::default() }
        };
        let tasks = vec![task(1, 1, &[], &["a", "b"]), task(2, 2, &["a"], &["c"]), task(3, 2, &[], &["d"])];
        let lists = ["a", "b", "c", "d"].map(Key::from).into_iter().zip(held.map(Vec::from)).collect();
        check(&History { tasks, ..History::default() }, &Cut { began, lists }).is_ok()
    }

    #[test]
    fn every_prefix_is_a_cut() {
        assert!(
            fits(0, [&[], &[], &[], &[]])
                && fits(15, [&[1], &[1], &[], &[]])
                && fits(99, [&[1], &[1], &[2], &[3]])
        );
    }

    #[test]
    fn half_a_task_is_caught() {
        assert!(!fits(0, [&[1], &[], &[], &[]]));
    }

    #[test]
    fn a_task_without_what_it_read_is_caught() {
        assert!(!fits(0, [&[], &[], &[2], &[]]));
    }

    #[test]
    fn a_task_without_the_one_before_it_in_its_session_is_caught() {
        assert!(!fits(0, [&[1], &[1], &[], &[3]]));
    }

    #[test]
    fn a_backup_that_lacks_what_was_acknowledged_before_it_began_is_caught() {
        assert!(!fits(25, [&[1], &[1], &[], &[]]));
    }
}

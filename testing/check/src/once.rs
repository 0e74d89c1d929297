//! Promise 3: a task commits at most once, by sequence number and by the caller's id, and every repeat gets
//! the first answer.

use rustc_hash::FxHashMap;

use crate::lists::sightings;
use crate::{Anomaly, Answer, Concern, History, Key, Mark, Reply, Task};

pub fn check(history: &History) -> Result<(), Anomaly> {
    answers_never_change(history)?;
    no_mark_is_appended_twice(history)?;
    ids_commit_once(history)
}

fn answers_never_change(history: &History) -> Result<(), Anomaly> {
    for task in &history.tasks {
        let mut answers = task.heard.iter().map(|heard| &heard.answer).filter(|&a| *a != Answer::Busy);
        if let Some(first) = answers.next()
            && let Some(other) = answers.find(|&answer| answer != first)
        {
            return Concern::AtMostOnce.broken(format!("{task} was answered {first:?}, and then {other:?}"));
        }
    }
    Ok(())
}

fn no_mark_is_appended_twice(history: &History) -> Result<(), Anomaly> {
    let mut positions: FxHashMap<(&Key, Mark), usize> = FxHashMap::default();
    for read in history.tasks.iter().flat_map(Task::reads) {
        for (position, &mark) in (read.skipped..).zip(&read.marks) {
            let other = *positions.entry((&read.key, mark)).or_insert(position);
            if other != position {
                let key = &read.key;
                return Concern::AtMostOnce
                    .broken(format!("task {mark} is in {key} at both {other} and {position}"));
            }
        }
    }
    Ok(())
}

fn ids_commit_once(history: &History) -> Result<(), Anomaly> {
    let seen = sightings(history);
    let by_mark: FxHashMap<Mark, &Task> = history.tasks.iter().map(|task| (task.mark, task)).collect();
    let mut winners: FxHashMap<&str, Mark> = FxHashMap::default();
    let mut replies: FxHashMap<&str, &Reply> = FxHashMap::default();
    for task in &history.tasks {
        let reply = match task.outcome().map(|heard| &heard.answer) {
            Some(Answer::Committed(reply)) => Some(reply),
            _ => None,
        };
        if let Some(reply) = reply.filter(|reply| reply.mark != task.mark) {
            let first = by_mark.get(&reply.mark).filter(|first| first.id.is_some() && first.id == task.id);
            let Some(first) = first else {
                return Concern::AtMostOnce.broken(format!("{task} got the reply of task {}", reply.mark));
            };
            if first.outcome().is_some() && first.own_reply().is_none() {
                return Concern::AtMostOnce
                    .broken(format!("{task} got the reply of {first}, which did not commit"));
            }
        }
        let Some(id) = &task.id else { continue };
        let visible = seen.contains_key(&task.mark).then_some(task.mark);
        for mark in reply.map(|reply| reply.mark).into_iter().chain(visible) {
            let winner = *winners.entry(id).or_insert(mark);
            if winner != mark {
                return Concern::AtMostOnce
                    .broken(format!("id {id} committed as task {winner} and as {mark}"));
            }
        }
        if let Some(reply) = reply
            && *replies.entry(id).or_insert(reply) != reply
        {
            return Concern::AtMostOnce.broken(format!("id {id} got two different replies, one in {task}"));
        }
    }
    Ok(())
}

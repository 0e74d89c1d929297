//! A watcher sees only committed states, at most one a tick, never going backwards, and in the end the latest.
//!
//! A list only grows, so its length says how new a state is, and its last marks say whether it is the true one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::lists::Lists;
use crate::{Anomaly, Concern, History, Key, Micros, Read};

/// One `watch` on one connection, and what came of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub key: Key,
    /// When it was about to be sent.
    pub sent: Micros,
    pub sights: Vec<Sight>,
}

/// One `changed`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sight {
    pub node: u16,
    /// When it left the node.
    pub left: Micros,
    /// When the client had it.
    pub at: Micros,
    pub read: Read,
}

/// The history need not be finished.
pub fn check(history: &History, watches: &[Watch], tick: Micros) -> Result<(), Anomaly> {
    let (mut lists, known) = (Lists::of(history)?.0, lengths_known(history, watches));
    let began: BTreeMap<_, _> = history.tasks.iter().map(|task| (task.mark, task.began())).collect();
    for Watch { key, sent, sights } in watches {
        let broken = |sight: &Sight, how: String| {
            let (length, at) = (sight.read.end(), sight.at);
            Concern::Watching
                .broken(format!("the watch of {key} from {sent} µs saw it {length} long at {at} µs, {how}"))
        };
        let before = known.get(key).into_iter().flatten().filter(|(at, _)| at < sent);
        let mut least = before.map(|&(_, length)| length).max().unwrap_or(0);
        for (number, sight) in sights.iter().enumerate() {
            if sight.read.end() < least {
                return broken(sight, format!("but it was known to be {least} long"));
            }
            least = sight.read.end();
            if let Some(last) = sights[..number].last().filter(|last| sight.left - last.left < tick) {
                return broken(sight, format!("only {} µs after the last time", sight.left - last.left));
            }
            // A task that is lost is sent again, and often lands in the same place, so the lists alone say little.
            let newest = sight.read.marks.last().and_then(|mark| began.get(mark)).copied().unwrap_or(0);
            let mut splits = history.splits.iter().filter(|split| split.minority.contains(&sight.node));
            if let Some(split) = splits.find(|split| split.from < newest && sight.at < split.until) {
                return broken(sight, format!("with a task that cannot have committed during {split:?}"));
            }
            for (position, &mark) in (sight.read.skipped..).zip(&sight.read.marks) {
                let other = *lists.entry(key).or_default().entry(position).or_insert(mark);
                if other != mark {
                    return broken(
                        sight,
                        format!("with {mark} at position {position}, where others have {other}"),
                    );
                }
            }
        }
    }
    Ok(())
}

/// For a history that ends by reading each list whole: nobody saw more than has lasted.
pub fn check_lasting(history: &History, watches: &[Watch]) -> Result<(), Anomaly> {
    for Watch { key, sent, sights } in watches {
        let (seen, lasted) = (sights.last().map_or(0, |sight| sight.read.end()), length(history, key));
        if seen > lasted {
            return Concern::Watching.broken(format!(
                "the watch of {key} from {sent} µs saw it {seen} long, but it ended {lasted} long"
            ));
        }
    }
    Ok(())
}

/// A watch that is still on must in time have seen all that any task has.
pub fn check_latest(history: &History, Watch { key, sent, sights }: &Watch) -> Result<(), Anomaly> {
    let (seen, known) = (sights.last().map(|sight| sight.read.end()), length(history, key));
    if seen < Some(known) {
        return Concern::Watching
            .broken(format!("the watch of {key} from {sent} µs is at {seen:?} of {known}"));
    }
    Ok(())
}

fn length(history: &History, key: &Key) -> usize {
    lengths_answered(history)
        .filter(|(other, ..)| *other == key)
        .map(|(.., length)| length)
        .max()
        .unwrap_or(0)
}

/// Each length that a task's answer has shown, with when.
fn lengths_answered(history: &History) -> impl Iterator<Item = (&Key, Micros, usize)> {
    let answered = history.tasks.iter().filter_map(|task| Some((task, task.outcome()?.at)));
    answered.flat_map(|(task, at)| {
        task.reads().iter().map(move |read| {
            let appended = task.own_reply().is_some_and(|reply| reply.appends.contains(&read.key));
            (&read.key, at, read.end() + usize::from(appended))
        })
    })
}

/// For each list, each length that anybody has been shown, with when.
fn lengths_known<'a>(history: &'a History, watches: &'a [Watch]) -> BTreeMap<&'a Key, Vec<(Micros, usize)>> {
    let sights = watches.iter().flat_map(|watch| &watch.sights);
    let mut known: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (key, at, length) in
        lengths_answered(history).chain(sights.map(|it| (&it.read.key, it.at, it.read.end())))
    {
        known.entry(key).or_default().push((at, length));
    }
    known
}

//! How long it took from a task's time until its effect had reached each of those who watch.
//!
//! A change has reached a watcher once it has been shown that `rev` or a later one. Each pair of a change and a
//! watcher counts once, so one hit on a boss counts as often as the boss has watchers.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::Serialize;

use super::tally::Spread;
use super::timing::{FOREVER_MS, Percentiles};
use crate::history::History;
use crate::object::{Kind, Object};
use crate::play::{Pushes, Watch};

const LIMIT_US: u64 = 100_000;

#[derive(Debug, Serialize)]
pub struct Reach {
    /// Whether 99% of the changes to ships, and 99% of those to the boss, came within 100 ms.
    pub within_100_ms: bool,
    pub watches: usize,
    /// How many values all watchers together were sent, in the timed part.
    pub values_per_s: f64,
    pub ships: Delays,
    pub boss: Delays,
    pub messages: Delays,
    pub messages_missed: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Delays {
    pub pairs: u64,
    pub over_100_ms: u64,
    /// Not seen by the time that the watcher left. They count as slower than any limit.
    pub unseen: u64,
    #[serde(flatten)]
    pub delay: Percentiles,
}

#[derive(Default)]
struct Tally(Delays, Spread);

impl Tally {
    fn add(&mut self, due_us: u64, seen_us: Option<u64>) {
        let delay_us = seen_us.map_or(FOREVER_MS as u64 * 1000, |at_us| at_us.saturating_sub(due_us));
        self.0.pairs += 1;
        self.0.over_100_ms += u64::from(delay_us > LIMIT_US);
        self.0.unseen += u64::from(seen_us.is_none());
        self.1.add(delay_us);
    }

    fn finish(self) -> Delays {
        Delays { delay: self.1.finish(), ..self.0 }
    }
}

impl Reach {
    /// `None` if nobody watched.
    pub fn of(history: &History, pushes: &Pushes, timed_us: Range<u64>) -> Option<Reach> {
        pushes.watches.first()?;
        let changes = changes(history, &pushes.watches, &timed_us);
        let (mut ships, mut boss, mut messages) = <(Tally, Tally, Tally)>::default();
        for Watch { object, sights, .. } in &pushes.watches {
            let tally = if object.kind == Kind::Boss { &mut boss } else { &mut ships };
            let mut sights = sights.iter().peekable();
            for &(rev, due_us) in &changes[object] {
                while sights.next_if(|&&(shown, _)| shown < rev).is_some() {}
                tally.add(due_us, sights.peek().map(|&&(_, at_us)| at_us));
            }
        }
        let timed = pushes.messages.iter().filter(|(due_us, _)| timed_us.contains(due_us));
        timed.for_each(|&(due_us, at_us)| messages.add(due_us, Some(at_us)));
        let values = pushes.watches.iter().flat_map(|it| &it.sights).filter(|(_, at)| timed_us.contains(at));
        Some(Reach {
            within_100_ms: [&ships.0, &boss.0].iter().all(|it| it.over_100_ms * 100 <= it.pairs),
            watches: pushes.watches.len(),
            values_per_s: values.count() as f64 * 1e6 / (timed_us.end - timed_us.start) as f64,
            ships: ships.finish(),
            boss: boss.finish(),
            messages: messages.finish(),
            messages_missed: pushes.missed,
        })
    }
}

/// For each watched object, each `rev` that a timed task gave it, in order, with when that task was due.
fn changes(
    history: &History,
    watches: &[Watch],
    timed_us: &Range<u64>,
) -> FxHashMap<Object, Vec<(u64, u64)>> {
    let mut changes: FxHashMap<_, _> = watches.iter().map(|watch| (watch.object, Vec::new())).collect();
    for (_, record) in history.iter().filter(|(_, record)| timed_us.contains(&record.due_us)) {
        let seen = record.reply().map_or(&[][..], |reply| &reply.seen);
        for &(object, rev) in seen.iter().filter(|(it, _)| record.task.wrote(record.player, *it, seen.len()))
        {
            changes.entry(object).and_modify(|revs| revs.push((rev + 1, record.due_us)));
        }
    }
    changes.values_mut().for_each(|revs| revs.sort_unstable());
    changes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Fate, Record};
    use crate::reply::Reply;
    use crate::task::Task;

    #[test]
    fn a_skipped_change_arrives_with_the_next_value_and_an_unseen_one_never() {
        let object = Kind::Boss.at(0);
        let hit = |rev: u64| Record {
            player: 0,
            seq: rev,
            task: Task::HitBoss { boss: 0 },
            storm: false,
            due_us: rev * 60_000,
            sent_us: 0,
            answered_us: 0,
            refused: false,
            fate: Fate::Committed(Reply { seen: [(object, rev)].into_iter().collect(), ..Reply::default() }),
        };
        let watch = Watch { player: 1, object, sights: vec![(0, 0), (2, 110_000)] };
        let pushes = Pushes { watches: vec![watch], ..Pushes::default() };
        let reach = Reach::of(&[hit(0), hit(1), hit(2)].iter().collect(), &pushes, 0..1_000_000).unwrap();
        assert_eq!((reach.boss.pairs, reach.boss.over_100_ms, reach.boss.unseen), (3, 2, 1));
        assert!(!reach.within_100_ms);
    }
}

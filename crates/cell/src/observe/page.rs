//! What a replica has seen of tasks and objects, for operators. It is a hint, and no decision depends on it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::Key;

use crate::{CellId, Stuck};

/// A stretch of one replica's diary, or of many that have been merged. Each list has its leaders first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// Tasks that have finished, by name.
    pub tasks: BTreeMap<SmolStr, TaskCounts>,
    /// The time that they cover, once the pages of several moments have been merged.
    pub span_s: u64,
    /// One for each name.
    pub longest_runs: Vec<Tale>,
    pub slowest: Vec<Tale>,
    pub most_retried: Vec<Tale>,
    pub hottest: Vec<HotObject>,
    pub most_moved: Vec<MovedObject>,
    /// The heaviest objects that were given to another cell for good.
    pub gifts: Vec<Gift>,
    pub stuck: Vec<Stuck>,
    /// For the objects above that are parts of a collection, its key.
    pub collections: BTreeMap<Key, Key>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskCounts {
    pub committed: u64,
    pub rejected: u64,
    /// Attempts that were abandoned, because an object was elsewhere or on disk.
    pub retries: u64,
    /// Tasks that had such an attempt, and the sum of their [`Tale::took_us`].
    pub waits: u64,
    pub wait_us: u64,
    /// The time of all their handlers' attempts. Like the next, it is reckoned from a sample if they are many.
    pub run_ns: u64,
    /// The sum of all their times before the last attempt began.
    pub delay_us: u64,
}

/// How one task fared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tale {
    pub task: SmolStr,
    pub caller: SmolStr,
    /// Its session or timer.
    pub anchor: Key,
    /// Where and when it finished.
    pub cell: CellId,
    pub at_ms: u64,
    /// From when its request reached a gateway, or its timer was due, until it had run. Two nodes' clocks go into it.
    pub took_us: u64,
    /// The part of that in which its handler ran for the last time.
    pub ran_us: u64,
    /// What took most of the time: `its handler`, `behind` and another task's name, [`Tale::OBJECTS`], or `a queue`.
    pub why: SmolStr,
    pub retries: u8,
    pub travels: u8,
    /// The last few objects that it lacked. The one that came last is last.
    pub waited_for: SmallVec<[Key; 3]>,
    /// The code of its rejection.
    pub rejected: Option<SmolStr>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotObject {
    pub key: Key,
    pub owner: CellId,
    pub uses_per_s: f32,
    /// How many cells have a copy. Their reads are not among its uses.
    pub copies: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedObject {
    pub key: Key,
    pub loans: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gift {
    pub key: Key,
    pub from: CellId,
    pub to: CellId,
    pub at_ms: u64,
    pub weight: f32,
}

impl Tale {
    /// Those that it waited for.
    pub const OBJECTS: &str = "objects";
}

impl TaskCounts {
    pub fn add(&mut self, other: &TaskCounts) {
        self.committed = self.committed.saturating_add(other.committed);
        self.rejected = self.rejected.saturating_add(other.rejected);
        self.retries = self.retries.saturating_add(other.retries);
        self.waits = self.waits.saturating_add(other.waits);
        self.wait_us = self.wait_us.saturating_add(other.wait_us);
        self.run_ns = self.run_ns.saturating_add(other.run_ns);
        self.delay_us = self.delay_us.saturating_add(other.delay_us);
    }
}

impl Page {
    /// The length of each list.
    pub const TOP: usize = 12;
    /// How many of a list's tasks may have one name, so that the commonest does not crowd out the rest.
    const TALES_PER_NAME: usize = 3;
    /// How many names of tasks are told apart.
    pub const MAX_NAMES: usize = 256;
    /// Stands for the names beyond those, and for those that the game does not have, which players can make up.
    pub const OTHER: &str = "(other)";

    pub fn merge(&mut self, other: &Page) {
        for (name, counts) in &other.tasks {
            let has_room = self.tasks.len() < Page::MAX_NAMES || self.tasks.contains_key(name);
            self.tasks
                .entry(if has_room { name.clone() } else { Page::OTHER.into() })
                .or_default()
                .add(counts);
        }
        self.span_s = self.span_s.max(other.span_s);
        self.longest_runs.extend_from_slice(&other.longest_runs);
        self.slowest.extend_from_slice(&other.slowest);
        self.most_retried.extend_from_slice(&other.most_retried);
        self.hottest.extend_from_slice(&other.hottest);
        self.most_moved.extend_from_slice(&other.most_moved);
        self.gifts.extend_from_slice(&other.gifts);
        self.stuck.extend_from_slice(&other.stuck);
        self.collections.extend(other.collections.clone());
        self.trim();
        self.trim_collections();
    }

    /// Those that its lists name.
    pub(crate) fn objects(&self) -> impl Iterator<Item = &Key> {
        let waited_for = self.slowest.iter().chain(&self.most_retried).flat_map(|tale| &tale.waited_for);
        let hot = self.hottest.iter().map(|it| &it.key);
        hot.chain(self.most_moved.iter().map(|it| &it.key))
            .chain(self.gifts.iter().map(|it| &it.key))
            .chain(waited_for)
    }

    pub(crate) fn trim_collections(&mut self) {
        let mut all = std::mem::take(&mut self.collections);
        self.collections = self.objects().filter_map(|key| all.remove_entry(key)).collect();
    }

    /// Puts each list in order, with an object or a session at most once, and cuts it to length.
    pub(crate) fn trim(&mut self) {
        self.longest_runs.sort_by_key(|tale| Reverse(tale.ran_us));
        keep_first(&mut self.longest_runs, |kept, tale| kept.iter().all(|other| other.task != tale.task));
        self.slowest.sort_by_key(|tale| Reverse(tale.took_us));
        self.most_retried.sort_by_key(|tale| Reverse((tale.retries, tale.took_us)));
        let is_news = |kept: &[Tale], tale: &Tale| {
            let namesakes = kept.iter().filter(|other| other.task == tale.task).count();
            namesakes < Page::TALES_PER_NAME && kept.iter().all(|other| other.anchor != tale.anchor)
        };
        keep_first(&mut self.slowest, is_news);
        keep_first(&mut self.most_retried, is_news);

        self.hottest.sort_by(|a, b| b.uses_per_s.total_cmp(&a.uses_per_s));
        keep_first(&mut self.hottest, |kept, object| kept.iter().all(|other| other.key != object.key));
        self.gifts.sort_by(|a, b| b.weight.total_cmp(&a.weight));
        keep_first(&mut self.gifts, |kept, gift| kept.iter().all(|other| other.key != gift.key));

        self.stuck.sort_by_key(|stuck| (stuck.due_ms, Reverse(stuck.tried_ms)));
        keep_first(&mut self.stuck, |kept, stuck| kept.iter().all(|other| other.anchor != stuck.anchor));

        self.most_moved.sort_by(|a, b| a.key.cmp(&b.key));
        self.most_moved.dedup_by(|later, first| {
            first.loans = first.loans.saturating_add(if later.key == first.key { later.loans } else { 0 });
            later.key == first.key
        });
        self.most_moved.sort_by_key(|object| Reverse(object.loans));
        self.most_moved.truncate(Page::TOP);
    }
}

/// Keeps the first [`Page::TOP`] that add something to those before them.
fn keep_first<T>(list: &mut Vec<T>, is_news: impl Fn(&[T], &T) -> bool) {
    for item in std::mem::take(list) {
        if list.len() < Page::TOP && is_news(list, &item) {
            list.push(item);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moved(objects: impl IntoIterator<Item = (u64, u64)>) -> Page {
        let object =
            |(name, loans): (u64, u64)| MovedObject { key: Key::new("ship", &name.to_string()), loans };
        Page { most_moved: objects.into_iter().map(object).collect(), ..Page::default() }
    }

    #[test]
    fn an_objects_loans_are_summed_over_the_cells_that_lent_it() {
        let mut page = moved([(1, 5), (2, 4)]);
        page.merge(&moved([(2, 3), (3, 1)]));
        assert_eq!(page, moved([(2, 7), (1, 5), (3, 1)]));
    }

    #[test]
    fn merging_never_outgrows_the_limits_and_loses_no_count() {
        let mut page = Page::default();
        for n in 0..1000 {
            let tasks = [(n.to_string().into(), TaskCounts { committed: 1, ..TaskCounts::default() })].into();
            page.merge(&Page { tasks, ..moved([(n, n)]) });
        }
        assert_eq!(page.most_moved, moved((988..1000).rev().map(|n| (n, n))).most_moved);
        assert_eq!(page.tasks.len(), Page::MAX_NAMES + 1);
        assert_eq!(page.tasks.values().map(|counts| counts.committed).sum::<u64>(), 1000);
    }
}

//! What a replica's leaders note for operators, until the driver turns the [`Page`].
//!
//! A finished task costs one lookup of its name, a few additions and two comparisons, and allocates nothing. The
//! rest is read once a page from what placement keeps anyway. If nobody turns the page, nothing grows.

use indexmap::IndexSet;
use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::host::{Rejection, Salted, SaltedMap};
use unzoned_api::{Key, code};

use crate::page::{Gift, HotObject, MovedObject, Page, Tale, TaskCounts};
use crate::wire::errand::Need;
use crate::{CellId, Config, Now};

/// Placement knows the objects that are heavy. The first this many uses of a page find those that are only
/// the hottest of a quiet cell.
const SAMPLED_USES: usize = 128;

/// What a task has been through so far.
#[derive(Clone, Debug, Default)]
pub(crate) struct Story {
    pub retries: u8,
    travels: u8,
    waited_for: SmallVec<[Key; 3]>,
}

impl Story {
    pub fn of_visitor(retries: u8, travels: u8, drawn_by: &Key) -> Story {
        Story { retries, travels, waited_for: SmallVec::from_elem(drawn_by.clone(), 1) }
    }

    pub fn last_wait(&self) -> &str {
        self.waited_for.last().map_or("an object", Key::as_str)
    }

    pub fn note_wait(&mut self, key: &Key) {
        self.waited_for.retain(|known| known != key);
        if self.waited_for.len() == self.waited_for.inline_size() {
            self.waited_for.remove(0);
        }
        self.waited_for.push(key.clone());
    }
}

/// Which task a note is about.
pub(crate) struct Heading<'a> {
    pub name: &'a str,
    /// The game has no such task, so the name is whatever its sender liked.
    pub is_made_up: bool,
    pub caller: &'a str,
    pub anchor: &'a Key,
    pub born_us: u64,
}

#[derive(Debug)]
pub(crate) struct Diary {
    is_kept: bool,
    here: CellId,
    /// A name stays from page to page.
    names: SaltedMap<SmolStr, Column>,
    other: Column,
    sampled: Vec<Key>,
    page: Page,
}

/// One name's part of the page.
#[derive(Debug, Default)]
struct Column {
    counts: TaskCounts,
    slowest: Option<Tale>,
    most_retried: Option<Tale>,
}

impl Diary {
    pub fn new(here: CellId, config: &Config) -> Diary {
        let (names, other, sampled, page) = Default::default();
        Diary { is_kept: config.keeps_diary, here, names, other, sampled, page }
    }

    /// A task has finished, having used `touched`. That is empty if its handler never ran.
    pub fn note_task(
        &mut self,
        now: Now,
        task: Heading,
        story: &Story,
        touched: &[Need],
        rejection: Option<&Rejection>,
    ) {
        if !self.is_kept {
            return;
        }
        if self.sampled.len() < SAMPLED_USES {
            let used = touched.iter().map(|need| &need.key).filter(|key| !key.is_internal());
            self.sampled.extend(used.take(SAMPLED_USES).cloned());
        }
        let name = if task.name.is_empty() { "(new world)" } else { task.name };
        let has_run = !touched.is_empty() || rejection.is_some_and(|why| why.code == code::UNSETTLED);
        let has_room = self.names.len() < Page::MAX_NAMES;
        let (name, column) = match self.names.get_mut(name) {
            Some(column) => (name, column),
            None if has_room && has_run && !task.is_made_up => {
                (name, self.names.entry(name.into()).or_default())
            }
            None => (Page::OTHER, &mut self.other),
        };

        let Story { retries, travels, waited_for } = story;
        let took_us = now.wall_us.saturating_sub(task.born_us);
        let tale = || Tale {
            task: name.into(),
            caller: task.caller.into(),
            anchor: task.anchor.clone(),
            cell: self.here,
            at_ms: now.wall_ms(),
            took_us,
            retries: *retries,
            travels: *travels,
            waited_for: waited_for.clone(),
            rejected: rejection.map(|why| why.code.clone()),
        };
        let Column { counts, slowest, most_retried } = column;
        *if rejection.is_none() { &mut counts.committed } else { &mut counts.rejected } += 1;
        if slowest.as_ref().is_none_or(|most| took_us > most.took_us) {
            *slowest = Some(tale());
        }
        if *retries > 0 {
            counts.add(&TaskCounts {
                retries: (*retries).into(),
                waits: 1,
                wait_us: took_us,
                ..Default::default()
            });
            if most_retried.as_ref().is_none_or(|most| *retries > most.retries) {
                *most_retried = Some(tale());
            }
        }
    }

    /// So many tasks have committed that were not noted one by one.
    pub fn count_committed(&mut self, name: &str, count: u64) {
        if self.is_kept && count > 0 {
            if !self.names.contains_key(name) && self.names.len() < Page::MAX_NAMES {
                self.names.insert(name.into(), Column::default());
            }
            self.names.get_mut(name).unwrap_or(&mut self.other).counts.committed += count;
        }
    }

    /// An object is leaving for good.
    pub fn note_gift(&mut self, now: Now, key: &Key, to: CellId, weight: impl FnOnce() -> f32) {
        if self.is_kept && !key.is_internal() {
            let gift = Gift { key: key.clone(), from: self.here, to, at_ms: now.wall_ms(), weight: weight() };
            self.page.gifts.push(gift);
            if self.page.gifts.len() >= 4 * Page::TOP {
                self.page.trim();
            }
        }
    }

    /// How often each object has been lent since the last call.
    pub fn note_loans(&mut self, loans: &SaltedMap<Key, u32>) {
        if self.is_kept {
            let most = greatest(loans.iter().map(|(key, &loans)| (key, loans as f32)));
            let moved = |(key, loans): (&Key, f32)| MovedObject { key: key.clone(), loans: loans as u64 };
            self.page.most_moved.extend(most.into_iter().map(moved));
            self.page.trim();
        }
    }

    /// Notes which of the leader's objects are the hottest now. `look` gives the uses a second and the copies of
    /// one that the cell owns.
    pub fn note_heat(&mut self, heavy: &IndexSet<Key, Salted>, look: impl Fn(&Key) -> Option<(f32, usize)>) {
        if !self.is_kept {
            return;
        }
        self.sampled.sort_unstable();
        self.sampled.dedup();
        let candidates = heavy.iter().chain(self.sampled.iter().filter(|&key| !heavy.contains(key)));
        let uses = candidates.filter_map(|key| Some((key, look(key)?.0)));
        self.page.hottest.extend(greatest(uses).into_iter().map(|(key, uses_per_s)| HotObject {
            key: key.clone(),
            owner: self.here,
            uses_per_s,
            copies: look(key).map_or(0, |(_, copies)| copies),
        }));
    }

    pub fn turn_page(&mut self) -> Page {
        let mut page = std::mem::take(&mut self.page);
        let other = SmolStr::new_static(Page::OTHER);
        for (name, column) in self.names.iter_mut().chain([(&other, &mut self.other)]) {
            let Column { counts, slowest, most_retried } = std::mem::take(column);
            page.tasks.extend((slowest.is_some() || counts.committed > 0).then(|| (name.clone(), counts)));
            page.slowest.extend(slowest);
            page.most_retried.extend(most_retried);
        }
        self.sampled.clear();
        page.trim();
        page
    }
}

/// The [`Page::TOP`] greatest, in one pass.
fn greatest<'a>(all: impl Iterator<Item = (&'a Key, f32)>) -> Vec<(&'a Key, f32)> {
    let mut top: Vec<(&Key, f32)> = Vec::new();
    for (key, score) in all {
        if top.get(Page::TOP - 1).is_none_or(|&(_, least)| score > least) {
            top.truncate(Page::TOP - 1);
            top.insert(top.partition_point(|&(_, other)| other >= score), (key, score));
        }
    }
    top
}

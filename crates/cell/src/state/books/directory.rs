//! A home's record of who owns the keys of its slots. It is kept by slot, so that a slot can come or go as a whole.
//!
//! It also knows which titles have been sent ahead of a handover. One that changes counts as unsent again.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;

use super::table::Lookup;
use super::{Stamp, Table};
use crate::CellId;

/// Who owns a key, and since which keep.
pub(crate) type Title = (CellId, Stamp);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Directory(BTreeMap<u32, Page>);

/// One slot's titles. Their order is the same in every replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Page {
    titles: Table<Title>,
    /// The first so many have been sent.
    sent: usize,
}

impl Directory {
    pub fn get(&self, key: &Key) -> Option<Title> {
        self.0.get(&key.slot().0)?.titles.get(key).copied()
    }

    #[inline]
    pub(super) fn begin_lookup(&self, key: &Key) -> Option<Lookup<'_, Title>> {
        self.0.get(&key.slot().0)?.titles.begin_lookup(key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.0.values().flat_map(|page| page.titles.keys())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn set(&mut self, key: Key, title: Title) {
        let page = self.0.entry(key.slot().0).or_default();
        let at = page.titles.insert(key, title);
        if at < page.sent {
            page.sent -= 1;
            page.titles.swap(at, page.sent);
        }
    }

    pub(super) fn remove(&mut self, key: &Key) {
        let Some(page) = self.0.get_mut(&key.slot().0) else { return };
        assert_eq!(page.sent, 0, "a title that has been sent cannot be taken back");
        page.titles.swap_remove(key);
        if page.titles.is_empty() {
            self.0.remove(&key.slot().0);
        }
    }

    pub fn unsent(&self, slots: Range<u32>) -> usize {
        self.0.range(slots).map(|(_, page)| page.titles.len() - page.sent).sum()
    }

    /// Up to `count` of the unsent titles, which then count as sent.
    pub(super) fn send(&mut self, slots: Range<u32>, count: usize) -> Vec<(Key, Title)> {
        let mut titles = Vec::new();
        for (_, page) in self.0.range_mut(slots) {
            let next = page.titles.iter_from(page.sent).take(count - titles.len());
            page.sent += next.len();
            titles.extend(next.cloned());
        }
        titles
    }

    pub(super) fn unsend(&mut self, slots: Range<u32>) {
        self.0.range_mut(slots).for_each(|(_, page)| page.sent = 0);
    }

    pub(super) fn take_slots(&mut self, slots: Range<u32>) -> Directory {
        let mut taken = self.0.split_off(&slots.start);
        self.0.append(&mut taken.split_off(&slots.end));
        Directory(taken)
    }

    pub(super) fn add_slots(&mut self, other: Directory) {
        self.0.extend(other.0);
    }

    #[cfg(test)]
    pub(super) fn largest_part(&self) -> usize {
        self.0.values().map(|page| page.titles.largest_part()).max().unwrap_or(0)
    }
}

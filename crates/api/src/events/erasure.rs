//! Removing the events of an account that is being erased: those that its tasks emitted, and those with its name as key.
//!
//! The account lists the other keys in whose outboxes it may have events. An event only goes from an outbox to a part, so
//! a search of those outboxes and then of all parts misses none.

use serde::{Deserialize, Serialize};

use super::outbox::outbox_of;
use super::parts::{Record, part_of};
use super::{PARTS, mark_of};
use crate::collections::{MAX_PAGE_ENTRIES, SortedMap};
use crate::host::is_player;
use crate::{Result, Storable, TimerHandle, Tx};

/// Each may take a leaf, its neighbour and their branches.
const REMOVALS_PER_STEP: usize = 256;

pub(crate) const UNLIST_KEY: &str = "$unlist_key";
/// A key may be another account's name, so it stays on a list only a little longer than its events stay in their outbox.
const LISTED_MS: u64 = 5000;

/// Each with the timer that takes it off the list.
fn keys_of(account: &str) -> SortedMap<String, Option<TimerHandle>> {
    SortedMap::of_kind("@emitted", account)
}

/// How far the search for an account's events has got.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Search {
    /// The key of the outbox that was last searched.
    outbox: String,
    /// The topic and the part that are being searched, once all outboxes have been.
    at: Option<(String, u32)>,
    /// In that part, or else in that outbox.
    after: Option<u64>,
}

/// What a step of a [`Search`] has come to.
#[derive(PartialEq)]
pub(crate) enum Found {
    /// An event of the account's, which was left for its readers.
    Unread,
    MoreToSearch,
    NoMore,
}

impl Tx<'_> {
    /// The caller is about to emit an event with this key. Returns its mark, if the game tracks accounts.
    pub(super) fn track_emitter(&self, key: &str) -> Result<Option<u64>> {
        if !self.handlers.accounts.are_tracked || !is_player(self.caller()) {
            return Ok(None);
        }
        if key != self.caller() && !keys_of(self.caller()).contains_key(self, &key.into())? {
            self.list_key(self.caller(), key.into())?;
        }
        Ok(Some(mark_of(self.caller())))
    }

    fn list_key(&self, account: &str, key: String) -> Result<()> {
        let timer = self.schedule_builtin(UNLIST_KEY, &(account, &key), "", LISTED_MS)?;
        keys_of(account).insert(self, &key, Some(timer)).map(drop)
    }
}

/// The handler of [`UNLIST_KEY`].
pub(crate) fn unlist_key(tx: &mut Tx<'_>, (account, key): (String, String)) -> Result<()> {
    let (page, mark) = (outbox_of(&key).range(..).page(tx, MAX_PAGE_ENTRIES)?, Some(mark_of(&account)));
    if page.next.is_some() || page.entries.iter().any(|(_, (_, (.., emitter)))| *emitter == mark) {
        tx.list_key(&account, key)
    } else {
        keys_of(&account).discard(tx, &key).map(drop)
    }
}

impl Search {
    /// No task of the account may run from now on.
    pub fn begin(tx: &Tx<'_>, account: &str) -> Result<Search> {
        keys_of(account).insert(tx, &account.into(), None).map(|_| Search::default())
    }

    /// Searches one page. Unless it `may_remove` events, it gets no further than the first that it finds.
    pub fn step(&mut self, tx: &Tx<'_>, account: &str, may_remove: bool) -> Result<Found> {
        let (keys, mark) = (keys_of(account), Some(mark_of(account)));
        let is_its = |(key, _, _, emitter): &Record| key == account || *emitter == mark;
        let found;
        if let Some((key, timer)) = keys.range(..).page(tx, 1)?.entries.pop() {
            self.after.take_if(|_| self.outbox != key);
            found = self.search(tx, &outbox_of(&key), |(_, record)| is_its(record), may_remove)?;
            if found == Found::NoMore {
                timer.iter().try_for_each(|timer| tx.cancel(timer).map(drop))?;
                keys.discard(tx, &key)?;
            }
            self.outbox = key;
        } else if let Some((topic, part)) = self.next_part(tx) {
            // Another build may have had other topics.
            self.after.take_if(|_| self.at != Some((topic.into(), part)));
            found = self.search(tx, &part_of(topic, part).1, is_its, may_remove)?;
            self.at = Some((topic.into(), part + u32::from(found == Found::NoMore)));
        } else {
            return Ok(Found::NoMore);
        }
        Ok(if found == Found::NoMore { Found::MoreToSearch } else { found })
    }

    fn next_part(&self, tx: &Tx<'_>) -> Option<(&'static str, u32)> {
        let from = self.at.as_ref().map_or(("", 0), |(topic, part)| (topic, *part));
        let mut all =
            tx.handlers.topics.0.keys().flat_map(|&topic| (0..PARTS).map(move |part| (topic, part)));
        all.find(|&at| at >= from)
    }

    fn search<V: Storable>(
        &mut self,
        tx: &Tx<'_>,
        events: &SortedMap<u64, V>,
        is_its: impl Fn(&V) -> bool,
        may_remove: bool,
    ) -> Result<Found> {
        let page = events.range(..).after(self.after).page(tx, MAX_PAGE_ENTRIES)?;
        let its = Vec::from_iter(page.entries.iter().filter(|(_, it)| is_its(it)).map(|&(place, _)| place));
        if !its.is_empty() && !may_remove {
            return Ok(Found::Unread);
        }
        let (removed, left) = its.split_at(its.len().min(REMOVALS_PER_STEP));
        events.prefetch(tx, removed)?;
        removed.iter().try_for_each(|place| events.discard(tx, place).map(drop))?;
        self.after = if left.is_empty() { page.next } else { removed.last().copied() };
        Ok(if self.after.is_some() { Found::MoreToSearch } else { Found::NoMore })
    }
}

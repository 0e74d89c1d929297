//! Removing the events of an account that is being erased: those that its tasks emitted, and those with its name as key
//! in a topic whose keys are accounts.
//!
//! The account lists the other keys in whose outboxes it may have events. An event only goes from an outbox to a part, so
//! a search of those outboxes and then of all parts misses none.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::outbox::outbox_of;
use super::parts::{Emitter, Record, part_of, stored_topics};
use super::reading::PARTS;
use crate::boundary::is_player;
use crate::collections::{MAX_PAGE_ENTRIES, SortedMap};
use crate::{Result, Storable, TimerHandle, Tx, Unsigned, code, reject};

/// Each may take a leaf, its neighbour and their branches.
const REMOVALS_PER_STEP: usize = 256;

pub(crate) const KEYS_KIND: &str = "@emitted";
pub(crate) const UNLIST_KEY: &str = "$unlist_key";
pub(crate) const RELIST_KEYS: &str = "$relist_keys";
const KEYS_PER_STEP: usize = 128;
/// A key may be another account's name, so it stays on a list only a little longer than its events stay in their outbox.
const LISTED_MS: u64 = 5000;

/// Each with the timer that takes it off the list.
fn keys_of(account: &str) -> SortedMap<String, Option<TimerHandle>> {
    SortedMap::of_kind(KEYS_KIND, account)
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
    Unread {
        topic: String,
    },
    MoreToSearch,
    NoMore,
}

impl Tx<'_> {
    /// The caller is about to emit an event with this key. Returns what the event keeps of it: its name, if it is a player.
    /// A build without tracking lists nothing, but a later one still finds the event in its part.
    pub(super) fn track_emitter(&self, key: &str) -> Result<Option<Emitter>> {
        if self.tracks(self.caller())
            && key != self.caller()
            && !keys_of(self.caller()).contains_key(self, &key.into())?
        {
            self.list_key(self.caller(), key.into())?;
        }
        Ok(Some(Emitter::Named(if is_player(self.caller()) { self.caller().into() } else { String::new() })))
    }

    fn list_key(&self, account: &str, key: String) -> Result<()> {
        let timer = self.schedule_builtin(UNLIST_KEY, &(account, &key), "", LISTED_MS)?;
        keys_of(account).insert(self, &key, Some(timer)).map(drop)
    }
}

/// The handler of [`UNLIST_KEY`].
pub(crate) fn unlist_key(tx: &mut Tx<'_>, (account, key): (String, String)) -> Result<()> {
    let page = outbox_of(&key).range(..).page(tx, MAX_PAGE_ENTRIES)?;
    if page.next.is_some() || page.entries.iter().any(|(_, (_, record))| is_by(record, &account)) {
        tx.list_key(&account, key)
    } else {
        keys_of(&account).discard(tx, &key).map(drop)
    }
}

fn is_by((.., emitter): &Record, account: &str) -> bool {
    emitter.as_ref().is_some_and(|emitter| emitter.is(account))
}

pub(crate) fn mend_keys(tx: &Tx<'_>, account: &str) -> Result<()> {
    tx.schedule_builtin(RELIST_KEYS, &(account, None::<String>), "", 0).map(drop)
}

/// The handler of [`RELIST_KEYS`]. It gives a new timer to each of the account's keys that has lost its own.
pub(crate) fn relist_keys(tx: &mut Tx<'_>, (account, after): (String, Option<String>)) -> Result<()> {
    let page = keys_of(&account).range(..).after(after).page(tx, KEYS_PER_STEP)?;
    for (key, timer) in page.entries {
        if let Some(timer) = timer
            && tx.timer(&timer.0)?.is_none()
        {
            tx.list_key(&account, key)?;
        }
    }
    if page.next.is_some() {
        tx.schedule_builtin(RELIST_KEYS, &(account, page.next), "", 0)?;
    }
    Ok(())
}

impl Search {
    /// No task of the account may run from now on.
    pub fn begin(tx: &Tx<'_>, account: &str) -> Result<Search> {
        keys_of(account).insert(tx, &account.into(), None).map(|_| Search::default())
    }

    /// Searches one page. Unless it `may_remove` events, it gets no further than the first that it finds.
    /// `topics` are searched besides the stored ones, and say whether their keys are accounts.
    pub fn step(
        &mut self,
        tx: &Tx<'_>,
        account: &str,
        topics: &BTreeMap<String, bool>,
        may_remove: bool,
    ) -> Result<Found> {
        let keys = keys_of(account);
        let topic_if_its = |topic: &String, record: &Record| {
            let is_its_key = record.0 == account && topics.get(topic) == Some(&true);
            let is_its = is_its_key || is_by(record, account);
            if !is_its && record.3.is_none() && tx.unsigned()? == Some(Unsigned::Forget) {
                return Err(reject!(
                    code = code::UNFINISHED,
                    "the topic `{topic}` has events of an earlier release that name no account, so the erasure of \
                     {account:?} could miss its own: have all readers read them"
                ));
            }
            Ok(is_its.then(|| topic.clone()))
        };
        let found;
        if let Some((key, timer)) = keys.range(..).page(tx, 1)?.entries.pop() {
            self.after.take_if(|_| self.outbox != key);
            found = self.search(tx, &outbox_of(&key), |(topic, it)| topic_if_its(topic, it), may_remove)?;
            if found == Found::NoMore {
                timer.iter().try_for_each(|timer| tx.delete_timer(timer).map(drop))?;
                keys.discard(tx, &key)?;
            }
            self.outbox = key;
        } else if let Some(at) = self.next_part(tx, topics)? {
            self.after.take_if(|_| self.at.as_ref() != Some(&at));
            let (topic, part) = at;
            found = self.search(tx, &part_of(&topic, part).1, |it| topic_if_its(&topic, it), may_remove)?;
            self.at = Some((topic, part + u32::from(found == Found::NoMore)));
        } else {
            return Ok(Found::NoMore);
        }
        Ok(if found == Found::NoMore { Found::MoreToSearch } else { found })
    }

    fn next_part(&self, tx: &Tx<'_>, topics: &BTreeMap<String, bool>) -> Result<Option<(String, u32)>> {
        let searched = match self.at.clone() {
            Some(at) if at.1 < PARTS => return Ok(Some(at)),
            at => at.map(|(topic, _)| topic),
        };
        let named = topics.keys().find(|&topic| Some(topic) > searched.as_ref()).cloned();
        let stored = stored_topics().range(..).after(searched).page(tx, 1)?.entries.pop();
        Ok(stored.map(|(topic, ())| topic).into_iter().chain(named).min().map(|topic| (topic, 0)))
    }

    fn search<V: Storable>(
        &mut self,
        tx: &Tx<'_>,
        events: &SortedMap<u64, V>,
        topic_if_its: impl Fn(&V) -> Result<Option<String>>,
        may_remove: bool,
    ) -> Result<Found> {
        let page = events.range(..).after(self.after).page(tx, MAX_PAGE_ENTRIES)?;
        let (mut its, mut topics) = (Vec::new(), Vec::new());
        for (place, event) in &page.entries {
            if let Some(topic) = topic_if_its(event)? {
                its.push(*place);
                topics.push(topic);
            }
        }
        if let Some(topic) = topics.pop().filter(|_| !may_remove) {
            return Ok(Found::Unread { topic });
        }
        let (removed, left) = its.split_at(its.len().min(REMOVALS_PER_STEP));
        events.prefetch(tx, removed)?;
        removed.iter().try_for_each(|place| events.discard(tx, place).map(drop))?;
        self.after = if left.is_empty() { page.next } else { removed.last().copied() };
        Ok(if self.after.is_some() { Found::MoreToSearch } else { Found::NoMore })
    }
}

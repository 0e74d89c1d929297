//! One part of a topic: its numbered events, and the deletion of those that all readers have passed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::reading::PARTS;
use crate::collections::SortedMap;
use crate::numbering::Skips;
use crate::{Object, Ref, Result, Tx, WriteGuard};

pub(crate) const PART_KIND: &str = "@topic";
pub(crate) const TRIM: &str = "$trim_events";
const DELETIONS_PER_STEP: usize = 256;

/// An event's key, time and body, and its player, whose name is empty if it has none.
/// Format 8 stored `None` for that, and for every player in a build without tracking.
pub(super) type Record = (String, u64, Bytes, Option<Emitter>);

/// The account whose task emitted an event.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Emitter {
    Named(String),
    /// As format 7 stored it. A name can be chosen so that its hash is the same as another's.
    Hashed(u64),
}

impl Emitter {
    pub fn is(&self, account: &str) -> bool {
        match self {
            Emitter::Named(name) => name == account,
            Emitter::Hashed(hashed) => *hashed == hash(account),
        }
    }

    pub fn hash(&self) -> u64 {
        match self {
            Emitter::Named(name) => hash(name),
            Emitter::Hashed(hashed) => *hashed,
        }
    }
}

/// Of an account or a key. What is stored depends on it, so it never changes.
pub(super) fn hash(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Part {
    pub last: u64,
    pub cursors: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Skips::is_empty")]
    pub skips: Skips,
    /// Those who have read the topic, and have not been retired.
    #[serde(default)]
    pub readers: BTreeSet<String>,
    /// Nobody is given an event up to this number. While any is left, a [`TRIM`] is pending.
    #[serde(default)]
    pub spent: u64,
    /// The topic is among the [`stored_topics`].
    #[serde(default)]
    is_listed: bool,
}

#[diagnostic::do_not_recommend]
impl Object for Part {
    const KIND: &'static str = PART_KIND;
}

/// All that may have events, whichever build declared them.
pub(super) fn stored_topics() -> SortedMap<String, ()> {
    SortedMap::of_kind("@topics", "all")
}

pub(super) fn part_of(topic: &str, part: u32) -> (Ref<Part>, SortedMap<u64, Record>) {
    let name = format!("{part}/{topic}");
    (Ref::named(&name), SortedMap::of_kind("@events", &name))
}

/// The part, ready to be changed. It is made if there is none.
pub(super) fn open<'t>(tx: &'t Tx<'_>, topic: &str, part: u32) -> Result<WriteGuard<'t, Part>> {
    let mut guard = tx.write_or_create(&part_of(topic, part).0)?;
    let stored = &mut *guard;
    stored.skips.enter(&mut stored.last, tx.handlers.start());
    if !std::mem::replace(&mut stored.is_listed, true) && !stored_topics().contains_key(tx, &topic.into())? {
        stored_topics().insert(tx, &topic.into(), ())?;
    }
    Ok(guard)
}

pub(super) fn append(tx: &Tx<'_>, topic: &str, record: Record) -> Result<()> {
    let part = hash(&record.0) as u32 % PARTS;
    let mut stored = open(tx, topic, part)?;
    stored.last += 1;
    part_of(topic, part).1.insert(tx, &stored.last, record).map(drop)
}

impl Part {
    /// Sees to it that the events up to `passed` are deleted.
    pub fn spend(&mut self, tx: &Tx<'_>, topic: &str, part: u32, passed: u64) -> Result<()> {
        if passed <= self.spent {
            return Ok(());
        }
        delete(tx, (topic.into(), part, std::mem::replace(&mut self.spent, passed) + 1, passed))
    }
}

/// A topic and a part, and the first and the last of some numbers there.
type Stretch = (String, u32, u64, u64);

/// The handler of [`TRIM`].
pub(crate) fn trim(tx: &mut Tx<'_>, stretch: Stretch) -> Result<()> {
    delete(tx, stretch)
}

/// Deletes some of the events, and sets a timer for the rest.
fn delete(tx: &Tx<'_>, stretch: Stretch) -> Result<()> {
    let (ref topic, part, first, last) = stretch;
    let events = part_of(topic, part).1;
    let some = events.range(first..=last).page(tx, DELETIONS_PER_STEP)?;
    events.prefetch(tx, some.entries.iter().map(|(number, _)| number))?;
    some.entries.iter().try_for_each(|(number, _)| events.discard(tx, number).map(drop))?;
    if some.next.is_some_and(|deleted| deleted < last) {
        tx.schedule_builtin(TRIM, &stretch, "", 0)?;
    }
    Ok(())
}

/// Format 7 kept no list of topics.
pub(crate) fn mend_part(tx: &Tx<'_>, name: &str) -> Result<()> {
    match name.split_once('/') {
        Some((_, topic)) if tx.exists(Ref::<Part>::named(name))? => {
            stored_topics().insert(tx, &topic.into(), ()).map(drop)
        }
        _ => Ok(()),
    }
}

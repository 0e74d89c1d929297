//! One part of a topic: its numbered events, and its readers' cursors. An event is kept until all have passed it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Batch, Event, PARTS, Read};
use crate::collections::SortedMap;
use crate::numbering::Skips;
use crate::{Object, Ref, Result, Tx, code, reject};

const EVENTS_PER_BATCH: usize = 256;

/// An event's key, time and body, and the mark of its account.
pub(super) type Record = (String, u64, Bytes, Option<u64>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Part {
    last: u64,
    cursors: BTreeMap<String, u64>,
    #[serde(default, skip_serializing_if = "Skips::is_empty")]
    skips: Skips,
}

impl Part {
    fn enter_world(&mut self, tx: &Tx<'_>) -> &mut Part {
        self.skips.enter(&mut self.last, tx.handlers.start());
        self
    }
}

#[diagnostic::do_not_recommend]
impl Object for Part {
    const KIND: &'static str = "@topic";
}

pub(super) fn part_of(topic: &str, part: u32) -> (Ref<Part>, SortedMap<u64, Record>) {
    let name = format!("{part}/{topic}");
    (Ref::named(&name), SortedMap::of_kind("@events", &name))
}

pub(super) fn append(tx: &Tx<'_>, topic: &str, record: Record) -> Result<()> {
    let (part, events) = part_of(topic, xxhash_rust::xxh3::xxh3_64(record.0.as_bytes()) as u32 % PARTS);
    let mut part = tx.write_or_create(&part)?;
    part.enter_world(tx).last += 1;
    events.insert(tx, &part.last, record).map(drop)
}

/// The handler of [`READ`](super::READ).
pub(crate) fn read(tx: &mut Tx<'_>, Read { topic, reader, part, done }: Read) -> Result<Batch<rmpv::Value>> {
    let readers = tx.handlers.topics.readers(&topic)?;
    if !readers.contains(&&*reader) {
        return Err(reject!(code = code::BAD_NAME, "`{topic}` has no reader `{reader}`, only {readers:?}"));
    }
    if part >= PARTS {
        return Err(reject!(code = code::BAD_ARGUMENTS, "a topic's parts are 0 to {}", PARTS - 1));
    }
    let (stored, events) = part_of(&topic, part);
    let last = tx.try_write(&stored)?.map_or(tx.handlers.start(), |mut it| it.enter_world(tx).last);
    if done > last {
        return Err(reject!(
            code = code::BAD_ARGUMENTS,
            "part {part} of `{topic}` ends at {last}, so {done} is a number of another world: start with 0"
        ));
    }
    let Some(mut stored) = tx.try_write(&stored)? else { return Ok(Batch { events: Vec::new(), more: 0 }) };
    let cursor_of = |stored: &Part, reader: &str| stored.cursors.get(reader).copied().unwrap_or(0);
    // A number that was skipped is of a world that has been lost, and says nothing of what was read of this one.
    let cursor = cursor_of(&stored, &reader).max(if stored.skips.has(done) { 0 } else { done });
    // Both pages are fetched before any work is done on either, which a second attempt would do again.
    let unread = events.range(cursor + 1..).page(tx, EVENTS_PER_BATCH)?.entries;
    if cursor > cursor_of(&stored, &reader) {
        stored.cursors.insert(reader, cursor);
    }
    let passed = readers.iter().map(|reader| cursor_of(&stored, reader)).min().unwrap_or(0);
    let spent = events.range(..=passed).page(tx, EVENTS_PER_BATCH)?.entries;
    events.prefetch(tx, spent.iter().map(|(number, _)| number))?;
    spent.iter().try_for_each(|(number, _)| events.discard(tx, number).map(drop))?;

    let more = unread.last().map_or(0, |(number, _)| stored.skips.count(*number, last));
    let event = |(number, (key, at_ms, body, _)): (u64, Record)| {
        Ok(Event { part, number, key, at_ms, body: rmp_serde::from_slice(&body)? })
    };
    Ok(Batch { events: unread.into_iter().map(event).collect::<Result<_>>()?, more })
}

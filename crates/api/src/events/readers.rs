//! Reading a part. An event is kept for the readers that this build lists, and for all others that have ever read its topic.
//!
//! A build cannot tell a reader that has been removed from one that a newer build has added. So the game must say which it
//! has retired.

use std::sync::Once;

use super::batches;
use super::parts::{Part, Record, open, part_of};
use super::reading::{Batch, Event, PARTS, Read};
use super::topics::{Topic, Topics};
use crate::numbering::Start;
use crate::{Ref, Result, Tx, code, reject};

const EVENTS_PER_BATCH: usize = 256;

/// The handler of [`READ`](super::READ).
pub(crate) fn read(tx: &mut Tx<'_>, Read { topic, reader, part, done }: Read) -> Result<Batch<rmpv::Value>> {
    if part >= PARTS {
        return Err(reject!(code = code::BAD_ARGUMENTS, "a topic's parts are 0 to {}", PARTS - 1));
    }
    let ((stored, events), declared) =
        (part_of(&topic, part), tx.handlers.registered::<Topics>().0.get(&*topic));
    let is_retired = declared.is_some_and(|it| it.retired.contains(&&*reader));
    if is_retired || !tx.try_write(stored)?.is_some_and(|it| it.readers.contains(&reader)) {
        enrol(tx, &topic, &reader)?;
    }
    let mut stored = open(tx, &topic, part)?;
    let last = stored.last;
    if done > last && tx.handlers.start() == Start::default() {
        return Err(reject!(
            code = code::BAD_ARGUMENTS,
            "part {part} of `{topic}` ends at {last}, so {done} is a number of another world: start with 0"
        ));
    }
    // A number that this part never gave is of a world that has been lost, and says nothing of what was read of this one.
    let cursor = stored.cursor_of(&reader).max(if done > last || stored.skips.has(done) { 0 } else { done });
    let unread = events.range(cursor + 1..).page(tx, EVENTS_PER_BATCH)?.entries;
    batches::list(tx, &topic, &unread)?;
    stored.cursors.insert(reader, cursor);
    if let Some(declared) = declared {
        stored.readers.retain(|reader| !declared.retired.contains(&&**reader));
        let passed = stored.passed_by_all(&topic, declared);
        stored.spend(tx, &topic, part, passed)?;
    }

    let more = unread.last().map_or(0, |(number, _)| stored.skips.count(*number, last));
    let event = |(number, (key, at_ms, body, _)): (u64, Record)| {
        Ok(Event { part, number, key, at_ms, body: rmp_serde::from_slice(&body)? })
    };
    Ok(Batch { events: unread.into_iter().map(event).collect::<Result<_>>()?, more })
}

/// Has all parts keep their events for the reader, if this build lists it.
fn enrol(tx: &Tx<'_>, topic: &str, reader: &str) -> Result<()> {
    let readers = tx.handlers.registered::<Topics>().get(topic)?.readers;
    if !readers.contains(&reader) {
        return Err(reject!(code = code::BAD_NAME, "`{topic}` has no reader `{reader}`, only {readers:?}"));
    }
    let parts = Vec::from_iter((0..PARTS).map(|part| part_of(topic, part).0));
    tx.prefetch(parts.iter().map(Ref::for_write))?;
    (0..PARTS).try_for_each(|part| open(tx, topic, part).map(|mut it| _ = it.readers.insert(reader.into())))
}

impl Part {
    fn cursor_of(&self, reader: &str) -> u64 {
        self.cursors.get(reader).copied().unwrap_or(0).max(self.spent)
    }

    fn passed_by_all(&self, topic: &str, declared: &Topic) -> u64 {
        if let Some(reader) = self.readers.iter().find(|reader| !declared.readers.contains(&reader.as_str()))
        {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    topic,
                    reader,
                    "events are kept for a reader that this build does not list: if it has gone for good, add `.retire_reader`"
                );
            });
        }
        let all = self.readers.iter().map(String::as_str).chain(declared.readers.iter().copied());
        all.map(|reader| self.cursor_of(reader)).min().unwrap_or(0)
    }
}

//! Where a key's events wait to be forwarded. An outbox has a timer for as long as it has any. A second does no harm.

use bytes::Bytes;
use serde::Serialize;

use super::parts::{self, Record};
use super::reading::{MAX_EVENT_BYTES, MAX_KEY_BYTES};
use super::topics::Topics;
use crate::boundary::Access;
use crate::collections::SortedMap;
use crate::{Key, Name, Need, Result, Tx, code, encoding, reject};

pub(crate) const FORWARD: &str = "$forward_events";
pub(crate) const OUTBOX_KIND: &str = "@outbox";
/// A busy key's events share a task.
const GATHER_MS: u64 = 100;
/// The first event in each such span sets a timer in any case, since format 7 may have lost the last.
const RENEWAL_MS: u64 = 10_000;
const EVENTS_PER_STEP: usize = 256;

/// Each with its topic.
pub(super) fn outbox_of(key: &str) -> SortedMap<u64, (String, Record)> {
    SortedMap::of_kind(OUTBOX_KIND, name_for(key))
}

/// Stored outboxes depend on this, so it never changes. It does no harm if two keys share an outbox.
fn name_for(key: &str) -> &str {
    key.trim_start_matches('~')
}

/// Events. See [`events`](crate::events).
impl Tx<'_> {
    /// Adds anything that serde can write to a topic, if this task commits. Events with the same key are read in the order
    /// of their tasks, and those tasks share an object. So take a key that they share anyway: the caller, or a market.
    ///
    /// Fails with `bad_name` if the game has not declared the topic, and with `too_large` above 16 KiB.
    pub fn emit(&self, topic: &str, key: impl Name, event: &(impl Serialize + ?Sized)) -> Result<()> {
        self.handlers.registered::<Topics>().get(topic)?;
        let (whole, body) = (key.key(OUTBOX_KIND), encode(event)?);
        let key = whole.name();
        if key.len() > MAX_KEY_BYTES {
            return Err(reject!(
                code = code::BAD_NAME,
                "an event's key may have at most {MAX_KEY_BYTES} bytes"
            ));
        }
        let (name, outbox) = (name_for(key), outbox_of(key));
        self.prefetch([Need { key: &Key::new(OUTBOX_KIND, name), access: Access::Write }])?;
        let emitter = self.track_emitter(key)?;
        let last = outbox.range(..).rev().page(self, 1)?.entries.pop();
        let (last, last_ms) = last.map(|(place, (_, (_, at_ms, ..)))| (place, at_ms)).unzip();
        if last_ms.is_none_or(|last_ms| last_ms / RENEWAL_MS != self.now_ms() / RENEWAL_MS) {
            self.schedule_builtin(FORWARD, &name, "", GATHER_MS)?;
        }
        let record = (key.into(), self.now_ms(), body, emitter);
        outbox.insert(self, &last.map_or(0, |last| last + 1), (topic.into(), record)).map(drop)
    }
}

/// It must also fit in a reader's reply, where it lies three levels down.
fn encode(event: &(impl Serialize + ?Sized)) -> Result<Bytes> {
    let body = encoding::encode(&[[[event]]], "the event", usize::MAX)?.slice(3..);
    encoding::check_size(body.len(), &"the event", MAX_EVENT_BYTES).map(|()| body)
}

/// The handler of [`FORWARD`].
pub(crate) fn forward(tx: &mut Tx<'_>, name: String) -> Result<()> {
    let outbox = outbox_of(&name);
    let entries = outbox.range(..).page(tx, EVENTS_PER_STEP)?.entries;
    outbox.prefetch(tx, entries.iter().map(|(place, _)| place))?;
    for (place, (topic, record)) in entries {
        parts::append(tx, &topic, record)?;
        outbox.discard(tx, &place)?;
    }
    mend_outbox(tx, &name)
}

/// Sets a timer, if there are events.
pub(crate) fn mend_outbox(tx: &Tx<'_>, name: &str) -> Result<()> {
    if !outbox_of(name).is_empty(tx)? {
        tx.schedule_builtin(FORWARD, &name, "", 0)?;
    }
    Ok(())
}

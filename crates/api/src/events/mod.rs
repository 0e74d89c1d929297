//! Events that commit with their task, for readers outside the game. `docs/events.md` specifies them.
//!
//! ```text
//!   tx.emit ──> the key's outbox ── a timer, soon after ──> one of the topic's parts ── READ ──> each reader
//! ```
//!
//! A task writes only the outbox, which is named after the key. So tasks with different keys share no object, and none
//! waits for a part or a reader.

mod erasure;
mod outbox;
mod parts;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::erasure::{Found, Search, UNLIST_KEY, unlist_key};
pub(crate) use self::outbox::{FORWARD, forward};
pub(crate) use self::parts::read;
use crate::{Handlers, Result, code, reject};

/// A topic has this many parts, each with its own order. Stored events depend on it, so it never changes.
pub const PARTS: u32 = 16;
/// The largest encoded event.
pub const MAX_EVENT_BYTES: usize = 16 << 10;
/// The longest key.
pub const MAX_KEY_BYTES: usize = 128;
/// The task by which an operator reads. It takes a [`Read`], and its reply is a [`Batch`].
pub const READ: &str = "$read_events";

/// The arguments of [`READ`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Read {
    /// As the game declares it.
    pub topic: String,
    /// One of the topic's.
    pub reader: String,
    /// Below [`PARTS`].
    pub part: u32,
    /// The reader has dealt with the events up to this number, and its cursor moves there. It never moves back.
    #[serde(default)]
    pub done: u64,
}

/// The events that follow a reader's cursor in one part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch<T> {
    /// In order.
    pub events: Vec<Event<T>>,
    /// How many follow these, at most.
    pub more: u64,
}

/// An event, as it is read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event<T> {
    /// With `number`, it tells this event from all others of its topic.
    pub part: u32,
    /// From 1. A number is left out only if its event has been erased with an account.
    pub number: u64,
    /// Events with one key are in one part, in the order of their tasks.
    pub key: String,
    /// Its task's clock.
    pub at_ms: u64,
    /// What the task gave.
    pub body: T,
}

/// What an event keeps of the account whose task emitted it.
fn mark_of(account: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(account.as_bytes())
}

/// Each topic's readers.
#[derive(Default)]
pub(crate) struct Topics(BTreeMap<&'static str, &'static [&'static str]>);

impl Topics {
    fn readers(&self, topic: &str) -> Result<&'static [&'static str]> {
        self.0.get(topic).copied().ok_or_else(|| {
            reject!(
                code = code::BAD_NAME,
                "the game has no topic `{topic}`: it declares one with `.topic(name, readers)`"
            )
        })
    }
}

impl Handlers {
    /// Declares a topic of events, and the names of its readers.
    #[track_caller]
    pub fn topic(mut self, name: &'static str, readers: &'static [&'static str]) -> Handlers {
        assert!(
            (1..=MAX_KEY_BYTES).contains(&name.len()),
            "a topic's name must have 1 to {MAX_KEY_BYTES} bytes"
        );
        assert!(
            !readers.is_empty(),
            "the topic `{name}` needs a reader, or its events would be kept for ever"
        );
        assert!(
            self.topics.0.insert(name, readers).is_none(),
            "the topic `{name}` is declared twice: remove one"
        );
        self
    }
}

//! Events that commit with their task, for readers outside the game. `docs/game/events.md` specifies them.
//!
//! ```text
//!   tx.emit ──> the key's outbox ── a timer, soon after ──> one of the topic's parts ── READ ──> each reader
//! ```
//!
//! A task writes only the outbox, which is named after the key. So tasks with different keys share no object, and none
//! waits for a part or a reader.

pub(crate) mod batches;
mod erasure;
mod outbox;
mod parts;
mod readers;
mod unlisted;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::batches::{
    UNLIST_BATCHES, forget_read_ids, list_repeat, unlist_batches, unlist_read_ids, withdraw_batches,
};
pub(crate) use self::erasure::{
    Found, KEYS_KIND, RELIST_KEYS, Search, UNLIST_KEY, mend_keys, relist_keys, unlist_key,
};
pub(crate) use self::outbox::{FORWARD, OUTBOX_KIND, forward, mend_outbox};
pub(crate) use self::parts::{PART_KIND, TRIM, mend_part, trim};
pub(crate) use self::readers::read;
pub(crate) use self::unlisted::{mend_read_id, mend_session};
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

/// The topics that this build declares.
#[derive(Default)]
pub(crate) struct Topics(BTreeMap<&'static str, Topic>);

#[derive(Default)]
struct Topic {
    readers: &'static [&'static str],
    retired: Vec<&'static str>,
    is_keyed_by_account: bool,
}

impl Topics {
    pub fn has(&self, topic: &str) -> bool {
        self.0.contains_key(topic)
    }

    /// Each topic, and whether its keys are accounts.
    pub fn keyings(&self) -> impl Iterator<Item = (&'static str, bool)> {
        self.0.iter().map(|(&name, topic)| (name, topic.is_keyed_by_account))
    }

    #[track_caller]
    fn declared(&mut self, topic: &str) -> &mut Topic {
        let Some(declared) = self.0.get_mut(topic) else {
            panic!("the game has no topic `{topic}`: first declare it with `.topic(name, readers)`")
        };
        declared
    }

    fn get(&self, topic: &str) -> Result<&Topic> {
        self.0.get(topic).ok_or_else(|| {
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
            self.topics.0.insert(name, Topic { readers, ..Topic::default() }).is_none(),
            "the topic `{name}` is declared twice: remove one"
        );
        self
    }

    /// Keeps no more events for a reader that the topic once had.
    #[track_caller]
    pub fn retire_reader(mut self, topic: &str, reader: &'static str) -> Handlers {
        let declared = self.topics.declared(topic);
        assert!(!declared.readers.contains(&reader), "`{topic}` still lists `{reader}`: remove it there too");
        declared.retired.push(reader);
        self
    }

    /// Declares that all of a topic's keys are accounts, so that an erasure deletes the events with its account as key.
    #[track_caller]
    pub fn erase_events_by_key(mut self, topic: &str) -> Handlers {
        self.topics.declared(topic).is_keyed_by_account = true;
        self.track_accounts()
    }
}

//! What a reader asks for and gets, and the limits of events.

use serde::{Deserialize, Serialize};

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

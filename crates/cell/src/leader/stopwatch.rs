//! Tells when handlers have run for long enough, and the replica must see to Raft and to its queue.
//!
//! Time is otherwise an argument, but only a clock can show that a handler was slow. What it says decides
//! how work is cut into batches, and nothing else.

use std::time::Duration;

use crate::Time;

/// A commit that comes in meanwhile waits, and so do all the tasks that it would answer.
const SLICE: Duration = Duration::from_micros(700);
/// For each other loop of a turn whose length the game or its players decide.
const CHORE: Duration = Duration::from_millis(10);

/// The default has no clock, and is never up.
#[derive(Clone, Default)]
pub(crate) struct Stopwatch {
    clock: Option<fn() -> Time>,
    up_at: Time,
}

impl Stopwatch {
    pub fn new(clock: fn() -> Time) -> Stopwatch {
        Stopwatch { clock: Some(clock), ..Stopwatch::default() }
    }

    pub fn start(&mut self) {
        self.up_at = self.clock.map_or(Time(0), |clock| clock() + SLICE);
    }

    /// Another, from now.
    pub fn started(&self) -> Stopwatch {
        let mut other = self.clone();
        other.start();
        other
    }

    /// Another, from now, that lasts three times as long.
    pub fn started_long(&self) -> Stopwatch {
        let other = self.started();
        Stopwatch { up_at: other.up_at + 2 * SLICE, ..other }
    }

    pub fn is_up(&self) -> bool {
        self.clock.is_some_and(|clock| clock() >= self.up_at)
    }

    /// For a chore, whose rest can wait for a later turn.
    pub fn is_up_for_chore(&self) -> bool {
        self.clock.is_some_and(|clock| clock() >= self.up_at + (CHORE - SLICE))
    }
}

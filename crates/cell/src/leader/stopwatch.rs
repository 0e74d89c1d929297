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
    at_work_since: Option<Time>,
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

    /// Another, from now, that is up only when such a one [would be long up](Stopwatch::is_long_up).
    pub fn started_long(&self) -> Stopwatch {
        let other = self.started();
        Stopwatch { up_at: other.up_at + 2 * SLICE, ..other }
    }

    /// The time since the first such call after the last [`Stopwatch::rest`].
    pub fn at_work_for(&mut self) -> Duration {
        self.clock
            .map(|clock| clock())
            .map_or(Duration::ZERO, |now| now - *self.at_work_since.get_or_insert(now))
    }

    pub fn rest(&mut self) {
        self.at_work_since = None;
    }

    pub fn is_up(&self) -> bool {
        self.clock.is_some_and(|clock| clock() >= self.up_at)
    }

    /// For work that would cost more if it were put off.
    pub fn is_long_up(&self) -> bool {
        self.clock.is_some_and(|clock| clock() >= self.up_at + 2 * SLICE)
    }

    /// For a chore, whose rest can wait for a later turn.
    pub fn is_up_for_chore(&self) -> bool {
        self.clock.is_some_and(|clock| clock() >= self.up_at + (CHORE - SLICE))
    }
}

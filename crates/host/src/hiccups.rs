//! Counts the moments in which the whole process stood still, as it does when its machine's host takes the processors away.
//!
//! A leader that has many more of them than a follower hands over to that one. A long pause counts only once.

use std::collections::VecDeque;
use std::time::Duration;

use unzoned_cell::Time;

/// A thread that only sleeps wakes sooner than this, even on a busy machine.
const LATE: Duration = Duration::from_millis(15);
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// A process that has only just started would look steady.
const KNOWN_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Hiccups {
    first_wake: Option<Time>,
    is_known: bool,
    times: VecDeque<Time>,
}

impl Hiccups {
    /// A thread that does little but sleep has woken.
    pub fn note_wake(&mut self, now: Time, was_due_at: Time) {
        self.is_known = now - *self.first_wake.get_or_insert(now) >= KNOWN_AFTER;
        while self.times.pop_front_if(|at| now - *at >= REMEMBERED_FOR).is_some() {}
        if now >= was_due_at + LATE {
            self.times.push_back(now);
        }
    }

    pub fn count(&self) -> Option<usize> {
        self.is_known.then_some(self.times.len())
    }
}

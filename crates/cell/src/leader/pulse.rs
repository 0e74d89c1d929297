//! The group commit: when a leader looks at its inputs and seals an entry.
//!
//! An entry costs three syncs, four messages and a dozen wake-ups, whatever its size, so a busy leader makes
//! few and large ones. It beats in time with the wall clock, as every other leader does. A node's cells then
//! share their syncs and their writes to each socket, and a loan that commits on one beat is used on the next.
//! An idle leader does not wait.

use std::time::Duration;

use crate::{Now, Time};

const PERIOD_US: u64 = 2000;

#[derive(Debug, Default)]
pub(super) struct Pulse {
    period_us: u64,
}

impl Pulse {
    /// A busy leader uses the full period. A less busy one uses a half, a quarter, and then none.
    pub fn adjust(&mut self, tasks_per_s: f32, busy_tasks_per_s: f32) {
        let share = [1, 2, 4].into_iter().find(|&share| tasks_per_s * share as f32 >= busy_tasks_per_s);
        self.period_us = share.map_or(0, |share| PERIOD_US / share);
    }

    pub fn period(&self) -> Duration {
        Duration::from_micros(self.period_us)
    }

    /// The first beat after `now`.
    pub fn next(&self, now: Now) -> Time {
        let past = now.wall_us.checked_rem(self.period_us).unwrap_or(0);
        now.time + Duration::from_micros(self.period_us - past)
    }
}

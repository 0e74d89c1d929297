//! How busy a cell is.

use crate::Time;

/// A cell with less than this to do needs no room, however idle the others are.
const CRAMPED_PER_S: f32 = 10_000.0;

/// Tasks a second, over about the last half second.
#[derive(Debug, Default)]
pub(super) struct LoadMeter {
    pub tasks_per_s: f32,
    /// How many usual cells' work this one has long been doing, beyond its own.
    pub extra_work: u8,
    /// The same, before it is rounded.
    excess: f32,
    refusals_per_s: f32,
    tasks: u32,
    refusals: u32,
    since: Time,
}

impl LoadMeter {
    pub fn count_task(&mut self) {
        self.tasks += 1;
    }

    pub fn count_refusal(&mut self) {
        self.refusals += 1;
    }

    /// What a full cell finishes says too little of its load, and what it refuses too much, since that comes again.
    pub fn demand_per_s(&self) -> f32 {
        self.tasks_per_s + self.refusals_per_s.min(self.tasks_per_s / 2.0)
    }

    /// Call it about once a second. Leaders are moved for the result, so it is slow to change.
    pub fn compare(&mut self, mean: f32) {
        let excess = if self.tasks_per_s >= CRAMPED_PER_S { self.tasks_per_s / mean - 1.0 } else { 0.0 };
        self.excess += (excess - self.excess) / 20.0;
        if (self.excess - f32::from(self.extra_work)).abs() >= 0.9 {
            self.extra_work = self.excess.round() as u8;
        }
    }

    pub fn update(&mut self, now: Time) {
        let seconds = (now - self.since).as_secs_f32();
        if seconds > 0.0 {
            let share = 1.0 - (-2.0 * seconds).exp();
            self.tasks_per_s += share * (self.tasks as f32 / seconds - self.tasks_per_s);
            self.refusals_per_s += share * (self.refusals as f32 / seconds - self.refusals_per_s);
            (self.tasks, self.refusals, self.since) = (0, 0, now);
        }
    }
}

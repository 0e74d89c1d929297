//! How busy a cell is.

use crate::Time;

/// Tasks a second, over about the last half second.
#[derive(Debug, Default)]
pub(crate) struct LoadMeter {
    pub tasks_per_s: f32,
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

//! How large a batch should be. A larger one wakes the threads less often, but more of its requests conflict.

use std::time::Duration;

/// A lane prefetches for all of its tasks at once, and the threads should finish together.
const LANE_TASKS: f32 = 24.0;
const LANE_TIME: Duration = Duration::from_micros(150);
/// For each thread. A batch keeps commits waiting.
const MIN_LANES: f32 = 4.0;
const MAX_LANES: f32 = 8.0;
/// Batches shrink while a greater share of their tasks conflict.
const CONFLICTS: f32 = 0.1;
/// While a smaller share than this of the smallest batches counts, only one task in so many is tried in a batch.
const WORTHWHILE: f32 = 0.3;
const TRIED_EVERY: u64 = 32;
/// In tasks. A large batch fails when its objects have yet to come, which soon passes.
const MAX_PAUSE: u64 = 4096;

#[derive(Debug)]
pub(crate) struct Sizing {
    /// Moving averages: what a task costs one thread, and what it takes in a gateway's buffer.
    task_seconds: f32,
    task_bytes: f32,
    /// For each thread.
    lanes: f32,
    /// The count of committed tasks from which a batch is tried again.
    paused_until: u64,
}

/// What came of a batch's tasks. A request that was not done counts as one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    pub counted: usize,
    pub conflicted: usize,
    pub undone: usize,
}

impl Default for Sizing {
    fn default() -> Sizing {
        Sizing { task_seconds: 0.0, task_bytes: 64.0, lanes: MIN_LANES, paused_until: 0 }
    }
}

fn follow(mean: &mut f32, sum: f32, tasks: usize) {
    if tasks > 0 {
        *mean += (sum / tasks as f32 - *mean) * (tasks as f32 / 256.0).min(0.25);
    }
}

impl Sizing {
    /// So many tasks have taken this long.
    #[inline]
    pub fn note_time(&mut self, tasks: usize, time: Duration) {
        follow(&mut self.task_seconds, time.as_secs_f32(), tasks);
    }

    /// The cell has now `committed` so many tasks in all.
    pub(super) fn note_batch(&mut self, tally: Tally, (bytes, time): (usize, Duration), committed: u64) {
        let tasks = tally.counted + tally.conflicted + tally.undone;
        self.note_time(tasks, time);
        follow(&mut self.task_bytes, bytes as f32, tasks);
        let factor = if tally.conflicted as f32 > CONFLICTS * tasks as f32 { 0.9 } else { 1.05 };
        self.lanes = (factor * self.lanes).clamp(MIN_LANES, MAX_LANES);
        if (tally.counted as f32) < WORTHWHILE * tasks as f32
            && (self.lanes == MIN_LANES || tally.undone > tally.conflicted)
        {
            self.paused_until = committed + (TRIED_EVERY * tasks as u64).min(MAX_PAUSE);
        }
    }

    pub fn is_paused(&self, committed: u64) -> bool {
        committed < self.paused_until
    }

    /// In seconds of one thread.
    pub fn work_of(&self, tasks: f32) -> f32 {
        tasks * self.task_seconds
    }

    pub(super) fn work_in(&self, bytes: usize) -> f32 {
        self.work_of(bytes as f32 / self.task_bytes)
    }

    pub(super) fn lane_bytes(&self) -> usize {
        ((LANE_TIME.as_secs_f32() / self.task_seconds).min(LANE_TASKS).floor() * self.task_bytes) as usize
    }

    pub(super) fn batch_bytes(&self, threads: usize) -> usize {
        (self.lanes * threads as f32 * self.task_bytes.max(self.lane_bytes() as f32)) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conflicts_first_shrink_the_batches_and_then_pause_them_until_they_count_again() {
        let mut sizing = Sizing::default();
        let mut after = |counted| {
            let tally = Tally { counted, conflicted: 100 - counted, undone: 0 };
            (0..50).for_each(|_| sizing.note_batch(tally, (6400, Duration::from_micros(500)), 0));
            (sizing.lanes as u32, sizing.is_paused(0), std::mem::take(&mut sizing.paused_until))
        };
        assert_eq!([95, 60, 5].map(&mut after), [(8, false, 0), (4, false, 0), (4, true, 3200)]);
        assert_eq!(after(95), (8, false, 0));
    }
}

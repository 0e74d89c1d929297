//! How large a batch should be, and how many threads it can use.

use std::time::Duration;

use smol_str::SmolStr;

/// The threads should finish together.
const LANE_TIME: Duration = Duration::from_micros(150);
const LANES_PER_THREAD: usize = 8;
/// A batch has failed if a smaller share than this of its tasks get anywhere, or if one thread alone would have been as quick.
const WORTHWHILE: f32 = 0.3;
/// After that, only one task in so many is tried in a batch.
const TRIED_EVERY: u64 = 32;
/// In tasks. A large batch fails when its sessions have yet to be read, which soon passes.
const MAX_PAUSE: u64 = 4096;

/// About what each task costs the leader's own thread, between batches.
const LEADERS_PART: Duration = Duration::from_micros(2);
const THREADS_FOR_CHEAP_TASKS: f32 = 12.0;

/// A task of which a greater share conflicts is not tried on the snapshot.
const CONTENDED: f32 = 0.8;

#[derive(Debug)]
pub(crate) struct Sizing {
    /// By the names of tasks that have committed, so that the game bounds it: the share that conflict.
    conflicts: Vec<(SmolStr, f32)>,
    /// Moving averages: what a task costs one thread, and what it takes in a gateway's buffer.
    task_seconds: f32,
    task_bytes: f32,
    /// What a task costs in its lane's turn, while no other thread can have one.
    serial_seconds: f32,
    /// The count of committed tasks from which a batch is tried again.
    paused_until: u64,
}

/// What came of a batch's tasks.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    pub committed: usize,
    pub rejected: usize,
    /// Those that had used what an earlier one wrote.
    pub conflicted: usize,
    /// The pieces of work that have not run.
    pub left: usize,
    /// The runs that have finished no task. Most have found what to fetch.
    pub taskless: usize,
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(all: I) -> Tally {
        all.fold(Tally::default(), |sum, it| Tally {
            committed: sum.committed + it.committed,
            rejected: sum.rejected + it.rejected,
            conflicted: sum.conflicted + it.conflicted,
            left: sum.left + it.left,
            taskless: sum.taskless + it.taskless,
        })
    }
}

/// By all threads together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Spent {
    pub all: Duration,
    pub serial: Duration,
}

impl Default for Sizing {
    fn default() -> Sizing {
        Sizing {
            conflicts: Vec::new(),
            task_seconds: 0.0,
            task_bytes: 64.0,
            serial_seconds: 0.0,
            paused_until: 0,
        }
    }
}

pub(super) fn lanes_for(threads: usize) -> usize {
    if threads > 1 { threads * LANES_PER_THREAD } else { 1 }
}

fn follow(mean: &mut f32, sum: f32, tasks: usize) {
    if tasks > 0 {
        *mean += (sum / tasks as f32 - *mean) * (tasks as f32 / 256.0).min(0.25);
    }
}

impl Sizing {
    /// So many tasks have taken this long.
    #[inline]
    fn note_time(&mut self, tasks: usize, time: Duration) {
        follow(&mut self.task_seconds, time.as_secs_f32(), tasks);
    }

    /// A lane has been alone.
    #[inline]
    pub(super) fn note_lane(&mut self, tally: Tally, bytes: usize, took: Duration) {
        self.note_time(tally.committed + tally.rejected, took);
        if bytes > 0 {
            follow(
                &mut self.task_bytes,
                bytes as f32,
                tally.committed + tally.rejected + tally.taskless + tally.left,
            );
        }
    }

    /// The cell has now `committed` so many tasks in all.
    pub(super) fn note_batch(&mut self, tally: Tally, bytes: usize, spent: Spent, committed: u64) {
        let advanced = tally.committed + tally.rejected + tally.taskless;
        let tasks = advanced + tally.left;
        // One thread alone would run no handler twice.
        self.note_time(tasks, spent.all.saturating_sub(spent.serial));
        follow(&mut self.serial_seconds, spent.serial.as_secs_f32(), tasks);
        follow(&mut self.task_bytes, bytes as f32, if bytes > 0 { tasks } else { 0 });
        let is_serial = 2 * tally.conflicted > tasks && self.speed_up() < 1.0 + WORTHWHILE;
        if (advanced as f32) < WORTHWHILE * tasks as f32 || is_serial {
            self.paused_until = committed + (TRIED_EVERY * tasks as u64).min(MAX_PAUSE);
        }
    }

    pub(super) fn note_conflicts(&mut self, task: &SmolStr, conflicted: u32, of: u32) {
        match self.conflicts.iter_mut().find(|(name, _)| name == task) {
            Some((_, share)) => follow(share, conflicted as f32, of as usize),
            None => self.conflicts.push((task.clone(), 0.0)),
        }
    }

    pub(super) fn contended(&self) -> Vec<SmolStr> {
        self.conflicts.iter().filter(|(_, share)| *share > CONTENDED).map(|(name, _)| name.clone()).collect()
    }

    fn speed_up(&self) -> f32 {
        self.task_seconds / self.serial_seconds.max(f32::MIN_POSITIVE)
    }

    /// More would only wait for their turns, or for the leader.
    pub fn useful_threads(&self, committed: u64) -> usize {
        let most = (self.task_seconds / LEADERS_PART.as_secs_f32()).max(THREADS_FOR_CHEAP_TASKS);
        if committed < self.paused_until { 1 } else { (self.speed_up() + 2.5).min(most) as usize }
    }

    /// In seconds of one thread.
    pub fn work_of(&self, tasks: f32) -> f32 {
        tasks * self.task_seconds
    }

    pub(super) fn work_in(&self, bytes: usize) -> f32 {
        self.work_of(bytes as f32 / self.task_bytes)
    }

    fn lane_tasks(&self, most: usize) -> f32 {
        (LANE_TIME.as_secs_f32() / self.task_seconds).min(most as f32).floor()
    }

    /// They have loans to decode.
    pub(super) fn lane_jobs(&self, most_tasks: usize) -> usize {
        (self.lane_tasks(most_tasks) as usize / 2).max(1)
    }

    pub(super) fn lane_bytes(&self, most_tasks: usize) -> usize {
        (self.lane_tasks(most_tasks) * self.task_bytes) as usize
    }
}

//! How many tasks a gateway lets into the cluster at once.
//!
//! It goes by the time that requests spend in queues. A wait for another cell's objects is no overload, and the cells limit that.
//! But when all cells are full, the backlog stands in those waits, and behind each player's own earlier tasks. So it is overload
//! too if hardly any task is answered promptly, whatever it has waited for. And if the tasks that are here would take long to finish,
//! though many are answered promptly, then some players have piled them up. Only those are held to the limit.
//!
//! In a healthy system the limit rests at its maximum, where bursts do not reach it. Once most answers
//! have been slow for seconds, or a second's work has piled up, a queue is standing somewhere. The limit then drops to about what the
//! cluster finishes within the target latency, and from there it follows the latency up and down. It does not hold
//! for a player whose own answers are prompt, since the queue may be for one object or one cell.

use std::time::Duration;

use unzoned_wire::{Path, Time};

use crate::Config;
use crate::context::Load;

/// Latency is judged once in each of these.
const WINDOW: Duration = Duration::from_millis(100);
/// A cold start or a failover makes some windows slow. This many in a row are overload.
const SLOW_WINDOWS: u32 = 30;
/// But it counts as so many if the tasks that are here would take as many windows to finish. A stall makes two of those.
const LONG_BACKLOG: u32 = 10;
/// Fewer samples than this say nothing.
const MIN_SAMPLES: u32 = 8;

pub(crate) struct Limiter {
    limit: usize,
    min: usize,
    max: usize,
    target: Duration,
    /// The latency without any queue. A cluster that is merely far away or on slow disks is not overloaded.
    base: Duration,
    /// A moving average, with the waits for other cells.
    latency: Duration,
    slow_windows: u32,
    /// In the last slow window, hardly anybody was spared.
    is_general: bool,
    window: Window,
}

/// Whether a player stands in a queue. A stall makes anybody's answers slow once, so it takes two round trips in a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Promptness {
    Prompt,
    /// The first slow answer came at this time of the wall clock.
    SlowOnce(u64),
    Queued,
}

impl Promptness {
    pub fn note_answer(&mut self, born_us: u64, now_us: u64, config: &Config) {
        *self = match *self {
            _ if Duration::from_micros(now_us.saturating_sub(born_us)) < config.target_latency / 2 => {
                Promptness::Prompt
            }
            Promptness::Prompt => Promptness::SlowOnce(now_us),
            Promptness::SlowOnce(at_us) if born_us < at_us => *self,
            _ => Promptness::Queued,
        };
    }
}

#[derive(Default)]
struct Window {
    began: Time,
    samples: u32,
    slow_samples: u32,
    quickest: Option<Duration>,
    finished: usize,
    /// Those of them that have taken twice what is tolerated, from their arrival here.
    late: usize,
    refused: bool,
}

impl Limiter {
    pub fn new(config: &Config) -> Limiter {
        Limiter {
            limit: config.max_in_flight,
            min: config.min_in_flight.min(config.max_in_flight),
            max: config.max_in_flight,
            target: config.target_latency,
            base: Duration::MAX,
            latency: Duration::ZERO,
            slow_windows: 0,
            is_general: false,
            window: Window::default(),
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn latency(&self) -> Duration {
        self.latency
    }

    pub fn is_overloaded(&self) -> bool {
        self.limit < self.max
    }

    /// Whether a connection that already has `own` tasks here may add one. It may hold no more than is left
    /// free, so those that flood are stopped first, and leave room for those that do not.
    pub fn admits(&mut self, in_flight: usize, own: usize) -> bool {
        let admitted = in_flight + own < self.limit;
        self.window.refused |= !admitted;
        admitted
    }

    /// Whether the limit is only for players who are further behind than one whose oldest task has waited so long.
    pub fn spares(&self, waited: Duration) -> bool {
        self.is_overloaded() && !self.is_general && !self.is_late(waited)
    }

    fn is_late(&self, waited: Duration) -> bool {
        waited / 2 > self.tolerated()
    }

    pub fn task_finished(&mut self, took: Duration) {
        self.window.finished += 1;
        self.window.late += usize::from(self.is_late(took));
    }

    /// Takes the time from sending a request to its first answer, and where that went.
    pub fn sample(&mut self, now: Time, took: Duration, path: &Path, load: Load) {
        let waited_us = path.waits_us.into_iter().chain([path.behind_us]).map(u64::from).sum();
        let latency = took.saturating_sub(Duration::from_micros(waited_us));
        if now - self.window.began >= WINDOW && self.window.samples >= MIN_SAMPLES {
            let window = std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
            self.adjust(&window, now - window.began, load);
        }
        self.base = self.base.min(latency);
        self.latency = (self.latency * 31 + took) / 32;
        self.window.samples += 1;
        self.window.slow_samples += u32::from(latency > self.tolerated());
        self.window.quickest = Some(self.window.quickest.map_or(latency, |quickest| quickest.min(latency)));
    }

    fn tolerated(&self) -> Duration {
        self.target.max(self.base.saturating_mul(2))
    }

    fn adjust(&mut self, window: &Window, length: Duration, load: Load) {
        let is_queued = window.slow_samples * 2 > window.samples;
        let is_general = is_queued || window.late * 10 > window.finished * 9;
        let finishes_in = |time: Duration| (window.finished as f64 * time.div_duration_f64(length)) as usize;
        // The rate is then only the demand.
        let is_quiet = load.tasks < self.min && window.late == 0 && length > 3 * self.tolerated();
        let is_slow = is_general || !is_quiet && load.moving_tasks > finishes_in(3 * self.tolerated());
        let weight = if load.tasks > finishes_in(LONG_BACKLOG * WINDOW) { LONG_BACKLOG } else { 1 };
        self.is_general = if is_slow { is_general } else { self.is_general };
        self.slow_windows = if is_slow { self.slow_windows.saturating_add(weight) } else { 0 };
        // Little's law: with this many in flight, answers would take just as long as is tolerated.
        let fitting = finishes_in(self.tolerated()) * if is_queued { 1 } else { 2 };
        let limit = if !is_slow {
            if window.refused { self.limit + self.limit / 10 + 1 } else { self.limit * 2 }
        } else if !self.is_overloaded() {
            if self.slow_windows >= SLOW_WINDOWS { fitting } else { self.limit }
        } else {
            // While an old backlog drains, answers are slow whatever the limit: do not chase them to zero.
            (self.limit * 4 / 5).min(fitting * 2).max(fitting / 2).min(self.limit)
        };
        if is_queued && self.limit == self.min {
            // Whatever makes these answers slow, it is not a queue of ours.
            self.base = window.quickest.unwrap_or(self.base);
        }
        self.limit = limit.clamp(self.min, self.max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_player_is_still_a_bystander_after_one_stall_but_not_after_two_slow_round_trips() {
        let mut promptness = Promptness::Queued;
        let is_queued = [(0, 5), (100, 300), (200, 300), (310, 500), (510, 515)].map(|(born_ms, now_ms)| {
            promptness.note_answer(born_ms * 1000, now_ms * 1000, &Config::default());
            promptness == Promptness::Queued
        });
        assert_eq!(is_queued, [false, false, false, true, false]);
    }

    /// See journal/bugs/quiet-node-thinks-it-is-overloaded.md.
    #[test]
    fn the_limit_stays_at_its_maximum_while_a_few_tasks_are_answered_promptly() {
        let is_overloaded_by_a_task_every = |gap_ms: usize| {
            let (mut limiter, took) = (Limiter::new(&Config::default()), Duration::from_millis(10));
            // The task whose answer is sampled is the only one here.
            let load = Load { sessions: 9, tasks: 1, moving_tasks: 1, bytes: 0 };
            for now_ms in (0..60_000).step_by(gap_ms) {
                limiter.task_finished(took);
                limiter.sample(Time(now_ms * 1000), took, &Path::default(), load);
            }
            limiter.is_overloaded()
        };
        assert!(!is_overloaded_by_a_task_every(25), "forty tasks a second are too many");
        assert!(!is_overloaded_by_a_task_every(1100), "a quiet time counts as overload");
    }

    /// A known bug: `journal/bugs/far-storm-refuses-bystanders.md`.
    #[test]
    #[should_panic(expected = "in a far cluster, everybody seems to stand in a queue")]
    fn known_bug_a_player_whose_answers_take_only_a_long_round_trip_is_a_bystander() {
        let seems_queued = |round_trip_us: u64| {
            let mut promptness = Promptness::Prompt;
            for born_us in (0..10).map(|turn| turn * 200_000) {
                promptness.note_answer(born_us, born_us + round_trip_us, &Config::default());
            }
            promptness == Promptness::Queued
        };
        assert!(!seems_queued(2_000), "quick answers count as slow");
        assert!(!seems_queued(60_000), "in a far cluster, everybody seems to stand in a queue");
    }
}

//! When a periodic timer is next due.
//!
//! One that skips remembers what it has left out. If a clock was ahead and is put right, it goes back to those due times.
//! It never goes back to one for which it has run.

use crate::host::Timer;

/// The end of the stretch after all of a timer's runs. That one is stored only while the timer is due before it.
const FOR_EVER: u64 = u64::MAX;
/// Any load makes a timer skip less than this, which is not worth storing.
const SHORTEST_MS: u64 = 2000;
const MAX_STRETCHES: usize = 4;

impl Timer {
    /// What a periodic timer becomes by a run at `now_ms`.
    pub fn next(mut self, now_ms: u64) -> Option<Timer> {
        let (ran_ms, period_ms) = (self.due_ms, self.period_ms?.max(1));
        let after_ms = ran_ms.checked_add(period_ms)?;
        if !self.skips || self.unrun.is_empty() && now_ms < after_ms {
            return Some(Timer { due_ms: after_ms, ..self });
        }
        let around = |(from, to): (u64, u64)| [(from, to.min(ran_ms)), (from.max(after_ms), to)];
        let unrun = self.take_unrun().into_iter().flat_map(around).collect();
        self.due_after(now_ms.max(ran_ms), unrun)
    }

    /// What it becomes if, at `now_ms`, a time that it has left out is yet to come.
    pub fn brought_back(mut self, now_ms: u64) -> Option<Timer> {
        let (due_ms, unrun) = (self.due_ms, self.take_unrun());
        self.due_after(now_ms, unrun).filter(|it| it.due_ms < due_ms)
    }

    fn take_unrun(&mut self) -> Vec<(u64, u64)> {
        let mut unrun = std::mem::take(&mut self.unrun);
        unrun.extend(unrun.last().is_none_or(|&(_, to)| to != FOR_EVER).then_some((self.due_ms, FOR_EVER)));
        unrun
    }

    /// Each stretch has its first due time, and ends just before its second.
    fn due_after(self, now_ms: u64, mut unrun: Vec<(u64, u64)>) -> Option<Timer> {
        let period_ms = self.period_ms?.max(1);
        let due_ms = unrun.iter().find_map(|&(from, to)| {
            let missed =
                now_ms.checked_sub(from).map_or(0, |late_ms| (late_ms / period_ms).saturating_add(1));
            from.checked_add(missed.checked_mul(period_ms)?).filter(|&due_ms| due_ms < to)
        })?;
        unrun.last_mut().filter(|(from, _)| *from <= due_ms).into_iter().for_each(|(_, to)| *to = due_ms);
        let is_needed = |(from, to)| to == FOR_EVER || (from..to).contains(&due_ms);
        unrun.retain(|&(from, to)| is_needed((from, to)) || to.saturating_sub(from) >= SHORTEST_MS);
        unrun.sort_by_key(|&stretch| (!is_needed(stretch), stretch.0.abs_diff(self.due_ms)));
        unrun.truncate(MAX_STRETCHES);
        unrun.sort();
        Some(Timer { due_ms, unrun, ..self })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn ticking() -> Timer {
        Timer { period_ms: Some(100), skips: true, ..crate::timers::once("t", Default::default(), "", 7) }
    }

    #[test]
    fn a_timer_goes_back_to_the_times_that_a_wrong_clock_skipped_and_passes_over_those_that_have_run() {
        let timer = ticking().next(60_000).unwrap().next(60_007).unwrap().brought_back(250).unwrap();
        assert_eq!(timer.due_ms, 307);
        let last = std::iter::successors(Some(timer), |it| it.clone().next(it.due_ms)).nth(597).unwrap();
        assert_eq!(last, Timer { due_ms: 60_107, ..ticking() });
    }

    /// A known bug: `journal/bugs/blip-still-freezes-ticks.md`.
    #[test]
    #[should_panic(expected = "it stands until")]
    fn known_bug_a_timer_comes_back_from_a_clock_that_went_ahead_in_six_steps() {
        let timer = (1..=6).fold(ticking(), |timer, step| timer.next(step * 60_000).unwrap());
        let due_ms = timer.brought_back(250).unwrap().due_ms;
        assert!(due_ms == 307, "it stands until {due_ms}");
    }

    #[test]
    fn no_jumps_make_a_timer_run_twice_for_one_time_or_drift_or_grow() {
        for seed in 0..100 {
            let (mut rng, mut timer) = (SmallRng::seed_from_u64(seed), ticking());
            let (mut now_ms, mut ran) = (0, BTreeSet::new());
            for _ in 0..1000 {
                now_ms = if rng.random_bool(0.1) { rng.random_range(0..1_000_000) } else { now_ms + 70 };
                timer = timer.clone().brought_back(now_ms).unwrap_or(timer);
                if timer.due_ms <= now_ms {
                    assert!(ran.insert(timer.due_ms) && timer.due_ms % 100 == 7, "seed {seed}");
                    timer = timer.next(now_ms).unwrap();
                }
                assert!(timer.due_ms > now_ms && timer.unrun.len() <= MAX_STRETCHES, "seed {seed}");
            }
        }
    }
}

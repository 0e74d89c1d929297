//! When a periodic timer is next due.
//!
//! One that skips remembers what it has left out. If a clock was ahead and is put right, it goes back to those due times.
//! It never goes back to one for which it has run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::boundary::Timer;

/// The end of the stretch after all of a timer's runs. That one is stored only while the timer is due before it.
const FOR_EVER: u64 = u64::MAX;
/// Any load makes a timer skip less than this, which is not worth storing.
const SHORTEST_MS: u64 = 2000;
/// Every stall and outage makes one, so only the nearest are kept.
const MAX_STRETCHES: usize = 4;
/// With those that a clock was seen to jump over. It bounds a timer's size under a clock that is stepped for ever.
const MAX_WITH_JUMPS: usize = 256;

/// A stretch of due times that a timer has left out. It has its first, and ends just before its second. The flag says that
/// a clock was seen to jump over it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unrun(u64, u64, #[serde(default, skip_serializing_if = "std::ops::Not::not")] bool);

/// Rounds up, so that nothing is due early.
pub(crate) fn whole_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

impl Timer {
    /// What a periodic timer becomes by a run at `now_ms`.
    pub fn next(mut self, now_ms: u64) -> Option<Timer> {
        let (ran_ms, period_ms) = (self.due_ms, self.period_ms?.max(1));
        let after_ms = ran_ms.checked_add(period_ms)?;
        if !self.skips || self.unrun.is_empty() && now_ms < after_ms {
            return Some(Timer { due_ms: after_ms, ..self });
        }
        let around = |Unrun(from, to, is_jump)| {
            [Unrun(from, to.min(ran_ms), is_jump), Unrun(from.max(after_ms), to, is_jump)]
        };
        let unrun = self.take_unrun().into_iter().flat_map(around).collect();
        self.due_after(now_ms.max(ran_ms), unrun)
    }

    /// Marks what it is about to leave out, because the clock has jumped forward to `landed_ms`.
    pub fn after_jump(mut self, landed_ms: u64) -> Timer {
        if self.skips && landed_ms > self.due_ms {
            self.unrun = self.take_unrun();
            for Unrun(from, to, is_jump) in &mut self.unrun {
                *is_jump |= self.due_ms < *to && *from < landed_ms;
            }
        }
        self
    }

    /// What it becomes if, at `now_ms`, a time that it has left out is yet to come.
    pub fn brought_back(mut self, now_ms: u64) -> Option<Timer> {
        let (due_ms, unrun) = (self.due_ms, self.take_unrun());
        self.due_after(now_ms, unrun).filter(|it| it.due_ms < due_ms)
    }

    fn take_unrun(&mut self) -> Vec<Unrun> {
        let mut unrun = std::mem::take(&mut self.unrun);
        unrun.extend(unrun.last().is_none_or(|&Unrun(_, to, _)| to != FOR_EVER).then_some(Unrun(
            self.due_ms,
            FOR_EVER,
            false,
        )));
        unrun
    }

    fn due_after(self, now_ms: u64, mut unrun: Vec<Unrun>) -> Option<Timer> {
        let period_ms = self.period_ms?.max(1);
        let due_ms = unrun.iter().find_map(|&Unrun(from, to, _)| {
            let missed =
                now_ms.checked_sub(from).map_or(0, |late_ms| (late_ms / period_ms).saturating_add(1));
            from.checked_add(missed.checked_mul(period_ms)?).filter(|&due_ms| due_ms < to)
        })?;
        unrun
            .last_mut()
            .filter(|Unrun(from, ..)| *from <= due_ms)
            .into_iter()
            .for_each(|Unrun(_, to, _)| *to = due_ms);
        let is_needed = |Unrun(from, to, _)| to == FOR_EVER || (from..to).contains(&due_ms);
        unrun.retain(|&stretch @ Unrun(from, to, _)| {
            is_needed(stretch) || to.saturating_sub(from) >= SHORTEST_MS
        });
        unrun.sort_by_key(|&stretch| (!is_needed(stretch), stretch.0.abs_diff(self.due_ms)));
        unrun.extract_if(MAX_STRETCHES.min(unrun.len()).., |Unrun(.., is_jump)| !*is_jump).for_each(drop);
        unrun.truncate(MAX_WITH_JUMPS);
        unrun.sort_by_key(|&Unrun(from, to, _)| (from, to));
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
        Timer { period_ms: Some(100), skips: true, ..Timer::once("t", Default::default(), "", 7) }
    }

    #[test]
    fn a_timer_goes_back_to_the_times_that_a_wrong_clock_skipped_and_passes_over_those_that_have_run() {
        let timer = ticking().next(60_000).unwrap().next(60_007).unwrap().brought_back(250).unwrap();
        assert_eq!(timer.due_ms, 307);
        let last = std::iter::successors(Some(timer), |it| it.clone().next(it.due_ms)).nth(597).unwrap();
        assert_eq!(last, Timer { due_ms: 60_107, ..ticking() });
    }

    fn after_steps(timer: Timer, from_ms: u64, steps: u64) -> Timer {
        (1..=steps)
            .map(|step| from_ms + step * 60_000)
            .fold(timer, |it, ms| it.after_jump(ms).next(ms).unwrap())
    }

    #[test]
    fn a_timer_comes_back_from_a_clock_that_went_ahead_in_many_steps_and_misses_only_the_times_that_have_run()
    {
        for steps in [6, 200] {
            let timer = after_steps(ticking(), 0, steps).brought_back(250).unwrap();
            assert_eq!(timer.due_ms, 307);
            let runs = std::iter::successors(Some(timer), |it| it.clone().next(it.due_ms));
            let dues = Vec::from_iter(runs.map(|it| it.due_ms).take(2000));
            assert!(
                dues.windows(2).all(|it| it[1] - it[0] == if it[0] % 60_000 == 59_907 { 200 } else { 100 })
            );
        }
    }

    #[test]
    fn stalls_before_or_after_the_steps_take_no_room_from_them_and_add_little() {
        let stall = |timer: Timer, _| timer.clone().next(timer.due_ms + 5000).unwrap();
        let timer = (0..50).fold(ticking(), stall);
        let (right_ms, stalled) = (timer.due_ms, timer.unrun.len());
        let timer = (0..50).fold(after_steps(timer, right_ms, 6), stall);
        assert_eq!((stalled, timer.unrun.len()), (MAX_STRETCHES, MAX_STRETCHES + 6));
        assert_eq!(timer.brought_back(right_ms + 250).unwrap().due_ms, right_ms + 300);
    }

    #[test]
    fn a_stretch_without_a_jump_is_stored_as_a_pair() {
        let pair = rmp_serde::to_vec_named(&(1, 2)).unwrap();
        assert_eq!(rmp_serde::from_slice::<Unrun>(&pair).unwrap(), Unrun(1, 2, false));
        assert_eq!(rmp_serde::to_vec_named(&Unrun(1, 2, false)).unwrap(), pair);
    }

    /// A known bug: `journal/bugs/blip-still-freezes-ticks.md`.
    #[test]
    #[should_panic(expected = "it stands until")]
    fn known_bug_a_timer_comes_back_from_six_steps_that_no_node_has_seen() {
        let timer = (1..=6).fold(ticking(), |timer, step| timer.next(step * 60_000).unwrap());
        let due_ms = timer.brought_back(250).unwrap().due_ms;
        assert!(due_ms == 307, "it stands until {due_ms}");
    }

    #[test]
    fn no_jumps_that_are_seen_make_a_timer_run_twice_for_one_time_or_drift_or_grow_without_bound() {
        for seed in 0..20 {
            let (mut rng, mut timer) = (SmallRng::seed_from_u64(seed), ticking());
            let (mut now_ms, mut ran) = (0, BTreeSet::new());
            for _ in 0..2000 {
                now_ms = if rng.random_bool(0.5) { rng.random_range(0..10_000_000) } else { now_ms + 70 };
                timer = timer.clone().brought_back(now_ms).unwrap_or(timer);
                if timer.due_ms <= now_ms {
                    assert!(ran.insert(timer.due_ms) && timer.due_ms % 100 == 7, "seed {seed}");
                    timer = timer.after_jump(now_ms).next(now_ms).unwrap();
                }
                assert!(timer.due_ms > now_ms && timer.unrun.len() <= MAX_WITH_JUMPS, "seed {seed}");
            }
        }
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

//! A run in steps of 100 ms, one of which starts at the fault.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Moment;
use crate::history::Record;
use crate::report::tally::Tally;
use crate::report::timing::TICK_US;

pub const STEP_US: u64 = 100_000;
/// Recovery must last this many steps to count, and a stall is looked for in this many at a time.
const SECOND: usize = 10;

#[derive(Serialize, Deserialize)]
pub struct Timeline {
    from_us: u64,
    /// The step that starts at the fault.
    fault: usize,
    steps: Vec<Step>,
}

#[derive(Default, Serialize, Deserialize)]
struct Step {
    affected: Tally,
    others: Tally,
    commits_answered: u64,
    /// The affected sessions' tasks that are unanswered, and over the tick, as the step starts.
    backlog: u64,
}

impl Timeline {
    pub fn new(at_us: u64, timed_us: Range<u64>) -> Timeline {
        let fault = at_us.saturating_sub(timed_us.start) / STEP_US;
        let from_us = at_us - fault * STEP_US;
        let steps = (0..timed_us.end.saturating_sub(from_us) / STEP_US).map(|_| Step::default()).collect();
        Timeline { from_us, fault: fault as usize, steps }
    }

    fn step_of(&self, at_us: u64) -> Option<usize> {
        Some((at_us.checked_sub(self.from_us)? / STEP_US) as usize)
    }

    fn at(&mut self, at_us: u64) -> Option<&mut Step> {
        self.step_of(at_us).and_then(|nth| self.steps.get_mut(nth))
    }

    pub fn add(&mut self, record: &Record, is_affected: bool) {
        if let Some(step) = self.at(record.due_us) {
            if is_affected { &mut step.affected } else { &mut step.others }.add(record);
        }
        if let Some(step) = self.at(record.answered_us) {
            step.commits_answered += u64::from(record.reply().is_some());
        }
        if is_affected {
            let [first, end] = [record.due_us + TICK_US, record.answered_us]
                .map(|us| self.step_of(us).map_or(0, |nth| nth + 1));
            self.steps.iter_mut().take(end).skip(first).for_each(|step| step.backlog += 1);
        }
    }

    pub fn coarsen(&mut self) {
        self.steps
            .iter_mut()
            .flat_map(|step| [&mut step.affected, &mut step.others])
            .for_each(Tally::coarsen);
    }

    /// `other` must be of the same run and fault.
    pub fn absorb(&mut self, other: Timeline) {
        for (step, other) in self.steps.iter_mut().zip(other.steps) {
            step.affected.absorb(other.affected);
            step.others.absorb(other.others);
            step.commits_answered += other.commits_answered;
            step.backlog += other.backlog;
        }
    }

    /// Until the first step at which the backlog is down to 1% of a step's tasks, and both that step and the
    /// second that it begins are within the tick.
    pub fn steps_to_recover(&self, back_us: u64) -> Option<u64> {
        let outage = self.steps.get(self.fault..self.step_of(back_us)?.min(self.steps.len()))?;
        let has_recovered = |second: &[Step]| {
            let Step { affected, backlog, .. } = &second[0];
            backlog * 100 <= affected.figures.offered
                && affected.figures.is_within_tick()
                && is_within_tick(second.iter().map(|step| &step.affected))
        };
        outage.windows(SECOND).position(has_recovered).map(|steps| steps as u64)
    }

    pub fn stalls_after(&self, back_us: u64) -> bool {
        let after = self.steps.get(self.step_of(back_us).unwrap_or(0)..).unwrap_or_default();
        let is_calm =
            |second: &[Step]| is_within_tick(second.iter().flat_map(|it| [&it.affected, &it.others]));
        !after.windows(SECOND).all(is_calm)
    }

    pub fn finish(self) -> Vec<Moment> {
        let p99_ms = |tally: Tally| Some(tally.finish()).filter(|it| it.offered > 0).map(|it| it.wait.p99_ms);
        let moment = |(nth, step): (i64, Step)| Moment {
            from_ms: nth * STEP_US as i64 / 1000,
            commits_answered: step.commits_answered,
            affected_p99_ms: p99_ms(step.affected),
            others_p99_ms: p99_ms(step.others),
        };
        (-(self.fault as i64)..).zip(self.steps).map(moment).collect()
    }
}

fn is_within_tick<'a>(tallies: impl Iterator<Item = &'a Tally>) -> bool {
    let sum = |(slow, all), tally: &Tally| (slow + tally.figures.over_tick, all + tally.figures.offered);
    let (slow, all) = tallies.fold((0, 0), sum);
    slow * 100 <= all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Fate;
    use crate::task::Task;

    /// A task is due each millisecond for 10 s, with the fault at 2 s.
    fn timeline(answered_ms: impl Fn(u64) -> u64) -> Timeline {
        let mut timeline = Timeline::new(2_000_000, 0..10_000_000);
        for ms in 0..10_000 {
            let (task, fate) = (Task::Gather {}, Fate::Committed(Default::default()));
            let (due_us, answered_us) = (ms * 1000, answered_ms(ms) * 1000);
            let (player, storm, refused) = (0, false, false);
            let record =
                Record { player, seq: ms, task, storm, due_us, sent_us: due_us, answered_us, refused, fate };
            timeline.add(&record, true);
        }
        timeline
    }

    #[test]
    fn recovery_is_not_over_until_the_backlog_is() {
        for (answered_ms, steps) in [(2_450, Some(5)), (3_250, Some(13)), (6_000, None)] {
            let timeline = timeline(|ms| if (2_000..2_300).contains(&ms) { answered_ms } else { ms + 5 });
            assert_eq!(timeline.steps_to_recover(6_000_000), steps);
        }
    }

    #[test]
    fn a_second_stall_is_any_slow_second_after_the_return() {
        for (slow, stalls) in [(5_000..5_500, false), (8_000..8_010, false), (8_000..8_011, true)] {
            let timeline = timeline(|ms| ms + if slow.contains(&ms) { 60 } else { 5 });
            assert_eq!(timeline.stalls_after(6_000_000), stalls);
        }
    }
}

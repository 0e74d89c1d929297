//! How long players waited, worked out from the history once the run is over.

use std::collections::BTreeMap;
use std::ops::Range;

use hdrhistogram::Histogram;
use serde::Serialize;

use super::settling::Settling;
use crate::history::{Fate, History, NEVER, Record};
use crate::traffic::SECOND_US;

pub const TICK_US: u64 = 50_000;
pub const WINDOW_US: u64 = 10 * SECOND_US;
/// A kind of task must be within the tick on its own once this many were sent.
const ENOUGH_OF_A_KIND: u64 = 1_000;
/// An answer that takes longer than this is late.
const LATE_US: u64 = 10 * SECOND_US;
/// The wait of a refused, late or unanswered task. JSON has no infinity, so it is an hour.
pub const FOREVER_MS: f64 = 3_600_000.0;

/// `None` is slower than any limit.
fn wait_us(record: &Record) -> Option<u64> {
    let wait_us = record.answered_us.saturating_sub(record.due_us);
    (!record.refused && record.fate != Fate::Unavailable && wait_us <= LATE_US).then_some(wait_us)
}

pub fn is_slow(record: &Record) -> bool {
    wait_us(record).is_none_or(|wait_us| wait_us > TICK_US)
}

/// What became of some tasks.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Figures {
    pub offered: u64,
    pub committed: u64,
    /// By the game.
    pub rejected: u64,
    /// Rejected by the cluster.
    pub unavailable: u64,
    pub unanswered: u64,
    /// Turned away with `busy` at least once, whatever came of it later.
    pub refused: u64,
    pub late: u64,
    pub over_tick: u64,
    #[serde(flatten)]
    pub wait: Percentiles,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Figures {
    /// Decided by counting, so no rounding in a histogram can tip it.
    pub fn is_within_tick(&self) -> bool {
        self.over_tick * 100 <= self.offered
    }
}

/// The tasks that were due in one stretch of the run.
#[derive(Clone, Debug, Serialize)]
pub struct Stretch {
    pub from_s: f64,
    /// Commits that were answered in this stretch, whenever they were due.
    pub commits_answered: u64,
    #[serde(flatten)]
    pub figures: Figures,
}

/// All but `timeline` is about the timed part only.
#[derive(Clone, Debug, Serialize)]
pub struct Timing {
    pub within_tick: bool,
    pub offered_per_s: f64,
    /// Commits that were answered during the timed part, so a backlog that drains later adds nothing.
    pub committed_per_s: f64,
    #[serde(flatten)]
    pub all: Figures,
    /// How long the answered tasks really took, refused and late ones included.
    pub answered: Percentiles,
    /// How long after its time the generator got to each task. It is part of the task's wait.
    pub generator_lateness: Percentiles,
    /// Of a lot that was being bid on heavily: at most how long after its time it was settled.
    pub settled_within_ms: Option<f64>,
    pub storm: Option<Figures>,
    pub outside_storm: Option<Figures>,
    pub kinds: BTreeMap<&'static str, Figures>,
    pub windows: Vec<Stretch>,
    /// Every second from the start of the warm-up to the last answer.
    pub timeline: Vec<Stretch>,
}

impl Timing {
    pub fn of(history: &History, timed_us: Range<u64>) -> Timing {
        let (mut all, mut storm, mut calm) = (Tally::default(), Tally::default(), Tally::default());
        let (mut answered, mut lateness) = (Spread::default(), Spread::default());
        let mut kinds = BTreeMap::<_, Tally>::new();
        let mut windows = Series { from_us: timed_us.start, step_us: WINDOW_US, stretches: Vec::new() };
        let mut timeline = Series { from_us: 0, step_us: SECOND_US, stretches: Vec::new() };
        let mut settling = Settling::default();
        for (_, record) in history.iter() {
            settling.add(&record);
            timeline.at(record.due_us).0.add(&record);
            if record.reply().is_some() {
                timeline.at(record.answered_us).1 += 1;
                if timed_us.contains(&record.answered_us) {
                    windows.at(record.answered_us).1 += 1;
                }
            }
            if timed_us.contains(&record.due_us) {
                let side = if record.storm { &mut storm } else { &mut calm };
                let kind = kinds.entry(record.task.name()).or_default();
                for tally in [&mut all, side, kind, &mut windows.at(record.due_us).0] {
                    tally.add(&record);
                }
                lateness.add(record.sent_us.saturating_sub(record.due_us));
                if record.answered_us != NEVER {
                    answered.add(record.answered_us.saturating_sub(record.due_us));
                }
            }
        }
        let (all, windows) = (all.finish(), windows.finish());
        let kinds: BTreeMap<_, _> = kinds.into_iter().map(|(name, tally)| (name, tally.finish())).collect();
        let common_kinds = kinds.values().filter(|kind| kind.offered >= ENOUGH_OF_A_KIND);
        let seconds = (timed_us.end - timed_us.start) as f64 / 1e6;
        let storm = Some(storm.finish()).filter(|storm| storm.offered > 0);
        Timing {
            within_tick: all.offered > 0
                && windows
                    .iter()
                    .map(|window| &window.figures)
                    .chain(common_kinds)
                    .all(Figures::is_within_tick),
            offered_per_s: all.offered as f64 / seconds,
            committed_per_s: windows.iter().map(|window| window.commits_answered).sum::<u64>() as f64
                / seconds,
            all,
            answered: answered.finish(),
            generator_lateness: lateness.finish(),
            settled_within_ms: settling.finish(),
            outside_storm: storm.is_some().then(|| calm.finish()),
            storm,
            kinds,
            windows,
            timeline: timeline.finish(),
        }
    }
}

struct Series {
    from_us: u64,
    step_us: u64,
    stretches: Vec<(Tally, u64)>,
}

impl Series {
    fn at(&mut self, at_us: u64) -> &mut (Tally, u64) {
        let nth = ((at_us - self.from_us) / self.step_us) as usize;
        if nth >= self.stretches.len() {
            self.stretches.resize_with(nth + 1, Default::default);
        }
        &mut self.stretches[nth]
    }

    fn finish(self) -> Vec<Stretch> {
        let starts = (self.from_us..).step_by(self.step_us as usize);
        let stretch = |(from_us, (tally, commits_answered)): (u64, (Tally, u64))| Stretch {
            from_s: from_us as f64 / 1e6,
            commits_answered,
            figures: tally.finish(),
        };
        starts.zip(self.stretches).map(stretch).collect()
    }
}

#[derive(Default)]
pub struct Tally {
    pub figures: Figures,
    waits: Spread,
}

impl Tally {
    pub fn add(&mut self, record: &Record) {
        let figures = &mut self.figures;
        figures.offered += 1;
        *match record.fate {
            Fate::Committed(_) | Fate::Garbled(_) => &mut figures.committed,
            Fate::Rejected(_) => &mut figures.rejected,
            Fate::Unavailable => &mut figures.unavailable,
            Fate::Unknown | Fate::Unsent => &mut figures.unanswered,
        } += 1;
        figures.refused += u64::from(record.refused);
        figures.late += u64::from((record.due_us + LATE_US + 1..NEVER).contains(&record.answered_us));
        figures.over_tick += u64::from(is_slow(record));
        self.waits.add(wait_us(record).unwrap_or(FOREVER_MS as u64 * 1000));
    }

    pub fn finish(self) -> Figures {
        Figures { wait: self.waits.finish(), ..self.figures }
    }
}

/// Durations in microseconds, to three digits.
pub(super) struct Spread(Histogram<u64>);

impl Default for Spread {
    fn default() -> Spread {
        Spread(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Spread {
    pub fn add(&mut self, duration_us: u64) {
        self.0.record(duration_us).expect("the histogram grows as needed");
    }

    pub fn finish(self) -> Percentiles {
        let ms = |quantile| (self.0.value_at_quantile(quantile) as f64 / 1e3).min(FOREVER_MS);
        Percentiles { p50_ms: ms(0.5), p99_ms: ms(0.99), p999_ms: ms(0.999), max_ms: ms(1.0) }
    }
}

//! How long players waited, worked out from the history once the run is over.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::settling::Settling;
use super::tally::{Spread, Tally};
use crate::history::{Fate, History, NEVER, Record};
use crate::traffic::SECOND_US;

pub const TICK_US: u64 = 50_000;
pub const WINDOW_US: u64 = 10 * SECOND_US;
/// A kind of task must be within the tick on its own once this many were sent.
const ENOUGH_OF_A_KIND: u64 = 1_000;
/// An answer that takes longer than this is late.
pub(super) const LATE_US: u64 = 10 * SECOND_US;
/// The wait of a refused, late or unanswered task. JSON has no infinity, so it is an hour.
pub const FOREVER_MS: f64 = 3_600_000.0;

/// `None` is slower than any limit.
pub(super) fn wait_us(record: &Record) -> Option<u64> {
    let wait_us = record.answered_us.saturating_sub(record.due_us);
    let is_served = !record.refused && !matches!(record.fate, Fate::Unavailable | Fate::GivenUp);
    (is_served && wait_us <= LATE_US).then_some(wait_us)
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
    /// By their clients. They count as slower than any limit.
    pub given_up: u64,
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
    /// All tasks of the players who sent any of a storm's. A session's tasks run in order, so the others wait behind those.
    pub participants: Option<Figures>,
    /// In a storm, the tasks of the players who sent none of it.
    pub bystanders: Option<Figures>,
    pub kinds: BTreeMap<String, Figures>,
    pub windows: Vec<Stretch>,
    /// Every second from the start of the warm-up to the last answer.
    pub timeline: Vec<Stretch>,
}

impl Timing {
    pub fn of(history: &History, timed_us: Range<u64>) -> Timing {
        Tallies::of(history, timed_us).finish()
    }
}

/// A [`Timing`] in the making.
#[derive(Default, Serialize, Deserialize)]
pub struct Tallies {
    timed_us: Range<u64>,
    storm: Tally,
    /// The participants' tasks outside the storm.
    aside: Tally,
    bystanders: Tally,
    kinds: BTreeMap<String, Tally>,
    answered: Spread,
    lateness: Spread,
    windows: Series,
    timeline: Series,
    settling: Settling,
}

impl Tallies {
    /// `history` must have all the tasks of its players.
    pub fn of(history: &History, timed_us: Range<u64>) -> Tallies {
        let windows = Series { from_us: timed_us.start, step_us: WINDOW_US, stretches: Vec::new() };
        let timeline = Series { from_us: 0, step_us: SECOND_US, stretches: Vec::new() };
        let mut tallies = Tallies { timed_us, windows, timeline, ..Tallies::default() };
        let participants: FxHashSet<u32> =
            history.iter().filter_map(|(_, record)| record.storm.then_some(record.player)).collect();
        history.iter().for_each(|(_, record)| tallies.add(&record, participants.contains(&record.player)));
        tallies
    }

    fn add(&mut self, record: &Record, takes_part: bool) {
        self.settling.add(record);
        self.timeline.at(record.due_us).0.add(record);
        if record.reply().is_some() {
            self.timeline.at(record.answered_us).1 += 1;
            if self.timed_us.contains(&record.answered_us) {
                self.windows.at(record.answered_us).1 += 1;
            }
        }
        if self.timed_us.contains(&record.due_us) {
            let side = match (record.storm, takes_part) {
                (true, _) => &mut self.storm,
                (false, true) => &mut self.aside,
                (false, false) => &mut self.bystanders,
            };
            let kind = match self.kinds.get_mut(record.task.name()) {
                Some(kind) => kind,
                None => self.kinds.entry(record.task.name().into()).or_default(),
            };
            for tally in [side, kind, &mut self.windows.at(record.due_us).0] {
                tally.add(record);
            }
            self.lateness.add(record.sent_us.saturating_sub(record.due_us));
            if record.answered_us != NEVER {
                self.answered.add(record.answered_us.saturating_sub(record.due_us));
            }
        }
    }

    /// Makes the timeline smaller, which is most of the whole.
    pub fn coarsen(&mut self) {
        self.timeline.stretches.iter_mut().for_each(|(tally, _)| tally.coarsen());
    }

    /// `other` must be of the same run.
    pub fn absorb(&mut self, other: Tallies) {
        self.storm.absorb(other.storm);
        self.aside.absorb(other.aside);
        self.bystanders.absorb(other.bystanders);
        other.kinds.into_iter().for_each(|(name, tally)| self.kinds.entry(name).or_default().absorb(tally));
        self.answered.absorb(other.answered);
        self.lateness.absorb(other.lateness);
        self.windows.absorb(other.windows);
        self.timeline.absorb(other.timeline);
        self.settling.absorb(other.settling);
    }

    pub fn finish(self) -> Timing {
        let Tallies {
            timed_us,
            storm,
            aside,
            bystanders,
            kinds,
            answered,
            lateness,
            windows,
            timeline,
            settling,
        } = self;
        let sum = |parts: &[&Tally]| {
            let mut sum = Tally::default();
            parts.iter().for_each(|&part| sum.absorb(part.clone()));
            sum.finish()
        };
        let in_a_storm =
            |parts: &[&Tally]| Some(sum(parts)).filter(|it| it.offered > 0 && storm.figures.offered > 0);
        let (all, windows) = (sum(&[&storm, &aside, &bystanders]), windows.finish());
        let kinds: BTreeMap<_, _> = kinds.into_iter().map(|(name, tally)| (name, tally.finish())).collect();
        let common_kinds = kinds.values().filter(|kind| kind.offered >= ENOUGH_OF_A_KIND);
        let seconds = (timed_us.end - timed_us.start) as f64 / 1e6;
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
            storm: in_a_storm(&[&storm]),
            outside_storm: in_a_storm(&[&aside, &bystanders]),
            participants: in_a_storm(&[&storm, &aside]),
            bystanders: in_a_storm(&[&bystanders]),
            kinds,
            windows,
            timeline: timeline.finish(),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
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

    fn absorb(&mut self, other: Series) {
        let mut others = other.stretches.into_iter();
        for ((tally, commits), (other, more)) in self.stretches.iter_mut().zip(&mut others) {
            tally.absorb(other);
            *commits += more;
        }
        self.stretches.extend(others);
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

//! One machine's share of a run, without its history.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::Span;
use super::writes::Writes;
use crate::history::Record;
use crate::part::Part;
use crate::play::{Script, Share};
use crate::report::{Machine, Passage, STEP_US, Tallies, is_slow};
use crate::servers::NodeLoad;

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub script: Script,
    pub share: Share,
    pub start_unix_us: u64,
    pub stay: Stay,
    pub tallies: Tallies,
    pub steps: Steps,
    pub passage: Option<Passage>,
    pub writes: Writes,
    pub resumes: u64,
    pub machines: Vec<Machine>,
    pub nodes: Vec<NodeLoad>,
}

/// How a machine's players came and went.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stay {
    /// Whether no lot had been written yet. If one had, somebody has played here before.
    pub world_looked_new: bool,
    pub login: Span,
    pub left_unix_us: u64,
}

/// For each 100 ms of the run: how many tasks were due, and how many of those were over the tick.
#[derive(Default, Serialize, Deserialize)]
pub struct Steps(Vec<(u64, u64)>);

/// Steps on end that were not within the tick, for all players together.
#[derive(Debug, PartialEq, Serialize)]
pub struct Stall {
    pub from_s: f64,
    pub lasted_ms: u64,
    pub over_tick: u64,
}

impl Run {
    /// `outage_us` runs from a fault until it was undone, on the run's clock.
    pub fn of(part: &Part, outage_us: Option<Range<u64>>) -> Result<Run> {
        let (history, timed_us) = (&part.played.history, part.script.timed_us());
        ensure!(
            outage_us.as_ref().is_none_or(|it| timed_us.contains(&it.start) && it.start < it.end),
            "a fault must come in the timed part of the run, and before it is undone"
        );
        let (mut tallies, mut steps) = (Tallies::of(history, timed_us.clone()), Steps::default());
        history.iter().for_each(|(_, record)| steps.add(&record));
        tallies.coarsen();
        Ok(Run {
            script: part.script.clone(),
            share: part.share,
            start_unix_us: part.start_unix_us,
            stay: part.stay,
            tallies,
            steps,
            passage: outage_us.map(|outage_us| Passage::by_waits(&part.played, outage_us, timed_us)),
            writes: Writes::of(history, part.start_unix_us),
            resumes: part.played.resumes,
            machines: part.machines.clone(),
            nodes: part.nodes.clone(),
        })
    }

    /// Takes in the other's figures. The writes are judged apart, since they may span several runs.
    pub fn absorb(&mut self, other: Run) -> Result<()> {
        let outage_us = |run: &Run| run.passage.as_ref().map(Passage::outage_us);
        ensure!(
            outage_us(self) == outage_us(&other),
            "part {} was summarized with another fault than part {}; give all the same --fault-at and --back-at",
            other.share,
            self.share
        );
        self.passage.iter_mut().zip(other.passage).for_each(|(passage, other)| passage.absorb(other));
        self.tallies.absorb(other.tallies);
        self.steps.absorb(&other.steps);
        self.resumes += other.resumes;
        self.machines.extend(other.machines);
        self.nodes.extend(other.nodes);
        Ok(())
    }
}

impl Steps {
    fn at(&mut self, nth: usize) -> &mut (u64, u64) {
        self.0.resize(self.0.len().max(nth + 1), (0, 0));
        &mut self.0[nth]
    }

    fn add(&mut self, record: &Record) {
        let (offered, slow) = self.at((record.due_us / STEP_US) as usize);
        *offered += 1;
        *slow += u64::from(is_slow(record));
    }

    fn absorb(&mut self, other: &Steps) {
        for (nth, more) in other.0.iter().enumerate() {
            let step = self.at(nth);
            *step = (step.0 + more.0, step.1 + more.1);
        }
    }

    pub fn stalls(&self) -> Vec<Stall> {
        let steps: Vec<_> =
            (0..).zip(&self.0).map(|(nth, &(all, slow))| (nth, slow * 100 > all, slow)).collect();
        let stall = |steps: &[(u64, bool, u64)]| Stall {
            from_s: (steps[0].0 * STEP_US) as f64 / 1e6,
            lasted_ms: steps.len() as u64 * STEP_US / 1000,
            over_tick: steps.iter().map(|step| step.2).sum(),
        };
        steps.chunk_by(|a, b| a.1 == b.1).filter(|steps| steps[0].1).map(stall).collect()
    }
}

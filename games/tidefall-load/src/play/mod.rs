//! The simulated players. Each has a session on a connection of its own, and sends each task when it is
//! due, whether or not the earlier ones have been answered.
//!
//! Players are split by [`Share`], three times over: among machines, among the [`workers`] of a machine,
//! and among the threads of a [`Crowd`].

mod clock;
mod crowd;
mod ledger;
mod pushes;
pub mod workers;

use std::fmt;
use std::ops::{Add, Range};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidefall::Size;

pub use clock::{Clock, unix_us};
pub use crowd::Crowd;
pub use pushes::{Pushes, Watch};

use crate::history::History;
use crate::traffic::{Generator, Plan, SECOND_US, Scenario, Traffic, play_per_s, trace};

/// This keeps a thread about a third busy, and twice that with TLS and players who move. Its lateness would count as waiting.
const TASKS_PER_THREAD_PER_S: f64 = 15_000.0;

/// What is to be played.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Script {
    Scenario(Plan),
    Trace { path: PathBuf, size: Size, timed_us: Range<u64> },
}

impl Script {
    pub fn size(&self) -> Size {
        let (Script::Scenario(Plan { size, .. }) | Script::Trace { size, .. }) = self;
        *size
    }

    /// From the end of the warm-up to the end of the run.
    pub fn timed_us(&self) -> Range<u64> {
        let (Script::Scenario(Plan { timed_us, .. }) | Script::Trace { timed_us, .. }) = self;
        timed_us.clone()
    }

    /// A second before it begins, so that only a slow login delays its tasks. 0 stands for any time before the start.
    pub fn logs_in_at_us(&self, player: u32) -> u64 {
        match self {
            Script::Scenario(plan) => plan.begins_at_us(player).saturating_sub(SECOND_US),
            Script::Trace { .. } => 0,
        }
    }

    pub fn is_same_as(&self, other: &Script) -> bool {
        match (self, other) {
            // A trace may lie in a different folder on each machine.
            (Script::Trace { .. }, Script::Trace { .. }) => {
                (self.size(), self.timed_us()) == (other.size(), other.timed_us())
            }
            _ => self == other,
        }
    }

    /// About the highest rate of tasks, and of pushes. A trace is taken to be like a burst.
    pub fn most_per_s(&self) -> f64 {
        match self {
            Script::Scenario(plan) => {
                let storm_per_s = if plan.scenario.has_storm() { plan.storm_per_s } else { 0 };
                // A crowd is sent a little more than one push for each task, which costs less than a task.
                let with_pushes = if plan.scenario == Scenario::Crowd { 1.75 } else { 1.0 };
                with_pushes * play_per_s(plan.size, plan.scenario.has_bursts()) + f64::from(storm_per_s)
            }
            Script::Trace { size, .. } => play_per_s(*size, true),
        }
    }

    /// How many threads it takes to play this many times its rate.
    pub fn threads(&self, times: f64) -> u32 {
        (times * self.most_per_s() / TASKS_PER_THREAD_PER_S).ceil().max(1.0) as u32
    }

    /// Those who watch the boss, if this is a script in which players watch and listen.
    pub fn raiders(&self) -> Result<Option<Vec<u32>>> {
        let Script::Scenario(plan @ Plan { scenario: Scenario::Crowd, .. }) = self else { return Ok(None) };
        Ok(Some(Generator::new(plan.clone())?.raiders().to_vec()))
    }

    pub fn traffic(&self) -> Result<Traffic> {
        let end_us = self.timed_us().end;
        Ok(match self {
            Script::Scenario(plan) => Box::new(Generator::new(plan.clone())?.map(Ok)),
            Script::Trace { path, size, .. } => Box::new(
                trace::Reader::open_in(path, Some(*size))?
                    .take_while(move |next| !next.as_ref().is_ok_and(|a| a.due_us >= end_us)),
            ),
        })
    }
}

/// All that some players need to know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub script: Script,
    pub urls: Vec<String>,
    pub share: Share,
    pub threads: u32,
    /// How long to wait for answers after the run's end.
    pub patience_us: u64,
    /// The tasks' longest time to live, if they have any.
    pub give_up_after: Option<Duration>,
}

/// The players, or the lanes of a world, whose numbers leave `index` when divided by `of`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub of: u32,
}

impl Share {
    pub const ALL: Share = Share { index: 0, of: 1 };

    pub fn players(self, size: Size) -> impl ExactSizeIterator<Item = u32> {
        (self.index..size.players).step_by(self.of as usize)
    }

    /// A player's place among [`Share::players`].
    pub fn place(self, player: u32) -> Option<usize> {
        (player % self.of == self.index).then_some((player / self.of) as usize)
    }

    /// Deals the players out in turn.
    pub fn split(self, ways: u32) -> impl Iterator<Item = Share> {
        (0..ways).map(move |way| Share { index: self.index + way * self.of, of: self.of * ways })
    }

    pub fn check_whole(shares: impl Iterator<Item = Share>) -> Result<()> {
        let mut given: Vec<_> = shares.collect();
        given.sort_by_key(|share| share.index);
        let listed: Vec<_> = given.iter().map(Share::to_string).collect();
        ensure!(
            given.iter().copied().eq(Share::ALL.split(given.len() as u32)),
            "give each part exactly once; these are {}",
            listed.join(", ")
        );
        Ok(())
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.of)
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Share, &'static str> {
        let numbers =
            text.split_once('/').and_then(|(nth, of)| Some((nth.parse::<u16>().ok()?, of.parse().ok()?)));
        match numbers {
            Some((nth, of)) if (1..=of).contains(&nth) => {
                Ok(Share { index: u32::from(nth) - 1, of: of.into() })
            }
            _ => Err("write I/N, with I from 1 to N: the second part of three is 2/3"),
        }
    }
}

/// Running totals, for the progress bar.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    pub sent: u64,
    pub finished: u64,
    pub committed: u64,
    pub slow: u64,
}

impl Add for Pulse {
    type Output = Pulse;

    fn add(self, other: Pulse) -> Pulse {
        Pulse {
            sent: self.sent + other.sent,
            finished: self.finished + other.finished,
            committed: self.committed + other.committed,
            slow: self.slow + other.slow,
        }
    }
}

/// What some players went through.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Played {
    pub history: History,
    /// How often a session lost its connection, and made another.
    pub resumes: u64,
    pub sessions: Vec<Itinerary>,
    /// How many processes kept the time.
    pub clocks: u32,
    /// The processor time that they used while playing.
    pub cpu_us: u64,
    pub pushes: Pushes,
}

impl Played {
    pub fn absorb(&mut self, other: Played) {
        self.history.append(other.history);
        self.resumes += other.resumes;
        self.sessions.extend(other.sessions);
        self.clocks += other.clocks;
        self.cpu_us += other.cpu_us;
        self.pushes.absorb(other.pushes);
    }
}

/// A player's session, and the nodes that it was at. A node is a place in [`Job::urls`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Itinerary {
    pub player: u32,
    pub name: String,
    /// When it came to each, at its login or after losing a connection.
    pub nodes: Vec<(u64, usize)>,
    /// When it came to each by following a hint.
    pub moves: Vec<(u64, usize)>,
}

impl Itinerary {
    pub fn node_at(&self, at_us: u64) -> Option<usize> {
        let before = self.nodes.iter().chain(&self.moves).filter(|&&(since_us, _)| since_us <= at_us);
        before.max_by_key(|&&(since_us, _)| since_us).map(|&(_, node)| node)
    }

    /// When it next came to another node than this one, for whatever reason.
    pub fn left_after(&self, at_us: u64, node: usize) -> Option<u64> {
        let stays = self.nodes.iter().chain(&self.moves);
        stays.filter(|&&(since_us, to)| since_us > at_us && to != node).map(|&(since_us, _)| since_us).min()
    }

    /// When it next lost its node, and resumed at another.
    pub fn fled_after(&self, at_us: u64) -> Option<u64> {
        let has_fled =
            |&&(since_us, to): &&(u64, usize)| since_us > at_us && self.node_at(since_us - 1) != Some(to);
        self.nodes.iter().find(has_fled).map(|&(since_us, _)| since_us)
    }
}

/// Players who are connected, and wait for the start.
pub trait Players {
    /// Plays to the end, and reports a pulse several times a second.
    fn play(self: Box<Self>, clock: Clock, report: &mut dyn FnMut(Pulse)) -> Result<Played>;
}

//! What every simulated part shares: virtual time, the agenda of what happens next, and the dice.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;
use unzoned_cell::finding::Finding;
use unzoned_cell::page::Page;
use unzoned_cell::query::Reply;
use unzoned_cell::{CellId, NodeId};
pub use unzoned_check::Micros;

use crate::Coverage;
use crate::dice::Dice;
use crate::disk::Job;
use crate::faults::Fault;
use crate::lines::{Down, LineId, Up};
use crate::nemesis::Menace;
use crate::network::InFlight;
use crate::process::Input;
use crate::trap::Trap;

pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

/// Counts a node's starts. What was meant for an earlier life is dropped.
pub type Life = u32;

pub enum Happening {
    Arrival(InFlight),
    Input(NodeId, Life, Input),
    Disk(NodeId, CellId, Job),
    ToGateway(LineId, Up),
    ToPlayer(LineId, Down),
    /// A player's own next move.
    Play(usize),
    /// A timeout in a player's client.
    Wake(usize),
    Fault(Fault),
    Nemesis,
    /// A fault that strikes if it is still fair by then, perhaps for a given time.
    Strike(Menace, NodeId, Option<Micros>),
    /// The next step of a plot.
    Plot,
    /// Leases, reports and the planner.
    Control,
    /// An operator starts a backup.
    BackUp,
    /// A reply reaches an operator's tool, or with `None` its wait is over.
    Tool(u64, Option<Reply>),
}

pub struct Env {
    pub now: Micros,
    /// What passes between any two happenings, so that a history's instants differ. In a large cluster that
    /// would slow the clock, since a second has millions of them.
    pub least_step: Micros,
    pub dice: Dice,
    pub coverage: Coverage,
    pub trap: Option<Trap>,
    /// What operators would have been shown.
    pub diaries: Page,
    pub findings: Vec<Finding>,
    /// Ties are broken by the order of scheduling. The last number is a place in `happenings`.
    agenda: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    happenings: Vec<Option<Happening>>,
    free: Vec<usize>,
    scheduled: u64,
    digest: FxHasher,
}

impl Env {
    pub fn new(seed: u64) -> Env {
        Env {
            now: 0,
            least_step: 1,
            dice: Dice::new(seed),
            coverage: Coverage::default(),
            trap: None,
            diaries: Page::default(),
            findings: Vec::new(),
            agenda: BinaryHeap::new(),
            happenings: Vec::new(),
            free: Vec::new(),
            scheduled: 0,
            digest: FxHasher::default(),
        }
    }

    pub fn after(&mut self, delay: Micros, happening: Happening) {
        self.at(self.now + delay, happening);
    }

    pub fn at(&mut self, time: Micros, happening: Happening) {
        let place = self.free.pop().unwrap_or_else(|| {
            self.happenings.push(None);
            self.happenings.len() - 1
        });
        self.happenings[place] = Some(happening);
        self.scheduled += 1;
        self.agenda.push(Reverse((time.max(self.now), self.scheduled, place)));
    }

    /// Moves time on to the next happening.
    pub fn next(&mut self) -> Happening {
        let Reverse((time, _, place)) = self.agenda.pop().expect("the control plane ticks for ever");
        self.now = time.max(self.now + self.least_step);
        self.free.push(place);
        self.happenings[place].take().expect("a scheduled place is filled")
    }

    /// Adds to the digest of the run, which shows whether a replay was exact.
    pub fn witness(&mut self, what: impl Hash) {
        (self.now, what).hash(&mut self.digest);
    }

    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }
}

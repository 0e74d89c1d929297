//! Admission control: limits how many jobs gather objects from other cells at once.
//!
//! A job that gathers holds pins and loans, which make others wait, which then hold theirs. Past a point, each
//! one more lowers the throughput, and a cell that once falls behind never catches up. So the excess queues
//! here, holding nothing. Jobs that need no other cell never queue here, nor do visitors, but both take up
//! places while they wait. Where that point lies depends on the game and the network, so the number of places
//! follows the share of loans that somebody else is waiting for.
//!
//! A watch that needs no other cell takes no place. Renewals never end, and those that wait for the disk could
//! keep the queue shut for good. Nor does a job that is in line behind a reservation.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::leader::placement::{FEW_CELLS, Placement};
use crate::leader::route::job::Job;
use crate::leader::route::waiting::Waiting;
use crate::state::books::Tenure;
use crate::wire::errand::Need;
use crate::{CellId, Config, Event, NodeId, Time};

/// The most places, as a multiple of [`Config::gathering`].
const MAX_SHARE: usize = 32;
/// With this many more gathering than there are places, in the same unit, other cells are asked to send no more.
const CROWD_SHARE: usize = 12;
/// There are more places while fewer loans than this are recalled, and fewer while half as many again are.
const CALM: f32 = 0.12;
/// Fewer loans than this say nothing.
const SAMPLE: u64 = 64;
/// While a cell is silent, a job that has waited this long is taken to be waiting for it, and gives up its place.
const OVERDUE: Duration = Duration::from_millis(50);

/// In a large world, a node counts as silent once it holds up one in so many of the places.
const PILE_SHARE: usize = 8;

/// Longer than [`OVERDUE`], so that the queue rides out a stall of the cells that it waits for.
const JAMMED: Duration = Duration::from_millis(75);

#[derive(Debug)]
pub(crate) struct Admission {
    queue: VecDeque<Box<Job>>,
    /// As of the last sweep.
    overdue: usize,
    least_places: usize,
    places: usize,
    /// How many loans had been granted and recalled when the places were last adjusted.
    counted: (u64, u64),
}

impl Admission {
    pub fn new(config: &Config) -> Admission {
        let places = config.gathering;
        Admission { queue: VecDeque::new(), overdue: 0, least_places: places, places, counted: (0, 0) }
    }

    pub fn sweep(
        &mut self,
        cx: &Context,
        objects: &Objects,
        peers: &Peers,
        placement: &Placement,
        waiting: &Waiting,
    ) {
        let now = cx.now.time;
        let jobs = || waiting.with_places().filter(|job| now - job.turn.since >= OVERDUE);
        let is_outage = if peers.known().len() <= FEW_CELLS {
            peers.known().any(|cell| peers.misses(now, cell))
        } else {
            // Among many cells, most are silent just now. Silence tells only where the waiting jobs pile up.
            let is_missed = |cell: &CellId| peers.misses(now, *cell);
            let missed = jobs().filter_map(|job| awaited(now, objects, placement, job, is_missed));
            pile_up(missed.filter_map(|cell| cx.layout.replicas(cell).first().copied()), self.places)
        };
        self.overdue = if is_outage { jobs().count() } else { 0 };

        // A cell that only borrows learns of conflicts by the pins that it has to give up.
        let count = |events: [Event; 2]| events.map(|event| cx.counters.get(event)).iter().sum::<u64>();
        let counts = (
            count([Event::LoansGranted, Event::TasksWaited]),
            count([Event::LoansRecalled, Event::PinsBroken]),
        );
        let (granted, recalled) = (counts.0 - self.counted.0, counts.1 - self.counted.1);
        if granted >= SAMPLE {
            self.counted = counts;
            let (share, places) = (recalled as f32 / granted as f32, self.places);
            let places = if share > 1.5 * CALM {
                places - places.div_ceil(8)
            } else if share < CALM && !self.queue.is_empty() {
                places + places.div_ceil(8)
            } else {
                places
            };
            self.places = places.clamp(self.least_places, MAX_SHARE * self.least_places);
        }
    }

    pub fn is_open(&self, waiting: &Waiting) -> bool {
        self.gathering(waiting) < self.places
    }

    /// Visitors do not queue here, so there can be many more of them than places.
    pub fn is_overrun(&self, waiting: &Waiting) -> bool {
        self.gathering(waiting) >= self.places + CROWD_SHARE * self.least_places
    }

    fn gathering(&self, waiting: &Waiting) -> usize {
        let others = waiting.stalled() + waiting.behind() + waiting.woken() + waiting.placeless();
        waiting.len().saturating_sub(others + self.overdue)
    }

    pub fn push(&mut self, job: Box<Job>) {
        self.queue.push_back(job);
    }

    pub fn pop(&mut self) -> Option<Box<Job>> {
        self.queue.pop_front()
    }

    /// Whether the queue is so slow that a job should be refused rather than join it.
    pub fn is_jammed(&self, now: Time) -> bool {
        self.queue.front().is_some_and(|job| now - job.turn.since >= JAMMED)
    }

    /// A job that has queued for so long that it should be refused after all.
    pub fn pop_stale(&mut self, now: Time) -> Option<Box<Job>> {
        self.queue.pop_front_if(|job| now - job.turn.since >= 3 * JAMMED)
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }
}

/// A cell that the job must wait for, and that is `chosen`.
pub(crate) fn awaited(
    now: Time,
    objects: &Objects,
    placement: &Placement,
    job: &Job,
    chosen: impl Fn(&CellId) -> bool + Copy,
) -> Option<CellId> {
    let mut lacking = job.needs.iter().filter(|need| objects.get(&need.key, need.access).is_none());
    lacking.find_map(|Need { key, .. }| match objects.tenure(key) {
        Tenure::Lent { to, .. } => Some(to).filter(chosen),
        Tenure::Elsewhere { .. } => {
            Some(placement.locations.whom_to_ask(now, objects, key, true)).filter(chosen)
        }
        _ => objects.holders(key).iter().map(|holder| holder.cell).find(chosen),
    })
}

/// Whether the jobs, which wait for these nodes, wait for any one in numbers.
fn pile_up(awaited: impl Iterator<Item = NodeId>, places: usize) -> bool {
    let mut piles = BTreeMap::<NodeId, usize>::new();
    awaited.for_each(|node| *piles.entry(node).or_default() += 1);
    piles.values().any(|pile| pile * PILE_SHARE >= places)
}

//! Every handler runs in a batch. A busy leader's batches have several lanes, on several threads.
//!
//! ```text
//!               a lane, on any thread
//!              ┌─────────────────────────────────────────────────────────────────────────┐
//!       work ──┤ run on the snapshot ──> take a turn, one lane at a time: ──> compare and ├──> the leader exchanges values,
//!              │                         run again what has been overtaken    encode      │    and appends ops and replies
//!              └─────────────────────────────────────────────────────────────────────────┘
//! ```
//!
//! **A run takes effect in its lane's turn.** If nothing that it used has been written since the snapshot, it has done
//! just what it would have done then. If nothing that it wrote has been used, it counts as the first. Otherwise
//! it runs again, on what the earlier ones have written. So only
//! the handlers of tasks that share an object are serial. Nothing else happens in the cell from the snapshot to the last
//! run, so every right to an object stands too, and the whole batch goes into one entry.
//!
//! A lane that is alone has only its turn, on the leader's own thread.

mod install;
mod lane;
mod results;
mod sizing;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use unzoned_api::host::Logic;

use self::lane::{Batch, Lane, Share};
use self::results::Source;
use self::sizing::{Sizing, Spent, Tally};
use crate::Event;
use crate::leader::Context;
use crate::leader::commit::PERIOD;
use crate::leader::route::job::{Job, Turn};
use crate::leader::run::order::Order;
use crate::leader::run::outcome::Outcome;
use crate::leader::run::scene::Scene;
use crate::leader::scheduler::{Dispatch, Scheduler};
use crate::planted::{self, Bug};
use crate::wire::mail::Read;

/// A batch keeps commits waiting, and goes into one entry.
const BEGINS_LANES_FOR: Duration = Duration::from_millis(3);
const BEGINS_LANES_BELOW_BYTES: usize = 4 << 20;
const MAX_BYTES: usize = 8 << 20;
/// One lane wakes nobody, so it loses nothing by stopping sooner.
const MAX_BYTES_OF_ONE_LANE: usize = 1 << 20;
/// About what share of a large batch's time each thread spends in lanes.
const EFFICIENCY: f32 = 0.6;

#[derive(Default)]
pub(crate) struct Batches {
    /// They pin nothing, so they run or are parked before the broker's next turn.
    boarding: Vec<Passenger>,
    lanes: Vec<Lane>,
    sizing: Sizing,
}

/// Work that is ready, and is not a request in a gateway's buffer.
pub(crate) enum Passenger {
    Job(Box<Job>),
    Read(Read),
}

/// What a batch has left to do.
struct Remains {
    /// How many lanes have run. The work of the others stays where it is.
    begun: usize,
    left: Vec<(Source, Option<Outcome>)>,
    /// The sessions that have moved on, if any job is behind one.
    sessions: Vec<unzoned_api::Key>,
}

impl Batches {
    pub fn boarders(&self) -> usize {
        self.boarding.len()
    }

    /// How many threads could be used now.
    pub fn threads(&self, cx: &Context) -> usize {
        let most = cx.workers.as_ref().map_or(1, |workers| workers.threads());
        match cx.config.thread_work.is_zero() {
            true => most,
            false => most.min(self.sizing.useful_threads(cx.counters.get(Event::TasksCommitted))),
        }
    }

    /// Whether a period's tasks together would often be enough for a second thread.
    pub fn is_worth_waiting_for(&self, cx: &Context, tasks_per_s: f32) -> bool {
        self.sizing.work_of(tasks_per_s * PERIOD.as_secs_f32()) >= 1.5 * cx.config.thread_work.as_secs_f32()
            && self.threads(cx) > 1
    }
}

impl Dispatch<'_> {
    /// Has it run in the next batch, which is now if that has enough to do.
    pub fn board(&mut self, passenger: Passenger) {
        self.jobs.batches.boarding.push(passenger);
        let (batches, lane_tasks) = (&self.jobs.batches, self.cx.config.lane_tasks);
        let lanes = sizing::lanes_for(batches.threads(self.cx));
        if batches.boarding.len() >= lanes * batches.sizing.lane_jobs(lane_tasks) {
            self.run_batch(false);
        }
    }

    pub fn run_alone(&mut self, passenger: Passenger) {
        let others = std::mem::replace(&mut self.jobs.batches.boarding, vec![passenger]);
        self.run_batch(false);
        self.jobs.batches.boarding = others;
    }

    /// Leaves nobody boarding.
    pub fn finish_boarding(&mut self) {
        if !self.objects.draft.is_too_far_ahead() {
            self.run_batch(false);
        }
        std::mem::take(&mut self.jobs.batches.boarding).into_iter().for_each(|it| self.disembark(it, None));
    }

    /// Runs those that are boarding, and then the requests that have arrived, as far as one batch goes.
    /// Returns how many tasks have finished.
    pub fn run_batch(&mut self, takes_arrivals: bool) -> usize {
        if !takes_arrivals && self.jobs.batches.boarding.is_empty() {
            return 0;
        }
        let before = self.cx.counters.get(Event::TasksCommitted);
        let mut passengers = std::mem::take(&mut self.jobs.batches.boarding);
        let (threads, mut shares) = self.plan_batch(&passengers, takes_arrivals);
        if shares.is_empty() {
            return 0;
        }
        let Remains { begun, mut left, sessions } = self.run_shares(threads, &shares);
        shares.truncate(begun);
        let end = shares.iter().flat_map(|share| &share.parts).next_back().cloned();
        drop(shares);
        left.sort_unstable_by_key(|(source, _)| *source);
        let mut outcomes = left.drain(..).peekable();
        for (nth, passenger) in passengers.drain(..).enumerate() {
            let outcome = outcomes.next_if(|(source, _)| *source == Source::Passenger(nth));
            self.disembark(passenger, outcome.and_then(|(_, outcome)| outcome));
        }
        for (source, outcome) in outcomes {
            let Source::Arrival(arrival) = source else { unreachable!("passengers are sorted first") };
            self.conclude_arrival(arrival, outcome);
        }
        (self.jobs.batches.lanes[0].results.left, self.jobs.batches.boarding) = (left, passengers);
        // Only now, since a job may have had its turn before its predecessor.
        sessions.iter().for_each(|session| self.jobs.waiting.wake_behind(self.cx.now.time, session));
        end.into_iter().for_each(|(buffer, last)| self.jobs.arrivals.skip_to(buffer, last.end));
        self.objects.draft.seal_if_full();
        (self.cx.counters.get(Event::TasksCommitted) - before) as usize
    }

    fn plan_batch<'p>(
        &mut self,
        passengers: &'p [Passenger],
        takes_arrivals: bool,
    ) -> (usize, Vec<Share<'p>>) {
        let Scheduler { batches, arrivals, runner, .. } = &mut *self.jobs;
        let (sizing, config) = (&batches.sizing, &self.cx.config);
        let work = sizing.work_in(if takes_arrivals { arrivals.bytes() } else { 0 })
            + sizing.work_of(passengers.len() as f32);
        // Other threads cost more than they save a leader that has time, and no backlog.
        let is_busy = work >= PERIOD.as_secs_f32()
            || batches.is_worth_waiting_for(self.cx, self.placement.tasks_per_s());
        let least = config.thread_work.as_secs_f32();
        let useful = if least > 0.0 { (work / least) as usize } else { usize::MAX };
        let threads = if is_busy { useful.min(batches.threads(self.cx)).max(1) } else { 1 };
        let per_lane = if threads > 1 { sizing.lane_jobs(config.lane_tasks) } else { usize::MAX };
        let share = |(nth, passengers)| Share { passengers, first: nth * per_lane, ..Share::default() };
        let mut shares = Vec::from_iter(passengers.chunks(per_lane).enumerate().map(share));
        let lanes = if takes_arrivals { sizing::lanes_for(threads) } else { 0 };
        for parts in arrivals.shares(sizing.lane_bytes(config.lane_tasks)).take(lanes) {
            match shares.first_mut().filter(|_| threads == 1) {
                Some(only) => only.parts = parts,
                None => shares.push(Share { parts, ..Share::default() }),
            }
        }
        shares.iter_mut().for_each(|share| share.seed = runner.rng.random());
        (threads, shares)
    }

    fn run_shares(&mut self, threads: usize, shares: &[Share]) -> Remains {
        let began = (self.cx.work_clock)();
        let mut all_lanes = std::mem::take(&mut self.jobs.batches.lanes);
        all_lanes.resize_with(all_lanes.len().max(shares.len()), Lane::default);
        let (begun, spent) = self.run_lanes(threads, shares, &mut all_lanes);
        let (ended, lanes) = ((self.cx.work_clock)(), &mut all_lanes[..begun]);
        if !planted::is(Bug::LastLaneWins) {
            lanes.sort_by_key(|lane| lane.results.first_number);
        }
        let sessions = self.install(lanes);
        let mut left = std::mem::take(&mut lanes[0].results.left);
        lanes[1..].iter_mut().for_each(|lane| left.append(&mut lane.results.left));
        let tally: Tally = lanes.iter().map(|lane| lane.results.tally).sum();
        let in_vain: Duration = lanes.iter().map(|lane| lane.results.in_vain).sum();
        self.jobs.batches.lanes = all_lanes;

        let Dispatch { cx, placement, jobs: Scheduler { batches, .. }, .. } = self;
        let bytes = shares[..begun].iter().flat_map(|share| &share.parts).map(|(_, bytes)| bytes.len()).sum();
        let installing = (cx.work_clock)() - ended;
        let work = if threads > 1 {
            batches.sizing.note_batch(tally, bytes, spent, cx.counters.get(Event::TasksCommitted));
            cx.counters.add(Event::TasksInParallel, (tally.committed + tally.rejected) as u64);
            cx.counters.add(Event::TasksConflicted, tally.conflicted as u64);
            // Small batches use the threads badly, which is no sign that the cell is full.
            let at_full_load = spent.all.div_f32(EFFICIENCY * batches.threads(cx) as f32);
            (ended - began).min(at_full_load.max(spent.serial)) + installing
        } else {
            // An attempt that lacked an object would not have been made if one cell had them all.
            let took = (ended - began + installing).saturating_sub(in_vain);
            batches.sizing.note_lane(tally, bytes, took);
            // With more of them, a cell would run its tasks in parallel.
            took / batches.threads(cx).div_ceil(2) as u32
        };
        placement.balance.meter.work.add(work.as_secs_f32());
        cx.counters.add(Event::TasksCommitted, tally.committed as u64);
        cx.counters.add(Event::TasksRejected, tally.rejected as u64);
        Remains { begun, left, sessions }
    }

    /// Returns how many have run.
    fn run_lanes(&mut self, threads: usize, shares: &[Share], lanes: &mut [Lane]) -> (usize, Spent) {
        let Dispatch { cx, objects, peers, placement, jobs, .. } = self;
        let (is_parallel, runner) = (threads > 1, &jobs.runner);
        if is_parallel {
            // The lanes find changes from the values in the cache, so the log must have those.
            objects.draft.log_held();
        }
        let scene = Scene {
            objects: objects.snapshot(),
            waiting: &jobs.waiting,
            mint: &runner.mint,
            bindings: &runner.bindings,
            config: &cx.config,
            term: peers.term(),
            patience: runner.patience,
            first_turn: Turn::new(cx.now.time, None),
            now: cx.now,
            clock: cx.work_clock,
            landed_ms: cx.clock_jumps.landed_ms(),
            sampling: placement.sampling,
            common: cx.diary.common,
            false_starts: runner.false_starts,
            is_packed: placement.balance.is_packed(),
            is_in_storm: runner.hot_spots.are_to_blame(),
            fullness: cx.fullness,
            full_cells: &peers.full_cells,
            is_any_full: cx.is_full() || !peers.full_cells.is_empty(),
            is_stopping: cx.is_stopping,
        };
        let workers = cx.workers.as_ref().filter(|_| is_parallel);
        let batch = &Batch {
            give_way: workers.and_then(|it| it.gives_way()),
            scene,
            arrivals: &jobs.arrivals,
            prefetch: &placement.prefetch,
            stopwatch: &cx.stopwatch,
            contended: if is_parallel { jobs.batches.sizing.contended() } else { Vec::new() },
            is_parallel,
        };
        let (bytes, clock) = (&AtomicUsize::new(0), cx.work_clock);
        let max_bytes = if is_parallel { MAX_BYTES } else { MAX_BYTES_OF_ONE_LANE };
        let order = Mutex::new(Order::after(objects.last_mark, batch.scene.objects, bytes, max_bytes));
        let (all_ns, ends_at) = (AtomicU64::new(0), clock() + BEGINS_LANES_FOR);
        // The standard lock does not yield its thread's core.
        let work = std::sync::Mutex::new(shares.iter().zip(&mut *lanes));
        let work = || work.lock().expect("nothing can panic under it");
        let next = || {
            let has_room = || bytes.load(Relaxed) < BEGINS_LANES_BELOW_BYTES && clock() < ends_at;
            let mut work = work();
            if work.len() == shares.len() || work.len() > 0 && has_room() { work.next() } else { None }
        };
        let run = |logic: &dyn Logic| {
            let (began, mut waited) = (clock(), Duration::ZERO);
            for (share, lane) in std::iter::from_fn(next) {
                waited += lane.run(batch, logic, &order, share);
            }
            all_ns.fetch_add((clock() - began).saturating_sub(waited).as_nanos() as u64, Relaxed);
        };
        match workers {
            Some(workers) => workers.run(
                threads.min(shares.len()),
                placement.balance.packing.works_alone(objects.here()),
                &run,
            ),
            None => run(&*runner.logic),
        }
        let begun = shares.len() - work().len();
        let order = order.into_inner();
        let spent = Spent { all: Duration::from_nanos(all_ns.into_inner()), serial: order.serial };
        objects.last_mark = order.last();
        (begun, spent)
    }
}

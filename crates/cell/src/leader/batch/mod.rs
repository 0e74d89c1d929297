//! A busy leader runs a batch of requests on several threads at once.
//!
//! ```text
//!               a lane, on any thread
//!              ┌─────────────────────────────────────────────────────────────────────────┐
//!   arrivals ──┤ run on the snapshot ──> take a turn, one lane at a time: ──> compare and ├──> the leader exchanges values,
//!              │                         run again what has been overtaken    encode      │    and appends ops and replies
//!              └─────────────────────────────────────────────────────────────────────────┘
//! ```
//!
//! **A request takes effect in its lane's turn.** If nothing that it used has been written since the snapshot, it has done
//! just what it would have done then. If nothing that it wrote has been used, it counts as the first. Otherwise
//! its handlers run again, on what the earlier ones have written. So only
//! the handlers of tasks that share an object are serial. Nothing else happens in the cell from the snapshot to the last
//! request, so every right to an object stands too, and the whole batch goes into one entry.
//!
//! Whatever is out of the ordinary becomes a job, so that only jobs need know how to wait, travel or fail.

mod jobs;
mod lane;
mod order;
mod results;
mod sizing;
#[cfg(test)]
mod tests;
mod trial;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::host::Access;

use self::lane::Lane;
use self::order::Order;
use self::results::{FirstWrite, Kinds, Left, Results, Sample};
use self::sizing::{Sizing, Spent, Tally};
use crate::leader::Context;
use crate::leader::commit::PERIOD;
use crate::leader::gate::arrivals::{Arrival, Arrivals, OwnKinds};
use crate::leader::gate::crowds::Measured;
use crate::leader::objects::{Placed, Snapshot};
use crate::leader::placement::Sampling;
use crate::leader::route::waiting::{JobId, Waiting};
use crate::leader::scheduler::Dispatch;
use crate::leader::scheduler::Scheduler;
use crate::leader::stopwatch::Stopwatch;
use crate::observe::diary::{Heading, Story};
use crate::planted::{self, Bug};
use crate::{CellId, Event, Now, Time};

/// A batch keeps commits waiting, and goes into one entry.
const BEGINS_LANES_FOR: Duration = Duration::from_millis(3);
const BEGINS_LANES_BELOW_BYTES: usize = 4 << 20;
/// About what share of a large batch's time each thread spends in lanes.
const EFFICIENCY: f32 = 0.6;

#[derive(Default)]
pub(crate) struct Parallel {
    lanes: Vec<Lane>,
    /// The last number that an [`Order`] has given out.
    last_number: u64,
    pub sizing: Sizing,
    /// The jobs that are ready, and wait for the next batch.
    pub boarding: Vec<JobId>,
}

/// All that a lane may look at.
#[derive(Clone, Copy)]
struct Scene<'a> {
    objects: Snapshot<'a>,
    arrivals: &'a Arrivals,
    waiting: &'a Waiting,
    own_kinds: &'a OwnKinds,
    /// The names of the tasks that nearly always conflict.
    contended: &'a [SmolStr],
    stopwatch: &'a Stopwatch,
    clock: fn() -> Time,
    /// See [`Workers::gives_way`](crate::Workers::gives_way).
    give_way: Option<fn()>,
    sampling: Sampling,
    secret: u128,
    now: Now,
    here: CellId,
    is_packed: bool,
}

/// A lane's requests.
#[derive(Default)]
struct Share {
    jobs: Vec<JobId>,
    /// Stretches of the buffers that have arrived, each with its buffer's number.
    parts: SmallVec<[(usize, Range<usize>); 4]>,
    seed: u64,
}

/// Where a request in a lane is from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Job(JobId),
    Arrival(Arrival),
}

impl Source {
    fn job(self) -> Option<JobId> {
        if let Source::Job(id) = self { Some(id) } else { None }
    }
}

impl Parallel {
    /// How many threads requests could use now.
    pub fn threads(&self, cx: &Context) -> usize {
        let most = cx.workers.as_ref().map_or(1, |workers| workers.threads());
        match cx.config.thread_work.is_zero() {
            true => most,
            false => most.min(self.sizing.useful_threads(cx.counters.get(Event::TasksCommitted))),
        }
    }

    /// Whether a period's requests together would be enough for a few threads.
    pub fn is_worth_waiting_for(&self, cx: &Context, tasks_per_s: f32) -> bool {
        self.threads(cx) > 1
            && self.sizing.work_of(tasks_per_s * PERIOD.as_secs_f32())
                >= 3.0 * cx.config.thread_work.as_secs_f32()
    }
}

impl Dispatch<'_> {
    /// Runs a batch of the requests that have arrived, if there are enough. Returns whether it has.
    pub fn run_in_parallel(&mut self) -> bool {
        // They are parked, so they may have been woken again, or given up.
        self.jobs.parallel.boarding.retain(|&id| self.jobs.waiting.job(id).is_some());
        let Some((threads, mut shares)) = self.plan_batch() else {
            self.call_off_boarding();
            return false;
        };
        let began = (self.cx.work_clock)();
        let mut all_lanes = std::mem::take(&mut self.jobs.parallel.lanes);
        all_lanes.resize_with(all_lanes.len().max(shares.len()), Lane::default);
        let (begun, spent) = self.run_lanes(threads, &shares, &mut all_lanes);
        let ended = (self.cx.work_clock)();
        // Small batches use the threads badly, which is no sign that the cell is full.
        let at_full_load = spent.all.div_f32(EFFICIENCY * self.jobs.parallel.threads(self.cx) as f32);
        let in_lanes = (ended - began).min(at_full_load.max(spent.serial));
        self.jobs.parallel.boarding = shares.drain(begun..).flat_map(|share| share.jobs).collect();
        let lanes = &mut all_lanes[..begun];
        lanes.iter_mut().for_each(|lane| self.take_first_writes(lane));
        lanes.iter().for_each(|lane| self.take_last_writes(lane));
        lanes.iter().for_each(|lane| self.take_notes(&lane.results));
        self.note_kinds(lanes);
        lanes.iter_mut().for_each(|lane| self.take_what_is_left(&mut lane.results.left));

        let parts = || shares.iter().flat_map(|share| &share.parts);
        parts()
            .next_back()
            .into_iter()
            .for_each(|(buffer, last)| self.jobs.arrivals.skip_to(*buffer, last.end));
        let tally: Tally = lanes.iter().map(|lane| lane.results.tally).sum();
        let (parallel, bytes) = (&mut self.jobs.parallel, parts().map(|(_, bytes)| bytes.len()).sum());
        parallel.sizing.note_batch(tally, bytes, spent, self.cx.counters.get(Event::TasksCommitted));
        parallel.lanes = all_lanes;
        self.cx.counters.add(Event::TasksCommitted, tally.committed as u64);
        self.cx.counters.add(Event::TasksRejected, tally.rejected as u64);
        self.cx.counters.add(Event::TasksInParallel, (tally.committed + tally.rejected) as u64);
        self.cx.counters.add(Event::TasksConflicted, tally.conflicted as u64);
        self.placement.balance.meter.work.add((in_lanes + ((self.cx.work_clock)() - ended)).as_secs_f32());
        true
    }

    fn plan_batch(&mut self) -> Option<(usize, Vec<Share>)> {
        let (Scheduler { parallel, arrivals, runner, .. }, least) =
            (&mut *self.jobs, self.cx.config.thread_work.as_secs_f32());
        let work = parallel.sizing.work_in(arrivals.bytes());
        // Other threads cost more than they save a leader that has time, and no backlog.
        if work < PERIOD.as_secs_f32()
            && !parallel.is_worth_waiting_for(self.cx, self.placement.tasks_per_s())
        {
            return None;
        }
        let useful = if least > 0.0 { (work / least) as usize } else { usize::MAX };
        let threads = Some(useful.min(parallel.threads(self.cx))).filter(|&threads| threads > 1)?;
        let (sizing, most) = (&parallel.sizing, self.cx.config.lane_tasks);
        let shares = arrivals.shares(sizing.lane_bytes(most)).take(threads * sizing::LANES_PER_THREAD);
        let jobs = parallel.boarding.chunks(sizing.lane_jobs(most));
        let jobs = jobs.map(|jobs| Share { jobs: jobs.to_vec(), ..Share::default() });
        let shares = jobs.chain(shares.map(|parts| Share { parts, ..Share::default() }));
        let shares = Vec::from_iter(shares.map(|share| Share { seed: runner.rng.random(), ..share }));
        (!shares.is_empty()).then(|| (threads.min(shares.len()), shares))
    }

    /// Returns how many have run. The requests of the others stay where they are.
    fn run_lanes(&mut self, threads: usize, shares: &[Share], lanes: &mut [Lane]) -> (usize, Spent) {
        let Dispatch { cx, objects, placement, jobs, .. } = self;
        // The lanes find changes from the values in the cache, so the log must have those.
        objects.draft.log_held();
        let workers = cx.workers.as_ref().expect("the batch was planned for them");
        let scene = Scene {
            objects: objects.snapshot(),
            arrivals: &jobs.arrivals,
            waiting: &jobs.waiting,
            own_kinds: &jobs.runner.own_kinds,
            contended: &jobs.parallel.sizing.contended(),
            stopwatch: &cx.stopwatch,
            clock: cx.work_clock,
            give_way: workers.gives_way(),
            sampling: placement.sampling,
            secret: cx.config.secret,
            now: cx.now,
            here: objects.here(),
            is_packed: placement.balance.is_packed(),
        };
        let (bytes, ends_at) = (&AtomicUsize::new(0), (scene.clock)() + BEGINS_LANES_FOR);
        let order = Mutex::new(Order::after(jobs.parallel.last_number, scene.objects, bytes));
        // The standard lock does not yield its thread's core.
        let (work, all_ns) = (std::sync::Mutex::new(shares.iter().zip(&mut *lanes)), AtomicU64::new(0));
        let work = || work.lock().expect("nothing can panic under it");
        let next = || {
            let has_room = bytes.load(Relaxed) < BEGINS_LANES_BELOW_BYTES && (scene.clock)() < ends_at;
            let mut work = work();
            if has_room || work.len() == shares.len() { work.next() } else { None }
        };
        let is_alone = placement.balance.packing.works_alone(scene.here);
        workers.run(threads, is_alone, &|logic| {
            let (began, mut waited) = ((scene.clock)(), Duration::ZERO);
            for (share, lane) in std::iter::from_fn(next) {
                waited += lane.run(scene, logic, &order, share);
            }
            all_ns.fetch_add(((scene.clock)() - began).saturating_sub(waited).as_nanos() as u64, Relaxed);
        });
        let order = order.into_inner();
        jobs.parallel.last_number = order.last();
        let spent = Spent { all: Duration::from_nanos(all_ns.into_inner()), serial: order.serial };
        (shares.len() - work().len(), spent)
    }

    fn take_first_writes(&mut self, Lane { uses, results, .. }: &mut Lane) {
        let now = self.cx.now.time;
        results.first_writes.iter().for_each(|it| self.objects.snapshot().prefetch_for_exchange(it.place));
        self.objects.draft.append(&results.ops);
        results.loan_changes.drain(..).for_each(|op| self.objects.draft.record(op));
        for (gateway, stretch) in &results.gateways {
            self.objects.draft.answer_all(now, *gateway, &results.responses, stretch.clone());
        }
        for FirstWrite { at, place, logged, session } in &mut results.first_writes {
            let value = if session.is_some() { session } else { &mut uses[*at].value };
            self.objects.exchange(now, *place, value, *logged);
        }
    }

    /// Logs the later writes to each object as one.
    fn take_last_writes(&mut self, Lane { uses, results, .. }: &Lane) {
        for &at in &results.later_writes {
            let Placed { key, marks, .. } = self.objects.snapshot().at(uses[at].place);
            let is_last = marks.written.load(Relaxed) == results.first_number + at as u64;
            if is_last || planted::is(Bug::LastLaneWins) {
                self.objects.write(self.cx.now.time, key.clone(), uses[at].value.clone());
            }
        }
    }

    fn take_what_is_left(&mut self, left: &mut Vec<Left>) {
        left.sort_unstable_by_key(|it| it.source);
        for Left { source, done, lack } in left.drain(..) {
            match (source, lack) {
                (Source::Job(id), _) => self.end_job(id, done),
                (Source::Arrival(arrival), None) => self.jobs.arrivals.leave(arrival, done),
                (Source::Arrival(arrival), Some(lack)) => {
                    let (since, request) = self.jobs.arrivals.get(arrival, done);
                    self.begin_job(since, request, *lack);
                }
            }
        }
    }

    fn take_notes(&mut self, results: &Results) {
        if self.jobs.waiting.behind() > 0 {
            for FirstWrite { place, .. } in results.first_writes.iter().filter(|it| it.session.is_some()) {
                self.jobs.waiting.wake_behind(self.cx.now.time, self.objects.snapshot().at(*place).key);
            }
        }
        let sampled = results.samples.iter().flat_map(|sample| &sample.touched).map(|need| need.key.clone());
        self.objects.prefetch_heat(&SmallVec::<[_; 32]>::from_iter(sampled));
        results.samples.iter().for_each(|sample| self.note_sample(sample));
    }

    fn note_kinds(&mut self, lanes: &[Lane]) {
        let mut sums = Kinds::default();
        for (name, kind) in lanes.iter().flat_map(|lane| &lane.results.kinds.0) {
            let sum = sums.of(name);
            sum.unsampled += kind.unsampled;
            sum.requests += kind.requests;
            sum.conflicted += kind.conflicted;
        }
        for (name, sum) in &sums.0 {
            self.cx.diary.count_committed(name, sum.unsampled.into());
            // The first to use a hot object never conflicts, and a batch of slow tasks may have only two.
            self.jobs.parallel.sizing.note_conflicts(name, sum.conflicted, sum.requests.saturating_sub(1));
        }
    }

    fn note_sample(&mut self, sample: &Sample) {
        let Dispatch { cx, objects, peers, placement, jobs, .. } = self;
        let &Sample {
            job,
            ref name,
            is_made_up,
            count,
            ref caller,
            born_us,
            ref touched,
            took,
            ref rejection,
        } = sample;
        let heading = Heading { name, is_made_up, caller, anchor: &touched[0].key, born_us };
        let turn = job.and_then(|id| jobs.waiting.job(id)).map(|job| &job.turn);
        cx.diary.note_task(
            cx.now,
            heading,
            turn.map_or(&Story::default(), |it| &it.story),
            touched,
            rejection.as_ref(),
        );
        if turn.is_some_and(|turn| turn.waited) {
            placement.prefetch.learn(name, touched, rejection.is_none());
        }
        if count > 0 {
            objects.note_use(cx.now.time, &touched[0].key, Access::Write, count);
            jobs.runner.own_kinds.learn(name, touched);
            jobs.runner.hot_spots.note(Measured {
                name,
                touched,
                took: took + cx.config.task_overhead,
                count,
            });
            placement.handle_task(cx, objects.usage(), peers, caller, touched, count);
        }
    }
}

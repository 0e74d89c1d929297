//! A busy leader runs a batch of requests on several threads at once.
//!
//! ```text
//!   arrivals ──> lanes, on any threads ──────────────> the leader's thread, in order of arrival
//!                decode, run, compare, encode          unchanged since? ── yes: exchange the values, append ops and replies
//!                (nothing changes meanwhile)                             └─ no: the request becomes an ordinary job
//! ```
//!
//! **A request counts only if nothing that it used has been written since the snapshot.** It has then done just what it
//! would have done at its place in the order. Nothing else happens in the cell from the snapshot to the last request, so
//! every right to an object stands too.
//!
//! Whatever is out of the ordinary also becomes a job, so that only jobs need know how to wait, travel or fail.

mod lane;

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use smallvec::SmallVec;
use unzoned_api::host::{Access, prefetch};

use self::lane::{Ends, Lane, Run, Sample, Scene};
use super::Dispatch;
use crate::leader::objects::Place;
use crate::observe::diary::{Heading, Story};
use crate::planted::{self, Bug};
use crate::{Event, Time};

/// About what a task takes in a gateway's buffer.
const TASK_BYTES: usize = 64;
/// A lane prefetches for all of its tasks at once, and the threads should finish together.
const LANE_TASKS: usize = 32;
const LANE_TIME: Duration = Duration::from_micros(150);
/// For each thread. A larger batch has more conflicts, and keeps commits waiting.
const MAX_LANES: usize = 6;
/// Once fewer of a batch's requests than this have counted, so many tasks run one at a time, for each that did not.
const WORTHWHILE: f32 = 0.4;
const PAUSE_FACTOR: u64 = 32;

#[derive(Default)]
pub(super) struct Parallel {
    lanes: Vec<Lane>,
    written: Written,
    /// A moving average of what a task costs one thread.
    task_seconds: f32,
    /// The count of committed tasks from which it is tried again.
    paused_until: u64,
}

/// Some requests of one of the buffers that have arrived.
struct Part {
    buffer: usize,
    bytes: Range<usize>,
    seed: u64,
}

/// The places that have been written since the snapshot.
#[derive(Default)]
struct Written {
    bits: Vec<u64>,
    words: Vec<usize>,
}

impl Parallel {
    /// So many tasks have taken this long.
    #[inline]
    pub fn note_time(&mut self, tasks: u64, time: Duration) {
        if tasks > 0 {
            self.task_seconds +=
                (time.as_secs_f32() / tasks as f32 - self.task_seconds) * (tasks as f32 / 256.0).min(0.25);
        }
    }

    pub fn is_paused(&self, committed: u64) -> bool {
        committed < self.paused_until
    }
}

impl Dispatch<'_> {
    /// Runs a batch of the requests that have arrived, if there are enough. Returns whether it has.
    pub(super) fn run_in_parallel(&mut self) -> bool {
        let Some((threads, parts)) = self.plan_batch() else { return false };
        let began = (self.cx.work_clock)();
        let mut lanes = std::mem::take(&mut self.jobs.parallel.lanes);
        lanes.resize_with(lanes.len().max(parts.len()), Lane::default);
        self.run_lanes(threads, &parts, &mut lanes);
        let (mut counted, mut left) = (0, 0);
        for (part, lane) in parts.iter().zip(&mut lanes) {
            let taken = self.take_lane(part.buffer, lane);
            (counted, left) = (counted + taken, left + (lane.runs.len() - taken) as u64);
        }
        let last = parts.last().expect("a batch has some requests");
        self.jobs.arrivals.skip_to(last.buffer, last.bytes.end);
        let parallel = &mut self.jobs.parallel;
        if (counted as f32) < WORTHWHILE * (counted as u64 + left) as f32 {
            let tasks = lanes[..parts.len()].iter().map(|lane| lane.tasks.len() as u64).sum();
            parallel.paused_until =
                self.cx.counters.get(Event::TasksCommitted) + PAUSE_FACTOR * left.max(tasks);
        }
        parallel.written.clear();
        parallel.lanes = lanes;
        self.cx.counters.add(Event::RequestsRunAgain, left);
        self.placement.balance.meter.work.add(((self.cx.work_clock)() - began).as_secs_f32());
        true
    }

    fn plan_batch(&mut self) -> Option<(usize, Vec<Part>)> {
        let (jobs, least) = (&mut *self.jobs, self.cx.config.thread_work.as_secs_f32());
        let most = self.cx.workers.as_ref()?.threads();
        let seconds = (jobs.arrivals.bytes() / TASK_BYTES) as f32 * jobs.parallel.task_seconds;
        let threads = if least > 0.0 { most.min((seconds / least) as usize) } else { most };
        if threads < 2 || jobs.parallel.is_paused(self.cx.counters.get(Event::TasksCommitted)) && least > 0.0
        {
            return None;
        }
        let lane_tasks = ((LANE_TIME.as_secs_f32() / jobs.parallel.task_seconds) as usize).min(LANE_TASKS);
        let parts = jobs.arrivals.parts(lane_tasks * TASK_BYTES).take(threads * MAX_LANES);
        let parts = Vec::from_iter(parts.map(|(buffer, bytes)| Part {
            buffer,
            bytes,
            seed: jobs.runner.rng.random(),
        }));
        (!parts.is_empty()).then(|| (threads.min(parts.len()), parts))
    }

    fn run_lanes(&mut self, threads: usize, parts: &[Part], lanes: &mut [Lane]) {
        let Dispatch { cx, objects, placement, jobs, .. } = self;
        // The lanes find changes from the values in the cache, so the log must have those.
        objects.draft.log_held();
        let stopwatch = &cx.stopwatch.started();
        let scene = Scene {
            objects: objects.snapshot(),
            waiting: &jobs.waiting,
            own_kinds: &jobs.runner.own_kinds,
            stopwatch,
            sampling: placement.sampling,
            now: cx.now,
            here: objects.here(),
            is_packed: placement.balance.is_packed(),
        };
        let (arrivals, clock) = (&jobs.arrivals, cx.work_clock);
        let (work, spent) = (Mutex::new(parts.iter().zip(&mut *lanes)), Mutex::new(Duration::ZERO));
        cx.workers.as_ref().expect("the batch was planned for them").run(threads, &|logic| {
            let began = clock();
            for (part, lane) in std::iter::from_fn(|| work.lock().next()) {
                lane.run(scene, logic, arrivals.buffer(part.buffer), part.bytes.clone(), part.seed);
            }
            *spent.lock() += clock() - began;
        });
        let tasks =
            lanes[..parts.len()].iter().map(|lane| lane.tasks.len().max(lane.runs.len()) as u64).sum();
        jobs.parallel.note_time(tasks, spent.into_inner());
    }

    /// Returns how many of its requests count.
    fn take_lane(&mut self, buffer: usize, lane: &mut Lane) -> usize {
        let (now, gateway) = (self.cx.now.time, self.jobs.arrivals.buffer(buffer).1.gateway);
        for written in lane.uses.iter().filter(|it| it.value.is_some()) {
            self.objects.snapshot().at(written.place).1.prefetch_for_write();
        }
        lane.samples.iter().for_each(prefetch);
        let (mut taken, mut from) = (0, Ends::default());
        let mut unsampled = SmallVec::<[u64; 16]>::from_elem(0, lane.names.len());
        for &Run { at, is_done, ends } in &lane.runs {
            let from = std::mem::replace(&mut from, ends);
            let (uses, written) = (&mut lane.uses[from.uses..ends.uses], &mut self.jobs.parallel.written);
            let matters = |value: &Option<_>| value.is_some() || !planted::is(Bug::TrustStaleReads);
            let is_stale = uses.iter().any(|it| written.contains(it.place) && matters(&it.value));
            if !is_done || is_stale || self.objects.draft.is_too_far_ahead() {
                self.jobs.arrivals.leave(buffer, at);
                continue;
            }
            for it in uses.iter_mut().filter(|it| it.value.is_some()) {
                written.insert(it.place);
                self.objects.exchange(it.place, &mut it.value, it.logged);
            }
            let responses = (&lane.responses, from.responses..ends.responses);
            self.objects.draft.append(now, &lane.ops[from.ops..ends.ops], gateway, responses);
            self.objects.draft.seal_if_full();
            self.wake_behind(now, uses[0].place);
            for task in &lane.tasks[from.tasks..ends.tasks] {
                unsampled[usize::from(task.name)] += u64::from(!task.is_sampled);
                [Event::TasksCommitted, Event::TasksInParallel]
                    .into_iter()
                    .for_each(|it| self.cx.counters.count(it));
            }
            for sample in &lane.samples[from.samples..ends.samples] {
                self.note_sample(&lane.names[usize::from(sample.name)], sample);
            }
            taken += 1;
        }
        lane.names.iter().zip(unsampled).for_each(|(name, count)| self.cx.diary.count_committed(name, count));
        taken
    }

    #[inline]
    fn wake_behind(&mut self, now: Time, session: Place) {
        if self.jobs.waiting.behind() > 0 {
            self.jobs.waiting.wake_behind(now, self.objects.snapshot().at(session).0);
        }
    }

    fn note_sample(&mut self, name: &str, Sample { count, caller, born_us, touched, .. }: &Sample) {
        let Dispatch { cx, objects, peers, placement, jobs, .. } = self;
        let heading = Heading { name, is_made_up: false, caller, anchor: &touched[0].key, born_us: *born_us };
        objects.note_use(cx.now.time, heading.anchor, Access::Write, *count);
        cx.diary.note_task(cx.now, heading, &Story::default(), touched, None);
        jobs.runner.own_kinds.learn(name, touched);
        placement.handle_task(cx, objects.usage(), peers, caller, touched, *count);
    }
}

impl Written {
    #[inline]
    fn contains(&self, Place(place): Place) -> bool {
        self.bits.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
    }

    #[inline]
    fn insert(&mut self, Place(place): Place) {
        self.bits.resize(self.bits.len().max(place / 64 + 1), 0);
        self.bits[place / 64] |= 1 << (place % 64);
        self.words.push(place / 64);
    }

    fn clear(&mut self) {
        self.words.drain(..).for_each(|word| self.bits[word] = 0);
    }
}

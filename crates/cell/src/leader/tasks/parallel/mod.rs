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
mod sizing;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use smallvec::SmallVec;
use unzoned_api::host::Access;

use self::lane::{Ends, Lane, Run, Sample, Scene};
use self::sizing::{Sizing, Tally};
use super::{Dispatch, Scheduler};
use crate::leader::Context;
use crate::leader::commit::PERIOD;
use crate::leader::objects::Place;
use crate::observe::diary::{Heading, Story};
use crate::planted::{self, Bug};
use crate::{Event, Time};

/// A lane has one gateway's requests, so many gateways make many small lanes.
const MAX_PARTS: usize = 256;

#[derive(Default)]
pub(super) struct Parallel {
    lanes: Vec<Lane>,
    written: Written,
    pub sizing: Sizing,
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
    /// How many threads requests could have now.
    pub fn threads(&self, cx: &Context) -> usize {
        let is_paused =
            self.sizing.is_paused(cx.counters.get(Event::TasksCommitted)) && !cx.config.thread_work.is_zero();
        cx.workers.as_ref().filter(|_| !is_paused).map_or(1, |workers| workers.threads())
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
    pub(super) fn run_in_parallel(&mut self) -> bool {
        let Some((threads, parts)) = self.plan_batch() else { return false };
        let began = (self.cx.work_clock)();
        let (mut lanes, mut tally) = (std::mem::take(&mut self.jobs.parallel.lanes), Tally::default());
        lanes.resize_with(lanes.len().max(parts.len()), Lane::default);
        let spent = self.run_lanes(threads, &parts, &mut lanes);
        parts.iter().zip(&mut lanes).for_each(|(part, lane)| self.take_lane(part.buffer, lane, &mut tally));
        let last = parts.last().expect("a batch has some requests");
        self.jobs.arrivals.skip_to(last.buffer, last.bytes.end);
        let (parallel, bytes) = (&mut self.jobs.parallel, parts.iter().map(|part| part.bytes.len()).sum());
        parallel.sizing.note_batch(tally, (bytes, spent), self.cx.counters.get(Event::TasksCommitted));
        parallel.written.clear();
        parallel.lanes = lanes;
        self.cx.counters.add(Event::TasksCommitted, tally.counted as u64);
        self.cx.counters.add(Event::TasksInParallel, tally.counted as u64);
        self.cx.counters.add(Event::TasksConflicted, tally.conflicted as u64);
        self.placement.balance.meter.work.add(((self.cx.work_clock)() - began).as_secs_f32());
        true
    }

    fn plan_batch(&mut self) -> Option<(usize, Vec<Part>)> {
        let (Scheduler { parallel, arrivals, runner, .. }, least) =
            (&mut *self.jobs, self.cx.config.thread_work.as_secs_f32());
        let useful = if least > 0.0 {
            (parallel.sizing.work_in(arrivals.bytes()) / least) as usize
        } else {
            usize::MAX
        };
        let threads = Some(useful.min(parallel.threads(self.cx))).filter(|&threads| threads > 1)?;
        let (mut room, parts) =
            (parallel.sizing.batch_bytes(threads), arrivals.parts(parallel.sizing.lane_bytes()));
        let parts = parts.take(MAX_PARTS).take_while(|(_, bytes)| {
            let has_room = room > 0;
            room = room.saturating_sub(bytes.len());
            has_room
        });
        let parts =
            Vec::from_iter(parts.map(|(buffer, bytes)| Part { buffer, bytes, seed: runner.rng.random() }));
        (!parts.is_empty()).then(|| (threads.min(parts.len()), parts))
    }

    /// Returns what the threads have spent together.
    fn run_lanes(&mut self, threads: usize, parts: &[Part], lanes: &mut [Lane]) -> Duration {
        let Dispatch { cx, objects, placement, jobs, .. } = self;
        // The lanes find changes from the values in the cache, so the log must have those.
        objects.draft.log_held();
        let scene = Scene {
            objects: objects.snapshot(),
            waiting: &jobs.waiting,
            own_kinds: &jobs.runner.own_kinds,
            stopwatch: &cx.stopwatch,
            sampling: placement.sampling,
            now: cx.now,
            here: objects.here(),
            is_packed: placement.balance.is_packed(),
        };
        let (arrivals, clock) = (&jobs.arrivals, cx.work_clock);
        let more_follows = arrivals.bytes() > 2 * parts.iter().map(|part| part.bytes.len()).sum::<usize>();
        let (work, spent) = (Mutex::new(parts.iter().zip(&mut *lanes)), Mutex::new(Duration::ZERO));
        cx.workers.as_ref().expect("the batch was planned for them").run(threads, more_follows, &|logic| {
            let began = clock();
            for (part, lane) in std::iter::from_fn(|| work.lock().next()) {
                lane.run(scene, logic, arrivals.buffer(part.buffer), part.bytes.clone(), part.seed);
            }
            *spent.lock() += clock() - began;
        });
        spent.into_inner()
    }

    fn take_lane(&mut self, buffer: usize, lane: &mut Lane, tally: &mut Tally) {
        let (now, gateway) = (self.cx.now.time, self.jobs.arrivals.buffer(buffer).1.gateway);
        for written in lane.uses.iter().filter(|it| it.value.is_some()) {
            self.objects.snapshot().at(written.place).1.prefetch_for_write();
        }
        let sampled = lane.samples.iter().flat_map(|sample| &sample.touched).map(|need| need.key.clone());
        self.objects.prefetch_heat(&SmallVec::<[_; 32]>::from_iter(sampled));
        let mut from = Ends::default();
        let mut unsampled = SmallVec::<[u64; 16]>::from_elem(0, lane.names.len());
        for &Run { at, is_done, ends } in &lane.runs {
            let from = std::mem::replace(&mut from, ends);
            let (uses, written) = (&mut lane.uses[from.uses..ends.uses], &mut self.jobs.parallel.written);
            let matters = |value: &Option<_>| value.is_some() || !planted::is(Bug::TrustStaleReads);
            let is_stale = uses.iter().any(|it| written.contains(it.place) && matters(&it.value));
            if !is_done || is_stale || self.objects.draft.is_too_far_ahead() {
                tally.conflicted += ends.tasks - from.tasks;
                tally.undone += usize::from(!is_done);
                self.jobs.arrivals.leave(buffer, at);
                continue;
            }
            for it in uses.iter_mut().filter(|it| it.value.is_some()) {
                written.insert(it.place);
                self.objects.exchange(now, it.place, &mut it.value, it.logged);
            }
            let responses = (&lane.responses, from.responses..ends.responses);
            self.objects.draft.append(now, &lane.ops[from.ops..ends.ops], gateway, responses);
            self.objects.draft.seal_if_full();
            self.wake_behind(now, uses[0].place);
            for task in &lane.tasks[from.tasks..ends.tasks] {
                unsampled[usize::from(task.name)] += u64::from(!task.is_sampled);
            }
            for sample in &lane.samples[from.samples..ends.samples] {
                self.note_sample(&lane.names[usize::from(sample.name)], sample);
            }
            tally.counted += ends.tasks - from.tasks;
        }
        lane.names.iter().zip(unsampled).for_each(|(name, count)| self.cx.diary.count_committed(name, count));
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

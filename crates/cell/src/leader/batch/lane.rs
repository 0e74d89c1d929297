//! A few dozen pieces of work, as one thread takes them through all three steps of a batch.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Logic, Value};

use super::Passenger;
use super::results::{Results, Run, Source};
use crate::leader::gate::arrivals::Arrivals;
use crate::leader::placement::Prefetch;
use crate::leader::rights::Demands;
use crate::leader::run::deeds::{Deed, Deeds};
use crate::leader::run::order::Order;
use crate::leader::run::scene::Scene;
use crate::leader::run::uses::Uses;
use crate::leader::run::{Desk, TASKS_AT_A_TIME, Work};
use crate::leader::stopwatch::Stopwatch;
use crate::request::{self, Request, RequestRef, TaskRef};
use crate::wire::errand::Errand;

/// All that the lanes of one batch share.
pub(super) struct Batch<'a> {
    pub scene: Scene<'a>,
    pub arrivals: &'a Arrivals,
    pub prefetch: &'a Prefetch,
    pub stopwatch: &'a Stopwatch,
    /// See [`Workers::gives_way`](crate::Workers::gives_way).
    pub give_way: Option<fn()>,
    /// The names of the tasks that nearly always conflict.
    pub contended: Vec<SmolStr>,
    /// There are several lanes. A lane that is alone runs everything in its turn, and leaves the encoding to the leader.
    pub is_parallel: bool,
}

/// A lane's work.
#[derive(Default)]
pub(super) struct Share<'a> {
    pub passengers: &'a [Passenger],
    /// The place of the first among the batch's.
    pub first: usize,
    /// Stretches of the buffers that have arrived, each with its buffer's number.
    pub parts: SmallVec<[(usize, Range<usize>); 4]>,
    pub seed: u64,
}

/// Its buffers are used again.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Lane {
    pub uses: Uses,
    pub deeds: Deeds,
    pub results: Results,
    keys: Vec<Key>,
}

/// A piece of work on its way through a lane.
struct Item<'a> {
    source: Source,
    work: Work<'a>,
    /// To run it on the snapshot would be of no use.
    waits_for_turn: bool,
    run: Option<Run>,
}

impl Lane {
    /// Returns how long it has waited for its turn.
    pub fn run<'a>(
        &'a mut self,
        batch: &Batch,
        logic: &dyn Logic,
        order: &Mutex<Order<'a>>,
        share: &Share,
    ) -> Duration {
        self.clear();
        let (scene, mut items) = (&batch.scene, self.prepare(batch, logic, share));
        let Lane { uses, deeds, results, .. } = self;
        let mut desk = Desk { scene, logic, uses, deeds, rng: SmallRng::seed_from_u64(share.seed), owed: 0 };
        let stopwatch = &batch.stopwatch(share);
        for (nth, item) in items.iter_mut().filter(|item| !item.waits_for_turn).enumerate() {
            if nth == 0 || !stopwatch.is_up() {
                item.run(&mut desk, None, stopwatch);
            }
        }

        let asked = (scene.clock)();
        let mut order = take_turn(order, batch);
        let (began, stopwatch) = ((scene.clock)(), &batch.stopwatch(share));
        desk.uses.iter().filter_map(|it| it.place).for_each(|place| scene.objects.prefetch_marks(place));
        let mut has_begun = false;
        for item in &mut items {
            let is_overtaken = |run: &Run| !order.has_place_for(&desk.uses[run.uses.clone()]);
            if order.is_full() {
                item.throw_away(&mut desk);
            } else if item.run.as_ref().map_or(item.waits_for_turn, is_overtaken) {
                // What a task has drawn may be why it is overtaken, so it is not left to be refused.
                desk.owed = item.run.as_ref().map_or(0, |run| run.outcome.drawn);
                item.throw_away(&mut desk);
                let has_time =
                    order.has_time() && !(std::mem::replace(&mut has_begun, true) && stopwatch.is_up());
                if has_time || desk.owed > 0 {
                    let run = item.run(&mut desk, Some(&order), stopwatch);
                    run.has_conflicted = batch.is_parallel
                        && desk.uses[run.uses.clone()].iter().any(|it| order.is_written(it));
                }
            }
            if let Some(Run { uses, reply_bytes, .. }) = &item.run {
                order.append(uses.clone(), desk.uses, *reply_bytes);
            }
        }
        let uses: &'a Uses = uses;
        let (bytes, counted);
        ((results.first_number, counted), bytes) =
            (order.end_turn(uses, (scene.clock)() - began), order.bytes);
        drop(order);
        batch.give_way.inspect(|give_way| give_way());

        for Item { source, work, run, .. } in &mut items {
            if let Some(run) = run.as_ref().filter(|run| batch.is_parallel && run.outcome.committed > 0) {
                work.task_name().into_iter().for_each(|name| results.kinds.of(name).note(run.has_conflicted));
            }
            results.add(batch.is_parallel.then_some(scene.objects), *source, run.take(), (uses, deeds));
        }
        bytes.fetch_sub(counted.saturating_sub(results.ops.len() + deeds.responses.size()), Relaxed);
        began - asked
    }

    /// Finds the work, and starts to bring its objects into the processor's cache.
    fn prepare<'a>(&mut self, batch: &'a Batch, logic: &dyn Logic, share: &'a Share) -> Vec<Item<'a>> {
        let Scene { objects, waiting, .. } = batch.scene;
        let mut items =
            Vec::with_capacity(share.passengers.len() + if share.parts.is_empty() { 0 } else { 32 });
        // What jobs need has been looked for already, so the books will not be asked about it.
        for passenger in share.passengers {
            if let Passenger::Job(job) = passenger {
                self.keys.extend(job.needs.iter().map(|need| need.key.clone()));
            }
        }
        objects.prefetch_values(&self.keys);
        self.keys.clear();
        let mut add = |source, work: Work<'a>| {
            // A job's first run decodes its loans, which no other lane should have to wait for.
            let is_contended = || {
                matches!(work, Work::Arrival { .. })
                    && work.task_name().is_some_and(|name| batch.contended.iter().any(|it| it == name))
            };
            items.push(Item { source, waits_for_turn: !batch.is_parallel || is_contended(), work, run: None })
        };
        for (nth, passenger) in (share.first..).zip(share.passengers) {
            match passenger {
                Passenger::Job(job) => {
                    self.keys.extend(job.errand.anchor().filter(|_| job.needs.is_empty()).cloned());
                    add(Source::Passenger(nth), Work::Job(job));
                }
                Passenger::Read(read) => {
                    self.keys.push(read.key.clone());
                    add(Source::Passenger(nth), Work::Read(read));
                }
            }
        }
        // A cell that could mint no keys runs nothing.
        let has_slots = objects.draft().books().slots() > 0;
        for (arrival, request) in
            share.parts.iter().flat_map(|(nth, bytes)| batch.arrivals.read(*nth, bytes.clone()))
        {
            let RequestRef::Tasks(header, tasks) = request else {
                self.results.leave(Source::Arrival(arrival));
                continue;
            };
            let (session, first) = (Key::from(header.session), self.keys.len());
            // An earlier request of the session is waiting, or this very one.
            let mut is_for_routing = waiting.is_pinned(&session) || !has_slots;
            for (nth, TaskRef { name, args, .. }) in tasks.clone().take(TASKS_AT_A_TIME).enumerate() {
                logic.peek_references(name, args, &mut self.keys);
                let destination =
                    (nth == 0).then(|| self.keys.get(first + batch.prefetch.destination(name)?)).flatten();
                is_for_routing |= destination.is_some_and(|key| objects.find(key, Access::Read).is_none());
            }
            if is_for_routing {
                self.results.leave(Source::Arrival(arrival));
                continue;
            }
            self.keys.push(session.clone());
            let (since, gateway) = batch.arrivals.origin(arrival);
            add(Source::Arrival(arrival), Work::Arrival { since, gateway, session, header, tasks });
        }
        objects.prefetch(&self.keys);
        self.keys.clear();
        for Item { work, .. } in &items {
            let stored = |session| move || objects.find(session, Access::Write)?.1.as_ref();
            match work {
                Work::Arrival { session, tasks, .. } => {
                    let names = tasks.clone().take(TASKS_AT_A_TIME).map(|task| task.name);
                    batch.prefetch.add_own_keys(names, stored(session), &mut self.keys)
                }
                Work::Job(job)
                    if job.needs.is_empty()
                        && let Errand::Request(Request {
                            work: request::Work::Tasks { session, tasks, .. },
                            ..
                        }) = &job.errand =>
                {
                    let names = tasks.iter().take(TASKS_AT_A_TIME).map(|task| &*task.name);
                    batch.prefetch.add_own_keys(names, stored(session), &mut self.keys)
                }
                Work::Job(_) | Work::Read(_) => {}
            }
        }
        objects.prefetch(&self.keys);
        self.keys.clear();
        items
    }

    fn clear(&mut self) {
        let old =
            || self.results.first_writes.iter().filter_map(|it| self.uses[it.at].written.as_ref()?.as_ref());
        old().for_each(Value::prefetch);
        old().for_each(Value::prefetch_contents);
        self.uses.clear();
        self.deeds.clear();
        self.results.clear();
    }
}

impl Batch<'_> {
    /// For one step of a lane. To leave work that has been prepared costs more than to go on for a while.
    fn stopwatch(&self, share: &Share) -> Stopwatch {
        if share.passengers.len() == 1 && share.parts.is_empty() {
            self.stopwatch.clone()
        } else {
            self.stopwatch.started_long()
        }
    }
}

impl Item<'_> {
    #[inline]
    fn run(&mut self, desk: &mut Desk, order: Option<&Order>, stopwatch: &Stopwatch) -> &mut Run {
        let (uses, deeds, replies) = (desk.uses.len(), desk.deeds.all.len(), desk.deeds.responses.size());
        let began = (desk.scene.clock)();
        let outcome = self.work.run(desk, order, stopwatch);
        let is_in_vain =
            outcome.done == 0 && outcome.rest.as_ref().is_some_and(|rest| rest.halt.lacks_objects());
        self.run.insert(Run {
            in_vain: if is_in_vain { (desk.scene.clock)() - began } else { Duration::ZERO },
            has_conflicted: false,
            uses: uses..desk.uses.len(),
            deeds: deeds..desk.deeds.all.len(),
            reply_bytes: desk.deeds.responses.size() - replies,
            outcome,
        })
    }

    /// Its run will not take effect. The next must get the same names.
    #[inline]
    fn throw_away(&mut self, desk: &mut Desk) {
        for deed in self.run.take().map_or(&[][..], |run| &desk.deeds.all[run.deeds]) {
            if let Deed::Minted(ticket, key) = deed {
                desk.scene.mint.give_back(*ticket, key.clone());
            }
        }
    }
}

/// A turn takes less time than a thread does to wake.
fn take_turn<'m, 'a>(order: &'m Mutex<Order<'a>>, batch: &Batch) -> MutexGuard<'m, Order<'a>> {
    if let Some(give_way) = batch.give_way {
        loop {
            give_way();
            if let Some(order) = order.try_lock() {
                return order;
            }
        }
    }
    if let Some(order) = order.try_lock() {
        return order;
    }
    let patience = batch.stopwatch.started();
    while !patience.is_up() {
        match (!order.is_locked()).then(|| order.try_lock()).flatten() {
            Some(order) => return order,
            None => (0..8).for_each(|_| std::hint::spin_loop()),
        }
    }
    order.lock()
}

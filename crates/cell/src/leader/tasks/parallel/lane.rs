//! A few dozen requests of a batch, as one thread takes them through all three steps.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use unzoned_api::Key;
use unzoned_api::host::{Access, Logic};

use super::Scene;
use super::order::Order;
use super::results::Results;
use super::trial::{Finished, Ordinary, Run, Traces, Use};
use crate::leader::stopwatch::Stopwatch;
use crate::leader::tasks::arrivals::Arrival;
use crate::leader::tasks::serving::TASKS_AT_A_TIME;
use crate::planted::{self, Bug};
use crate::request::{RequestRef, TaskRef};

/// Its buffers are used again.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Lane {
    pub uses: Vec<Use>,
    pub results: Results,
    tasks: Vec<Finished>,
    keys: Vec<Key>,
}

/// Some requests of one of the buffers that have arrived.
pub(super) type Part = (usize, Range<usize>);

/// A request on its way through a lane.
struct Item<'r> {
    arrival: Arrival,
    request: Ordinary<'r>,
    /// It would only have to run again.
    waits_for_turn: bool,
    run: Option<Run>,
}

impl Lane {
    /// Returns how long it has waited for its turn.
    pub fn run<'a>(
        &'a mut self,
        scene: Scene,
        logic: &dyn Logic,
        order: &Mutex<Order<'a>>,
        (parts, seed): (&[Part], u64),
    ) -> Duration {
        self.clear();
        let mut decoded = Vec::with_capacity(32);
        let mut items = self.prepare(scene, logic, parts, &mut decoded);
        let Lane { uses, results, tasks, .. } = self;
        let traces = &mut Traces { uses, tasks, rng: SmallRng::seed_from_u64(seed) };
        let scene = Scene { stopwatch: &scene.stopwatch.started(), ..scene };
        for item in items.iter_mut().filter(|item| !item.waits_for_turn) {
            item.run = item.request.run(scene, logic, None, traces);
        }

        let asked = (scene.clock)();
        let mut order = take_turn(order, scene.stopwatch.started());
        let began = (scene.clock)();
        let scene = Scene { stopwatch: &scene.stopwatch.started(), ..scene };
        traces.uses.iter().for_each(|it| scene.objects.prefetch_last_write(it.place));
        for Item { request, run, waits_for_turn, .. } in &mut items {
            let matters = |it: &Use| it.value.is_some() || !planted::is(Bug::TrustStaleReads);
            let is_stale = |run: &Run| {
                traces.uses[run.uses.clone()].iter().any(|it| order.is_written(it.place) && matters(it))
            };
            if order.is_full() || order.is_written(request.place) {
                *run = None;
            } else if run.as_ref().map_or(*waits_for_turn, is_stale) {
                *run = order.has_time().then(|| request.run(scene, logic, Some(&order), traces)).flatten();
            }
            if let Some(Run { uses, reply_bytes, .. }) = run {
                order.append(uses.start, &mut traces.uses[uses.clone()], *reply_bytes);
            }
        }
        let uses: &'a [Use] = uses;
        let (bytes, counted);
        ((results.first_number, counted), bytes) =
            (order.end_turn(uses, (scene.clock)() - began), order.bytes);
        drop(order);

        for Item { arrival, request, run, .. } in &mut items {
            match run {
                Some(run) => results.add(scene, logic, (*arrival, request, run), (uses, tasks)),
                None => results.leave(*arrival),
            }
        }
        bytes.fetch_sub(counted.saturating_sub(results.ops.len() + results.responses.size()), Relaxed);
        tasks.clear();
        began - asked
    }

    /// Decodes the requests and their sessions, and leaves those that are out of the ordinary.
    fn prepare<'r, 't>(
        &mut self,
        scene: Scene<'r>,
        logic: &dyn Logic,
        parts: &[Part],
        tasks: &'t mut Vec<TaskRef<'r>>,
    ) -> Vec<Item<'t>> {
        let mut requests = Vec::with_capacity(32);
        for (arrival, request) in
            parts.iter().flat_map(|(nth, bytes)| scene.arrivals.read(*nth, bytes.clone()))
        {
            let RequestRef::Tasks(header, its_tasks) = request else {
                self.results.leave(arrival);
                continue;
            };
            let first = tasks.len();
            tasks.extend(its_tasks.take(TASKS_AT_A_TIME + 1));
            requests.push((arrival, header.session.into(), header, first..tasks.len()));
        }
        self.prefetch(
            scene,
            logic,
            requests.iter().map(|(_, session, _, its)| (session, &tasks[its.clone()])),
        );
        let mut items = Vec::with_capacity(requests.len());
        for (arrival, key, header, its) in requests {
            match Ordinary::new(scene, key, header, &tasks[its]) {
                Some(request) => {
                    let waits_for_turn = scene.contended.iter().any(|name| name == request.tasks[0].name);
                    items.push(Item { arrival, request, waits_for_turn, run: None })
                }
                None => self.results.leave(arrival),
            }
        }
        items
    }

    fn prefetch<'r>(
        &mut self,
        scene: Scene,
        logic: &dyn Logic,
        requests: impl Iterator<Item = (&'r Key, &'r [TaskRef<'r>])> + Clone,
    ) {
        let Scene { objects, own_kinds, .. } = scene;
        for (session, tasks) in requests.clone() {
            self.keys.push(session.clone());
            tasks.iter().for_each(|task| _ = logic.peek_references(task.name, task.args, &mut self.keys));
        }
        objects.prefetch(&self.keys);
        self.keys.clear();
        for (session, tasks) in requests {
            let session = || objects.find(session, Access::Write)?.1.as_ref();
            own_kinds.add_keys(tasks.iter().map(|task| task.name), session, &mut self.keys);
        }
        objects.prefetch(&self.keys);
        self.keys.clear();
    }

    fn clear(&mut self) {
        let old = || self.uses.iter().filter_map(|it| it.value.as_ref()).chain(self.results.old_sessions());
        old().for_each(|value| value.prefetch());
        old().for_each(|value| value.prefetch_contents());
        self.uses.clear();
        self.results.clear();
    }
}

/// A turn takes less time than a thread does to wake.
fn take_turn<'m, 'a>(order: &'m Mutex<Order<'a>>, patience: Stopwatch) -> MutexGuard<'m, Order<'a>> {
    while !patience.is_up() {
        match order.try_lock() {
            Some(order) => return order,
            None => (0..8).for_each(|_| std::hint::spin_loop()),
        }
    }
    order.lock()
}

//! A few dozen requests of a batch, as one thread takes them through all three steps.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use unzoned_api::Key;
use unzoned_api::host::{Access, Logic};

use super::order::Order;
use super::results::Results;
use super::trial::{Finished, Lack, Ordinary, Run, Traces, Use};
use super::{Scene, Share, Source};
use crate::leader::run::serving::TASKS_AT_A_TIME;
use crate::request::{Header, Request, RequestRef, TaskRef, Work};
use crate::wire::errand::Errand;

/// Its buffers are used again.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Lane {
    pub uses: Vec<Use>,
    pub results: Results,
    tasks: Vec<Finished>,
    keys: Vec<Key>,
}

/// A request on its way through a lane.
struct Item<'r> {
    request: Ordinary<'r>,
    /// It would only have to run again.
    waits_for_turn: bool,
    run: Result<Run, Option<Box<Lack>>>,
}

impl Lane {
    /// Returns how long it has waited for its turn.
    pub fn run<'a>(
        &'a mut self,
        scene: Scene,
        logic: &dyn Logic,
        order: &Mutex<Order<'a>>,
        share: &Share,
    ) -> Duration {
        self.clear();
        let mut decoded = Vec::with_capacity(32);
        let mut items = self.prepare(scene, logic, share, &mut decoded);
        let Lane { uses, results, tasks, .. } = self;
        let traces = &mut Traces { uses, tasks, rng: SmallRng::seed_from_u64(share.seed) };
        let scene = Scene { stopwatch: &scene.stopwatch.started(), ..scene };
        for item in items.iter_mut().filter(|item| !item.waits_for_turn) {
            item.run = item.request.run(scene, logic, None, traces);
        }

        let asked = (scene.clock)();
        let mut order = take_turn(order, scene);
        let began = (scene.clock)();
        let scene = Scene { stopwatch: &scene.stopwatch.started(), ..scene };
        traces.uses.iter().for_each(|it| scene.objects.prefetch_marks(it.place));
        for Item { request, run, waits_for_turn, .. } in &mut items {
            if order.is_full() || order.is_written(request.place) {
                *run = Err(None);
            } else if run
                .as_ref()
                .map_or(*waits_for_turn, |run| !order.has_place_for(&traces.uses[run.uses.clone()]))
            {
                *run = if order.has_time() {
                    request.run(scene, logic, Some(&order), traces)
                } else {
                    Err(None)
                };
            }
            if let Ok(Run { uses, reply_bytes, .. }) = run {
                order.append(uses.start, &mut traces.uses[uses.clone()], *reply_bytes);
            }
        }
        let uses: &'a [Use] = uses;
        let (bytes, counted);
        ((results.first_number, counted), bytes) =
            (order.end_turn(uses, (scene.clock)() - began), order.bytes);
        drop(order);
        scene.give_way.inspect(|give_way| give_way());

        for Item { request, run, .. } in &mut items {
            match run {
                Ok(run) => results.add(scene, logic, (request, run), (uses, tasks)),
                Err(lack) => results.leave(request.source, lack.take()),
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
        share: &Share,
        tasks: &'t mut Vec<TaskRef<'r>>,
    ) -> Vec<Item<'t>> {
        let mut requests = Vec::with_capacity(32);
        for &id in &share.jobs {
            // Something else may have woken it since.
            let Some(Errand::Request(request)) = scene.waiting.job(id).map(|job| &job.errand) else {
                continue;
            };
            let &Request {
                connection,
                ticket,
                born_us,
                work: Work::Tasks { ref session, epoch, ack, tasks: ref its },
            } = request
            else {
                continue;
            };
            let header = Header {
                connection: connection.number,
                ticket,
                born_us,
                session: session.as_str(),
                epoch,
                ack,
            };
            let first = tasks.len();
            tasks.extend(its.iter().map(TaskRef::from).take(TASKS_AT_A_TIME));
            requests.push((Source::Job(id), session.clone(), header, first..tasks.len()));
        }
        for (arrival, request) in
            share.parts.iter().flat_map(|(nth, bytes)| scene.arrivals.read(*nth, bytes.clone()))
        {
            let RequestRef::Tasks(header, its_tasks) = request else {
                self.results.leave(Source::Arrival(arrival), None);
                continue;
            };
            let first = tasks.len();
            tasks.extend(its_tasks.take(TASKS_AT_A_TIME + 1));
            requests.push((Source::Arrival(arrival), header.session.into(), header, first..tasks.len()));
        }
        self.prefetch(
            scene,
            logic,
            requests.iter().map(|(_, session, _, its)| (session, &tasks[its.clone()])),
        );
        let mut items = Vec::with_capacity(requests.len());
        for (source, key, header, its) in requests {
            match Ordinary::new(scene, source, key, header, &tasks[its]) {
                Some(request) => {
                    let waits_for_turn = scene.contended.iter().any(|name| name == request.tasks[0].name);
                    items.push(Item { request, waits_for_turn, run: Err(None) })
                }
                None => self.results.leave(source, None),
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
fn take_turn<'m, 'a>(order: &'m Mutex<Order<'a>>, scene: Scene) -> MutexGuard<'m, Order<'a>> {
    let patience = scene.stopwatch.started();
    if let Some(give_way) = scene.give_way {
        loop {
            give_way();
            if let Some(order) = order.try_lock() {
                return order;
            }
        }
    }
    while !patience.is_up() {
        match (!order.is_locked()).then(|| order.try_lock()).flatten() {
            Some(order) => return order,
            None => (0..8).for_each(|_| std::hint::spin_loop()),
        }
    }
    order.lock()
}

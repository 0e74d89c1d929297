//! The threads on which a busy leader runs handlers beside its own. They start when it first wants them.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon_core::{Scope, ThreadPool, ThreadPoolBuilder};
use tracing::warn;
use unzoned_api::host::Logic;
use unzoned_cell::{CellId, Workers};

use super::Shared;
use super::watched::Watched;
use crate::runaway::{Guard, Probe};

/// The others are about to finish, and a thread that sleeps takes longer than that to wake.
const SPINS_FOR: Duration = Duration::from_micros(500);
/// In a virtual machine, to wake a thread on an idle core takes as long as several tasks.
const WAKES_EACH: usize = 3;

pub struct Pool {
    pub shared: Arc<Shared>,
    pub cell: CellId,
    /// That of the replica's own thread.
    pub guard: Arc<Guard>,
    pub threads: usize,
    /// The supervisor's. If one of these is parked, the replica waits for it for good, and is replaced.
    pub watched: Arc<Mutex<Vec<Watched>>>,
    pub started: OnceCell<Option<(ThreadPool, Vec<Guard>)>>,
}

impl Pool {
    fn start(&self) -> anyhow::Result<(ThreadPool, Vec<Guard>)> {
        let Pool { shared, cell, .. } = self;
        let probes =
            Vec::from_iter((1..self.threads).map(|number| (format!("{cell}-{number}"), Probe::new())));
        let guards =
            probes.iter().map(|(name, probe)| shared.guard(probe, name)).collect::<Result<_, _>>()?;
        let builder = ThreadPoolBuilder::new().num_threads(probes.len()).spawn_handler(|thread| {
            let (name, probe) = &probes[thread.index()];
            self.watched
                .lock()
                .push(Watched::spawn(format!("run-{name}"), probe, &shared.config, || thread.run())?);
            Ok(())
        });
        Ok((builder.build()?, guards))
    }
}

impl Workers for Pool {
    fn threads(&self) -> usize {
        if let Some(None) = self.started.get() { 1 } else { self.threads }
    }

    fn run(&self, threads: usize, work: &(dyn Fn(&dyn Logic) + Sync)) {
        let start =
            || self.start().inspect_err(|error| warn!("the cell makes do with one thread: {error:#}")).ok();
        let Some((pool, guards)) = self.started.get_or_init(start) else { return work(&*self.guard) };
        let left = &AtomicUsize::new(threads - 1);
        let help = &|| {
            work(&guards[pool.current_thread_index().expect("it is one of the pool's")]);
            left.fetch_sub(1, Relaxed);
        };
        pool.in_place_scope(|scope| {
            wake(scope, threads - 1, help);
            work(&*self.guard);
            let began = Instant::now();
            while left.load(Relaxed) > 0 && began.elapsed() < SPINS_FOR {
                std::thread::yield_now();
            }
        });
    }
}

/// Has so many threads call `help`. Each first wakes a few of the others.
fn wake<'a>(scope: &Scope<'a>, threads: usize, help: &'a (dyn Fn() + Sync)) {
    let first = threads.min(WAKES_EACH);
    for nth in 0..first {
        scope.spawn(move |scope| {
            wake(scope, (threads - first + nth) / first, help);
            help();
        });
    }
}

//! The threads on which a busy leader runs handlers beside its own. They start when it first wants them.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tracing::warn;
use unzoned_api::host::Logic;
use unzoned_cell::{CellId, Time, Workers};

use super::Shared;
use super::watched::Watched;
use crate::clock;
use crate::runaway::{Guard, Probe};

/// The others are about to finish, and a thread that sleeps takes longer than that to wake.
const SPINS_FOR: Duration = Duration::from_micros(500);

/// The longest that the threads wait awake for a batch that is about to follow.
const AWAKE_FOR: Duration = Duration::from_millis(2);

pub struct Pool {
    pub shared: Arc<Shared>,
    pub cell: CellId,
    /// That of the replica's own thread.
    pub guard: Arc<Guard>,
    pub threads: usize,
    /// The supervisor's. If one of these is parked, the replica waits for it for good, and is replaced.
    pub watched: Arc<Mutex<Vec<Watched>>>,
    /// Until when the threads stay awake, as a [`Time`].
    pub awake_until: Arc<AtomicU64>,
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

    fn run(&self, threads: usize, more_follows: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        let start =
            || self.start().inspect_err(|error| warn!("the cell makes do with one thread: {error:#}")).ok();
        let Some((pool, guards)) = self.started.get_or_init(start) else { return work(&*self.guard) };
        let until = if more_follows { clock::time() + AWAKE_FOR } else { Time(0) };
        if more_follows && Time(self.awake_until.swap(until.0, Relaxed)) <= clock::time() {
            let until = self.awake_until.clone();
            pool.spawn_broadcast(move |_| stay_awake(&until));
        }
        let left = &AtomicUsize::new(threads - 1);
        pool.in_place_scope(|scope| {
            for _ in 1..threads {
                scope.spawn(|_| {
                    work(&guards[pool.current_thread_index().expect("it is one of the pool's")]);
                    left.fetch_sub(1, Relaxed);
                });
            }
            work(&*self.guard);
            self.awake_until.store(until.0, Relaxed);
            let began = Instant::now();
            while left.load(Relaxed) > 0 && began.elapsed() < SPINS_FOR {
                std::thread::yield_now();
            }
        });
    }
}

fn stay_awake(until: &AtomicU64) {
    thread_local!(static IS_AWAKE: Cell<bool> = const { Cell::new(false) });
    if IS_AWAKE.replace(true) {
        return;
    }
    while clock::time() < Time(until.load(Relaxed)) {
        if rayon_core::yield_now() != Some(rayon_core::Yield::Executed) {
            std::thread::yield_now();
        }
    }
    IS_AWAKE.set(false);
}

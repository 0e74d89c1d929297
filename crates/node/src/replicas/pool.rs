//! The threads on which a busy leader runs handlers beside its own. They start when it first wants them.

use std::cell::{OnceCell, RefCell};
use std::sync::Arc;

use parking_lot::Mutex;
use tracing::warn;
use unzoned_api::host::Logic;
use unzoned_cell::{CellId, Workers};

use super::Shared;
use super::gang::Gang;
use super::watched::Watched;
use crate::priority;
use crate::runaway::{Guard, Probe};

pub struct Pool {
    pub shared: Arc<Shared>,
    pub cell: CellId,
    /// That of the replica's own thread.
    pub guard: Arc<Guard>,
    pub threads: usize,
    /// The supervisor's. If one of these is parked, the replica waits for it for good, and is replaced.
    pub watched: Arc<Mutex<Vec<Watched>>>,
    pub started: OnceCell<Option<(RefCell<Gang>, Vec<Guard>)>>,
}

impl Pool {
    fn start(&self) -> anyhow::Result<(RefCell<Gang>, Vec<Guard>)> {
        let Pool { shared, cell, .. } = self;
        let (gang, mut guards) = (Gang::default(), Vec::new());
        for number in 1..self.threads {
            let (name, probe, serve) = (format!("{cell}-{number}"), Probe::new(), gang.member(guards.len()));
            guards.push(shared.guard(probe, &name)?);
            self.watched.lock().push(Watched::spawn(format!("run-{name}"), probe, &shared.config, serve)?);
        }
        Ok((gang.into(), guards))
    }
}

impl Workers for Pool {
    fn threads(&self) -> usize {
        if let Some(None) = self.started.get() { 1 } else { self.threads }
    }

    fn run(&self, threads: usize, is_alone: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        let start =
            || self.start().inspect_err(|error| warn!("the cell makes do with one thread: {error:#}")).ok();
        let Some((gang, guards)) = self.started.get_or_init(start) else { return work(&*self.guard) };
        let work = |guard: &Guard| {
            priority::go_first(is_alone);
            work(guard)
        };
        gang.borrow_mut().run(threads - 1, &|member| work(&guards[member]), || work(&self.guard));
    }
}

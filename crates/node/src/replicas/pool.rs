//! The threads on which a busy leader runs handlers beside its own. Each starts when it is first wanted.

use std::cell::{Cell, RefCell};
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
    pub threads: Cell<usize>,
    /// The supervisor's. If one of these is parked, the replica waits for it for good, and is replaced.
    pub watched: Arc<Mutex<Vec<Watched>>>,
    pub started: RefCell<(Gang, Vec<Guard>)>,
}

impl Pool {
    fn start_member(&self, gang: &Gang, member: usize) -> anyhow::Result<Guard> {
        let (name, probe) = (format!("{}-{}", self.cell, member + 1), Probe::new());
        let guard = self.shared.guard(probe, &name)?;
        // A new thread inherits its priority.
        priority::go_first(false);
        let mut thread =
            Watched::spawn(format!("run-{name}"), probe, &self.shared.config, gang.member(member))?;
        thread.contract = Some(gang.contract());
        self.watched.lock().push(thread);
        Ok(guard)
    }
}

impl Workers for Pool {
    fn threads(&self) -> usize {
        self.threads.get()
    }

    fn run(&self, threads: usize, is_alone: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        let (gang, guards) = &mut *self.started.borrow_mut();
        while guards.len() + 1 < threads.min(self.threads.get()) {
            match self.start_member(gang, guards.len()) {
                Ok(guard) => guards.push(guard),
                Err(error) => {
                    self.threads.set(guards.len() + 1);
                    warn!("the cell makes do with the threads that it has: {error:#}");
                }
            }
        }
        let work = |guard: &Guard| {
            priority::go_first(is_alone);
            work(guard)
        };
        gang.run(threads - 1, &|member| work(&guards[member]), || work(&self.guard));
    }
}

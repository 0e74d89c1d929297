//! A thread that runs the game's code, and its watchdog.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::excuses::Activity;
use super::gang::Contract;
use crate::config::NodeConfig;
use crate::runaway::{self, Offence, Probe, Watchdog};
use crate::threads::SpawnOwn;

/// Handlers run on this stack. Only what is touched takes memory.
const STACK_BYTES: usize = 32 << 20;

pub struct Watched {
    thread: JoinHandle<()>,
    watchdog: Watchdog,
    probe: &'static Probe,
    /// As of the last look at its [`Activity`].
    cpu: Duration,
    /// That of its gang, which a leader that is parked could not end.
    pub contract: Option<Contract>,
}

impl Watched {
    pub fn spawn(
        name: String,
        probe: &'static Probe,
        config: &NodeConfig,
        run: impl FnOnce() + Send + 'static,
    ) -> std::io::Result<Watched> {
        let thread = thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn_own(|| {
            runaway::limit_stack(STACK_BYTES);
            run()
        })?;
        Ok(Watched {
            thread,
            watchdog: Watchdog::new(probe, config),
            probe,
            cpu: Duration::ZERO,
            contract: None,
        })
    }

    pub fn is_in_attempt(&self) -> bool {
        self.probe.attempt().is_some()
    }

    /// Since the last call.
    pub fn activity(&mut self) -> Activity {
        let before = std::mem::replace(&mut self.cpu, runaway::thread_cpu(&self.thread));
        match self.is_in_attempt() {
            true => Activity::InHandler,
            false if self.cpu > before => Activity::Computing,
            false => Activity::Waiting,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// See [`Watchdog::tick`].
    pub fn tick(&mut self) -> Option<Offence> {
        self.watchdog.tick(&self.thread)
    }
}

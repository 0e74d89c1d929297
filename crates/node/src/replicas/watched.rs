//! A thread that runs the game's code, and its watchdog.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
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
    state: ThreadState,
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
        let state = ThreadState::default();
        let its_state = state.clone();
        let thread = thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn_own(move || {
            its_state.attach();
            runaway::limit_stack(STACK_BYTES);
            run()
        })?;
        Ok(Watched {
            thread,
            watchdog: Watchdog::new(probe, config),
            probe,
            state,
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
        match (self.is_in_attempt(), self.cpu > before) {
            (true, false) if self.state.wants_a_core() => Activity::Waiting,
            (true, _) => Activity::InHandler,
            (false, true) => Activity::Computing,
            (false, false) => Activity::Waiting,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// See [`Watchdog::tick`].
    pub fn tick(&mut self) -> Option<Offence> {
        self.watchdog.tick(&self.thread, || self.state.wants_a_core())
    }
}

/// Where the kernel says whether a thread runs or sleeps.
#[derive(Clone, Default)]
struct ThreadState(Arc<OnceLock<PathBuf>>);

impl ThreadState {
    /// To the calling thread.
    fn attach(&self) {
        if let Ok(own) = std::fs::read_link("/proc/thread-self") {
            self.0.get_or_init(|| Path::new("/proc").join(own).join("stat"));
        }
    }

    /// If such a thread uses no processor, it is starved, and not blocked. False if that cannot be known.
    fn wants_a_core(&self) -> bool {
        let stat = self.0.get().and_then(|path| std::fs::read_to_string(path).ok());
        stat.is_some_and(|it| it.rsplit_once(") ").is_some_and(|(_name, rest)| rest.starts_with('R')))
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_thread_wants_a_core_until_it_blocks() {
        let (state, (sender, receiver)) = (ThreadState::default(), std::sync::mpsc::channel::<()>());
        let own = state.clone();
        let thread = thread::Builder::new().name("odd) S (name".into()).spawn(move || {
            own.attach();
            (own.wants_a_core(), receiver.recv())
        });
        while state.0.get().is_none() || state.wants_a_core() {
            thread::yield_now();
        }
        drop(sender);
        assert!(thread.unwrap().join().unwrap().0);
    }
}

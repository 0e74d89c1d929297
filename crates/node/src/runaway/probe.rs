//! What one replica's thread is running, as the watchdog and signal handlers see it.
//!
//! ```text
//! idle ⇄ attempt n ──> condemned
//! ```
//!
//! One atomic step decides whether an attempt ends or is condemned. So a condemned thread never returns
//! to its replica, and a new incarnation may start at once.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use parking_lot::Mutex;
use smol_str::SmolStr;

use super::bans::{Cause, Deed, Offence};
use super::sys;

const IDLE: u64 = 0;
/// The states between `IDLE` and this are condemned: they number a [`Cause`].
const FIRST_ATTEMPT: u64 = 16;

static PARKED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static PROBE: Cell<Option<&'static Probe>> = const { Cell::new(None) };
    static ATTEMPTS: Cell<u64> = const { Cell::new(FIRST_ATTEMPT) };
}

/// Whether any thread was parked, perhaps with a lock that an orderly exit needs.
pub fn any_parked() -> bool {
    parked() > 0
}

pub(super) fn parked() -> u64 {
    PARKED.load(Relaxed)
}

#[derive(Default)]
pub struct Probe {
    state: AtomicU64,
    /// Written only between attempts, so a parked thread never holds the lock.
    call: Mutex<(SmolStr, Deed)>,
}

impl Probe {
    /// It is never freed, since signal handlers can use no other kind of reference.
    pub fn new() -> &'static Probe {
        Box::leak(Box::default())
    }

    /// Runs a game's code on this thread. Never returns if the attempt is condemned meanwhile.
    pub(super) fn watch<T>(&'static self, name: &str, deed: Deed, attempt: impl FnOnce() -> T) -> T {
        *self.call.lock() = (SmolStr::new(name), deed);
        let number = ATTEMPTS.replace(ATTEMPTS.get() + 1);
        PROBE.set(Some(self));
        self.state.store(number, Release);
        let result = attempt();
        if self.state.compare_exchange(number, IDLE, AcqRel, Acquire).is_err() {
            sys::park_for_good();
        }
        result
    }

    /// Stops watching this thread, which is ending the process for reasons of the runtime's own.
    pub fn excuse() {
        if let Some(probe) = PROBE.take() {
            probe.state.store(IDLE, Release);
        }
    }

    /// The number of the attempt that is running.
    pub fn attempt(&self) -> Option<u64> {
        Some(self.state.load(Acquire)).filter(|&state| state >= FIRST_ATTEMPT)
    }

    /// Does nothing if that attempt has ended.
    pub(super) fn condemn(&self, attempt: u64, cause: Cause) {
        if self.state.compare_exchange(attempt, cause as u64, AcqRel, Acquire).is_ok() {
            PARKED.fetch_add(1, Relaxed);
        }
    }

    /// What the thread was condemned for, if it was.
    pub(super) fn offence(&self) -> Option<Offence> {
        let cause = self.cause()?;
        let (name, deed) = self.call.lock().clone();
        Some(Offence { name, deed, cause })
    }

    fn cause(&self) -> Option<Cause> {
        Cause::from_repr(self.state.load(Acquire) as usize)
    }

    pub(super) fn in_attempt() -> bool {
        PROBE.get().is_some_and(|probe| probe.state.load(Acquire) != IDLE)
    }

    pub(super) fn park_if_in_attempt(cause: Cause) {
        if let Some(probe) = PROBE.get()
            && let Some(attempt) = probe.attempt()
        {
            probe.condemn(attempt, cause);
        }
        Probe::park_if_condemned();
    }

    pub(super) fn park_if_condemned() {
        if PROBE.get().is_some_and(|probe| probe.cause().is_some()) {
            sys::park_for_good();
        }
    }
}

//! How a thread shows that it is getting on, so that another can tell one that is slow from one that has stopped.

use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// One thread's.
#[derive(Default)]
pub struct Progress {
    steps: AtomicU64,
    has_work: AtomicBool,
    is_behind_other_writes: AtomicBool,
}

impl Progress {
    /// The thread has begun a step, and will soon begin another or rest.
    pub fn advance(&self) {
        self.steps.fetch_add(1, Relaxed);
        self.has_work.store(true, Relaxed);
    }

    pub fn rest(&self) {
        self.has_work.store(false, Relaxed);
    }

    /// A number that changes with each step. `None` while the thread has nothing to do.
    pub fn read(&self) -> Option<u64> {
        self.has_work.load(Relaxed).then(|| self.steps.load(Relaxed))
    }

    /// The same, but other threads' writes count for a thread that is waiting for them.
    pub(crate) fn read_with(&self, other_steps: impl FnOnce() -> u64) -> Option<u64> {
        self.read()
            .map(|own| if self.is_behind_other_writes.load(Relaxed) { own + other_steps() } else { own })
    }
}

thread_local! {
    /// Only the threads that serve requests have one.
    static OWN: OnceCell<Arc<Progress>> = const { OnceCell::new() };
}

pub(crate) fn adopt(progress: Arc<Progress>) {
    OWN.with(|own| drop(own.set(progress)));
}

fn with_own(change: impl FnOnce(&Progress)) {
    OWN.with(|own| own.get().map(|progress| change(progress)));
}

pub(crate) fn advance() {
    with_own(Progress::advance);
}

pub(crate) fn rest() {
    with_own(Progress::rest);
}

/// For a wait that lasts as long as another thread's writes need.
pub(crate) fn behind_other_writes<T>(wait: impl FnOnce() -> T) -> T {
    with_own(|own| own.is_behind_other_writes.store(true, Relaxed));
    let result = wait();
    with_own(|own| own.is_behind_other_writes.store(false, Relaxed));
    advance();
    result
}

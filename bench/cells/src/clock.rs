//! The clock that a cell reads while it works: virtual time, which then runs as fast as real time does.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use unzoned_api::host::Logic;
use unzoned_cell::{Time, Workers};

/// What a batch loses in waking its threads, and in waiting for the last.
const BATCH_OVERHEAD: Duration = Duration::from_micros(150);

thread_local! {
    static SET: Cell<(Time, Instant)> = Cell::new((Time(0), Instant::now()));
}

pub fn set(time: Time) {
    SET.set((time, Instant::now()));
}

pub fn time() -> Time {
    let (time, at) = SET.get();
    time + at.elapsed()
}

/// How long this thread has had a core.
pub fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// Runs a batch on this thread, and sets the clock as if so many had shared it.
pub struct Threads(pub Arc<dyn Logic>, pub usize);

impl Workers for Threads {
    fn threads(&self) -> usize {
        self.1
    }

    fn run(&self, threads: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        let began = time();
        work(&*self.0);
        set(began + (time() - began) / threads as u32 + BATCH_OVERHEAD);
    }
}

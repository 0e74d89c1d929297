//! The clock that a leader reads during its turn: virtual time, which its work moves on.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use unzoned_api::host::Logic;
use unzoned_cell::{Time, Workers};

/// What a batch loses in waking its threads, and in waiting for the last.
const BATCH_OVERHEAD_US: f64 = 150.0;

#[derive(Clone, Copy, Default)]
struct Turn {
    began: Time,
    slowness: f64,
    /// On an ordinary host. Real time comes on top, if it is measured.
    work_us: f64,
    /// When the turn began, by the wall and by this thread's own time.
    measured_from: Option<(Instant, Duration)>,
}

thread_local! {
    static TURN: Cell<Turn> = Cell::default();
}

/// Work then takes `slowness` times as long as it really does, or as it is [charged](charge) if it `is_counted`.
pub fn begin_turn(began: Time, slowness: f64, is_counted: bool) {
    let measured_from = (!is_counted).then(cpu_time).map(|cpu_time| (Instant::now(), cpu_time));
    TURN.set(Turn { began, slowness, work_us: 0.0, measured_from });
}

/// Returns how long it has taken.
pub fn end_turn() -> Duration {
    // Other programs on this machine must not pass for stalls.
    let Turn { slowness, measured_from, .. } = TURN.get();
    let share =
        measured_from.map_or(1.0, |(at, cpu)| (cpu_time() - cpu).div_duration_f64(at.elapsed()).min(1.0));
    Duration::from_micros(((work_us() * share * slowness).round() as u64).max(1))
}

pub fn time() -> Time {
    let Turn { began, slowness, .. } = TURN.get();
    Time(began.0 + (work_us() * slowness) as u64)
}

/// It does nothing to a turn that is measured.
pub fn charge(cost_us: f64) {
    if TURN.get().measured_from.is_none() {
        add(cost_us);
    }
}

fn add(us: f64) {
    let turn = TURN.get();
    TURN.set(Turn { work_us: turn.work_us + us, ..turn });
}

fn work_us() -> f64 {
    let Turn { work_us, measured_from, .. } = TURN.get();
    work_us + measured_from.map_or(0.0, |(at, _)| 1e6 * at.elapsed().as_secs_f64())
}

/// How long this thread has had a core.
fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// Runs a batch on this thread, and sets the clock as if so many had shared it.
pub struct Threads(pub Arc<dyn Logic>, pub usize);

impl Workers for Threads {
    fn threads(&self) -> usize {
        self.1
    }

    fn run(&self, threads: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        let began_us = work_us();
        work(&*self.0);
        let took_us = work_us() - began_us;
        add(took_us / threads as f64 - took_us + BATCH_OVERHEAD_US);
    }
}

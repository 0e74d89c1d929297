//! The process's clocks, in the form that cells and gateways take them.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use unzoned_cell::{Now, Time};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn time() -> Time {
    Time(START.elapsed().as_micros() as u64)
}

pub fn now() -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { time: time(), wall_us: wall.as_micros() as u64 }
}

/// Finds for how long a thread has been awake without a core.
#[derive(Default)]
pub struct Starvation {
    pub awake: Duration,
    on_core: Duration,
}

impl Starvation {
    /// Since the same thread's last call.
    pub fn take(&mut self) -> Duration {
        let on_core = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let last = std::mem::replace(self, Starvation { awake: Duration::ZERO, on_core });
        last.awake.saturating_sub(on_core.saturating_sub(last.on_core))
    }
}

/// Keeps whatever outsiders can provoke from flooding the log.
#[derive(Default)]
pub struct Throttle(AtomicU64);

impl Throttle {
    pub const fn new() -> Throttle {
        Throttle(AtomicU64::new(0))
    }

    /// True at most once a second.
    pub fn allows(&self) -> bool {
        self.allows_every(Duration::from_secs(1))
    }

    pub fn allows_every(&self, interval: Duration) -> bool {
        let (now_us, interval_us) = (time().0, interval.as_micros() as u64);
        self.0
            .fetch_update(Relaxed, Relaxed, |next_us| (now_us >= next_us).then_some(now_us + interval_us))
            .is_ok()
    }
}

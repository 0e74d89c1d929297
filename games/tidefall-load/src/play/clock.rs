//! The run's clock. Processes agree on a start by the wall clock, and from then on use a monotonic one.

use std::time::{Duration, Instant, SystemTime};

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start_unix_us: u64,
    start: Instant,
}

impl Clock {
    /// How far apart two processes on one machine may take the start to be.
    pub const ERROR_US: u64 = 100;

    pub fn starting_at(start_unix_us: u64) -> Clock {
        // The wall clock is read between two readings of the other, until nothing comes between them.
        let (now, unix_us) = loop {
            let (before, unix_us) = (Instant::now(), unix_us());
            if before.elapsed() < Duration::from_micros(Clock::ERROR_US / 4) {
                break (before, unix_us);
            }
        };
        let gap = Duration::from_micros(start_unix_us.abs_diff(unix_us));
        let start = if start_unix_us >= unix_us { now + gap } else { now.checked_sub(gap).unwrap_or(now) };
        Clock { start_unix_us, start }
    }

    /// Zero before the start.
    pub fn now_us(&self) -> u64 {
        self.read_us(Instant::now())
    }

    pub fn read_us(&self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.start).as_micros() as u64
    }

    pub fn instant(&self, at_us: u64) -> Instant {
        self.start + Duration::from_micros(at_us)
    }
}

pub fn unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

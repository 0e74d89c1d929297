//! A machine's two clocks. Both may run fast or slow, and the wall clock may jump.

use std::cell::Cell;

use unzoned_cell::{Now, Time};

use crate::env::Micros;

/// The true wall time when a run begins.
const EPOCH_US: u64 = 1_800_000_000_000_000;

/// The pace of a clock that keeps time.
pub const TRUE_PACE: u64 = 1000;
pub const FASTEST_PACE: u64 = 4000;

pub struct Clock {
    /// The instant when it was last set, and what it showed then.
    set_at: Micros,
    shown: Now,
    pace: u64,
    /// The latest wall time that it showed before any jump.
    peak_wall_us: u64,
}

impl Clock {
    pub fn new(skew: Micros) -> Clock {
        let shown = Now { time: Time(0), wall_us: EPOCH_US + skew };
        Clock { set_at: 0, shown, pace: TRUE_PACE, peak_wall_us: 0 }
    }

    pub fn read(&self, now: Micros) -> Now {
        let passed = (now - self.set_at) * self.pace / TRUE_PACE;
        Now { time: Time(self.shown.time.0 + passed), wall_us: self.shown.wall_us + passed }
    }

    /// The true instant at which the clock will show `time`.
    pub fn when(&self, time: Time) -> Micros {
        self.set_at + time.0.saturating_sub(self.shown.time.0).saturating_mul(TRUE_PACE).div_ceil(self.pace)
    }

    pub fn set_pace(&mut self, now: Micros, pace: u64) {
        *self = Clock { set_at: now, shown: self.read(now), pace, ..*self };
    }

    pub fn set_wall(&mut self, now: Micros, wall_us: u64) {
        self.set_pace(now, self.pace);
        self.peak_wall_us = self.latest_wall_us(now);
        self.shown.wall_us = wall_us;
    }

    /// The latest wall time that it has ever shown. A timer may have been set by it then.
    pub fn latest_wall_us(&self, now: Micros) -> u64 {
        self.peak_wall_us.max(self.read(now).wall_us)
    }

    /// A new process counts from zero.
    pub fn restart(&mut self, now: Micros) {
        self.set_pace(now, self.pace);
        self.shown.time = Time(0);
    }
}

/// A stopwatch by which every handler is slow, so that a poll runs only a few. It has nothing to do with the
/// simulation's time, and only the differences between its readings matter.
pub fn hasty() -> Time {
    thread_local!(static MICROS: Cell<u64> = const { Cell::new(0) });
    MICROS.set(MICROS.get() + 700);
    Time(MICROS.get())
}

//! The clock by which an account's ids grow old.
//!
//! A machine's clock can be put forward by any amount, even while its node is down, so the difference of two readings
//! is no age. This one moves only when a timer ticks it, and by one tick at most. So a jump gains it less than a tick.

use serde::{Deserialize, Serialize};

const TICKS_PER_PERIOD: u64 = 32;
/// An id is kept this much longer, so that as many jumps take nothing from its period. With the tick in which it
/// was listed, that makes an eighth of the period.
const SPARE_TICKS: u64 = 3;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct IdClock {
    /// What it shows.
    shown_ms: u64,
    /// The length of the tick that is under way, and the machine's time when that began.
    tick_ms: u64,
    began_ms: u64,
}

impl IdClock {
    /// When the period of an id that is listed now begins.
    pub fn end_of_tick_ms(&self) -> u64 {
        self.shown_ms.saturating_add(self.tick_ms)
    }

    pub fn has_passed(&self, from_ms: u64, period_ms: u64) -> bool {
        self.shown_ms.saturating_sub(from_ms)
            >= tick_of(period_ms).saturating_mul(TICKS_PER_PERIOD + SPARE_TICKS)
    }

    /// Its timer is late by a whole tick, or the machine's clock has gone back so far that it will be.
    pub fn seems_stopped(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.began_ms) / 2 >= self.tick_ms
    }

    /// Begins a tick, and counts none of the time before.
    pub fn start(&mut self, now_ms: u64, period_ms: u64) {
        (self.tick_ms, self.began_ms) = (tick_of(period_ms), now_ms);
    }

    /// Ends a tick, and begins the next.
    pub fn tick(&mut self, now_ms: u64, period_ms: u64) {
        self.shown_ms += now_ms.saturating_sub(self.began_ms).min(self.tick_ms).min(tick_of(period_ms));
        self.start(now_ms, period_ms);
    }

    pub fn rest_of_tick_ms(&self, now_ms: u64) -> u64 {
        self.tick_ms.saturating_sub(now_ms.saturating_sub(self.began_ms))
    }
}

fn tick_of(period_ms: u64) -> u64 {
    period_ms.div_ceil(TICKS_PER_PERIOD)
}

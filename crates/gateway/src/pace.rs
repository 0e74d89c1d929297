//! A limit on how often something may happen, which allows for bursts. It is one number, and needs no timer.

use std::time::Duration;

use unzoned_wire::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    pub per_s: u32,
    /// How many may come at once, after a lull.
    pub burst: u32,
}

impl Rate {
    fn interval_us(self) -> u64 {
        1_000_000u64.div_ceil(self.per_s.max(1).into())
    }
}

/// When all that has been admitted will have been paid for. The greater owes more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pace(Time);

impl Pace {
    /// What is refused does not count.
    pub fn admit(&mut self, now: Time, rate: Rate) -> bool {
        self.admit_every(now, Duration::from_micros(rate.interval_us()), rate.burst)
    }

    /// What has just been admitted counts as this many more. That may go beyond the burst, so nothing is too large to get in.
    pub fn charge(&mut self, more: usize, rate: Rate) {
        self.0.0 += more as u64 * rate.interval_us();
    }

    /// As `admit`, for a rate that may be below one a second.
    pub fn admit_every(&mut self, now: Time, interval: Duration, burst: u32) -> bool {
        let cost_us = interval.as_micros() as u64;
        let debt_us = self.0.0.saturating_sub(now.0) + cost_us;
        let is_admitted = debt_us <= cost_us * u64::from(burst);
        if is_admitted {
            self.0 = Time(now.0 + debt_us);
        }
        is_admitted
    }

    /// Takes back one admission.
    pub fn refund(&mut self, interval: Duration) {
        self.0.0 = self.0.0.saturating_sub(interval.as_micros() as u64);
    }

    /// Whether it is as good as new.
    pub fn is_rested(&self, now: Time) -> bool {
        self.0 <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_let_through_and_then_only_the_rate() {
        let (mut pace, rate) = (Pace::default(), Rate { per_s: 10, burst: 5 });
        let mut admitted = |at_ms: u64| (0..100).filter(|_| pace.admit(Time(at_ms * 1000), rate)).count();
        assert_eq!([0, 99, 100, 350, 60_000].map(&mut admitted), [5, 0, 1, 2, 5]);
    }
}

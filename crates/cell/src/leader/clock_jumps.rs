//! Notices when the wall clock is put forward, so that a timer can tell that from a run that is merely late.

use crate::Now;

/// Less may be a wait for a core between the readings of the two clocks.
const LEAST_US: i128 = 1_000_000;

pub(crate) struct ClockJumps {
    /// How far the wall clock was ahead of the steady one at the last reading.
    lead_us: i128,
    landed_ms: Option<u64>,
}

impl ClockJumps {
    pub fn new(now: Now) -> ClockJumps {
        ClockJumps { lead_us: lead_us(now), landed_ms: None }
    }

    #[inline]
    pub fn note(&mut self, now: Now) {
        let by_us = lead_us(now) - std::mem::replace(&mut self.lead_us, lead_us(now));
        if by_us.abs() >= LEAST_US {
            self.landed_ms = (by_us > 0).then(|| now.wall_ms());
        }
    }

    /// What the wall clock showed after its last jump, if that was forward.
    pub fn landed_ms(&self) -> Option<u64> {
        self.landed_ms
    }
}

fn lead_us(now: Now) -> i128 {
    i128::from(now.wall_us) - i128::from(now.time.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Time;

    #[test]
    fn a_stall_is_no_jump_and_a_jump_back_undoes_the_last() {
        let now = |steady_s: u64, wall_s: u64| Now {
            time: Time(steady_s * 1_000_000),
            wall_us: wall_s * 1_000_000,
        };
        let mut jumps = ClockJumps::new(now(1, 100));
        let landings = [now(61, 160), now(62, 200), now(63, 201), now(64, 163)].map(|now| {
            jumps.note(now);
            jumps.landed_ms()
        });
        assert_eq!(landings, [None, Some(200_000), Some(200_000), None]);
    }
}

//! Tells a standing queue from a burst, by how long requests wait in it.

use std::time::Duration;

use unzoned_cell::Time;

/// The wait that is too long. A task that waits less can still be answered within a tick.
const TARGET: Duration = Duration::from_millis(30);
/// How long waits must stay above the target before the first `busy`.
const PATIENCE: Duration = Duration::from_millis(100);
/// Saying `busy` empties the queue at once, though the overload goes on. So for this long afterwards
/// there is no patience, or the queue would build up again each time.
const MEMORY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Congestion {
    above_since: Option<Time>,
    wary_until: Time,
}

impl Congestion {
    /// Takes the wait of a batch's oldest request, and says whether the replica is congested.
    pub fn observe(&mut self, now: Time, waited: Duration) -> bool {
        if waited <= TARGET {
            self.above_since = None;
            return false;
        }
        let congested = now - *self.above_since.get_or_insert(now) >= PATIENCE || now < self.wary_until;
        if congested {
            self.wary_until = now + MEMORY;
        }
        congested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is the time, the wait, and the expected verdict.
    fn check(steps: &[(u64, u64, bool)]) {
        let mut congestion = Congestion::default();
        for &(at_ms, waited_ms, expected) in steps {
            let verdict = congestion.observe(Time(at_ms * 1000), Duration::from_millis(waited_ms));
            assert_eq!(verdict, expected, "at {at_ms} ms");
        }
    }

    #[test]
    fn a_backlog_that_drains_quickly_is_not_congestion() {
        check(&[(0, 200, false), (40, 100, false), (80, 1, false), (120, 60, false)]);
    }

    #[test]
    fn a_standing_queue_is_congestion_until_the_overload_has_passed() {
        check(&[
            (0, 40, false),
            (100, 120, true),
            (110, 1, false),
            (160, 31, true),
            (180, 0, false),
            (900, 40, false),
        ]);
    }
}

//! How a player takes refusals, which decides how soon it is read.

use std::time::Duration;

use unzoned_cell::Time;
use unzoned_protocol::MAX_UNACKNOWLEDGED;

/// A client that is refused this often within a second is not read for the rest of it. One that heeds `busy`
/// can have no more tasks out than a quarter of this, so only a flood is slowed, and TCP holds it back for us.
const MAX_REFUSALS: u64 = 4 * MAX_UNACKNOWLEDGED;
const REFUSALS_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Fast,
    /// For what began to come during a pause. Most of it will be refused.
    Slow,
    Flooding,
}

#[derive(Default)]
pub struct Conduct {
    /// Since when its socket has not been empty.
    pub unread_since: Time,
    paused_until: Time,
    refusals: u64,
    counted_until: Time,
}

impl Conduct {
    pub fn note_refusal(&mut self, now: Time, pause: Duration) {
        self.paused_until = self.paused_until.max(now + pause);
        if now >= self.counted_until {
            (self.refusals, self.counted_until) = (0, now + REFUSALS_WITHIN);
        }
        self.refusals += 1;
    }

    pub fn lane(&self, now: Time) -> Lane {
        if self.refusals >= MAX_REFUSALS && now < self.counted_until {
            Lane::Flooding
        } else if self.unread_since <= self.paused_until {
            Lane::Slow
        } else {
            Lane::Fast
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(ms: u64) -> Time {
        Time(ms * 1000)
    }

    fn refused(times: u64, unread_since_ms: u64) -> Conduct {
        let mut conduct = Conduct::default();
        (0..times).for_each(|_| conduct.note_refusal(at_ms(100), Duration::from_millis(50)));
        Conduct { unread_since: at_ms(unread_since_ms), ..conduct }
    }

    #[test]
    fn only_what_comes_after_the_pause_is_in_the_fast_lane() {
        assert_eq!(refused(0, 120).lane(at_ms(200)), Lane::Fast);
        assert_eq!(refused(1, 90).lane(at_ms(200)), Lane::Slow);
        assert_eq!(refused(1, 120).lane(at_ms(200)), Lane::Slow);
        assert_eq!(refused(MAX_UNACKNOWLEDGED, 151).lane(at_ms(200)), Lane::Fast);
    }

    #[test]
    fn a_flood_is_not_read_for_the_rest_of_its_second() {
        let mut conduct = refused(MAX_REFUSALS, 120);
        assert_eq!(conduct.lane(at_ms(1099)), Lane::Flooding);
        conduct.note_refusal(at_ms(1100), Duration::ZERO);
        assert_eq!(conduct.lane(at_ms(1100)), Lane::Slow);
    }
}

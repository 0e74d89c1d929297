//! How much a player sends and how it takes refusals, which decides how soon it is read.

use std::time::Duration;

use unzoned_cell::Time;
use unzoned_gateway::Held;
use unzoned_protocol::MAX_UNACKNOWLEDGED;

/// A client that is refused this often within a second is not read for the rest of it. One that heeds `busy`
/// can have no more tasks out than a quarter of this, so only a flood is slowed, and TCP holds it back for us.
const MAX_REFUSALS: u64 = 4 * MAX_UNACKNOWLEDGED;
const REFUSALS_WITHIN: Duration = Duration::from_secs(1);
/// For each task that a player may send in a second, this much of its frames is decoded, and this much of each kind of push is sent.
/// A task counts for each KiB, and JSON may take four times the room.
const BYTES_FOR_A_TASK: u64 = 4 << 10;
/// A lower rate of tasks slows neither any further, or a large frame would take seconds.
const LEAST_TASKS_PER_S: u32 = 500;
/// A player may be this far ahead of its rate.
const BURST: Duration = Duration::from_secs(1);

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
    pub answered_at: Time,
    paused_until: Time,
    refusals: u64,
    counted_until: Time,
    /// Frames that are no new tasks count against nothing else.
    pub read: Meter,
    pub values: Meter,
    /// Apart from watched values, since a message that waits may be lost.
    pub messages: Meter,
}

/// When all the bytes so far will have been paid for.
#[derive(Default)]
pub struct Meter(Time);

impl Meter {
    pub fn charge(&mut self, now: Time, bytes: usize, tasks_per_s: u32) {
        let bytes_per_s = BYTES_FOR_A_TASK * u64::from(tasks_per_s.max(LEAST_TASKS_PER_S));
        self.0 = self.0.max(now) + Duration::from_micros(1_000_000 * bytes as u64 / bytes_per_s);
    }

    fn is_overdrawn(&self, now: Time) -> bool {
        now + BURST < self.0
    }
}

impl Conduct {
    pub fn note_refusal(&mut self, now: Time, pause: Duration) {
        self.paused_until = self.paused_until.max(now + pause);
        if now >= self.counted_until {
            (self.refusals, self.counted_until) = (0, now + REFUSALS_WITHIN);
        }
        self.refusals += 1;
    }

    pub fn overdrawn(&self, now: Time) -> Held {
        Held { values: self.values.is_overdrawn(now), messages: self.messages.is_overdrawn(now) }
    }

    pub fn lane(&self, now: Time) -> Lane {
        if self.refusals >= MAX_REFUSALS && now < self.counted_until || self.read.is_overdrawn(now) {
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
    fn a_player_is_read_at_4_kib_for_each_task_of_its_rate() {
        let kib_in_10_s = |tasks_per_s| {
            let (mut conduct, mut kib) = (Conduct::default(), 0);
            for now in (0..=10_000).step_by(50).map(at_ms) {
                while conduct.lane(now) != Lane::Flooding {
                    conduct.read.charge(now, 1 << 10, tasks_per_s);
                    kib += 1;
                }
            }
            kib
        };
        assert_eq!([20, 500, 1000].map(kib_in_10_s), [22_001, 22_001, 44_001]);
    }

    #[test]
    fn watched_values_do_not_use_up_what_is_allowed_for_messages() {
        let mut conduct = Conduct::default();
        conduct.values.charge(at_ms(0), 4 << 20, 500);
        assert_eq!(conduct.overdrawn(at_ms(0)), Held { values: true, messages: false });
    }

    #[test]
    fn a_flood_is_not_read_for_the_rest_of_its_second() {
        let mut conduct = refused(MAX_REFUSALS, 120);
        assert_eq!(conduct.lane(at_ms(1099)), Lane::Flooding);
        conduct.note_refusal(at_ms(1100), Duration::ZERO);
        assert_eq!(conduct.lane(at_ms(1100)), Lane::Slow);
    }
}

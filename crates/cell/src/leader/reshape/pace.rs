//! How fast the mover may send: at the configured rate, and on top of that what tasks add to the cell meanwhile.
//!
//! Without the second part, a move would take exponentially longer once tasks add faster than that rate, and a cell that
//! gets all new objects could not give them away as fast. With it, the
//! mover exceeds the rate by no more bytes than they have added, and no faster than they did in their busiest second.

use std::time::Duration;

use crate::Time;
use crate::leader::objects::Growth;

/// What a move costs beyond the object's bytes.
const MOVE_BYTES: f64 = 1024.0;
/// How long the allowance is saved up for.
const BURST: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct Pace {
    configured_per_s: f64,
    /// How many bytes may be sent now.
    allowance: f64,
    allowed_at: Time,
    gain: Gain,
}

/// What tasks have added during this move, in bytes.
#[derive(Debug, Default)]
struct Gain {
    unsent: f64,
    per_s: f64,
    most_per_s: f64,
}

impl Pace {
    pub fn new(now: Time) -> Pace {
        Pace { allowed_at: now, ..Pace::default() }
    }

    /// The cell has grown so since the last call. `None` ends the move.
    pub fn advance(&mut self, now: Time, configured_per_s: u64, growth: Option<Growth>) {
        let elapsed_s = (now - std::mem::replace(&mut self.allowed_at, now)).as_secs_f64();
        self.gain = growth.map_or_else(Gain::default, |growth| {
            let gained = MOVE_BYTES * growth.objects as f64 + growth.bytes as f64;
            let per_s = self.gain.per_s * (-elapsed_s).exp() + gained;
            Gain { unsent: self.gain.unsent + gained, per_s, most_per_s: self.gain.most_per_s.max(per_s) }
        });
        self.configured_per_s = configured_per_s as f64;
        let most = self.per_s() * BURST.as_secs_f64();
        self.allowance = (self.allowance + self.configured_per_s * elapsed_s).min(most);
        let extra = (self.extra_per_s() * elapsed_s).min(self.gain.unsent).clamp(0.0, most - self.allowance);
        self.allowance += extra;
        self.gain.unsent -= extra;
    }

    /// Whether an object of this size may go now. If so, it is counted.
    pub fn take(&mut self, bytes: usize) -> bool {
        let (cost, may_go) = (MOVE_BYTES + bytes as f64, self.allowance > 0.0);
        if may_go {
            self.allowance -= cost;
        }
        may_go
    }

    /// When the next object may go, unless it may now.
    pub fn wake_at(&self) -> Option<Time> {
        let owed = Duration::try_from_secs_f64(-self.allowance / self.per_s()).ok()?;
        Some(self.allowed_at + owed + Duration::from_millis(1))
    }

    /// At most so many objects a second go on top of the configured rate.
    pub fn extra_objects_per_s(&self) -> usize {
        (self.extra_per_s() / MOVE_BYTES) as usize
    }

    fn per_s(&self) -> f64 {
        self.configured_per_s + self.extra_per_s()
    }

    fn extra_per_s(&self) -> f64 {
        if self.gain.unsent > 0.0 { self.gain.most_per_s } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many empty objects go in ten seconds, at ten a second, if tasks add so many in each millisecond.
    fn sent(is_moving: bool, added: impl Fn(u64) -> i64) -> usize {
        let mut pace = Pace::new(Time(0));
        let each = |ms| {
            pace.advance(
                Time(1000 * ms),
                10 * 1024,
                is_moving.then(|| Growth { objects: added(ms), ..Growth::default() }),
            );
            (0..).take_while(|_| pace.take(0)).count()
        };
        (0..10_000).map(each).sum()
    }

    #[test]
    fn the_rate_is_exceeded_by_what_tasks_have_added_during_a_move_and_by_no_more() {
        let early = |ms| i64::from(ms < 1000);
        for (is_moving, expected) in [(false, 100), (true, 1100)] {
            assert!(sent(is_moving, early).abs_diff(expected) <= 5, "{}", sent(is_moving, early));
        }
    }

    #[test]
    fn objects_that_are_made_and_deleted_do_not_raise_the_rate() {
        assert!(sent(true, |ms| if ms % 20 < 10 { 1 } else { -1 }) <= 111);
    }
}

//! How long `busy` asks a client to pause.
//!
//! Refusing a task costs a good part of what running a cheap one does. A crowd that comes back every 50 ms
//! can use up a node on refusals alone, so the pause grows until they are few enough to be cheap.

use std::time::Duration;

use unzoned_wire::Time;

use crate::{ConnectionId, Event};

/// The pause, unless refusals are many.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(50);
/// No longer, so that players are soon back when the load has fallen.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// These take about a hundredth of a core. It is more than one connection can cause, however it floods.
const CHEAP_REFUSALS_PER_S: f64 = 5_000.0;
const WINDOW: Duration = Duration::from_millis(100);
const MAX_GROWTH: f64 = 4.0;
/// Without refusals, the pause shrinks by this factor each second.
const DECAY: f64 = 0.2;

pub(crate) struct Pause {
    length: Duration,
    window_began: Time,
    refusals: u64,
    /// Whether some of them were for want of a leader. Those players should be back as soon as there is one.
    is_outage: bool,
}

impl Pause {
    pub fn new() -> Pause {
        Pause { length: RETRY_AFTER, window_began: Time(0), refusals: 0, is_outage: false }
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    /// Counts a refusal, and says what it should ask for.
    pub fn refuse(&mut self, id: ConnectionId, reason: Event) -> Duration {
        self.refusals += 1;
        self.is_outage |= matches!(reason, Event::BusyUnreachable);
        if self.is_outage {
            return RETRY_AFTER;
        }
        // From half of the length to nearly all, or those who are refused together would come back together.
        let sixty_fourths = 32 + (id.0.wrapping_add(self.window_began.0) % 32) as u32;
        RETRY_AFTER.max(self.length * sixty_fourths / 64)
    }

    pub fn adjust(&mut self, now: Time) {
        let window = now - self.window_began;
        if window < WINDOW {
            return;
        }
        let seconds = window.as_secs_f64();
        let excess = if self.is_outage { 0.0 } else { self.refusals as f64 / seconds / CHEAP_REFUSALS_PER_S };
        let length = self.length.mul_f64(excess.clamp(DECAY.powf(seconds), MAX_GROWTH));
        *self = Pause { length: length.clamp(RETRY_AFTER, MAX_PAUSE), window_began: now, ..Pause::new() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The longest pause that is asked for in the last of so many seconds.
    fn longest(pause: &mut Pause, seconds: u32, per_s: u64, reason: Event) -> Duration {
        let mut longest = Duration::ZERO;
        for _ in 0..10 * seconds {
            longest = (0..per_s / 10).map(|id| pause.refuse(ConnectionId(id), reason)).max().unwrap();
            pause.adjust(pause.window_began + WINDOW);
        }
        longest
    }

    #[test]
    fn the_pause_grows_only_while_refusals_are_many() {
        let mut pause = Pause::new();
        assert_eq!(longest(&mut pause, 3, 4_000, Event::BusyOverloaded), RETRY_AFTER);
        let grown = longest(&mut pause, 1, 100_000, Event::BusyOutOfTurn);
        assert!(MAX_PAUSE / 2 < grown && grown <= MAX_PAUSE);
        assert_eq!(longest(&mut pause, 2, 100, Event::BusyOverloaded), RETRY_AFTER);
    }

    #[test]
    fn a_crowd_that_waits_for_a_leader_is_not_sent_away_for_long() {
        assert_eq!(longest(&mut Pause::new(), 1, 100_000, Event::BusyUnreachable), RETRY_AFTER);
    }
}

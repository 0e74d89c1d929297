//! A node that is stopping or draining sends its players to the others, a few at a time, so that their logins do
//! not all come at once.
//!
//! Like a node that has died, it sends no farewells. A drop starts the player's grace period, and if the others are
//! stopping too, that would run out while there is no node to resume at.

use std::time::Duration;

use unzoned_wire::Time;

pub(crate) const WORDS: &str = "this node is leaving; resume at another";
/// How long it takes to send everybody away.
const SPAN: Duration = Duration::from_secs(3);
const STEP: Duration = Duration::from_millis(10);

pub(crate) struct Leaving {
    pub next_at: Time,
    done_by: Time,
}

impl Leaving {
    pub fn new(now: Time) -> Leaving {
        Leaving { next_at: now, done_by: now + SPAN }
    }

    /// How many of the players that are left should go now.
    pub fn poll(&mut self, now: Time, players: usize) -> usize {
        if now < self.next_at {
            return 0;
        }
        self.next_at = now + STEP;
        players.div_ceil(1 + (self.done_by - now).div_duration_f32(STEP) as usize)
    }
}

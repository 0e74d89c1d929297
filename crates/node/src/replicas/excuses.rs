//! Tells a leader that is slow from one that hangs.
//!
//! A leader sends heartbeats between its turns, so a turn that outlasts the election timeout would depose it. Its successor
//! would take up the same work, and be deposed in the same way, for ever. So the supervisor excuses a long turn to the followers
//! while a handler is running, which the watchdog bounds, and for a limited time while the runtime itself is computing.
//! A leader that waits for a core or for anything else, or whose whole process stands still, is replaced as quickly as a dead one.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use unzoned_cell::Time;

use crate::runaway::TICK;

/// In one turn.
const MAX_COMPUTING: Duration = Duration::from_secs(3);

/// When a leader's thread began the turn that it is in.
#[derive(Default)]
pub struct Turn(AtomicU64);

impl Turn {
    pub fn set(&self, began: Option<Time>) {
        self.0.store(began.map_or(0, |it| it.0), Relaxed);
    }

    pub fn get(&self) -> Option<Time> {
        Some(self.0.load(Relaxed)).filter(|&began| began > 0).map(Time)
    }
}

/// What a thread has been doing since the supervisor's last tick. A replica does the greatest that any of its threads does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Activity {
    #[default]
    Waiting,
    Computing,
    InHandler,
}

#[derive(Default)]
pub struct Excuses {
    turn: Option<Time>,
    computed: Duration,
}

impl Excuses {
    /// Whether to send one. Call this once in each [`TICK`].
    pub fn tick(&mut self, turn: Option<Time>, activity: Activity) -> bool {
        if std::mem::replace(&mut self.turn, turn) != turn || turn.is_none() {
            self.computed = Duration::ZERO;
            return false;
        }
        self.computed += if activity == Activity::Computing { TICK } else { Duration::ZERO };
        activity != Activity::Waiting && self.computed <= MAX_COMPUTING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how long of a minute the leader is excused.
    fn excused(turn_at: impl Fn(u64) -> Option<u64>, activity: Activity) -> Duration {
        let mut excuses = Excuses::default();
        TICK * (0..=2400).filter(|&tick| excuses.tick(turn_at(tick).map(Time), activity)).count() as u32
    }

    #[test]
    fn a_long_turn_is_excused_in_a_handler_for_a_while_if_it_computes_and_never_if_it_hangs() {
        let activities = [Activity::InHandler, Activity::Computing, Activity::Waiting];
        assert_eq!(activities.map(|it| excused(|_| Some(1), it).as_millis()), [60_000, 3000, 0]);
    }

    #[test]
    fn neither_a_follower_nor_a_leader_with_short_turns_is_excused() {
        assert!(excused(|_| None, Activity::Computing).is_zero());
        assert!(excused(Some, Activity::InHandler).is_zero());
    }
}

//! Whether the cell can rely on this replica, so that another may be stopped.
//!
//! A replica cannot tell by itself: it may have been paused or cut off while the cell went on. So each heartbeat says
//! how the leader counts its receiver, and that word lapses. Operators go by it, and the [`vigil`](super::vigil). No vote does.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::membership::ReplicaId;

/// In election timeouts: how long a word lasts. That outlasts an election, and ends before a silent node leaves the roll.
const LASTS: u32 = 5;

/// What a leader says of a voter or a learner that answers it, and that needs no snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counted {
    Behind,
    CaughtUp,
}

#[derive(Debug, Default)]
pub(crate) struct Standing(Option<Streak>);

/// Words about one identity, each of which came before the last had lapsed.
#[derive(Debug)]
struct Streak {
    of: ReplicaId,
    since: Time,
    until: Time,
    has_caught_up: bool,
    caught_up_at: Option<Time>,
}

impl Standing {
    pub fn note(&mut self, now: Time, election_timeout: Duration, id: ReplicaId, counted: Counted) {
        self.0.take_if(|streak| streak.of != id || now >= streak.until);
        let first = Streak { of: id, since: now, until: now, has_caught_up: false, caught_up_at: None };
        let streak = self.0.get_or_insert(first);
        streak.until = now + LASTS * election_timeout;
        streak.caught_up_at = (counted == Counted::CaughtUp).then_some(now);
        // After a pause or a cut, the first words to arrive are those that were sent as it began.
        streak.has_caught_up |= counted == Counted::CaughtUp && now - streak.since >= election_timeout;
    }

    /// When the last word came, if it said so.
    pub fn caught_up_at(&self) -> Option<Time> {
        self.0.as_ref()?.caught_up_at
    }

    pub fn counted_until(&self, id: ReplicaId) -> Option<Time> {
        self.0.as_ref().filter(|streak| streak.of == id && streak.has_caught_up).map(|streak| streak.until)
    }
}

#[cfg(test)]
mod tests {
    use super::Counted::{Behind, CaughtUp};
    use super::*;

    const ID: ReplicaId = ReplicaId(7);

    /// Times are in milliseconds, and an election timeout has 100.
    fn hear(words: &[(u64, Counted)]) -> Standing {
        let mut standing = Standing::default();
        for &(at_ms, counted) in words {
            standing.note(Time(at_ms * 1000), Duration::from_millis(100), ID, counted);
        }
        standing
    }

    #[test]
    fn a_replica_that_has_caught_up_may_lag_for_as_long_as_it_is_counted() {
        assert_eq!(hear(&[(0, Behind), (200, Behind)]).counted_until(ID), None);
        let standing = hear(&[(0, Behind), (200, CaughtUp), (600, Behind)]);
        assert_eq!(standing.counted_until(ID), Some(Time(1_100_000)));
        assert_eq!(standing.counted_until(ReplicaId(8)), None);
    }

    #[test]
    fn words_that_waited_through_a_pause_count_for_nothing() {
        let words = [(0, CaughtUp), (100, CaughtUp), (9000, CaughtUp), (9001, CaughtUp), (9200, Behind)];
        assert_eq!(hear(&words).counted_until(ID), None);
    }
}

//! Whether a replica that is always behind has come as near as it can.
//!
//! A slow disk or a long way keeps it behind by a time, and a busy leader writes any number of entries in that time. So it is
//! judged in *rounds*, as in Raft's thesis: one lasts until the replica has all that had committed when the round began.
//! While it gains on the log, each round is much shorter than the last. While it loses, each is longer.

use std::time::Duration;

use crate::Time;

#[derive(Debug, Default)]
pub(crate) struct Rounds {
    /// When this one began, and what had committed then.
    current: Option<(Time, u64)>,
    /// How long the one before the last took, and the last.
    took: [Option<Duration>; 2],
}

impl Rounds {
    pub fn note(&mut self, now: Time, matched: u64, committed: u64) {
        if let Some((began, _)) = self.current.take_if(|(_, goal)| matched >= *goal) {
            self.took = [self.took[1], Some(now - began)];
        }
        self.current.get_or_insert((now, committed));
    }

    /// How far it is behind, if it neither loses nor gains much.
    pub fn steady_lag(&self, now: Time) -> Option<Duration> {
        let ([Some(before), Some(last)], Some((began, _))) = (self.took, self.current) else { return None };
        ((before * 3 / 4..=before).contains(&last) && now - began <= last).then_some(last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An entry commits in each millisecond. `matched` says how many the replica has at a time.
    fn first_steady_lag_ms(matched: impl Fn(u64) -> u64) -> Option<u128> {
        let mut rounds = Rounds::default();
        (1000..100_000).step_by(25).find_map(|ms| {
            rounds.note(Time(ms * 1000), matched(ms).min(ms), ms);
            Some(rounds.steady_lag(Time(ms * 1000))?.as_millis())
        })
    }

    #[test]
    fn a_replica_that_stays_half_a_second_behind_is_steady() {
        assert_eq!(first_steady_lag_ms(|ms| ms - 500), Some(500));
    }

    #[test]
    fn a_replica_that_is_slower_than_the_log_is_never_steady() {
        assert_eq!(first_steady_lag_ms(|ms| ms * 8 / 10), None);
    }

    #[test]
    fn a_replica_that_gains_on_the_log_is_steady_only_when_it_has_arrived() {
        assert_eq!(first_steady_lag_ms(|ms| 2 * (ms - 1000)), Some(25));
    }
}

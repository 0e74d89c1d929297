//! Whether a replica's disk is so often behind that another replica should lead.

use std::time::Duration;

use crate::Time;

/// How long a replica may be ahead of its disk.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each second ahead is made up for by this many that are not.
const MAKE_UP: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Lag {
    noted_at: Time,
    ahead_since: Option<Time>,
    /// The time ahead that has not been made up for.
    debt: Duration,
    is_frequent: bool,
}

impl Lag {
    pub fn note(&mut self, now: Time, is_ahead: bool) {
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        self.debt = match self.ahead_since {
            Some(_) => (self.debt + elapsed).min(PATIENCE),
            None => self.debt.saturating_sub(elapsed / MAKE_UP),
        };
        self.is_frequent = self.debt == PATIENCE || self.is_frequent && !self.debt.is_zero();
        self.ahead_since = is_ahead.then(|| self.ahead_since.unwrap_or(now));
    }

    /// It has been ahead for too long on end, and is no better than a replica that has stopped.
    pub fn is_lasting(&self, now: Time) -> bool {
        self.ahead_since.is_some_and(|since| now - since >= PATIENCE)
    }

    /// It has been ahead for too long all told, and has not made up for all of that since.
    pub fn is_frequent(&self) -> bool {
        self.is_frequent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A character for each second: `#` if the replica is ahead, or if its lag is frequent.
    fn verdicts(seconds: &str) -> String {
        let mut lag = Lag::default();
        let verdict = |(at, second)| {
            lag.note(Time(at as u64 * 1_000_000), second == '#');
            if lag.is_frequent() { '#' } else { '.' }
        };
        seconds.chars().enumerate().map(verdict).collect()
    }

    #[test]
    fn stalls_add_up_and_are_then_remembered_for_twenty_seconds() {
        assert_eq!(verdicts("####....##......................"), "..........####################..");
    }

    #[test]
    fn a_disk_that_is_behind_for_a_fifth_of_the_time_is_good_enough() {
        assert!(!verdicts(&"####................".repeat(50)).contains('#'));
    }
}

//! Keeps a restored world from giving a message or an event a number that the lost world gave to another.
//!
//! Listeners and readers outlive a restore, with cursors that may be ahead of the backup. So each run of numbers skips to
//! the world's *start*, which is far from all that another world can have reached. It is 0 if there was no restore.

use serde::{Deserialize, Serialize};

/// Serves if the start is too low: a clock is wrong, or the cluster has stood by since before the backup's world began.
const LEAST_SKIP: u64 = 1 << 32;
/// No view of a run is so many numbers out of date.
const FAR_AHEAD: u64 = 1 << 20;

/// The numbers that a run has left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Skips {
    /// Of the world that it last skipped for.
    start: u64,
    /// In order: the number before each skip, and the last in it.
    stretches: Vec<(u64, u64)>,
}

impl Skips {
    /// Those of a run that this world makes, and that must follow `last`.
    pub fn of_new_run(last: &mut u64, start: u64) -> Skips {
        let stretches = Vec::from_iter((*last < start).then_some((*last, start)));
        *last = start.max(*last);
        Skips { start, stretches }
    }

    pub fn is_empty(&self) -> bool {
        self.start == 0
    }

    /// Moves a run's `last` number on, once in each world.
    pub fn enter(&mut self, last: &mut u64, start: u64) {
        if start > 0 && start != self.start {
            let until = if *last < start {
                start
            } else {
                last.saturating_add(LEAST_SKIP + start % (LEAST_SKIP << 8))
            };
            let after = self.stretches.pop_if(|(_, end)| end == last).map_or(*last, |(after, _)| after);
            self.stretches.push((after, until));
            (self.start, *last) = (start, until);
        }
    }

    /// How many numbers were given after the first of these, up to and including the second.
    pub fn count(&self, after: u64, until: u64) -> u64 {
        let skipped = self.stretches.iter().map(|&(from, to)| to.min(until).saturating_sub(from.max(after)));
        skipped.fold(until.saturating_sub(after), u64::saturating_sub)
    }

    /// Where this world's numbers begin, if the cursor is of a world whose start was higher.
    pub fn rewind(&self, cursor: u64, last: u64) -> Option<u64> {
        let is_foreign = self.start > 0 && cursor > last.saturating_add(FAR_AHEAD);
        is_foreign.then(|| self.stretches.last().map_or(self.start, |&(_, until)| until))
    }

    pub fn has(&self, number: u64) -> bool {
        self.stretches.iter().any(|&(after, until)| after < number && number <= until)
    }

    /// The cursor, moved to the end of any skip that follows it.
    pub fn past(&self, cursor: u64) -> u64 {
        self.stretches
            .iter()
            .find(|&&(after, until)| (after..until).contains(&cursor))
            .map_or(cursor, |it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_restores_of_one_backup_skip_to_different_numbers_whenever_their_worlds_began() {
        let after_restore = |start| {
            let mut last = (1 << 50) + 10;
            Skips::default().enter(&mut last, start);
            last
        };
        for start in [(1 << 50) + 5_000_000, 1 << 49] {
            assert_eq!(after_restore(start + 5_000_000) - after_restore(start), 5_000_000);
        }
    }

    #[test]
    fn a_run_that_is_made_again_counts_the_numbers_that_its_namesake_gave() {
        let mut last = 10;
        assert_eq!(Skips::of_new_run(&mut last, 1 << 50).count(0, last), 10);
    }

    #[test]
    fn a_run_skips_once_in_each_restored_world_even_if_that_ones_clock_is_behind() {
        let (mut skips, mut last) = (Skips::default(), 10);
        skips.enter(&mut last, 0);
        assert!(last == 10 && skips.is_empty());
        for (start, first) in
            [(1 << 50, 1 << 50), (1 << 50, (1 << 50) + 5), (1 << 49, (1 << 50) + 10 + LEAST_SKIP)]
        {
            skips.enter(&mut last, start);
            assert_eq!(last, first);
            last += 5;
        }
        assert_eq!([0, 7, 30].map(|cursor| skips.count(cursor, last)), [25, 18, 15]);
        assert_eq!([9, 10, 30].map(|cursor| skips.past(cursor)), [9, 1 << 50, 1 << 50]);
    }
}

//! Keeps a restored world from giving a message or an event a number that the lost world gave to another.
//!
//! Listeners and readers outlive a restore, with cursors that may be ahead of the backup. So each run of numbers skips to
//! the world's *start*, which is above all that an earlier world can have reached. It is 0 if there was no restore.

use serde::{Deserialize, Serialize};

/// Serves if a wrong clock has put the start too low.
const LEAST_SKIP: u64 = 1 << 32;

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
        *last = start.max(*last);
        Skips { start, stretches: Vec::from_iter((start > 0).then_some((0, start))) }
    }

    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    /// Moves a run's `last` number on, once in each world.
    pub fn enter(&mut self, last: &mut u64, start: u64) {
        if start > 0 && start != self.start {
            let until = start.max(last.saturating_add(LEAST_SKIP));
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

//! Keeps a restored or recovered world from giving a message or an event a number that a lost task gave to another.
//!
//! Listeners and readers outlive the loss, with cursors that may be ahead of what is left. So each run of numbers skips to
//! the world's [`Start`], which is far from all that the lost tasks can have reached.
//!
//! So histories form a tree, and a number tells on which branch it was given. A world's [`Lineage`] is its own way from the root.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
pub use unzoned_base::Start;

/// Serves if the start is too low: a clock is wrong, or the cluster has stood by since before the backup's world began.
const LEAST_SKIP: u64 = 1 << 32;
/// A number this far beyond all that is known of a branch may be of another, which began a second later.
const FAR_AHEAD: u64 = 1 << 20;

/// The starts of all the restores and recoveries that have led to this world, also those before its backup.
pub type Lineage = BTreeSet<u64>;

/// How many entries a listener has missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missed {
    /// Just so many.
    Exactly(u64),
    /// It cannot be told how many. These are all that can be counted.
    Unsure(u64),
}

/// Where a run goes on that has come to `last`, and skips for a start.
fn end_of_skip(last: u64, start: u64) -> u64 {
    if last < start { start } else { last.saturating_add(LEAST_SKIP + start % (LEAST_SKIP << 8)) }
}

/// The numbers that a run has left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Skips {
    /// Of the world that it last skipped for.
    start: u64,
    /// In order: the number before each skip, and the last in it.
    stretches: Vec<(u64, u64)>,
    /// The latest that it has skipped for.
    #[serde(default)]
    recovery: u64,
}

/// Whether any of a cursor's far jumps went backwards.
pub fn was_taken_back(trail: &[(u64, u64)]) -> bool {
    trail.iter().any(|(from, to)| to < from)
}

impl Skips {
    /// Those of a run that this world makes, and that must follow `last`.
    pub fn of_new_run(last: &mut u64, start: Start) -> Skips {
        let to = start.restore.max(start.recovery);
        let stretches = Vec::from_iter((*last < to).then_some((*last, to)));
        *last = to.max(*last);
        Skips { start: start.restore, stretches, recovery: start.recovery }
    }

    pub fn is_empty(&self) -> bool {
        self.start == 0 && self.recovery == 0
    }

    /// Moves a run's `last` number on, once in each world and once after each recovery.
    pub fn enter(&mut self, last: &mut u64, start: Start) {
        if start.restore > 0 && start.restore != self.start {
            (self.start, self.recovery) = (start.restore, 0);
            self.skip(last, start.restore);
        }
        if self.awaits(start.recovery) {
            self.recovery = start.recovery;
            self.skip(last, start.recovery);
        }
    }

    /// Whether it has yet to skip for this recovery.
    pub fn awaits(&self, recovery: u64) -> bool {
        self.recovery < recovery
    }

    fn skip(&mut self, last: &mut u64, to: u64) {
        let until = end_of_skip(*last, to);
        let after = self.stretches.pop_if(|(_, end)| end == last).map_or(*last, |(after, _)| after);
        self.stretches.push((after, until));
        *last = until;
    }

    /// How many numbers were given after the first of these, up to and including the second.
    pub fn count(&self, after: u64, until: u64) -> u64 {
        let skipped = self.stretches.iter().map(|&(from, to)| to.min(until).saturating_sub(from.max(after)));
        skipped.fold(until.saturating_sub(after), u64::saturating_sub)
    }

    /// The same, for numbers that may be of a deleted run of this name, whose skips went with it. Those before such a skip
    /// cannot be told.
    pub fn missed(&self, after: u64, until: u64, lineage: &Lineage) -> Missed {
        let unnoted = lineage.range(..=until).rfind(|&&start| after < start && !self.has(start));
        match self.count(unnoted.map_or(after, |&start| start), until) {
            LEAST_SKIP.. => Missed::Unsure(0),
            count if unnoted.is_some() => Missed::Unsure(count),
            count => Missed::Exactly(count),
        }
    }

    /// Whether the cursor was given on a branch that this world does not descend from. By itself it says nothing of what
    /// its holder has had, since it does not tell where that branch left ours.
    fn is_foreign(&self, cursor: u64, last: u64, lineage: &Lineage) -> bool {
        let follows = |number: u64| cursor.checked_sub(number).is_some_and(|by| by <= FAR_AHEAD);
        let mut ends = self.stretches.iter().flat_map(|&(after, until)| [after, until]).chain([0, last]);
        cursor >= LEAST_SKIP
            && (cursor > last || self.has(cursor))
            && !ends.any(|end| follows(end) || lineage.iter().any(|&start| follows(end_of_skip(end, start))))
    }

    /// Those of a cursor's places, now and before its jumps, that are of this history.
    fn own_places(&self, cursor: u64, trail: &[(u64, u64)], last: u64, lineage: &Lineage) -> BTreeSet<u64> {
        let is_ours = |number| !self.is_foreign(number, last, lineage);
        // A place is on the branch where the jump before it landed, however far it has come since.
        let places = trail.iter().map(|&(from, _)| from).chain([cursor]);
        let landings = [None].into_iter().chain(trail.iter().map(|&(_, to)| Some(to)));
        let ours =
            places.zip(landings).filter(|&(place, landing)| is_ours(place) || landing.is_some_and(is_ours));
        ours.map(|(place, _)| place).collect()
    }

    /// Whether nothing tells how far the cursor's holder had got in this history.
    pub fn is_adrift(&self, cursor: u64, trail: &[(u64, u64)], last: u64, lineage: &Lineage) -> bool {
        self.is_foreign(cursor, last, lineage) && self.own_places(cursor, trail, last, lineage).is_empty()
    }

    /// Where a foreign cursor goes on: at the furthest of its earlier places that is of this history. Without one, where this
    /// world's own numbers begin, if it is above that.
    ///
    /// A cursor that another world has taken back may be of this history again. It returns to such a place beyond a skip.
    pub fn rewind(&self, cursor: u64, trail: &[(u64, u64)], last: u64, lineage: &Lineage) -> Option<u64> {
        let is_ours = |number| !self.is_foreign(number, last, lineage);
        if is_ours(cursor) && !was_taken_back(trail) {
            return None;
        }
        let ours = self.own_places(cursor, trail, last, lineage);
        if is_ours(cursor) {
            let place = last.min(*ours.last()?);
            let mut starts = lineage.iter().chain(self.stretches.iter().map(|(_, until)| until));
            return starts.any(|&start| cursor < start && start <= place).then_some(place);
        }
        ours.last()
            .copied()
            .or_else(|| self.begin_below(cursor, last, lineage))
            .filter(|_| !ours.contains(&cursor))
    }

    fn begin_below(&self, cursor: u64, last: u64, lineage: &Lineage) -> Option<u64> {
        let begin = if self.start > 0 {
            let own = self.stretches.iter().find(|&&(after, until)| until == end_of_skip(after, self.start));
            own.map_or(self.past(self.start), |&(_, until)| until)
        } else if lineage.is_empty() {
            // The first world, to which others' players have come back. No skip will mark where they left it.
            last
        } else {
            self.stretches.last().filter(|_| lineage.last() < Some(&cursor))?.1
        };
        (begin < cursor).then_some(begin)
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

    fn restored(restore: u64) -> Start {
        Start { restore, recovery: 0 }
    }

    #[test]
    fn a_restored_run_skips_for_a_recovery_that_seems_older_than_its_backups() {
        let (mut skips, mut last) = (Skips::default(), 10);
        skips.enter(&mut last, Start { restore: 0, recovery: 1 << 50 });
        skips.enter(&mut last, restored(1 << 48));
        assert!(skips.awaits(1 << 49));
    }

    #[test]
    fn a_run_that_moves_between_nodes_skips_once_for_a_recovery_that_only_one_has_heard_of() {
        let (mut skips, mut last) = (Skips::default(), 10);
        for recovery in [1 << 50, 0, 1 << 49, 1 << 50] {
            skips.enter(&mut last, Start { restore: 1 << 48, recovery });
            last += 1;
        }
        assert_eq!((last, skips.count(0, last)), ((1 << 50) + 4, 14));
    }

    #[test]
    fn two_restores_of_one_backup_skip_to_different_numbers_whenever_their_worlds_began() {
        let after_restore = |start| {
            let mut last = (1 << 50) + 10;
            Skips::default().enter(&mut last, restored(start));
            last
        };
        for start in [(1 << 50) + 5_000_000, 1 << 49] {
            assert_eq!(after_restore(start + 5_000_000) - after_restore(start), 5_000_000);
        }
    }

    #[test]
    fn a_run_that_is_made_again_counts_the_numbers_that_its_namesake_gave() {
        let mut last = 10;
        assert_eq!(Skips::of_new_run(&mut last, restored(1 << 50)).count(0, last), 10);
    }

    #[test]
    fn a_run_skips_once_in_each_restored_world_even_if_that_ones_clock_is_behind() {
        let (mut skips, mut last) = (Skips::default(), 10);
        skips.enter(&mut last, restored(0));
        assert!(last == 10 && skips.is_empty());
        for (start, first) in
            [(1 << 50, 1 << 50), (1 << 50, (1 << 50) + 5), (1 << 49, (1 << 50) + 10 + LEAST_SKIP)]
        {
            skips.enter(&mut last, restored(start));
            assert_eq!(last, first);
            last += 5;
        }
        assert_eq!([0, 7, 30].map(|cursor| skips.count(cursor, last)), [25, 18, 15]);
        assert_eq!([9, 10, 30].map(|cursor| skips.past(cursor)), [9, 1 << 50, 1 << 50]);
    }
}

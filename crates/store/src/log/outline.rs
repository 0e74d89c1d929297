//! What one cell's log should hold, in a few words: its ends, where its terms change, and its state.
//!
//! In Raft an index and a term identify an entry, so two logs with the same outline are the same log.

use bytes::Bytes;
use unzoned_wire::disk::Entry;
use unzoned_wire::{CellId, Position};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Outline {
    /// The engine's name for this log.
    pub(super) region: u64,
    pub(super) state: Option<Bytes>,
    /// The first index and the term of each run of entries.
    runs: Vec<(u64, u64)>,
    /// One past the last index.
    end: u64,
}

impl Outline {
    pub(super) fn empty(region: u64, state: Option<Bytes>) -> Outline {
        Outline { region, state, runs: Vec::new(), end: 0 }
    }

    pub(super) fn first(&self) -> Option<u64> {
        self.runs.first().map(|&(first, _)| first)
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    pub(super) fn last(&self) -> Option<Position> {
        self.runs.last().map(|&(_, term)| Position { term, index: self.end - 1 })
    }

    /// Whether entries that start at `index` can be added without dropping all that are here.
    pub(super) fn joins(&self, index: u64) -> bool {
        self.first().is_none_or(|first| (first..=self.end).contains(&index))
    }

    pub(super) fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        self.runs.retain(|&(start, _)| start < first.index);
        self.end = first.index;
        for entry in entries {
            assert_eq!(entry.index, self.end, "the entries of one append are consecutive");
            if self.runs.last().is_none_or(|&(_, term)| term != entry.term) {
                self.runs.push((entry.index, entry.term));
            }
            self.end += 1;
        }
    }

    /// `before` must be one of the entries.
    pub(super) fn truncate(&mut self, before: u64) {
        let holding = self.runs.partition_point(|&(start, _)| start <= before) - 1;
        self.runs.drain(..holding);
        self.runs[0].0 = before;
    }

    pub(super) fn digest(&self, cell: CellId) -> u64 {
        let runs = self.runs.iter().flat_map(|&(start, term)| [start, term]);
        let words = [cell.0.into(), self.region, self.end].into_iter().chain(runs);
        let state = self.state.as_deref().map_or(0, xxh3_64);
        words.fold(state, |digest, word| xxh3_64_with_seed(&word.to_le_bytes(), digest))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        /// Otherwise a healthy log would be taken for a damaged one when it is read back.
        #[test]
        fn an_outline_depends_on_the_entries_and_not_on_how_they_came(steps: Vec<(bool, Index, [bool; 3])>) {
            let mut entries = vec![Entry { index: 1, term: 1, ..Entry::default() }];
            let mut outline = Outline::empty(1, None);
            outline.append(&entries);
            for (truncate, at, terms) in steps {
                if truncate {
                    entries.drain(..at.index(entries.len()));
                    outline.truncate(entries[0].index);
                } else {
                    let (first, kept) = (entries[0].index, at.index(entries.len() + 1));
                    entries.truncate(kept);
                    let indexed = (first + kept as u64..).zip(terms);
                    entries.extend(indexed.map(|(index, term)| Entry { index, term: term.into(), ..Entry::default() }));
                    outline.append(&entries[kept..]);
                }
                let mut read_back = Outline::empty(1, None);
                read_back.append(&entries);
                prop_assert_eq!(&outline, &read_back);
            }
        }
    }
}

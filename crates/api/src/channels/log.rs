//! The latest of a run of numbered entries.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::WINDOW_BYTES;

/// What a [`Log`] holds.
pub trait Entry {
    /// How many of them are kept.
    const WINDOW: usize;

    /// What this one counts for, against [`WINDOW_BYTES`].
    fn bytes(&self) -> usize;
}

/// Entries are numbered from 1, and a number is never used twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Log<T> {
    /// How many entries came before those that are kept.
    forgotten: u64,
    bytes: usize,
    kept: VecDeque<T>,
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        Log { forgotten: 0, bytes: 0, kept: VecDeque::new() }
    }
}

impl<T: Entry> Log<T> {
    /// The number of the last entry that is no longer kept.
    pub fn forgotten(&self) -> u64 {
        self.forgotten
    }

    /// The number of the latest entry.
    pub fn last(&self) -> u64 {
        self.forgotten.saturating_add(self.kept.len() as u64)
    }

    /// The entry with this number, if it is kept.
    pub fn get(&self, number: u64) -> Option<&T> {
        self.kept.get(usize::try_from(number.checked_sub(self.forgotten)?.checked_sub(1)?).ok()?)
    }

    pub(super) fn push(&mut self, entry: T) {
        self.bytes += entry.bytes();
        self.kept.push_back(entry);
        while (self.kept.len() > T::WINDOW || self.bytes > WINDOW_BYTES)
            && let Some(oldest) = self.kept.pop_front()
        {
            self.bytes -= oldest.bytes();
            self.forgotten += 1;
        }
    }

    pub(super) fn clear(&mut self) {
        *self = Log { forgotten: self.last(), ..Log::default() };
    }
}

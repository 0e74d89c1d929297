//! The stretch of a leader's log whose data is only on disk.
//!
//! A replica that is catching up may need far more log than fits in memory. So the data of older entries is *spilled*: it is let
//! go, since the disk has it anyway, and is read back a batch at a time when Raft wants to send it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use raft::eraftpb::Entry;

use crate::disk::DiskRequest;

/// So that two replicas can catch up side by side. With more, some batches are read twice.
const BATCHES: usize = 2;
/// As much as Raft puts in a message.
const BATCH_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct Spill {
    /// The index after the last.
    end: u64,
    /// The length of each one's data.
    lengths: VecDeque<usize>,
    bytes: usize,
    /// Raft reads the log through a shared reference.
    wanted: Cell<Option<u64>>,
    read_back: VecDeque<Vec<Entry>>,
}

impl Spill {
    pub fn indexes(&self) -> Range<u64> {
        self.end - self.lengths.len() as u64..self.end
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn length_at(&self, index: u64) -> Option<usize> {
        self.lengths.get(index.checked_sub(self.indexes().start)? as usize).copied()
    }

    /// Takes the data of the next entry.
    pub fn push(&mut self, entry: &mut Entry) -> Bytes {
        assert!(self.lengths.is_empty() || entry.index == self.end, "a gap among the spilled entries");
        (self.end, self.bytes) = (entry.index + 1, self.bytes + entry.data.len());
        self.lengths.push_back(entry.data.len());
        entry.take_data()
    }

    /// The log's first entry is being dropped. Returns how much of it was spilled.
    pub fn pop(&mut self, index: u64) -> usize {
        let Some(length) = self.length_at(index) else { return 0 };
        self.lengths.pop_front();
        self.bytes -= length;
        if self.lengths.is_empty() {
            *self = Spill::default();
        }
        length
    }

    /// Some whole entries from this one on. If they are not at hand, they are to be read.
    pub fn entries_from(&self, index: u64) -> Option<&[Entry]> {
        let mut rests =
            self.read_back.iter().filter_map(|it| it.get(index.checked_sub(it[0].index)? as usize..));
        let found = rests.find(|rest| !rest.is_empty());
        if found.is_none() {
            self.wanted.set(self.wanted.get().or(Some(index)));
        }
        found
    }

    pub fn poll_read(&mut self) -> Option<DiskRequest> {
        let is_at_hand = |index: &u64| self.read_back.iter().any(|it| it[0].index == *index);
        let first = self.wanted.take().filter(|it| self.indexes().contains(it) && !is_at_hand(it))?;
        Some(DiskRequest::ReadLog { indexes: first..self.end, max_bytes: BATCH_BYTES })
    }

    pub fn handle_read(&mut self, entries: Vec<Entry>) {
        if entries.first().is_some_and(|it| self.indexes().contains(&it.index)) {
            self.read_back.truncate(BATCHES - 1);
            self.read_back.push_front(entries);
        }
    }
}

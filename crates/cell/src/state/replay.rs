//! Committed entries on their way into the books and the overlay.
//!
//! Nobody waits for this, since a leader has run ahead on books of its own. So entries are entered many at a
//! time, which keeps the code and the tables in the processor's cache.

use std::time::Duration;

use bytes::Bytes;
use unzoned_api::Key;

use crate::Time;
use crate::disk::{Damaged, DiskRequest, Entry, Garbage};
use crate::state::books::{Books, Effect, Op};
use crate::state::overlay::{Change, ChangeRef, STEP_BYTES, Unfiled};

/// Little enough that a leader's next beat is not held up for long.
const BATCH_BYTES: usize = 96 << 10;
/// So many are decoded before any is entered, so that their waits for the books' records overlap.
const STEPS_AT_A_TIME: usize = 96;
const MAX_DELAY: Duration = Duration::from_millis(20);
/// A deletion logs a few bytes, and gives its object's space back only in a checkpoint. So it waits no longer than this for
/// one. Many share the wait, down to the least.
const LONGEST_WAIT: Duration = Duration::from_secs(600);
const LEAST_WAIT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(crate) struct Replay {
    entries: Vec<Entry>,
    bytes: usize,
    entered_at: Time,
    /// Each with the index of its entry.
    steps: Vec<(u64, Step)>,
    changes: Vec<(u64, Unfiled)>,
    /// Since a checkpoint last began: how many objects were deleted or given away, and since when they wait.
    deletions: (u32, Time),
    /// The log that has come during that wait.
    waited_bytes: usize,
}

#[derive(Debug)]
enum Step {
    /// A run of [`Op::Write`]s, which change nothing in the books.
    Writes(Bytes),
    Op(Op),
}

impl Replay {
    pub fn push(&mut self, entry: Entry) {
        self.bytes += entry.data.len();
        self.entries.push(entry);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.bytes >= BATCH_BYTES || !self.entries.is_empty() && now - self.entered_at >= MAX_DELAY
    }

    /// A cell that logs `busy_bytes` meanwhile will soon write a checkpoint anyway, so the wait then begins again.
    pub fn has_space_to_free(&mut self, now: Time, busy_bytes: usize) -> bool {
        if self.waited_bytes >= busy_bytes {
            (self.deletions.1, self.waited_bytes) = (now, 0);
        }
        let (count, since) = self.deletions;
        count > 0 && now - since >= (LONGEST_WAIT / count).max(LEAST_WAIT)
    }

    pub fn note_checkpoint(&mut self) {
        self.deletions.0 = 0;
    }

    /// The last index up to which all is entered, if Raft has handed over all up to `applied`.
    pub fn entered(&self, applied: u64) -> u64 {
        self.entries.first().map_or(applied, |entry| entry.index - 1)
    }

    /// Enters all in the books. Returns the changes to objects, for the overlay.
    pub fn enter(
        &mut self,
        now: Time,
        books: &mut Books,
        disk: &mut Vec<DiskRequest>,
    ) -> Result<&mut Vec<(u64, Unfiled)>, Damaged> {
        if self.deletions.0 == 0 {
            (self.deletions.1, self.waited_bytes) = (now, 0);
        }
        self.waited_bytes += std::mem::take(&mut self.bytes);
        self.entered_at = now;
        for Entry { index, data, .. } in std::mem::take(&mut self.entries) {
            let mut ops = Op::in_entry(&data)?;
            while !ops.is_empty() {
                self.steps.push((index, Step::decode(&data, &mut ops, &mut self.deletions.0)?));
                if self.steps.len() == STEPS_AT_A_TIME {
                    self.take_steps(books, disk);
                }
            }
        }
        self.take_steps(books, disk);
        Ok(&mut self.changes)
    }

    fn take_steps(&mut self, books: &mut Books, disk: &mut Vec<DiskRequest>) {
        let ops = self.steps.iter().filter_map(|(_, it)| if let Step::Op(op) = it { Some(op) } else { None });
        books.prefetch(ops.filter_map(Op::moved_key));
        for (index, step) in self.steps.drain(..) {
            match step {
                Step::Writes(writes) => {
                    let mut rest = if cfg!(debug_assertions) { &writes[..] } else { &[] };
                    while let Some((key, _)) = Op::decode_write(&mut rest) {
                        books.check_write(&Key::from(&*String::from_utf8_lossy(key)));
                    }
                    self.changes.push((index, Unfiled::Writes(writes)))
                }
                Step::Op(op) => books.replay(op, &mut |effect| match effect {
                    Effect::Changed(key, change) => {
                        self.deletions.0 += u32::from(matches!(change, Change::Delete));
                        self.changes.push((index, Unfiled::One(key, change)));
                    }
                    Effect::Discarded(titles) => disk.push(DiskRequest::Free(Garbage::new(titles))),
                    _ => {}
                }),
            }
        }
    }
}

impl Step {
    /// Takes it off `ops`, which are a part of `entry`.
    fn decode(entry: &Bytes, ops: &mut &[u8], deletions: &mut u32) -> Result<Step, Damaged> {
        let start = *ops;
        while start.len() - ops.len() < STEP_BYTES
            && let Some((_, change)) = Op::decode_write(ops)
        {
            *deletions += u32::from(matches!(change, ChangeRef::Delete));
        }
        match start.len() - ops.len() {
            0 => Op::decode(ops).map(Step::Op),
            length => Ok(Step::Writes(entry.slice_ref(&start[..length]))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletions_bring_on_a_checkpoint_only_once_the_cell_has_been_quiet_for_a_while() {
        let mut replay = Replay { deletions: (100, Time(0)), ..Replay::default() };
        let first_due_s = (1..1000).find(|&second| {
            let now = Time(second * 1_000_000);
            replay.bytes = if second <= 100 { 10 } else { 1 };
            replay.enter(now, &mut Books::default(), &mut Vec::new()).unwrap();
            replay.has_space_to_free(now, 100)
        });
        assert_eq!(first_due_s, Some(120));
    }
}

//! Committed entries on their way into the books and the overlay.
//!
//! Nobody waits for this, since a leader has run ahead on books of its own. So entries are entered many at a
//! time, which keeps the code and the tables in the processor's cache.

use std::time::Duration;

use unzoned_api::Key;

use crate::Time;
use crate::disk::{Damaged, DiskRequest, Entry, Garbage};
use crate::state::books::{Books, Effect, Op};
use crate::state::overlay::{Change, ChangeRef, STEP_BYTES, Unfiled};

/// Little enough that a leader's next beat is not held up for long.
const BATCH_BYTES: usize = 96 << 10;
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
    changes: Vec<(u64, Unfiled)>,
    /// Since a checkpoint last began: how many objects were deleted or given away, and when the first was.
    deletions: (u32, Time),
}

impl Replay {
    pub fn push(&mut self, entry: Entry) {
        self.bytes += entry.data.len();
        self.entries.push(entry);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.bytes >= BATCH_BYTES || !self.entries.is_empty() && now - self.entered_at >= MAX_DELAY
    }

    pub fn has_space_to_free(&self, now: Time) -> bool {
        let (count, since) = self.deletions;
        count > 0 && now - since >= (LONGEST_WAIT / count).max(LEAST_WAIT) && std::env::var("OLD").is_err()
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
        (self.bytes, self.entered_at) = (0, now);
        let (deleted, since) = &mut self.deletions;
        *since = if *deleted == 0 { now } else { *since };
        for Entry { index, data, .. } in self.entries.drain(..) {
            let mut ops = Op::in_entry(&data)?;
            while !ops.is_empty() {
                let start = ops;
                while start.len() - ops.len() < STEP_BYTES
                    && let Some((key, change)) = Op::decode_write(&mut ops)
                {
                    *deleted += u32::from(matches!(change, ChangeRef::Delete));
                    if cfg!(debug_assertions) {
                        books.check_write(&Key::from(&*String::from_utf8_lossy(key)));
                    }
                }
                if ops.len() < start.len() {
                    self.changes
                        .push((index, Unfiled::Writes(data.slice_ref(&start[..start.len() - ops.len()]))));
                    continue;
                }
                books.replay(Op::decode(&mut ops)?, &mut |effect| match effect {
                    Effect::Changed(key, change) => {
                        *deleted += u32::from(matches!(change, Change::Delete));
                        self.changes.push((index, Unfiled::One(key, change)));
                    }
                    Effect::Discarded(titles) => disk.push(DiskRequest::Free(Garbage::new(titles))),
                    _ => {}
                });
            }
        }
        Ok(&mut self.changes)
    }
}

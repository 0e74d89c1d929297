//! Committed entries on their way into the books and the overlay.
//!
//! Nobody waits for this, since a leader has run ahead on books of its own. So entries are entered many at a
//! time, which keeps the code and the tables in the processor's cache.

use std::time::Duration;

use unzoned_api::Key;

use crate::Time;
use crate::disk::{Damaged, DiskRequest, Entry, Garbage};
use crate::state::books::{Books, Effect, Op};
use crate::state::overlay::{STEP_BYTES, Unfiled};

/// Little enough that a leader's next beat is not held up for long.
const BATCH_BYTES: usize = 96 << 10;
const MAX_DELAY: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(crate) struct Replay {
    entries: Vec<Entry>,
    bytes: usize,
    entered_at: Time,
    changes: Vec<(u64, Unfiled)>,
}

impl Replay {
    pub fn push(&mut self, entry: Entry) {
        self.bytes += entry.data.len();
        self.entries.push(entry);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.bytes >= BATCH_BYTES || !self.entries.is_empty() && now - self.entered_at >= MAX_DELAY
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
        for Entry { index, data, .. } in self.entries.drain(..) {
            let mut ops = Op::in_entry(&data)?;
            while !ops.is_empty() {
                let start = ops;
                while start.len() - ops.len() < STEP_BYTES
                    && let Some((key, _)) = Op::decode_write(&mut ops)
                {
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
                    Effect::Changed(key, change) => self.changes.push((index, Unfiled::One(key, change))),
                    Effect::Discarded(titles) => disk.push(DiskRequest::Free(Garbage::new(titles))),
                    _ => {}
                });
            }
        }
        Ok(&mut self.changes)
    }
}

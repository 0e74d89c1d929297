//! Committed entries on their way into the books and the overlay.
//!
//! Nobody waits for this, since a leader has run ahead on books of its own. So entries are entered many at a
//! time, which keeps the code and the tables in the processor's cache.

use std::time::Duration;

use crate::Time;
use crate::disk::{Damaged, DiskRequest, Entry, Garbage};
use crate::state::books::{Books, Effect, Op};
use crate::state::overlay::Overlay;

/// Little enough that a leader's next beat is not held up for long.
const BATCH_BYTES: usize = 96 << 10;
const MAX_DELAY: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(crate) struct Replay {
    entries: Vec<Entry>,
    bytes: usize,
    entered_at: Time,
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

    pub fn enter(
        &mut self,
        now: Time,
        books: &mut Books,
        overlay: &mut Overlay,
        disk: &mut Vec<DiskRequest>,
    ) -> Result<(), Damaged> {
        (self.bytes, self.entered_at) = (0, now);
        for entry in self.entries.drain(..) {
            let mut ops = Op::in_entry(&entry.data)?;
            while !ops.is_empty() {
                if let Some((key, change)) = Op::decode_write(&mut ops) {
                    let key = key.into();
                    if cfg!(debug_assertions) {
                        books.check_write(&key);
                    }
                    overlay.push(key, entry.index, change);
                    continue;
                }
                books.replay(Op::decode(&mut ops)?, &mut |effect| match effect {
                    Effect::Changed(key, change) => overlay.push(key, entry.index, &change),
                    Effect::Discarded(titles) => disk.push(DiskRequest::Free(Garbage::new(titles))),
                    _ => {}
                });
            }
        }
        overlay.link();
        Ok(())
    }
}

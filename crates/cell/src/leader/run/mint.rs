//! Makes keys that have never been used.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use unzoned_api::host::{Salted, SaltedMap};
use unzoned_api::{Key, SLOTS, Slot};

use crate::Run;
use crate::request::Seq;
use crate::state::books::Books;

/// More names than one batch gives back. Those that nobody asks for again are forgotten after so many others.
const MAX_SPARE: usize = 1 << 14;

/// All of a batch's lanes share one.
#[derive(Debug)]
pub(crate) struct Mint {
    /// The committed index at which this leader started. No other leader of the cell that has committed
    /// anything started there, unless a recovery has given that one up.
    era: u64,
    count: AtomicU64,
    /// The cell's slots take turns, so that none grows too large to hand over.
    slot: AtomicU32,
    /// The names of runs that have been thrown away, which only this has now: the newer, and the older.
    spare: Mutex<[SaltedMap<Ticket, Key>; 2]>,
}

/// Stands for one task's first name, or its second, and so on. If two are alike, a task merely gets another unused name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Ticket(u64);

impl Ticket {
    pub fn of(anchor: Option<&Key>, seq: Option<Seq>, nth: usize) -> Ticket {
        Ticket(Salted.hash_one((anchor, seq, nth)))
    }
}

impl Mint {
    pub fn new(era: u64) -> Mint {
        Mint { era, count: AtomicU64::new(0), slot: AtomicU32::new(0), spare: Mutex::default() }
    }

    /// Keeps a name for its task's next run, which may be in this batch or a later one.
    pub fn give_back(&self, ticket: Ticket, key: Key) {
        let [newer, older] = &mut *self.spare.lock();
        if newer.len() >= MAX_SPARE {
            *older = std::mem::take(newer);
        }
        newer.insert(ticket, key);
    }

    pub fn take_spare(&self, ticket: Ticket) -> Option<Key> {
        self.spare.lock().iter_mut().find_map(|names| names.remove(&ticket))
    }

    /// The cell must hold a slot.
    pub fn key(&self, books: &Books, kind: &str) -> Key {
        let era = self.era;
        loop {
            let from = |slot| books.homes().within(slot..SLOTS);
            let run = from(self.slot.load(Relaxed) + 1).chain(from(0)).find(|run| run.holder == books.here());
            let Run { slots, version, .. } = run.expect("a cell without slots runs nothing");
            self.slot.store(slots.start, Relaxed);
            // The version keeps these keys apart from those that the slot's earlier holders made.
            let (slot, count) = (Slot(slots.start), self.count.fetch_add(1, Relaxed) + 1);
            let key = match books.notes().released.0 {
                0 => Key::minted(kind, slot, format_args!("{version:x}.{era:x}.{count:x}")),
                recovery => {
                    Key::minted(kind, slot, format_args!("{version:x}.{era:x}.{count:x}.{recovery:x}"))
                }
            };
            // Somebody may have guessed the key, and be relying on its absence.
            if !books.has_record(&key) {
                return key;
            }
        }
    }
}

/// Whether a minted key may be written without asking anybody. Since it was minted, its task may have travelled, its slot may
/// have gone, or somebody may have come to rely on its absence.
pub(crate) fn is_unclaimed(books: &Books, key: &Key) -> bool {
    books.is_home(key) && !books.has_record(key)
}

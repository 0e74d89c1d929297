//! Enters committed entries in the books, the overlay and the [`Warm`] objects, on any thread.
//!
//! That would take a fifth of a busy leader's time, and nobody waits for it: the leader has run ahead on books of its own,
//! and keeps an object in its cache until its changes are filed. So the replica only queues the entries, and hands its driver a
//! [`Filing`]. Whenever it needs all to be filed, it does the rest itself. A `Filing` may therefore be run late, or never.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use unzoned_api::Key;

use crate::Era;
use crate::disk::{Changes, Damaged, Entry, Garbage, Stored};
use crate::leader::warm::Warm;
use crate::state::books::Books;
use crate::state::overlay::{ChangeRef, Layer};
use crate::state::replay;

/// So many objects are put together in about the time that a stretch of an entry takes.
const BASES_AT_A_TIME: usize = 16;

/// Work that a replica would like done on another thread than its own.
#[derive(Clone, Debug)]
pub struct Filing(Arc<Shared>);

/// Its locks are taken in this order.
#[derive(Debug)]
struct Shared {
    /// Held for the whole of a step, so entries are filed in order, and nobody sees the books in the middle of one.
    desk: Mutex<Desk>,
    layer: Arc<Mutex<Layer>>,
    warm: Mutex<Warm>,
    queue: Mutex<Queue>,
}

#[derive(Debug)]
struct Desk {
    books: Books,
    /// An entry has been begun, and not finished.
    is_torn: bool,
}

/// What is to be filed, and what a replica asks too often to wait for the desk.
#[derive(Debug, Default)]
pub(super) struct Queue {
    /// Each stays until it is filed.
    pub entries: VecDeque<Entry>,
    pub entry_bytes: usize,
    pub bases: Vec<Base>,
    /// The memory that the layer takes.
    pub layer_bytes: usize,
    pub released: Era,
    pub begun: bool,
    /// Since the replica last looked: how many objects were deleted or given away.
    pub deletions: u32,
    pub garbage: Vec<Garbage>,
    /// What is wrong with the first entry. Nothing more is filed.
    pub damage: Option<String>,
}

/// An object that is to be kept warm, as the store had it, and the layers that have been frozen since it might have been read.
pub(super) type Base = (Key, Option<Stored>, Arc<[Arc<Layer>]>);

impl Filing {
    pub(super) fn new(books: Books, layer: Arc<Mutex<Layer>>, warm: Warm) -> Filing {
        let queue = Queue { released: books.notes().released, begun: books.begun(), ..Queue::default() };
        let desk = Desk { books, is_torn: false }.into();
        Filing(Arc::new(Shared { desk, layer, warm: warm.into(), queue: queue.into() }))
    }

    /// Files all that is queued.
    pub fn run(&self) {
        while self.step() {}
    }

    /// Files a little. False if there was nothing.
    pub fn step(&self) -> bool {
        let mut desk = self.0.desk.lock();
        let mut queue = self.queue();
        if queue.damage.is_some() {
            return false;
        }
        assert!(!desk.is_torn, "another thread has panicked while it entered an entry in the books");
        if let Some(entry) = queue.entries.front().cloned() {
            drop(queue);
            self.enter(&mut desk, entry);
        } else if queue.bases.is_empty() {
            return false;
        } else {
            let rest = queue.bases.len().saturating_sub(BASES_AT_A_TIME);
            let bases = queue.bases.split_off(rest);
            drop(queue);
            self.keep_warm(bases);
        }
        MutexGuard::unlock_fair(desk);
        true
    }

    fn enter(&self, desk: &mut Desk, Entry { index, data, .. }: Entry) {
        let (mut deletions, mut layer_bytes) = (0, None);
        desk.is_torn = true;
        let entered = replay::enter(&mut desk.books, &data, |keys, changes| {
            deletions += changes.iter().filter(|it| matches!(it, ChangeRef::Delete)).count() as u32;
            self.warm().follow(index, &keys, changes);
            let mut layer = self.0.layer.lock();
            keys.into_iter().zip(changes).for_each(|(key, &change)| layer.push(key, index, change));
            layer.link();
            layer_bytes = Some(layer.bytes());
            MutexGuard::unlock_fair(layer);
        });
        let mut queue = self.queue();
        match entered {
            Ok(discarded) => queue.garbage.extend(discarded.into_iter().map(Garbage::new)),
            Err(Damaged(what)) => return queue.damage = Some(what),
        }
        desk.is_torn = false;
        queue.entries.pop_front();
        queue.entry_bytes -= data.len();
        queue.deletions = queue.deletions.saturating_add(deletions);
        queue.layer_bytes = layer_bytes.unwrap_or(queue.layer_bytes);
        (queue.released, queue.begun) = (desk.books.notes().released, desk.books.begun());
    }

    fn keep_warm(&self, bases: Vec<Base>) {
        for (key, base, frozen) in bases {
            let mut changes = Changes::default();
            frozen.iter().for_each(|layer| layer.read(&key, &mut changes));
            self.0.layer.lock().read(&key, &mut changes);
            self.warm().keep(key, base, &changes);
        }
    }

    /// The books as of the last entry that has left the queue. None leaves it meanwhile.
    pub(super) fn read<T>(&self, read: impl FnOnce(&Books) -> T) -> T {
        read(&self.0.desk.lock().books)
    }

    pub(super) fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.queue.lock()
    }

    pub(super) fn warm(&self) -> MutexGuard<'_, Warm> {
        self.0.warm.lock()
    }
}

//! The bookkeeping that lets an outsider check a run: each task reports the `rev` that it found in each
//! object, and raises the `rev` of those that it writes.
//!
//! An ordinary game needs none of this, and calls `tx.read` and `tx.write` directly.

use std::cell::RefCell;
use std::collections::BTreeMap;

use unzoned::prelude::*;
use unzoned::{Key, ReadGuard, WriteGuard};

use crate::objects::Piece;

/// The `rev` that a task found in each object that it touched.
pub type Seen = BTreeMap<Key, u64>;

/// A transaction that takes notes.
pub struct Turn<'t, 'a> {
    tx: &'t Tx<'a>,
    seen: RefCell<Seen>,
}

impl<'t, 'a> Turn<'t, 'a> {
    pub fn new(tx: &'t Tx<'a>) -> Self {
        Turn { tx, seen: RefCell::default() }
    }

    /// The caller's own player, ship, pack or journal.
    pub fn my<T: Piece>(&self) -> Ref<T> {
        Ref::named(self.tx.caller())
    }

    /// Rejects the task if this is one of the caller's own objects.
    pub fn not_mine<T: Piece>(&self, object: &Ref<T>) -> Result<()> {
        if *object == self.my() { Err(reject!("{object} is your own: choose somebody else")) } else { Ok(()) }
    }

    pub fn read<T: Piece>(&self, object: impl AsRef<Ref<T>>) -> Result<ReadGuard<T>> {
        let piece = self.tx.read(&object)?;
        self.note(object.as_ref().key(), piece.rev());
        Ok(piece)
    }

    /// However often a task writes an object, its `rev` rises once.
    pub fn write<T: Piece>(&self, object: impl AsRef<Ref<T>>) -> Result<WriteGuard<'t, T>> {
        let mut piece = self.tx.write(&object)?;
        *piece.rev_mut() = self.note(object.as_ref().key(), piece.rev()) + 1;
        Ok(piece)
    }

    pub fn seen(&self) -> Seen {
        self.seen.take()
    }

    /// Returns the `rev` that the object had when the task first touched it.
    fn note(&self, key: &Key, rev: u64) -> u64 {
        *self.seen.borrow_mut().entry(key.clone()).or_insert(rev)
    }
}

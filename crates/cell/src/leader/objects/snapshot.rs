//! The objects as several threads may read them at once, and the way in for what their tasks have written.

use std::sync::atomic::Ordering::Relaxed;

use indexmap::IndexMap;
use unzoned_api::Key;
use unzoned_api::host::{Access, Salted, Value, prefetch};

use super::{Entry, Objects, ReadCopy, cache, table};
use crate::Time;
use crate::leader::commit::Logged;
use crate::state::books::{Books, Tenure};

/// Where one of the cell's own objects is in its cache. It holds until an object is evicted, or leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place(pub usize);

/// It leaves out what is borrowed.
#[derive(Clone, Copy)]
pub(crate) struct Snapshot<'a> {
    entries: &'a IndexMap<Key, Entry, Salted>,
    copies: &'a IndexMap<Key, ReadCopy, Salted>,
    books: &'a Books,
}

impl<'a> Snapshot<'a> {
    /// One of the cell's own objects, if a task may use it so.
    #[inline]
    pub fn find(&self, key: &Key, access: Access) -> Option<(Place, &'a Option<Value>)> {
        let (position, _, entry) = self.entries.get_full(key).filter(|_| self.books.allows(key, access))?;
        Some((Place(position), entry.value()?))
    }

    pub fn copy(&self, key: &Key, access: Access) -> Option<&'a Option<Value>> {
        let copy = self.copies.get(key).filter(|_| access == Access::Read)?;
        matches!(self.books.tenure(key), Tenure::Elsewhere { .. }).then_some(&copy.value)
    }

    #[inline]
    pub fn at(&self, Place(position): Place) -> (&'a Key, &'a Entry) {
        self.entries.get_index(position).expect("nothing has left the cache since")
    }

    /// Of the object's value.
    #[inline]
    pub fn len(&self, place: Place) -> u32 {
        self.at(place).1.logged.len
    }

    /// The number that a batch has given the object's last write. The batch's threads take turns with these.
    #[inline]
    pub fn last_write(&self, place: Place) -> u64 {
        self.at(place).1.last_write.load(Relaxed)
    }

    #[inline]
    pub fn set_last_write(&self, place: Place, number: u64) {
        self.at(place).1.last_write.store(number, Relaxed);
    }

    #[inline]
    pub fn prefetch_last_write(&self, place: Place) {
        prefetch(&self.at(place).1.last_write);
    }

    pub fn prefetch(&self, keys: &[Key]) {
        cache::prefetch_values(&table::prefetch_entries(self.entries, keys, |_, _| {}));
    }
}

impl Objects {
    pub fn snapshot(&self) -> Snapshot<'_> {
        Snapshot { entries: self.cache.entries(), copies: &self.copies, books: self.draft.books() }
    }

    /// Exchanges an object's value for one whose write is being logged.
    #[inline]
    pub fn exchange(&mut self, now: Time, Place(position): Place, value: &mut Option<Value>, logged: Logged) {
        let key = self.cache.exchange(now, position, self.draft.index(), value, logged);
        self.subjects.note_change(key);
    }
}

//! The objects as several threads may read them at once, and the way in for what their tasks have written.

use std::sync::atomic::AtomicU64;

use indexmap::IndexMap;
use unzoned_api::Key;
use unzoned_api::host::{Access, Salted, Value, prefetch};

use super::{Borrowed, Entry, Objects, ReadCopy, cache, table};
use crate::leader::commit::{Draft, Logged};
use crate::state::books::Tenure;
use crate::{CellId, Time};

/// Where an object is in the cache, or after that among the loans. It holds until an object comes or goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Place(usize);

/// The numbers that batches have given an object's last uses. A batch's threads take turns with these.
#[derive(Debug, Default)]
pub(crate) struct Marks {
    pub written: AtomicU64,
    pub read: AtomicU64,
}

/// An object that the cell owns or has borrowed.
#[derive(Clone, Copy)]
pub(crate) struct Placed<'a> {
    pub key: &'a Key,
    pub value: Option<&'a Value>,
    pub logged: &'a Logged,
    pub marks: &'a Marks,
    /// `None` if it is ours.
    pub lender: Option<CellId>,
}

#[derive(Clone, Copy)]
pub(crate) struct Snapshot<'a> {
    entries: &'a IndexMap<Key, Entry, Salted>,
    loans: &'a IndexMap<Key, Borrowed, Salted>,
    copies: &'a IndexMap<Key, ReadCopy, Salted>,
    draft: &'a Draft,
}

impl<'a> Snapshot<'a> {
    #[inline]
    pub fn draft(&self) -> &'a Draft {
        self.draft
    }

    #[inline]
    pub fn here(&self) -> CellId {
        self.draft.here()
    }

    /// An object that the cell owns or has borrowed, if a task may use it so.
    #[inline]
    pub fn find(&self, key: &Key, access: Access) -> Option<(Place, &'a Option<Value>)> {
        if let Some((position, _, entry)) = self.entries.get_full(key) {
            return entry
                .allows(self.draft.books(), key, access)
                .then_some((Place(position), entry.value()?));
        }
        self.loans.get_full(key).map(|(nth, _, loan)| (Place(self.entries.len() + nth), &loan.value))
    }

    pub fn copy(&self, key: &Key, access: Access) -> Option<&'a Option<Value>> {
        let copy = self.copies.get(key).filter(|_| access == Access::Read)?;
        matches!(self.draft.books().tenure(key), Tenure::Elsewhere { .. }).then_some(&copy.value)
    }

    #[inline(always)]
    pub fn at(&self, Place(position): Place) -> Placed<'a> {
        if let Some((key, entry @ Entry { logged, marks, .. })) = self.entries.get_index(position) {
            return Placed {
                key,
                value: entry.value().and_then(Option::as_ref),
                logged,
                marks,
                lender: None,
            };
        }
        let (key, Borrowed { value, logged, marks, lender, .. }) =
            self.loans.get_index(position - self.entries.len()).expect("nothing has come or gone since");
        Placed { key, value: value.as_ref(), logged, marks, lender: Some(*lender) }
    }

    pub fn prefetch(&self, keys: &[Key]) {
        let books = self.draft.books();
        table::prefetch_entries(self.entries, keys, |keys, found| {
            cache::prefetch_further(books, keys, found)
        });
    }

    /// The same, but only for those that the cell owns.
    pub fn prefetch_values(&self, keys: &[Key]) {
        table::prefetch_entries(self.entries, keys, |_, found| cache::prefetch_values(found));
    }

    #[inline]
    pub fn prefetch_marks(&self, place: Place) {
        prefetch(self.at(place).marks);
    }

    #[inline]
    pub fn prefetch_for_exchange(&self, Place(position): Place) {
        self.entries.get_index(position).into_iter().for_each(|(_, entry)| entry.prefetch_for_write());
    }
}

impl Objects {
    #[inline]
    pub fn snapshot(&self) -> Snapshot<'_> {
        Snapshot {
            entries: self.cache.entries(),
            loans: &self.loans,
            copies: &self.copies,
            draft: &self.draft,
        }
    }

    #[inline]
    pub fn write_at(&mut self, now: Time, Place(position): Place, new: Option<Value>) {
        match position.checked_sub(self.cache.entries().len()) {
            Some(nth) => self.write_loan(nth, new),
            None => self.write_own(now, position, new),
        }
    }

    /// Exchanges an object's value for one whose write is being logged.
    #[inline]
    pub fn exchange(&mut self, now: Time, Place(position): Place, value: &mut Option<Value>, logged: Logged) {
        if let Some(nth) = position.checked_sub(self.cache.entries().len()) {
            self.growth.note_write(self.loans[nth].logged.len as usize, logged.len as usize);
            self.loans[nth].logged = logged;
            return std::mem::swap(&mut self.loans[nth].value, value);
        }
        let old_bytes = self.cache.entries()[position].logged.len as usize;
        self.growth.note(old_bytes, logged.len as usize);
        self.growth.note_write(old_bytes, logged.len as usize);
        let key = self.cache.exchange(now, position, self.draft.index(), value, logged);
        self.subjects.note_change(key);
    }
}

//! Which of a cell's objects its checkpoints have written since some moment. A backup that follows the world copies only those.

use std::collections::HashSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use unzoned_api::Key;
use unzoned_wire::CellId;

/// `None` once all of the objects have been replaced or erased.
type Keys = Mutex<Option<HashSet<Key>>>;

/// The keys of every checkpoint that has begun since this was made. It grows until it is dropped.
pub struct WrittenKeys(Arc<Keys>);

impl WrittenKeys {
    /// `None` if any object may have changed.
    pub fn read(&self) -> Option<Vec<Key>> {
        Some(self.0.lock().as_ref()?.iter().cloned().collect())
    }
}

#[derive(Default)]
pub(crate) struct Written(Mutex<Vec<(CellId, Weak<Keys>)>>);

impl Written {
    pub(crate) fn begin(&self, cell: CellId) -> WrittenKeys {
        let (keys, mut all) = (Arc::new(Mutex::new(Some(HashSet::new()))), self.0.lock());
        all.retain(|(_, keys)| keys.strong_count() > 0);
        all.push((cell, Arc::downgrade(&keys)));
        WrittenKeys(keys)
    }

    fn of(&self, cell: CellId) -> Vec<Arc<Keys>> {
        self.0.lock().iter().filter(|it| it.0 == cell).filter_map(|it| it.1.upgrade()).collect()
    }

    /// Call it before they are written.
    pub(super) fn note<'a, I: Iterator<Item = &'a Key>>(&self, cell: CellId, written: impl Fn() -> I) {
        for keys in self.of(cell) {
            keys.lock().iter_mut().for_each(|keys| keys.extend(written().cloned()));
        }
    }

    /// Call it when they have been replaced, before the replica is told.
    pub(super) fn note_all(&self, cell: CellId) {
        self.of(cell).iter().for_each(|keys| *keys.lock() = None);
    }
}

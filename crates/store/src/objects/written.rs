//! Which of a cell's objects its checkpoints have written since some moment. A backup that follows the world copies only those.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use unzoned_base::Key;
use unzoned_wire::CellId;

/// Each with the entry of its last change. `None` once all of the objects have been replaced or erased.
type Keys = Mutex<Option<HashMap<Key, u64>>>;

/// The keys of every checkpoint that has begun since this was made. It grows until it is dropped.
pub struct WrittenKeys(Arc<Keys>);

impl WrittenKeys {
    /// Those that this entry or a later one has changed. `None` if any object may have changed.
    pub fn read(&self, from_index: u64) -> Option<Vec<Key>> {
        Some(self.0.lock().as_ref()?.iter().filter(|it| *it.1 >= from_index).map(|it| it.0.clone()).collect())
    }
}

#[derive(Default)]
pub(crate) struct Written(Mutex<Vec<(CellId, Weak<Keys>)>>);

impl Written {
    pub(crate) fn begin(&self, cell: CellId) -> WrittenKeys {
        let (keys, mut all) = (Arc::new(Mutex::new(Some(HashMap::new()))), self.0.lock());
        all.retain(|(_, keys)| keys.strong_count() > 0);
        all.push((cell, Arc::downgrade(&keys)));
        WrittenKeys(keys)
    }

    fn of(&self, cell: CellId) -> Vec<Arc<Keys>> {
        self.0.lock().iter().filter(|it| it.0 == cell).filter_map(|it| it.1.upgrade()).collect()
    }

    /// Call it before they are written.
    pub(super) fn note<'a, I: Iterator<Item = (&'a Key, u64)>>(&self, cell: CellId, written: impl Fn() -> I) {
        for keys in self.of(cell) {
            keys.lock()
                .iter_mut()
                .for_each(|keys| keys.extend(written().map(|(key, index)| (key.clone(), index))));
        }
    }

    /// Call it when they have been replaced, before the replica is told.
    pub(super) fn note_all(&self, cell: CellId) {
        self.of(cell).iter().for_each(|keys| *keys.lock() = None);
    }
}

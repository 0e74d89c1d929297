//! Which of a cell's objects its checkpoints have written since some moment. A backup that follows the world copies only those.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use unzoned_base::Key;
use unzoned_wire::CellId;

/// A key's place in a table that is half full.
const BYTES_BESIDE_A_KEY: usize = 2 * size_of::<(Key, u64)>();

#[derive(Default)]
struct Noted {
    /// Each with the entry of its last change.
    keys: HashMap<Key, u64>,
    bytes: usize,
}

/// `None` once all of the objects have been replaced or erased, or the keys have been given up.
type Keys = Mutex<Option<Noted>>;

/// The keys of every checkpoint that has begun since this was made, for as long as there is room for them.
pub struct WrittenKeys(Arc<Keys>);

impl WrittenKeys {
    /// Those that this entry or a later one has changed. `None` if any object may have changed.
    pub fn read(&self, from_index: u64) -> Option<Vec<Key>> {
        let noted = self.0.lock();
        Some(noted.as_ref()?.keys.iter().filter(|it| *it.1 >= from_index).map(|it| it.0.clone()).collect())
    }
}

#[derive(Default)]
pub(crate) struct Written(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    all: Vec<(CellId, Weak<Keys>)>,
    /// For all of them together.
    max_bytes: usize,
}

impl Written {
    pub(crate) fn begin(&self, cell: CellId, max_bytes: usize) -> WrittenKeys {
        let (keys, mut notes) = (Arc::new(Mutex::new(Some(Noted::default()))), self.0.lock());
        notes.all.retain(|(_, keys)| keys.strong_count() > 0);
        notes.all.push((cell, Arc::downgrade(&keys)));
        notes.max_bytes = max_bytes;
        WrittenKeys(keys)
    }

    fn of(&self, is_wanted: impl Fn(CellId) -> bool) -> Vec<Arc<Keys>> {
        self.0.lock().all.iter().filter(|it| is_wanted(it.0)).filter_map(|it| it.1.upgrade()).collect()
    }

    /// Call it before they are written.
    pub(super) fn note<'a, I: Iterator<Item = (&'a Key, u64)>>(&self, cell: CellId, written: impl Fn() -> I) {
        for keys in self.of(|it| it == cell) {
            if let Some(noted) = &mut *keys.lock() {
                for (key, index) in written() {
                    if noted.keys.insert(key.clone(), index).is_none() {
                        noted.bytes += BYTES_BESIDE_A_KEY + key.as_str().len();
                    }
                }
            }
            self.make_room();
        }
    }

    /// Gives up the largest sets. That costs their backups a new base, where keeping them could cost the node its life.
    fn make_room(&self) {
        let size = |keys: &Arc<Keys>| keys.lock().as_ref().map_or(0, |it| it.bytes);
        let mut sized = Vec::from_iter(self.of(|_| true).into_iter().map(|keys| (size(&keys), keys)));
        sized.sort_unstable_by_key(|it| it.0);
        let (max_bytes, mut total) = (self.0.lock().max_bytes, 0);
        for (bytes, keys) in sized {
            total += bytes;
            if total > max_bytes {
                *keys.lock() = None;
            }
        }
    }

    /// Call it when they have been replaced, before the replica is told.
    pub(super) fn note_all(&self, cell: CellId) {
        self.of(|it| it == cell).iter().for_each(|keys| *keys.lock() = None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_set_is_given_up_when_all_together_outgrow_their_room() {
        let (written, keys) =
            (Written::default(), Vec::from_iter((100..300).map(|n| Key::new("lot", &n.to_string()))));
        let sets =
            [0, 1].map(|cell| written.begin(CellId(cell), 100 * (BYTES_BESIDE_A_KEY + "lot/100".len())));
        let after = |cell, count| {
            written.note(CellId(cell), || keys[..count].iter().map(|key| (key, 1)));
            sets.each_ref().map(|it| it.read(0).map(|keys| keys.len()))
        };
        assert_eq!([after(0, 70), after(0, 70)], [[Some(70), Some(0)]; 2]);
        assert_eq!(after(1, 30), [Some(70), Some(30)]);
        assert_eq!([after(1, 31), after(0, 1)], [[None, Some(31)]; 2]);
    }
}

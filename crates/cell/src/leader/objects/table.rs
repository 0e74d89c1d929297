//! A large map by key, in which a lookup seldom waits for memory.
//!
//! A task asks for each of its keys a dozen times. So the positions of recent keys are remembered, in a table
//! that stays in the processor's cache. A position is only a guess, and is checked.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::ops::{Deref, DerefMut};

use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::{Salted, prefetch};

const RECENT: usize = 2048;

#[derive(Debug)]
pub(super) struct Table<V> {
    map: IndexMap<Key, V, Salted>,
    recent: Box<[Cell<Recent>; RECENT]>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Recent {
    /// Spares most other keys a look at the entry.
    tag: u32,
    position: u32,
}

impl<V> Default for Table<V> {
    fn default() -> Table<V> {
        Table { map: IndexMap::default(), recent: Box::new(std::array::from_fn(|_| Cell::default())) }
    }
}

impl<V> Table<V> {
    #[inline]
    pub fn get(&self, key: &Key) -> Option<&V> {
        Some(&self.map[self.get_index_of(key)?])
    }

    #[inline]
    pub fn get_mut(&mut self, key: &Key) -> Option<&mut V> {
        self.get_index_of(key).map(|position| &mut self.map[position])
    }

    #[inline]
    pub fn get_index_of(&self, key: &Key) -> Option<usize> {
        let is_it = |&position: &usize| self.map.get_index(position).is_some_and(|(other, _)| other == key);
        self.guess(key).filter(is_it).or_else(|| self.search(key))
    }

    /// See [`prefetch_entries`].
    pub fn prefetch(&self, keys: &[Key]) -> SmallVec<[&V; 128]> {
        prefetch_entries(&self.map, keys, |key, position| _ = position.map(|it| self.remember(key, it)))
    }

    #[inline]
    fn guess(&self, key: &Key) -> Option<usize> {
        let (recent, tag) = self.recent(key);
        (recent.get().tag == tag).then_some(recent.get().position as usize)
    }

    #[inline(never)]
    fn search(&self, key: &Key) -> Option<usize> {
        Some(self.remember(key, self.map.get_index_of(key)?))
    }

    #[inline]
    fn remember(&self, key: &Key, position: usize) -> usize {
        let (recent, tag) = self.recent(key);
        recent.set(Recent { tag, position: position as u32 });
        position
    }

    #[inline]
    fn recent(&self, key: &Key) -> (&Cell<Recent>, u32) {
        let hash = key.quick_hash();
        (&self.recent[(hash >> 16) as usize % RECENT], (hash >> 32) as u32)
    }
}

/// Starts to bring these keys' entries into the processor's cache, and returns them, or now and then another's. Each
/// step is taken for all keys before the next, so that their waits overlap.
pub(super) fn prefetch_entries<'a, 'k, V>(
    map: &'a IndexMap<Key, V, Salted>,
    keys: &'k [Key],
    mut found: impl FnMut(&'k Key, Option<usize>),
) -> SmallVec<[&'a V; 128]> {
    let mut positions = SmallVec::<[Option<usize>; 128]>::from_elem(None, keys.len());
    for (position, key) in positions.iter_mut().zip(keys) {
        *position = map.raw_entry_v1().index_from_hash(Salted.hash_one(key), |_| true);
    }
    let mut entries = SmallVec::new();
    for (key, &position) in keys.iter().zip(&positions) {
        found(key, position);
        let Some((stored, entry)) = position.and_then(|it| map.get_index(it)) else { continue };
        prefetch(stored);
        prefetch(entry);
        entries.push(entry);
    }
    entries
}

/// Whatever is done to the map, no guess can mislead.
impl<V> Deref for Table<V> {
    type Target = IndexMap<Key, V, Salted>;

    fn deref(&self) -> &Self::Target {
        &self.map
    }
}

impl<V> DerefMut for Table<V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.map
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_found_after_its_entry_has_moved_and_not_after_it_has_gone() {
        let (mut table, keys) =
            (Table::default(), Vec::from_iter((0..5000).map(|n| Key::new("x", &n.to_string()))));
        table.extend(keys.iter().cloned().zip(0..));
        assert_eq!(table.prefetch(&keys).len(), keys.len());
        keys.iter().step_by(2).for_each(|key| _ = table.swap_remove(key));
        for (n, key) in keys.iter().enumerate().rev() {
            assert_eq!(table.get(key), (n % 2 == 1).then_some(&n));
        }
    }
}

//! A large map by key, in which a lookup seldom waits for memory.
//!
//! A task asks for each of its keys a dozen times. So the positions of recent keys are remembered, in a table
//! that stays in the processor's cache. A position is only a guess, and is checked.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::ops::{Deref, DerefMut};

use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;
use unzoned_api::Key;
use unzoned_api::host::{Salted, prefetch};

const RECENT: usize = 2048;
/// The processor waits for no more than this many places at once.
const AT_ONCE: usize = 32;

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
    pub fn prefetch(&self, keys: &[Key], mut then: impl FnMut(&[Key], &[Found<V>])) {
        prefetch_entries(&self.map, keys, |keys, found| {
            keys.iter()
                .zip(found)
                .for_each(|(key, it)| _ = it.map(|(position, _)| self.remember(key, position)));
            then(keys, found)
        })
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

/// A key's entry and its position, or now and then another's.
pub(super) type Found<'a, V> = Option<(usize, &'a V)>;

/// Starts to bring these keys' entries into the processor's cache, and `then` shows them, some at a time. Each
/// step is taken for many keys before the next, so that their waits overlap.
#[inline]
pub(super) fn prefetch_entries<V>(
    map: &IndexMap<Key, V, Salted>,
    keys: &[Key],
    mut then: impl FnMut(&[Key], &[Found<V>]),
) {
    for keys in keys.chunks(AT_ONCE) {
        let mut found = [None; AT_ONCE];
        for (found, key) in found.iter_mut().zip(keys) {
            let position = map.raw_entry_v1().index_from_hash(Salted.hash_one(key), |_| true);
            let Some((position, (stored, entry))) = position.and_then(|it| Some((it, map.get_index(it)?)))
            else {
                continue;
            };
            prefetch(stored);
            prefetch(entry);
            *found = Some((position, entry));
        }
        then(keys, &found[..keys.len()]);
    }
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
        table.prefetch(&keys, |_, found| assert!(found.iter().all(Option::is_some)));
        keys.iter().step_by(2).for_each(|key| _ = table.swap_remove(key));
        for (n, key) in keys.iter().enumerate().rev() {
            assert_eq!(table.get(key), (n % 2 == 1).then_some(&n));
        }
    }
}

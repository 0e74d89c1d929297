//! A map for the books' millions of records, no step of which passes over them all.
//!
//! It has the order and the encoding of an `IndexMap`. But that moves all its records when it doubles, and copies them for
//! each checkpoint and each new leader, which can outlast an election timeout. This one is in pieces, and grows by one
//! piece at a time. Its clones share each piece until they change it.

use std::hash::BuildHasher;
use std::sync::Arc;

use hashbrown::HashTable;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use unzoned_api::Key;
use unzoned_api::host::Salted;

/// One entry of the log may change thousands of records, and each may cause its piece to be copied.
const RECORDS_PER_PIECE: usize = 128;
/// On average. A shard is plain numbers, which are quick to copy.
const PLACES_PER_SHARD: usize = 384;

#[derive(Clone, Debug)]
pub(super) struct Table<V> {
    /// In order. All but the last are full, and none is empty.
    pieces: Vec<Arc<Vec<(Key, V)>>>,
    /// The index, by linear hashing: each new shard takes half of what one older shard had.
    shards: Vec<Arc<HashTable<Place>>>,
    len: usize,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    hash: Hash,
    position: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Hash(u32);

impl Hash {
    fn of(key: &Key) -> Hash {
        // The keys of a slot have the same low bits.
        let wide = Salted.hash_one(key);
        Hash((wide ^ wide >> 32) as u32)
    }

    fn shard(self, shards: usize) -> usize {
        let all = shards.next_power_of_two();
        let shard = self.0 as usize & (all - 1);
        if shard < shards { shard } else { shard - all / 2 }
    }

    /// Unlike the hash itself, this differs in its low bits within a shard.
    fn mixed(self) -> u64 {
        Salted.hash_one(self.0)
    }
}

impl<V> Table<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, key: &Key) -> Option<&V> {
        Some(&self.at(self.position(key)?).1)
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.position(key).is_some()
    }

    pub fn at(&self, position: usize) -> &(Key, V) {
        &self.pieces[position / RECORDS_PER_PIECE][position % RECORDS_PER_PIECE]
    }

    pub fn iter_from(&self, position: usize) -> impl ExactSizeIterator<Item = &(Key, V)> {
        (position..self.len).map(|position| self.at(position))
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.iter_from(0).map(|(key, _)| key)
    }

    fn position(&self, key: &Key) -> Option<usize> {
        let hash = Hash::of(key);
        let is_it = |place: &Place| place.hash == hash && self.at(place.position as usize).0 == *key;
        Some(self.shards.get(hash.shard(self.shards.len()))?.find(hash.mixed(), is_it)?.position as usize)
    }

    /// The most records that one step could move or copy.
    #[cfg(test)]
    pub fn largest_part(&self) -> usize {
        self.pieces.iter().map(|it| it.len()).chain(self.shards.iter().map(|it| it.len())).max().unwrap_or(0)
    }
}

impl<V: Clone> Table<V> {
    /// Returns its position. A new key goes last.
    pub fn insert(&mut self, key: Key, value: V) -> usize {
        if let Some(position) = self.position(&key) {
            self.at_mut(position).1 = value;
            return position;
        }
        if self.len == self.shards.len() * PLACES_PER_SHARD {
            self.add_shard();
        }
        if self.len == self.pieces.len() * RECORDS_PER_PIECE {
            self.pieces.push(Arc::default());
        }
        let (hash, position) = (Hash::of(&key), u32::try_from(self.len).expect("no memory holds so many"));
        self.shard_mut(hash).insert_unique(hash.mixed(), Place { hash, position }, |it| it.hash.mixed());
        Arc::make_mut(&mut self.pieces[self.len / RECORDS_PER_PIECE]).push((key, value));
        self.len += 1;
        self.len - 1
    }

    /// The last record takes its position.
    pub fn swap_remove(&mut self, key: &Key) {
        let Some(position) = self.position(key) else { return };
        self.swap(position, self.len - 1);
        self.place(self.len - 1).remove();
        self.len -= 1;
        Arc::make_mut(&mut self.pieces[self.len / RECORDS_PER_PIECE]).pop();
        self.pieces.pop_if(|piece| piece.is_empty());
    }

    pub fn swap(&mut self, a: usize, b: usize) {
        self.place(a).get_mut().position = b as u32;
        self.place(b).get_mut().position = a as u32;
        let first = self.at(a).clone();
        *self.at_mut(a) = std::mem::replace(self.at_mut(b), first);
    }

    fn at_mut(&mut self, position: usize) -> &mut (Key, V) {
        &mut Arc::make_mut(&mut self.pieces[position / RECORDS_PER_PIECE])[position % RECORDS_PER_PIECE]
    }

    fn shard_mut(&mut self, hash: Hash) -> &mut HashTable<Place> {
        let shard = hash.shard(self.shards.len());
        Arc::make_mut(&mut self.shards[shard])
    }

    fn place(&mut self, position: usize) -> hashbrown::hash_table::OccupiedEntry<'_, Place> {
        let hash = Hash::of(&self.at(position).0);
        let is_it = |place: &Place| place.hash == hash && place.position as usize == position;
        self.shard_mut(hash).find_entry(hash.mixed(), is_it).expect("each record is in the index")
    }

    fn add_shard(&mut self) {
        let (new, mut places) = (self.shards.len(), HashTable::new());
        if new > 0 {
            let old = Arc::make_mut(&mut self.shards[Hash(new as u32).shard(new)]);
            // With room for all that it will get. Or else the shards would all double at about the same time.
            places = HashTable::with_capacity(2 * PLACES_PER_SHARD);
            for place in old.extract_if(|place| place.hash.shard(new + 1) == new) {
                places.insert_unique(place.hash.mixed(), place, |it| it.hash.mixed());
            }
        }
        self.shards.push(Arc::new(places));
    }
}

impl<V> Default for Table<V> {
    fn default() -> Table<V> {
        Table { pieces: Vec::new(), shards: Vec::new(), len: 0 }
    }
}

/// Whatever their order.
impl<V: Eq> PartialEq for Table<V> {
    fn eq(&self, other: &Table<V>) -> bool {
        self.len == other.len && self.iter_from(0).all(|(key, value)| other.get(key) == Some(value))
    }
}

impl<V: Eq> Eq for Table<V> {}

impl<V: Serialize> Serialize for Table<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter_from(0))
    }
}

impl<'de, V: Clone + Deserialize<'de>> Deserialize<'de> for Table<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Table<V>, D::Error> {
        let mut table = Table::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|(key, value)| _ = table.insert(key, value));
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use indexmap::{IndexMap, IndexSet};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn key(number: u32) -> Key {
        Key::new("id", &format!("~0.{number}"))
    }

    /// With clones on the way, which must stay as they were.
    fn check_against_an_index_map(keys: &[Key], steps: u32) {
        let (mut table, mut model, mut clones) = (Table::default(), IndexMap::new(), Vec::new());
        let mut rng = SmallRng::seed_from_u64(0);
        for step in 0..steps {
            let key = &keys[rng.random_range(0..keys.len())];
            // It grows, shrinks, and does both again.
            if rng.random_bool(if (4 * step / steps).is_multiple_of(2) { 0.9 } else { 0.05 }) {
                assert_eq!(table.insert(key.clone(), step), model.insert_full(key.clone(), step).0);
                let [a, b] = [(); 2].map(|()| rng.random_range(0..model.len()));
                table.swap(a, b);
                model.swap_indices(a, b);
            } else {
                table.swap_remove(key);
                model.swap_remove(key);
            }
            clones.extend((step % (steps / 20) == 0).then(|| (table.clone(), model.clone())));
        }
        for (table, model) in clones {
            assert!(keys.iter().all(|key| table.get(key) == model.get(key)));
            let bytes = postcard::to_stdvec(&model).unwrap();
            assert!(postcard::to_stdvec(&table).unwrap() == bytes);
            assert!(postcard::from_bytes::<Table<u32>>(&bytes).unwrap() == table);
        }
    }

    #[test]
    fn it_has_the_records_the_order_and_the_encoding_of_an_index_map() {
        check_against_an_index_map(&Vec::from_iter((0..12_000).map(key)), 120_000);
    }

    #[test]
    fn so_it_has_if_keys_have_the_same_hash() {
        let mut seen = std::collections::HashMap::new();
        let twins = (0..).map(key).filter_map(|key| Some([seen.insert(Hash::of(&key).0, key.clone())?, key]));
        check_against_an_index_map(&Vec::from_iter(twins.take(2).flatten()), 2000);
    }

    #[test]
    fn without_values_it_has_the_encoding_of_an_index_set() {
        let (set, mut table) = (IndexSet::<Key>::from_iter((0..300).map(key)), Table::default());
        set.iter().for_each(|key| _ = table.insert(key.clone(), ()));
        assert_eq!(postcard::to_stdvec(&table), postcard::to_stdvec(&set));
    }

    #[test]
    fn a_clone_copies_only_the_pieces_that_change() {
        let mut table = Table::default();
        (0..40_000).for_each(|number| _ = table.insert(key(number), ()));
        let clone = table.clone();
        table.swap_remove(&key(7));
        assert!(clone.pieces.iter().filter(|it| Arc::strong_count(it) == 1).count() <= 2);
        assert!(clone.shards.iter().filter(|it| Arc::strong_count(it) == 1).count() <= 2);
    }
}

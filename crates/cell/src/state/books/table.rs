//! A map for the books' millions of records, no step of which passes over them all.
//!
//! It has the order and the encoding of an `IndexMap`. But that moves all its records when it doubles, and copies them for
//! each checkpoint and each new leader, which can outlast an election timeout. This one is in pieces, and grows by one
//! piece at a time. Its clones share each piece until they change it.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::prefetch;

use super::shard::{Hash, Place, Shard};

/// One entry of the log may change thousands of records, and each may cause its piece to be copied.
const RECORDS_PER_PIECE: usize = 128;
/// On average. A shard is plain numbers, which are quick to copy.
const PLACES_PER_SHARD: usize = 384;

type Piece<V> = Arc<[(Key, V)]>;

/// Most tables are one slot's, and have one piece and one shard.
#[derive(Clone, Debug)]
pub(super) struct Table<V> {
    /// In order. All but the last are full. That is not empty, and may end in blanks.
    pieces: SmallVec<[Piece<V>; 1]>,
    /// The index, by linear hashing: each new shard takes half of what one older shard had.
    shards: SmallVec<[Shard; 1]>,
    len: usize,
}

/// A lookup that is under way. Each step asks for the memory that the next will read.
#[derive(Clone, Copy)]
pub(super) struct Lookup<'a, V>(&'a Table<V>, &'a Shard, Hash);

impl<V> Lookup<'_, V> {
    #[inline]
    pub fn prefetch_record(self) {
        let Lookup(table, shard, hash) = self;
        shard.positions(hash).take(1).for_each(|position| prefetch(table.at(position)));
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

    #[inline]
    pub fn begin_lookup(&self, key: &Key) -> Option<Lookup<'_, V>> {
        let hash = Hash::of(key);
        let shard = self.shards.get(hash.shard(self.shards.len()))?;
        shard.prefetch(hash);
        Some(Lookup(self, shard, hash))
    }

    #[inline]
    fn position(&self, key: &Key) -> Option<usize> {
        let hash = Hash::of(key);
        self.shards.get(hash.shard(self.shards.len()))?.positions(hash).find(|&it| self.at(it).0 == *key)
    }

    /// The most records that one step could move or copy.
    #[cfg(test)]
    pub fn largest_part(&self) -> usize {
        let shards = self.shards.iter().map(|it| it.iter().count());
        self.pieces.iter().map(|it| it.len()).chain(shards).max().unwrap_or(0)
    }
}

impl<V: Clone + Default> Table<V> {
    /// Returns its position. A new key goes last.
    pub fn insert(&mut self, key: Key, value: V) -> usize {
        if let Some(position) = self.position(&key) {
            self.at_mut(position).1 = value;
            return position;
        }
        if self.len == self.shards.len() * PLACES_PER_SHARD {
            self.add_shard();
        }
        self.make_room();
        let (hash, position) = (Hash::of(&key), u32::try_from(self.len).expect("no memory holds so many"));
        self.shard_mut(hash).insert(Place { hash, position });
        *self.at_mut(self.len) = (key, value);
        self.len += 1;
        self.len - 1
    }

    /// The last record takes its position.
    pub fn swap_remove(&mut self, key: &Key) {
        let Some(position) = self.position(key) else { return };
        let (gone, last) = (self.place(position), self.place(self.len - 1));
        self.shard_mut(gone.hash).remove(gone);
        self.len -= 1;
        let record = std::mem::replace(self.at_mut(self.len), blank());
        if position < self.len {
            self.shard_mut(last.hash).repoint(last, position);
            *self.at_mut(position) = record;
        }
        self.pieces.truncate(self.len.div_ceil(RECORDS_PER_PIECE));
    }

    pub fn swap(&mut self, a: usize, b: usize) {
        for (place, position) in [(self.place(a), b), (self.place(b), a)] {
            self.shard_mut(place.hash).repoint(place, position);
        }
        let first = self.at(a).clone();
        *self.at_mut(a) = std::mem::replace(self.at_mut(b), first);
    }

    fn at_mut(&mut self, position: usize) -> &mut (Key, V) {
        &mut Arc::make_mut(&mut self.pieces[position / RECORDS_PER_PIECE])[position % RECORDS_PER_PIECE]
    }

    fn shard_mut(&mut self, hash: Hash) -> &mut Shard {
        let shard = hash.shard(self.shards.len());
        &mut self.shards[shard]
    }

    fn place(&self, position: usize) -> Place {
        Place { hash: Hash::of(&self.at(position).0), position: position as u32 }
    }

    /// A piece doubles until it has its full size.
    fn make_room(&mut self) {
        let used = self.len % RECORDS_PER_PIECE;
        if used == 0 {
            self.pieces.push(Arc::new([blank()]));
        } else if let Some(piece) = self.pieces.last_mut().filter(|piece| piece.len() == used) {
            *piece = piece.iter().cloned().chain(std::iter::repeat_n(blank(), used)).collect();
        }
    }

    fn add_shard(&mut self) {
        let new = self.shards.len();
        if new == 0 {
            return self.shards.push(Shard::of(std::iter::empty(), 1));
        }
        let old = &mut self.shards[Hash(new as u32).shard(new)];
        // With room for all that they will get. Or else the shards would all double at about the same time.
        let half = |is_new| {
            Shard::of(old.iter().filter(|it| (it.hash.shard(new + 1) == new) == is_new), 2 * PLACES_PER_SHARD)
        };
        let [staying, leaving] = [false, true].map(half);
        *old = staying;
        self.shards.push(leaving);
    }
}

fn blank<V: Default>() -> (Key, V) {
    (Key::from(""), V::default())
}

impl<V> Default for Table<V> {
    fn default() -> Table<V> {
        Table { pieces: SmallVec::new(), shards: SmallVec::new(), len: 0 }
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

impl<'de, V: Clone + Default + Deserialize<'de>> Deserialize<'de> for Table<V> {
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
        assert!(clone.shards.iter().filter(|it| !it.is_shared()).count() <= 2);
    }
}

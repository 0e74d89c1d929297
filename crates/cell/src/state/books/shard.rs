//! A part of a [table's](super::table) index: where the records with some of the hashes are.
//!
//! It is one run of plain numbers, probed in a line. So a lookup waits for memory once, and that can be asked for ahead.

use std::hash::BuildHasher;
use std::sync::Arc;

use unzoned_api::Key;
use unzoned_api::host::{Salted, prefetch};

const VACANT: Place = Place { hash: Hash(0), position: u32::MAX };

#[derive(Clone, Debug)]
pub(super) struct Shard {
    /// A power of two, of which at least a quarter are vacant.
    places: Arc<[Place]>,
    len: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place {
    pub hash: Hash,
    pub position: u32,
}

/// Its low bits choose the shard, and its high bits the place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Hash(pub u32);

impl Hash {
    #[inline]
    pub fn of(key: &Key) -> Hash {
        // The keys of a slot have the same low bits.
        let wide = Salted.hash_one(key);
        Hash((wide ^ wide >> 32) as u32)
    }

    #[inline]
    pub fn shard(self, shards: usize) -> usize {
        let all = shards.next_power_of_two();
        let shard = self.0 as usize & (all - 1);
        if shard < shards { shard } else { shard - all / 2 }
    }

    #[inline]
    fn first(self, places: usize) -> usize {
        ((u64::from(self.0) * places as u64) >> 32) as usize
    }
}

impl Shard {
    /// With room for so many.
    pub fn of(places: impl Iterator<Item = Place>, room: usize) -> Shard {
        let vacant = std::iter::repeat_n(VACANT, (room * 4).div_ceil(3).next_power_of_two());
        let mut shard = Shard { places: vacant.collect(), len: 0 };
        places.for_each(|place| shard.insert(place));
        shard
    }

    pub fn iter(&self) -> impl Iterator<Item = Place> {
        self.places.iter().copied().filter(|&place| place != VACANT)
    }

    #[cfg(test)]
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.places) > 1
    }

    #[inline]
    pub fn prefetch(&self, hash: Hash) {
        prefetch(&self.places[hash.first(self.places.len())]);
    }

    /// The positions of the records with this hash.
    #[inline]
    pub fn positions(&self, hash: Hash) -> impl Iterator<Item = usize> {
        let run = self.line(hash).map(|at| self.places[at]).take_while(|&place| place != VACANT);
        run.filter(move |place| place.hash == hash).map(|place| place.position as usize)
    }

    pub fn insert(&mut self, place: Place) {
        if 4 * (self.len + 1) > 3 * self.places.len() {
            *self = Shard::of(self.iter(), self.len + 1);
        }
        let at = self.find(place.hash, VACANT);
        Arc::make_mut(&mut self.places)[at] = place;
        self.len += 1;
    }

    pub fn repoint(&mut self, place: Place, position: usize) {
        let at = self.find(place.hash, place);
        Arc::make_mut(&mut self.places)[at].position = position as u32;
    }

    /// Those behind it move up, so that no line has a gap.
    pub fn remove(&mut self, place: Place) {
        let (mut gap, count) = (self.find(place.hash, place), self.places.len());
        let (places, mask) = (Arc::make_mut(&mut self.places), count - 1);
        for at in (gap + 1..).map(|at| at & mask) {
            if places[at] == VACANT {
                break;
            }
            if at.wrapping_sub(places[at].hash.first(count)) & mask >= at.wrapping_sub(gap) & mask {
                (places[gap], gap) = (places[at], at);
            }
        }
        (places[gap], self.len) = (VACANT, self.len - 1);
    }

    #[inline]
    fn line(&self, hash: Hash) -> impl Iterator<Item = usize> + use<> {
        let (first, count) = (hash.first(self.places.len()), self.places.len());
        (first..first + count).map(move |at| at & (count - 1))
    }

    fn find(&self, hash: Hash, place: Place) -> usize {
        self.line(hash).find(|&at| self.places[at] == place).expect("each record is in the index")
    }
}

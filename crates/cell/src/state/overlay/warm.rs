//! A follower's up-to-date bytes of the objects that are in use. If it takes the lead, they are its cache.
//!
//! Each change is applied here as it is filed. Nothing is decoded: a new leader's lanes do that, in parallel.
//! The replica's standby says which objects, in *laps* over its leader's cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_api::host::SaltedMap;
use unzoned_wire::storage::delta;

use super::{ChangeRef, Changes};
use crate::disk::Stored;

/// An object goes when this many laps have ended since one named it. A lap may skip some.
const KEPT_FOR_LAPS: u8 = 4;
/// Roughly what an object costs beyond its bytes.
const OBJECT_BYTES: usize = 160;

/// The memory that a node's followers share for this. With none left, no more objects are kept.
#[derive(Clone, Debug, Default)]
pub struct Room(Arc<AtomicUsize>);

impl Room {
    pub fn new(bytes: usize) -> Room {
        Room(Arc::new(bytes.into()))
    }

    pub(crate) fn left(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn claim(&self, bytes: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_ok()
    }

    fn release(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Warm {
    objects: SaltedMap<Key, Object>,
    room: Room,
    claimed: usize,
}

#[derive(Debug)]
struct Object {
    /// `None` if there is no such object.
    bytes: Option<Vec<u8>>,
    /// The last entry that the store had put into it. After a restart or a snapshot, that may be ahead of the log.
    stamp: u64,
    laps_unnamed: u8,
}

impl Object {
    fn cost(&self) -> usize {
        OBJECT_BYTES + self.bytes.as_ref().map_or(0, Vec::capacity)
    }

    /// False if the change does not fit. A load will then report that, or find that a later entry has deleted the object.
    fn apply(&mut self, change: ChangeRef) -> bool {
        match (change, &mut self.bytes) {
            (ChangeRef::Patch(delta), Some(bytes)) => return delta::patch(bytes, delta).is_ok(),
            (ChangeRef::Patch(_), None) => return false,
            (ChangeRef::Put(new), bytes) => *bytes = Some(new.to_vec()),
            (ChangeRef::Delete, bytes) => *bytes = None,
        }
        true
    }
}

impl Warm {
    pub fn new(room: Room) -> Warm {
        Warm { objects: Default::default(), room, claimed: 0 }
    }

    pub fn room(&self) -> &Room {
        &self.room
    }

    pub fn len(&self) -> usize {
        self.objects.len()
    }

    /// A lap has named the object. False if it is not kept yet.
    pub fn renew(&mut self, key: &Key) -> bool {
        self.objects.get_mut(key).map(|it| it.laps_unnamed = 0).is_some()
    }

    /// Begins to keep an object, if there is room. `changes` are all that have been filed, and that `base` might lack.
    pub fn keep(&mut self, key: Key, base: Option<Stored>, changes: &Changes) {
        let stamp = base.as_ref().map_or(0, |it| it.stamp);
        let Ok(stored) = changes.merge(base) else { return };
        let object = Object { bytes: stored.map(|it| it.bytes.into()), stamp, laps_unnamed: 0 };
        if (object.bytes.is_some() || !changes.ends_in_patch())
            && !self.objects.contains_key(&key)
            && self.room.claim(object.cost())
        {
            self.claimed += object.cost();
            self.objects.insert(key, object);
        }
    }

    #[inline]
    pub fn follow(&mut self, key: &Key, index: u64, change: ChangeRef) {
        let Some(object) = self.objects.get_mut(key).filter(|it| index > it.stamp) else { return };
        let before = object.cost();
        let stays = object.apply(change);
        let after = object.cost();
        if stays && after == before {
            return;
        }
        self.release(before);
        if stays && self.room.claim(after) {
            self.claimed += after;
        } else {
            self.objects.remove(key);
        }
    }

    pub fn end_lap(&mut self) {
        let is_forgotten = |_: &Key, it: &mut Object| {
            it.laps_unnamed += 1;
            it.laps_unnamed >= KEPT_FOR_LAPS
        };
        let freed = self.objects.extract_if(is_forgotten).map(|(_, it)| it.cost()).sum();
        self.release(freed);
        self.objects.shrink_to(2 * self.objects.len());
    }

    pub fn into_objects(mut self) -> impl ExactSizeIterator<Item = (Key, Option<Bytes>)> {
        std::mem::take(&mut self.objects).into_iter().map(|(key, it)| (key, it.bytes.map(Bytes::from)))
    }

    fn release(&mut self, bytes: usize) {
        self.claimed -= bytes;
        self.room.release(bytes);
    }
}

impl Drop for Warm {
    fn drop(&mut self) {
        self.release(self.claimed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Delta;

    fn keep(warm: &mut Warm, key: &str, stamp: u64, bytes: &[u8]) -> bool {
        warm.keep(key.into(), Some(Stored { stamp, bytes: bytes.to_vec().into() }), &Changes::default());
        warm.renew(&key.into())
    }

    #[test]
    fn cells_share_the_room_and_give_all_of_it_back() {
        let room = Room::new(3000);
        let (mut first, mut second) = (Warm::new(room.clone()), Warm::new(room.clone()));
        assert!(keep(&mut first, "a", 1, &[0; 1000]) && keep(&mut first, "b", 1, &[0; 1000]));
        assert!(!keep(&mut second, "a", 1, &[0; 1000]));
        first.follow(&"a".into(), 2, ChangeRef::Put(&[0; 2000]));
        assert!(!first.renew(&"a".into()), "it has outgrown the room");
        assert!(keep(&mut second, "a", 1, &[0; 1000]));
        assert_eq!(second.into_objects().len(), 1);
        drop(first);
        assert_eq!(room.left(), 3000);
    }

    #[test]
    fn an_object_goes_once_the_laps_no_longer_name_it() {
        let mut warm = Warm::new(Room::new(3000));
        assert!(keep(&mut warm, "used", 1, b"") && keep(&mut warm, "idle", 1, b""));
        for _ in 0..KEPT_FOR_LAPS {
            warm.end_lap();
            assert!(warm.renew(&"used".into()));
        }
        assert_eq!((warm.len(), warm.room.left()), (1, 3000 - OBJECT_BYTES));
    }

    #[test]
    fn changes_that_the_store_already_had_are_skipped_and_one_that_does_not_fit_ends_the_keeping() {
        let mut warm = Warm::new(Room::new(3000));
        assert!(keep(&mut warm, "x", 5, b"ab") && keep(&mut warm, "misfit", 5, b""));
        for (index, old, new) in [(5, "a", "ab"), (6, "ab", "abc"), (6, "abc", "abcd")] {
            let delta = Delta::between(old.as_bytes(), new.as_bytes());
            for key in ["x", "misfit"] {
                warm.follow(&key.into(), index, ChangeRef::Patch(delta.as_bytes()));
            }
        }
        assert_eq!(Vec::from_iter(warm.into_objects()), [("x".into(), Some("abcd".into()))]);
    }
}

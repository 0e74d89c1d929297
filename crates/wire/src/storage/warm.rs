//! The objects that a store keeps in memory, so that a replica which takes the lead need not wait for them.
//!
//! The store keeps each as it has it on disk, as an old version and one delta, and tells of every change to one. A checkpoint
//! has made that delta anyway, so this costs a follower a lookup for each object and checkpoint, and nothing for each task.
//! The replica says which objects, in *laps* over its leader's cache: see [`DiskRequest::Warm`](crate::disk::DiskRequest::Warm).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use crate::disk::{Delta, Patched, Stored};

/// So that no table is locked for long while it grows or is swept.
const SHARDS: usize = 32;
/// An object goes when this many laps have ended since one named it. A lap may skip some, and a new leader names few.
const KEPT_FOR_LAPS: u8 = 4;
/// Roughly what an object costs beyond its bytes.
const OBJECT_BYTES: usize = 256;

/// The memory that a node's cells share for this. With none left, no more objects are kept.
#[derive(Clone, Debug, Default)]
pub struct Room(Arc<AtomicUsize>);

/// One cell's. Its clones are the same objects.
#[derive(Clone, Debug, Default)]
pub struct Warm(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    shards: [Mutex<SaltedMap<Key, Object>>; SHARDS],
    room: Room,
}

#[derive(Debug)]
struct Object {
    /// `None` if the store has no such object.
    stored: Option<Stored>,
    /// What is still to be applied to those bytes.
    delta: Option<Delta>,
    laps_unnamed: u8,
}

impl Object {
    fn cost(&self) -> usize {
        OBJECT_BYTES
            + self.stored.as_ref().map_or(0, |it| it.bytes.len())
            + self.delta.as_ref().map_or(0, Delta::len)
    }
}

impl Room {
    pub fn new(bytes: usize) -> Room {
        Room(Arc::new(bytes.into()))
    }

    fn claim(&self, object: &Object) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(object.cost())).is_ok()
    }

    fn release(&self, object: &Object) {
        self.0.fetch_add(object.cost(), Relaxed);
    }
}

impl Warm {
    pub fn new(room: Room) -> Warm {
        Warm(Arc::new(Shared { shards: Default::default(), room }))
    }

    /// What a load would answer now, if the object is kept. It is then kept no longer.
    pub fn take(&self, key: &Key) -> Option<Option<Stored>> {
        let object = self.shard(key).remove(key)?;
        self.0.room.release(&object);
        let (Some(Stored { stamp, bytes }), Some(delta)) = (&object.stored, &object.delta) else {
            return Some(object.stored);
        };
        // If it does not fit, a load will report that.
        Some(Some(Stored { stamp: *stamp, bytes: delta.apply(bytes).ok()?.into() }))
    }

    pub fn has(&self, key: &Key) -> bool {
        self.shard(key).contains_key(key)
    }

    /// A lap has named the object. False if it is not kept yet.
    pub fn renew(&self, key: &Key) -> bool {
        self.shard(key).get_mut(key).map(|it| it.laps_unnamed = 0).is_some()
    }

    /// Begins to keep an object. False if there is no room.
    pub fn keep(&self, key: &Key, stored: Option<Stored>, delta: Option<Delta>) -> bool {
        let object = Object { stored, delta, laps_unnamed: 0 };
        let fits = self.0.room.claim(&object);
        if fits && let Some(old) = self.shard(key).insert(key.clone(), object) {
            self.0.room.release(&old);
        }
        fits
    }

    /// The store has written the object whole, or deleted it.
    pub fn note_replaced(&self, key: &Key, stored: Option<&Stored>) {
        self.change(key, |it| (it.stored, it.delta) = (stored.cloned(), None));
    }

    /// The store has another delta for the version that it last wrote whole.
    pub fn note_patched(&self, key: &Key, patched: &Patched) {
        self.change(key, |it| {
            it.stored.as_mut().expect("only an object that exists is patched").stamp = patched.stamp;
            it.delta = Some(patched.delta.clone());
        });
    }

    pub fn end_lap(&self) {
        self.0.retain(|it| {
            it.laps_unnamed += 1;
            it.laps_unnamed < KEPT_FOR_LAPS
        });
    }

    pub fn clear(&self) {
        self.0.retain(|_| false);
    }

    fn change(&self, key: &Key, change: impl FnOnce(&mut Object)) {
        let mut shard = self.shard(key);
        let Some(object) = shard.get_mut(key) else { return };
        self.0.room.release(object);
        change(object);
        if !self.0.room.claim(object) {
            shard.remove(key);
        }
    }

    fn shard(&self, key: &Key) -> MutexGuard<'_, SaltedMap<Key, Object>> {
        lock(&self.0.shards[key.slot().0 as usize % SHARDS])
    }
}

impl Shared {
    fn retain(&self, stays: impl Fn(&mut Object) -> bool) {
        for shard in &self.shards {
            let mut shard = lock(shard);
            let gone = Vec::from_iter(shard.extract_if(|_, object| !stays(object)));
            let wanted = 2 * shard.len();
            shard.shrink_to(wanted);
            drop(shard);
            gone.iter().for_each(|(_, object)| self.room.release(object));
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.retain(|_| false);
    }
}

/// A panic stops the node, and must not cause another while that happens.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stored(bytes: usize) -> Option<Stored> {
        Some(Stored { stamp: 1, bytes: vec![0; bytes].into() })
    }

    #[test]
    fn cells_share_the_room_and_give_all_of_it_back() {
        let (room, [a, b]) = (Room::new(3000), ["a", "b"].map(Key::from));
        let (first, second) = (Warm::new(room.clone()), Warm::new(room.clone()));
        assert!(first.keep(&a, stored(1000), None) && first.keep(&b, stored(1000), None));
        assert!(!second.keep(&a, stored(1000), None));
        first.note_replaced(&a, stored(2000).as_ref());
        assert_eq!(first.take(&a), None, "it has outgrown the room");
        assert!(second.keep(&a, stored(1000), None));
        assert_eq!([second.take(&a), second.take(&a)], [Some(stored(1000)), None]);
        drop(first);
        assert_eq!(room.0.load(Relaxed), 3000);
    }

    #[test]
    fn an_object_goes_once_the_laps_no_longer_name_it() {
        let (warm, [used, idle]) = (Warm::new(Room::new(3000)), ["used", "idle"].map(Key::from));
        assert!(warm.keep(&used, None, None) && warm.keep(&idle, None, None));
        for _ in 0..KEPT_FOR_LAPS {
            warm.end_lap();
            assert!(warm.renew(&used));
        }
        assert_eq!([warm.take(&used), warm.take(&idle)], [Some(None), None]);
    }
}

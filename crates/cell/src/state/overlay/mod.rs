//! The committed changes that the store does not hold yet.
//!
//! A replica does not apply a delta to the store when it commits. It files it under its key, and the checkpoint merges
//! it into the store later, on another thread. So no task makes a follower read an object. Those that are in use it
//! has in memory, and keeps up to date: see [`Warm`].

mod filing;

use std::sync::Arc;

use bytes::Bytes;
use unzoned_api::Key;
pub(crate) use unzoned_wire::storage::changes::{Change, ChangeRef, Changes};
use unzoned_wire::storage::layer::Layer;

pub use self::filing::Filing;
pub(crate) use self::filing::{STEP_BYTES, Unfiled};
use crate::Time;
use crate::disk::{CheckpointJob, DiskRequest, Encode, Garbage, Stored};
pub use crate::leader::warm::Room;
use crate::leader::warm::Warm;
use crate::planted::{self, Bug};
use crate::state::books::Books;

/// With this much waiting to be filed by another thread, the replica does it itself.
const MAX_UNFILED_BYTES: usize = 8 << 20;
/// The most that one read for warm objects may bring.
const MAX_WARMING_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub(crate) struct Overlay {
    /// What the checkpoint in progress is writing.
    frozen: Option<Arc<Layer>>,
    recent: Filing,
    /// While the store reads objects that are to be kept warm: the layers that its answer may lack, beside the recent one.
    unread: Option<Vec<Arc<Layer>>>,
}

impl Overlay {
    /// Files changes, each with the index of its entry. If they come to `apart_bytes`, it returns that work instead.
    pub fn push(&mut self, changes: &mut Vec<(u64, Unfiled)>, apart_bytes: usize) -> Option<Filing> {
        if (apart_bytes..MAX_UNFILED_BYTES).contains(&self.recent.queue(changes)) {
            return Some(self.recent.clone());
        }
        self.file_all();
        None
    }

    fn file_all(&mut self) {
        self.recent.run();
    }

    #[cfg(test)]
    pub fn file(&mut self, key: Key, index: u64, change: Change) {
        self.push(&mut vec![(index, Unfiled::One(key, change))], usize::MAX);
    }

    /// The last index up to which all is filed, if all up to `pushed` has been pushed. Reads see no more for certain.
    pub fn filed(&self, pushed: u64) -> u64 {
        let unfiled = self.recent.first_unfiled().filter(|_| !planted::is(Bug::EvictBeforeFiling));
        unfiled.map_or(pushed, |index| index - 1)
    }

    /// Visits the keys that have changes. One may come twice.
    pub fn for_each_key(&self, visit: impl FnMut(&Key)) {
        self.frozen
            .as_deref()
            .into_iter()
            .chain([&*self.recent.layer()])
            .flat_map(Layer::keys)
            .for_each(visit);
    }

    /// All that a read of the store, started now, might lack.
    pub fn changes(&self, key: &Key) -> Changes {
        let mut all = Changes::default();
        self.frozen.iter().for_each(|layer| layer.read(key, &mut all));
        self.recent.layer().read(key, &mut all);
        all
    }

    /// The memory that the changes since the last checkpoint began take.
    pub fn recent_bytes(&self) -> usize {
        self.recent.layer_bytes()
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen.is_some()
    }

    /// Starts a checkpoint of everything up to this entry.
    pub fn freeze(&mut self, index: u64, term: u64, digest: u64, books: Books) -> CheckpointJob {
        assert!(!self.is_frozen(), "one checkpoint at a time");
        self.file_all();
        let mut recent = self.recent.layer();
        let fresh = recent.successor();
        let objects = Arc::new(std::mem::replace(&mut *recent, fresh));
        self.recent.note_size(&recent);
        self.unread.iter_mut().for_each(|layers| layers.push(objects.clone()));
        self.frozen = Some(objects.clone());
        CheckpointJob::new(index, term, digest, Box::new(books), objects)
    }

    /// The checkpoint is in the store.
    pub fn thaw(&mut self) -> Garbage {
        Garbage::new(self.frozen.take())
    }

    /// A snapshot replaces everything.
    pub fn clear(&mut self) -> Garbage {
        let old = std::mem::take(self);
        self.set_room(old.recent.warm().room().clone());
        Garbage::new(old)
    }

    pub fn set_room(&mut self, room: Room) {
        *self.recent.warm() = Warm::new(room);
    }

    /// The leader uses these objects. Returns a read of those that are not kept yet. Only one may be under way.
    pub fn name_warm(&mut self, now: Time, mut keys: Vec<Key>) -> Option<DiskRequest> {
        let mut warm = self.recent.warm();
        keys.retain(|key| !warm.renew(now, key));
        let max_bytes = warm.room().left().min(MAX_WARMING_BYTES);
        (!keys.is_empty() && max_bytes > 0).then(|| {
            self.unread = Some(Vec::from_iter(self.frozen.clone()));
            DiskRequest::Warm { keys, max_bytes }
        })
    }

    /// Takes the answer to that read. All up to the entry `pushed` has been pushed.
    pub fn handle_warmed(
        &mut self,
        objects: Vec<(Key, Option<Stored>)>,
        pushed: u64,
        apart_bytes: usize,
    ) -> Option<Filing> {
        let frozen: Arc<[_]> = self.unread.take()?.into();
        let bases =
            objects.into_iter().map(|(key, base)| (pushed + 1, Unfiled::Base(key, base, frozen.clone())));
        self.push(&mut bases.collect(), apart_bytes)
    }

    /// Returns how many objects are still kept.
    pub fn end_lap(&mut self) -> usize {
        let mut warm = self.recent.warm();
        warm.end_lap();
        warm.len()
    }

    /// The warm objects, with all that has been pushed. They are kept no longer.
    ///
    /// A follower files late. So a new leader must call this before it reads anything here.
    pub fn take_warm(&mut self) -> Warm {
        self.file_all();
        self.unread = None;
        let mut warm = self.recent.warm();
        let empty = Warm::new(warm.room().clone());
        std::mem::replace(&mut *warm, empty)
    }
}

impl Encode for Books {
    fn encode(&self) -> Bytes {
        Books::encode(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Delta;

    #[test]
    fn a_read_during_a_checkpoint_sees_the_frozen_changes_too() {
        let (mut overlay, key) = (Overlay::default(), Key::from("x"));
        overlay.file(key.clone(), 1, Change::Put("a".into()));
        overlay.freeze(1, 1, 0, Books::default());
        overlay.file(key.clone(), 2, Change::Patch(Delta::between(b"a", b"ab")));
        assert_eq!(overlay.changes(&key).merge(None).unwrap().unwrap().bytes, "ab");
    }

    #[test]
    fn a_warm_object_misses_no_change_though_checkpoints_pass_while_the_store_reads_it() {
        let (mut overlay, key) = (Overlay::default(), Key::from("x"));
        overlay.set_room(Room::new(1000));
        let grow = |overlay: &mut Overlay, to: usize| {
            let delta = Delta::between(&b"abcde"[..to - 1], &b"abcde"[..to]);
            overlay.file(key.clone(), to as u64, Change::Patch(delta));
        };
        grow(&mut overlay, 2);
        overlay.freeze(2, 1, 0, Books::default());
        assert!(overlay.name_warm(Time(0), vec![key.clone()]).is_some());
        grow(&mut overlay, 3);
        overlay.thaw();
        overlay.freeze(3, 1, 0, Books::default());
        overlay.thaw();
        grow(&mut overlay, 4);
        overlay.handle_warmed(vec![(key.clone(), Some(Stored { stamp: 1, bytes: "a".into() }))], 4, 0);
        grow(&mut overlay, 5);
        assert!(overlay.name_warm(Time(0), vec![key.clone()]).is_none());
        assert_eq!(overlay.take_warm().bytes_of("x"), Some(&b"abcde"[..]));
    }

    #[test]
    fn what_the_store_has_read_before_a_snapshot_is_not_kept() {
        let mut overlay = Overlay::default();
        overlay.set_room(Room::new(1000));
        assert!(overlay.name_warm(Time(0), vec!["x".into()]).is_some());
        overlay.clear();
        overlay.handle_warmed(vec![("x".into(), None)], 0, 0);
        assert_eq!(overlay.take_warm().len(), 0);
        assert!(overlay.name_warm(Time(0), vec!["x".into()]).is_some(), "it still has its room");
    }

    #[test]
    fn a_change_that_is_larger_than_a_page_is_read_back_with_those_around_it() {
        let (mut overlay, key) = (Overlay::default(), Key::from("x"));
        let versions = [vec![1; 10], vec![2; 200_000], vec![2; 200_001]];
        overlay.file(key.clone(), 1, Change::Put(versions[0].clone().into()));
        for (index, pair) in (2..).zip(versions.windows(2)) {
            overlay.file(key.clone(), index, Change::Patch(Delta::between(&pair[0], &pair[1])));
        }
        assert_eq!(overlay.changes(&key).merge(None).unwrap().unwrap().bytes, versions[2]);
    }
}

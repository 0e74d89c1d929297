//! The committed changes that the store does not hold yet.
//!
//! A replica does not apply a delta when it commits. It files it under its key, and the checkpoint merges
//! it into the store later, on another thread. So no task makes a follower read an object.

mod filing;

use std::sync::Arc;

use bytes::Bytes;
use unzoned_api::Key;
pub(crate) use unzoned_wire::storage::changes::{Change, ChangeRef, Changes};
use unzoned_wire::storage::layer::Layer;

pub use self::filing::Filing;
pub(crate) use self::filing::{STEP_BYTES, Unfiled};
use crate::disk::{CheckpointJob, Encode, Garbage};
use crate::planted::{self, Bug};
use crate::state::books::Books;

/// With this much waiting to be filed by another thread, the replica does it itself.
const MAX_UNFILED_BYTES: usize = 8 << 20;

#[derive(Debug, Default)]
pub(crate) struct Overlay {
    /// What the checkpoint in progress is writing.
    frozen: Option<Arc<Layer>>,
    recent: Filing,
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
        self.frozen = Some(objects.clone());
        CheckpointJob::new(index, term, digest, Box::new(books), objects)
    }

    /// The checkpoint is in the store.
    pub fn thaw(&mut self) -> Garbage {
        Garbage::new(self.frozen.take())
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

//! The committed changes that the store does not hold yet.
//!
//! A replica does not apply a delta to the store when it commits. It files it under its key, and the checkpoint merges
//! it into the store later, on another thread. So no task makes a follower read an object.

use std::sync::Arc;

use parking_lot::Mutex;
use unzoned_api::Key;
pub(crate) use unzoned_wire::storage::changes::{Change, ChangeRef, Changes};
pub(crate) use unzoned_wire::storage::layer::Layer;

use crate::disk::Garbage;

#[derive(Debug, Default)]
pub(crate) struct Overlay {
    /// What the checkpoint in progress is writing.
    frozen: Option<Arc<Layer>>,
    recent: Arc<Mutex<Layer>>,
}

impl Overlay {
    /// Where new changes are filed, on any thread.
    pub fn recent(&self) -> &Arc<Mutex<Layer>> {
        &self.recent
    }

    pub fn frozen(&self) -> Option<&Arc<Layer>> {
        self.frozen.as_ref()
    }

    #[cfg(test)]
    pub fn file(&mut self, key: Key, index: u64, change: Change) {
        let mut layer = self.recent.lock();
        layer.push(key, index, (&change).into());
        layer.link();
    }

    /// Visits the keys that have changes. One may come twice.
    pub fn for_each_key(&self, visit: impl FnMut(&Key)) {
        self.frozen
            .as_deref()
            .into_iter()
            .chain([&*self.recent.lock()])
            .flat_map(Layer::keys)
            .for_each(visit);
    }

    /// All that a read of the store, started now, might lack.
    pub fn changes(&self, key: &Key) -> Changes {
        let mut all = Changes::default();
        self.frozen.iter().for_each(|layer| layer.read(key, &mut all));
        self.recent.lock().read(key, &mut all);
        all
    }

    pub fn is_frozen(&self) -> bool {
        self.frozen.is_some()
    }

    /// Sets all that has been filed aside for a checkpoint.
    pub fn freeze(&mut self) -> Arc<Layer> {
        assert!(!self.is_frozen(), "one checkpoint at a time");
        let mut recent = self.recent.lock();
        let fresh = recent.successor();
        self.frozen.insert(Arc::new(std::mem::replace(&mut *recent, fresh))).clone()
    }

    /// The checkpoint is in the store.
    pub fn thaw(&mut self) -> Garbage {
        Garbage::new(self.frozen.take())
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
        overlay.freeze();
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

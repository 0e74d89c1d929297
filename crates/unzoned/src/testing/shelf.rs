//! The objects and alarms of a world in memory, and the [`Host`] through which one attempt sees them.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_api::host::{Access, Effects, Host, Missing, Value};
use unzoned_api::{Key, Slot};

#[derive(Clone, Default)]
pub(super) struct Shelf {
    pub objects: BTreeMap<Key, Value>,
    /// By the time that they are due, and then by lot.
    pub alarms: BTreeSet<(u64, u64, Key)>,
    pub minted: u64,
}

impl Shelf {
    pub fn write(&mut self, key: Key, value: Option<Value>) {
        match value {
            Some(value) => self.objects.insert(key, value),
            None => self.objects.remove(&key),
        };
    }
}

/// Where an attempt finds its objects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scene {
    /// In the cell that last wrote them, which still has their Rust values.
    Cached,
    /// In another cell, or under a new leader, which has only their bytes.
    Stored,
    /// All but the first few are elsewhere, so the attempt is abandoned.
    MissingAfter(usize),
}

pub(super) struct Attempt<'a> {
    shelf: &'a Shelf,
    scene: Scene,
    pub asked: usize,
    pub minted: u64,
    writable: BTreeSet<Key>,
}

impl Attempt<'_> {
    pub fn new(shelf: &Shelf, scene: Scene) -> Attempt<'_> {
        Attempt { shelf, scene, asked: 0, minted: shelf.minted, writable: BTreeSet::new() }
    }

    /// A cell asserts the same.
    pub fn check_writes(&self, effects: &Effects) {
        for (key, _) in &effects.writes {
            assert!(self.writable.contains(key), "{key} was written without being asked for");
        }
    }
}

impl Host for Attempt<'_> {
    fn get(&mut self, key: &Key, access: Access) -> Result<Option<Value>, Missing> {
        self.asked += 1;
        self.writable.extend((access == Access::Write).then(|| key.clone()));
        let value = self.shelf.objects.get(key);
        match self.scene {
            Scene::MissingAfter(found) if self.asked > found => Err(Missing),
            Scene::Cached => Ok(value.cloned()),
            Scene::Stored | Scene::MissingAfter(_) => {
                Ok(value.map(|value| Value::new(value.bytes().clone())))
            }
        }
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.minted += 1;
        let key = Key::minted(kind, Slot(0), self.minted);
        self.writable.insert(key.clone());
        key
    }
}

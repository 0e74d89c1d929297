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

    /// In order.
    pub fn keys_of(&self, kind: &str) -> impl Iterator<Item = &Key> {
        let later = self.objects.range(Key::from(kind)..).map(|(key, _)| key);
        later.take_while(move |key| key.as_str().starts_with(kind)).filter(move |key| key.kind() == kind)
    }
}

/// Where an attempt finds its objects.
#[derive(Clone, Copy)]
pub(super) enum Scene<'a> {
    /// In the cell that last wrote them, which still has their Rust values.
    Cached,
    /// In another cell, or under a new leader, which has only their bytes.
    Stored,
    /// These have been fetched, as bytes. To touch any other abandons the attempt, and so does writing one
    /// that was fetched only to be read.
    Elsewhere { fetched: &'a BTreeMap<Key, Access> },
}

pub(super) struct Attempt<'a> {
    shelf: &'a Shelf,
    scene: Scene<'a>,
    /// What it asked for in vain.
    pub missed: Vec<(Key, Access)>,
    pub minted: u64,
    pub id: Option<Key>,
    writable: BTreeSet<Key>,
}

impl<'a> Attempt<'a> {
    pub fn new(shelf: &'a Shelf, scene: Scene<'a>) -> Attempt<'a> {
        Attempt {
            shelf,
            scene,
            missed: Vec::new(),
            minted: shelf.minted,
            id: None,
            writable: BTreeSet::new(),
        }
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
        self.writable.extend((access == Access::Write).then(|| key.clone()));
        let value = self.shelf.objects.get(key);
        match self.scene {
            Scene::Elsewhere { fetched } if fetched.get(key).is_none_or(|&granted| granted < access) => {
                self.missed.push((key.clone(), access));
                Err(Missing)
            }
            Scene::Cached => Ok(value.cloned()),
            Scene::Stored | Scene::Elsewhere { .. } => {
                Ok(value.map(|value| Value::new(value.bytes().clone())))
            }
        }
    }

    fn account_in(&self, session: &Value) -> Option<String> {
        String::from_utf8(session.bytes().to_vec()).ok()
    }

    fn task_id(&self) -> Option<Key> {
        self.id.clone()
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.minted += 1;
        let key = Key::minted(kind, Slot(0), self.minted);
        self.writable.insert(key.clone());
        key
    }
}

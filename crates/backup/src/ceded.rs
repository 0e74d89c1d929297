//! What a cell leaves out of a salvage because another cell has it too. Only one that has lost commits has any.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ceded {
    pub keys: BTreeSet<Key>,
    /// It has forgotten that it gave these away. Their new home knows of every object that they had, and may have deleted some.
    pub slots: Vec<Range<u32>>,
    /// Keys of those slots that no other cell has, as when they had yet to move.
    pub spared: BTreeSet<Key>,
}

impl Ceded {
    pub fn has(&self, key: &Key) -> bool {
        self.keys.contains(key) || self.has_slot_of(key) && !self.spared.contains(key)
    }

    pub fn has_slot_of(&self, key: &Key) -> bool {
        self.slots.iter().any(|slots| slots.contains(&key.slot().0))
    }
}

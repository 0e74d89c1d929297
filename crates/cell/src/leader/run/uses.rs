//! The objects that a lane's runs have used, and what they have written. Other lanes read this once the lane has had its turn.

use unzoned_api::Key;
use unzoned_api::host::{Access, Value};

use crate::leader::objects::Place;

/// Each run has a stretch, which begins with its session or timer. All that the run does to an object is in its first use there.
pub(crate) type Uses = Vec<Use>;

pub(crate) struct Use {
    pub key: Key,
    /// `None` for a copy, for an object that is missing, and for a name that was minted in this batch.
    pub place: Option<Place>,
    /// The most that has been asked for.
    pub access: Access,
    /// `Some(None)` deletes the object, unless a later write has replaced this one. Once that is in the cache, this may be the
    /// old value, for the lane's next thread to free.
    pub written: Option<Option<Value>>,
    /// About the size of what is written.
    pub bytes: u32,
    /// No earlier run of the batch has written the object.
    pub is_first: bool,
}

impl Use {
    #[inline]
    pub fn of(key: &Key, place: Option<Place>, access: Access) -> Use {
        Use { key: key.clone(), place, access, written: None, bytes: 0, is_first: false }
    }

    #[inline]
    pub fn writes(&self) -> bool {
        self.written.is_some()
    }
}

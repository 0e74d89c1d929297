//! A map, a sorted map and a queue that span many objects.
//!
//! A `BTreeMap` in an object is cloned and encoded whole by every change, and every task that changes it
//! needs that one object. These spread their entries over small objects, so they can hold millions, and tasks
//! that use different entries seldom meet. They are made of ordinary objects, and keep the same promises.
//!
//! Each type is only a handle, like a [`Ref`](crate::Ref). Get one by name, or make one and store it in an
//! object. `docs/game/collections.md` specifies every case.

mod handle;
pub(crate) mod hashed;
mod key_set;
mod key_type;
mod keys;
mod map;
mod node;
mod page;
mod queue;
mod ranked_map;
mod sampler;
mod scan;
mod sorted_map;
mod tree;

use serde::Deserialize;

pub use self::handle::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
pub(crate) use self::key_set::KeySet;
pub use self::keys::{MapKey, SortedKey};
pub use self::map::Map;
pub use self::page::{MAX_PAGE_ENTRIES, Page};
pub use self::queue::Queue;
pub use self::ranked_map::RankedMap;
pub use self::sorted_map::{Range, SortedMap};
use crate::schema::Stored;

/// The key of the collection or the index that this object is a part of, unless it has that one's name itself.
#[doc(hidden)]
pub fn collection_of(key: &crate::Key, value: &crate::host::Value) -> Option<crate::Key> {
    #[derive(Deserialize)]
    struct Part {
        of: Option<crate::Key>,
    }

    let bytes = [node::KIND, queue::SEGMENT_KIND].contains(&key.kind()).then(|| value.bytes())?;
    rmp_serde::from_slice::<Part>(Stored::of(bytes).body).ok()?.of
}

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
mod map;
mod node;
mod plain_order;
mod queue;
mod ranked_map;
mod sampler;
mod scan;
mod sorted_map;
mod tree;
mod updating;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub(crate) use self::handle::given_name;
pub(crate) use self::key_set::KeySet;
pub use self::map::Map;
pub use self::queue::Queue;
pub use self::ranked_map::RankedMap;
pub use self::sorted_map::{Range, SortedMap};
pub(crate) use self::updating::Updating;
use crate::{Result, encoding};

/// The largest key, encoded.
pub const MAX_KEY_BYTES: usize = 512;
/// The largest value, encoded.
pub const MAX_VALUE_BYTES: usize = 64 << 10;
/// The most entries on one [`Page`].
pub const MAX_PAGE_ENTRIES: usize = 1000;

/// Some entries of a map, in order. It is fit to be a reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Page_of_{K}_and_{V}")]
pub struct Page<K, V> {
    /// As many as were asked for, unless there are no more or the values are large. A page does not end on a key
    /// that is `None`, unless it is the last: it has one entry fewer then, or two where one was asked for.
    pub entries: Vec<(K, V)>,
    /// What to pass as `after` for the next page, which may turn out to be empty. `None` on the last page.
    pub next: Option<K>,
}

impl<K: Serialize, V> Page<K, V> {
    /// What `scan` gives, unless that ends on a key of `None`. Once encoded, such a cursor would be taken for no cursor.
    fn read(
        after: Option<&K>,
        limit: usize,
        scan: impl Fn(Option<&K>, usize) -> Result<Self>,
    ) -> Result<Self> {
        let mut page = scan(after, limit)?;
        if !page.next.as_ref().is_some_and(encoding::is_nil) {
            return Ok(page);
        } else if page.entries.len() > 1 {
            return scan(after, page.entries.len() - 1);
        }
        let Page { entries, next } = scan(page.next.as_ref(), 1)?;
        page.entries.extend(entries);
        Ok(Page { next, ..page })
    }
}

/// The key of the collection or the index that this object is a part of, unless it has that one's name itself.
#[doc(hidden)]
pub fn collection_of(key: &crate::Key, value: &crate::host::Value) -> Option<crate::Key> {
    #[derive(Deserialize)]
    struct Part {
        of: Option<crate::Key>,
    }

    let bytes = [node::KIND, queue::SEGMENT_KIND].contains(&key.kind()).then(|| value.bytes())?;
    rmp_serde::from_slice::<Part>(crate::host::Stored::of(bytes).body).ok()?.of
}

/// A text that the Rust type takes, if it is a collection.
pub(crate) fn sample_handle(rust: &str) -> Option<String> {
    let kind = match crate::shape::bare_name(rust.strip_prefix(module_path!())?) {
        "Map" => map::KIND,
        "Queue" => queue::KIND,
        "SortedMap" | "RankedMap" => sorted_map::KIND,
        _ => return None,
    };
    Some(format!("{kind}/1"))
}

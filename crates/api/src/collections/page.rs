//! What a map gives of its entries at a time.

use crate::{Result, encoding};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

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
    pub(super) fn read(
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

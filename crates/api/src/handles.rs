//! How collections are named, as far as the parts below them need to know.

use crate::Key;
use crate::shape::bare_name;

pub(crate) const MAP_KIND: &str = "@map";
pub(crate) const QUEUE_KIND: &str = "@queue";
pub(crate) const SORTED_KIND: &str = "@sorted";

/// The name as it was given, without the second `~` that a collection gets if its name starts with one.
pub(crate) fn given_name(key: &Key) -> &str {
    let name = key.name();
    if key.kind().starts_with('@') && name.starts_with("~~") { &name[1..] } else { name }
}

/// A text that the Rust type takes, if it is a collection.
pub(crate) fn sample_handle(rust: &str) -> Option<String> {
    let kind = match bare_name(rust.strip_prefix(concat!(env!("CARGO_CRATE_NAME"), "::collections"))?) {
        "Map" => MAP_KIND,
        "Queue" => QUEUE_KIND,
        "SortedMap" | "RankedMap" => SORTED_KIND,
        _ => return None,
    };
    Some(format!("{kind}/1"))
}

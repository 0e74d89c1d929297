//! Sees at a glance that a type has lost nothing, in the usual cases. To compare a large object name by name takes so long
//! that the task would be a runaway.

use rmpv::ValueRef as Value;

use super::excerpt::MAX_KEPT_ITEMS;
use super::noted::{chain, digest, parse};

/// Whether the two differ only by added fields, or only in order, as a `HashMap` does each time it is read.
pub(super) fn is_all_kept(stored: &[u8], understood: &[u8]) -> bool {
    if stored.len() > understood.len() || stored == understood {
        return stored == understood;
    }
    let (Ok(one), Ok(other)) = (parse(stored), parse(understood)) else { return false };
    if stored.len() < understood.len() { is_within(&one, &other) } else { digests(&one) == digests(&other) }
}

/// Whether all that is stored is still in its place.
fn is_within(stored: &Value, understood: &Value) -> bool {
    match (stored, understood) {
        (Value::Array(stored), Value::Array(read)) => {
            stored.len() == read.len()
                && stored.iter().zip(read).all(|(stored, read)| is_within(stored, read))
        }
        (Value::Map(stored), Value::Map(read)) => {
            let mut read = read.iter();
            stored
                .iter()
                .all(|(key, value)| read.find(|it| it.0 == *key).is_some_and(|it| is_within(value, &it.1)))
        }
        _ => stored == understood,
    }
}

/// One of the contents in any order, and one of the names alone. For that, a list that is short enough to be a tuple
/// keeps its order: a field that one part has lost and another has gained would look like two items that have changed places.
fn digests(value: &Value) -> (u64, u64) {
    let add =
        |sums: (u64, u64), (contents, names)| (sums.0.wrapping_add(contents), sums.1.wrapping_add(names));
    match value {
        Value::Array(items) => {
            let place = |at| if items.len() <= MAX_KEPT_ITEMS { at } else { 0 };
            let item = |(at, (contents, names))| {
                (chain(1, contents), if names == 0 { 0 } else { chain(place(at), names) })
            };
            (0..).zip(items.iter().map(digests)).map(item).fold((1, 0), add)
        }
        Value::Map(entries) => {
            let entry = |(key, value): &(Value, Value)| {
                let ((key, key_names), (contents, names)) = (digests(key), digests(value));
                (chain(key, contents), chain(chain(key, key_names), names))
            };
            entries.iter().map(entry).fold((2, 0), add)
        }
        plain => (digest(plain), 0),
    }
}

//! Sees at a glance that a type has lost nothing, in the usual cases. To compare a large object name by name takes so long
//! that the task would be a runaway.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::ValueRef as Value;

use super::noted::{Written, chain, digest, items_of, parse};

/// Whether the two differ only by added fields, or only in order, as a `HashMap` does each time it is read.
/// `noted` gives what is `understood` with the writer's notes.
pub(super) fn is_all_kept(stored: &[u8], understood: &[u8], noted: &dyn Fn() -> Option<Vec<u8>>) -> bool {
    if stored.len() > understood.len() || stored == understood {
        return stored == understood;
    }
    let (Ok(one), Ok(other)) = (parse(stored), parse(understood)) else { return false };
    if stored.len() < understood.len() {
        return is_within(&one, &other);
    }
    let [had, has] = [&one, &other].map(|value| digests(value, 0, &|_| true));
    if had.0 != has.0 || had.1 == has.1 {
        return had == has;
    }
    // Items with different names have changed places, which only those of a collection can.
    let (noted, mut tuples) = (noted(), BTreeSet::new());
    let Some(Ok(noted)) = noted.as_deref().map(parse) else { return false };
    list_tuples(&noted, 0, &mut tuples);
    let is_tuple = |way| tuples.contains(&way);
    digests(&one, 0, &is_tuple) == digests(&other, 0, &is_tuple)
}

/// Whether all that is stored is still in its place. In a map, that is under its key.
fn is_within(stored: &Value, understood: &Value) -> bool {
    match (stored, understood) {
        (Value::Array(stored), Value::Array(read)) => {
            stored.len() == read.len()
                && stored.iter().zip(read).all(|(stored, read)| is_within(stored, read))
        }
        (Value::Map(stored), Value::Map(read)) => {
            let (mut rest, mut passed) = (read.iter(), BTreeMap::new());
            stored.iter().all(|(key, value)| {
                let earlier = if passed.is_empty() { None } else { passed.remove(&digest(key)) };
                let partner = earlier.or_else(|| {
                    rest.find(|it| {
                        passed.extend((it.0 != *key).then(|| (digest(&it.0), *it)));
                        it.0 == *key
                    })
                });
                partner.is_some_and(|it| it.0 == *key && is_within(value, &it.1))
            })
        }
        _ => stored == understood,
    }
}

/// A way stands for the keys that lead to a part.
fn list_tuples(noted: &Value, way: u64, tuples: &mut BTreeSet<u64>) {
    match noted {
        Value::Array(items) => {
            let (items, is_collection) = items_of(items);
            tuples.extend((!is_collection).then_some(way));
            items.iter().for_each(|item| list_tuples(item, chain(way, 0), tuples));
        }
        Value::Map(entries) => {
            for (key, value) in Written::of(entries).fields {
                [key, value].into_iter().for_each(|part| list_tuples(part, chain(way, digest(key)), tuples));
            }
        }
        _ => {}
    }
}

/// One of the contents in any order, and one of the names alone. For that, a tuple keeps its order: a field that
/// one part has lost and another has gained would look like two items that have changed places.
fn digests(value: &Value, way: u64, is_tuple: &dyn Fn(u64) -> bool) -> (u64, u64) {
    let add =
        |sums: (u64, u64), (contents, names)| (sums.0.wrapping_add(contents), sums.1.wrapping_add(names));
    match value {
        Value::Array(items) => {
            let (stride, way) = (u64::from(is_tuple(way)), chain(way, 0));
            let item = |(at, item)| {
                let (contents, names) = digests(item, way, is_tuple);
                (chain(1, contents), if names == 0 { 0 } else { chain(at * stride, names) })
            };
            (0u64..).zip(items).map(item).fold((1, 0), add)
        }
        Value::Map(entries) => {
            let entry = |(key, value): &(Value, Value)| {
                let way = chain(way, digest(key));
                let [(key, key_names), (contents, names)] = [key, value].map(|it| digests(it, way, is_tuple));
                (chain(key, contents), chain(chain(key, key_names), names))
            };
            entries.iter().map(entry).fold((2, 0), add)
        }
        plain => (digest(plain), 0),
    }
}

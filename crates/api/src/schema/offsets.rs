//! Finds a field that a type has dropped in one place, though a count of names misses that, because a field of that name
//! was filled in at another.
//!
//! Places alone cannot show it, since a set may come back in another order. So a map is known by the *way* that leads to it,
//! through keys and tuples, and by the plain values in it and above it that the type has left alone, such as a tag.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::writer::NOTE;

/// The digests of the ways that lead to tuples. Unlike a list's items, theirs keep their places.
pub(super) struct Tuples(BTreeSet<u64>);

impl Tuples {
    /// Of a whole value with [the writer's notes](super::writer).
    pub fn of(noted: &Value) -> Tuples {
        let mut tuples = Tuples(BTreeSet::new());
        tuples.add(noted, 0);
        tuples
    }

    fn add(&mut self, noted: &Value, way: u64) {
        match noted {
            Value::Array(items) => {
                self.0.extend((items.last().and_then(Value::as_str) != Some(NOTE)).then_some(way));
                (0..).zip(items).for_each(|(at, item)| self.add(item, join((way, self.turn(way, at)))));
            }
            Value::Map(entries) => {
                for (key, value) in entries.iter().filter(|(key, _)| key.as_str() != Some(NOTE)) {
                    [key, value].into_iter().for_each(|part| self.add(part, join((way, turn(key)))));
                }
            }
            _ => {}
        }
    }

    fn turn(&self, way: u64, at: u64) -> u64 {
        if self.0.contains(&way) { at } else { 0 }
    }
}

/// What a key adds to the way. One that has parts may have been given more.
fn turn(key: &Value) -> u64 {
    if is_plain(key) { digest(key, &mut drop) } else { 0 }
}

/// In a `field` of the outermost struct, or else in the whole value.
pub(super) fn offset_loss<'a>(
    field: Option<&Value>,
    [stored, understood]: [&'a Value; 2],
    tuples: &Tuples,
) -> Option<&'a str> {
    let mut entries = Entries::default();
    entries.count(stored, 1);
    entries.count(understood, -1);
    entries.0.retain(|_, surplus| *surplus != 0);
    let mut names = Names { entries: &entries, tuples, surplus: BTreeMap::new() };
    let way = field.map_or(0, |field| join((0, turn(field))));
    names.count(stored, (way, 0), 1);
    names.count(understood, (way, 0), -1);
    let lost = names.surplus.into_iter().find(|&(_, surplus)| surplus > 0).map(|((name, _), _)| name);
    lost.or_else(|| entries.dropped_in_place(stored, understood))
}

struct Names<'a, 'b> {
    entries: &'b Entries,
    tuples: &'b Tuples,
    /// For each name in each kind of map: how many more times it is stored than understood.
    surplus: BTreeMap<(&'a str, u64), i64>,
}

impl<'a> Names<'a, '_> {
    /// `above` stands for the plain values along the `way`.
    fn count(&mut self, value: &'a Value, (way, above): (u64, u64), step: i64) {
        match value {
            Value::Array(items) => {
                for (at, item) in (0..).zip(items) {
                    self.count(item, (join((way, self.tuples.turn(way, at))), above), step);
                }
            }
            Value::Map(entries) => {
                let kept = entries.iter().filter(|it| self.entries.is_left_alone(it));
                let map = join((
                    way,
                    kept.map(|it| join(digest_entry(it, &mut drop))).fold(above, u64::wrapping_add),
                ));
                for (key, value) in entries {
                    if let Some(name) = key.as_str() {
                        *self.surplus.entry((name, map)).or_default() += step;
                    }
                    [key, value]
                        .into_iter()
                        .for_each(|part| self.count(part, (join((way, turn(key))), map), step));
                }
            }
            _ => {}
        }
    }
}

/// By the digests of a key and its value: how many more times that entry is stored than understood, unless it is none.
#[derive(Default)]
struct Entries(BTreeMap<(u64, u64), i64>);

impl Entries {
    fn count(&mut self, value: &Value, step: i64) {
        digest(value, &mut |entry| *self.0.entry(entry).or_default() += step);
    }

    fn surplus(&self, entry: &(Value, Value)) -> i64 {
        self.0.get(&digest_entry(entry, &mut drop)).copied().unwrap_or(0)
    }

    /// If numbers are converted, one may well turn into another. So none of their name is relied on.
    fn is_left_alone(&self, entry @ (key, value): &(Value, Value)) -> bool {
        if !is_plain(key) || !is_plain(value) {
            return false;
        }
        let key = digest(key, &mut drop);
        if value.is_str() {
            self.surplus(entry) == 0
        } else {
            self.0.range((key, 0)..=(key, u64::MAX)).next().is_none()
        }
    }

    /// For maps that are alike in all else. In a set that is only in another order, a place has other names too. But
    /// their values have all turned up elsewhere.
    fn dropped_in_place<'a>(&self, stored: &'a Value, understood: &'a Value) -> Option<&'a str> {
        match (stored, understood) {
            (Value::Array(stored), Value::Array(read)) => {
                stored.iter().zip(read).find_map(|(stored, read)| self.dropped_in_place(stored, read))
            }
            (Value::Map(stored), Value::Map(read)) => {
                let had = BTreeSet::from_iter(stored.iter().map(|(key, _)| spelling(key)));
                let read = BTreeMap::from_iter(read.iter().map(|(key, it)| (spelling(key), it)));
                let has_gained_none = read.keys().all(|key| had.contains(key));
                stored.iter().find_map(|entry @ (key, value)| match read.get(&spelling(key)) {
                    Some(read) => self.dropped_in_place(value, read),
                    None => key.as_str().filter(|_| has_gained_none && self.surplus(entry) > 0),
                })
            }
            _ => None,
        }
    }
}

fn is_plain(value: &Value) -> bool {
    !matches!(value, Value::Array(_) | Value::Map(_))
}

/// Any key, in a form that can be ordered.
fn spelling(key: &Value) -> Result<&str, u64> {
    key.as_str().ok_or_else(|| digest(key, &mut drop))
}

/// Leaves out the order of lists and maps. `note` is given those of every entry within.
fn digest(value: &Value, note: &mut impl FnMut((u64, u64))) -> u64 {
    match value {
        Value::Array(items) => join((1, items.iter().map(|it| digest(it, note)).fold(0, u64::wrapping_add))),
        Value::Map(entries) => {
            join((2, entries.iter().map(|it| join(digest_entry(it, note))).fold(0, u64::wrapping_add)))
        }
        plain => {
            let mut bytes = Vec::new();
            rmpv::encode::write_value(&mut bytes, plain).expect("a vector takes any write");
            xxh3_64(&bytes)
        }
    }
}

fn digest_entry((key, value): &(Value, Value), note: &mut impl FnMut((u64, u64))) -> (u64, u64) {
    let entry = (digest(key, note), digest(value, note));
    note(entry);
    entry
}

fn join((first, second): (u64, u64)) -> u64 {
    xxh3_64_with_seed(&second.to_le_bytes(), first)
}

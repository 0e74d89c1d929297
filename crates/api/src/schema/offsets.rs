//! Finds a field that a type has dropped in one place, though a count of names misses that, because a field of that name
//! was filled in at another.
//!
//! Places alone cannot show it, since a set may come back in another order. So a map is known by the *way* that leads to it,
//! through keys and tuples, and by the *likeness* of each item of a collection that it is in: all the names and plain
//! values in that item which the type has left alone.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::sifting::Sieve;
use super::unknown::Balance;
use super::writer::NOTE;

/// Stands for a key, where a plain value is an item of a list.
const ITEM: u64 = 0;

/// Unlike a collection's items, those of a tuple keep their places.
#[derive(Default)]
pub(super) struct Tuples {
    /// The digests of the ways that lead to tuples, and to no collection.
    ways: BTreeSet<u64>,
    /// Whether some way leads to both, as two variants of an enum may.
    has_mixed_way: bool,
}

impl Tuples {
    /// Of a whole value with [the writer's notes](super::writer).
    pub fn of(noted: &Value) -> Tuples {
        let mut tuples = Tuples::default();
        tuples.add(&[noted], 0);
        tuples
    }

    /// Takes all the parts that one way leads to.
    fn add(&mut self, noted: &[&Value], way: u64) {
        let has = |kind| noted.iter().any(|it| it.is_array() && is_collection(it) == kind);
        let (has_tuples, has_collections) = (has(false), has(true));
        self.ways.extend((has_tuples && !has_collections).then_some(way));
        self.has_mixed_way |= has_tuples && has_collections;
        let mut further = BTreeMap::<u64, Vec<&Value>>::new();
        for part in noted {
            let items = (0..).zip(part.as_array().into_iter().flatten());
            let entries = part.as_map().into_iter().flatten().filter(|(key, _)| key.as_str() != Some(NOTE));
            let items = items.map(|(at, item)| (self.turn(way, at), item));
            let entries = entries.flat_map(|(key, value)| [key, value].map(|part| (turn(key), part)));
            for (turn, part) in items.chain(entries).filter(|(_, part)| !is_plain(part)) {
                further.entry(turn).or_default().push(part);
            }
        }
        further.into_iter().for_each(|(turn, parts)| self.add(&parts, join((way, turn))));
    }

    fn turn(&self, way: u64, at: u64) -> u64 {
        if self.ways.contains(&way) { at } else { 0 }
    }
}

/// Whether the writer has noted that this list or map is no tuple or struct.
pub(super) fn is_collection(noted: &Value) -> bool {
    match noted {
        Value::Array(items) => items.last().and_then(Value::as_str) == Some(NOTE),
        Value::Map(entries) => entries.last().is_some_and(|it| it.0.as_str() == Some(NOTE) && it.1.is_nil()),
        _ => false,
    }
}

/// What a key adds to the way. One that has parts may have been given more.
pub(super) fn turn(key: &Value) -> u64 {
    if is_plain(key) { digest(key, &mut drop) } else { 0 }
}

/// In a `field` of the outermost struct, or else in the whole value.
pub(super) fn offset_loss<'a, 's: 'a>(
    field: Option<&Value>,
    [stored, understood]: [&'a Value; 2],
    balance: &Balance<'_>,
    tuples: &Tuples,
    sieve: &Sieve<'s>,
) -> Option<&'a str> {
    let mut entries = Entries::default();
    entries.count(stored, 1);
    entries.count(understood, -1);
    entries.0.retain(|_, surplus| *surplus != 0);
    let way = field.map_or(0, |field| join((0, turn(field))));
    let [had, has] = [stored, understood].map(|value| {
        let mut names = Names { entries: &entries, balance, tuples, found: Vec::new() };
        names.list(value, way, ITEM);
        names.found.sort_unstable_by_key(|name| name.place);
        names.found
    });
    let mut has = has.iter().map(|name| name.place).peekable();
    let lost = had.iter().filter(|name| {
        while has.next_if(|place| *place < name.place).is_some() {}
        has.next_if_eq(&name.place).is_none()
    });
    // An item that has lost one name is unlike itself, so its other names seem lost too.
    let likeliest =
        lost.max_by_key(|it| (is_plain(&it.entry.1), is_plain(&it.entry.1) && entries.surplus(it.entry) > 0));
    likeliest.and_then(|name| name.entry.0.as_str()).or_else(|| {
        let is_in_doubt = tuples.has_mixed_way
            || entries.has_converted(stored, ITEM)
            || entries.dropped_in_place(stored, understood).is_some();
        is_in_doubt.then(|| sieve.loss(field))?
    })
}

struct Names<'a, 'b> {
    entries: &'b Entries,
    balance: &'b Balance<'b>,
    tuples: &'b Tuples,
    found: Vec<Name<'a>>,
}

struct Name<'a> {
    entry: &'a (Value, Value),
    /// Stands for the way to it, and for the likeness of each item that it is in.
    place: u64,
}

impl<'a> Names<'a, '_> {
    /// Lists the names in the `value` of a `key`. Gives its likeness, or zero if nothing in it has been left alone.
    fn list(&mut self, value: &'a Value, way: u64, key: u64) -> u64 {
        let mut sum = 0u64;
        match value {
            Value::Array(items) => {
                for (at, item) in (0..).zip(items) {
                    let (first, turn) = (self.found.len(), self.tuples.turn(way, at));
                    let likeness = self.list(item, join((way, turn)), ITEM);
                    sum = sum.wrapping_add(self.end_item(first, (turn, likeness)));
                }
            }
            Value::Map(entries) => {
                for entry @ (key, value) in entries {
                    let (first, turn) = (self.found.len(), turn(key));
                    let way = join((way, turn));
                    let likeness = self.list(value, way, turn);
                    if !is_plain(key) {
                        let likeness = likeness.wrapping_add(self.list(key, way, turn));
                        sum = sum.wrapping_add(self.end_item(first, (turn, likeness)));
                    } else if key.as_str().is_none_or(|name| self.balance.is_even(name)) {
                        sum = sum.wrapping_add(join((turn, likeness)));
                    }
                    self.found.extend(key.is_str().then_some(Name { entry, place: way }));
                }
            }
            plain => return self.entries.if_left_alone(key, plain).unwrap_or(0),
        }
        sum
    }

    /// Marks the names from the `first` on as this item's. Gives what it adds to the likeness of the part around it.
    fn end_item(&mut self, first: usize, item @ (_, likeness): (u64, u64)) -> u64 {
        self.found[first..].iter_mut().for_each(|name| name.place = join((name.place, likeness)));
        if likeness == 0 { 0 } else { join(item) }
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

    /// The digest of a plain value. If numbers are converted, one may well turn into another. So none of their key is relied on.
    fn if_left_alone(&self, key: u64, plain: &Value) -> Option<u64> {
        let value = digest(plain, &mut drop);
        let rivals = if plain.is_str() { (key, value)..=(key, value) } else { (key, 0)..=(key, u64::MAX) };
        self.0.range(rivals).next().is_none().then_some(value)
    }

    /// Whether some plain value in the `stored` value of a `key` has not come back.
    fn has_converted(&self, stored: &Value, key: u64) -> bool {
        match stored {
            Value::Array(items) => items.iter().any(|item| self.has_converted(item, ITEM)),
            Value::Map(entries) => entries.iter().any(|(key, it)| {
                self.has_converted(it, turn(key)) || !is_plain(key) && self.has_converted(key, ITEM)
            }),
            plain => self.0.get(&(key, digest(plain, &mut drop))).is_some_and(|surplus| *surplus > 0),
        }
    }

    /// For maps that are alike in all else. In a set that is only in another order, a place has other names too. But
    /// their values have all turned up elsewhere, unless something in them was converted or filled in.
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

pub(super) fn is_plain(value: &Value) -> bool {
    !matches!(value, Value::Array(_) | Value::Map(_))
}

/// Any key, in a form that can be ordered.
fn spelling(key: &Value) -> Result<&str, u64> {
    key.as_str().ok_or_else(|| digest(key, &mut drop))
}

/// Leaves out the order of lists and maps. `note` is given those of every entry and plain item within.
pub(super) fn digest(value: &Value, note: &mut impl FnMut((u64, u64))) -> u64 {
    match value {
        Value::Array(items) => {
            let item = |item| {
                let digest = digest(item, note);
                if is_plain(item) {
                    note((ITEM, digest));
                }
                digest
            };
            join((1, items.iter().map(item).fold(0, u64::wrapping_add)))
        }
        Value::String(text) => xxh3_64_with_seed(text.as_bytes(), 3),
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

pub(super) fn join((first, second): (u64, u64)) -> u64 {
    xxh3_64_with_seed(&second.to_le_bytes(), first)
}

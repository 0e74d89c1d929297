//! Finds a dropped field where [`offsets`](super::offsets) cannot: in a set whose items only a converted value tells apart,
//! such as a tag that is read through an alias. An item that has lost a field then looks just like one that has gained it.
//!
//! So the type is given the value again without the items that lack the field. None is left to gain it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use rmpv::Value;

use super::excerpt::MAX_KEPT_ITEMS;
use super::offsets::{Tuples, digest, is_plain, join, turn};
use super::trials::Reread;
use super::unknown::parse;
use super::writer::NOTE;

/// A struct that flattens a map has any number of names, and each takes a walk.
const MAX_NAMES: usize = 128;
/// Items may hold several structs with a field of one name. Only so many different numbers of those are tried.
const MAX_COUNTS: usize = 4;

pub(super) struct Sieve<'a> {
    pub stored: &'a Value,
    /// What the type has made of it, with the writer's notes.
    pub noted: &'a Value,
    pub tuples: Tuples,
    pub reread: Reread<'a>,
}

/// For each way, how often a name is at its end or further in.
type Tally = BTreeMap<u64, usize>;

/// Lets through the items in which `name` is at `least` so often.
#[derive(Clone, Copy)]
struct Mesh<'a> {
    name: &'a str,
    least: usize,
    /// Of what the type has made of the whole. A collection on any other way gains no such field.
    written: &'a Tally,
    /// Whether to empty those too. That is quicker, but they may decide on an untagged variant.
    is_hasty: bool,
}

impl<'a> Sieve<'a> {
    /// In a `field` of the outermost struct, or else in the whole value.
    pub fn loss(&self, field: Option<&Value>) -> Option<&'a str> {
        let (stored, mut names) = (part(self.stored, field)?, BTreeSet::new());
        list_fields(part(self.noted, field)?, &mut names);
        names.into_iter().take(MAX_NAMES).find(|name| {
            let mut counts = BTreeSet::new();
            list_counts(stored, name, &mut counts);
            let written = LazyCell::new(|| self.tally(self.noted, field, name));
            counts.into_iter().take(MAX_COUNTS).any(|least| {
                let drops = |is_hasty| self.drops(field, Mesh { name, least, written: &written, is_hasty });
                drops(true) != Some(false) && drops(false) == Some(true)
            })
        })
    }

    /// `None` if the type cannot read what is left.
    fn drops(&self, field: Option<&Value>, mesh: Mesh) -> Option<bool> {
        let (sifted, mut bytes) = (self.sift(self.stored, 0, mesh), Vec::new());
        rmpv::encode::write_value(&mut bytes, &sifted).expect("a vector takes any write");
        let read = parse(&(self.reread)(&bytes)?).ok()?;
        let [had, has] = [&sifted, &read].map(|whole| self.tally(whole, field, mesh.name));
        Some(had.iter().any(|(way, count)| has.get(way) < Some(count)))
    }

    fn sift(&self, value: &Value, way: u64, mesh: Mesh) -> Value {
        let count = |part| list_counts(part, mesh.name, &mut BTreeSet::new());
        let sift = |part, turn, mesh| self.sift(part, join((way, turn)), mesh);
        let (is_beside, within_item) = (!mesh.written.contains_key(&way), Mesh { is_hasty: false, ..mesh });
        // Items that have become equal would be one in a set.
        let mut seen = BTreeSet::new();
        let mut is_new = |item: &Value| seen.insert(digest(item, &mut drop));
        match value {
            _ if is_beside && !mesh.is_hasty => value.clone(),
            Value::Array(items) if self.tuples.has(way) => {
                Value::Array((0..).zip(items).map(|(at, item)| sift(item, at, mesh)).collect())
            }
            Value::Array(items) => {
                let kept = items.iter().filter(|item| !is_beside && count(item) >= mesh.least);
                Value::Array(kept.map(|item| sift(item, 0, within_item)).filter(is_new).collect())
            }
            Value::Map(entries) if is_beside && entries.len() > MAX_KEPT_ITEMS => Value::Map(Vec::new()),
            Value::Map(entries) => {
                let kept =
                    entries.iter().filter(|(key, it)| is_plain(key) || count(key) + count(it) >= mesh.least);
                let kept = kept.map(|(key, it)| {
                    let mesh = if is_plain(key) { mesh } else { within_item };
                    (sift(key, turn(key), mesh), sift(it, turn(key), mesh))
                });
                Value::Map(kept.filter(|(key, _)| is_plain(key) || is_new(key)).collect())
            }
            plain => plain.clone(),
        }
    }

    /// Of the `field`, and of the empty way that leads to the whole.
    fn tally(&self, whole: &Value, field: Option<&Value>, name: &str) -> Tally {
        let (way, mut tally) = (field.map_or(0, |field| join((0, turn(field)))), Tally::new());
        let count = part(whole, field).map_or(0, |part| self.add_up(part, way, name, &mut tally));
        tally.insert(0, count);
        tally
    }

    fn add_up(&self, value: &Value, way: u64, name: &str, tally: &mut Tally) -> usize {
        let mut add_up = |part, turn| self.add_up(part, join((way, turn)), name, tally);
        let count = match value {
            Value::Array(items) => {
                (0..).zip(items).map(|(at, it)| add_up(it, self.tuples.turn(way, at))).sum()
            }
            Value::Map(entries) => (entries.iter())
                .map(|(key, it)| {
                    usize::from(key.as_str() == Some(name)) + add_up(key, turn(key)) + add_up(it, turn(key))
                })
                .sum(),
            _ => 0,
        };
        if count > 0 {
            *tally.entry(way).or_default() += count;
        }
        count
    }
}

/// How often `name` is in `value`. Lists the same for each item in it that has the name more often than some neighbour.
fn list_counts(value: &Value, name: &str, counts: &mut BTreeSet<usize>) -> usize {
    let (mut sum, mut of_items) = (0, BTreeSet::new());
    let mut add = |count, is_item: bool| {
        sum += count;
        of_items.extend(is_item.then_some(count));
    };
    match value {
        Value::Array(items) => {
            items.iter().for_each(|item| add(list_counts(item, name, counts), !is_plain(item)))
        }
        Value::Map(entries) => {
            for (key, it) in entries {
                let within = list_counts(key, name, counts) + list_counts(it, name, counts);
                add(within + usize::from(key.as_str() == Some(name)), !is_plain(key));
            }
        }
        _ => return 0,
    }
    counts.extend(of_items.into_iter().skip(1));
    sum
}

/// The names of the structs' fields, of which a type has only so many, unlike the keys of its collections.
fn list_fields<'a>(noted: &'a Value, names: &mut BTreeSet<&'a str>) {
    match noted {
        Value::Array(items) => items.iter().for_each(|item| list_fields(item, names)),
        Value::Map(entries) => {
            if let Some(((last, Value::Array(_)), fields)) = entries.split_last()
                && last.as_str() == Some(NOTE)
            {
                names.extend(fields.iter().filter_map(|(name, _)| name.as_str()));
            }
            entries.iter().flat_map(|(key, it)| [key, it]).for_each(|part| list_fields(part, names));
        }
        _ => {}
    }
}

fn part<'a>(whole: &'a Value, field: Option<&Value>) -> Option<&'a Value> {
    let Some(field) = field else { return Some(whole) };
    whole.as_map()?.iter().find(|(name, _)| name == field).map(|(_, part)| part)
}

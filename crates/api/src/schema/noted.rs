//! A value as [the writer](super::writer) gives it with notes, and digests by which it is matched with what is stored.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;

use rmpv::ValueRef as Value;
use rmpv::decode::read_value_ref_with_max_depth;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::excerpt::{Field, encode};
use super::unknown::MAX_LEVELS;
use super::writer::NOTE;

pub(super) fn parse(mut bytes: &[u8]) -> Result<Value<'_>, String> {
    read_value_ref_with_max_depth(&mut bytes, MAX_LEVELS).map_err(|error| error.to_string())
}

/// A map as the type has written it, and what [the writer](super::writer) has noted of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Written<'a> {
    pub fields: &'a [Field<'a>],
    /// `None` unless it is a struct.
    pub name: Option<&'a Value<'a>>,
    pub tag: Option<&'a Field<'a>>,
    /// `None` if there is no telling.
    pub skipped: Option<&'a [Value<'a>]>,
    /// Stands for the types of its fields.
    pub types: Option<&'a Value<'a>>,
    pub is_collection: bool,
}

impl<'a> Written<'a> {
    pub fn of(entries: &'a [Field<'a>]) -> Written<'a> {
        match entries {
            [fields @ .., (key, note)] if text(key) == Some(NOTE) => {
                let Value::Array(note) = note else {
                    return Written { fields, skipped: Some(&[]), is_collection: true, ..Written::default() };
                };
                let tag = fields.first().filter(|_| note.get(1) == Some(&Value::Boolean(true)));
                let skipped =
                    if let Some(Value::Array(names)) = note.get(2) { Some(&names[..]) } else { None };
                Written { fields, name: note.first(), tag, skipped, types: note.get(3), is_collection: false }
            }
            fields => Written { fields, skipped: Some(&[]), ..Written::default() },
        }
    }

    /// What tells it from other structs.
    pub fn about(&self) -> [&'a Value<'a>; 3] {
        [self.name, self.tag.map(|it| &it.1), self.types].map(|it| it.unwrap_or(&Value::Nil))
    }

    /// Stands for the way into this field. The items of a collection are all alike.
    pub fn step(&self, key: &Value) -> u64 {
        if self.is_collection { 0 } else { xxh3_64_with_seed(&encode(self.about()), digest(key)) }
    }

    pub fn is_struct(&self) -> bool {
        self.name.is_some() || self.skipped.is_none()
    }

    pub fn names(&self) -> impl Iterator<Item = &'a Value<'a>> {
        self.fields.iter().map(|(name, _)| name).chain(self.skipped.unwrap_or_default())
    }
}

/// The items of a list as the type has written it, and whether it is a collection.
pub(super) fn items_of<'a>(noted: &'a [Value<'a>]) -> (&'a [Value<'a>], bool) {
    match noted {
        [items @ .., last] if text(last) == Some(NOTE) => (items, true),
        items => (items, false),
    }
}

pub(super) fn text<'a>(value: &Value<'a>) -> Option<&'a str> {
    if let Value::String(text) = value { text.into_str() } else { None }
}

/// Whether these two encodings differ at most in the order of lists and maps.
pub(super) fn is_reordering(one: &[u8], other: &[u8]) -> bool {
    let digest = |bytes| parse(bytes).ok().map(|it| digest(&it));
    one == other || digest(one) == digest(other)
}

/// Leaves out notes, and the order of lists and maps.
pub(super) fn digest(value: &Value) -> u64 {
    digest_by(value, &|_| true)
}

pub(super) fn digest_of(fields: &[Field]) -> u64 {
    fields.iter().map(|(key, value)| chain(digest(key), digest(value))).fold(0, u64::wrapping_add)
}

/// As [`digest`], of the fields whose names are `chosen`.
pub(super) fn digest_by(value: &Value, chosen: &impl Fn(&str) -> bool) -> u64 {
    let digest = |value: &Value| digest_by(value, chosen);
    let sum = |digests: &mut dyn Iterator<Item = u64>, seed| {
        xxh3_64_with_seed(&digests.fold(0, u64::wrapping_add).to_le_bytes(), seed)
    };
    let entry = |(key, it): &Field| xxh3_64_with_seed(&digest(it).to_le_bytes(), digest(key));
    match value {
        Value::Array(items) => sum(&mut items_of(items).0.iter().map(digest), 1),
        Value::Map(entries) => sum(
            &mut Written::of(entries).fields.iter().filter(|it| text(&it.0).is_none_or(chosen)).map(entry),
            2,
        ),
        Value::String(text) => xxh3_64_with_seed(text.as_bytes(), 3),
        other => other
            .as_u64()
            .map_or_else(|| xxh3_64(&encode([other])), |it| xxh3_64_with_seed(&it.to_le_bytes(), 4)),
    }
}

pub(super) fn kind(value: &Value) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(discriminant(value))
}

/// Stands for the keys and the kinds of values in these fields, at any depth.
pub(super) fn outline(fields: &[Field]) -> u64 {
    fn of(value: &Value) -> u64 {
        match value {
            Value::Map(fields) => outline(fields),
            Value::Array(items) => {
                let mut outlines = Vec::from_iter(items.iter().map(of));
                outlines.dedup();
                outlines.into_iter().fold(kind(value), chain)
            }
            other => kind(other),
        }
    }
    fields.iter().flat_map(|(key, value)| [digest(key), of(value)]).fold(0, chain)
}

pub(super) fn chain(so_far: u64, next: u64) -> u64 {
    xxh3_64_with_seed(&next.to_le_bytes(), so_far)
}

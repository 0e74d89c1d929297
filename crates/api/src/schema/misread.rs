//! Compares what is stored with what a type has made of it, for where serde reads out of our sight: in tagged
//! and untagged enums, and in flattened structs.
//!
//! A stored name that is not written again is harmless if its struct is known to lack no field, and no other
//! field would take its value. Otherwise a [trial](super::trials) must show that the struct reads it. Whatever cannot be shown is refused.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;

use rmpv::ValueRef as Value;
use rmpv::decode::read_value_ref_with_max_depth;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::numbers::would_be_rounded;
use super::trials::{Field, Reread, Trials, encode};
use super::unknown::{Balance, MAX_LEVELS};
use super::writer::NOTE;

/// A lost value is looked for in at most this many fields.
const MAX_CANDIDATES: usize = 64;

/// Fails if the type has taken something in `stored` for what it is not. It has written that again as `noted`.
/// `hidden` has the addresses of the strings in `stored` that it read out of our sight, in order.
pub(super) fn check(
    mut stored: &[u8],
    mut noted: &[u8],
    hidden: &[usize],
    balance: &Balance<'_>,
    reread: Reread<'_>,
) -> Result<(), String> {
    let stored = read_value_ref_with_max_depth(&mut stored, MAX_LEVELS).map_err(|it| it.to_string())?;
    let noted = read_value_ref_with_max_depth(&mut noted, MAX_LEVELS).map_err(|it| it.to_string())?;
    if digest(&stored) == digest(&noted) {
        return Ok(());
    }
    let trials = Trials::new(&stored, reread);
    Comparison { hidden, balance, trials, path: Vec::new(), guesses: Vec::new() }.check(&stored, Some(&noted))
}

struct Comparison<'a> {
    hidden: &'a [usize],
    balance: &'a Balance<'a>,
    trials: Trials<'a>,
    /// From the whole to the part that is being compared.
    path: Vec<usize>,
    /// The stored keys on that path that are not written again, such as the old names of variants.
    guesses: Vec<&'a Value<'a>>,
}

/// A map as the type has written it, and what [the writer](super::writer) has noted of it.
#[derive(Default)]
struct Written<'a> {
    fields: &'a [Field<'a>],
    /// `None` unless it is a struct.
    name: Option<&'a Value<'a>>,
    tag: Option<&'a Field<'a>>,
    /// `None` if there is no telling.
    skipped: Option<&'a [Value<'a>]>,
    /// Stands for the types of its fields.
    types: Option<&'a Value<'a>>,
}

impl<'a> Written<'a> {
    fn of(entries: &'a [Field<'a>]) -> Written<'a> {
        match entries {
            [fields @ .., (key, note)] if text(key) == Some(NOTE) => {
                let Value::Array(note) = note else { return Written::default() };
                let tag = fields.first().filter(|_| note.get(1) == Some(&Value::Boolean(true)));
                let skipped =
                    if let Some(Value::Array(names)) = note.get(2) { Some(&names[..]) } else { None };
                Written { fields, name: note.first(), tag, skipped, types: note.get(3) }
            }
            fields => Written { fields, skipped: Some(&[]), ..Written::default() },
        }
    }

    fn names(&self) -> impl Iterator<Item = &'a Value<'a>> {
        self.fields.iter().map(|(name, _)| name).chain(self.skipped.unwrap_or_default())
    }
}

impl<'a> Comparison<'a> {
    /// `understood` is `None` if we cannot tell what has become of this part.
    fn check(&mut self, stored: &'a Value<'a>, understood: Option<&'a Value<'a>>) -> Result<(), String> {
        match (stored, understood) {
            (Value::Array(items), _) => {
                let read = if let Some(Value::Array(read)) = understood { &read[..] } else { &[] };
                let moves = self.moves(items, read);
                let partner = |at| read.get(*moves.get(&at).unwrap_or(&at));
                items.iter().enumerate().try_for_each(|(at, item)| self.enter(at, item, partner(at)))
            }
            (Value::Map(fields), Some(Value::Map(read))) => self.check_map(fields, Some(Written::of(read))),
            (Value::Map(fields), _) => self.check_map(fields, None),
            (_, Some(read)) if is_rounded(stored, read) => Err(would_be_rounded(format_args!("{stored}"))),
            _ => Ok(()),
        }
    }

    /// Where the items have gone, if this is a set that has come back in another order. They are known by the fields
    /// that the type neither drops nor adds.
    fn moves(&self, stored: &[Value], read: &[Value]) -> BTreeMap<usize, usize> {
        if stored.len() < 2 || !stored.iter().any(|item| matches!(item, Value::Array(_) | Value::Map(_))) {
            return BTreeMap::new();
        }
        let [stored, read] = [stored, read].map(|items| {
            let digests = items.iter().map(|item| digest_by(item, &|name| self.balance.is_even(name)));
            let mut places = Vec::from_iter(digests.zip(0..));
            places.sort_unstable();
            places
        });
        let is_same_set = stored.iter().map(|it| it.0).eq(read.iter().map(|it| it.0));
        let moves = stored.iter().zip(&read).map(|(from, to)| (from.1, to.1));
        moves.filter(|(from, to)| is_same_set && from != to).collect()
    }

    fn enter(&mut self, at: usize, part: &'a Value<'a>, read: Option<&'a Value<'a>>) -> Result<(), String> {
        self.path.push(at);
        self.check(part, read)?;
        self.path.pop();
        Ok(())
    }

    fn check_map(&mut self, stored: &'a [Field<'a>], written: Option<Written<'a>>) -> Result<(), String> {
        // A set may come back in another order, so this may be what has become of another item.
        let written = written.filter(|it| it.tag.is_none_or(|tag| stored.contains(tag)));
        let (is_paired, written) = (written.is_some(), written.unwrap_or_default());
        let skipped = written.skipped.unwrap_or_default().iter().map(|name| (spelling(name), None));
        let fields = written.fields.iter().map(|field| (spelling(&field.0), Some(field)));
        let mut missing = BTreeMap::from_iter(fields.chain(skipped));
        let (mut lost, mut may_be_another) = (Vec::new(), false);
        for (at, (name, value)) in stored.iter().enumerate() {
            match missing.remove(&spelling(name)) {
                Some(read) => {
                    may_be_another |= written.tag.is_none() && read.is_some_and(|it| differs(value, &it.1));
                    self.enter(2 * at + 1, value, read.map(|(_, value)| value))?;
                }
                None => lost.push(at),
            }
        }
        let lacks_nothing = written.skipped.is_some() && missing.is_empty() && !may_be_another;
        let is_struct = written.name.is_some() || written.skipped.is_none();
        let candidates = Vec::from_iter(missing.values().flatten().copied().take(MAX_CANDIDATES));
        for at in lost {
            let (key, value) = &stored[at];
            let echoes = Vec::from_iter(candidates.iter().copied().filter(|it| is_same(value, &it.1)));
            if let Some(name) = text(key).filter(|name| self.is_hidden(name)) {
                if is_struct && lacks_nothing {
                    let counts = (stored.len(), written.tag.map(|_| written.fields.len() - 1));
                    let question = question_of_fit(&written, stored, &stored[at]);
                    if self.trials.has_field_for(&self.path, (name, value), counts, question)? {
                        return Err(format!(
                            "`{name}` is stored but unknown, and may be a field that is missing"
                        ));
                    }
                    continue;
                }
                let is_suspect = if is_paired { is_struct } else { self.balance.has_lost(name) };
                let may_share = is_paired && !may_be_another;
                let question = || {
                    may_share
                        .then(|| question(&written, stored, &self.guesses, &stored[at], &echoes, &candidates))
                };
                if is_suspect && !self.trials.reads(&self.path, name, question())? {
                    return Err(refusal(missing.keys().find_map(|it| it.as_ref().ok().copied()), name));
                }
            }
            self.enter(2 * at, key, None)?;
            if echoes.is_empty() {
                let mut alike = candidates.iter().map(|it| &it.1).filter(|it| is_same_kind(value, it));
                self.guesses.push(key);
                self.enter(2 * at + 1, value, alike.next().filter(|_| alike.next().is_none()))?;
                self.guesses.pop();
            }
        }
        Ok(())
    }

    fn is_hidden(&self, name: &str) -> bool {
        self.hidden.binary_search(&name.as_ptr().addr()).is_ok()
    }
}

/// Two structs share a trial only if they are written with the same name, tag and fields, and the `lost` value has
/// turned up in the same fields. Untagged variants may be alike in all that, so those must also have the same types
/// and stored names, which are what serde tells them by. If the value has turned up nowhere, they must have made the
/// same of the same value.
fn question(
    written: &Written,
    stored: &[Field],
    guesses: &[&Value],
    lost: &Field,
    echoes: &[&Field],
    candidates: &[&Field],
) -> Vec<u8> {
    let mut names = Vec::from_iter(written.names());
    names.sort_by_key(|name| text(name));
    let mut parts =
        Vec::from_iter([written.name, written.tag.map(|it| &it.1)].map(|it| it.unwrap_or(&Value::Nil)));
    parts.extend(guesses.iter().copied().chain([&Value::Nil]));
    parts.extend(names.into_iter().chain([&Value::Nil, &lost.0]).chain(echoes.iter().map(|it| &it.0)));
    if written.tag.is_none() {
        parts.extend([&Value::Nil].into_iter().chain(written.types).chain(stored.iter().map(|it| &it.0)));
    }
    if written.tag.is_none() && echoes.is_empty() {
        parts.extend([&Value::Nil, &lost.1].into_iter().chain(candidates.iter().map(|it| &it.1)));
    }
    encode(parts)
}

/// The same for whether a `lost` value would fit some field. That is taken to depend only on its kind.
fn question_of_fit(written: &Written, stored: &[Field], (name, value): &Field) -> Vec<u8> {
    let about =
        [written.name, written.tag.map(|it| &it.1), written.types].map(|it| it.unwrap_or(&Value::Nil));
    let kind = Value::from(BuildHasherDefault::<DefaultHasher>::new().hash_one(discriminant(value)));
    encode([&kind, name].into_iter().chain(about).chain(stored.iter().map(|it| &it.0)))
}

fn text<'a>(value: &Value<'a>) -> Option<&'a str> {
    if let Value::String(text) = value { text.into_str() } else { None }
}

/// Any key, in a form that can be ordered.
fn spelling<'a>(key: &'a Value<'a>) -> Result<&'a str, u64> {
    text(key).ok_or_else(|| digest(key))
}

/// Whether these two encodings differ at most in the order of lists and maps.
pub(super) fn is_reordering(one: &[u8], other: &[u8]) -> bool {
    let digest = |mut bytes| read_value_ref_with_max_depth(&mut bytes, MAX_LEVELS).ok().map(|it| digest(&it));
    one == other || digest(one) == digest(other)
}

/// Leaves out notes, and the order of lists and maps.
fn digest(value: &Value) -> u64 {
    digest_by(value, &|_| true)
}

/// The same, of the fields whose names are `chosen`.
fn digest_by(value: &Value, chosen: &impl Fn(&str) -> bool) -> u64 {
    let digest = |value: &Value| digest_by(value, chosen);
    let sum = |digests: &mut dyn Iterator<Item = u64>, seed| {
        xxh3_64_with_seed(&digests.fold(0, u64::wrapping_add).to_le_bytes(), seed)
    };
    let entry = |(key, it): &Field| xxh3_64_with_seed(&digest(it).to_le_bytes(), digest(key));
    match value {
        Value::Array(items) => sum(&mut items.iter().map(digest), 1),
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

fn is_same(stored: &Value, noted: &Value) -> bool {
    match (stored, noted) {
        (Value::Array(stored), Value::Array(noted)) => {
            stored.len() == noted.len() && stored.iter().zip(noted).all(|(one, other)| is_same(one, other))
        }
        (Value::Map(stored), Value::Map(noted)) => {
            let noted = Written::of(noted).fields;
            let is_same =
                |(one, other): (&Field, &Field)| is_same(&one.0, &other.0) && is_same(&one.1, &other.1);
            stored.len() == noted.len() && stored.iter().zip(noted).all(is_same)
        }
        _ => stored == noted,
    }
}

/// Whether these are plain values, and the one is not just the other as a float.
fn differs(stored: &Value, noted: &Value) -> bool {
    !is_same_kind(stored, noted)
        && stored != noted
        && !matches!((stored, noted), (Value::F32(_), Value::F32(_) | Value::F64(_)))
}

fn is_same_kind(stored: &Value, noted: &Value) -> bool {
    use Value::{Array, F32, F64, Integer, Map};
    matches!(
        (stored, noted),
        (Array(_), Array(_)) | (Map(_), Map(_)) | (Integer(_) | F64(_), F32(_) | F64(_))
    )
}

fn is_rounded(stored: &Value, understood: &Value) -> bool {
    let integer = match stored {
        Value::Integer(number) => number.as_i64().map(i128::from).or(number.as_u64().map(i128::from)),
        _ => None,
    };
    match (stored, integer, understood) {
        (&Value::F64(stored), _, &Value::F32(read)) => stored as f32 == read && stored != f64::from(read),
        (_, Some(stored), &Value::F32(read)) => stored as f32 == read && stored != read as i128,
        (_, Some(stored), &Value::F64(read)) => stored as f64 == read && stored != read as i128,
        _ => false,
    }
}

fn refusal(missing: Option<&str>, stranger: &str) -> String {
    let hidden = || {
        format!(
            "`{stranger}` is stored but unknown, and serde does not show whether its struct has it under \
             another name, as in one that is flattened"
        )
    };
    missing.map_or_else(hidden, |field| looks_renamed(field, stranger))
}

/// A zero in the place of `field` would be a wrong answer.
pub(super) fn looks_renamed(field: &str, stranger: &str) -> String {
    format!(
        "missing field `{field}`, and `{stranger}` is stored but unknown (for a rename, \
         #[serde(alias = \"{stranger}\")] is enough)"
    )
}

//! Compares what is stored with what a type has made of it, for where serde reads out of our sight: in tagged
//! and untagged enums, and in flattened structs.
//!
//! A stored name that is not written again is harmless if its struct is known to lack no field, and no other
//! field or untagged variant would take its value. Otherwise a [trial](super::trials) must show that the struct reads
//! it. Whatever cannot be shown is refused.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::discriminant;

use rmpv::ValueRef as Value;
use rmpv::decode::read_value_ref_with_max_depth;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use super::excerpt::{Collections, Field, MAX_KEPT_ITEMS, encode};
use super::numbers::would_be_rounded;
use super::reader::Notes;
use super::trials::{Reading, Reread, Trials};
use super::unknown::{Balance, MAX_LEVELS};
use super::writer::NOTE;

/// A lost value is looked for in at most this many fields.
const MAX_CANDIDATES: usize = 64;

/// Fails if the type has taken something in `stored` for what it is not. It has written that again as `noted`.
pub(super) fn check(
    mut stored: &[u8],
    mut noted: &[u8],
    notes: &Notes,
    balance: &Balance<'_>,
    reread: Reread<'_>,
) -> Result<(), String> {
    let stored = read_value_ref_with_max_depth(&mut stored, MAX_LEVELS).map_err(|it| it.to_string())?;
    let noted = read_value_ref_with_max_depth(&mut noted, MAX_LEVELS).map_err(|it| it.to_string())?;
    if digest(&stored) == digest(&noted) {
        return Ok(());
    }
    let (hidden, has_passed_over) = (&notes.hidden.borrow(), notes.has_passed_over);
    let (path, steps, guesses, collections, doubts) = Default::default();
    let mut comparison =
        Comparison { hidden, has_passed_over, balance, path, steps, guesses, collections, doubts };
    comparison.check(&stored, Some(&noted))?;
    let Comparison { collections, doubts, .. } = comparison;
    settle(&doubts, &Trials { whole: &stored, collections, reread, has_passed_over, tried_bytes: 0.into() })
}

/// A name that went out of our sight in the map at `path`, and is not written again.
struct Doubt<'a> {
    path: Vec<usize>,
    name: &'a str,
    value: &'a Value<'a>,
    proof: Proof<'a>,
    /// Doubts with the same question have the same answer.
    question: Option<u128>,
}

/// What would settle a doubt.
enum Proof<'a> {
    /// The struct lacks no field. It remains to show that no other field or variant would take the value.
    IsAdded { fields: &'a [Field<'a>], has_tag: bool, question_of_fit: u128 },
    /// The struct reads the name, though it may be `missing` some field. That holds for all `copies` of the map.
    IsRead { missing: Option<&'a str>, copies: Option<u128> },
}

fn settle(doubts: &[Doubt], trials: &Trials) -> Result<(), String> {
    let mut settled = BTreeSet::new();
    for Doubt { path, name, value, proof, question } in doubts {
        let copies = if let Proof::IsRead { copies, .. } = proof { *copies } else { None };
        if question.iter().chain(&copies).any(|it| settled.contains(it)) {
            continue;
        }
        let trial = trials.of(path, name)?;
        let shown = match *proof {
            Proof::IsAdded { fields, has_tag, question_of_fit } => {
                if settled.insert(question_of_fit) && trial.has_field_for(value, fields.len(), has_tag) {
                    return Err(format!(
                        "`{name}` is stored but unknown, and may be a field that is missing"
                    ));
                }
                if trial.has_rival(value, fields.iter().filter_map(|(name, _)| text(name))) {
                    return Err(format!(
                        "`{name}` is stored but unknown, and may belong to an earlier untagged variant"
                    ));
                }
                *question
            }
            Proof::IsRead { missing, copies } => match trial.reading() {
                Reading::Never => return Err(refusal(missing, name)),
                Reading::Always => *question,
                Reading::Here => copies,
            },
        };
        settled.extend(shown);
    }
    Ok(())
}

struct Comparison<'a> {
    /// The addresses of the stored strings that the type has read out of our sight, in order.
    hidden: &'a [usize],
    has_passed_over: bool,
    balance: &'a Balance<'a>,
    /// From the whole to the part that is being compared.
    path: Vec<usize>,
    /// Stand for the fields on that path. The items of a collection are all alike.
    steps: Vec<u64>,
    /// The stored keys on that path that are not written again, such as the old names of variants.
    guesses: Vec<&'a Value<'a>>,
    collections: Collections,
    doubts: Vec<Doubt<'a>>,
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
    is_collection: bool,
}

impl<'a> Written<'a> {
    fn of(entries: &'a [Field<'a>]) -> Written<'a> {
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
    fn about(&self) -> [&'a Value<'a>; 3] {
        [self.name, self.tag.map(|it| &it.1), self.types].map(|it| it.unwrap_or(&Value::Nil))
    }

    fn names(&self) -> impl Iterator<Item = &'a Value<'a>> {
        self.fields.iter().map(|(name, _)| name).chain(self.skipped.unwrap_or_default())
    }
}

/// The items of a list as the type has written it, and whether it is a collection.
fn items_of<'a>(noted: &'a [Value<'a>]) -> (&'a [Value<'a>], bool) {
    match noted {
        [items @ .., last] if text(last) == Some(NOTE) => (items, true),
        items => (items, false),
    }
}

impl<'a> Comparison<'a> {
    /// `understood` is `None` if we cannot tell what has become of this part.
    fn check(&mut self, stored: &'a Value<'a>, understood: Option<&'a Value<'a>>) -> Result<(), String> {
        match (stored, understood) {
            (Value::Array(items), _) => {
                let (read, is_collection) = if let Some(Value::Array(read)) = understood {
                    items_of(read)
                } else {
                    (&[][..], items.len() > MAX_KEPT_ITEMS)
                };
                if is_collection {
                    self.collections.add(stored);
                }
                let moves = self.moves(items, read);
                let partner = |at| read.get(*moves.get(&at).unwrap_or(&at));
                let step = |at| if is_collection { 0 } else { at as u64 };
                items
                    .iter()
                    .enumerate()
                    .try_for_each(|(at, item)| self.enter(at, step(at), item, partner(at)))
            }
            (Value::Map(fields), Some(Value::Map(read))) => {
                let written = Written::of(read);
                if written.is_collection {
                    self.collections.add(stored);
                }
                self.check_map(fields, Some(written))
            }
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

    fn enter(
        &mut self,
        at: usize,
        step: u64,
        part: &'a Value<'a>,
        read: Option<&'a Value<'a>>,
    ) -> Result<(), String> {
        self.path.push(at);
        self.steps.push(step);
        self.check(part, read)?;
        self.steps.pop();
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
        let about = self
            .has_passed_over
            .then(|| xxh3_64(&encode(written.about())))
            .filter(|_| !written.is_collection);
        let step = |key| about.map_or(0, |about| about ^ digest(key));
        let (mut lost, mut may_be_another) = (Vec::new(), false);
        for (at, (name, value)) in stored.iter().enumerate() {
            match missing.remove(&spelling(name)) {
                Some(read) => {
                    may_be_another |= written.tag.is_none() && read.is_some_and(|it| differs(value, &it.1));
                    self.enter(2 * at + 1, step(name), value, read.map(|(_, value)| value))?;
                }
                None => lost.push(at),
            }
        }
        let lacks_nothing = written.skipped.is_some() && missing.is_empty() && !may_be_another;
        let is_struct = written.name.is_some() || written.skipped.is_none();
        let candidates = Vec::from_iter(missing.values().flatten().copied().take(MAX_CANDIDATES));
        let contents = LazyCell::new(|| xxh3_128(&encode(stored.iter().map(|it| &it.1))));
        for at in lost {
            let (key, value) = &stored[at];
            let echoes = Vec::from_iter(candidates.iter().copied().filter(|it| is_same(value, &it.1)));
            if let Some(name) = text(key).filter(|name| self.is_hidden(name)) {
                let path = self.path.clone();
                if is_struct && lacks_nothing {
                    let (fields, has_tag) = (written.fields, written.tag.is_some());
                    let fit = question_of_fit(&written, value);
                    let proof = Proof::IsAdded { fields, has_tag, question_of_fit: xxh3_128(&fit) };
                    // Only a variant that was passed over could care what the name is.
                    let key = if self.has_passed_over { key } else { &Value::Nil };
                    let question = Some(self.here([fit, encode([key])].concat()));
                    self.doubts.push(Doubt { path, name, value, proof, question });
                    continue;
                }
                let is_suspect = if is_paired { is_struct } else { self.balance.has_lost(name) };
                if is_suspect {
                    let question = (is_paired && !may_be_another).then(|| {
                        self.here(question(
                            &written,
                            stored,
                            &self.guesses,
                            &stored[at],
                            &echoes,
                            &candidates,
                        ))
                    });
                    let copies = question.filter(|_| self.has_passed_over).map(|it| it ^ *contents);
                    let missing = missing.keys().find_map(|it| it.as_ref().ok().copied());
                    self.doubts.push(Doubt {
                        path,
                        name,
                        value,
                        proof: Proof::IsRead { missing, copies },
                        question,
                    });
                }
            }
            self.enter(2 * at, 0, key, None)?;
            if echoes.is_empty() {
                let mut alike = candidates.iter().map(|it| &it.1).filter(|it| is_same_kind(value, it));
                self.guesses.push(key);
                self.enter(2 * at + 1, step(key), value, alike.next().filter(|_| alike.next().is_none()))?;
                self.guesses.pop();
            }
        }
        Ok(())
    }

    /// Makes a question one about this place, if an untagged enum on the way to it may have a say. A step counts
    /// once, so that a tree has few places.
    fn here(&self, mut question: Vec<u8>) -> u128 {
        if self.has_passed_over {
            question.extend(BTreeSet::from_iter(&self.steps).into_iter().flat_map(|step| step.to_le_bytes()));
        }
        xxh3_128(&question)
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
fn question_of_fit(written: &Written, value: &Value) -> Vec<u8> {
    let kind = Value::from(BuildHasherDefault::<DefaultHasher>::new().hash_one(discriminant(value)));
    encode([&kind].into_iter().chain(written.about()).chain(written.names()))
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

fn is_same(stored: &Value, noted: &Value) -> bool {
    match (stored, noted) {
        (Value::Array(stored), Value::Array(noted)) => {
            let noted = items_of(noted).0;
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

//! Compares what is stored with what a type has made of it, for where serde reads out of our sight: in tagged
//! and untagged enums, and in flattened structs.
//!
//! A stored name that is not written again is harmless if its struct is known to lack no field, and no other
//! field or untagged variant would take its value. Otherwise a [trial](super::trials) must show that the struct reads
//! it. Whatever cannot be shown is refused.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use rmpv::ValueRef as Value;
use xxhash_rust::xxh3::xxh3_64;

use super::doubts::{self, Doubt, Proof};
use super::excerpt::{Collections, Field, MAX_KEPT_ITEMS, encode};
use super::noted::{Written, chain, digest, digest_by, digest_of, items_of, outline, parse, text};
use super::numbers::would_be_rounded;
use super::reader::Notes;
use super::trials::{Reread, Trials};
use super::unknown::Balance;

/// A lost value is looked for in at most this many fields.
const MAX_CANDIDATES: usize = 64;

/// Fails if the type has taken something in `stored` for what it is not. It has written that again as `noted`.
pub(super) fn check(
    stored: &[u8],
    noted: &[u8],
    notes: &Notes,
    balance: &Balance<'_>,
    reread: Reread<'_>,
) -> Result<(), String> {
    let (stored, noted) = (parse(stored)?, parse(noted)?);
    if digest(&stored) == digest(&noted) {
        return Ok(());
    }
    let (hidden, has_passed_over) = (&notes.hidden.borrow(), notes.has_passed_over);
    let (path, steps, guesses, collections, doubts, doubted) = Default::default();
    let mut comparison =
        Comparison { hidden, has_passed_over, balance, path, steps, guesses, collections, doubts, doubted };
    comparison.check(&stored, Some(&noted))?;
    let Comparison { collections, doubts, .. } = comparison;
    let trials = Trials { whole: &stored, collections, reread, has_passed_over, tried_bytes: 0.into() };
    doubts::settle(&doubts, &trials, &noted)
}

struct Comparison<'a> {
    /// The addresses of the stored strings that the type has read out of our sight, in order.
    hidden: &'a [usize],
    has_passed_over: bool,
    balance: &'a Balance<'a>,
    /// From the whole to the part that is being compared.
    path: Vec<usize>,
    /// Stand for the fields on that path.
    steps: Vec<u64>,
    /// The stored keys on that path that are not written again, such as the old names of variants.
    guesses: Vec<&'a Value<'a>>,
    collections: Collections,
    doubts: Vec<Doubt<'a>>,
    /// The path of the last of them.
    doubted: Vec<usize>,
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
        let has_passed_over = self.has_passed_over;
        let step = |key| if has_passed_over { written.step(key) } else { 0 };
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
        let candidates = Vec::from_iter(missing.values().flatten().copied().take(MAX_CANDIDATES));
        let likeness = LazyCell::new(|| match has_passed_over {
            true => [0, outline(stored), xxh3_64(&encode(stored.iter().flat_map(|(key, it)| [key, it])))],
            false => [0; 3],
        });
        // An item of a set that has lost a name may be compared with another variant, which has it.
        let is_exact = LazyCell::new(|| digest_of(stored) == digest_of(written.fields));
        for (at, field) in
            stored.iter().enumerate().filter(|(at, _)| has_passed_over && lost.binary_search(at).is_err())
        {
            let is_suspect = |name| self.balance.has_lost(name) && self.is_hidden(name) && !*is_exact;
            if text(&field.0).is_some_and(is_suspect) {
                let question = chain(step(&field.0), self.place());
                let questions = Some(likeness.map(|likeness| chain(question, likeness)));
                self.doubt(at, field, Proof::IsRead { missing: None, questions });
            }
        }
        for at in lost {
            let field @ (key, value) = &stored[at];
            let echoes = Vec::from_iter(candidates.iter().copied().filter(|it| is_same(value, &it.1)));
            if let Some(name) = text(key).filter(|name| self.is_hidden(name)) {
                if written.is_struct() && lacks_nothing {
                    self.doubt(at, field, Proof::IsAdded { written, place: self.place() });
                    continue;
                }
                let is_suspect = if is_paired { written.is_struct() } else { self.balance.has_lost(name) };
                if is_suspect {
                    let questions = (is_paired && !may_be_another).then(|| {
                        let question = question(&written, stored, &self.guesses, field, &echoes, &candidates);
                        let question = chain(xxh3_64(&question), self.place());
                        likeness.map(|likeness| chain(question, likeness))
                    });
                    let missing = missing.keys().find_map(|it| it.as_ref().ok().copied());
                    self.doubt(at, field, Proof::IsRead { missing, questions });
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

    fn doubt(&mut self, at: usize, field: &'a Field<'a>, proof: Proof<'a>) {
        let shared = self.path.iter().zip(&self.doubted).take_while(|(one, other)| one == other).count();
        let rest = [&self.path[shared..], &[2 * at + 1]].concat();
        self.doubted.truncate(shared);
        self.doubted.extend(&rest);
        self.doubts.push(Doubt { path: (shared, rest), field, proof });
    }

    /// Stands for this place in the type, if an untagged enum on the way to it may have a say. A step counts once,
    /// so that a tree has few places.
    fn place(&self) -> u64 {
        let steps = self.steps.iter().copied().filter(|_| self.has_passed_over);
        BTreeSet::from_iter(steps).into_iter().fold(0, chain)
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

/// Any key, in a form that can be ordered.
fn spelling<'a>(key: &'a Value<'a>) -> Result<&'a str, u64> {
    text(key).ok_or_else(|| digest(key))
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

/// A zero in the place of `field` would be a wrong answer.
pub(super) fn looks_renamed(field: &str, stranger: &str) -> String {
    format!(
        "missing field `{field}`, and `{stranger}` is stored but unknown (for a rename, \
         #[serde(alias = \"{stranger}\")] is enough)"
    )
}

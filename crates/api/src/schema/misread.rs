//! Compares what is stored with what a type has made of it, for where serde reads out of our sight: in tagged
//! and untagged enums, and in flattened structs.
//!
//! The rule is that of [`fields`](super::fields): a struct that ignores a stored field, and lacks one of its own,
//! looks renamed. Serde does not say which names such a struct reads, so that is found by trial.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::Value;

use super::numbers::would_be_rounded;
use super::unknown::parse;
use super::writer::SKIPPED;
use crate::host::MAX_OBJECT_BYTES;

/// A trial decodes the whole value. A type has few names, and only a map whose keys change on reading has more.
const MAX_TRIALS: usize = 64;
/// What they may decode in all, so that reading the largest object is not taken for a runaway.
const MAX_TRIED_BYTES: usize = 2 * MAX_OBJECT_BYTES;

type Field = (Value, Value);
/// The fields that a struct has, skipped or not. They stand for its type, whereas players may choose which are stored.
type Shape<'a> = BTreeSet<&'a str>;

/// Reads bytes as the type, and writes that again with notes of what is [`SKIPPED`]. `None` if they do not fit.
pub(super) type Reread<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<u8>>;

/// Fails if the type has taken something in `stored` for what it is not.
pub(super) fn check(stored: &Value, understood: &Value, reread: Reread<'_>) -> Result<(), String> {
    let balance = Balance::of(stored, understood);
    let noted = balance.loss().and_then(|_| reread(&encode(stored))).unwrap_or_default();
    let mut with_skipped = parse(&noted).ok();
    with_skipped.iter_mut().for_each(fill_in_skipped);
    let mut comparison =
        Comparison { whole: stored, balance, reread, reread_bytes: noted.len(), trials: Vec::new() };
    comparison.check(stored, with_skipped.as_ref().unwrap_or(understood))
}

/// For each name of a field, how many times more it is stored than understood. Names are counted, and not
/// matched by place, because a set may come back in another order.
pub(super) struct Balance<'a>(BTreeMap<&'a str, i64>);

impl<'a> Balance<'a> {
    pub fn of(stored: &'a Value, understood: &'a Value) -> Balance<'a> {
        let mut balance = Balance(BTreeMap::new());
        balance.count(stored, 1);
        balance.count(understood, -1);
        balance
    }

    /// One of the names that the type has dropped.
    pub fn loss(&self) -> Option<&'a str> {
        self.0.iter().find(|(_, count)| **count > 0).map(|(name, _)| *name)
    }

    fn has_lost(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|count| *count > 0)
    }

    fn count(&mut self, value: &'a Value, step: i64) {
        match value {
            Value::Array(items) => items.iter().for_each(|item| self.count(item, step)),
            Value::Map(entries) => {
                for (key, value) in entries {
                    match key.as_str() {
                        Some(name) => *self.0.entry(name).or_default() += step,
                        None => self.count(key, step),
                    }
                    self.count(value, step);
                }
            }
            _ => {}
        }
    }
}

struct Comparison<'a> {
    /// All that is stored.
    whole: &'a Value,
    balance: Balance<'a>,
    reread: Reread<'a>,
    /// The length of what `reread` makes of the whole.
    reread_bytes: usize,
    /// Whether a struct of that shape reads that name.
    trials: Vec<(Shape<'a>, &'a str, bool)>,
}

impl<'a> Comparison<'a> {
    fn check(&mut self, stored: &'a Value, understood: &'a Value) -> Result<(), String> {
        match (stored, understood) {
            (Value::Array(stored), Value::Array(understood)) => stored
                .iter()
                .zip(understood)
                .try_for_each(|(stored, understood)| self.check(stored, understood)),
            (Value::Map(stored), Value::Map(understood)) => self.check_fields(stored, understood),
            _ if is_rounded(stored, understood) => Err(would_be_rounded(format_args!("{stored}"))),
            _ => Ok(()),
        }
    }

    fn check_fields(&mut self, stored: &'a [Field], understood: &'a [Field]) -> Result<(), String> {
        if have_same_names(stored, understood) {
            return stored.iter().zip(understood).try_for_each(|(stored, it)| self.check(&stored.1, &it.1));
        }
        let mut unmatched = BTreeMap::from_iter(understood.iter().map(|field| (spelling(&field.0), field)));
        let mut lost = Vec::new();
        for (name, value) in stored {
            match unmatched.remove(&spelling(name)) {
                Some((_, understood)) => self.check(value, understood)?,
                None => lost.extend(name.as_str().filter(|name| self.balance.has_lost(name))),
            }
        }
        if unmatched.is_empty() || lost.is_empty() {
            return Ok(());
        }
        let shape = Shape::from_iter(understood.iter().filter_map(|(name, _)| name.as_str()));
        let (aliases, strangers): (Vec<_>, Vec<_>) =
            lost.into_iter().partition(|name| self.reads(&shape, stored, name));
        let Some(stranger) = strangers.first() else { return Ok(()) };
        // Each alias accounts for one of the fields that are not stored under their own names.
        let unmatched = unmatched.into_values().filter_map(|(name, _)| name.as_str());
        let missing = unmatched.filter(|name| self.reads(&shape, stored, name)).nth(aliases.len());
        missing.map_or(Ok(()), |field| Err(looks_renamed(field, stranger)))
    }

    /// Whether the struct that has these `stored` fields minds being given `name` twice, with nonsense for a value.
    fn reads(&mut self, shape: &Shape<'a>, stored: &'a [Field], name: &'a str) -> bool {
        let earlier = self.trials.iter().find(|trial| trial.1 == name && trial.0 == *shape);
        if let Some((.., reads)) = earlier {
            return *reads;
        }
        if self.trials.len() == MAX_TRIALS || self.trials.len() * self.reread_bytes > MAX_TRIED_BYTES {
            return true;
        }
        let reread = (self.reread)(&encode(&with_nonsense(self.whole, stored, name)));
        // An untagged enum may not fail, but take another variant.
        let reads = reread.is_none_or(|bytes| bytes.len() != self.reread_bytes);
        self.trials.push((shape.clone(), name, reads));
        reads
    }
}

/// Any key, in a form that can be ordered.
fn spelling(key: &Value) -> Result<&str, String> {
    key.as_str().ok_or_else(|| key.to_string())
}

fn have_same_names(one: &[Field], other: &[Field]) -> bool {
    one.iter().map(|(name, _)| name).eq(other.iter().map(|(name, _)| name))
}

fn is_rounded(stored: &Value, understood: &Value) -> bool {
    let integer = stored.as_i64().map(i128::from).or(stored.as_u64().map(i128::from));
    match (stored, integer, understood) {
        (&Value::F64(stored), _, &Value::F32(read)) => stored as f32 == read && stored != f64::from(read),
        (_, Some(stored), &Value::F32(read)) => stored as f32 == read && stored != read as i128,
        (_, Some(stored), &Value::F64(read)) => stored as f64 == read && stored != read as i128,
        _ => false,
    }
}

/// A copy of `value`, in which the map at `place` ends in two more entries.
fn with_nonsense(value: &Value, place: &[Field], name: &str) -> Value {
    let copy = |part| with_nonsense(part, place, name);
    match value {
        Value::Array(items) => Value::Array(items.iter().map(copy).collect()),
        Value::Map(fields) if std::ptr::eq(&fields[..], place) => {
            Value::Map([place, &vec![(name.into(), Value::Ext(0, vec![0])); 2]].concat())
        }
        Value::Map(fields) => Value::Map(fields.iter().map(|(key, it)| (key.clone(), copy(it))).collect()),
        other => other.clone(),
    }
}

/// Replaces each struct's note with the fields that it names, as nil.
fn fill_in_skipped(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(fill_in_skipped),
        Value::Map(fields) => {
            if let Some((_, Value::Array(names))) = fields.pop_if(|(name, _)| name.as_str() == Some(SKIPPED))
            {
                fields.extend(names.into_iter().map(|name| (name, Value::Nil)));
            }
            fields.iter_mut().flat_map(|(key, it)| [key, it]).for_each(fill_in_skipped);
        }
        _ => {}
    }
}

fn encode(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    rmpv::encode::write_value(&mut bytes, value).expect("writing to memory cannot fail");
    bytes
}

/// A zero in the place of `field` would be a wrong answer.
pub(super) fn looks_renamed(field: &str, stranger: &str) -> String {
    format!(
        "missing field `{field}`, and `{stranger}` is stored but unknown (for a rename, \
         #[serde(alias = \"{stranger}\")] is enough)"
    )
}

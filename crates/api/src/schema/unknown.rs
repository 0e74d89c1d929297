//! Stored fields that this build's types do not have, and how they are put back when the value is written.
//!
//! A field of the outermost struct belongs to the object, so it is simply kept. A field further in belongs
//! to some part that a handler may move, swap or replace, and nothing could follow it there. So the outer
//! field around it is *frozen*: kept as stored if the task leaves it alone, and otherwise the task is refused.

use std::collections::BTreeMap;
use std::fmt::Display;

use rmpv::Value;
use rmpv::decode::{Error as Unreadable, read_value_with_max_depth};

use super::misread;
use super::offsets::{Tuples, offset_loss};
use super::reader::{Notes, Part};
use super::sifting::Sieve;
use super::trials::Reread;
use crate::{Error, Result, code, reject};

/// As deep as the typed decoder goes, which stops at 1,024 levels. The untyped one counts each level twice.
pub(super) const MAX_LEVELS: usize = 2 * 1024 + 16;

pub(crate) struct Unknown {
    /// The outermost struct's own.
    fields: Vec<(Value, Value)>,
    frozen: Vec<Frozen>,
}

struct Frozen {
    /// `None` for the whole value.
    field: Option<Value>,
    stored: Value,
    /// What this build makes of `stored`.
    understood: Value,
    /// The name of one of the fields that would be lost.
    loss: String,
}

impl Unknown {
    /// Compares what is `stored` with what the type `understood` of it, wherever the notes have doubts.
    /// `noted` is the same with the writer's notes.
    pub(super) fn find(
        body: &[u8],
        [understood, noted]: [&[u8]; 2],
        notes: Notes,
        reread: Reread<'_>,
    ) -> Result<Option<Unknown>> {
        let (stored, understood) = (parse(body)?, parse(understood)?);
        let balance = Balance::of(&stored, &understood);
        misread::check(body, noted, &notes, &balance, reread).map_err(|why| reject!("{why}"))?;
        let noted = parse(noted)?;
        let (tuples, sieve) = (&Tuples::of(&noted), &Sieve::new(&stored, &understood, &noted, reread));
        let unknown =
            Unknown::by_field(&stored, &understood, notes, tuples, sieve).unwrap_or_else(|| Unknown {
                fields: Vec::new(),
                frozen: Frozen::if_lossy(None, &stored, &understood, tuples, sieve).into_iter().collect(),
            });
        Ok((!unknown.fields.is_empty() || !unknown.frozen.is_empty()).then_some(unknown))
    }

    /// Whether every name that is `stored` has been `understood`.
    pub(super) fn is_nothing(stored: &[u8], understood: &[u8]) -> Result<bool> {
        Ok(Balance::of(&parse(stored)?, &parse(understood)?).loss().is_none())
    }

    /// Whether this `name` is `stored` more often than it has been `understood`.
    pub(super) fn has_lost(stored: &[u8], understood: &[u8], name: &str) -> bool {
        matches!((parse(stored), parse(understood)), (Ok(one), Ok(other)) if Balance::of(&one, &other).has_lost(name))
    }

    /// `None` unless both are structs whose fields can be matched up.
    fn by_field(
        stored: &Value,
        understood: &Value,
        notes: Notes,
        tuples: &Tuples,
        sieve: &Sieve,
    ) -> Option<Unknown> {
        let (stored, understood) = (stored.as_map()?, understood.as_map()?);
        let mut unknown = Unknown { fields: Vec::new(), frozen: Vec::new() };
        for part in notes.suspects.into_inner() {
            let Part::Field(place) = part else { return None };
            let (name, value) = stored.get(place)?;
            if notes.strangers.borrow().contains(&place) {
                unknown.fields.push((name.clone(), value.clone()));
            } else {
                let (_, known) = understood.iter().find(|(known, _)| known == name)?;
                unknown.frozen.extend(Frozen::if_lossy(Some(name), value, known, tuples, sieve));
            }
        }
        Some(unknown)
    }

    /// Appends `written` to `buffer`, with all that is unknown back in its place.
    #[cold]
    pub(super) fn restore(&self, written: &[u8], buffer: &mut Vec<u8>, what: &dyn Display) -> Result<()> {
        let mut value = parse(written)?;
        for Frozen { field, stored, understood, loss } in &self.frozen {
            let part = match (field, &mut value) {
                (None, whole) => Some(whole),
                (Some(field), Value::Map(fields)) => {
                    fields.iter_mut().find(|(name, _)| name == field).map(|(_, part)| part)
                }
                (Some(_), _) => None,
            };
            match (part.filter(|part| *part == understood), field.as_ref().and_then(Value::as_str)) {
                (Some(part), _) => *part = stored.clone(),
                (None, Some(field)) => {
                    return Err(would_lose(&format_args!("changing `{field}` of {what}"), loss));
                }
                (None, None) => return Err(would_lose(&format_args!("changing {what}"), loss)),
            }
        }
        for field in &self.fields {
            let Value::Map(fields) = &mut value else { return Err(self.refuse_removal(what)) };
            if fields.iter().all(|(name, _)| *name != field.0) {
                fields.push(field.clone());
            }
        }
        Ok(rmpv::encode::write_value(buffer, &value)?)
    }

    /// A task that has read a value and removes it is likely to be moving it, and cannot move all of it.
    #[cold]
    pub fn refuse_removal(&self, what: &dyn Display) -> Error {
        would_lose(&format_args!("removing {what}"), self.example())
    }

    /// The name of one of the fields.
    pub fn example(&self) -> &str {
        let own = self.fields.iter().filter_map(|(name, _)| name.as_str());
        own.chain(self.frozen.iter().map(|frozen| &*frozen.loss)).next().unwrap_or_default()
    }
}

impl Frozen {
    fn if_lossy(
        field: Option<&Value>,
        stored: &Value,
        understood: &Value,
        tuples: &Tuples,
        sieve: &Sieve<'_>,
    ) -> Option<Frozen> {
        if stored == understood {
            return None;
        }
        let balance = Balance::of(stored, understood);
        let loss =
            balance.loss().or_else(|| offset_loss(field, [stored, understood], &balance, tuples, sieve))?;
        let (field, loss) = (field.cloned(), loss.to_owned());
        Some(Frozen { field, stored: stored.clone(), understood: understood.clone(), loss })
    }
}

/// For each name of a field, how many times more it is stored than understood. Names are counted, and not
/// matched by place, because a set may come back in another order.
pub(super) struct Balance<'a>(BTreeMap<&'a str, i64>);

impl<'a> Balance<'a> {
    fn of(stored: &'a Value, understood: &'a Value) -> Balance<'a> {
        let mut balance = Balance(BTreeMap::new());
        balance.count(stored, 1);
        balance.count(understood, -1);
        balance
    }

    /// One of the names that the type has dropped.
    fn loss(&self) -> Option<&'a str> {
        self.0.iter().find(|(_, count)| **count > 0).map(|(name, _)| *name)
    }

    pub fn is_even(&self, name: &str) -> bool {
        self.0.get(name).is_none_or(|count| *count == 0)
    }

    pub fn has_lost(&self, name: &str) -> bool {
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

pub(super) fn parse(mut bytes: &[u8]) -> Result<Value, Unreadable> {
    read_value_with_max_depth(&mut bytes, MAX_LEVELS)
}

fn would_lose(deed: &dyn Display, field: &str) -> Error {
    reject!(
        code = code::OUTDATED,
        "{deed} would lose the stored field `{field}`, which this build does not know: try again when every \
         node runs the newer build, or if the field was removed on purpose, give the type a new version"
    )
}

//! Compares what is stored with what a type has made of it, for where serde reads out of our sight: in tagged
//! and untagged enums, and in flattened structs.

use std::collections::BTreeMap;

use rmpv::Value;

use super::numbers::would_be_rounded;

/// For each name of a field, how many times more it is stored than understood. Names are counted, and not
/// matched by place, because a set may come back in another order.
pub(super) struct Balance<'a>(BTreeMap<&'a str, i64>);

type Field = (Value, Value);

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

    /// Fails if the type has taken something in `stored` for what it is not.
    pub fn check(&self, stored: &Value, understood: &Value) -> Result<(), String> {
        match (stored, understood) {
            (Value::Array(stored), Value::Array(understood)) => stored
                .iter()
                .zip(understood)
                .try_for_each(|(stored, understood)| self.check(stored, understood)),
            (Value::Map(stored), Value::Map(understood)) => self.check_fields(stored, understood),
            (&Value::F64(stored), &Value::F32(read))
                if stored as f32 == read && stored != f64::from(read) =>
            {
                Err(would_be_rounded(stored))
            }
            _ => Ok(()),
        }
    }

    fn check_fields(&self, stored: &[Field], understood: &[Field]) -> Result<(), String> {
        if stored.iter().map(|(name, _)| name).eq(understood.iter().map(|(name, _)| name)) {
            return stored.iter().zip(understood).try_for_each(|(stored, it)| self.check(&stored.1, &it.1));
        }
        let mut unmatched = BTreeMap::from_iter(understood.iter().map(|field| (field.0.to_string(), field)));
        let mut lost = Vec::new();
        for (name, value) in stored {
            match unmatched.remove(&name.to_string()) {
                Some((_, understood)) => self.check(value, understood)?,
                None => lost.extend(self.name_with_sign(name, 1).map(|name| (name, value))),
            }
        }
        // A field that has been read through an alias has only changed its name.
        let (made_up, aliased): (Vec<_>, Vec<_>) = (unmatched.into_values())
            .filter_map(|(name, value)| Some((self.name_with_sign(name, -1)?, value)))
            .partition(|(_, value)| lost.iter().all(|(_, lost)| !may_come_from(value, lost)));
        match made_up.first().zip(lost.get(aliased.len())) {
            Some(((field, _), (stranger, _))) => Err(looks_renamed(field, stranger)),
            None => Ok(()),
        }
    }

    fn name_with_sign<'v>(&self, name: &'v Value, sign: i64) -> Option<&'v str> {
        name.as_str().filter(|name| self.0.get(*name).is_some_and(|count| count.signum() == sign))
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

/// Reading may widen a number, follow a variant's alias, fill in fields or reorder a set. It empties nothing.
fn may_come_from(understood: &Value, stored: &Value) -> bool {
    match (understood, stored) {
        _ if understood == stored => true,
        (Value::String(text), Value::String(_)) => !text.as_bytes().is_empty(),
        (Value::Array(items), Value::Array(_)) => !items.is_empty(),
        (Value::Map(entries), Value::Map(_) | Value::Array(_) | Value::String(_)) => !entries.is_empty(),
        _ => understood.is_number() && understood.as_f64() == stored.as_f64(),
    }
}

/// A zero in the place of `field` would be a wrong answer.
pub(super) fn looks_renamed(field: &str, stranger: &str) -> String {
    format!(
        "missing field `{field}`, and `{stranger}` is stored but unknown (for a rename, \
         #[serde(alias = \"{stranger}\")] is enough)"
    )
}

//! What a game's own function ignores in a map or a string, as with `#[serde(from)]`.
//!
//! It may be a newer build's, or be dropped on purpose, and nothing tells which. So no task is refused for it. But a
//! field of the outermost struct that a task has left alone stays as it is stored.

use std::collections::BTreeMap;

use rmpv::ValueRef as Value;

use super::excerpt::encode;
use super::noted::{digest, parse, text};

/// The body that has been `written`, with such fields as they were `stored`. `None` if it has none.
///
/// The type has `understood` what was stored, and was `given` the strings at these addresses as data, and not as names.
pub(super) fn restore([stored, understood, written]: [&[u8]; 3], mut given: Vec<usize>) -> Option<Vec<u8>> {
    let [Ok(Value::Map(stored)), Ok(Value::Map(understood)), Ok(Value::Map(mut written))] =
        [stored, understood, written].map(parse)
    else {
        return None;
    };
    let [stored, understood] = [&stored, &understood]
        .map(|fields| BTreeMap::from_iter(fields.iter().map(|(name, field)| (encode([name]), field))));
    given.sort_unstable();
    let mut has_any = false;
    for (name, field) in &mut written {
        let name = encode([&*name]);
        if let (Some(stored), Some(understood)) = (stored.get(&name), understood.get(&name))
            && has_ignored(stored, understood, &given)
            && encode([&in_order_of(field, understood)]) == encode([&*field])
        {
            (*field, has_any) = (in_order_of(field, stored), true);
        }
    }
    has_any.then(|| encode([&Value::Map(written)]))
}

/// Whether fewer values have come back, or one of the `given` strings has not. An alias does neither.
fn has_ignored(stored: &Value, understood: &Value, given: &[usize]) -> bool {
    let [had, has] = [stored, understood].map(|value| {
        let mut plain = Vec::new();
        list_plain(value, &mut plain);
        plain
    });
    if had.len() > has.len() {
        return true;
    }
    let mut surplus = BTreeMap::<&str, i64>::new();
    let is_given = |text: &&str| given.binary_search(&text.as_ptr().addr()).is_ok();
    had.iter().flatten().copied().filter(is_given).for_each(|text| *surplus.entry(text).or_default() += 1);
    has.iter().flatten().for_each(|text| *surplus.entry(text).or_default() -= 1);
    surplus.values().any(|count| *count > 0)
}

/// Each key and value that has no parts, and its text if it has one.
fn list_plain<'a>(value: &Value<'a>, plain: &mut Vec<Option<&'a str>>) {
    match value {
        Value::Array(items) => items.iter().for_each(|item| list_plain(item, plain)),
        Value::Map(entries) => {
            entries.iter().flat_map(|(key, it)| [key, it]).for_each(|part| list_plain(part, plain))
        }
        other => plain.push(text(other)),
    }
}

/// The `value`, with its maps in the order of the `model`'s. A `HashMap` has a new order each time, and a task may
/// have chosen that of another kind of map.
fn in_order_of<'a>(model: &Value, value: &Value<'a>) -> Value<'a> {
    match (model, value) {
        (Value::Array(models), Value::Array(items)) if models.len() == items.len() => {
            Value::Array(models.iter().zip(items).map(|(model, item)| in_order_of(model, item)).collect())
        }
        (Value::Map(models), Value::Map(entries)) => {
            let models =
                BTreeMap::from_iter((0..).zip(models).map(|(at, (key, it))| (digest(key), (at, it))));
            let mut entries = Vec::from_iter(entries.iter().map(|(key, it)| {
                let (at, model) = models.get(&digest(key)).copied().unwrap_or((usize::MAX, &Value::Nil));
                (at, (key.clone(), in_order_of(model, it)))
            }));
            entries.sort_by_key(|(at, _)| *at);
            Value::Map(entries.into_iter().map(|(_, entry)| entry).collect())
        }
        _ => value.clone(),
    }
}

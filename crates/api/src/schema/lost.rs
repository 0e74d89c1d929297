//! A higher revision may change the values that it reads, but may lose no stored name unless it is told to drop that.
//!
//! Plain structs tell what they make of each name. This finds the others: those in a tagged, untagged or flattened type, and the
//! keys of a map that the game's own code picks from.

use std::collections::BTreeMap;

use rmpv::ValueRef as Value;

use super::notes::Notes;
use super::plain::text;
use super::unknown::dropped_name;
use super::within::{Entry, fit, is_plain_key, items, pair_up};
use super::writer::SET_MARK;

/// One such name that would not be written back. `marked` is what would, with its sets marked.
pub(super) fn name<'a>(stored: &Value<'a>, marked: &Value<'a>, notes: &Notes) -> Option<&'a str> {
    fit(stored, marked, notes).err()?;
    match (stored, marked) {
        (Value::Map(stored), Value::Map(marked)) if stored.iter().all(|it| is_plain_key(&it.0)) => {
            among_entries(stored, marked, notes)
        }
        (Value::Array(stored), Value::Array(marked)) if stored.len() == marked.len() && !items(marked).1 => {
            stored.iter().zip(marked).find_map(|(stored, marked)| name(stored, marked, notes))
        }
        (Value::Array(all), Value::Array(written)) => {
            by_count(stored, marked, notes).or_else(|| among_alike(all, written, notes))
        }
        _ => by_count(stored, marked, notes),
    }
}

/// For parts that cannot be matched up.
fn by_count<'a>(stored: &Value<'a>, marked: &Value<'a>, notes: &Notes) -> Option<&'a str> {
    dropped_name(&expected(stored, notes), marked, |name| !notes.taken.has(name))
}

/// One variant may gain the name that another loses. So items that share a text, such as their tag, are counted by themselves.
fn among_alike<'a>(stored: &[Value<'a>], marked: &[Value<'a>], notes: &Notes) -> Option<&'a str> {
    let mut groups = BTreeMap::<_, [Vec<Value>; 2]>::new();
    for (side, item) in
        [stored, marked].into_iter().enumerate().flat_map(|(side, all)| all.iter().map(move |it| (side, it)))
    {
        let Value::Map(fields) = item else { continue };
        for shared in fields.iter().filter_map(|(name, value)| text(name).zip(text(value))) {
            groups.entry(shared).or_default()[side].push(item.clone());
        }
    }
    groups.into_values().filter(|it| !it[1].is_empty()).find_map(|[stored, mut marked]| {
        marked.push(Value::Ext(SET_MARK, &[]));
        by_count(&Value::Array(stored), &Value::Array(marked), notes)
    })
}

fn among_entries<'a>(stored: &[Entry<'a>], marked: &[Entry<'a>], notes: &Notes) -> Option<&'a str> {
    let pairs = pair_up(stored, marked, notes);
    let mut misfits = stored.iter().zip(&pairs).filter(|(_, (_, fit))| fit.is_err());
    misfits.find_map(|((key, value), (place, _))| match *place {
        Some(at) => name(value, &marked[at].1, notes),
        None if !notes.taken.has(key) => text(key),
        // The type has read it. It is an alias of one of the new names, or else a field that is no longer written.
        None => {
            let new = (0..marked.len()).filter(|&at| pairs.iter().all(|it| it.0 != Some(at)));
            new.map(|at| name(value, &marked[at].1, notes)).min()?
        }
    })
}

/// The value without what a struct has passed over, or the build is to drop.
fn expected<'a>(value: &Value<'a>, notes: &Notes) -> Value<'a> {
    match value {
        Value::Array(all) => Value::Array(all.iter().map(|it| expected(it, notes)).collect()),
        Value::Map(all) => {
            let kept = all.iter().filter(|it| !notes.is_left_out(&it.0));
            Value::Map(kept.map(|it| (expected(&it.0, notes), expected(&it.1, notes))).collect())
        }
        plain => plain.clone(),
    }
}

//! Clears a name that [`sifting`](super::sifting) cannot, because its collection must be read whole.
//!
//! A loss can only hide behind a gain. So the items that are stored without the name make way for those that the type
//! has written without it, which have nothing more to gain. If the type makes the same of that *blend*, then the items
//! that were stored with the name are those that have come back with it, unless it [makes up](may_make_up) some.

use std::collections::{BTreeMap, BTreeSet};
use std::ptr;

use rmpv::Value;

use super::offsets::{digest, turn};
use super::sifting::{Step, follow};

/// Each takes a read of the whole.
const MAX_SUSPECTS: usize = 16;

/// Which of the two gives the items their places. A list may be read by those, so both must be tried.
#[derive(Clone, Copy)]
pub(super) enum Places {
    Stored,
    Understood,
}

/// For a `name` of the structs that `steps` lead to. `None` if some collection has gained or lost it, or cannot be
/// matched with what has become of it.
pub(super) fn blend(
    stored: &Value,
    understood: &Value,
    steps: &[Step],
    name: &str,
    places: Places,
) -> Option<Value> {
    Blender { name, places, may_have_moved: false }.blend(stored, understood, steps)
}

/// Whether the type may have added an item with the `name` as it read. In a set, that can stand in for one which has lost
/// the name and merged with another. Such an item is not stored as it is, and comes back though it is left out.
pub(super) fn may_make_up(
    [stored, understood, noted]: [&Value; 3],
    steps: &[Step],
    name: &str,
    read: impl Fn(&Value) -> Option<Value>,
) -> bool {
    let Some(innermost) = steps.iter().rposition(|it| it.is_of_collection()) else { return false };
    let (to_items, rest) = steps.split_at(innermost + 1);
    let items = follow(understood, to_items);
    let mut surplus = BTreeMap::<u64, isize>::new();
    for (items, step) in [(&items, 1), (&follow(stored, to_items), -1)] {
        items.iter().for_each(|it| *surplus.entry(summary(it)).or_default() += step);
    }
    let (mut suspects, without): (Vec<_>, Vec<_>) =
        items.into_iter().partition(|it| count(it, rest, name) > 0);
    suspects.retain(|it| surplus[&summary(it)] > 0);
    let places = |items: &[&Value]| BTreeSet::from_iter(items.iter().map(|it| ptr::from_ref(*it)));
    let fillers = places(&without);
    // Whether any has come back, and how many items there are then.
    let leave_out = |suspects: &[&Value]| {
        let trial = overwrite(understood, &places(suspects), &fillers);
        let read = read(&trial)?;
        Some((count(&read, steps, name) > count(&trial, steps, name), follow(&read, to_items).len()))
    };
    // One read does for a list that merges nothing. A set that is too short without an item has not made that up.
    !suspects.is_empty()
        && leave_out(&suspects) != Some((false, follow(noted, to_items).len()))
        && (suspects.len() > MAX_SUSPECTS || suspects.chunks(1).filter_map(leave_out).any(|it| it.0))
}

/// Each `chosen` item makes way for a copy of one of the `fillers` in its collection. Without one, that has lost nothing.
fn overwrite(whole: &Value, chosen: &BTreeSet<*const Value>, fillers: &BTreeSet<*const Value>) -> Value {
    let is_in = |set: &BTreeSet<_>, part: &Value| set.contains(&ptr::from_ref(part));
    let copy = |part: &Value| overwrite(part, chosen, fillers);
    match whole {
        Value::Array(items) => {
            let filler = items.iter().find(|it| is_in(fillers, it));
            Value::Array(
                items.iter().map(|it| copy(filler.filter(|_| is_in(chosen, it)).unwrap_or(it))).collect(),
            )
        }
        Value::Map(entries) => {
            let is_in = |set, entry: &(_, _)| is_in(set, &entry.0) || is_in(set, &entry.1);
            let filler = entries.iter().find(|it| is_in(fillers, it));
            let entries = entries.iter().map(|it| filler.filter(|_| is_in(chosen, it)).unwrap_or(it));
            Value::Map(entries.map(|(key, it)| (copy(key), copy(it))).collect())
        }
        plain => plain.clone(),
    }
}

#[derive(Clone, Copy)]
struct Blender<'a> {
    name: &'a str,
    places: Places,
    /// The two are in items that were matched by their order. So they must agree in all that could decide on a variant.
    may_have_moved: bool,
}

impl Blender<'_> {
    fn blend(self, stored: &Value, understood: &Value, steps: &[Step]) -> Option<Value> {
        match [stored, understood].map(|it| count(it, steps, self.name)) {
            [0, 0] => return Some(understood.clone()),
            [had, has] if had != has => return None,
            _ => {}
        }
        let (&step, rest) = steps.split_first()?;
        let is_innermost = !rest.iter().any(|it| it.is_of_collection());
        let inner = Blender { may_have_moved: self.may_have_moved || step == Step::Item, ..self };
        let part = |is_on_the_way, had: &Value, has: Option<&Value>| match is_on_the_way {
            true => inner.blend(had, has?, rest),
            false => (!self.may_have_moved || has.map(summary) == Some(summary(had))).then(|| had.clone()),
        };
        match (stored, understood, step) {
            // An item that the type has made up may stand in for one that has lost the name.
            (Value::Array(had), Value::Array(has), _) if had.len() != has.len() => None,
            (Value::Map(had), Value::Map(has), _) if step.is_of_collection() && had.len() != has.len() => {
                None
            }
            (Value::Array(had), Value::Array(has), Step::Item) if is_innermost => {
                Some(Value::Array(self.exchange(had, has, |item| count(item, rest, self.name) > 0)))
            }
            (Value::Map(had), Value::Map(has), Step::Key | Step::Value) if is_innermost => {
                let has_name =
                    |it: &(_, _)| count(if step == Step::Key { &it.0 } else { &it.1 }, rest, self.name) > 0;
                Some(Value::Map(self.exchange(had, has, has_name)))
            }
            (Value::Array(had), Value::Array(has), _) => {
                let is_on_the_way = |at| step == Step::Item || step == Step::OfTuple(at);
                let items = had.iter().enumerate().map(|(at, it)| part(is_on_the_way(at), it, has.get(at)));
                items.collect::<Option<_>>().map(Value::Array)
            }
            (Value::Map(had), Value::Map(has), Step::Value | Step::Field(_)) => {
                let is_on_the_way = |key| step == Step::Value || step == Step::Field(turn(key));
                let has = BTreeMap::from_iter(has.iter().map(|(key, it)| (summary(key), it)));
                let entries = had.iter().map(|(key, it)| {
                    Some((key.clone(), part(is_on_the_way(key), it, has.get(&summary(key)).copied())?))
                });
                entries.collect::<Option<_>>().map(Value::Map)
            }
            _ => None,
        }
    }

    fn exchange<T: Clone>(self, stored: &[T], understood: &[T], has_name: impl Fn(&T) -> bool) -> Vec<T> {
        let mut with = stored.iter().filter(|it| has_name(it));
        let mut without = understood.iter().filter(|it| !has_name(it));
        let pattern = match self.places {
            Places::Stored => stored,
            Places::Understood => understood,
        };
        let next = |it| if has_name(it) { with.next() } else { without.next() };
        let items = Vec::from_iter(pattern.iter().filter_map(next));
        items.into_iter().chain(without).cloned().collect()
    }
}

fn count(whole: &Value, steps: &[Step], name: &str) -> usize {
    let fields = follow(whole, steps).into_iter().filter_map(Value::as_map).flatten();
    fields.filter(|(key, _)| key.as_str() == Some(name)).count()
}

fn summary(value: &Value) -> u64 {
    digest(value, &mut drop)
}

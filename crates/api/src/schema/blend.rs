//! Clears a name that [`sifting`](super::sifting) cannot, because its collection must be read whole.
//!
//! A loss can only hide behind a gain. So the items that are stored without the name make way for those that the type
//! has written without it, which have nothing more to gain. If the type makes the same of that *blend*, then the items
//! that were stored with the name are those that have come back with it.

use std::collections::BTreeMap;

use rmpv::Value;

use super::offsets::{digest, turn};
use super::sifting::{Step, follow};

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

#[derive(Clone, Copy)]
struct Blender<'a> {
    name: &'a str,
    places: Places,
    /// The two are in items that were matched by their order. So they must agree in all that could decide on a variant.
    may_have_moved: bool,
}

impl Blender<'_> {
    fn blend(self, stored: &Value, understood: &Value, steps: &[Step]) -> Option<Value> {
        match [stored, understood].map(|it| self.count(it, steps)) {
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
                Some(Value::Array(self.exchange(had, has, |item| self.count(item, rest) > 0)))
            }
            (Value::Map(had), Value::Map(has), Step::Key | Step::Value) if is_innermost => {
                let has_name =
                    |it: &(_, _)| self.count(if step == Step::Key { &it.0 } else { &it.1 }, rest) > 0;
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

    fn count(self, whole: &Value, steps: &[Step]) -> usize {
        let fields = follow(whole, steps).into_iter().filter_map(Value::as_map).flatten();
        fields.filter(|(key, _)| key.as_str() == Some(self.name)).count()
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

fn summary(value: &Value) -> u64 {
    digest(value, &mut drop)
}

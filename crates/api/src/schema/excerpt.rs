//! The little of a stored value that a [trial](super::trials) of one of its maps needs.

use std::collections::BTreeSet;

use rmpv::ValueRef as Value;

/// A longer list is no tuple or array, and a longer map is hardly a struct. So a type can do without their items.
pub(super) const MAX_KEPT_ITEMS: usize = 32;
/// A longer string is no tag or reference.
const MAX_KEPT_BYTES: usize = 512;

pub(super) type Field<'a> = (Value<'a>, Value<'a>);

/// How much is left out of what is not on the way to the map.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cut {
    /// As `Most`, and what follows the way in a tuple. The type will miss that, but only once it has read the map.
    Rest,
    /// All but one item of each collection, and whatever is long.
    Most,
    /// As `Most`, but nothing of the map itself.
    Around,
    Long,
    Nothing,
}

/// The stored lists and maps that the type has taken for collections, and not for tuples or structs.
#[derive(Default)]
pub(super) struct Collections(BTreeSet<usize>);

impl Collections {
    pub fn add(&mut self, stored: &Value) {
        self.0.insert(std::ptr::from_ref(stored).addr());
    }

    /// A copy of `value`, with `more` at the front and the back of the map at `path`. A path counts a map's keys and values in
    /// turn. Unless the cut is `Nothing`, the way there is the last entry of each map.
    pub fn excerpt<'a>(
        &self,
        value: &Value<'a>,
        path: Option<&[usize]>,
        cut: Cut,
        more: [&[Field<'a>]; 2],
    ) -> Value<'a> {
        let is_there = path.is_some_and(<[usize]>::is_empty);
        let cut = if is_there && cut == Cut::Around { Cut::Nothing } else { cut };
        let may_cut = cut != Cut::Nothing;
        let is_collection = matches!(cut, Cut::Rest | Cut::Most | Cut::Around)
            && self.0.contains(&std::ptr::from_ref(value).addr());
        let copy = |at, part| self.excerpt(part, path.and_then(|path| path.strip_prefix(&[at])), cut, more);
        let way = |stride| path.and_then(<[usize]>::first).map(|at| at / stride).filter(|_| may_cut);
        let kept = |length: usize, stride| match way(stride) {
            Some(at) if cut == Cut::Rest && stride == 1 && !is_collection => 0..at + 1,
            _ if !may_cut || is_there || length <= MAX_KEPT_ITEMS && !is_collection => 0..length,
            Some(at) => at..at + 1,
            None => 0..length.min(1),
        };
        match value {
            Value::Array(items) => {
                Value::Array(kept(items.len(), 1).map(|at| copy(at, &items[at])).collect())
            }
            Value::Map(fields) => {
                let field = |at: usize| (copy(2 * at, &fields[at].0), copy(2 * at + 1, &fields[at].1));
                let places = kept(fields.len(), 2).filter(|at| Some(*at) != way(2)).chain(way(2));
                let [front, back] = more.map(|more| more.iter().filter(|_| is_there).cloned());
                Value::Map(front.chain(places.map(field)).chain(back).collect())
            }
            Value::String(text) if may_cut && text.as_bytes().len() > MAX_KEPT_BYTES => "".into(),
            Value::Binary(bytes) if may_cut && bytes.len() > MAX_KEPT_BYTES => Value::Binary(&[]),
            other => other.clone(),
        }
    }
}

pub(super) fn encode<'a>(values: impl IntoIterator<Item = &'a Value<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for value in values {
        rmpv::encode::write_value_ref(&mut bytes, value).expect("writing to memory cannot fail");
    }
    bytes
}

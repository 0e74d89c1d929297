//! Finds out whether a struct that is out of our sight reads a name: it does if it minds being given that name
//! twice, with nonsense for a value. And whether it has a field for a value: serde takes a field's number for its name.

use std::collections::BTreeMap;

use rmpv::ValueRef as Value;

use super::misread::is_reordering;
use super::unknown::Unknown;
use crate::host::MAX_OBJECT_BYTES;

/// What the trials of one read may decode in all, so that it is not taken for a runaway.
const MAX_TRIED_BYTES: usize = 4 * MAX_OBJECT_BYTES;
/// The least that a decoding counts for.
const LEAST_BYTES: usize = 512;
/// A longer list is no tuple or array, and a longer map is hardly a struct. So a type can do without their items.
const MAX_KEPT_ITEMS: usize = 32;
/// A longer string is no tag or reference.
const MAX_KEPT_BYTES: usize = 512;
/// How many fields of a struct may be skipped, for the others' numbers to be tried still.
const SPARE_NUMBERS: usize = 8;
const NONSENSE: Value = Value::Ext(0, &[0]);

/// How much a trial leaves out of what is not on its way.
#[derive(Clone, Copy, PartialEq)]
enum Cut {
    /// Short lists of maps or lists too, though these may be tuples.
    Most,
    Long,
    Nothing,
}

pub(super) type Field<'a> = (Value<'a>, Value<'a>);

/// Reads bytes as the type, and gives what that writes. `None` if they do not fit.
pub(super) type Reread<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<u8>>;

pub(super) struct Trials<'a> {
    whole: &'a Value<'a>,
    reread: Reread<'a>,
    tried_bytes: usize,
    verdicts: BTreeMap<Vec<u8>, bool>,
}

impl<'a> Trials<'a> {
    pub fn new(whole: &'a Value<'a>, reread: Reread<'a>) -> Trials<'a> {
        Trials { whole, reread, tried_bytes: 0, verdicts: BTreeMap::new() }
    }

    /// Whether the map at `path` reads `name`. A path counts a map's keys and values in turn. A `question` that
    /// has been asked before gets the same verdict.
    pub fn reads(&mut self, path: &[usize], name: &str, question: Option<Vec<u8>>) -> Result<bool, String> {
        self.ask(name, question, |trials| {
            let Some((cut, before)) = trials.begin(path, &[Cut::Long, Cut::Nothing]) else { return false };
            // An untagged enum may not fail, but take another variant.
            let after = trials.read(path, cut, &vec![(name.into(), NONSENSE); 2]);
            after.is_none_or(|after| after.len() != before.len())
        })
    }

    /// Whether the `value` of `name` would add to what is read of the map at `path`, under some other name. That
    /// may be in an earlier variant of an untagged enum, or in a field that is left out without a word.
    ///
    /// The map has `length` entries. If it can only be one struct, that has written `written` fields.
    pub fn has_field_for(
        &mut self,
        path: &[usize],
        (name, value): (&str, &Value<'a>),
        (length, written): (usize, Option<usize>),
        question: Vec<u8>,
    ) -> Result<bool, String> {
        self.ask(name, Some(question), |trials| {
            let Some((cut, before)) = trials.begin(path, &[Cut::Most, Cut::Long, Cut::Nothing]) else {
                return false;
            };
            let mut read = |number: usize, value| trials.read(path, cut, &[((number as u64).into(), value)]);
            if written.is_some_and(|next| read(next, NONSENSE).is_some()) {
                return false;
            }
            let adds = |after: Vec<u8>| {
                !is_reordering(&before, &after) && Unknown::is_nothing(&before, &after) == Ok(true)
            };
            (0..length + SPARE_NUMBERS)
                .any(|number| read(number, excerpt(value, None, cut, &[])).is_some_and(adds))
        })
    }

    fn ask(
        &mut self,
        name: &str,
        question: Option<Vec<u8>>,
        trial: impl FnOnce(&mut Self) -> bool,
    ) -> Result<bool, String> {
        if let Some(verdict) = question.as_ref().and_then(|it| self.verdicts.get(it)) {
            return Ok(*verdict);
        }
        if self.tried_bytes >= MAX_TRIED_BYTES {
            return Err(format!("`{name}` is stored in too many places to make sure that each reads it"));
        }
        let verdict = trial(self);
        self.verdicts.extend(question.map(|question| (question, verdict)));
        Ok(verdict)
    }

    /// The first of these cuts that the type can bear, and what it then writes.
    fn begin(&mut self, path: &[usize], cuts: &[Cut]) -> Option<(Cut, Vec<u8>)> {
        cuts.iter().find_map(|&cut| Some((cut, self.read(path, cut, &[])?)))
    }

    fn read(&mut self, path: &[usize], cut: Cut, more: &[Field]) -> Option<Vec<u8>> {
        let bytes = encode([&excerpt(self.whole, Some(path), cut, more)]);
        self.tried_bytes += bytes.len().max(LEAST_BYTES);
        (self.reread)(&bytes)
    }
}

/// A copy of `value`, with `more` in the map at `path`. It may lack whatever is long and is not on the way there.
fn excerpt<'a>(value: &Value<'a>, path: Option<&[usize]>, cut: Cut, more: &[Field<'a>]) -> Value<'a> {
    let may_cut = cut != Cut::Nothing;
    let holds_many =
        matches!(value, Value::Array(items) if matches!(items[..], [Value::Array(_) | Value::Map(_), ..]));
    let most_kept = if cut == Cut::Most && holds_many { 2 } else { MAX_KEPT_ITEMS };
    let copy = |at, part| excerpt(part, path.and_then(|path| path.strip_prefix(&[at])), cut, more);
    let is_there = path.is_some_and(<[usize]>::is_empty);
    let kept = |length, stride| match path.and_then(<[usize]>::first) {
        _ if !may_cut || is_there || length <= most_kept => 0..length,
        Some(at) => at / stride..at / stride + 1,
        None => 0..0,
    };
    match value {
        Value::Array(items) => Value::Array(kept(items.len(), 1).map(|at| copy(at, &items[at])).collect()),
        Value::Map(fields) => {
            let field = |at: usize| (copy(2 * at, &fields[at].0), copy(2 * at + 1, &fields[at].1));
            let more = more.iter().filter(|_| is_there).cloned();
            Value::Map(kept(fields.len(), 2).map(field).chain(more).collect())
        }
        Value::String(text) if may_cut && text.as_bytes().len() > MAX_KEPT_BYTES => "".into(),
        Value::Binary(bytes) if may_cut && bytes.len() > MAX_KEPT_BYTES => Value::Binary(&[]),
        other => other.clone(),
    }
}

pub(super) fn encode<'a>(values: impl IntoIterator<Item = &'a Value<'a>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for value in values {
        rmpv::encode::write_value_ref(&mut bytes, value).expect("writing to memory cannot fail");
    }
    bytes
}

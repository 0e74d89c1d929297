//! Finds out whether a struct that is out of our sight reads a name: it does if it minds being given that name
//! twice, with nonsense for a value.

use std::collections::BTreeMap;

use rmpv::ValueRef as Value;

use crate::host::MAX_OBJECT_BYTES;

/// What the trials of one read may decode in all, so that it is not taken for a runaway.
const MAX_TRIED_BYTES: usize = 4 * MAX_OBJECT_BYTES;
/// The least that a decoding counts for.
const LEAST_BYTES: usize = 512;
/// A longer list is no tuple or array, and a longer map is hardly a struct. So a type can do without their items.
const MAX_KEPT_ITEMS: usize = 32;
/// A longer string is no tag or reference.
const MAX_KEPT_BYTES: usize = 512;

pub(super) type Field<'a> = (Value<'a>, Value<'a>);

/// Reads bytes as the type, and gives the length of what that writes. `None` if they do not fit.
pub(super) type Reread<'a> = &'a dyn Fn(&[u8]) -> Option<usize>;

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
        if let Some(verdict) = question.as_ref().and_then(|it| self.verdicts.get(it)) {
            return Ok(*verdict);
        }
        if self.tried_bytes >= MAX_TRIED_BYTES {
            return Err(format!("`{name}` is stored in too many places to make sure that each reads it"));
        }
        let nonsense = vec![(name.into(), Value::Ext(0, &[0])); 2];
        let mut verdict = false;
        for may_cut in [true, false] {
            let Some(length) = self.read(path, may_cut, &[]) else { continue };
            // An untagged enum may not fail, but take another variant.
            verdict = self.read(path, may_cut, &nonsense) != Some(length);
            break;
        }
        self.verdicts.extend(question.map(|question| (question, verdict)));
        Ok(verdict)
    }

    fn read(&mut self, path: &[usize], may_cut: bool, more: &[Field]) -> Option<usize> {
        let bytes = encode([&excerpt(self.whole, Some(path), may_cut, more)]);
        self.tried_bytes += bytes.len().max(LEAST_BYTES);
        (self.reread)(&bytes)
    }
}

/// A copy of `value`, with `more` in the map at `path`. It may lack whatever is long and is not on the way there.
fn excerpt<'a>(value: &Value<'a>, path: Option<&[usize]>, may_cut: bool, more: &[Field<'a>]) -> Value<'a> {
    let copy = |at, part| excerpt(part, path.and_then(|path| path.strip_prefix(&[at])), may_cut, more);
    let is_there = path.is_some_and(<[usize]>::is_empty);
    let kept = |length, stride| match path.and_then(<[usize]>::first) {
        _ if !may_cut || is_there || length <= MAX_KEPT_ITEMS => 0..length,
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

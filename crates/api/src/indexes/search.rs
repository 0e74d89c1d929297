//! A query without its types: a stretch of one index's keys, and the objects that it names.

use std::any::TypeId;
use std::borrow::Cow;
use std::fmt::Write;
use std::ops::Bound;

use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::catalog::{Listed, unfilled};
use super::declared::Declared;
use super::order::past;
use super::upkeep;
use crate::boundary::{Access, unregistered_indexes};
use crate::codec::InlineBytes;
use crate::{Key, Need, Result, Tx, code, reject};

/// The most objects on one page. Even of the longest keys, so many fit into one page of the index's tree.
pub const MAX_FOUND: usize = 250;

/// Where a page has ended. Clients see a string. It never expires, and cannot widen a query, so it is safe to take from one.
/// It is no secret: it spells out the last object's name and indexed fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor(Bytes);

#[derive(Clone)]
pub(super) struct Search {
    object: TypeId,
    kind: &'static str,
    place: usize,
    /// What every key begins with.
    pub prefix: Vec<u8>,
    /// Each is the prefix and one more field, and stands for all keys that begin so.
    pub from: Bound<Vec<u8>>,
    pub to: Bound<Vec<u8>>,
    pub is_reversed: bool,
    pub after: Option<Cursor>,
}

impl Search {
    pub fn new(object: TypeId, kind: &'static str, place: usize) -> Search {
        let (from, to) = (Bound::Unbounded, Bound::Unbounded);
        Search { object, kind, place, prefix: Vec::new(), from, to, is_reversed: false, after: None }
    }

    /// The objects are fetched, and held against the index.
    pub fn run(&self, tx: &Tx<'_>, limit: usize) -> Result<(Vec<Key>, Option<Cursor>)> {
        let index =
            Declared::of(tx).at(self.object, self.place).ok_or_else(|| unregistered_indexes(self.kind));
        let index = tx.note_misfit(index)?;
        if !(1..=MAX_FOUND).contains(&limit) {
            let code = if limit == 0 { code::BAD_ARGUMENTS } else { code::TOO_LARGE };
            return Err(reject!(
                code = code,
                "a page of `{}` has 1 to {MAX_FOUND} objects, not {limit}",
                index.name
            ));
        }
        upkeep::catch_up(tx, &|kind| kind == self.kind)?;
        let listed = Listed::read(tx)?;
        let kept = listed.find(index).ok_or_else(|| unfilled(&index.name));
        let kept = tx.note_misfit(kept.and_then(|kept| kept.check_whole(tx, index).map(|()| kept)))?;
        let Some((from, to)) = self.span() else { return Ok((Vec::new(), None)) };
        let [from, to] = [from, to].map(|bound| bound.map(|it| InlineBytes::from(&*it)));
        let (keys, has_more) = kept.keys(tx).page((from.as_ref(), to.as_ref()), self.is_reversed, limit)?;
        let objects = Vec::from_iter(keys.iter().map(|key| index.object_in(key)));
        tx.prefetch(objects.iter().map(|key| Need { key, access: Access::Read }))?;
        for (key, object) in keys.iter().zip(&objects) {
            let is_right = match tx.stored(object)? {
                Some(value) => index.key_for(tx, object, &value)? == *key,
                None => tx.has_written(object),
            };
            tx.note_misfit(is_right.then_some(()).ok_or_else(|| kept.damage()))?;
        }
        Ok((objects, keys.last().filter(|_| has_more).map(|last| Cursor(Bytes::copy_from_slice(last)))))
    }

    /// `None` if it is empty.
    fn span(&self) -> Option<(Bound<Bytes>, Bound<Bytes>)> {
        let least = Bytes::from(match self.from.clone() {
            Bound::Unbounded => self.prefix.clone(),
            Bound::Included(start) => start,
            Bound::Excluded(start) => past(start)?,
        });
        let mut end = match self.to.clone() {
            Bound::Unbounded => past(self.prefix.clone()),
            Bound::Included(start) => past(start),
            Bound::Excluded(start) => Some(start),
        }
        .map(Bytes::from);
        let mut from = Bound::Included(least.clone());
        match &self.after {
            Some(Cursor(last)) if self.is_reversed => {
                end = end.filter(|end| end < last).or(Some(last.clone()))
            }
            Some(Cursor(last)) if *last >= least => from = Bound::Excluded(last.clone()),
            _ => {}
        }
        Some((from, end.map_or(Bound::Unbounded, Bound::Excluded)))
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut text = String::with_capacity(2 * self.0.len());
        self.0.iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
        serializer.serialize_str(&text)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Cursor, D::Error> {
        let digit = |digit: &u8| char::from(*digit).to_digit(16).map(|it| it as u8);
        let byte = |pair: &[u8]| Some(digit(pair.first()?)? << 4 | digit(pair.get(1)?)?);
        let bytes: Option<Bytes> =
            String::deserialize(deserializer)?.as_bytes().chunks(2).map(byte).collect();
        bytes.map(Cursor).ok_or_else(|| de::Error::custom("expected the `next` of an earlier page"))
    }
}

impl JsonSchema for Cursor {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Cursor".into()
    }

    fn json_schema(generator: &mut schemars::SchemaGenerator) -> schemars::Schema {
        generator.subschema_for::<String>()
    }
}

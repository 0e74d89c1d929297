//! What a handler asks an index with. Only this shell is compiled again for each game's types.

use std::any::TypeId;
use std::marker::PhantomData;
use std::ops::RangeBounds;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::order::{AsField, Ranged, write_start_of_text};
use super::search::{Cursor, Search};
use crate::{Object, Ref, Result, Tx};

/// Some of the objects in an index, not yet read. `#[index(by_price = ...)]` gives the type a function `by_price()`, for all of them.
///
/// `Fields` are the types of the fields that can still be narrowed down, as in `(u32, (u64, ()))`.
#[must_use = "a query reads nothing until `.page(tx, limit)` or `.first(tx)` is called"]
pub struct Query<T, Fields>(Search, PhantomData<fn() -> (T, Fields)>);

/// One page of a [`Query`]. It is fit to be a reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(bound = "T: Object")]
#[schemars(rename = "Found_{T}", bound = "T: Object + JsonSchema")]
pub struct Found<T> {
    /// As many as were asked for, unless there are no more.
    pub entries: Vec<(Ref<T>, T)>,
    /// What to pass to `after` for the next page, which may turn out to be empty. `None` on the last page.
    pub next: Option<Cursor>,
}

impl<T: Object, Next, Rest> Query<T, (Next, Rest)> {
    /// Only those whose next field has this value. Call it again for the field after that.
    pub fn prefix(mut self, value: impl AsField<Next>) -> Query<T, Rest> {
        value.write_field(&mut self.0.prefix);
        Query(self.0, PhantomData)
    }

    /// Only those whose next field is in this range.
    pub fn range(mut self, values: impl RangeBounds<Next>) -> Query<T, ()>
    where
        Next: Ranged,
    {
        let start = |value: &Next| {
            let mut start = self.0.prefix.clone();
            value.write_key(&mut start);
            start
        };
        (self.0.from, self.0.to) = (values.start_bound().map(start), values.end_bound().map(start));
        Query(self.0, PhantomData)
    }
}

impl<T: Object, Rest> Query<T, (String, Rest)> {
    /// Only those whose next field starts with this text, in the same case.
    pub fn starts_with(mut self, text: &str) -> Query<T, ()> {
        write_start_of_text(text, &mut self.0.prefix);
        Query(self.0, PhantomData)
    }
}

impl<T: Object, Fields> Query<T, Fields> {
    /// For the derive's output only.
    #[doc(hidden)]
    pub fn of_index(place: usize) -> Self {
        Query(Search::new(TypeId::of::<T>(), T::KIND, place), PhantomData)
    }

    /// The same objects, the other way round.
    pub fn rev(mut self) -> Self {
        self.0.is_reversed ^= true;
        self
    }

    /// Only those that come after the last page's [`next`](Found::next).
    pub fn after(mut self, cursor: Option<Cursor>) -> Self {
        self.0.after = cursor;
        self
    }

    /// The first `limit` of them, with this task's changes so far. Fails with `too_large` above
    /// [`MAX_FOUND`](super::MAX_FOUND), and with `in_use` while a write guard of this kind of object is held.
    pub fn page(&self, tx: &Tx, limit: usize) -> Result<Found<T>> {
        let (keys, next) = self.0.run(tx, limit)?;
        let mut entries = Vec::with_capacity(keys.len());
        for key in keys {
            let name = Ref::from_key(key);
            let object = T::clone(&*tx.read(&name)?);
            entries.push((name, object));
        }
        Ok(Found { entries, next })
    }

    /// The first of them, if there is any.
    pub fn first(&self, tx: &Tx) -> Result<Option<(Ref<T>, T)>> {
        Ok(self.page(tx, 1)?.entries.pop())
    }
}

impl<T, Fields> Clone for Query<T, Fields> {
    fn clone(&self) -> Self {
        Query(self.0.clone(), PhantomData)
    }
}

//! A map in the order of its keys, with ranges.

use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::handle::{Handle, Keys, impl_handle};
use super::keys::SortedKey;
use super::page::Page;
use super::scan::{self, Span};
use super::tree::Tree;
use crate::boundary::Access;
use crate::handles::SORTED_KIND;
use crate::{Result, Storable, Tx};

/// A map of any size, in the order of its keys. Tasks conflict only if their keys are close together.
///
/// To be looked for, a key must be a [`SortedKey`].
///
/// ```
/// # use unzoned_api::prelude::*;
/// /// Players by score. The account is part of the key, so that two can have the same score.
/// fn ranking() -> SortedMap<(u64, String), ()> {
///     SortedMap::named("ranking")
/// }
///
/// #[task]
/// fn score(tx: &mut Tx, points: u64) -> Result<()> {
///     let me = tx.caller().to_owned();
///     if let Some(old) = Map::<String, u64>::named("scores").insert(tx, &me, points)? {
///         ranking().remove(tx, &(old, me.clone()))?;
///     }
///     ranking().insert(tx, &(points, me), ()).map(drop)
/// }
///
/// #[task]
/// fn best(tx: &mut Tx, after: Option<(u64, String)>) -> Result<Page<(u64, String), ()>> {
///     ranking().range(..).rev().after(after).page(tx, 10)
/// }
/// ```
pub struct SortedMap<K, V> {
    pub(super) handle: Handle,
    contents: PhantomData<fn() -> (K, V)>,
}

impl_handle!(SortedMap<K, V>, SORTED_KIND);

impl<K, V> SortedMap<K, V> {
    pub(super) fn with_handle(handle: Handle) -> Self {
        Self::at(handle)
    }
}

impl<K: Ord + Clone + Serialize + DeserializeOwned + Send + Sync + 'static, V: Storable> SortedMap<K, V> {
    /// Makes an empty one, with a name that has never been used. Store it, or it cannot be found again.
    pub fn new(tx: &Tx) -> Result<Self> {
        Tree::<K>::mint(tx, SORTED_KIND).map(|key| Self::at(Handle::new(key)))
    }

    /// The key's value, if it has one.
    pub fn get(&self, tx: &Tx, key: &K) -> Result<Option<V>>
    where
        K: SortedKey,
    {
        self.tree_at(tx, key)?
            .get(key)?
            .map(|bytes| tx.note_misfit(self.handle.decode(tx, &bytes)))
            .transpose()
    }

    /// Whether the key has a value.
    pub fn contains_key(&self, tx: &Tx, key: &K) -> Result<bool>
    where
        K: SortedKey,
    {
        Ok(self.tree_at(tx, key)?.get(key)?.is_some())
    }

    /// Whether it has no entries. Only a [`RankedMap`](super::RankedMap) counts them.
    pub fn is_empty(&self, tx: &Tx) -> Result<bool> {
        self.tree(tx, |_| true)?.is_empty()
    }

    /// Sets the key's value, and returns the one that it had.
    pub fn insert(&self, tx: &Tx, key: &K, value: V) -> Result<Option<V>>
    where
        K: SortedKey,
    {
        self.update(tx, key, |slot| slot.replace(value))
    }

    /// Removes the key, and returns its value.
    pub fn remove(&self, tx: &Tx, key: &K) -> Result<Option<V>>
    where
        K: SortedKey,
    {
        self.update(tx, key, Option::take)
    }

    /// Has `change` set, alter or remove the key's value, and returns what it returns. This waits less
    /// than a `get` followed by an `insert`. Within `change`, any other use of that entry fails with `in_use`.
    pub fn update<R>(&self, tx: &Tx, key: &K, change: impl FnOnce(&mut Option<V>) -> R) -> Result<R>
    where
        K: SortedKey,
    {
        self.update_as(tx, key, || self.handle.check_key(key, |again| again.cmp(key).is_eq()), change)
    }

    /// Removes the key without reading its value, which need not fit `V`. Says whether it was there.
    pub fn discard(&self, tx: &Tx, key: &K) -> Result<bool>
    where
        K: SortedKey,
    {
        let tree = self.tree_at(tx, key)?;
        tree.get_to_change(key)?.map_or(Ok(false), |_| tree.put(key, None).map(|()| true))
    }

    /// Fetches all that a change to these keys needs, so that the task does not wait for each in turn.
    pub fn prefetch<'k>(&self, tx: &Tx, keys: impl IntoIterator<Item = &'k K>) -> Result<()>
    where
        K: SortedKey,
    {
        self.tree(tx, |_| false)?.prefetch(&Vec::from_iter(keys))
    }

    /// Describes the entries whose keys are in `keys`, least first. Read them with [`Range::page`].
    pub fn range(&self, keys: impl RangeBounds<K>) -> Range<K, V>
    where
        K: SortedKey,
    {
        let (from, to) = (keys.start_bound().cloned(), keys.end_bound().cloned());
        Range { map: self.clone(), from, to, is_reversed: false, after: None }
    }

    /// A page of the whole map, least first. `after` is `None` for the first, and then the last page's [`next`](Page::next).
    ///
    /// The key need not be a [`SortedKey`], so this can move the entries of a map that has an order of its own. Paging from
    /// the start to the end gives every entry, or `wrong_type`.
    pub fn page(&self, tx: &Tx, after: Option<K>, limit: usize) -> Result<Page<K, V>> {
        let (from, to) = (Bound::Unbounded, Bound::Unbounded);
        Range { map: self.clone(), from, to, is_reversed: false, after }.page(tx, limit)
    }

    /// Removes a few thousand entries at most, the greatest first, and says whether it is now empty. If
    /// not, schedule a task that calls this again. It can be used as usual in between.
    #[must_use = "one call may not be enough: until it returns `true`, schedule another"]
    pub fn clear(&self, tx: &Tx) -> Result<bool> {
        self.tree(tx, |_| true)?.with_any_keys().clear()
    }

    /// As [`clear`](Self::clear), and one that was made by [`new`](Self::new) then ceases to exist.
    #[must_use = "one call may not be enough: until it returns `true`, schedule another"]
    pub fn delete(&self, tx: &Tx) -> Result<bool> {
        self.tree(tx, |_| true)?.with_any_keys().delete()
    }

    /// As `update`, with the check that a key must pass if it is new.
    pub(super) fn update_as<R>(
        &self,
        tx: &Tx,
        key: &K,
        check_key: impl FnOnce() -> Result<()>,
        change: impl FnOnce(&mut Option<V>) -> R,
    ) -> Result<R> {
        let tree = self.tree_at(tx, key)?;
        let before = tree.get_to_change(key)?;
        let held = tx.updating.hold(&self.handle.key, key.clone());
        let (outcome, after) = tx.note_misfit(self.handle.change(tx, before.as_ref(), change))?;
        drop(held);
        if before.is_none() && after.is_some() {
            check_key()?;
        }
        if after != before {
            tree.put(key, after)?;
        }
        Ok(outcome)
    }

    /// One of the runtime's own, which no name of a game's can lead to.
    pub(crate) fn of_kind(kind: &str, name: &str) -> Self {
        Self::at(Handle { keys: Keys::Fixed, ..Handle::chosen(crate::Key::new(kind, name)) })
    }

    /// For fetching a small map together with other objects.
    pub(crate) fn root_for_write(&self) -> crate::Need<'_> {
        crate::Need { key: &self.handle.key, access: Access::Write }
    }

    /// The tree, for work on the entries whose keys are needed. Fails if one of those is being updated.
    pub(super) fn tree<'t, 'a>(
        &self,
        tx: &'t Tx<'a>,
        is_needed: impl Fn(&K) -> bool,
    ) -> Result<Tree<'t, 'a, K>> {
        tx.updating.check(&self.handle.key, is_needed).map(|()| Tree::new(tx, &self.handle))
    }

    fn tree_at<'t, 'a>(&self, tx: &'t Tx<'a>, key: &K) -> Result<Tree<'t, 'a, K>> {
        self.tree(tx, |other| other.cmp(key).is_eq())
    }
}

/// Some of a [`SortedMap`]'s entries, not yet read. Made by [`SortedMap::range`].
#[must_use = "a range reads nothing until `.page(tx, limit)` is called"]
pub struct Range<K, V> {
    map: SortedMap<K, V>,
    from: Bound<K>,
    to: Bound<K>,
    is_reversed: bool,
    after: Option<K>,
}

impl<K: Ord + Clone + Serialize + DeserializeOwned + Send + Sync + 'static, V: Storable> Range<K, V> {
    /// The same entries, the other way round.
    pub fn rev(self) -> Self {
        Range { is_reversed: !self.is_reversed, ..self }
    }

    /// Only those that come after `key`, which is usually the last page's [`next`](Page::next). It need
    /// not exist any more, and cannot widen the range, so it is safe to take from a client.
    pub fn after(self, key: Option<K>) -> Self {
        Range { after: key, ..self }
    }

    /// The first `limit` of them, or [`MAX_PAGE_ENTRIES`](super::MAX_PAGE_ENTRIES) if that is less.
    pub fn page(&self, tx: &Tx, limit: usize) -> Result<Page<K, V>> {
        Page::read(self.after.as_ref(), limit, |after, limit| self.scan(tx, after, limit))
    }

    fn scan(&self, tx: &Tx, after: Option<&K>, limit: usize) -> Result<Page<K, V>> {
        let mut span = Span { from: self.from.as_ref(), to: self.to.as_ref(), is_reversed: self.is_reversed };
        match after {
            Some(key) if self.is_reversed && (Bound::Unbounded, span.to).contains(key) => {
                span.to = Bound::Excluded(key)
            }
            Some(key) if !self.is_reversed && (span.from, Bound::Unbounded).contains(key) => {
                span.from = Bound::Excluded(key)
            }
            _ => {}
        }
        let tree = self.map.tree(tx, |key| (span.from, span.to).contains(key))?;
        let Page { entries, next } = scan::page(&tree, span, limit)?;
        let entries = entries.into_iter().map(|(key, bytes)| Ok((key, self.map.handle.decode(tx, &bytes)?)));
        Ok(Page { entries: tx.note_misfit(entries.collect())?, next })
    }
}

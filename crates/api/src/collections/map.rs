//! A map in no useful order: a sorted map by the hashes of its keys, so that keys in a row land far apart.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::handle::{Handle, Keys, impl_handle};
use super::hashed::{HASH_BYTES, with_hash};
use super::key_type::KeyType;
use super::keys::MapKey;
use super::page::Page;
use super::sorted_map::SortedMap;
use super::tree::Tree;
use crate::handles::MAP_KIND;
use crate::{Result, Storable, Tx, code, reject};

/// A map of any size. Once it has many entries, tasks that use different keys seldom conflict.
///
/// Two keys are the same if serde writes them the same. To be looked for, a key must be a [`MapKey`].
///
/// ```
/// # use unzoned_api::prelude::*;
/// #[derive(Object, Serialize, Deserialize, Clone)]
/// struct Guild { dues: Map<String, u64> }
///
/// #[task]
/// fn found(tx: &mut Tx, guild: Ref<Guild>) -> Result<()> {
///     tx.create(guild, Guild { dues: Map::new(tx)? })
/// }
///
/// #[task]
/// fn pay_dues(tx: &mut Tx, guild: Ref<Guild>) -> Result<()> {
///     tx.read(guild)?.dues.update(tx, &tx.caller().into(), |paid| *paid.get_or_insert(0) += 10)
/// }
///
/// #[task]
/// fn disband(tx: &mut Tx, guild: Ref<Guild>) -> Result<()> {
///     match tx.read(&guild)?.dues.delete(tx)? {
///         true => tx.delete(guild),
///         false => tx.schedule(disband(guild)).map(drop),
///     }
/// }
/// ```
pub struct Map<K, V> {
    handle: Handle,
    contents: PhantomData<fn() -> (K, V)>,
}

impl_handle!(Map<K, V>, MAP_KIND);

impl<K: Serialize + DeserializeOwned, V: Storable> Map<K, V> {
    /// Makes an empty one, with a name that has never been used. Store it, or it cannot be found again.
    pub fn new(tx: &Tx) -> Result<Self> {
        Tree::<Bytes>::mint(tx, MAP_KIND).map(|key| Self::at(Handle::new(key)))
    }

    /// The key's value, if it has one.
    pub fn get(&self, tx: &Tx, key: &K) -> Result<Option<V>>
    where
        K: MapKey,
    {
        self.by_hash().get(tx, &self.hash(key)?)
    }

    /// Whether the key has a value.
    pub fn contains_key(&self, tx: &Tx, key: &K) -> Result<bool>
    where
        K: MapKey,
    {
        self.by_hash().contains_key(tx, &self.hash(key)?)
    }

    /// Whether it has no entries. Nothing counts them, since every change would have to write the count.
    pub fn is_empty(&self, tx: &Tx) -> Result<bool> {
        self.by_hash().is_empty(tx)
    }

    /// Sets the key's value, and returns the one that it had.
    pub fn insert(&self, tx: &Tx, key: &K, value: V) -> Result<Option<V>>
    where
        K: MapKey,
    {
        self.update(tx, key, |slot| slot.replace(value))
    }

    /// Removes the key, and returns its value.
    pub fn remove(&self, tx: &Tx, key: &K) -> Result<Option<V>>
    where
        K: MapKey,
    {
        self.update(tx, key, Option::take)
    }

    /// Has `change` set, alter or remove the key's value, and returns what it returns. This waits less
    /// than a `get` followed by an `insert`. Within `change`, any other use of that entry fails with `in_use`.
    pub fn update<R>(&self, tx: &Tx, key: &K, change: impl FnOnce(&mut Option<V>) -> R) -> Result<R>
    where
        K: MapKey,
    {
        let hashed = self.hash(key)?;
        let is_same = |again: &K| self.hash(again).is_ok_and(|again| again == hashed);
        self.by_hash().update_as(tx, &hashed, || self.handle.check_key(key, is_same), change)
    }

    /// Removes the key without reading its value, which need not fit `V`. Says whether it was there.
    pub fn discard(&self, tx: &Tx, key: &K) -> Result<bool>
    where
        K: MapKey,
    {
        self.by_hash().discard(tx, &self.hash(key)?)
    }

    /// Fetches all that a change to these keys needs, so that the task does not wait for each in turn.
    pub fn prefetch<'k>(&self, tx: &Tx, keys: impl IntoIterator<Item = &'k K>) -> Result<()>
    where
        K: 'k,
        K: MapKey,
    {
        let hashed: Vec<_> = keys.into_iter().map(|key| self.hash(key)).collect::<Result<_>>()?;
        self.by_hash().prefetch(tx, &hashed)
    }

    /// Up to `limit` entries, in an order that is arbitrary but fixed. `after` is `None` for the first
    /// page, and then the last page's [`next`](Page::next).
    pub fn page(&self, tx: &Tx, after: Option<K>, limit: usize) -> Result<Page<K, V>> {
        Page::read(after.as_ref(), limit, |after, limit| self.scan(tx, after, limit))
    }

    fn scan(&self, tx: &Tx, after: Option<&K>, limit: usize) -> Result<Page<K, V>> {
        let after = after.map(|key| self.hash(key)).transpose()?;
        let Page { entries, next } = self.by_hash().page(tx, after, limit)?;
        let entries = entries.into_iter().map(|(hashed, value)| Ok((self.unhash(&hashed)?, value)));
        let next = tx.note_misfit(next.map(|hashed| self.unhash(&hashed)).transpose())?;
        Ok(Page { entries: tx.note_misfit(entries.collect())?, next })
    }

    /// Removes a few thousand entries at most, and says whether it is now empty. If not, schedule a task
    /// that calls this again. It can be used as usual in between.
    #[must_use = "one call may not be enough: until it returns `true`, schedule another"]
    pub fn clear(&self, tx: &Tx) -> Result<bool> {
        self.by_hash().clear(tx)
    }

    /// As [`clear`](Self::clear), and one that was made by [`new`](Self::new) then ceases to exist.
    #[must_use = "one call may not be enough: until it returns `true`, schedule another"]
    pub fn delete(&self, tx: &Tx) -> Result<bool> {
        self.by_hash().delete(tx)
    }

    fn by_hash(&self) -> SortedMap<Bytes, V> {
        SortedMap::with_handle(Handle { keys: Keys::Hashed(KeyType::hashed::<K>()), ..self.handle.clone() })
    }

    fn hash(&self, key: &K) -> Result<Bytes> {
        let encoded = self.handle.encode_key(key, usize::MAX)?;
        Ok(with_hash(&encoded))
    }

    fn unhash(&self, hashed: &[u8]) -> Result<K> {
        rmp_serde::from_slice(&hashed[HASH_BYTES..]).map_err(|error| {
            reject!(
                code = code::WRONG_TYPE,
                "{} has a key that is not a `{}`: {error}; use one type for a name",
                self.handle.key,
                std::any::type_name::<K>()
            )
        })
    }
}

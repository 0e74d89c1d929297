//! What all collections share: how they are named, how large their objects get, and how values are kept.

use std::fmt;

use bytes::Bytes;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize};

use super::key_type::KeyType;
use crate::schema::{self, Reading, Unknown};
use crate::{
    Key, Object, ReadGuard, Ref, Result, Storable, Tx, cached, code, encoding, guessable, panics, reject,
};

/// The largest key, encoded.
pub const MAX_KEY_BYTES: usize = 512;
/// The largest value, encoded.
pub const MAX_VALUE_BYTES: usize = 64 << 10;
/// A value weighs one for each this many bytes, so that an object is full by count or by size.
const BYTES_PER_WEIGHT: usize = 256;

pub(super) fn weight(value: &Bytes) -> usize {
    value.len().div_ceil(BYTES_PER_WEIGHT).max(1)
}

/// How much one object holds before it is split.
#[derive(Clone, Copy)]
pub(super) struct Capacity {
    pub weight: usize,
    pub children: usize,
}

impl Capacity {
    /// Three levels hold a million small entries.
    pub const USUAL: Capacity = Capacity { weight: 64, children: 256 };
    pub const TINY: Capacity = Capacity { weight: 4, children: 4 };
}

/// Its kind starts with `@`, which no game's can.
#[derive(Clone)]
pub(super) struct Handle {
    pub key: Key,
    pub capacity: Capacity,
    /// A tree that grows its first branch through this handle counts its entries.
    pub is_counting: bool,
    pub keys: Keys,
}

/// What the keys of a tree stand for.
#[derive(Clone, Copy)]
pub(super) enum Keys {
    /// They are the game's own.
    Sorted,
    /// Each is a game's key, encoded, behind its hash.
    Hashed(&'static KeyType),
    /// They are the runtime's, and so change only with its format.
    Fixed,
}

impl Handle {
    pub fn new(key: Key) -> Handle {
        Handle { key, capacity: Capacity::USUAL, is_counting: false, keys: Keys::Sorted }
    }

    /// For a name that a game or a player has chosen. If that starts with `~` it gets a second, which no minted name has.
    pub fn chosen(key: Key) -> Handle {
        match key.name() {
            name if name.starts_with('~') => Handle::new(Key::new(key.kind(), &format!("~{name}"))),
            _ => Handle::new(key),
        }
    }

    /// Each change then copies its branches, so those are narrower.
    pub fn counting(self) -> Handle {
        let capacity = Capacity { children: self.capacity.children.min(64), ..self.capacity };
        Handle { capacity, is_counting: true, ..self }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D, kind: &str) -> Result<Handle, D::Error> {
        Handle::decoded(Key::deserialize(deserializer)?, kind)
            .ok_or_else(|| de::Error::custom(format_args!("expected a collection such as `{kind}/name`")))
    }

    /// `None` if the key is of another kind.
    pub fn decoded(key: Key, kind: &str) -> Option<Handle> {
        (key.kind() == kind).then(|| Handle::new(key)).inspect(|_| guessable::note_handle())
    }

    pub fn encode_key(&self, key: &impl Serialize, max_bytes: usize) -> Result<Bytes> {
        encoding::encode(key, format_args!("a key of {}", self.key), max_bytes)
    }

    /// Fails unless a new key is small enough, and is read back as one that `is_same`.
    pub fn check_key<K: Serialize + DeserializeOwned>(
        &self,
        key: &K,
        is_same: impl FnOnce(&K) -> bool,
    ) -> Result<()> {
        let what = format_args!("a key of {}", self.key);
        match rmp_serde::from_slice(&self.encode_key(key, MAX_KEY_BYTES)?) {
            Ok(again) if is_same(&again) => Ok(()),
            Ok(_) => Err(encoding::unreadable(&what, &"it comes back as another key")),
            Err(error) => Err(encoding::unreadable(&what, &error)),
        }
    }

    /// Values are encoded one by one. So a task pays only for those that it uses, and never rewrites others.
    pub fn encode<V: Storable>(
        &self,
        tx: &Tx,
        value: &V,
        unknown: Option<&Unknown>,
        before: Option<&Bytes>,
    ) -> Result<Bytes> {
        let (proof, stamp) = (V::stored_proof().filter(|_| unknown.is_none()), tx.handlers.stamp);
        if let Some(bytes) =
            proof.and_then(|it| it.write(value, stamp.with_version(V::STORED_VERSION), MAX_VALUE_BYTES))
        {
            return Ok(bytes);
        }
        let bytes =
            schema::write(value, stamp, unknown, self, before.map(|bytes| &bytes[..]), MAX_VALUE_BYTES)?;
        panics::discard(Reading::new(&bytes, stamp, self).read_back::<V>()?);
        Ok(bytes)
    }

    pub fn decode<V: Storable>(&self, tx: &Tx, bytes: &Bytes) -> Result<V> {
        let (value, unknown) = self.read(tx, bytes)?;
        unknown.inspect(|unknown| self.note_partial_read(tx, unknown));
        Ok(value)
    }

    fn note_partial_read(&self, tx: &Tx, unknown: &Unknown) {
        if !matches!(self.keys, Keys::Fixed) {
            tx.note_partial_read(unknown, self);
        }
    }

    /// Decodes a value that is about to be removed.
    pub fn decode_all_of<V: Storable>(&self, tx: &Tx, bytes: &Bytes) -> Result<V> {
        match self.read(tx, bytes)? {
            (value, None) => Ok(value),
            (_, Some(unknown)) => Err(unknown.refuse_removal(self)),
        }
    }

    fn read<V: Storable>(&self, tx: &Tx, bytes: &Bytes) -> Result<schema::Read<V>> {
        let proved = cached::decode_proved(bytes).map(|value| Ok((value, None)));
        proved.unwrap_or_else(|| Reading::new(bytes, tx.handlers.stamp, self).read())
    }

    /// Has `change` work on a stored value. Returns its outcome, and what to store.
    pub fn change<V: Storable, R>(
        &self,
        tx: &Tx,
        stored: Option<&Bytes>,
        change: impl FnOnce(&mut Option<V>) -> R,
    ) -> Result<(R, Option<Bytes>)> {
        let (mut slot, unknown) = stored.map(|bytes| self.read(tx, bytes)).transpose()?.unzip();
        let unknown = unknown.flatten().inspect(|unknown| self.note_partial_read(tx, unknown));
        let outcome = change(&mut slot);
        match (slot, unknown) {
            (Some(value), unknown) => {
                Ok((outcome, Some(self.encode(tx, &value, unknown.as_deref(), stored)?)))
            }
            (None, Some(unknown)) => Err(unknown.refuse_removal(self)),
            (None, None) => Ok((outcome, None)),
        }
    }
}

/// How errors speak of a value.
impl fmt::Display for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a value of {}", self.key)
    }
}

/// A collection with a chosen name has objects only while it has entries. A minted name cannot be created
/// a second time, so such a collection keeps its first objects until it is deleted.
pub(super) fn is_minted(key: &Key) -> bool {
    key.name().starts_with('~') && !key.name().starts_with("~~")
}

/// One of the objects that a handle leads to. `None` if the collection has a chosen name and is empty.
pub(super) fn open<T: Object>(tx: &Tx, first: &Ref<T>) -> Result<Option<ReadGuard<T>>> {
    match tx.try_read(first)? {
        None if is_minted(first.key()) => {
            Err(reject!(code = code::NOT_FOUND, "the collection {first} has been deleted, or never existed"))
        }
        found => Ok(found),
    }
}

/// Everything that a collection has by being a handle. Derives would ask the same of its keys and values.
macro_rules! impl_handle {
    ($collection:ident<$($parameter:ident),+>, $kind:expr) => {
        impl_handle!($collection<$($parameter),+>, $kind, |handle| $collection { handle, contents: PhantomData });
    };
    ($collection:ident<$($parameter:ident),+>, $kind:expr, $at:expr) => {
        impl<$($parameter),+> $collection<$($parameter),+> {
            /// The one with this name: a string or an integer. It needs no creating, and starts empty.
            /// No name leads to one that `new` has made.
            pub fn named(name: impl $crate::Name) -> Self {
                Self::at(Handle::chosen(name.key($kind)))
            }

            /// Splits its objects at four entries, so that a small test reaches every path.
            #[doc(hidden)]
            pub fn with_tiny_objects(self) -> Self {
                Self::at(Handle { capacity: super::handle::Capacity::TINY, ..self.handle.clone() })
            }

            fn at(handle: Handle) -> Self {
                $at(handle)
            }
        }

        impl<$($parameter),+> Clone for $collection<$($parameter),+> {
            fn clone(&self) -> Self {
                Self::at(self.handle.clone())
            }
        }

        impl<$($parameter),+> PartialEq for $collection<$($parameter),+> {
            fn eq(&self, other: &Self) -> bool {
                self.handle.key == other.handle.key
            }
        }

        impl<$($parameter),+> Eq for $collection<$($parameter),+> {}

        impl<$($parameter),+> std::fmt::Debug for $collection<$($parameter),+> {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Debug::fmt(&self.handle.key, f)
            }
        }

        impl<$($parameter),+> serde::Serialize for $collection<$($parameter),+> {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serde::Serialize::serialize(&self.handle.key, serializer)
            }
        }

        impl<'de, $($parameter),+> serde::Deserialize<'de> for $collection<$($parameter),+> {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                Handle::deserialize(deserializer, $kind).map(Self::at)
            }
        }

        impl<$($parameter),+> $crate::codec::Codec for $collection<$($parameter),+> {
            fn encode<S: $crate::codec::Sink>(&self, sink: &mut S) {
                sink.text(self.handle.key.as_str());
            }

            fn decode(input: &mut $crate::codec::Input<'_>) -> Option<Self> {
                Handle::decoded($crate::Key::from(input.text()?), $kind).map(Self::at)
            }

            fn is_same(&self, other: &Self) -> bool {
                self == other
            }
        }

        impl<$($parameter),+> schemars::JsonSchema for $collection<$($parameter),+> {
            fn inline_schema() -> bool {
                true
            }

            fn schema_name() -> std::borrow::Cow<'static, str> {
                stringify!($collection).into()
            }

            fn json_schema(generator: &mut schemars::SchemaGenerator) -> schemars::Schema {
                generator.subschema_for::<$crate::Key>()
            }
        }

        #[diagnostic::do_not_recommend]
        impl<$($parameter),+> Storable for $collection<$($parameter),+> {}
    };
}

pub(super) use impl_handle;

//! How generic code finds a type's codec, and uses it under [`audit`].

use std::marker::PhantomData;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::sink::{Bound, References};
use super::{Changes, Codec, Input, audit, size};
use crate::Key;
use crate::schema::stamp::STAMP_BYTES;

/// A type that nests deeper than this is left to serde.
const MAX_NESTING: usize = 32;
/// Longer arguments are not decoded a second time only to see their references.
const MAX_PEEKED_BYTES: usize = 256;

/// A type's [`Codec`], for code that is generic over types which may have none.
pub struct Proof<T> {
    pub(super) bound: fn(&T) -> Option<usize>,
    pub(crate) size: fn(&T) -> usize,
    pub(crate) encode: fn(&T, &mut Vec<u8>),
    decode: fn(&mut Input<'_>) -> Option<T>,
    decode_arguments: fn(&mut Input<'_>) -> Option<T>,
    references: fn(&mut Input<'_>, &mut Vec<Key>) -> bool,
    pub(super) is_same: fn(&T, &T) -> bool,
    pub(crate) compare: fn(&T, &T, &mut Changes),
}

impl<T> Clone for Proof<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Proof<T> {}

impl<T: Serialize + DeserializeOwned> Proof<T> {
    /// At least the length of the value's encoding, and at most `max_bytes`. `None` if it is too large, or has a name that is.
    #[inline]
    pub(crate) fn check(&self, value: &T, max_bytes: usize) -> Option<usize> {
        let bound = (self.bound)(value)?;
        let bound = if bound <= max_bytes { bound } else { (self.size)(value) };
        (bound <= max_bytes).then_some(bound).inspect(|_| audit::value(self, value, None))
    }

    /// The value behind its stamp. `None` unless it passes the [check](Proof::check).
    pub(crate) fn write(&self, value: &T, stamp: [u8; STAMP_BYTES], max_bytes: usize) -> Option<Bytes> {
        self.check(value, max_bytes)?;
        let mut buffer = Vec::with_capacity(STAMP_BYTES + (self.size)(value));
        buffer.extend(stamp);
        (self.encode)(value, &mut buffer);
        Some(buffer.into())
    }

    /// `body` is a part of the `owner`, if there is one. Then large `Bytes` in it are not copied.
    #[inline]
    pub(crate) fn decode(&self, body: &[u8], owner: Option<&Bytes>) -> Option<T> {
        self.decode_unaudited(body, owner).inspect(|value| audit::value(self, value, Some(body)))
    }

    /// Reads a task's arguments as a client has sent them.
    #[inline]
    pub(crate) fn decode_arguments(&self, body: &[u8]) -> Option<T> {
        let mut input = Input::new(body, None);
        (self.decode_arguments)(&mut input)
            .filter(|_| input.is_empty())
            .inspect(|it| audit::arguments(self, it, body))
    }

    /// Adds the keys of the references in a task's arguments, unless they are long, or have keys that the game would have to order.
    #[inline]
    pub(crate) fn peek_references(&self, body: &[u8], keys: &mut Vec<Key>) -> bool {
        body.len() <= MAX_PEEKED_BYTES && (self.references)(&mut Input::unordered(body), keys)
    }

    #[inline]
    pub(super) fn decode_unaudited(&self, body: &[u8], owner: Option<&Bytes>) -> Option<T> {
        let mut input = Input::new(body, owner);
        (self.decode)(&mut input).filter(|_| input.is_empty())
    }
}

/// `Prover::<T>::PROOF` is `None` for a type with no [`Codec`], provided that [`Unproved`] is in scope.
pub struct Prover<T>(PhantomData<T>);

impl<T: Codec> Prover<T> {
    pub const PROOF: Option<Proof<T>> = match T::NESTING {
        0..=MAX_NESTING => Some(Proof {
            bound: |value| Bound::of(|sink| value.encode(sink)),
            size: size::<T>,
            encode: T::encode::<Vec<u8>>,
            decode: T::decode,
            decode_arguments: T::decode_arguments,
            references: |input, keys| {
                T::decode_arguments(input).inspect(|it| it.encode(&mut References(keys))).is_some()
            },
            is_same: T::is_same,
            compare: T::compare,
        }),
        _ => None,
    };
}

pub trait Unproved<T> {
    const PROOF: Option<Proof<T>> = None;
}

impl<T> Unproved<T> for Prover<T> {}

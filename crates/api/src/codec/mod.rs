//! Types that are known to give back what went in, and so need none of the checks that serde's output does.
//!
//! `#[derive(Codec)]` makes a type's [`Codec`] and its serde traits from one definition. The codec writes the bytes that
//! serde would. It reads only those very bytes, so a value that it has decoded is known to encode as what is stored,
//! whichever build wrote that. Anything else is left to `schema`.
//!
//! | job | where |
//! |---|---|
//! | encode, or count the bytes, or bound them | `sink` |
//! | decode | `input` |
//! | find what has changed between two values, without their bytes | `changes` |
//! | all that, for numbers, strings and containers | `standard` |
//! | hold all that against serde, in debug builds | `audit` |

pub(crate) mod audit;
mod changes;
mod inline;
mod input;
mod sink;
mod standard;

use std::marker::PhantomData;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::changes::Changes;
pub(crate) use self::inline::InlineBytes;
pub use self::input::Input;
pub use self::sink::Sink;
use self::sink::{Bound, Count, References};
use crate::Key;
use crate::schema::STAMP_BYTES;

/// A type that nests deeper than this is left to serde.
const MAX_NESTING: usize = 32;
/// Longer arguments are not decoded a second time only to see their references.
const MAX_PEEKED_BYTES: usize = 256;

/// Only the derive implements this. No method runs any of the game's code, except that `decode` orders keys.
pub trait Codec: Sized {
    /// The most lists and maps, one in another. `usize::MAX` if some value would come back as another.
    const NESTING: usize = 0;
    /// An `Option` of such a type cannot be told from `None`.
    const MAY_BE_NIL: bool = false;

    fn encode<S: Sink>(&self, sink: &mut S);

    /// `None` unless the input starts with just what `encode` writes for some value.
    fn decode(input: &mut Input<'_>) -> Option<Self>;

    /// As `decode`, but a task's arguments may come in any order, and without those that may be `absent`.
    #[inline]
    fn decode_arguments(_: &mut Input<'_>) -> Option<Self> {
        None
    }

    /// What serde makes of a field of this type that is left out, if that is known.
    #[inline]
    fn absent() -> Option<Self> {
        None
    }

    /// Whether the two are encoded alike. So floats are compared by their bits.
    fn is_same(&self, other: &Self) -> bool;

    /// Says how the bytes of `old` become those of this value.
    #[inline]
    fn compare(&self, old: &Self, changes: &mut Changes) {
        if self.is_same(old) { changes.keep(size(old)) } else { changes.replace(old, self) }
    }
}

/// The length of a value's encoding.
#[inline]
pub(crate) fn size<T: Codec>(value: &T) -> usize {
    let mut count = Count(0);
    value.encode(&mut count);
    count.0
}

/// The `NESTING` of a list or a map, given those of its parts.
pub const fn around(parts: &[usize]) -> usize {
    deepest(parts).saturating_add(1)
}

/// The `NESTING` of a choice between these.
pub const fn deepest(parts: &[usize]) -> usize {
    let (mut at, mut most) = (0, 0);
    while at < parts.len() {
        most = if parts[at] > most { parts[at] } else { most };
        at += 1;
    }
    most
}

/// A type's [`Codec`], for code that is generic over types which may have none.
pub struct Proof<T> {
    bound: fn(&T) -> Option<usize>,
    pub(crate) size: fn(&T) -> usize,
    pub(crate) encode: fn(&T, &mut Vec<u8>),
    decode: fn(&mut Input<'_>) -> Option<T>,
    decode_arguments: fn(&mut Input<'_>) -> Option<T>,
    references: fn(&mut Input<'_>, &mut Vec<Key>) -> bool,
    is_same: fn(&T, &T) -> bool,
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
    fn decode_unaudited(&self, body: &[u8], owner: Option<&Bytes>) -> Option<T> {
        let mut input = Input::new(body, owner);
        (self.decode)(&mut input).filter(|_| input.is_empty())
    }
}

/// `Prover::<T>::PROOF` is `None` for a type with no [`Codec`], provided that [`Unproved`] is in scope.
pub struct Prover<T>(PhantomData<T>);

impl<T: Codec> Prover<T> {
    pub const PROOF: Option<Proof<T>> = match T::NESTING {
        0..=MAX_NESTING => Some(Proof {
            bound: Bound::of::<T>,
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

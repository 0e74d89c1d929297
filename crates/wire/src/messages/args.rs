//! A task's arguments. Most are short, and are kept in place.
//!
//! A task is made on one thread, run on another, and kept on the first until it is answered. With its arguments on the
//! heap, both would write to one reference count, and the leader would free another thread's memory.

use std::ops::Deref;

use bytes::Bytes;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// With its length and the tag, this fills one line of the cache.
const INLINE_BYTES: usize = 62;

/// A MessagePack map. It is cheap to clone.
#[derive(Clone)]
pub struct Args(Stored);

#[derive(Clone)]
enum Stored {
    Inline { length: u8, bytes: [u8; INLINE_BYTES] },
    Shared(Bytes),
}

impl Args {
    #[inline]
    fn inline(args: &[u8]) -> Option<Args> {
        let mut bytes = [0; INLINE_BYTES];
        bytes.get_mut(..args.len())?.copy_from_slice(args);
        Some(Args(Stored::Inline { length: args.len() as u8, bytes }))
    }

    pub fn to_bytes(&self) -> Bytes {
        match &self.0 {
            Stored::Inline { .. } => Bytes::copy_from_slice(self),
            Stored::Shared(bytes) => bytes.clone(),
        }
    }
}

impl From<Bytes> for Args {
    fn from(args: Bytes) -> Args {
        Args::inline(&args).unwrap_or(Args(Stored::Shared(args)))
    }
}

impl From<&[u8]> for Args {
    #[inline]
    fn from(args: &[u8]) -> Args {
        Args::inline(args).unwrap_or_else(|| Args(Stored::Shared(Bytes::copy_from_slice(args))))
    }
}

impl Deref for Args {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Stored::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Stored::Shared(bytes) => bytes,
        }
    }
}

impl PartialEq for Args {
    fn eq(&self, other: &Args) -> bool {
        **self == **other
    }
}

impl Eq for Args {}

impl std::fmt::Debug for Args {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.to_bytes().fmt(f)
    }
}

impl Serialize for Args {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Args {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Args, D::Error> {
        from.deserialize_bytes(ArgsVisitor)
    }
}

struct ArgsVisitor;

impl Visitor<'_> for ArgsVisitor {
    type Value = Args;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("bytes")
    }

    fn visit_bytes<E: de::Error>(self, args: &[u8]) -> Result<Args, E> {
        Ok(args.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_of_any_length_are_encoded_as_plain_bytes_and_come_back_whole() {
        for length in [0, 1, INLINE_BYTES, INLINE_BYTES + 1, 300] {
            let bytes = Bytes::from_iter((0..length).map(|at| at as u8));
            let encoded = postcard::to_stdvec(&Args::from(bytes.clone())).unwrap();
            assert_eq!(encoded, postcard::to_stdvec(&bytes).unwrap());
            assert_eq!(postcard::from_bytes::<Args>(&encoded).unwrap().to_bytes(), bytes);
        }
    }
}

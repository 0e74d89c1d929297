//! A string of bytes that lies within its holder if it is short. So a list of them is copied and searched without a look elsewhere.

use std::cmp::Ordering;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Room for a minted name and a few numbers.
const INLINE_BYTES: usize = 46;

/// It is stored as [`Bytes`] are. A string has only one form.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum InlineBytes {
    /// Its length, and then zeros after its end.
    Short(u8, [u8; INLINE_BYTES]),
    Long(Arc<[u8]>),
}

impl From<&[u8]> for InlineBytes {
    #[inline]
    fn from(bytes: &[u8]) -> InlineBytes {
        let mut room = [0; INLINE_BYTES];
        let Some(start) = room.get_mut(..bytes.len()) else { return InlineBytes::Long(bytes.into()) };
        start.copy_from_slice(bytes);
        InlineBytes::Short(bytes.len() as u8, room)
    }
}

impl Deref for InlineBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            InlineBytes::Short(length, room) => &room[..usize::from(*length)],
            InlineBytes::Long(bytes) => bytes,
        }
    }
}

impl Ord for InlineBytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl PartialOrd for InlineBytes {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Serialize for InlineBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for InlineBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(|bytes| (*bytes).into())
    }
}

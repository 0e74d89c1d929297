//! A [`Map`](super::Map)'s key as it is stored: its hash, and then its MessagePack.

use bytes::Bytes;

/// The hash only spreads keys out. Equal hashes do no harm, since the key itself follows.
pub(super) const HASH_BYTES: usize = 4;

/// Stored maps depend on this, so it never changes.
pub(super) fn with_hash(encoded: &[u8]) -> Bytes {
    let hash = xxhash_rust::xxh3::xxh3_64(encoded).to_be_bytes();
    [&hash[..HASH_BYTES], encoded].concat().into()
}

/// The MessagePack of a map's stored key. `None` if these bytes do not begin with its hash.
pub fn without_hash(stored: &[u8]) -> Option<&[u8]> {
    stored.get(HASH_BYTES..).filter(|encoded| with_hash(encoded) == stored)
}

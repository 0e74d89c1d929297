//! Ballast. It stands for all that a real game stores in an object and seldom changes.

use std::fmt;

use unzoned::Key;
use unzoned::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

/// Bytes that no compressor can shrink. They follow from the object's key, so damage always shows.
#[derive(Clone, Default, PartialEq, Eq, Codec)]
pub struct Lore(Bytes);

impl Lore {
    pub fn of(key: &Key, length: usize) -> Lore {
        let mut bytes = vec![0; length];
        for (nth, block) in bytes.chunks_mut(size_of::<u128>()).enumerate() {
            let noise = xxh3_128_with_seed(key.as_str().as_bytes(), nth as u64);
            block.copy_from_slice(&noise.to_le_bytes()[..block.len()]);
        }
        Lore(bytes.into())
    }

    /// Eight bytes that stand for all of it.
    pub fn fingerprint(&self) -> Lore {
        Lore(Bytes::copy_from_slice(&xxh3_64(&self.0).to_le_bytes()))
    }
}

impl fmt::Debug for Lore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<{} bytes>", self.0.len())
    }
}

//! How a cut says that an object has gone: by a digest of its key, and never by the key.
//!
//! A node knows which keys have changed and are absent, but not whether the chain ever had them. A key that was erased long
//! ago changes again when its slot moves, so to list keys would bring an erased account's name back.

use sha2::{Digest as _, Sha256};
use unzoned_api::Key;

const KIND: &str = "$gone";

/// Players choose names, so they must not be able to find two with one digest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Digest(u128);

impl Digest {
    pub fn of(key: &Key) -> Digest {
        let hash = Sha256::digest(key.as_str());
        Digest(u128::from_be_bytes(*hash.first_chunk().expect("it has 32 bytes")))
    }

    /// Of the key that an entry among the gone stands for. In format 3, that is the entry itself.
    pub fn listed_as(entry: &Key) -> Digest {
        let digest = (entry.kind() == KIND).then(|| u128::from_str_radix(entry.name(), 16).ok()).flatten();
        digest.map_or_else(|| Digest::of(entry), Digest)
    }

    pub fn entry(self) -> Key {
        Key::new(KIND, &format!("{:032x}", self.0))
    }
}

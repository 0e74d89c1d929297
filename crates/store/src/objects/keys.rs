//! The keys in the engine. All cells share one tree, so an idle replica costs no files and no memory.

use serde::{Deserialize, Serialize};
use unzoned_api::{Key, SLOTS};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Result, Trouble};

/// The engine's limit, less what we add.
pub(super) const MAX_KEY_BYTES: usize = u16::MAX as usize - PREFIX_BYTES;
const PREFIX_BYTES: usize = 11;
/// Added to the slot in the key of an object's bulk. Heads change far more often, and are compacted without them.
const BULK: u32 = 1 << 15;
const _: () = assert!(SLOTS <= BULK);
/// The most that one key of ballast adds to the beginning that it shares. Longer keys would bloat the tables' indexes.
const BALLAST_BYTES: usize = 512;

/// One whole set of a cell's objects. A snapshot is staged as a new one. Numbers are never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Generation(pub(super) u64);

/// A key is one of these, then a number, and for an object its slot and its name.
#[derive(Clone, Copy)]
pub(super) enum Section {
    /// Written by the first batch, and never again.
    Anchor = 1,
    /// By batch.
    Receipt = 2,
    /// By cell: its generation.
    Live = 3,
    /// By cell.
    Checkpoint = 4,
    /// By cell: its log has yet to be erased.
    Erasing = 5,
    /// By generation: no cell uses it, because it is still being staged or has been replaced.
    Loose = 6,
    /// By generation, then slot, then name: first all heads, and then all bulks.
    Object = 7,
}

impl Section {
    pub(super) fn prefix(self) -> [u8; 1] {
        [self as u8]
    }

    pub(super) fn key(self, number: impl Into<u64>) -> Vec<u8> {
        [&self.prefix()[..], &number.into().to_be_bytes()].concat()
    }
}

impl Generation {
    pub(super) fn head(self, key: &Key) -> Vec<u8> {
        [&self.slot(key.slot().0)[..], key.as_str().as_bytes()].concat()
    }

    pub(super) fn bulk(self, key: &Key) -> Vec<u8> {
        [&self.slot(BULK + key.slot().0)[..], key.as_str().as_bytes()].concat()
    }

    pub(super) fn end_of_heads(self) -> Vec<u8> {
        self.slot(BULK).to_vec()
    }

    /// Where the slot's heads begin.
    pub(super) fn slot(self, slot: u32) -> [u8; PREFIX_BYTES] {
        let mut prefix = [Section::Object as u8; PREFIX_BYTES];
        prefix[1..9].copy_from_slice(&self.0.to_be_bytes());
        prefix[9..].copy_from_slice(&(slot as u16).to_be_bytes());
        prefix
    }

    pub(super) fn start(self) -> Vec<u8> {
        Section::Object.key(self.0)
    }

    pub(super) fn end(self) -> Vec<u8> {
        Section::Object.key(self.0 + 1)
    }
}

/// Keys that sort next to an object's record, and take about so many bytes. Nothing has them, since no name has the byte 0xff.
pub(super) fn ballast(record: &[u8], bytes: usize) -> impl Iterator<Item = Vec<u8>> {
    let (near, hash) = (&record[..record.len().min(BALLAST_BYTES)], xxh3_64(record).to_be_bytes());
    (0..bytes).step_by(BALLAST_BYTES).map(move |done| {
        // The padding goes last, since tables store a shared beginning only once.
        let mut key = [near, &[0xff], &hash, &(done as u32).to_be_bytes()].concat();
        key.resize(key.len() + BALLAST_BYTES.min(bytes - done), 0);
        key
    })
}

pub(crate) fn number<N: TryFrom<u64>>(key: &[u8]) -> Result<N> {
    let bytes = key.get(1..).and_then(|bytes| bytes.try_into().ok());
    bytes.and_then(|bytes| u64::from_be_bytes(bytes).try_into().ok()).ok_or_else(|| malformed(key))
}

pub(crate) fn name(key: &[u8]) -> Result<Key> {
    let name = key.get(PREFIX_BYTES..).and_then(|name| str::from_utf8(name).ok());
    name.map(Key::from).ok_or_else(|| malformed(key))
}

fn malformed(key: &[u8]) -> Trouble {
    Trouble::Damaged(format!("the key {} is malformed", key.escape_ascii()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn keys_read_back_and_keep_their_order(generation: u32, a: String, b: String) {
            let (generation, a, b) = (Generation(generation.into()), Key::from(&*a), Key::from(&*b));
            prop_assert_eq!(number::<u64>(&generation.start()).unwrap(), generation.0);
            prop_assert_eq!(&name(&generation.head(&a)).unwrap(), &a);
            prop_assert_eq!(generation.head(&a).cmp(&generation.head(&b)), (a.slot(), &a).cmp(&(b.slot(), &b)));
            prop_assert!((generation.start()..generation.end()).contains(&generation.head(&a)));
        }

        #[test]
        fn no_bytes_make_decoding_panic(key in prop::collection::vec(any::<u8>(), 0..20)) {
            let _ = (number::<u32>(&key), number::<u64>(&key), name(&key));
        }
    }
}

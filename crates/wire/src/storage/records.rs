//! What a store of objects holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// All of a cell's replicated state except its objects, as of one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub index: u64,
    pub term: u64,
    /// They end with the digest of the log up to that entry. Before it may come marks of earlier entries, with their length
    /// and their checksum. A reader that knows nothing of those passes over them.
    pub books: Bytes,
}

impl Checkpoint {
    pub fn new(index: u64, term: u64, books: Bytes, marks: &[u8], digest: u64) -> Checkpoint {
        let mut books = Vec::from(books);
        if !marks.is_empty() {
            books.extend(marks);
            books.extend((marks.len() as u32).to_le_bytes());
            books.extend(xxh3_64(marks).to_le_bytes());
        }
        books.extend(digest.to_le_bytes());
        Checkpoint { index, term, books: books.into() }
    }

    pub fn digest(&self) -> u64 {
        self.books.last_chunk().copied().map_or(0, u64::from_le_bytes)
    }

    pub fn marks(&self) -> Option<&[u8]> {
        let (rest, _digest) = self.books.split_last_chunk::<8>()?;
        let (rest, checksum) = rest.split_last_chunk()?;
        let (rest, length) = rest.split_last_chunk()?;
        let marks = &rest[rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..];
        (xxh3_64(marks) == u64::from_le_bytes(*checksum)).then_some(marks)
    }
}

/// An object in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The index of the last entry whose changes are in `bytes`. It makes replaying the log harmless,
    /// so neither checkpoints nor scans need be atomic.
    pub stamp: u64,
    pub bytes: Bytes,
}

/// The disk holds something that no replica wrote. Start again with an empty one.
#[derive(Debug, thiserror::Error)]
#[error("the replica's data is damaged: {0}")]
pub struct Damaged(pub String);

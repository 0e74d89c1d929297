//! How an entry is named: by its place in a log, and by a digest of all that came before it.

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::Checkpoint;

/// A place in a log. The greater of two logs' ends marks the better log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    pub fn of(entry: &Entry) -> Position {
        Position { term: entry.term, index: entry.index }
    }
}

/// Names an entry, and all that came before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub at: Position,
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
}

impl Mark {
    pub fn of(checkpoint: &Checkpoint) -> Mark {
        Mark { at: Position { term: checkpoint.term, index: checkpoint.index }, digest: checkpoint.digest() }
    }

    pub fn then(self, entry: &Entry) -> Mark {
        let place = xxh3_64_with_seed(&entry.term.to_le_bytes(), entry.index);
        let hash = xxh3_64_with_seed(&entry.data, xxh3_64_with_seed(&entry.context, place));
        Mark { at: Position::of(entry), digest: self.digest.wrapping_add(hash) }
    }

    pub fn followed_by<'a>(self, entries: impl Iterator<Item = &'a Entry>) -> impl Iterator<Item = Mark> {
        entries.scan(self, |mark, entry| {
            *mark = mark.then(entry);
            Some(*mark)
        })
    }
}

//! Finds the frame of a part that has a key, without reading the others.
//!
//! After each stretch of frames comes one that has no objects, and then the hashes of the stretch's keys. It ends in its own
//! length, so a file's indexes are found from its end, and the manifest's checksum vouches for them.

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Folder;
use crate::frames::{Cursor, HEADER_BYTES};

/// It bounds what a writer and a reader hold in memory.
const KEYS_IN_A_STRETCH: usize = 1 << 20;
const MAX_BYTES: u64 = 64 << 20;
const NO_OBJECTS: u8 = 0;
const LENGTH_BYTES: u64 = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    /// Where each frame begins, and the hashes of its keys, end to end.
    frames: Vec<(Cursor, Bytes)>,
    /// Where the index itself begins.
    end: Cursor,
    #[serde(skip)]
    keys: usize,
}

fn hash(key: &Key) -> [u8; 4] {
    (xxh3_64(key.as_str().as_bytes()) as u32).to_le_bytes()
}

impl Index {
    /// Says whether the stretch is now full.
    pub fn add(&mut self, frame: Cursor, objects: &[(Key, Bytes)]) -> bool {
        self.frames.push((frame, objects.iter().flat_map(|(key, _)| hash(key)).collect()));
        self.keys += objects.len();
        self.keys >= KEYS_IN_A_STRETCH
    }

    /// The body of its frame, which begins at `end`.
    pub fn encode(self, end: Cursor) -> Vec<u8> {
        let mut body = postcard::to_stdvec(&(NO_OBJECTS, Index { end, ..self })).expect("it is plain data");
        body.extend((body.len() as u64 + LENGTH_BYTES).to_le_bytes());
        body
    }

    /// The one whose frame ends at this place.
    async fn before(folder: &impl Folder, file: &str, after: Cursor) -> Option<Index> {
        let last = async |bytes| {
            let read = folder.read(file, after.offset.checked_sub(bytes)?..after.offset).await;
            read.ok().filter(|it| it.len() as u64 == bytes)
        };
        let length = last(LENGTH_BYTES).await?.get_u64_le();
        let body = last(Some(length).filter(|it| (LENGTH_BYTES..MAX_BYTES).contains(it))?).await?;
        let (NO_OBJECTS, index) = postcard::from_bytes::<(u8, Index)>(&body).ok()? else { return None };
        let is_in_place = index.end.offset.checked_add(HEADER_BYTES as u64 + length) == Some(after.offset);
        let is_in_order = index.frames.iter().all(|(frame, _)| frame.offset < index.end.offset);
        (is_in_place && is_in_order && xxh3_64_with_seed(&body, index.end.checksum) == after.checksum)
            .then_some(index)
    }
}

/// The frames that may have the key, in a file that ends at `end`. `None` if it has no sound index, as before format 3.
pub(crate) async fn search(
    folder: &impl Folder,
    file: &str,
    mut end: Cursor,
    key: &Key,
) -> Option<Vec<Range<Cursor>>> {
    let (wanted, mut found) = (hash(key), Vec::new());
    while end.offset > 0 {
        let index = Index::before(folder, file, end).await?;
        end = index.end;
        for (start, hashes) in index.frames.into_iter().rev() {
            found.extend(hashes.as_chunks().0.contains(&wanted).then_some(start..end));
            end = start;
        }
    }
    Some(found)
}

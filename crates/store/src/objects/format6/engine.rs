//! Opens `fjall`, and makes up for the things that its recovery does not do.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use fjall::{Database, Keyspace, KeyspaceCreateOptions, LsmError};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::{Result, Trouble};
use crate::record::if_present;

const OPEN_TABLES: usize = 32;
/// A table has about ten.
const MAX_SECTIONS: u32 = 1024;

pub(super) fn open(dir: &Path) -> Result<(Database, Keyspace)> {
    let (trees, doubtful) = (dir.join("keyspaces"), dir.join("doubtful"));
    for tree in if_present(fs::read_dir(&trees))?.into_iter().flatten() {
        let tree = tree?.path();
        if !fs::metadata(&tree)?.is_dir() {
            continue;
        }
        check_manifest(&tree)?;
        for file in if_present(fs::read_dir(tree.join("tables")))?.into_iter().flatten() {
            let file = file?;
            // It may be a table that a crash left unfinished. If it is one that the tree needs, the engine misses it.
            if claims_too_many_sections(&File::open(file.path())?)? {
                tracing::warn!("{} has a bad list of sections", file.path().display());
                fs::create_dir_all(&doubtful)?;
                fs::rename(file.path(), doubtful.join(file.file_name()))?;
            }
        }
    }
    let database = Database::builder(dir).max_cached_files(Some(OPEN_TABLES)).worker_threads(1).open()?;
    let keyspace = database.keyspace("objects", KeyspaceCreateOptions::default)?;
    Ok((database, keyspace))
}

/// A tree's manifest lists its tables. The engine stores a checksum for it but never compares it, so one
/// flipped bit could hide a table, or rank old values above new ones.
fn check_manifest(tree: &Path) -> Result<()> {
    let read = |name: &str| fs::read(tree.join(name)).map_err(|error| Trouble::reading("a manifest", &error));
    match parse_current(&read("current")?) {
        Some((version, checksum)) if xxh3_128(&read(&format!("v{version}"))?) == checksum => Ok(()),
        _ => Err(Trouble::damaged("the objects' manifest fails its checksum")),
    }
}

fn parse_current(current: &[u8]) -> Option<(u64, u128)> {
    let (version, rest) = current.split_first_chunk()?;
    Some((u64::from_le_bytes(*version), u128::from_le_bytes(*rest.first_chunk()?)))
}

/// A table ends with the place of its list of sections. The engine allocates for as many as the list claims
/// before it compares the checksum. An allocation that fails cannot be caught, so no start would get past it.
fn claims_too_many_sections(table: &File) -> io::Result<bool> {
    let length = table.metadata()?.len();
    let read = |at: u64| {
        let mut word = [0; 8];
        // A table that is cut short is the engine's to judge: it may be one that a crash left unfinished.
        if at.saturating_add(8) <= length {
            table.read_exact_at(&mut word, at).map(|()| word)
        } else {
            Ok(word)
        }
    };
    match read(u64::from_le_bytes(read(length.saturating_sub(16))?))? {
        [b'T', b'O', b'C', b'!', count @ ..] => Ok(u32::from_le_bytes(count) > MAX_SECTIONS),
        _ => Ok(false),
    }
}

impl From<fjall::Error> for Trouble {
    fn from(error: fjall::Error) -> Trouble {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(LsmError::Io(error)) => {
                Trouble::reading("the objects", &error)
            }
            fjall::Error::Locked => Trouble::Io("another process has the objects open".into()),
            // Only a flush or a write to the journal can have failed, and neither reads the disk.
            fjall::Error::Poisoned => Trouble::Io("writing the objects failed in the background".into()),
            other => Trouble::Damaged(format!("the objects: {other}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn no_bytes_make_parsing_panic(current: Vec<u8>) {
            assert_eq!(parse_current(&current).is_some(), current.len() >= 24);
        }
    }
}

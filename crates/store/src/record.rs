//! Checksummed records, and small files that are replaced atomically.
//!
//! The checksum covers the record's name too, so a good record found under the wrong name is refused.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::error::{Result, Trouble};

/// The ending of a file that has not been renamed into place yet.
pub(crate) const UNFINISHED: &str = ".unfinished";

pub(crate) fn encode(name: &[u8], value: &impl Serialize) -> Vec<u8> {
    let mut record = postcard::to_stdvec(value).expect("records hold only what postcard can encode");
    let checksum = checksum(name, &record);
    record.extend(checksum);
    record
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(name: &[u8], record: &'a [u8]) -> Result<T> {
    let damaged = |how| Trouble::Damaged(format!("the record {} {how}", name.escape_ascii()));
    let (body, expected) = record.split_last_chunk().ok_or_else(|| damaged("is cut short"))?;
    if checksum(name, body) != *expected {
        return Err(damaged("fails its checksum"));
    }
    postcard::from_bytes(body).map_err(|_| damaged("cannot be decoded"))
}

/// Whether `bytes` begin with a sound record.
pub(crate) fn begins<'a, T: Deserialize<'a>>(name: &[u8], bytes: &'a [u8]) -> bool {
    postcard::take_from_bytes::<T>(bytes)
        .is_ok_and(|(_, rest)| rest.starts_with(&checksum(name, &bytes[..bytes.len() - rest.len()])))
}

pub(crate) fn checksum(name: &[u8], body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, xxh3_64(name)).to_le_bytes()
}

/// After a crash the file has its old contents or its new ones, and after this returns, its new ones.
pub(crate) fn replace_file(dir: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let unfinished = dir.join(format!("{name}{UNFINISHED}"));
    let mut file = File::create(&unfinished)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(unfinished, dir.join(name))?;
    sync_dir(dir)
}

pub(crate) fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// `None` if there is no such file.
pub(crate) fn read_file(path: &Path) -> Result<Option<Vec<u8>>> {
    if_present(fs::read(path)).map_err(|error| Trouble::in_file(path, error, Trouble::from))
}

/// Treats "not found" as an answer.
pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;
    use unzoned_wire::disk::{Checkpoint, Stored};

    use super::*;

    /// Gets arbitrary bytes past the checksum, and so to the decoder behind it.
    pub(crate) fn with_good_checksum(name: &[u8], body: &[u8]) -> Vec<u8> {
        [body, &checksum(name, body)].concat()
    }

    proptest! {
        #[test]
        fn a_record_reads_back_only_under_its_own_name(name: Vec<u8>, other: Vec<u8>, value: (u64, String)) {
            let record = encode(&name, &value);
            prop_assert_eq!(decode::<(u64, String)>(&name, &record).unwrap(), value);
            prop_assert_eq!(decode::<(u64, String)>(&other, &record).is_ok(), name == other);
        }

        #[test]
        fn a_changed_or_shortened_record_is_refused(value: Vec<u8>, at: Index, flip in 1..=255u8) {
            let mut record = encode(b"name", &value);
            let at = at.index(record.len());
            prop_assert!(decode::<Vec<u8>>(b"name", &record[..at]).is_err());
            record[at] ^= flip;
            prop_assert!(decode::<Vec<u8>>(b"name", &record).is_err());
        }

        #[test]
        fn no_bytes_make_decoding_panic(body: Vec<u8>) {
            for record in [with_good_checksum(b"name", &body), body] {
                let _ = decode::<Stored>(b"name", &record);
                let _ = decode::<Checkpoint>(b"name", &record);
                let _ = decode::<Vec<u8>>(b"name", &record);
            }
        }
    }
}

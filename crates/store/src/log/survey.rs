//! Looks at the log's files before the engine does, and tells it where they end.
//!
//! The engine replays whatever has a plain CRC, which a player can compute, and it reserves as much memory as that asks for.
//! So it must never look for a write among a player's bytes. It could come to in two ways:
//!
//! - Formats 6 and 7 wrote over old files, whose entries then lay past the log's end. So each write of the newest file must
//!   end in a seal with the store's id, which no player knows, and with a higher number than the last.
//! - A power cut can tear a write's header, which then places the items among the entries. Files are new and are never
//!   written over, so the sector that was lost reads as zeros.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use raft_engine::internals::{FileId, FileNameExt, LogQueue};

use super::cuts::Cuts;
use super::ledger::{MAX_SEAL_BYTES, seal_at_end};
use crate::engines::Pairing;
use crate::error::{Result, Trouble};
use crate::record::if_present;

/// How the engine's files begin, and where their version and alignment are.
const MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-";
const VERSION: Range<usize> = 53..61;
const ALIGNMENT: Range<usize> = 61..69;
/// In a write: what follows its length and the place of its items. That is never all zeros.
const AFTER_HEADER: Range<usize> = 16..24;

/// Returns the log's files, and has `cuts` hide whatever follows the store's own writes.
pub(super) fn survey(dir: &Path, cuts: &Cuts) -> Result<Vec<PathBuf>> {
    let (mut appended, mut rewritten) = (BTreeMap::new(), BTreeMap::new());
    for file in if_present(fs::read_dir(dir))?.into_iter().flatten() {
        let file = file?;
        // The engine's parser panics at other names.
        let name = file.file_name().into_string().ok().filter(|name| name.is_ascii());
        let Some(FileId { queue, seq }) = name.and_then(|name| FileId::parse_file_name(&name)) else {
            continue;
        };
        header_bytes(&read(&file.path(), |_| 0..ALIGNMENT.end as u64)?)?;
        if queue == LogQueue::Append { &mut appended } else { &mut rewritten }.insert(seq, file.path());
    }
    let mut newest_first = appended.values().rev();
    if let Some(newest) = newest_first.next() {
        // It was cut to its end and synced before the newest was begun.
        let before =
            newest_first.next().map(|path| read(path, |end| end.saturating_sub(MAX_SEAL_BYTES)..end));
        let mut last = before.transpose()?.and_then(|bytes| seal_at_end(&bytes));
        cut_after_writes(newest, cuts, |write| {
            let follows =
                |seal: Pairing| last.replace(seal).is_none_or(|it| it.id == seal.id && it.own < seal.own);
            seal_at_end(write).is_some_and(follows)
        })?;
    }
    // These have no seals, and no format has written over one.
    rewritten.values().next_back().map(|newest| cut_after_writes(newest, cuts, |_| true)).transpose()?;
    Ok(appended.into_values().chain(rewritten.into_values()).collect())
}

/// Checksums are left to the engine, which may cut sooner.
fn cut_after_writes(path: &Path, cuts: &Cuts, mut is_ours: impl FnMut(&[u8]) -> bool) -> Result<()> {
    let bytes = read(path, |end| 0..end)?;
    let Some(mut end) = header_bytes(&bytes)? else { return Ok(()) };
    while let Some(write) = first_write(&bytes[end..]).filter(|write| is_ours(write)) {
        end += write.len();
    }
    if end < bytes.len() {
        cuts.hold(path, end as u64);
    }
    Ok(())
}

fn first_write(bytes: &[u8]) -> Option<&[u8]> {
    let write = bytes.get(..usize::try_from(u64::from_be_bytes(*bytes.first_chunk()?) >> 8).ok()?)?;
    (write.get(AFTER_HEADER)? != [0; 8]).then_some(write)
}

/// `None` if the file has no header.
///
/// A header has no checksum. It ends in an alignment, which we leave at 0, and the engine allocates
/// as much as that says. An allocation that fails cannot be caught, so no start would ever get past it.
fn header_bytes(file: &[u8]) -> Result<Option<usize>> {
    match file.get(ALIGNMENT) {
        _ if !file.starts_with(MAGIC) => Ok(None),
        // The engine gives a file that never got its header one of version 1, which ends before the alignment.
        _ if file.get(VERSION) == Some(&1u64.to_be_bytes()) => Ok(Some(VERSION.end)),
        Some(alignment) if alignment != [0; 8] => {
            Err(Trouble::damaged("the header of a log file has changed"))
        }
        alignment => Ok(alignment.map(|_| ALIGNMENT.end)),
    }
}

/// `part` is given the file's length.
fn read(path: &Path, part: impl FnOnce(u64) -> Range<u64>) -> Result<Vec<u8>> {
    let read = || -> io::Result<_> {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        let part = part(file.metadata()?.len());
        file.seek(SeekFrom::Start(part.start))?;
        file.take(part.end - part.start).read_to_end(&mut bytes).map(|_| bytes)
    };
    read().map_err(|error| Trouble::in_file(path, error, Trouble::from))
}

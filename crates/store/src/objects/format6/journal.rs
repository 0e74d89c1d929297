//! Reads the engine's journals before it does, and cuts off a batch that a power cut has torn.
//!
//! The engine cuts a journal at the first byte that it cannot parse, with all the sound batches after it. It
//! reserves whatever a length says, and it refuses a last batch that has its end but not its middle.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::{Receipt, Section};
use crate::engines::writes_in;
use crate::error::{Result, Trouble};
use crate::record::if_present;

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const TRAILER: &[u8] = b"FJL\x03";

/// Every batch is synced, so only the very last can be torn. Any other flaw is damage, and nothing is changed.
pub(super) fn cut_torn_batch(dir: &Path, pair: u64) -> Result<()> {
    let mut journals = BTreeMap::new();
    for file in if_present(fs::read_dir(dir))?.into_iter().flatten() {
        let file = file?;
        let number =
            file.file_name().to_str().and_then(|name| name.strip_suffix(".jnl")?.parse::<u64>().ok());
        journals.extend(number.map(|number| (number, file.path())));
    }
    // A flush may begin a new journal after a batch has failed half way, and nothing is then written to that.
    let (mut has_later_writes, mut tear) = (false, None);
    for path in journals.values().rev() {
        let file = File::options().read(true).write(true).open(path)?;
        let bytes = without_padding(&file)?;
        let is_last = !has_later_writes;
        has_later_writes |= !bytes.is_empty();
        let (mut last, mut rest) = (&bytes[..0], &bytes[..]);
        while let Some(length) = batch_length(rest) {
            (last, rest) = rest.split_at(length);
        }
        if rest.is_empty() {
            continue;
        }
        let writes = |bytes| writes_in::<Receipt>(bytes, pair, |write| Section::Receipt.key(write));
        let lost = writes(rest);
        let torn = writes(last).last().map(|kept| kept + 1).or(lost.first().copied());
        // If the journal's first batch has lost its number, the second could pass for it.
        let is_whole_write =
            |at| batch_length(&rest[at..]).is_some_and(|length| !writes(&rest[at..at + length]).is_empty());
        if !is_last || lost.last().copied() > torn || last.is_empty() && (1..rest.len()).any(is_whole_write) {
            return Err(Trouble::Damaged(format!("{} has a bad batch before its last", path.display())));
        }
        tear = Some((file, bytes.len() - rest.len()));
    }
    if let Some((file, sound_bytes)) = tear {
        tracing::warn!("dropping the last batch of objects, which a crash has left unfinished");
        file.set_len(sound_bytes as u64)?;
        file.sync_all()?;
    }
    Ok(())
}

/// A new journal is 64 MiB of zeros. No batch ends in one.
fn without_padding(file: &File) -> io::Result<Vec<u8>> {
    static ZEROS: [u8; 64 << 10] = [0; 64 << 10];
    let (mut end, mut bytes) = (file.metadata()?.len(), ZEROS.to_vec());
    while let Some(start) = end.checked_sub(ZEROS.len() as u64) {
        file.read_exact_at(&mut bytes, start)?;
        if bytes != ZEROS {
            break;
        }
        end = start;
    }
    bytes.resize(end as usize, 0);
    file.read_exact_at(&mut bytes, 0)?;
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
    Ok(bytes)
}

/// Of the sound batch that `bytes` begin with.
fn batch_length(bytes: &[u8]) -> Option<usize> {
    let (count, rest) = bytes.strip_prefix(&[START])?.split_first_chunk()?;
    let (_number, items) = rest.split_first_chunk::<8>()?;
    let mut rest = items;
    for _ in 0..u32::from_le_bytes(*count) {
        let (_kind_compression_and_keyspace, item) = rest.strip_prefix(&[ITEM])?.split_first_chunk::<10>()?;
        let (key_bytes, item) = item.split_first_chunk()?;
        let (value_bytes, item) = item.split_first_chunk()?;
        let value = item.strip_prefix(value_bytes)?.get(u16::from_le_bytes(*key_bytes).into()..)?;
        rest = value.get(u32::from_le_bytes(*value_bytes) as usize..)?;
    }
    let checksum = xxh3_64(&items[..items.len() - rest.len()]).to_le_bytes();
    let rest = rest.strip_prefix(&[END])?.strip_prefix(&checksum)?.strip_prefix(TRAILER)?;
    Some(bytes.len() - rest.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn no_bytes_make_parsing_panic(count: u8, item: Vec<u8>) {
            let bytes = [&[START, count][..], &[0; 11], &[ITEM], &item].concat();
            assert_eq!(batch_length(&bytes), None);
        }
    }
}

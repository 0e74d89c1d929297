//! A note of the call that one replica is running. It outlives the process, for [deaths](super::deaths) that
//! cannot be caught, such as running out of memory.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, Release};

use super::bans::{Cause, Deed, Fingerprint, Offence};
use super::sys::MappedWords;

// The file's words. A fingerprint of zero means none, and the name is padded with zeros.
const CALL: usize = 0;
const ACCOUNT: usize = 1;
const NAME: usize = 2;
const WORDS: usize = NAME + unzoned_protocol::MAX_NAME_BYTES / 8;

pub struct Breadcrumb(MappedWords<WORDS>);

impl Breadcrumb {
    pub fn new(path: &Path) -> io::Result<Breadcrumb> {
        // A new file, since a parked thread may still have the old one mapped.
        drop(fs::remove_file(path));
        fs::write(path, [0; 8 * WORDS])?;
        MappedWords::new(&File::options().read(true).write(true).open(path)?).map(Breadcrumb)
    }

    /// What was running when the process that wrote this note ended.
    pub fn read(path: &Path) -> Option<Offence> {
        let note: [u8; 8 * WORDS] = fs::read(path).ok()?.try_into().ok()?;
        let word = |index: usize| u64::from_ne_bytes(note.as_chunks().0[index]);
        let fingerprint = |index| (word(index) != 0).then(|| Fingerprint(word(index)));
        Some(Offence {
            name: String::from_utf8_lossy(&note[8 * NAME..]).trim_end_matches('\0').into(),
            deed: Deed { call: fingerprint(CALL)?, account: fingerprint(ACCOUNT) },
            cause: Cause::Killed,
        })
    }

    pub fn enter(&self, name: &str, deed: Deed) {
        let (words, mut padded) = (self.0.words(), [0; 8 * (WORDS - NAME)]);
        let length = name.len().min(padded.len());
        padded[..length].copy_from_slice(&name.as_bytes()[..length]);
        for (word, bytes) in words[NAME..].iter().zip(padded.as_chunks().0) {
            word.store(u64::from_ne_bytes(*bytes), Relaxed);
        }
        words[ACCOUNT].store(deed.account.unwrap_or_default().0, Relaxed);
        words[CALL].store(deed.call.0, Release);
    }

    pub fn leave(&self) {
        self.0.words()[CALL].store(0, Release);
    }
}

//! A note's file.
//!
//! Its head has a fixed size, so one small write replaces it, and a kill cannot tear that. A claim may have any size. So each
//! is written beside the last one, and counts only once the head points to it.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use postcard::fixint;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use unzoned_wire::disk::{Claim, Claim8};

use super::earlier::{Before, claim_of_format8};
use super::{Doubt, Position};
use crate::record;

const NOTE: &[u8] = b"note";
const SPAN: &[u8] = b"span";
const RECORDS: &[u8] = b"records";
/// What followed a note in format 8, and in format 7 during a loss.
const CLAIM: &[u8] = b"claim";
const EARLIER: &[u8] = b"earlier";
const NOTE_BYTES: usize = 72;
const HEAD_BYTES: u64 = 128;
/// A file's size is a multiple of this.
const PAGE_BYTES: u64 = 4096;
/// The boot of a note that is to prove nothing.
pub(super) const RETRACTED: u64 = 0;
/// A read that meets a twin's write may be torn. A note that fails so many is damaged.
const READS: usize = 100;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    #[serde(with = "fixint::le")]
    pub(super) boot: u64,
    #[serde(with = "fixint::le")]
    pub(super) lineage: u64,
    /// The run that keeps this note. It is named here before it writes anything.
    #[serde(with = "fixint::le")]
    pub(super) run: u64,
    pub(super) log: Position,
    pub(super) objects: Position,
    /// A file that the kernel says was changed later than this has been put back from a copy.
    #[serde(with = "fixint::le")]
    pub(super) written_ms: i64,
}

/// What follows a [`Note`] in its file.
pub(super) enum Sequel {
    Claim(Claim),
    Format7(Option<Before>),
}

/// The record with which `bytes` begin.
fn first<T: DeserializeOwned>(name: &[u8], bytes: &[u8]) -> Option<T> {
    record::begins::<T>(name, bytes).then(|| postcard::from_bytes(bytes).ok())?
}

fn span_in(bytes: &[u8]) -> Option<Range<u64>> {
    first(SPAN, bytes.get(NOTE_BYTES..)?)
}

impl Note {
    /// `None` if it is damaged.
    pub(super) fn parse(bytes: &[u8]) -> Option<(Note, Sequel)> {
        let (note, rest) = bytes.split_at_checked(NOTE_BYTES)?;
        let sequel = if let Some(Range { start, end }) = span_in(bytes) {
            let is_whole = (bytes.len() as u64).is_multiple_of(PAGE_BYTES);
            let claim = bytes.get(start as usize..end as usize).filter(|_| is_whole)?;
            Sequel::Claim(record::decode(RECORDS, claim).ok()?)
        } else if let Some(claim) = first::<Claim8>(CLAIM, rest) {
            Sequel::Claim(claim_of_format8(&claim))
        } else if rest.iter().take(HEAD_BYTES as usize - NOTE_BYTES).all(|&byte| byte == 0) {
            Sequel::Format7(None)
        } else {
            Sequel::Format7(Some(first(EARLIER, rest)?))
        };
        Some((record::decode(NOTE, note).ok()?, sequel))
    }

    pub(super) fn read_unlocked(path: &Path) -> Option<(Note, Sequel)> {
        (0..READS).find_map(|_| Note::parse(&fs::read(path).ok()?))
    }

    pub(super) fn vouch(&self, boot: u64, log: Position, objects: Position) -> Result<u64, Doubt> {
        if self.boot != boot {
            return Err(if self.boot == RETRACTED { Doubt::NoNote } else { Doubt::OtherBoot });
        }
        for (engine, noted, found) in [("log", self.log, log), ("objects", self.objects, objects)] {
            if found.write < noted.write {
                return Err(Doubt::Behind(engine));
            }
            // The last run may have been killed between a write and its note.
            if found != noted && found.run != self.run {
                return Err(Doubt::OtherHistory);
            }
        }
        Ok(self.lineage)
    }
}

pub(super) struct NoteFile {
    file: File,
    bytes: u64,
    /// What must not be written over, until the head points elsewhere.
    span: Range<u64>,
}

impl NoteFile {
    /// For a file that has these contents.
    pub(super) fn new(file: File, contents: &[u8]) -> NoteFile {
        let bytes = contents.len() as u64;
        let span = span_in(contents).filter(|it| it.end <= bytes).unwrap_or(0..bytes.max(HEAD_BYTES));
        NoteFile { file, bytes, span }
    }

    pub(super) fn write(&mut self, note: &mut Note, claim: &Claim) -> io::Result<()> {
        let span = self.write_claim(claim)?;
        // Straight from the kernel, whose clock stamps the file, whatever a library makes of the time.
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
        note.written_ms = now.tv_sec * 1000 + now.tv_nsec / 1_000_000;
        self.file.write_all_at(&[record::encode(NOTE, note), record::encode(SPAN, &span)].concat(), 0)?;
        self.span = span;
        Ok(())
    }

    fn write_claim(&mut self, claim: &Claim) -> io::Result<Range<u64>> {
        let claim = record::encode(RECORDS, claim);
        let length = claim.len() as u64;
        let start = if HEAD_BYTES + length <= self.span.start { HEAD_BYTES } else { self.span.end };
        let bytes = self.bytes.max(start + length).next_multiple_of(PAGE_BYTES);
        if bytes != self.bytes {
            self.file.set_len(bytes)?;
            self.bytes = bytes;
        }
        self.file.write_all_at(&claim, start).map(|()| start..start + length)
    }

    pub(super) fn empty(&self) -> io::Result<()> {
        self.file.set_len(0)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use unzoned_wire::CellId;

    use super::*;

    const FIRST: Position = Position { run: 1, write: 1 };
    pub(crate) const A_NOTE: Note =
        Note { written_ms: 0, boot: 7, lineage: 9, run: 2, log: FIRST, objects: FIRST };

    #[test]
    fn a_note_has_the_size_by_which_it_is_told_from_what_follows() {
        assert_eq!(record::encode(NOTE, &A_NOTE).len(), NOTE_BYTES);
        assert!(NOTE_BYTES + record::encode(SPAN, &(u64::MAX..u64::MAX)).len() <= HEAD_BYTES as usize);
    }

    #[test]
    fn a_claim_of_any_size_is_read_back_and_a_kill_before_the_head_is_written_leaves_the_last_one() {
        let path = tempfile::NamedTempFile::new().unwrap();
        fs::write(&path, record::encode(NOTE, &A_NOTE)).unwrap();
        let read = || match Note::read_unlocked(path.path()).expect("it is damaged") {
            (_, Sequel::Claim(claim)) => Some(claim),
            (_, Sequel::Format7(_)) => None,
        };
        let open = || NoteFile::new(path.reopen().unwrap(), &fs::read(&path).unwrap());
        for (round, count) in (0..).zip([3, 0, 5000, 5000, 5001, 1, 4000, 40, 40, 5000]) {
            let cells = (0..count).map(|cell| (CellId(cell).into(), [u64::MAX - round; 4].into())).collect();
            let (claim, last) = (Claim { cells, ..Claim::default() }, read());
            open().write_claim(&claim).unwrap();
            assert_eq!(read(), last);
            open().write(&mut { A_NOTE }, &claim).unwrap();
            assert_eq!(read(), Some(claim));
        }
    }

    #[test]
    fn a_note_from_another_boot_proves_nothing() {
        assert_eq!(A_NOTE.vouch(7, FIRST, FIRST), Ok(9));
        assert_eq!(A_NOTE.vouch(8, FIRST, FIRST), Err(Doubt::OtherBoot));
    }

    #[test]
    fn a_write_that_is_not_noted_must_be_the_last_runs() {
        let second = |run| Position { run, write: 2 };
        assert_eq!(A_NOTE.vouch(7, second(2), second(2)), Ok(9));
        assert_eq!(A_NOTE.vouch(7, second(3), FIRST), Err(Doubt::OtherHistory));
        assert_eq!(A_NOTE.vouch(7, FIRST, second(1)), Err(Doubt::OtherHistory));
    }
}

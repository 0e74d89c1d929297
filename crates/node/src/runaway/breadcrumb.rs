//! A note of the running call that outlives the process, for deaths that cannot be caught, such as
//! running out of memory.
//!
//! One death proves nothing: anybody may be running when a node is killed. It makes the call a suspect.
//! A suspect that runs to its end is cleared, and one that is running at the next death too is banned.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, Release};

use super::bans::{Cause, Deed, Fingerprint, Offence};
use super::sys::MappedWords;

// The file's words. A fingerprint of zero means none, and the name is padded with zeros.
const RUNNING: usize = 0;
const SUSPECT: usize = 1;
const NAME: usize = 2;
const WORDS: usize = NAME + unzoned_protocol::MAX_NAME_BYTES / 8;

pub struct Breadcrumb(MappedWords<WORDS>);

impl Breadcrumb {
    /// Starts a new note, and says what the last one proves.
    pub fn open(path: &Path) -> io::Result<(Breadcrumb, Option<Offence>)> {
        let mut last = fs::read(path).unwrap_or_default();
        last.resize(8 * WORDS, 0);
        let word = |index: usize| u64::from_ne_bytes(last.as_chunks().0[index]);
        let (running, suspect) = (word(RUNNING), word(SUSPECT));
        let offence = (running != 0 && running == suspect).then(|| Offence {
            name: String::from_utf8_lossy(&last[8 * NAME..]).trim_end_matches('\0').into(),
            deed: Deed { call: Fingerprint(running), account: None },
            cause: Cause::Killed,
        });

        // A new file, since a parked thread may still have the old one mapped.
        drop(fs::remove_file(path));
        fs::write(path, [0; 8 * WORDS])?;
        let note = MappedWords::new(&File::options().read(true).write(true).open(path)?)?;
        if offence.is_none() {
            note.words()[SUSPECT].store(if running == 0 { suspect } else { running }, Relaxed);
        }
        Ok((Breadcrumb(note), offence))
    }

    pub fn enter(&self, name: &str, Deed { call, .. }: Deed) {
        let words = self.0.words();
        // Only a suspect can be banned, so only a suspect needs its name written.
        if words[SUSPECT].load(Relaxed) == call.0 {
            let mut bytes = name.bytes();
            for word in &words[NAME..] {
                word.store(u64::from_ne_bytes(std::array::from_fn(|_| bytes.next().unwrap_or(0))), Relaxed);
            }
        }
        words[RUNNING].store(call.0, Release);
    }

    /// `whole` is false if the attempt was cut short for want of an object, which clears nobody.
    pub fn leave(&self, Deed { call, .. }: Deed, whole: bool) {
        let words = self.0.words();
        words[RUNNING].store(0, Release);
        if whole && words[SUSPECT].load(Relaxed) == call.0 {
            words[SUSPECT].store(0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: Deed = Deed { call: Fingerprint(7), account: None };

    /// Dies inside the call twice. In between, the call returns once, whole or not.
    fn die_twice(whole: bool) -> Option<Offence> {
        let dir = tempfile::tempdir().unwrap();
        let open = || Breadcrumb::open(&dir.path().join("note")).unwrap();
        open().0.enter("hoard_everything", CALL);
        let (note, offence) = open();
        assert_eq!(offence, None);
        note.enter("hoard_everything", CALL);
        note.leave(CALL, whole);
        note.enter("hoard_everything", CALL);
        open().1
    }

    #[test]
    fn a_call_that_never_outlives_its_process_is_named() {
        let offence = Offence { name: "hoard_everything".into(), deed: CALL, cause: Cause::Killed };
        assert_eq!(die_twice(false), Some(offence));
    }

    #[test]
    fn a_call_that_ran_to_its_end_between_two_deaths_is_innocent() {
        assert_eq!(die_twice(true), None);
    }
}

//! What the engine wants to cut off the log at a start, held back until the store is known to be sound.
//!
//! The engine takes any bad write in its newest files for a torn one, and cuts there. If that was damage, the sound
//! writes after it may be the only copy, and must still be in the files when those are set aside.
//!
//! It also begins a new file if it finds none of a kind. That waits under another name, since the true one may only be late.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::record::UNFINISHED;

struct Cut {
    at: u64,
    /// The engine gives a new header to a file that it has emptied.
    written: Vec<u8>,
}

pub(super) struct Cuts {
    /// By file. `None` once they have been made.
    held: Mutex<Option<BTreeMap<PathBuf, Cut>>>,
    new_files: Mutex<Vec<PathBuf>>,
}

impl Default for Cuts {
    fn default() -> Cuts {
        Cuts { held: Mutex::new(Some(BTreeMap::new())), new_files: Mutex::default() }
    }
}

impl Drop for Cuts {
    fn drop(&mut self) {
        self.new_files.get_mut().iter().for_each(|path| drop(fs::remove_file(draft_of(path))));
    }
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_added_extension(&UNFINISHED[1..])
}

impl Cuts {
    pub(super) fn are_held(&self) -> bool {
        self.held.lock().is_some()
    }

    /// Where to create a file that is to have this name.
    pub(super) fn place_for(&self, path: &Path) -> PathBuf {
        if !self.are_held() {
            return path.into();
        }
        self.new_files.lock().push(path.into());
        draft_of(path)
    }

    /// False if the caller is to cut the file itself.
    pub(super) fn hold(&self, path: &Path, at: u64) -> bool {
        let mut cuts = self.held.lock();
        let Some(cuts) = cuts.as_mut() else { return false };
        let cut = cuts.entry(path.into()).or_insert(Cut { at, written: Vec::new() });
        cut.at = cut.at.min(at);
        true
    }

    /// Takes a write to the end of a file that is to be cut. False for any other file.
    pub(super) fn hold_write(&self, path: &Path, bytes: &[u8]) -> bool {
        let mut cuts = self.held.lock();
        cuts.as_mut().and_then(|cuts| cuts.get_mut(path)).map(|cut| cut.written.extend(bytes)).is_some()
    }

    /// Of a file that is to be cut, as the engine believes it to be.
    pub(super) fn file_size(&self, path: &Path) -> Option<u64> {
        self.held.lock().as_ref()?.get(path).map(|cut| cut.at + cut.written.len() as u64)
    }

    /// All the bytes that would be lost.
    pub(super) fn tails(&self) -> io::Result<Vec<u8>> {
        let mut tails = Vec::new();
        for (path, cut) in self.held.lock().iter().flatten() {
            let mut file = File::open(path)?;
            file.seek(SeekFrom::Start(cut.at))?;
            file.read_to_end(&mut tails)?;
        }
        Ok(tails)
    }

    pub(super) fn make(&self) -> io::Result<()> {
        self.new_files.lock().drain(..).try_for_each(|path| fs::rename(draft_of(&path), path))?;
        for (path, Cut { at, written }) in self.held.lock().take().into_iter().flatten() {
            let file = File::options().write(true).open(path)?;
            file.set_len(at)?;
            file.write_all_at(&written, at)?;
            file.sync_all()?;
        }
        Ok(())
    }
}

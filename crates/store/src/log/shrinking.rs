//! Gives the space of deleted files back a little at a time.
//!
//! A checkpoint lets several files go together. A disk that is told to discard them all makes the log's next syncs wait for
//! that, 20 to 60 ms on a virtual machine. So each stays open once it has no name, and is cut down in steps.
//! See journal/361-the-late-second.md.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::record::sync_dir;

const STEP_BYTES: u64 = 4 << 20;
/// After each step the disk is left alone for this many times as long, within a limit.
const RESTS: u32 = 4;
const LONGEST_REST: Duration = Duration::from_millis(20);
/// Any more goes at once, so that neither the space nor the next purge is held up for over a few seconds.
const MAX_BYTES: u64 = 512 << 20;

/// Each with its size.
#[derive(Default)]
pub(super) struct Shrinking(Mutex<Vec<(File, u64)>>);

impl Shrinking {
    /// For a file that the store has done with. One that still has a name, even an operator's link, is left alone.
    pub(super) fn keep_if_deleted(&self, file: &File) {
        let Ok(status) = file.metadata() else { return };
        let mut files = self.0.lock();
        let room = MAX_BYTES - files.iter().map(|(_, bytes)| bytes).sum::<u64>();
        if status.nlink() == 0 && (STEP_BYTES + 1..=room).contains(&status.len()) {
            files.extend(file.try_clone().map(|file| (file, status.len())));
        }
    }

    /// They were deleted from `dir`. If the disk `is_tight`, their space goes back at once.
    pub(super) fn finish(&self, dir: &Path, is_tight: impl Fn() -> bool) -> io::Result<()> {
        let files = std::mem::take(&mut *self.0.lock());
        if !files.is_empty() {
            // Otherwise a power cut could bring one back without its end, and that would look like damage.
            sync_dir(dir)?;
        }
        for (file, bytes) in files {
            for steps_left in (0..bytes.div_ceil(STEP_BYTES)).rev().take_while(|_| !is_tight()) {
                let began = Instant::now();
                // Closing it frees the rest.
                let Ok(()) = file.set_len(steps_left * STEP_BYTES) else { break };
                std::thread::sleep((RESTS * began.elapsed()).min(LONGEST_REST));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_files_without_a_name_are_cut_down_and_only_up_to_the_limit() {
        let (dir, shrinking) = (tempfile::tempdir().unwrap(), Shrinking::default());
        let sizes = [
            ("named", 3 * STEP_BYTES),
            ("linked", 3 * STEP_BYTES),
            ("gone", 3 * STEP_BYTES),
            ("huge", MAX_BYTES),
        ];
        let files = sizes.map(|(name, bytes)| {
            let file = File::create(dir.path().join(name)).unwrap();
            file.set_len(bytes).map(|()| file).unwrap()
        });
        fs::hard_link(dir.path().join("linked"), dir.path().join("link")).unwrap();
        for name in ["linked", "gone", "huge"] {
            fs::remove_file(dir.path().join(name)).unwrap();
        }
        files.iter().for_each(|file| shrinking.keep_if_deleted(file));
        shrinking.finish(dir.path(), || false).unwrap();
        assert_eq!(
            files.map(|it| it.metadata().unwrap().len()),
            [3 * STEP_BYTES, 3 * STEP_BYTES, 0, MAX_BYTES]
        );
    }
}

//! A node's count of its writes, by which etcd can tell it that a disk lacks some.
//!
//! The count goes on across the node's disks. Under a new lineage it skips far past the last that etcd has seen, and so
//! past any that the former disk can have reached unseen. It does so only with its first entry: a folder that has logged
//! nothing has not replaced the one before it.
//!
//! A run that never hears from etcd writes too, and that must not make up for what the disk had lost before. So the count
//! that it found stays in a file until some run has heard.

use std::fs;
use std::path::{Path, PathBuf};

use unzoned_wire::disk::Milestone;

use crate::error::Result;
use crate::record::{self, if_present, replace_file, sync_dir};

/// Eighty days of 10,000 writes a second.
const STRIDE: u64 = 1 << 36;
const UNCHECKED: &str = "unchecked";

/// How the count differs from the number of the log's last write.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Count {
    /// As the log has it.
    pub(super) skipped: u64,
    pub(super) skips_to: u64,
}

impl Count {
    pub(super) fn at(self, write: u64) -> u64 {
        write.saturating_add(self.skipped)
    }

    pub(super) fn hear_of(&mut self, witnessed: Milestone, lineage: u64) {
        // Up to format 7 each disk counted from 0. One stride is past all of those.
        let passed = if witnessed.lineage == lineage { 0 } else { witnessed.write };
        self.skips_to = self.skips_to.max(witnessed.skips_to).max(passed.saturating_add(STRIDE));
    }

    /// What is skipped in all from this write on, if that is to change.
    pub(super) fn skip_due(self, write: u64) -> Option<u64> {
        (self.at(write) < self.skips_to).then(|| self.skips_to - write)
    }
}

/// The file with the count that has yet to be compared with etcd's.
pub(super) struct Unchecked(PathBuf);

impl Unchecked {
    /// Also returns that count, which is `found` unless an earlier run has left one.
    pub(super) fn keep(dir: &Path, found: u64) -> Result<(Unchecked, u64)> {
        let count = match record::read_file(&dir.join(UNCHECKED))? {
            Some(bytes) => record::decode(UNCHECKED.as_bytes(), &bytes)?,
            None => {
                replace_file(dir, UNCHECKED, &record::encode(UNCHECKED.as_bytes(), &found)).map(|()| found)?
            }
        };
        Ok((Unchecked(dir.into()), count.min(found)))
    }

    pub(super) fn remove(&self) -> Result<()> {
        if_present(fs::remove_file(self.0.join(UNCHECKED)))?;
        Ok(sync_dir(&self.0)?)
    }
}

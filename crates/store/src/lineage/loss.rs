//! Remembers that the disk lacks writes which this node had synced, until other replicas have made that good, or an
//! operator accepts it. The note that showed the loss is overwritten by the same start.
//!
//! The mark is a file's name and no more, so it fits on a disk that is full. The name ends in a random code, which the
//! operator must quote. So a command that is left in a script accepts no later loss.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::record::{if_present, sync_dir};

const PREFIX: &str = "lost-writes-";

pub(crate) struct Loss {
    dir: PathBuf,
    code: Option<String>,
}

impl Loss {
    pub(crate) fn read(dir: &Path) -> io::Result<Loss> {
        let mut code = None;
        for entry in fs::read_dir(dir)? {
            code = code.or(entry?.file_name().to_string_lossy().strip_prefix(PREFIX).map(String::from));
        }
        Ok(Loss { dir: dir.into(), code })
    }

    pub(crate) fn code(&self) -> Option<&str> {
        self.code.as_deref()
    }

    /// A second loss takes the place of the first under a new code, since the operator has not seen it yet.
    pub(crate) fn record(&mut self) -> io::Result<()> {
        let code = format!("{:08x}", rand::random::<u32>());
        let renamed = self.code().map(|old| if_present(fs::rename(self.path(old), self.path(&code))));
        if renamed.transpose()?.flatten().is_none() {
            File::create(self.path(&code))?;
        }
        self.code = Some(code);
        sync_dir(&self.dir)
    }

    pub(crate) fn forget(&mut self) -> io::Result<()> {
        self.code().map(|code| if_present(fs::remove_file(self.path(code)))).transpose()?;
        self.code = None;
        sync_dir(&self.dir)
    }

    /// Whether an operator has removed the mark since it was read.
    pub(crate) fn is_accepted(&self) -> io::Result<bool> {
        self.code().map_or(Ok(false), |code| self.path(code).try_exists().map(|exists| !exists))
    }

    fn path(&self, code: &str) -> PathBuf {
        self.dir.join(format!("{PREFIX}{code}"))
    }
}

/// Lets the store in `dir` go on without the writes that it has lost, whether it is open or not. False if it knows of no
/// loss by this code.
pub fn accept_loss(dir: &Path, code: &str) -> io::Result<bool> {
    let mut loss = Loss::read(dir)?;
    if loss.code() != Some(code) {
        return Ok(false);
    }
    loss.forget().map(|()| true)
}

//! Remembers that the disk lacks writes which this node had synced, until other replicas have made that good, or an
//! operator accepts it.
//!
//! The mark is a file's name and no more, so it fits on a disk that is full. The name ends in a random code, which the
//! operator must quote. So a command that is left in a script accepts no later loss.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use unzoned_wire::CellId;

use crate::record::{if_present, sync_dir};

const PREFIX: &str = "lost-writes-";

/// A set of cells in a fixed size. It takes those whose numbers differ by a multiple of 64 for one.
pub(crate) type Cells = u64;
pub(crate) const ALL_CELLS: Cells = Cells::MAX;

pub(crate) fn bit(cell: CellId) -> Cells {
    1 << (cell.0 % Cells::BITS)
}

pub(crate) struct Loss {
    dir: PathBuf,
    /// The code, and after a dash the cells that have lost writes, unless all may have.
    mark: Option<String>,
}

impl Loss {
    pub(crate) fn read(dir: &Path) -> io::Result<Loss> {
        let mut mark = None;
        for entry in fs::read_dir(dir)? {
            mark = mark.or(entry?.file_name().to_string_lossy().strip_prefix(PREFIX).map(String::from));
        }
        Ok(Loss { dir: dir.into(), mark })
    }

    pub(crate) fn code(&self) -> Option<&str> {
        self.mark.as_ref()?.split('-').next()
    }

    pub(crate) fn cells(&self) -> Cells {
        let named = |mark: &str| Cells::from_str_radix(mark.split_once('-')?.1, 16).ok();
        self.mark.as_deref().map_or(0, |mark| named(mark).unwrap_or(ALL_CELLS))
    }

    /// A second loss joins the first under a new code, since the operator has not seen it yet.
    pub(crate) fn record(&mut self, cells: Cells) -> io::Result<()> {
        let (code, cells) = (rand::random::<u32>(), cells | self.cells());
        let mark = if cells == ALL_CELLS { format!("{code:08x}") } else { format!("{code:08x}-{cells:x}") };
        let renamed = self.mark.as_ref().map(|old| if_present(fs::rename(self.path(old), self.path(&mark))));
        if renamed.transpose()?.flatten().is_none() {
            File::create(self.path(&mark))?;
        }
        self.mark = Some(mark);
        sync_dir(&self.dir)
    }

    pub(crate) fn forget(&mut self) -> io::Result<()> {
        self.mark.as_ref().map(|mark| if_present(fs::remove_file(self.path(mark)))).transpose()?;
        self.mark = None;
        sync_dir(&self.dir)
    }

    /// Whether an operator has removed the mark since it was read.
    pub(crate) fn is_accepted(&self) -> io::Result<bool> {
        self.mark.as_ref().map_or(Ok(false), |mark| self.path(mark).try_exists().map(|exists| !exists))
    }

    fn path(&self, mark: &str) -> PathBuf {
        self.dir.join(format!("{PREFIX}{mark}"))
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

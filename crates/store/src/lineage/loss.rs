//! Remembers that the disk lacks writes which this node had synced, until other replicas have made that good, or an
//! operator accepts it.
//!
//! The mark is a file's name and no more, so it fits on a disk that is full. The name ends in a random code, which the
//! operator must quote. So a command that is left in a script accepts no later loss.
//!
//! To accept a loss renames its mark. That stays until the replicas have caught up, since a cell that goes on without
//! the writes must first be compared with the others.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use unzoned_wire::CellId;

use crate::record::{if_present, sync_dir};

const PREFIX: &str = "lost-writes-";
const ACCEPTED: &str = "accepted-loss-";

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
    /// The marks that an operator has accepted.
    accepted: Vec<String>,
}

fn marks(dir: &Path, prefix: &str) -> io::Result<Vec<String>> {
    let mut marks = Vec::new();
    for entry in fs::read_dir(dir)? {
        marks.extend(entry?.file_name().to_string_lossy().strip_prefix(prefix).map(String::from));
    }
    Ok(marks)
}

fn cells_in(mark: &str) -> Cells {
    mark.split_once('-').and_then(|(_, cells)| Cells::from_str_radix(cells, 16).ok()).unwrap_or(ALL_CELLS)
}

impl Loss {
    pub(crate) fn read(dir: &Path) -> io::Result<Loss> {
        Ok(Loss { dir: dir.into(), mark: marks(dir, PREFIX)?.pop(), accepted: marks(dir, ACCEPTED)? })
    }

    pub(crate) fn code(&self) -> Option<&str> {
        self.mark.as_ref()?.split('-').next()
    }

    pub(crate) fn cells(&self) -> Cells {
        self.mark.as_deref().map_or(0, cells_in)
    }

    pub(crate) fn accepted_cells(&self) -> Cells {
        self.accepted.iter().fold(0, |cells, mark| cells | cells_in(mark))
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
        (self.mark, self.accepted) = (None, marks(&self.dir, ACCEPTED)?);
        sync_dir(&self.dir)
    }

    pub(crate) fn forget_accepted(&mut self) -> io::Result<()> {
        for mark in self.accepted.drain(..) {
            if_present(fs::remove_file(self.dir.join(format!("{ACCEPTED}{mark}"))))?;
        }
        sync_dir(&self.dir)
    }

    /// Whether an operator has renamed the mark since it was read.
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
    let loss = Loss::read(dir)?;
    let Some(mark) = loss.mark.as_ref().filter(|_| loss.code() == Some(code)) else { return Ok(false) };
    fs::rename(loss.path(mark), dir.join(format!("{ACCEPTED}{mark}")))?;
    sync_dir(dir).map(|()| true)
}

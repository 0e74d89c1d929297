//! Remembers that the disk lacks writes which this node had synced, until other replicas have made that good, or an
//! operator accepts it.
//!
//! The mark is a file's name and no more, so it fits on a disk that is full. The name ends in a random code, which the
//! operator must quote. So a command that is left in a script accepts no later loss. If only some cells have lost writes, a
//! dash follows, and the [history](super::history) says which.
//!
//! To accept a loss renames its mark. That stays until the replicas have caught up, since a cell that goes on without
//! the writes must first be compared with the others.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use unzoned_wire::CellId;

use super::History;
use crate::record::{if_present, sync_dir};

const PREFIX: &str = "lost-writes-";
const ACCEPTED: &str = "accepted-loss-";

pub(crate) struct Loss {
    dir: PathBuf,
    mark: Option<String>,
    /// The marks that an operator has accepted.
    accepted: Vec<String>,
    /// As the history has them, for those who must not wait for a sync.
    owed: BTreeSet<CellId>,
    given_up: BTreeSet<CellId>,
}

fn marks(dir: &Path, prefix: &str) -> io::Result<Vec<String>> {
    let mut marks = Vec::new();
    for entry in fs::read_dir(dir)? {
        marks.extend(entry?.file_name().to_string_lossy().strip_prefix(prefix).map(String::from));
    }
    Ok(marks)
}

fn is_of_all(mark: &str) -> bool {
    !mark.contains('-')
}

impl Loss {
    pub(crate) fn read(dir: &Path) -> io::Result<Loss> {
        let (mark, accepted) = (marks(dir, PREFIX)?.pop(), marks(dir, ACCEPTED)?);
        Ok(Loss { dir: dir.into(), mark, accepted, owed: BTreeSet::new(), given_up: BTreeSet::new() })
    }

    pub(crate) fn follow(&mut self, history: &History) {
        (self.owed, self.given_up) =
            (history.owed.keys().map(|log| log.cell).collect(), history.given_up.clone());
    }

    pub(crate) fn code(&self) -> Option<&str> {
        self.mark.as_ref()?.split('-').next()
    }

    pub(crate) fn has_any_mark(&self) -> bool {
        self.mark.is_some() || !self.accepted.is_empty()
    }

    pub(super) fn is_of_all(&self) -> bool {
        self.mark.as_deref().is_some_and(is_of_all)
    }

    pub(crate) fn is_lost(&self, cell: CellId) -> bool {
        self.mark.as_ref().is_some_and(|mark| is_of_all(mark) || self.owed.contains(&cell))
    }

    pub(crate) fn is_given_up(&self, cell: CellId) -> bool {
        self.accepted.iter().any(|mark| is_of_all(mark) || self.given_up.contains(&cell))
    }

    /// The cells that are lost, and those that are given up. Their bits followed the dash.
    pub(super) fn cells_before_format9(&self) -> (Option<u64>, Option<u64>) {
        let bits = |mark: &String| {
            mark.split_once('-').and_then(|(_, it)| u64::from_str_radix(it, 16).ok()).unwrap_or(u64::MAX)
        };
        (self.mark.as_ref().map(bits), self.accepted.iter().map(bits).reduce(|all, it| all | it))
    }

    /// A second loss joins the first under a new code, since the operator has not seen it yet.
    pub(crate) fn record(&mut self, is_of_all: bool) -> io::Result<()> {
        let ending = if is_of_all || self.is_of_all() { "" } else { "-some" };
        let mark = format!("{:08x}{ending}", rand::random::<u32>());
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

//! Remembers that the disk lacks writes which this node had synced, until other replicas have made that good, or an
//! operator accepts it.
//!
//! The mark is a file's name and no more, so it fits on a disk that is full. The name ends in a random code, which the
//! operator must quote. So a command that is left in a script accepts no later loss. If only some cells have lost writes, a
//! dash follows, and the [history](super::history) says which.
//!
//! To accept a loss renames its mark. That stays until the replicas have caught up, since a cell that goes on without
//! the writes must first be compared with the others. Only that new name is consent: a mark that has merely gone stops the node.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use unzoned_wire::CellId;
use unzoned_wire::disk::Write;
use xxhash_rust::xxh3::xxh3_64;

use super::History;
use crate::engines::Pairing;
use crate::record::{if_present, sync_dir};

const PREFIX: &str = "lost-writes-";
const SHORT: &str = "short-log-";
const ACCEPTED: &str = "accepted-loss-";

pub(crate) struct Loss {
    dir: PathBuf,
    mark: Option<String>,
    /// The marks that an operator has accepted.
    accepted: Vec<String>,
    /// As the history has them, for those who must not wait for a sync.
    owed: BTreeSet<CellId>,
    given_up: BTreeSet<CellId>,
    /// The writes of a shortfall that was accepted for this start. A witness that tells of them has no news.
    forgone: Option<RangeInclusive<u64>>,
}

/// The writes that a log lacks, by its own receipt. It is found anew at each start, so it ends when the files are mended.
#[derive(Clone, Debug)]
pub struct Shortfall {
    /// The same for as long as the same writes are missing.
    code: String,
    writes: RangeInclusive<u64>,
}

impl Shortfall {
    pub(crate) fn of(Pairing { id, run, own, .. }: Pairing, receipted: u64) -> Option<Shortfall> {
        let hash = xxh3_64([id, run, own, receipted].map(u64::to_le_bytes).as_flattened());
        (receipted > own)
            .then(|| Shortfall { code: format!("{:08x}", hash as u32), writes: own + 1..=receipted })
    }

    /// What [`accept_loss`] must be given.
    pub fn code(&self) -> &str {
        &self.code
    }

    /// Fails if the store's folder, `dir`, has been replaced.
    pub fn is_accepted(&self, dir: &Path) -> io::Result<bool> {
        is_accepted(dir, SHORT, &self.code)
    }

    pub(crate) fn ask_for_consent(&self, dir: &Path) -> io::Result<()> {
        remove_shortfalls(dir, |code| code != self.code)?;
        File::create(dir.join(format!("{SHORT}{}", self.code)))?;
        sync_dir(dir)
    }

    pub(crate) fn stop_asking(dir: &Path) -> io::Result<()> {
        remove_shortfalls(dir, |_| true)
    }
}

fn remove_shortfalls(dir: &Path, is_over: impl Fn(&str) -> bool) -> io::Result<()> {
    for code in marks(dir, SHORT)?.iter().filter(|code| is_over(code)) {
        if_present(fs::remove_file(dir.join(format!("{SHORT}{code}"))))?;
    }
    Ok(())
}

fn is_accepted(dir: &Path, prefix: &str, mark: &str) -> io::Result<bool> {
    let has = |prefix| dir.join(format!("{prefix}{mark}")).try_exists();
    if has(prefix)? {
        return Ok(false);
    }
    let gone = || io::Error::other(format!("{prefix}{mark} has gone, and nobody has accepted that loss"));
    has(ACCEPTED)?.then_some(true).ok_or_else(gone)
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
        let (owed, given_up) = Default::default();
        Ok(Loss { dir: dir.into(), mark, accepted, owed, given_up, forgone: None })
    }

    /// False if no operator has accepted it.
    pub(crate) fn takes_as_accepted(&mut self, shortfall: &Shortfall) -> bool {
        self.forgone = self.accepted.contains(&shortfall.code).then(|| shortfall.writes.clone());
        self.forgone.is_some()
    }

    pub(super) fn has_forgone(&self, write: Write) -> bool {
        self.forgone.as_ref().is_some_and(|it| it.contains(&write.number))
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
        self.mark.as_ref().map_or(Ok(false), |mark| is_accepted(&self.dir, PREFIX, mark))
    }

    fn path(&self, mark: &str) -> PathBuf {
        self.dir.join(format!("{PREFIX}{mark}"))
    }
}

/// Lets the store in `dir` go on without the writes that it has lost, whether it is open or not. False if it knows of no
/// loss by this code.
pub fn accept_loss(dir: &Path, code: &str) -> io::Result<bool> {
    for prefix in [PREFIX, SHORT] {
        if let Some(mark) = marks(dir, prefix)?.iter().find(|mark| mark.split('-').next() == Some(code)) {
            fs::rename(dir.join(format!("{prefix}{mark}")), dir.join(format!("{ACCEPTED}{mark}")))?;
            return sync_dir(dir).map(|()| true);
        }
    }
    Ok(false)
}

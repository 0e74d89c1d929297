//! Which of its node's entries a folder has.
//!
//! A folder knows the last write with entries of each run that it has been through. A *witness*, which is a machine's note
//! or etcd, keeps a [`Claim`] that names one such write. Two things must hold:
//!
//! 1. **Evidence of a loss is neither erased nor ignored until the loss is mended or accepted.** So only a folder that has
//!    the write may put a later one in its place. Any other can only add to the claim.
//! 2. **A folder that has every entry is never marked.** So a run that logs no entry changes neither history nor claim.
//!
//! A folder that has caught up in the place of another cannot name all that one's runs. It *settles* all up to an epoch.
//! Each epoch is later than all that its folder has heard of. The clock puts it after the others, unless it has gone back.
//! So it settles only entries within its [`Bounds`].

use serde::{Deserialize, Serialize};
use unzoned_wire::CellId;
use unzoned_wire::disk::{Claim, Ends, Stamp};

use super::Position;
use super::bounds::Bounds;
use super::format7::{ANY_RUN, UPGRADE, follows_wrong_folders};
use super::loss::{ALL_CELLS, Cells};

/// A witness that has missed more runs than this takes the folder for another.
const RUNS_KEPT: usize = 1024;

/// The last write with entries of one epoch, and the cells that have logged any in it.
pub(crate) type Stretch = (Stamp, Cells);
/// The last entry that a folder has of a cell.
pub(crate) type End = (CellId, unzoned_wire::Position);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    /// The latest is first.
    runs: Vec<Stretch>,
    /// Whatever the node logged up to this epoch has been made good, or given up.
    settled: u64,
    /// What it will be if the present loss is accepted.
    owed: u64,
    /// It has neither heard from etcd nor caught up since a start that proved nothing. So it may have a loss unawares.
    pub(crate) is_unchecked: bool,
    /// Stored by themselves. An earlier release kept none.
    #[serde(skip)]
    pub(crate) bounds: Option<Bounds>,
    /// The cell that logged last is first.
    #[serde(skip)]
    ends: Vec<End>,
}

impl History {
    /// For a log that has kept none. A new one has no writes.
    ///
    /// Its last write goes by two names: that of its run, and the `id` that it shares with all copies, earlier and later.
    pub(crate) fn up_to(id: u64, Position { run, write }: Position) -> History {
        let names = [id, run].into_iter().filter(|_| write > 0);
        let runs = names.map(|run| (Stamp { epoch: UPGRADE, run, write }, 0)).collect();
        History { runs, ..History::default() }
    }

    /// Takes in what a start has found.
    pub(crate) fn open(&mut self, ends: Vec<End>) {
        if self.bounds.is_none() {
            self.bounds().owe(ends.iter().copied());
            self.bounds().settle();
        }
        self.ends = ends;
    }

    fn bounds(&mut self) -> &mut Bounds {
        self.bounds.get_or_insert_default()
    }

    /// `None` if the cell is erased.
    pub(crate) fn move_end(&mut self, cell: CellId, end: Option<unzoned_wire::Position>) {
        self.ends.retain(|&(it, _)| it != cell);
        self.ends.splice(..0, end.map(|end| (cell, end)));
    }

    /// A mark that format 7 left stands for whatever the folder lacks from that time.
    pub(super) fn inherit(&mut self, marked: Cells) {
        if marked == ALL_CELLS && self.latest().0.epoch <= UPGRADE {
            self.owed = self.owed.max(UPGRADE);
        }
    }

    pub(crate) fn latest(&self) -> Stretch {
        self.runs.first().copied().unwrap_or_default()
    }

    /// What [`History::latest`] is to be after this write, which has entries of `cells`.
    pub(crate) fn next(&self, run: u64, write: u64, cells: Cells, clock_us: u64) -> Stretch {
        let ((last, so_far), heard) = (self.latest(), self.settled.max(self.owed).max(UPGRADE));
        if last.run == run && last.epoch > self.settled && last.epoch >= self.owed {
            return (Stamp { write, ..last }, so_far | cells);
        }
        (Stamp { epoch: clock_us.max(heard.max(last.epoch).saturating_add(1)), run, write }, cells)
    }

    /// Returns whether it begins an epoch.
    pub(crate) fn extend(&mut self, stretch @ (stamp, _): Stretch) -> bool {
        if let Some(latest) = self.runs.first_mut().filter(|(last, _)| last.epoch == stamp.epoch) {
            *latest = stretch;
            return false;
        }
        if self.owed > self.settled {
            self.owed = stamp.epoch;
        }
        self.runs.insert(0, stretch);
        self.runs.truncate(RUNS_KEPT);
        true
    }

    /// The end of the stretch that has this write.
    fn end_of(&self, stamp: Stamp) -> Option<Stamp> {
        self.runs.iter().map(|&(end, _)| end).find(|end| {
            end.epoch.max(UPGRADE) == stamp.epoch.max(UPGRADE)
                && [end.run, ANY_RUN].contains(&stamp.run)
                && end.write >= stamp.write
        })
    }

    pub(super) fn reaches(&self, stamp: Stamp) -> bool {
        self.end_of(stamp).is_some()
    }

    /// The cells of which it lacks entries up to the claim's last write.
    fn misses(&self, claim: &Claim) -> Cells {
        if self.reaches(claim.last) {
            0
        } else if claim.last.epoch > self.settled {
            ALL_CELLS
        } else {
            self.bounds.as_ref().map_or(0, |bounds| bounds.passed_by(&claim.ends))
        }
    }

    /// What is to take the place of a write that the folder has.
    fn successor(&self, stamp: Stamp) -> Stamp {
        let latest = self.latest().0;
        if stamp.max(latest).epoch > UPGRADE || self.runs.is_empty() {
            return stamp.max(latest);
        }
        // What a marked folder had in format 7 may be a branch that was left, which the right one need not have.
        match self.owed > self.settled {
            true if stamp == latest => Stamp { run: ANY_RUN, ..stamp },
            true => stamp,
            false => self.end_of(stamp).unwrap_or(latest),
        }
    }

    /// The cells that may have logged entries which are not here.
    pub(super) fn lacks(&self, claim: Claim) -> Cells {
        self.misses(&claim) | if claim.stray_epoch > self.settled { claim.stray_cells } else { 0 }
    }

    /// Returns the cells to mark as having lost writes, unless the loss is one for which `marked` have been already.
    pub(crate) fn judge(&mut self, claim: Claim, marked: Cells) -> Option<Cells> {
        if follows_wrong_folders(claim.last) && self.reaches(claim.last) {
            self.settle(claim.last.epoch);
        }
        let cells = Some(self.lacks(claim)).filter(|&cells| cells != 0)?;
        let epoch = claim.last.epoch.max(claim.stray_epoch);
        let is_news = self.bounds().owe(claim.ends.iter()) && self.misses(&claim) != 0
            || epoch > self.owed
            || cells & !marked != 0;
        self.owed = self.owed.max(epoch).max(self.latest().0.epoch);
        is_news.then_some(cells)
    }

    /// What a witness that had `claim` is to keep from now on.
    pub(crate) fn pass_on(&self, mut claim: Claim) -> Claim {
        if self.misses(&claim) == 0 {
            let strays = if self.lacks(claim) == 0 { Claim::default() } else { claim };
            let last = self.successor(claim.last);
            let ends =
                if last != claim.last && last.epoch > UPGRADE { Ends::of(&self.ends) } else { claim.ends };
            return Claim { last, ends, ..strays };
        }
        for (stamp, cells) in self.runs.iter().take_while(|(stamp, _)| *stamp > claim.last) {
            claim.stray_epoch = claim.stray_epoch.max(stamp.epoch);
            claim.stray_cells |= cells;
        }
        claim
    }

    /// One claim for two, as when etcd is restored under a running node.
    pub(crate) fn join(&self, one: Claim, other: Claim) -> Claim {
        self.pass_on(Claim {
            stray_epoch: one.stray_epoch.max(other.stray_epoch),
            stray_cells: one.stray_cells | other.stray_cells,
            ..std::cmp::max_by_key(one, other, |it| (self.misses(it), it.last))
        })
    }

    pub(super) fn settle(&mut self, epoch: u64) {
        self.settled = self.settled.max(epoch);
    }

    /// An operator has given up what the folder is known to lack.
    pub(crate) fn accept_loss(&mut self) {
        self.settle(self.owed);
        self.bounds().settle();
    }

    /// Every replica has caught up, so the folder has replaced whichever came before it.
    pub(crate) fn catch_up(&mut self, ends: &[End]) {
        self.bounds().owe(ends.iter().copied());
        self.accept_loss();
        self.settle(self.latest().0.epoch);
        self.is_unchecked = false;
    }
}

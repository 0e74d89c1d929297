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

use serde::{Deserialize, Serialize};
use unzoned_wire::disk::{Claim, Stamp};

use super::loss::{ALL_CELLS, Cells};

/// A witness that has missed more runs than this takes the folder for another.
const RUNS_KEPT: usize = 1024;

/// The last write with entries of one epoch, and the cells that have logged any in it.
pub(crate) type Stretch = (Stamp, Cells);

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
}

/// Up to format 7 a folder had only the number of its log's last write.
pub(crate) fn claim_of_format_7(write: u64) -> Claim {
    Claim { last: Stamp { epoch: 1, run: 0, write }, ..Claim::default() }
}

impl History {
    /// For a log that has kept none. A new one has no writes.
    pub(crate) fn up_to(write: u64) -> History {
        let runs = Vec::from_iter((write > 0).then(|| (claim_of_format_7(write).last, 0)));
        History { runs, ..History::default() }
    }

    pub(crate) fn latest(&self) -> Stretch {
        self.runs.first().copied().unwrap_or_default()
    }

    /// What [`History::latest`] is to be after this write, which has entries of `cells`.
    pub(crate) fn next(&self, run: u64, write: u64, cells: Cells, clock_us: u64) -> Stretch {
        let ((last, so_far), heard) = (self.latest(), self.settled.max(self.owed));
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

    fn has(&self, stamp: Stamp) -> bool {
        let reaches =
            |(it, _): &Stretch| (it.epoch, it.run) == (stamp.epoch, stamp.run) && it.write >= stamp.write;
        stamp.epoch <= self.settled || self.runs.iter().any(reaches)
    }

    /// The cells that may have logged entries which are not here.
    fn lacks(&self, claim: Claim) -> Cells {
        match self.has(claim.last) {
            false => ALL_CELLS,
            true if claim.stray_epoch > self.settled => claim.stray_cells,
            true => 0,
        }
    }

    /// Returns the cells to mark as having lost writes, unless the loss is one for which `marked` have been already.
    pub(crate) fn judge(&mut self, claim: Claim, marked: Cells) -> Option<Cells> {
        let cells = Some(self.lacks(claim)).filter(|&cells| cells != 0)?;
        let epoch = claim.last.epoch.max(claim.stray_epoch);
        let is_news = epoch > self.owed || cells & !marked != 0;
        self.owed = self.owed.max(epoch).max(self.latest().0.epoch);
        is_news.then_some(cells)
    }

    /// What a witness that had `claim` is to keep from now on.
    pub(crate) fn pass_on(&self, mut claim: Claim) -> Claim {
        if self.has(claim.last) {
            let strays = if self.lacks(claim) == 0 { Claim::default() } else { claim };
            return Claim { last: claim.last.max(self.latest().0), ..strays };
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
            last: std::cmp::max_by_key(one.last, other.last, |&it| (!self.has(it), it)),
            stray_epoch: one.stray_epoch.max(other.stray_epoch),
            stray_cells: one.stray_cells | other.stray_cells,
        })
    }

    /// An operator has given up what the folder is known to lack.
    pub(crate) fn accept_loss(&mut self) {
        self.settled = self.settled.max(self.owed);
    }

    /// Every replica has caught up, so the folder has replaced whichever came before it.
    pub(crate) fn catch_up(&mut self) {
        self.accept_loss();
        self.settled = self.settled.max(self.latest().0.epoch);
        self.is_unchecked = false;
    }
}

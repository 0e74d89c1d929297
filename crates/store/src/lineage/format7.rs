//! Makes claims of the notes and milestones that format 7 left.
//!
//! A folder of that format knows only its last write, and each new disk counted its writes from 0. So numbers alone do not
//! order two folders. A claim about that time names a run where the right folder is sure to end in it, and else
//! [any](ANY_RUN). Its epoch is the time at which the witness wrote, scaled to lie before the [upgrade](UPGRADE).

use postcard::fixint;
use serde::Deserialize;
use unzoned_wire::disk::{Claim, Milestone, Stamp};

use super::loss::Cells;
use super::{History, Note};

/// The epoch of all that a folder had when it was upgraded. Every run since has a later one.
pub(super) const UPGRADE: u64 = 1 << 44;
/// Any folder that had made so many writes will do.
pub(super) const ANY_RUN: u64 = 0;
/// Set in an epoch, it says that the node ran on wrong folders until then.
const AFTER_WRONG_FOLDERS: u64 = 1;

/// The note from before a loss. It followed that of the wrong folder.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Earlier {
    note: Note,
    /// The cells that have logged entries since.
    #[serde(with = "fixint::le")]
    touched: Cells,
}

fn epoch_at(ms: i64) -> u64 {
    (ms.max(1).unsigned_abs() * 2).min(UPGRADE - 2)
}

/// Whether what other witnesses saw up to this stamp's epoch may be of wrong folders.
pub(super) fn follows_wrong_folders(stamp: Stamp) -> bool {
    stamp.epoch < UPGRADE && stamp.epoch & AFTER_WRONG_FOLDERS != 0 && stamp.run != ANY_RUN
}

pub(super) fn claim_of_note(
    note: Note,
    earlier: Option<Earlier>,
    boot: u64,
    history: &History,
    marked: Cells,
) -> Claim {
    let epoch = epoch_at(note.written_ms);
    let last_of = |note: Note, epoch| {
        let of = |run| Stamp { epoch, run, write: note.log.write };
        if note.log.write == 0 {
            Stamp::default()
        } else if note.boot != boot {
            // The memory has gone back, and may have missed runs.
            of(ANY_RUN)
        } else if history.reaches(of(note.run)) {
            // The run may have been killed between its first write and its note.
            of(note.run)
        } else {
            of(note.log.run)
        }
    };
    let last = last_of(note, epoch);
    let is_accepted = marked == 0 && history.reaches(last);
    match earlier.filter(|_| !is_accepted) {
        Some(Earlier { note, touched }) => Claim {
            last: last_of(note, epoch | AFTER_WRONG_FOLDERS),
            stray_epoch: UPGRADE,
            stray_cells: touched,
            ..Claim::default()
        },
        None => Claim { last, ..Claim::default() },
    }
}

fn stamp_of(milestone: Milestone) -> Stamp {
    Stamp { epoch: epoch_at(milestone.at_ms), run: milestone.run, write: milestone.write }
}

/// A milestone of the folder's last run shows that it was the node's at that time. That settles what any witness saw before.
///
/// Any other folder gets the milestone's write back, to pass on to the right one.
pub(super) fn settle_if_own(witnessed: Milestone, history: &mut History, marked: Cells) -> Option<Stamp> {
    let stamp = if witnessed.claim.is_some() { witnessed.before_upgrade? } else { stamp_of(witnessed) };
    if marked != 0 || !history.reaches(stamp) {
        return Some(stamp);
    }
    history.settle(stamp.epoch);
    None
}

/// `began` is where the last run left the disk, or else where this one found it.
///
/// A milestone of the folder's lineage settles as much as [one of its last run](settle_if_own).
pub(super) fn claim_of_milestone(
    witnessed: Milestone,
    began: Option<&Milestone>,
    history: &mut History,
    marked: Cells,
) -> Claim {
    let of = |run| Stamp { run, ..stamp_of(witnessed) };
    let is_sound = marked == 0 && history.reaches(of(ANY_RUN));
    let is_of_last_run = is_sound && history.reaches(of(witnessed.run));
    if is_sound && began.is_some_and(|it| it.lineage == witnessed.lineage) {
        history.settle(epoch_at(witnessed.at_ms));
    }
    // Otherwise the right folder may have had runs that etcd missed.
    let names_run = is_of_last_run || began.is_some_and(|it| super::supersedes(witnessed, it));
    Claim { last: of(if names_run { witnessed.run } else { ANY_RUN }), ..Claim::default() }
}

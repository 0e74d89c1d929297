//! Which of its node's entries a folder has.
//!
//! A *witness*, which is a machine's note or etcd, keeps a [`Claim`]: for each cell, the last write with entries, and the
//! place in the cell's log at which it ended. Two things must hold:
//!
//! 1. **Evidence of a loss is neither erased nor ignored until the loss is mended or accepted.** So only a folder that has
//!    a record may put its own in its place. Any other can only raise it.
//! 2. **A folder that has every entry is never marked.** So a run that logs no entry changes no record.
//!
//! A folder *has* a record if it has been through that write. One that has caught up in the place of another cannot name that
//! one's writes, so it also has all up to its *bound*: the place at which its log ended then. Neither test will do alone,
//! since a log's end moves back when its tail is replaced.

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use unzoned_wire::disk::{Claim, Record, Write};
use unzoned_wire::{CellId, Position};

use super::earlier::Inheritance;
use super::loss::Loss;

/// A witness that has missed more runs than this is judged by the bounds alone.
const RUNS_KEPT: usize = 1024;
/// So many erased cells keep their records, against an old copy that still has them.
const ERASED_KEPT: usize = 16;
/// That of the muster which founds a cell. No disk has a past by then.
const FIRST_TERM: u64 = 1;

pub(crate) type Ends = BTreeMap<CellId, Position>;

/// A replica that its cell's leader counts as having caught up.
#[derive(Clone, Copy, Debug)]
pub struct CaughtUp {
    pub cell: CellId,
    /// Its name in Raft, which is never 0.
    pub identity: u64,
    /// The term of its group's last muster.
    pub founded_in: u64,
}

/// How a replica was last counted here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seat {
    /// `None` for whichever it had at the upgrade.
    identity: Option<u64>,
    run: u64,
    /// Since its bound last moved, it has been counted on its note's word alone.
    has_kept_its_vote: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    /// The last write with entries of each run. The latest is first.
    pub(super) runs: Vec<Write>,
    pub(super) last: BTreeMap<CellId, Record>,
    /// The latest is first.
    erased: Vec<CellId>,
    pub(super) bounds: Ends,
    pub(super) seats: BTreeMap<CellId, Seat>,
    /// The cells that are known to lack entries, and up to where.
    pub(super) owed: Ends,
    /// Those whose entries an operator has given up, until they have caught up.
    pub(super) given_up: BTreeSet<CellId>,
    pub(super) inheritance: Inheritance,
}

pub(super) fn includes(writes: &[Write], write: Write) -> bool {
    writes.iter().any(|it| it.run == write.run && it.number >= write.number)
}

fn raise(ends: &mut Ends, cell: CellId, to: Position) {
    let end = ends.entry(cell).or_default();
    *end = to.max(*end);
}

impl History {
    /// Returns whether they are the first of their run.
    pub(crate) fn note_entries(&mut self, cell: CellId, write: Write, end: Position) -> bool {
        let is_first = self.runs.first().is_none_or(|latest| latest.run != write.run);
        if is_first {
            self.runs.insert(0, write);
            self.runs.truncate(RUNS_KEPT);
        }
        self.recall(cell, write, end);
        is_first
    }

    /// Takes in a cell's last write, which may be later than the history as it was stored.
    pub(crate) fn recall(&mut self, cell: CellId, write: Write, end: Position) {
        self.last.insert(cell, Record { write: Some(write), end });
        if let Some(latest) = self.runs.first_mut().filter(|it| it.run == write.run) {
            *latest = write.max(*latest);
        }
    }

    pub(crate) fn note_erased(&mut self, cell: CellId, is_here: impl Fn(&CellId) -> bool) {
        self.seats.remove(&cell);
        self.inheritance.records.remove(&cell);
        self.erased.retain(|it| *it != cell && !is_here(it));
        self.erased.insert(0, cell);
        for cell in self.erased.drain(ERASED_KEPT.min(self.erased.len())..) {
            self.last.remove(&cell);
        }
    }

    pub(crate) fn is_news(&self, replica: &CaughtUp, run: u64) -> bool {
        self.seats.get(&replica.cell).is_none_or(|it| (it.identity, it.run) != (Some(replica.identity), run))
    }

    /// Old disks can go on with each other, and pass in a later term what they lack. They begin that by a muster, or with notes
    /// that are as old. So a group that takes a replica in anew moves its bound only if neither has happened since it last moved.
    ///
    /// Any group will do for a replica that began with nothing, or that `needs_mending`.
    pub(crate) fn note_caught_up(&mut self, replica: CaughtUp, run: u64, end: Position, needs_mending: bool) {
        let CaughtUp { cell, identity, founded_in } = replica;
        let former = self.seats.get(&cell);
        let has_kept_its_vote =
            former.is_some_and(|it| it.has_kept_its_vote || it.identity == Some(identity));
        let is_same_group = founded_in <= self.bounds.get(&cell).map_or(FIRST_TERM, |it| it.term);
        let moves = former.is_none_or(|former| {
            let is_anew = former.identity.is_some_and(|it| it != identity);
            is_anew && (needs_mending || is_same_group && !has_kept_its_vote)
        });
        let seat = Seat { identity: Some(identity), run, has_kept_its_vote: has_kept_its_vote && !moves };
        self.seats.insert(cell, seat);
        if moves {
            raise(&mut self.bounds, cell, end);
            self.inheritance.records.remove(&cell);
        }
    }

    fn has_write(&self, cell: CellId, record: &Record) -> bool {
        let is_named = |write| includes(&self.runs, write) || includes(&self.inheritance.writes, write);
        self.last.get(&cell) == Some(record) || record.write.is_some_and(is_named)
    }

    pub(super) fn is_within_bound(&self, cell: CellId, end: Position) -> bool {
        self.bounds.get(&cell).is_some_and(|&bound| end <= bound)
    }

    fn has(&self, cell: CellId, record: &Record) -> bool {
        self.has_write(cell, record) || self.is_within_bound(cell, record.end)
    }

    pub(super) fn has_all(&self, claim: &Claim) -> bool {
        claim.cells.iter().all(|(&cell, it)| self.has(cell, it))
            && claim.earlier.iter().all(|it| self.has_earlier(it))
    }

    /// Marks the folder if it lacks more than it is marked for. Returns whether that concerns a cell which `is_here`.
    pub(crate) fn judge(
        &mut self,
        claim: &Claim,
        loss: &mut Loss,
        is_here: impl Fn(&CellId) -> bool,
    ) -> io::Result<bool> {
        let (mut news, is_of_all) = self.judge_earlier(claim, loss);
        for (&cell, record) in &claim.cells {
            if self.has(cell, record) {
                continue;
            }
            // Its own entries may have raised the record.
            let known = self.owed.get(&cell).copied().max(self.last.get(&cell).map(|it| it.end));
            news.extend((!loss.is_lost(cell) || Some(record.end) > known).then_some(cell));
            raise(&mut self.owed, cell, record.end);
        }
        // The mark is stored before the history, or an earlier `accept-loss` would cover this loss after a crash.
        if is_of_all || !news.is_empty() {
            loss.record(is_of_all)?;
        }
        loss.follow(self);
        Ok(is_of_all || news.iter().any(is_here))
    }

    /// Brings a witness's claim up to date. It must have been judged.
    pub(crate) fn tell(&self, claim: &mut Claim) {
        self.tell_earlier(claim);
        let inherited = self.inheritance.records_to_tell().filter(|(cell, _)| !self.last.contains_key(cell));
        for (&cell, &own) in self.last.iter().chain(inherited) {
            let record = claim.cells.entry(cell).or_insert(own);
            if self.has_write(cell, record) || own.end >= record.end && self.has(cell, record) {
                *record = own;
            } else if own.end > record.end {
                *record = Record { write: None, end: own.end };
            }
        }
        let is_own =
            |cell: &CellId| self.last.contains_key(cell) || self.inheritance.records.contains_key(cell);
        let has_left = |cell: &CellId| !is_own(cell) && !self.given_up.contains(cell);
        claim.cells.retain(|cell, record| !has_left(cell) || !self.has(*cell, record));
    }

    /// One claim for two, as when etcd is restored under a running node. Both must have been judged.
    pub(crate) fn join(&self, claim: &mut Claim, other: &Claim) {
        for (&cell, &theirs) in &other.cells {
            let ours = claim.cells.entry(cell).or_insert(theirs);
            *ours = match (ours.write, theirs.write) {
                (Some(a), Some(b)) if a.run == b.run => max_by_key(*ours, theirs, |it| it.write),
                _ => max_by_key(*ours, theirs, |it| (!self.has(cell, it), it.end, it.write)),
            };
        }
        let more = Vec::from_iter(other.earlier.iter().filter(|it| !claim.earlier.contains(it)).cloned());
        claim.earlier.extend(more);
        self.tell(claim);
    }

    /// An operator has given up what the folder is known to lack.
    pub(crate) fn accept_loss(&mut self) {
        self.inheritance.accept_loss();
        for (cell, owed) in std::mem::take(&mut self.owed) {
            raise(&mut self.bounds, cell, self.last.get(&cell).map_or(owed, |it| it.end.max(owed)));
            self.given_up.insert(cell);
        }
    }

    /// Every replica has caught up.
    pub(crate) fn end_loss(&mut self) {
        self.accept_loss();
        self.given_up.clear();
        self.inheritance.note_whole();
    }

    /// Whether [`History::end_loss`] would change anything in a folder that has no mark.
    pub(crate) fn awaits_review(&self) -> bool {
        self.inheritance.awaits_review()
    }
}

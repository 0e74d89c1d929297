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
//!
//! A cell that has been founded twice has two logs, each with a record and a bound of its own.

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use unzoned_wire::disk::{Claim, LogId, Record, Write};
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
    /// Of the cells in `last`, where they are known.
    foundings: BTreeMap<CellId, NonZeroU32>,
    pub(super) bounds: BTreeMap<LogId, Position>,
    pub(super) seats: BTreeMap<CellId, Seat>,
    /// The logs of which it is known to lack entries, and up to where.
    pub(super) owed: BTreeMap<LogId, Position>,
    /// Those whose entries an operator has given up, until they have caught up.
    pub(super) given_up: BTreeSet<CellId>,
    pub(super) inheritance: Inheritance,
}

pub(super) fn includes(writes: &[Write], write: Write) -> bool {
    writes.iter().any(|it| it.run == write.run && it.number >= write.number)
}

fn raise(ends: &mut BTreeMap<LogId, Position>, log: LogId, to: Position) {
    let end = ends.entry(log).or_default();
    *end = to.max(*end);
}

impl History {
    fn log_of(&self, cell: CellId) -> LogId {
        LogId { cell, founding: self.foundings.get(&cell).copied() }
    }

    /// A record that names no founding is taken for one of this folder's log.
    fn resolve(&self, log: LogId) -> LogId {
        if log.founding.is_none() { self.log_of(log.cell) } else { log }
    }

    fn own_end(&self, log: LogId) -> Option<Position> {
        self.last.get(&log.cell).filter(|_| self.resolve(log) == self.log_of(log.cell)).map(|it| it.end)
    }

    /// Returns whether that is news.
    pub(crate) fn note_founding(&mut self, cell: CellId, founding: Option<NonZeroU32>) -> bool {
        let is_news = founding.is_some_and(|it| self.foundings.insert(cell, it) != Some(it));
        if is_news && let Some(bound) = self.bounds.remove(&cell.into()) {
            raise(&mut self.bounds, LogId { cell, founding }, bound);
        }
        is_news
    }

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
            self.foundings.remove(&cell);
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
        let (former, log) = (self.seats.get(&cell), self.log_of(cell));
        let has_kept_its_vote =
            former.is_some_and(|it| it.has_kept_its_vote || it.identity == Some(identity));
        let is_same_group = founded_in <= self.bounds.get(&log).map_or(FIRST_TERM, |it| it.term);
        let moves = former.is_none_or(|former| {
            let is_anew = former.identity.is_some_and(|it| it != identity);
            is_anew && (needs_mending || is_same_group && !has_kept_its_vote)
        });
        let seat = Seat { identity: Some(identity), run, has_kept_its_vote: has_kept_its_vote && !moves };
        self.seats.insert(cell, seat);
        if moves {
            raise(&mut self.bounds, log, end);
            self.inheritance.records.remove(&cell);
        }
    }

    fn has_write(&self, cell: CellId, record: &Record) -> bool {
        let is_named = |write| includes(&self.runs, write) || includes(&self.inheritance.writes, write);
        self.last.get(&cell) == Some(record) || record.write.is_some_and(is_named)
    }

    pub(super) fn is_within_bound(&self, log: LogId, end: Position) -> bool {
        [self.resolve(log), log.cell.into()]
            .iter()
            .any(|it| self.bounds.get(it).is_some_and(|&bound| end <= bound))
    }

    fn has(&self, log: LogId, record: &Record) -> bool {
        self.has_write(log.cell, record) || self.is_within_bound(log, record.end)
    }

    pub(super) fn has_all(&self, claim: &Claim) -> bool {
        claim.cells.iter().all(|(&log, it)| self.has(log, it))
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
        for (&log, record) in &claim.cells {
            if self.has(log, record) {
                continue;
            }
            if record.write.is_some_and(|write| loss.has_forgone(write)) {
                self.give_up(log, record.end);
                continue;
            }
            // Its own entries may have raised the record.
            let known = self.owed.get(&log).copied().max(self.own_end(log));
            news.extend((!loss.is_lost(log.cell) || Some(record.end) > known).then_some(log.cell));
            raise(&mut self.owed, log, record.end);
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
            let log = self.log_of(cell);
            let record = claim.cells.entry(log).or_insert(own);
            if self.has_write(cell, record) || own.end >= record.end && self.has(log, record) {
                *record = own;
            } else if own.end > record.end {
                *record = Record { write: None, end: own.end };
            }
        }
        let is_own =
            |cell: &CellId| self.last.contains_key(cell) || self.inheritance.records.contains_key(cell);
        let is_kept = |log: &LogId| {
            is_own(&log.cell) && *log == self.log_of(log.cell) || self.given_up.contains(&log.cell)
        };
        claim.cells.retain(|log, record| is_kept(log) || !self.has(*log, record));
    }

    /// One claim for two, as when etcd is restored under a running node. Both must have been judged.
    pub(crate) fn join(&self, claim: &mut Claim, other: &Claim) {
        for (&log, &theirs) in &other.cells {
            let ours = claim.cells.entry(log).or_insert(theirs);
            *ours = match (ours.write, theirs.write) {
                (Some(a), Some(b)) if a.run == b.run => max_by_key(*ours, theirs, |it| it.write),
                _ => max_by_key(*ours, theirs, |it| (!self.has(log, it), it.end, it.write)),
            };
        }
        let more = Vec::from_iter(other.earlier.iter().filter(|it| !claim.earlier.contains(it)).cloned());
        claim.earlier.extend(more);
        self.tell(claim);
    }

    /// An operator has given up what the folder is known to lack.
    pub(crate) fn accept_loss(&mut self) {
        self.inheritance.accept_loss();
        for (log, owed) in std::mem::take(&mut self.owed) {
            self.give_up(log, owed);
        }
    }

    fn give_up(&mut self, log: LogId, end: Position) {
        let (log, bound) = (self.resolve(log), end.max(self.own_end(log).unwrap_or_default()));
        raise(&mut self.bounds, log, bound);
        self.given_up.insert(log.cell);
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

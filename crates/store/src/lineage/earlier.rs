//! Judges the notes and milestones of formats 7 and 8, which put two folders in order by clocks.
//!
//! Each stands for a write without a place: the folder has that write, or is marked. Format 8 also said where the logs ended,
//! so its bounds can stand in for the write. A folder is marked for each such write once, and for none when all its cells
//! have bounds of format 9.
//!
//! Until then, a milestone is passed over only if its etcd's map is older than the one that the folder had before its upgrade.
//! That map lies outside the store, and may be later than it. So another witness must also have found the store to be sound.

use std::collections::BTreeMap;

use postcard::fixint;
use serde::{Deserialize, Serialize};
use unzoned_wire::CellId;
use unzoned_wire::disk::{Claim, Claim8, Earlier, MapWrite, Milestone, Record, Stamp8, Write};

use super::history::{Ends, History, Seat, includes};
use super::loss::Loss;
use super::note::Note;

/// In format 8, no write of format 7 had a later epoch.
const LAST_EPOCH_OF_FORMAT_7: u64 = 1 << 44;
const MOST_ENDS_OF_FORMAT_8: usize = 32;
/// A folder of format 7 knows only its last run. So where that may not be the witness's, any with so many writes will do.
const ANY_RUN: u64 = 0;
const ALL_CELLS: u64 = u64::MAX;

/// What a folder has of the time before format 9.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Inheritance {
    /// By every name that a witness may have for them. The latest is first.
    pub(super) writes: Vec<Write>,
    /// Of the cells that it had at its upgrade, and that have no bound of format 9.
    pub(super) records: BTreeMap<CellId, Record>,
    /// Those that its map was made from. The last is that map's own.
    maps: Vec<MapWrite>,
    /// It had all that a note knew, or an etcd that was as late as its map.
    is_witnessed: bool,
    /// See [`Remains::settled`].
    settled: u64,
    verdict: Verdict,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Verdict {
    #[default]
    Open,
    Lacks(Vec<Write>),
    /// That did not say for what, so its mark stands for everything.
    MarkedByFormat7,
    Settled,
}

/// What a log of format 7 or 8 knew of itself.
#[derive(Clone)]
pub(crate) struct Remains {
    /// A name that it shares with all its copies, earlier and later.
    pub(crate) id: u64,
    pub(crate) last: Write,
    /// The last write with entries of each epoch. The latest is first. Format 7 had none.
    pub(crate) stamps: Option<Vec<Stamp8>>,
    /// Format 8 took the folder for the successor of all up to this epoch.
    pub(crate) settled: u64,
    /// Format 8's bounds, and what they were to be once its loss was accepted.
    pub(crate) bounds: (Ends, Ends),
}

/// What followed a note of format 7 during a loss: the note from before the wrong folder.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Before {
    note: Note,
    /// The cells that have logged entries since.
    #[serde(with = "fixint::le")]
    touched: u64,
}

impl Inheritance {
    fn is_lacking(&self) -> bool {
        matches!(self.verdict, Verdict::Lacks(_) | Verdict::MarkedByFormat7)
    }

    /// A folder that lacks writes may be a branch that was left, which the right one need not have.
    pub(super) fn records_to_tell(&self) -> impl Iterator<Item = (&CellId, &Record)> {
        self.records.iter().filter(|_| !self.is_lacking())
    }

    fn note_lack(&mut self, write: Write) {
        match &mut self.verdict {
            Verdict::Open => self.verdict = Verdict::Lacks(vec![write]),
            Verdict::Lacks(writes) if !writes.contains(&write) => writes.push(write),
            _ => {}
        }
    }

    pub(super) fn accept_loss(&mut self) {
        match std::mem::take(&mut self.verdict) {
            Verdict::Open => {}
            Verdict::Lacks(writes) => self.writes.extend(writes),
            Verdict::MarkedByFormat7 | Verdict::Settled => self.verdict = Verdict::Settled,
        }
    }

    pub(super) fn awaits_review(&self) -> bool {
        self.verdict != Verdict::Settled && self.records.is_empty()
    }

    pub(super) fn note_whole(&mut self) {
        if self.awaits_review() {
            self.verdict = Verdict::Settled;
        }
    }

    /// Whether the folder's map was made from that of this etcd. Maps remember only their latest writes.
    pub(super) fn has_outlived(&self, witnessed: &Milestone) -> bool {
        let both = witnessed.beside_map.zip(self.maps.split_last());
        both.is_some_and(|(map, (_, before))| before.contains(&map) || map.0 < self.maps[0].0)
    }

    /// The map counts for nothing against a log that went further.
    fn is_later_than(&self, witnessed: &Milestone) -> bool {
        let mut ends = witnessed.claim8.iter().flat_map(|it| &it.ends);
        let was_settled = |it: &Claim8| it.last.epoch.max(it.stray_epoch) <= self.settled;
        self.has_outlived(witnessed)
            && (self.is_witnessed || witnessed.claim8.as_ref().is_some_and(was_settled))
            && !ends.any(|(cell, end)| self.records.get(cell).is_some_and(|own| *end > own.end))
    }
}

fn of_all_cells(write: Write, ends: Vec<(CellId, unzoned_wire::Position)>) -> Option<Earlier> {
    (write.number > 0).then_some(Earlier { write, cells: ALL_CELLS, ends })
}

fn claim_of(earlier: impl IntoIterator<Item = Option<Earlier>>) -> Claim {
    Claim { earlier: earlier.into_iter().flatten().collect(), ..Claim::default() }
}

/// The entries that a folder logged in this epoch, though it lacked the witness's write.
fn strays_of(epoch: u64) -> Write {
    Write { run: epoch, number: u64::MAX }
}

fn strays(epoch: u64, cells: u64) -> Option<Earlier> {
    (cells != 0).then_some(Earlier { write: strays_of(epoch), cells, ends: Vec::new() })
}

pub(super) fn claim_of_format8(claim: &Claim8) -> Claim {
    let Claim8 { last, stray_epoch, stray_cells, ends } = claim;
    let ends = if ends.len() < MOST_ENDS_OF_FORMAT_8 { ends.clone() } else { Vec::new() };
    claim_of([
        of_all_cells(Write { run: last.run, number: last.write }, ends),
        strays(*stray_epoch, *stray_cells),
    ])
}

impl History {
    /// For a folder of an earlier format, whose logs have these `ends`.
    pub(crate) fn upgrade(remains: Remains, ends: Ends, maps: &[MapWrite], loss: &Loss) -> History {
        let Remains { id, last, stamps, settled, bounds: (bounds, owed) } = remains;
        let (lost, accepted) = loss.cells_before_format9();
        let verdict = match (lost.or(accepted), &stamps) {
            (None, _) => Verdict::Open,
            (Some(ALL_CELLS), None) => Verdict::MarkedByFormat7,
            (Some(_), _) => Verdict::Lacks(Vec::new()),
        };
        let of_format7 = |run| Stamp8 { epoch: LAST_EPOCH_OF_FORMAT_7, run, write: last.number };
        let names = |Stamp8 { epoch, run, write: number }| {
            let is_of_format7 = epoch <= LAST_EPOCH_OF_FORMAT_7;
            [
                Write { run, number },
                if is_of_format7 { Write { run: ANY_RUN, number } } else { strays_of(epoch) },
            ]
        };
        let stamps = stamps.unwrap_or(vec![of_format7(id), of_format7(last.run)]);
        let writes = Vec::from_iter(stamps.into_iter().flat_map(names));
        let records = ends.iter().map(|(&cell, &end)| (cell, Record { write: writes.first().copied(), end }));

        let mut history = History::default();
        let (records, maps) = (records.collect(), maps.into());
        history.inheritance = Inheritance { records, writes, maps, is_witnessed: false, settled, verdict };
        history.seats = ends.into_keys().map(|cell| (cell, Seat::default())).collect();
        let by_log = |ends: Ends| ends.into_iter().map(|(cell, end)| (cell.into(), end)).collect();
        history.bounds = by_log(bounds);
        history.given_up = history.cells_of(accepted.unwrap_or(0)).collect();
        history.owed = match lost.or(accepted) {
            Some(ALL_CELLS) => by_log(owed),
            _ => history.cells_of(lost.unwrap_or(0)).map(|cell| (cell.into(), Default::default())).collect(),
        };
        history
    }

    /// None for all cells, which the mark itself can say.
    fn cells_of(&self, bits: u64) -> impl Iterator<Item = CellId> {
        let known = self.seats.keys().chain(self.last.keys()).copied();
        let has_bit = move |cell: &CellId| bits != ALL_CELLS && bits >> (cell.0 % u64::BITS) & 1 != 0;
        (0..u64::BITS).map(CellId).chain(known).filter(has_bit)
    }

    pub(super) fn has_earlier(&self, Earlier { write, ends, .. }: &Earlier) -> bool {
        self.inheritance.verdict == Verdict::Settled
            || includes(&self.inheritance.writes, *write)
            || !ends.is_empty() && ends.iter().all(|&(cell, end)| self.is_within_bound(cell.into(), end))
    }

    /// Takes the claim of a witness that is not known to be older than the folder's map.
    pub(super) fn note_witness(&mut self, claim: &Claim) {
        self.inheritance.is_witnessed |= !claim.earlier.is_empty() && self.has_all(claim);
    }

    /// The cells for which the folder has yet to be marked, and whether all are.
    pub(super) fn judge_earlier(&mut self, claim: &Claim, loss: &Loss) -> (Vec<CellId>, bool) {
        let lacking = Vec::from_iter(claim.earlier.iter().filter(|it| !self.has_earlier(it)));
        lacking.iter().for_each(|it| self.inheritance.note_lack(it.write));
        let bits = lacking.iter().fold(0, |bits, it| bits | it.cells);
        let news = Vec::from_iter(self.cells_of(bits).filter(|&cell| !loss.is_lost(cell)));
        news.iter().for_each(|&cell| _ = self.owed.entry(cell.into()).or_default());
        (news, bits == ALL_CELLS && !loss.is_of_all())
    }

    pub(super) fn tell_earlier(&self, claim: &mut Claim) {
        let Inheritance { records, verdict, .. } = &self.inheritance;
        match (self.inheritance.is_lacking(), self.last.is_empty() && *verdict != Verdict::Settled) {
            // It told the note of them before etcd showed that it is the wrong folder.
            (true, true) => claim.cells.retain(|log, it| records.get(&log.cell) != Some(it)),
            (false, false) => claim.earlier.retain(|it| !self.has_earlier(it)),
            _ => {}
        }
    }

    pub(super) fn claim_of_format7(
        &mut self,
        note: Note,
        before: Option<Before>,
        boot: u64,
        loss: &Loss,
    ) -> Claim {
        let has = |write| includes(&self.inheritance.writes, write);
        let last_of = |note: Note| {
            let of = |run| Write { run, number: note.log.write };
            if note.boot != boot {
                // The memory has gone back, and may have missed runs.
                of(ANY_RUN)
            } else if has(of(note.run)) {
                // The run may have been killed between its first write and its note.
                of(note.run)
            } else {
                of(note.log.run)
            }
        };
        let is_accepted = loss.code().is_none() && has(last_of(note));
        let Some(before) = before.filter(|_| !is_accepted) else {
            return claim_of([of_all_cells(last_of(note), Vec::new())]);
        };
        let last = of_all_cells(last_of(before.note), Vec::new());
        // The wrong folder has also overwritten etcd's milestone, which says no more than this note.
        self.inheritance.writes.push(Write { run: note.run, number: u64::MAX });
        claim_of([last, strays(LAST_EPOCH_OF_FORMAT_7, before.touched)])
    }

    /// `None` if the milestone says nothing of this folder. `proved` is the lineage that a note of format 7 has proved.
    pub(super) fn claim_of_milestone(&self, witnessed: &Milestone, proved: Option<u64>) -> Option<Claim> {
        let (of, writes) = (|run| Write { run, number: witnessed.write }, &self.inheritance.writes);
        if !witnessed.is_before_format9() {
            witnessed.claim.clone()
        } else if self.inheritance.is_later_than(witnessed) {
            None
        } else if let Some(claim) = &witnessed.claim8 {
            Some(claim_of_format8(claim))
        } else if includes(writes, Write { run: witnessed.run, number: u64::MAX }) {
            None
        } else {
            let is_own = !self.inheritance.is_lacking() && includes(writes, of(witnessed.run));
            // A disk that was left with its machine may have made more writes than its successor.
            let names_run = is_own || proved.is_some_and(|lineage| lineage != witnessed.lineage);
            Some(claim_of([of_all_cells(of(if names_run { witnessed.run } else { ANY_RUN }), Vec::new())]))
        }
    }
}

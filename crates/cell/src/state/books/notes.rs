//! The part of the books that backups, restores and recoveries leave behind. No task reads it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Books;
use crate::cell_map::CellMap;
use crate::query::Restore;
use crate::{CellId, Era, Position, Run};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Note {
    /// Every backup with this number or a lower one, that has not been cut here yet, is cut here.
    Cut(u64),
    /// What follows depends on another cell's log up to this place, in a way that no letter shows.
    Heard {
        from: CellId,
        at: Position,
    },
    /// No more mail is taken from that cell's earlier eras.
    Fence(CellId, Era),
    /// This cell's survivors agree with the rest of the world, and may go on in this era.
    Release(Era),
    Restore(Restore),
    /// The first op of a cell that is born into a running world: the older cells that there are.
    Born(Vec<CellId>),
}

impl Note {
    fn era(&self) -> Option<Era> {
        match *self {
            Note::Heard { at, .. } => Some(Era::of(at.term)),
            Note::Fence(_, era) | Note::Release(era) => Some(era),
            Note::Cut(_) | Note::Restore(_) | Note::Born(_) => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredNotes", into = "StoredNotes")]
pub(crate) struct Notes {
    pub cut: u64,
    /// While the cell's term is of a later era than this, it is *held*: it runs nothing, and has no mail.
    pub released: Era,
    pub restore: Option<Restore>,
    /// It has never dealt with any other cell that is older than itself.
    pub elders: Option<Vec<CellId>>,
    peers: CellMap<Acquaintance>,
    /// Every era that has been noted, except the first.
    eras: BTreeSet<Era>,
}

/// The format has no field for the eras that others have replaced, so those are among the peers, under [`SPARE_IDS`].
#[derive(Serialize, Deserialize)]
struct StoredNotes {
    cut: u64,
    released: Era,
    restore: Option<Restore>,
    elders: Option<Vec<CellId>>,
    peers: BTreeMap<CellId, Acquaintance>,
}

/// No cell has one of these.
const SPARE_IDS: Range<u32> = 1 << 31..CellId::NUMBERING.0;

impl StoredNotes {
    fn eras(&self) -> BTreeSet<Era> {
        self.peers.values().map(|peer| peer.era).chain([self.released]).filter(|&era| era > Era(0)).collect()
    }
}

impl From<Notes> for StoredNotes {
    fn from(Notes { cut, released, restore, elders, peers, eras }: Notes) -> StoredNotes {
        let peers = peers.iter().map(|(&cell, &peer)| (cell, peer)).collect();
        let mut stored = StoredNotes { cut, released, restore, elders, peers };
        let latest = stored.eras();
        let replaced = eras.difference(&latest).map(|&era| Acquaintance { era, ..Acquaintance::default() });
        stored.peers.extend(SPARE_IDS.map(CellId).zip(replaced));
        stored
    }
}

impl From<StoredNotes> for Notes {
    fn from(stored: StoredNotes) -> Notes {
        let eras = stored.eras();
        let StoredNotes { cut, released, restore, elders, peers } = stored;
        let peers = peers.into_iter().filter(|(cell, _)| !SPARE_IDS.contains(&cell.0)).collect();
        Notes { cut, released, restore, elders, peers, eras }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Acquaintance {
    pub heard: Position,
    pub era: Era,
}

impl Books {
    pub(super) fn note(&mut self, note: Note) {
        // A minted key has its slot's version in it, so from here on none is like any of the backup's.
        if let (Note::Restore(Restore { slot_version, .. }), None) = (&note, self.notes.restore) {
            for run in Vec::from_iter(self.homes.runs_of(self.here)) {
                self.homes.learn(Run { version: *slot_version, ..run });
            }
        }
        self.notes.enter(note);
    }
}

impl Notes {
    pub fn of(&self, peer: CellId) -> Acquaintance {
        self.peers.get(&peer).copied().unwrap_or_default()
    }

    pub fn peers(&self) -> impl Iterator<Item = CellId> {
        self.peers.keys().copied().filter(|&peer| peer != CellId::NUMBERING)
    }

    /// The highest of any cell, this one and [`CellId::NUMBERING`] included.
    pub fn last_era(&self) -> Era {
        self.eras.last().copied().unwrap_or_default()
    }

    /// Numbers may have skipped for any of them, so a listener's cursor may follow one though its task was lost.
    pub fn eras(&self) -> &BTreeSet<Era> {
        &self.eras
    }

    /// Nothing here ever goes back, so an order that comes twice, or late, does no harm.
    fn enter(&mut self, note: Note) {
        self.eras.extend(note.era().filter(|&era| era > Era(0)));
        match note {
            Note::Cut(number) => self.cut = self.cut.max(number),
            Note::Heard { from, at } => {
                let peer = self.peers.get_or_default(from);
                *peer = Acquaintance { heard: peer.heard.max(at), era: peer.era.max(Era::of(at.term)) };
            }
            Note::Fence(cell, era) => {
                let peer = self.peers.get_or_default(cell);
                peer.era = peer.era.max(era);
            }
            Note::Release(era) => self.released = self.released.max(era),
            Note::Born(elders) => self.elders = Some(elders),
            Note::Restore(next) => {
                let restore = self.restore.get_or_insert(next);
                if restore.backup == next.backup {
                    restore.step = restore.step.max(next.step);
                }
            }
        }
    }
}

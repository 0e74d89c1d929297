//! Which cell holds each slot, as far as somebody knows.
//!
//! A slot's version rises whenever it changes hands, so any two maps can be merged, and whoever follows them from
//! cell to cell comes to the holder. Only a cell's word about its own slots is more than a hint.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use unzoned_base::{SLOTS, Slot};

use crate::CellId;

const BLOCK_SLOTS: u32 = 64;

/// Neighbouring slots with one holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub slots: Range<u32>,
    pub holder: CellId,
    pub version: u32,
}

/// A run's first slot, its holder and its version. It ends where the next begins.
type Mark = (u32, CellId, u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Mark>", into = "Vec<Mark>")]
pub struct SlotMap {
    marks: Vec<Mark>,
    /// The place of the run that has the first slot of each block, and then that of the last run. Each key that a cell has not
    /// got is looked up here, and this leaves one or two runs to search.
    blocks: Vec<u16>,
}

impl SlotMap {
    /// A new world's: each of its cells has an equal run.
    pub fn founded(cells: u32) -> SlotMap {
        let cells = cells.clamp(1, SLOTS);
        SlotMap::of((0..cells).map(|cell| ((cell * SLOTS).div_ceil(cells), CellId(cell), 0)).collect())
    }

    fn of(marks: Vec<Mark>) -> SlotMap {
        let blocks =
            (0..=SLOTS).step_by(BLOCK_SLOTS as usize).map(|slot| search(&marks, slot) as u16).collect();
        SlotMap { marks, blocks }
    }

    /// The run that has this slot.
    #[inline]
    pub fn run(&self, slot: Slot) -> Run {
        self.nth(self.position(slot.0))
    }

    #[inline]
    pub fn holder(&self, slot: Slot) -> CellId {
        self.marks[self.position(slot.0)].1
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        (0..self.marks.len()).map(|at| self.nth(at))
    }

    pub fn runs_of(&self, cell: CellId) -> impl Iterator<Item = Run> {
        self.runs().filter(move |run| run.holder == cell)
    }

    /// The runs, cut down to these slots.
    pub fn within(&self, slots: Range<u32>) -> impl Iterator<Item = Run> {
        let runs = (self.position(slots.start)..self.marks.len()).map(|at| self.nth(at));
        let cut = move |run: Run| Run {
            slots: run.slots.start.max(slots.start)..run.slots.end.min(slots.end),
            ..run
        };
        runs.map(cut).take_while(|run| !run.slots.is_empty())
    }

    /// The parts of `run` that are news to this map, each with what the map has there.
    pub fn news_in(&self, run: Run) -> impl Iterator<Item = (Run, CellId)> {
        let older = self.within(run.slots.clone()).filter(move |known| known.version < run.version);
        older.map(move |known| (Run { slots: known.slots, ..run }, known.holder))
    }

    /// Takes in whatever of `run` is news.
    pub fn learn(&mut self, run: Run) {
        let news = Vec::from_iter(self.news_in(run));
        if news.is_empty() {
            return;
        }
        for (Run { slots, holder, version }, _) in news {
            let at = search(&self.marks, slots.start);
            let old = self.nth(at);
            let parts = [
                (old.slots.start..slots.start, old.holder, old.version),
                (slots.clone(), holder, version),
                (slots.end..old.slots.end, old.holder, old.version),
            ];
            let parts = parts.into_iter().filter(|(slots, ..)| !slots.is_empty());
            self.marks.splice(at..=at, parts.map(|(slots, holder, version)| (slots.start, holder, version)));
            self.marks.dedup_by_key(|&mut (_, holder, version)| (holder, version));
        }
        *self = SlotMap::of(std::mem::take(&mut self.marks));
    }

    #[inline]
    fn position(&self, slot: u32) -> usize {
        let block = (slot.min(SLOTS - 1) / BLOCK_SLOTS) as usize;
        let [first, last] = [block, block + 1].map(|block| usize::from(self.blocks[block]));
        first + search(&self.marks[first..=last], slot)
    }

    fn nth(&self, at: usize) -> Run {
        let (start, holder, version) = self.marks[at];
        Run { slots: start..self.marks.get(at + 1).map_or(SLOTS, |next| next.0), holder, version }
    }
}

#[inline]
fn search(marks: &[Mark], slot: u32) -> usize {
    marks.partition_point(|&(start, ..)| start <= slot) - 1
}

impl Default for SlotMap {
    fn default() -> SlotMap {
        SlotMap::founded(1)
    }
}

impl TryFrom<Vec<Mark>> for SlotMap {
    type Error = &'static str;

    fn try_from(marks: Vec<Mark>) -> Result<SlotMap, &'static str> {
        let is_sound = marks.first().is_some_and(|first| first.0 == 0)
            && marks.is_sorted_by(|a, b| a.0 < b.0)
            && marks.iter().all(|mark| mark.0 < SLOTS);
        is_sound.then(|| SlotMap::of(marks)).ok_or("the runs of slots are out of order")
    }
}

impl From<SlotMap> for Vec<Mark> {
    fn from(map: SlotMap) -> Vec<Mark> {
        map.marks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(slots: Range<u32>, holder: u32, version: u32) -> Run {
        Run { slots, holder: CellId(holder), version }
    }

    #[test]
    fn the_newest_word_on_each_slot_wins_in_whatever_order_it_comes() {
        let news = [run(8000..9000, 2, 1), run(8500..8600, 3, 2), run(9000..9100, 2, 1)];
        for order in [[0, 1, 2], [2, 1, 0], [1, 0, 2]] {
            let mut map = SlotMap::founded(2);
            order.into_iter().for_each(|at| map.learn(news[at].clone()));
            let expected = [
                run(0..8000, 0, 0),
                run(8000..8500, 2, 1),
                run(8500..8600, 3, 2),
                run(8600..9100, 2, 1),
                run(9100..SLOTS, 1, 0),
            ];
            assert_eq!(Vec::from_iter(map.runs()), expected);
            assert!(expected.iter().all(|run| run.slots.clone().all(|slot| map.run(Slot(slot)) == *run)));
        }
    }
}

//! What cells and gateways need of the cluster map.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use unzoned_base::Key;
use unzoned_base::Start;
use unzoned_base::Starts;

use crate::{CellId, Era, NodeId, Roll, SlotMap};

const LAST_START: u64 = 1 << 52;

/// What the planner wants of each cell. It is a wish and a hint: who really votes in a cell, and which slots it
/// really holds, is in that cell's log. Only a [`Roll`] is more than that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Every node, including those that hold no replica.
    pub nodes: Vec<NodeId>,
    pub cells: BTreeMap<CellId, Wish>,
    /// How many cells the world began with.
    pub founders: u32,
    /// How many it has ever had. An id is never used twice.
    pub births: u32,
    /// What cells have reported that they hold.
    pub homes: SlotMap,
    pub moves: Vec<Move>,
    /// False only while the world is being made. Until then a cell may be founded on empty disks,
    /// and no session can be opened.
    pub opened: bool,
    /// The world is made from a backup. It begins when that is loaded, and not with its first handler.
    pub restored: bool,
    /// When the world was founded, in microseconds since 1970. It is 0 for one from before format 8.
    #[serde(default)]
    pub founded_us: u64,
    /// The highest that any cell has been seen to have, even one that has since retired.
    #[serde(default)]
    pub last_era: Era,
}

/// What the planner wants of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wish {
    /// The nodes that should hold its replicas. The first should lead.
    pub seats: Vec<NodeId>,
    pub stage: Stage,
    /// The latest in which the cell has been seen to have a leader.
    #[serde(default)]
    pub era: Era,
    /// Those that it has replaced here. A recovery that sees them is known to come after them.
    #[serde(default)]
    pub past_eras: BTreeSet<Era>,
    pub roll: Roll,
    /// The nodes that have lost their seats, and may still have votes.
    pub leaving: BTreeSet<NodeId>,
    /// The nodes that have lost touch with etcd. The cell may stop counting those that it does not hear either.
    pub away: BTreeSet<NodeId>,
    /// The nonce of the last muster that was granted.
    pub granted: Option<u64>,
    /// The edition that granted it. A membership with an earlier one belongs to a group that the muster has ended. After
    /// etcd has lost data that is not known, so it is the edition that ended the doubt.
    #[serde(default)]
    pub mustered: u64,
    /// The nodes that have been seen to have the cell's data. No other learner is given a vote.
    #[serde(default)]
    pub holders: BTreeSet<NodeId>,
    /// Under this lineage the node has all that it has acknowledged since it last came onto the roll, or else has caught
    /// up since. A muster may rely on such disks.
    #[serde(default)]
    pub trusted: BTreeMap<NodeId, u64>,
    /// etcd may have lost data, as at any election, and no leader has confirmed the roll since. So it may lack nodes that the cell has counted.
    #[serde(default)]
    pub doubted: bool,
    /// The doubted roll has one node, though more were asked for, and no operator has said that there never were. It follows
    /// from the rest of the map, and is set only in a [`Layout`].
    #[serde(skip)]
    pub may_have_grown: bool,
}

/// More editions than etcd can have lost.
const LOST_EDITIONS: u64 = 1 << 20;

impl Wish {
    pub fn new(seats: Vec<NodeId>, stage: Stage) -> Wish {
        let roll = Roll { edition: 0, nodes: seats.iter().copied().collect() };
        let (leaving, away, granted, mustered, holders, trusted, doubted) = Default::default();
        let (era, past_eras) = Default::default();
        Wish {
            seats,
            stage,
            era,
            past_eras,
            roll,
            leaving,
            away,
            granted,
            mustered,
            holders,
            trusted,
            doubted,
            may_have_grown: false,
        }
    }

    /// Later wishes than this may have been lost, `known` among them. So every voter is on the roll again until a leader
    /// has it struck off, and no edition that a report or a petition may name is used a second time.
    pub fn doubt(&mut self, known: u64) {
        self.away.clear();
        self.trusted.clear();
        self.roll.nodes.extend(Vec::from_iter(self.enrolled()));
        // A map that is put back has a random edition. That must not be lost if `known` is later, and is met twice.
        let jump = LOST_EDITIONS + self.roll.edition % LOST_EDITIONS;
        self.roll.edition = self.roll.edition.max(known).saturating_add(jump);
        self.doubted = true;
    }

    /// The nodes that the cell may begin to count. They are always on the roll.
    pub fn enrolled(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().chain(&self.leaving).copied().filter(|node| !self.away.contains(node))
    }

    /// Whether half of its seats or more are on nodes that are away.
    pub fn seems_lost(&self) -> bool {
        2 * self.seats.iter().filter(|node| self.away.contains(node)).count() >= self.seats.len()
    }

    /// Whether the node should run a replica. One that is only on the roll is still needed for a muster.
    pub fn needs(&self, node: NodeId) -> bool {
        self.seats.contains(&node) || self.leaving.contains(&node) || self.roll.nodes.contains(&node)
    }
}

/// A cell's life. It goes only forwards, and after the last stage the cell is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It may be founded on empty disks, even more than once, so it has no dealings with other cells.
    Founding,
    /// It waits for its first slots.
    Filling,
    Open,
    /// It gives away all that it has, and keeps nothing more.
    Retiring,
    /// It has nothing, and waits for every other cell's farewell.
    Closing,
}

/// Slots that one cell should hand to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    pub slots: Range<u32>,
    pub from: CellId,
    pub to: CellId,
}

impl Move {
    /// The first of its slots that have yet to go, by `homes`. `planned` are the homes of the layout that has the move.
    /// Slots that have been away and come back are not meant: their taker may be closing by now.
    pub fn rest(&self, planned: &SlotMap, homes: &SlotMap) -> Option<Range<u32>> {
        let mut held = homes.within(self.slots.clone()).filter(|run| run.holder == self.from);
        held.find(|run| planned.news_in(run.clone()).next().is_none()).map(|run| run.slots)
    }
}

impl Layout {
    /// That of a world that has the cells that it began with, on these seats.
    pub fn founded(nodes: Vec<NodeId>, seats: Vec<Vec<NodeId>>, opened: bool) -> Layout {
        let founders = seats.len() as u32;
        let wishes = seats.into_iter().map(|seats| Wish::new(seats, Stage::Open));
        let (cells, homes) = ((0..).map(CellId).zip(wishes).collect(), SlotMap::founded(founders));
        Layout {
            nodes,
            cells,
            founders,
            births: founders,
            homes,
            moves: Vec::new(),
            opened,
            restored: false,
            founded_us: 0,
            last_era: Era(0),
        }
    }

    /// The numbers above which messages and events go on. No run of them gains one in each microsecond, so no earlier
    /// history has come so far. They leave room below 2^53, where JavaScript's numbers end.
    pub fn start(&self) -> Start {
        self.start_after(Era(0))
    }

    /// The same, for a cell that knows of this era. The map may lack it.
    pub fn start_after(&self, era: Era) -> Start {
        let times = [if self.restored { self.founded_us } else { 0 }, self.last_era.max(era).began_us()];
        let [restore, recovery] = times.map(|us| us.min(LAST_START));
        Start { restore, recovery }
    }

    /// With those of all recoveries: the map's, and the eras that cells have `noted`. No map has a raise of the numbers.
    pub fn starts(&self, noted: impl Iterator<Item = Era>) -> Starts {
        let mapped = self.cells.values().flat_map(|wish| wish.past_eras.iter().copied().chain([wish.era]));
        let recoveries = mapped.chain(noted).chain([self.last_era]).map(|era| era.began_us().min(LAST_START));
        Starts { restore: self.start().restore, recoveries: recoveries.filter(|&it| it > 0).collect() }
    }

    /// The time by which to choose a new era. Numbers skip only for one that is above those of all cells.
    pub fn time_for_era(&self, unix_s: u64) -> u64 {
        unix_s.max(self.last_era.began_us() / 1_000_000 + 1)
    }

    /// Goes into minted names, so that two worlds mint different ones, even if they were restored from one backup.
    pub fn mark(&self) -> u64 {
        self.founded_us % (1 << 24)
    }

    pub fn cell_ids(&self) -> impl Iterator<Item = CellId> {
        self.cells.keys().copied()
    }

    /// The cells that take new sessions and objects.
    pub fn open_cells(&self) -> impl Iterator<Item = CellId> {
        self.cells.iter().filter(|(_, wish)| wish.stage == Stage::Open).map(|(&cell, _)| cell)
    }

    /// The cells that should have a replica on this node.
    pub fn cells_on(&self, node: NodeId) -> impl Iterator<Item = CellId> {
        self.cells.iter().filter(move |(_, wish)| wish.seats.contains(&node)).map(|(&cell, _)| cell)
    }

    /// The cells of which this node should run a replica, even an empty one.
    pub fn cells_that_need(&self, node: NodeId) -> impl Iterator<Item = CellId> {
        self.cells.iter().filter(move |(_, wish)| wish.needs(node)).map(|(&cell, _)| cell)
    }

    /// The cells that would have no majority without these nodes.
    pub fn cells_lost_with(&self, nodes: &BTreeSet<NodeId>) -> impl Iterator<Item = CellId> {
        let is_lost = |seats: &[NodeId]| {
            2 * seats.iter().filter(|node| nodes.contains(node)).count() >= seats.len().max(1)
        };
        self.cells.iter().filter(move |(_, wish)| is_lost(&wish.seats)).map(|(&cell, _)| cell)
    }

    /// The nodes that should hold this cell's replicas. Empty if there is no such cell.
    pub fn replicas(&self, cell: CellId) -> &[NodeId] {
        self.cells.get(&cell).map_or(&[], |wish| &wish.seats)
    }

    /// `None` if the cell is gone, or newer than this layout.
    pub fn stage(&self, cell: CellId) -> Option<Stage> {
        self.cells.get(&cell).map(|wish| wish.stage)
    }

    /// One with no seats, if there is no such cell.
    pub fn wish(&self, cell: CellId) -> Wish {
        self.cells.get(&cell).cloned().unwrap_or_else(|| Wish::new(Vec::new(), Stage::Open))
    }

    #[inline]
    pub fn is_gone(&self, cell: CellId) -> bool {
        // Each mail asks this three times, and most worlds have every cell that they ever had.
        let has_all = self.cells.len() == self.births as usize
            && self.cells.last_key_value().is_some_and(|(last, _)| last.0 < self.births);
        cell.0 < self.births && !has_all && !self.cells.contains_key(&cell)
    }

    /// The cell's place among those that are best led by the same node.
    pub fn turn(&self, cell: CellId) -> u32 {
        let first = self.replicas(cell).first();
        self.cells.range(..cell).filter(|(_, wish)| wish.seats.first() == first).count() as u32
    }

    /// The cell where this key rests and which knows where it is otherwise, or one that knows the way there.
    pub fn home(&self, key: &Key) -> CellId {
        self.homes.holder(key.slot())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Run;

    #[test]
    fn an_old_layout_does_not_move_slots_again_that_have_come_back() {
        let (order, planned) = (Move { slots: 0..9, from: CellId(0), to: CellId(1) }, SlotMap::founded(1));
        let mut homes = planned.clone();
        homes.learn(Run { slots: 0..4, holder: order.to, version: 1 });
        assert_eq!(order.rest(&planned, &homes), Some(4..9));
        homes.learn(Run { slots: 0..9, holder: order.from, version: 2 });
        assert_eq!(order.rest(&planned, &homes), None);
    }
}

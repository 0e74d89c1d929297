//! One look at the cluster: the map, beside what the nodes report.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_wire::{CellId, NodeId, Stage};

use super::{Sizes, Stalls};
use crate::report::led_cells;
use crate::{ClusterMap, Health, LedCell, Member};

pub(super) struct Survey<'a> {
    pub map: &'a ClusterMap,
    pub health: &'a Health,
    pub sizes: &'a Sizes,
    pub stalls: &'a Stalls,
    pub led: BTreeMap<CellId, &'a LedCell>,
}

impl<'a> Survey<'a> {
    pub fn new(map: &'a ClusterMap, health: &'a Health, sizes: &'a Sizes, stalls: &'a Stalls) -> Survey<'a> {
        Survey { map, health, sizes, stalls, led: led_cells(health) }
    }

    pub fn seats(&self, cell: CellId) -> &'a [NodeId] {
        self.map.cells.get(&cell).map_or(&[], |wish| &wish.seats)
    }

    /// The newest account of each cell, and the node that gave it.
    pub fn leaders(&self) -> impl Iterator<Item = (NodeId, &'a LedCell)> {
        let claims = self.health.iter().flat_map(|(&id, report)| report.led.iter().map(move |led| (id, led)));
        claims.filter(|&(_, led)| std::ptr::eq(led, self.led[&led.cell]))
    }

    /// The nodes that may be given replicas.
    pub fn takers(&self) -> Vec<&'a Member> {
        self.map.nodes.iter().filter(|it| self.health.contains_key(&it.id) && !it.draining).collect()
    }

    /// Those of them that are no spares.
    pub fn sharers(&self) -> Vec<&'a Member> {
        self.takers().into_iter().filter(|member| member.share() > 0).collect()
    }

    /// The nodes that have a seat in which they do not vote yet.
    pub fn taking(&self) -> BTreeSet<NodeId> {
        let votes = |cell, id| self.led.get(cell).is_some_and(|led| led.voters.contains(id));
        let seats =
            self.map.cells.iter().flat_map(|(cell, wish)| wish.seats.iter().map(move |id| (cell, id)));
        seats.filter(|&(cell, id)| !votes(cell, id)).map(|(_, &id)| id).collect()
    }

    /// Whether the cell's voters are those that the map wants, and all have its data.
    pub fn is_whole(&self, cell: CellId) -> bool {
        // A founder is a voter before it has a single entry, and until then its disk looks like a lost one.
        let has_data = |id: &NodeId| self.health.get(id).is_some_and(|report| report.voting.contains(&cell));
        let seats = self.seats(cell);
        self.led.get(&cell).is_some_and(|led| {
            led.voters.len() == seats.len() && seats.iter().all(|id| led.voters.contains(id) && has_data(id))
        })
    }

    /// Whether no node with a seat in the cell says that it lacks the cell's data.
    pub fn has_all_data(&self, cell: CellId) -> bool {
        let mut reports = self.seats(cell).iter().filter_map(|id| self.health.get(id));
        reports.all(|it| it.is_starting || it.voting.contains(&cell) || it.learning.contains(&cell))
    }

    /// Whether the cell's leader has committed the roll that the map has.
    pub fn is_confirmed(&self, cell: CellId) -> bool {
        let logged = self.led.get(&cell).and_then(|led| led.roll.as_ref());
        let wish = self.map.cells.get(&cell).filter(|wish| !wish.doubted);
        wish.zip(logged).is_some_and(|(wish, roll)| roll.edition == wish.roll.edition)
    }

    /// Whether every node with a seat is alive. Each has then given etcd its own map, if that was newer, so
    /// nothing that is planned now can clash with a plan that etcd has forgotten.
    pub fn is_calm(&self) -> bool {
        self.map.cells.values().flat_map(|wish| &wish.seats).all(|id| self.health.contains_key(id))
    }

    /// Whether a node has a cell that the map has never heard of. The map has then gone back in time.
    pub fn has_forgotten_a_cell(&self) -> bool {
        let mut held = self.health.values().flat_map(|report| report.voting.iter().chain(&report.learning));
        held.any(|cell| cell.0 >= self.map.births)
    }

    /// The cells that the nodes have no share for, and that are not retiring yet. Those of draining nodes are first.
    pub fn surplus(&self) -> Vec<CellId> {
        let staying = || self.map.cells.iter().filter(|(_, wish)| wish.stage < Stage::Retiring);
        let mut led: BTreeMap<Option<NodeId>, usize> = BTreeMap::new();
        let mut ranked: Vec<_> = staying()
            .map(|(&cell, wish)| {
                let leader = wish.seats.first().copied();
                let share = leader.and_then(|id| self.map.member(id)).map_or(0, Member::share);
                let place = led.entry(leader).or_default();
                *place += 1;
                (share == 0, *place as isize - share as isize, cell)
            })
            .collect();
        ranked.sort_by(|a, b| b.cmp(a));
        ranked.truncate(ranked.len().saturating_sub(self.map.wanted_cells()));
        ranked.into_iter().map(|(.., cell)| cell).collect()
    }

    /// The cells that are giving or taking slots.
    pub fn moving(&self) -> BTreeSet<CellId> {
        self.map.moves.iter().flat_map(|order| [order.from, order.to]).collect()
    }
}

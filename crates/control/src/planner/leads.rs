//! Evens out which nodes lead the cells.
//!
//! A lead can go only to one of the cell's own replicas. So a node that is short of leads may share no cell with one that
//! has too many, and then the leads move along a chain: each node on it takes one, and gives one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use unzoned_wire::{CellId, NodeId, Stage};

use super::Survey;
use crate::placement::Burdens;
use crate::{ClusterMap, Member};

/// A node's load when it leads just its share.
const FULL: usize = 1000;

/// Moves any number of leads, but gives and takes at most one for each node.
pub(super) fn even_out(survey: &Survey, next: &mut ClusterMap) {
    let map = survey.map;
    if map.cells.len() != map.wanted_cells() || map.cells.values().any(|wish| wish.stage != Stage::Open) {
        return;
    }
    let burdens = Burdens::of(map);
    let load = |id: NodeId, more: usize| {
        let share = map.member(id).map_or(0, Member::share);
        (FULL * (burdens.led(id) + more)).checked_div(share).unwrap_or(usize::MAX)
    };
    let mut chains = Chains::new(survey);
    let mut takers = Vec::from_iter(map.nodes.iter().map(|member| (load(member.id, 1), member.id)));
    takers.sort();
    for (to, taker) in takers {
        // A spare keeps what it has inherited, until a node is short of its share.
        let is_giver = |id| to < load(id, 0) && (load(id, 0) < usize::MAX || to <= FULL);
        for (cell, heir) in chains.take_shortest(taker, is_giver) {
            let seats = &mut next.cells.get_mut(&cell).expect("it is in the map").seats;
            let seat = seats.iter().position(|&id| id == heir).expect("it follows in that cell");
            seats.swap(0, seat);
        }
    }
}

struct Chains {
    /// For each node, the whole cells in which it follows, and their leaders.
    followed: BTreeMap<NodeId, Vec<(CellId, NodeId)>>,
    /// The nodes that are on a chain, and those through which no giver is to be found.
    spent: BTreeSet<NodeId>,
}

impl Chains {
    fn new(survey: &Survey) -> Chains {
        let mut followed: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for (&cell, wish) in survey.map.cells.iter().filter(|(cell, _)| survey.is_whole(**cell)) {
            wish.seats
                .iter()
                .skip(1)
                .for_each(|&id| followed.entry(id).or_default().push((cell, wish.seats[0])));
        }
        Chains { followed, spent: BTreeSet::new() }
    }

    /// Each cell between `taker` and the nearest giver, with its next leader. Empty if there is no way to one.
    fn take_shortest(&mut self, taker: NodeId, is_giver: impl Fn(NodeId) -> bool) -> Vec<(CellId, NodeId)> {
        let mut reached = BTreeSet::from([taker]);
        let mut queue = VecDeque::from([(taker, Vec::new())]);
        while let Some((id, chain)) = queue.pop_front() {
            if self.spent.contains(&id) {
                continue;
            } else if is_giver(id) {
                self.spent.extend(chain.iter().map(|&(_, heir)| heir).chain([id]));
                return chain;
            }
            let leaders = self.followed.get(&id).into_iter().flatten().filter(|(_, it)| reached.insert(*it));
            queue.extend(leaders.map(|&(cell, leader)| (leader, [&chain[..], &[(cell, id)]].concat())));
        }
        self.spent.extend(reached);
        Vec::new()
    }
}

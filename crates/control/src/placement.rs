//! Which nodes should hold a cell.
//!
//! The nodes stand in a ring, with the zones taking turns. Each node leads one cell in each round, and that
//! cell's followers stand a few steps further on. All nodes take the same steps, so all carry the same
//! load. The steps differ between rounds, so a failed node's cells fall on several others. And the steps
//! are short, so a node has few peers however large the cluster is.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_wire::{NodeId, Stage};

use crate::{ClusterMap, Member};

/// Places a new world's cells: `rounds` led by each node, with `replicas` each.
pub(crate) fn found(nodes: &[&Member], replicas: usize, rounds: usize) -> Vec<Vec<NodeId>> {
    let ring = ring(nodes);
    let reach = (2 * replicas + 2).min(ring.len() - 1);
    let (mut uses, mut heirs) = (vec![0; reach + 1], vec![0; reach + 1]);
    let mut cells = Vec::new();
    for _ in 0..rounds {
        let mut steps = vec![0];
        while steps.len() < replicas {
            let step = (1..=reach)
                .filter(|step| !steps.contains(step))
                .min_by_key(|&step| (clashes(&ring, &steps, step), uses[step]))
                .expect("there are at least as many nodes as replicas");
            uses[step] += 1;
            steps.push(step);
        }
        // The first follower stands for election first, so it inherits the cell. Those must take turns too.
        if let Some(heir) = (1..steps.len()).min_by_key(|&seat| heirs[steps[seat]]) {
            heirs[steps[heir]] += 1;
            steps.swap(1, heir);
        }
        let cell = |at: usize| steps.iter().map(|step| ring[(at + step) % ring.len()].id).collect();
        cells.extend((0..ring.len()).map(cell));
    }
    mend_zones(&mut cells, nodes);
    cells
}

/// What each node has been given.
#[derive(Default)]
pub(crate) struct Burdens {
    held: BTreeMap<NodeId, usize>,
    led: BTreeMap<NodeId, usize>,
    /// Pairs of nodes that share a cell.
    peers: BTreeSet<(NodeId, NodeId)>,
}

impl Burdens {
    /// Cells that are retiring do not count.
    pub fn of(map: &ClusterMap) -> Burdens {
        let mut burdens = Burdens::default();
        map.cells.values().filter(|it| it.stage < Stage::Retiring).for_each(|wish| burdens.add(&wish.seats));
        burdens
    }

    pub fn add(&mut self, seats: &[NodeId]) {
        seats.first().into_iter().for_each(|&id| *self.led.entry(id).or_default() += 1);
        for &id in seats {
            *self.held.entry(id).or_default() += 1;
            self.peers.extend(seats.iter().map(|&peer| (id, peer)));
        }
    }

    pub fn shift(&mut self, from: NodeId, to: NodeId) {
        self.held.entry(from).and_modify(|held| *held = held.saturating_sub(1));
        self.give(to);
    }

    pub fn give(&mut self, to: NodeId) {
        *self.held.entry(to).or_default() += 1;
    }

    pub fn held(&self, id: NodeId) -> usize {
        self.held.get(&id).copied().unwrap_or(0)
    }

    pub fn led(&self, id: NodeId) -> usize {
        self.led.get(&id).copied().unwrap_or(0)
    }

    /// In thousandths of a replica for each cell of its share, with `more` than it has. A spare with any is the fullest.
    pub fn fullness(&self, node: &Member, more: usize) -> usize {
        let held = 1000 * (self.held(node.id) + more);
        held.checked_div(node.share()).unwrap_or(held.saturating_mul(1 << 20))
    }

    /// The best of `candidates` to join the replicas in `staying`: from the zone that has fewest of them, then
    /// a spare, then the one that holds least for its size, then one that already works with them.
    pub fn newcomer<'a>(&self, staying: &[&Member], candidates: &[&'a Member]) -> Option<&'a Member> {
        let cost = |node: &&Member| {
            let is_stranger = staying.iter().all(|member| !self.peers.contains(&(member.id, node.id)));
            (zone_mates(staying, node), node.share() > 0, self.fullness(node, 0), is_stranger)
        };
        candidates.iter().copied().filter(|node| staying.iter().all(|it| it.id != node.id)).min_by_key(cost)
    }
}

fn ring<'a>(nodes: &[&'a Member]) -> Vec<&'a Member> {
    let mut ring = nodes.to_vec();
    ring.sort_by_cached_key(|&node| {
        let earlier = |other: &&&Member| other.profile.zone == node.profile.zone && other.id < node.id;
        (nodes.iter().filter(earlier).count(), &node.profile.zone)
    });
    ring
}

/// How often, around the whole ring, a replica at `step` would share a zone with one at `steps`.
fn clashes(ring: &[&Member], steps: &[usize], step: usize) -> usize {
    let zone = |at: usize| &ring[at % ring.len()].profile.zone;
    (0..ring.len()).map(|at| steps.iter().filter(|&&taken| zone(at + taken) == zone(at + step)).count()).sum()
}

/// Zones of unequal size cannot take turns all the way round the ring. Surviving the loss of a zone
/// matters more than even load, so followers that crowd a zone move out of it.
fn mend_zones(cells: &mut [Vec<NodeId>], nodes: &[&Member]) {
    let by_id: BTreeMap<NodeId, &Member> = nodes.iter().map(|&node| (node.id, node)).collect();
    let mut burdens = Burdens::default();
    cells.iter().for_each(|seats| burdens.add(seats));
    for seats in cells {
        for seat in 1..seats.len() {
            let mut staying: Vec<&Member> = seats.iter().map(|id| by_id[id]).collect();
            let crowding = {
                let seated = staying.remove(seat);
                zone_mates(&staying, seated)
            };
            let roomier: Vec<&Member> =
                nodes.iter().copied().filter(|node| zone_mates(&staying, node) < crowding).collect();
            if !roomier.is_empty()
                && let Some(better) = burdens.newcomer(&staying, &roomier)
            {
                burdens.shift(seats[seat], better.id);
                seats[seat] = better.id;
            }
        }
    }
}

pub(crate) fn zone_mates(among: &[&Member], node: &Member) -> usize {
    among.iter().filter(|other| other.profile.zone == node.profile.zone).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Profile};

    #[test]
    fn the_cells_of_one_node_in_three_fall_evenly_on_the_other_two() {
        let mut map = ClusterMap::new(ClusterId(1));
        let ids =
            ["a", "b", "c"].map(|name| map.register(Profile { name: name.into(), ..Profile::default() }));
        let cells = found(&ids.map(|id| map.member(id).unwrap()), 3, 4);
        assert_eq!(cells.iter().filter(|cell| cell[..2] == ids[..2]).count(), 2);
    }
}

//! The planner, against clusters that exist only as maps and reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use unzoned_base::SLOTS;
use unzoned_control::{
    ClusterId, ClusterMap, DrainError, Health, Homes, LedCell, Planner, Policy, Profile, Report, Space,
};
use unzoned_wire::{CellId, Estate, Move, NodeId, Roll, Run, SlotMap, Stage, Time};

/// Long enough for the planner to give up on a node, and to act.
const AGES_S: u64 = 200;
const SPARE: u16 = 0;
const CELL_BYTES: u64 = 100;

struct World {
    planner: Planner,
    map: ClusterMap,
    now: Time,
    live: BTreeSet<NodeId>,
    /// Who really votes in each cell. It follows the map only in `catch_up`.
    voters: BTreeMap<CellId, Vec<NodeId>>,
    /// Who really holds each slot. Likewise.
    homes: SlotMap,
    /// The room on the disks that tell of it. Each replica there takes [`CELL_BYTES`].
    room: BTreeMap<NodeId, u64>,
    /// The bytes in each slot, if leaders tell of them.
    bytes: Vec<u64>,
    moved_bytes: u64,
    /// What is wrong with some replicas, as their nodes tell it.
    ailment: fn(NodeId, &mut Report),
}

impl World {
    /// One node for each letter, which is its zone.
    fn registered(zones: &str, policy: Policy) -> World {
        let (planner, map) = (Planner::new(policy), ClusterMap::new(ClusterId(1)));
        let (live, voters, homes, room, bytes, moved_bytes) = Default::default();
        let mut world = World {
            planner,
            map,
            now: Time(0),
            live,
            voters,
            homes,
            room,
            bytes,
            moved_bytes,
            ailment: |_, _| {},
        };
        zones.chars().for_each(|zone| world.join(zone, 4));
        world
    }

    fn opened(zones: &str, replicas: usize) -> World {
        let mut world =
            World::registered(zones, Policy { nodes: zones.len(), replicas, ..Policy::default() });
        world.pass(1);
        world.catch_up();
        world.pass(1);
        assert!(world.map.opened);
        world
    }

    fn join(&mut self, zone: char, share: u16) {
        let name = format!("n{}", self.map.nodes.len() + self.map.departed.len() + 1);
        self.live.insert(self.map.register(Profile { name, zone: zone.into(), share, ..Profile::default() }));
    }

    fn lose(&mut self, ids: &[u16]) {
        self.live.retain(|id| !ids.contains(&id.0));
    }

    fn catch_up(&mut self) {
        self.voters = self.map.cells.iter().map(|(&cell, wish)| (cell, wish.seats.clone())).collect();
        if !self.map.opened {
            self.homes = self.map.homes.clone();
        }
        for Move { slots, from, to } in self.map.moves.clone() {
            for run in Vec::from_iter(self.homes.within(slots).filter(|run| run.holder == from)) {
                self.moved_bytes += self.bytes_in(&run);
                self.homes.learn(Run { holder: to, version: run.version + 1, ..run });
            }
        }
    }

    fn bytes_in(&self, run: &Run) -> u64 {
        run.slots.clone().filter_map(|slot| self.bytes.get(slot as usize)).sum()
    }

    fn bytes_of(&self, cell: CellId) -> u64 {
        self.homes.runs_of(cell).map(|run| self.bytes_in(&run)).sum()
    }

    /// As the first cell's tasks do: evenly, in the slots that it has.
    fn insert(&mut self, bytes: u64) {
        self.bytes.resize(SLOTS as usize, 0);
        let slots = Vec::from_iter(self.homes.runs_of(CellId(0)).flat_map(|run| run.slots));
        slots.iter().for_each(|&slot| self.bytes[slot as usize] += bytes / slots.len() as u64);
    }

    /// The fullest node's bytes, in multiples of the mean.
    fn unevenness(&self) -> f64 {
        let held = |id| self.map.layout().cells_on(id).map(|cell| self.bytes_of(cell)).sum::<u64>();
        let held = Vec::from_iter(self.live.iter().map(|&id| held(id) as f64));
        held.iter().copied().fold(0.0, f64::max) * held.len() as f64 / held.iter().sum::<f64>()
    }

    /// Each cell is reported by its first live voter, even one without a majority, as a deposed leader might.
    fn health(&self) -> Health {
        let mut health: Health = self.live.iter().map(|&id| (id, Report::default())).collect();
        for (&cell, voters) in &self.voters {
            let reports = health.iter_mut().filter(|(id, _)| voters.contains(id));
            reports.for_each(|(_, report)| report.voting.push(cell));
            if let Some(leader) = voters.iter().find(|id| self.live.contains(id)) {
                let (slots, stage) =
                    (Vec::from_iter(self.homes.runs_of(cell)), self.map.cells.get(&cell).map(|it| it.stage));
                let (is_empty, is_closed) = (slots.is_empty(), stage == Some(Stage::Closing));
                if !self.bytes.is_empty() {
                    let runs = slots.iter().map(|run| (run.slots.clone(), self.bytes_in(run))).collect();
                    health.get_mut(leader).unwrap().homes.push(Homes {
                        cell,
                        bytes: self.bytes_of(cell),
                        runs,
                    });
                }
                let estate = Some(Estate { slots, is_empty, is_closed });
                health.get_mut(leader).unwrap().led.push(LedCell {
                    cell,
                    term: 1,
                    voters: voters.clone(),
                    unfilled: Vec::new(),
                    roll: self.map.cells.get(&cell).map(|wish| Roll {
                        edition: wish.roll.edition,
                        nodes: voters
                            .iter()
                            .copied()
                            .filter(|id| !wish.away.contains(id))
                            .chain(wish.enrolled())
                            .collect(),
                    }),
                    estate,
                });
            }
        }
        for (id, report) in &mut health {
            let cells = report.voting.iter().map(|&cell| (cell, CELL_BYTES)).collect();
            report.space = self.room.get(id).map(|&room_bytes| Space { room_bytes, cells });
            (self.ailment)(*id, report);
        }
        health
    }

    /// Says how often the map changed in more than who is there.
    fn pass(&mut self, seconds: u64) -> u64 {
        let plan = |map: &ClusterMap| {
            let cells =
                Vec::from_iter(map.cells.iter().map(|(&cell, wish)| (cell, wish.seats.clone(), wish.stage)));
            (cells, map.nodes.len(), map.homes.clone(), map.moves.clone(), map.opened, map.waits.clone())
        };
        let (mut changes, mut other_writes) = (0, 0);
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            if let Some(next) = self.planner.plan(self.now, &self.map, &self.health()) {
                let is_change = plan(&next) != plan(&self.map);
                changes += u64::from(is_change);
                // A node is marked as away, struck off the rolls, and given up. Then the map must rest.
                other_writes = if is_change { 0 } else { other_writes + 1 };
                assert!(other_writes <= 3, "the planner keeps writing the map: {next:?}");
                self.map = next;
            }
        }
        changes
    }

    fn heal(&mut self) {
        while self.pass(AGES_S) > 0 {
            self.catch_up();
        }
    }

    /// Lets the cells do at once whatever is asked of them, until nothing more is.
    fn reshape(&mut self) {
        let mut quiet_s = 0;
        for _ in 0..5000 {
            quiet_s = if self.pass(1) == 0 { quiet_s + 1 } else { 0 };
            self.catch_up();
            if quiet_s > 10 {
                return;
            }
        }
        panic!("the planner never rests");
    }

    fn drain(&mut self, ids: impl IntoIterator<Item = u16>) -> Result<(), DrainError> {
        let (names, health) = (Vec::from_iter(ids.into_iter().map(|id| format!("n{id}"))), self.health());
        self.map.set_draining(&names, true, &health)
    }

    /// The replicas that are wished for and do not vote yet: each one's cell, its leader, and its node.
    fn rebuilds(&self) -> Vec<(CellId, NodeId, NodeId)> {
        let mut rebuilds = Vec::new();
        for (&cell, voters) in &self.voters {
            let leader = *voters.iter().find(|id| self.live.contains(id)).unwrap();
            let newcomers = self.map.cells[&cell].seats.iter().filter(|id| !voters.contains(id));
            rebuilds.extend(newcomers.map(|&id| (cell, leader, id)));
        }
        rebuilds
    }

    /// For each node: how many cells it leads, and how many it holds.
    fn burdens(&self) -> Vec<(usize, usize)> {
        let led = |id| self.cells_of(id).filter(|cell| cell[0] == id).count();
        self.map.nodes.iter().map(|member| (led(member.id), self.cells_of(member.id).count())).collect()
    }

    /// Every cell is open, and none has much more or fewer than its share of the slots.
    fn assert_even(&self) {
        let fair = f64::from(SLOTS) / self.map.cells.len() as f64;
        for (&cell, wish) in &self.map.cells {
            let slots: usize = self.homes.runs_of(cell).map(|run| run.slots.len()).sum();
            assert!(
                wish.stage == Stage::Open && (0.7..1.7).contains(&(slots as f64 / fair)),
                "{cell}: {slots}"
            );
        }
        assert_eq!(self.map.homes, self.homes);
    }

    fn cells(&self) -> impl Iterator<Item = &Vec<NodeId>> {
        self.map.cells.values().map(|wish| &wish.seats)
    }

    fn cells_of(&self, id: NodeId) -> impl Iterator<Item = &Vec<NodeId>> {
        self.cells().filter(move |cell| cell.contains(&id))
    }

    fn most_in_one_zone(&self) -> usize {
        let crowd = |cell: &Vec<NodeId>| {
            let mut zones: BTreeMap<&str, usize> = BTreeMap::new();
            for &id in cell {
                *zones.entry(&self.map.member(id).unwrap().profile.zone).or_default() += 1;
            }
            zones.into_values().max()
        };
        self.cells().filter_map(crowd).max().unwrap()
    }
}

#[test]
fn the_world_is_founded_only_when_enough_nodes_are_alive() {
    let mut world = World::registered("aaa", Policy::default());
    world.lose(&[3]);
    assert_eq!(world.pass(AGES_S), 0);
    world.join('a', 4);
    assert_eq!(world.pass(AGES_S), 1);
    assert_eq!(world.map.cells.len(), 12);
    assert_eq!(world.cells_of(NodeId(3)).count(), 0);
}

#[test]
fn a_planner_that_was_not_told_how_many_nodes_to_wait_for_founds_no_world() {
    let mut world = World::registered("abc", Policy { nodes: 0, ..Policy::default() });
    assert_eq!(world.pass(AGES_S), 0);
}

#[test]
fn the_world_opens_only_when_every_replica_of_every_cell_votes() {
    let mut world = World::registered("aaa", Policy::default());
    world.pass(1);
    world.catch_up();
    world.voters.get_mut(&CellId(7)).unwrap().pop();
    world.pass(AGES_S);
    assert!(!world.map.opened);
    world.catch_up();
    world.pass(1);
    assert!(world.map.opened);
}

/// See journal/bugs/found-counts-no-spare.md.
#[test]
fn spares_count_towards_the_founding_but_not_in_place_of_the_replicas() {
    for (sharers, nodes, cells) in [("abc", 4, 12), ("ab", 3, 0)] {
        let mut world = World::registered(sharers, Policy { nodes, ..Policy::default() });
        world.join('a', SPARE);
        world.pass(AGES_S);
        assert_eq!(world.map.cells.len(), cells);
    }
}

/// Whether a world opens whose cell 0 is whole only when cell 1 has lost its leader, and has had this done to it.
fn opens_in_two_halves(edit: impl FnOnce(&mut ClusterMap, &mut Health)) -> bool {
    let mut world = World::registered("aaa", Policy::default());
    world.pass(1);
    world.catch_up();
    let [first, mut second] = [0, 1].map(|leaderless| {
        let mut health = world.health();
        health.values_mut().for_each(|report| report.led.retain(|led| led.cell != CellId(leaderless)));
        health
    });
    assert!(world.planner.plan(world.now, &world.map, &first).is_none_or(|map| !map.opened));
    edit(&mut world.map, &mut second);
    world.planner.plan(world.now, &world.map, &second).is_some_and(|map| map.opened)
}

#[test]
fn the_world_opens_though_its_cells_are_never_all_whole_at_one_moment() {
    assert!(opens_in_two_halves(|_, _| {}));
}

#[test]
fn the_world_waits_again_for_a_cell_that_has_lost_a_disk_or_has_been_founded_afresh() {
    assert!(!opens_in_two_halves(|map, _| map.cells.get_mut(&CellId(1)).unwrap().granted = Some(7)));
    assert!(!opens_in_two_halves(|_, health| health
        .get_mut(&NodeId(1))
        .unwrap()
        .voting
        .retain(|it| it.0 != 1)));
}

#[test]
fn nodes_share_leaders_and_replicas_evenly_and_have_few_peers() {
    for (zones, replicas) in
        [("a", 3), ("aa", 3), ("aaa", 3), ("aaaa", 5), ("aaaaaaa", 5), (&"abc".repeat(133), 3)]
    {
        let world = World::opened(zones, replicas);
        let replicas = replicas.min(zones.len());
        assert!(world.cells().all(|cell| BTreeSet::from_iter(cell).len() == replicas));
        for &id in &world.live {
            assert_eq!(world.cells_of(id).count(), 4 * replicas);
            assert_eq!(world.cells_of(id).filter(|cell| cell[0] == id).count(), 4);
            assert!(BTreeSet::from_iter(world.cells_of(id).flatten()).len() <= 17);
        }
    }
}

#[test]
fn the_cells_that_a_node_leads_have_different_followers() {
    let world = World::opened(&"a".repeat(30), 3);
    let led = world.cells().filter(|cell| cell[0] == NodeId(1));
    assert_eq!(BTreeSet::from_iter(led.flat_map(|cell| &cell[1..])).len(), 8);
}

#[test]
fn replicas_are_spread_over_zones_of_any_size() {
    for (zones, replicas, most) in [("aabbcc", 3, 1), ("aaaabbc", 3, 1), ("aaaab", 3, 2), ("aaabbbccc", 5, 2)]
    {
        assert_eq!(World::opened(zones, replicas).most_in_one_zone(), most, "{zones}");
    }
}

#[test]
fn a_spare_takes_over_all_the_work_of_a_node_that_stays_away() {
    let mut world = World::opened("aaa", 3);
    world.join('a', SPARE);
    assert_eq!(world.pass(AGES_S), 0);
    world.lose(&[2]);
    assert_eq!(world.pass(59), 0);
    world.heal();
    assert_eq!(world.cells_of(NodeId(2)).count(), 0);
    assert_eq!(world.cells_of(NodeId(4)).filter(|cell| cell[0] == NodeId(4)).count(), 4);
}

/// Five nodes with ample disks, but for the first.
fn with_room_on_n1(room_bytes: u64) -> World {
    let mut world = World::opened("aaaaa", 3);
    world.room = (2..=5).map(|id| (NodeId(id), 1 << 30)).chain([(NodeId(1), room_bytes)]).collect();
    world
}

#[test]
fn a_node_is_given_no_replica_for_which_it_lacks_room_after_a_death_or_a_drain() {
    for is_drained in [false, true] {
        let mut world = with_room_on_n1(CELL_BYTES);
        let held = |world: &World| {
            let cells = world.map.cells.iter().filter(|(_, wish)| wish.seats.contains(&NodeId(1)));
            BTreeSet::from_iter(cells.map(|(&cell, _)| cell))
        };
        let before = held(&world);
        if is_drained {
            world.drain([5]).unwrap()
        } else {
            world.lose(&[5])
        }
        while world.pass(AGES_S) > 0 {
            assert!(held(&world).is_subset(&before));
            world.catch_up();
        }
        assert_eq!(world.cells_of(NodeId(5)).count(), 0);
    }
}

#[test]
fn rebuilds_that_run_at_once_share_a_nodes_room() {
    let mut world = with_room_on_n1(2 * CELL_BYTES);
    world.lose(&[5]);
    world.pass(AGES_S);
    assert_eq!(world.rebuilds().iter().filter(|&&(.., to)| to == NodeId(1)).count(), 1);
}

#[test]
fn a_rebuild_goes_to_another_node_when_its_own_runs_out_of_room() {
    let mut world = with_room_on_n1(1 << 30);
    world.join('a', SPARE);
    world.lose(&[5]);
    world.pass(AGES_S);
    assert!(world.rebuilds().iter().any(|&(.., to)| to == NodeId(6)));
    world.room.insert(NodeId(6), 0);
    world.pass(AGES_S);
    assert_eq!(world.cells_of(NodeId(6)).count(), 0);
}

#[test]
fn a_node_that_joins_without_room_gets_its_share_only_once_it_has_some() {
    let mut world = with_room_on_n1(1 << 30);
    world.join('a', 4);
    for (room_bytes, has_cells) in [(CELL_BYTES / 2, false), (1 << 30, true)] {
        world.room.insert(NodeId(6), room_bytes);
        world.reshape();
        assert_eq!(world.cells_of(NodeId(6)).count() > 0, has_cells);
    }
}

/// So many nodes that lead one cell each, with this much room on each disk.
fn with_one_cell_each(nodes: u16, room_bytes: u64) -> World {
    let mut world = World::registered("", Policy { nodes: nodes.into(), ..Policy::default() });
    (0..nodes).for_each(|_| world.join('a', 1));
    world.room = (1..=nodes).map(|id| (NodeId(id), room_bytes)).collect();
    world.reshape();
    world
}

#[test]
fn no_cell_retires_until_the_others_have_room_for_its_data_and_the_map_says_so() {
    let causes: [fn(&mut World); 2] =
        [|world| world.drain([4]).unwrap(), |world| world.map.nodes[3].profile.share = SPARE];
    for cause in causes {
        let mut world = with_one_cell_each(4, CELL_BYTES / 2);
        let homes = world.homes.clone();
        cause(&mut world);
        world.reshape();
        assert_eq!(world.homes, homes);
        assert!(world.map.waits[0].starts_with("Retiring a cell waits for room on n1, n2, n3"));
        world.room.values_mut().for_each(|room| *room = 10 * CELL_BYTES);
        world.reshape();
        assert_eq!((world.map.cells.len(), world.map.waits.len()), (3, 0));
    }
}

#[test]
fn a_spare_with_room_lets_a_drain_end_though_the_cell_cannot_retire() {
    let mut world = with_one_cell_each(4, 0);
    world.join('a', SPARE);
    world.drain([4]).unwrap();
    world.reshape();
    assert_eq!((world.map.departed.len(), world.map.cells.len()), (1, 4));
}

#[test]
fn a_rebuild_that_has_no_room_is_named_in_the_map() {
    let mut world = with_one_cell_each(4, CELL_BYTES);
    world.lose(&[4]);
    world.heal();
    assert!(world.map.waits[0].starts_with("Rebuilding a replica waits for room on n1, n2, n3."));
}

#[test]
fn new_nodes_relieve_disks_that_have_no_room_for_a_new_cell() {
    for added in [1, 2] {
        let mut world = with_one_cell_each(3, CELL_BYTES / 2);
        (0..added).for_each(|_| world.join('a', 1));
        world.reshape();
        assert!(world.cells_of(NodeId(4)).count() > 0);
        assert!(world.map.waits[0].starts_with("Making cells for new nodes waits for room on n1, n2, n3."));
        for (id, room) in &mut world.room {
            *room += CELL_BYTES * world.map.cells.values().filter(|it| !it.seats.contains(id)).count() as u64;
        }
        world.reshape();
        assert!(world.map.cells.len() > 3);
    }
}

const LACKS_ROOM: fn(NodeId, &mut Report) = |id, it| it.lacks_room.extend((id.0 == 2).then_some(CellId(0)));
const IS_STALLED: fn(NodeId, &mut Report) = |id, it| it.stalled.extend((id.0 == 2).then_some(CellId(0)));

#[test]
fn a_voter_that_gets_nowhere_is_replaced_at_once_if_it_lacks_room_and_otherwise_like_a_node_that_is_away() {
    for (ailment, patience_s) in [(LACKS_ROOM, 0), (IS_STALLED, 60)] {
        let mut world = with_one_cell_each(4, GIB);
        world.ailment = ailment;
        assert_eq!((world.pass(patience_s), world.pass(1)), (0, 1));
        assert_eq!(world.rebuilds(), [(CellId(0), NodeId(1), NodeId(4))]);
    }
}

#[test]
fn a_node_whose_replica_has_stalled_is_not_soon_given_its_share_back() {
    let mut world = with_one_cell_each(4, GIB);
    world.ailment = IS_STALLED;
    world.heal();
    assert_eq!(world.cells_of(NodeId(2)).count(), 2);
    world.ailment = |_, _| {};
    world.pass(600);
    assert_eq!(world.cells_of(NodeId(2)).count(), 3);
}

#[test]
fn the_map_says_why_a_replica_that_gets_nowhere_cannot_be_replaced() {
    let cases =
        [(3, GIB, &[][..], "every node has one"), (4, GIB, &[3], "no majority"), (4, 1, &[], "room on n4")];
    for (nodes, room_bytes, dead, why) in cases {
        let mut world = with_one_cell_each(nodes, room_bytes);
        world.ailment = LACKS_ROOM;
        world.lose(dead);
        world.pass(5);
        assert!(world.rebuilds().is_empty() && world.map.waits[0].contains(why), "{:?}", world.map.waits);
    }
}

#[test]
fn a_node_that_stays_full_gives_up_one_replica_at_a_time() {
    let mut world = with_one_cell_each(6, GIB);
    world.room.insert(NodeId(2), 0);
    assert_eq!((world.pass(60), world.pass(1)), (0, 1));
    world.pass(1);
    world.reshape();
    assert_eq!(world.cells_of(NodeId(2)).count(), 2);
}

/// Nodes from the fifth on say that they have room, and yet turn every replica down. Says how many seats they were given.
fn refuse(world: &mut World, seconds: u64) -> usize {
    let refused = |world: &World| -> BTreeSet<(CellId, NodeId)> {
        let seats = world.map.cells.iter().flat_map(|(&cell, it)| it.seats.iter().map(move |&id| (cell, id)));
        seats.filter(|(_, id)| id.0 >= 5).collect()
    };
    world.ailment = |id, it| it.lacks_room.extend((0..4).map(CellId).filter(|_| id.0 >= 5));
    let pass = |_| {
        let before = refused(world);
        world.pass(1);
        refused(world).difference(&before).count()
    };
    (0..seconds).map(pass).sum()
}

#[test]
fn a_node_that_turns_down_its_share_is_asked_ever_more_seldom_until_it_has_more_room() {
    let mut world = with_one_cell_each(4, GIB);
    // The fifth node takes the fourth's share, so no cell is born.
    world.map.nodes[3].profile.share = SPARE;
    world.join('a', 1);
    world.room.insert(NodeId(5), GIB);
    assert_eq!(refuse(&mut world, 600), 1);
    assert!(
        world.map.waits[0].starts_with("Moving a replica waits for room on n5."),
        "{:?}",
        world.map.waits
    );
    assert_eq!(refuse(&mut world, 4 * 3600), 4);
    world.ailment = |_, _| {};
    world.room.insert(NodeId(5), 2 * GIB);
    world.reshape();
    assert_eq!(world.cells_of(NodeId(5)).count(), 3);
}

#[test]
fn a_rebuild_does_not_go_to_and_fro_between_nodes_that_turn_it_down() {
    let mut world = with_one_cell_each(4, GIB);
    world.room.values_mut().for_each(|room| *room = 1);
    for id in [5, 6] {
        world.join('a', SPARE);
        world.room.insert(NodeId(id), GIB);
    }
    world.lose(&[4]);
    assert!((1..=6).contains(&refuse(&mut world, 600)));
    assert!(world.map.waits[0].starts_with("Rebuilding a replica waits for room"), "{:?}", world.map.waits);
}

#[test]
fn a_node_that_a_replica_has_filled_is_not_given_one_for_the_room_that_its_going_frees() {
    let mut world = with_one_cell_each(6, GIB);
    world.room.insert(NodeId(2), 0);
    world.pass(62);
    world.reshape();
    for (room_bytes, held) in [(2 * CELL_BYTES, 2), (GIB, 3)] {
        world.room.insert(NodeId(2), room_bytes);
        world.reshape();
        assert_eq!(world.cells_of(NodeId(2)).count(), held);
    }
}

const GIB: u64 = 1 << 30;

#[test]
fn a_world_whose_data_is_all_in_one_cell_is_evened_out_and_no_byte_moves_twice() {
    // The first of 150 cells has only 110 slots to give.
    for (nodes, most) in [(4, 1.25), (12, 1.25), (150, 1.5)] {
        let mut world = with_one_cell_each(nodes, 1000 * GIB);
        world.insert(100 * GIB);
        world.reshape();
        assert!(world.unevenness() < most, "{nodes} nodes: {}", world.unevenness());
        assert!(world.moved_bytes < 100 * GIB, "{nodes} nodes: {}", world.moved_bytes / GIB);
        world.assert_even();
    }
}

#[test]
fn the_disks_stay_even_while_one_cell_gets_all_new_data_and_that_cell_keeps_its_share_of_slots() {
    let mut world = with_one_cell_each(12, 1000 * GIB);
    for gib in 1..=100 {
        world.insert(GIB);
        world.reshape();
        assert!(world.unevenness() < 1.25, "{gib} GiB: {}", world.unevenness());
        world.assert_even();
    }
    assert!(world.moved_bytes < 200 * GIB, "{}", world.moved_bytes / GIB);
    assert!(world.homes.runs().count() < 1000, "{}", world.homes.runs().count());
}

#[test]
fn one_slot_that_is_larger_than_any_cell_should_be_comes_to_rest() {
    for slot in [0, 700, 1365] {
        let mut world = with_one_cell_each(12, 1000 * GIB);
        world.bytes = vec![1 << 16; SLOTS as usize];
        world.bytes[slot] = 10 * GIB;
        world.reshape();
        let mut late_changes = 0;
        for hour in 0..6 {
            late_changes += u64::from(hour > 2) * world.pass(700);
            world.pass(700);
            world.reshape();
        }
        assert_eq!(late_changes, 0);
        // Only whole runs are measured, so it is found by cutting them.
        assert!(world.moved_bytes < 100 * GIB, "{}", world.moved_bytes / GIB);
    }
}

#[test]
fn no_data_is_evened_out_where_every_node_has_all_of_it_or_onto_disks_without_room() {
    for (nodes, room_bytes, waits) in [(3, 1000 * GIB, 0), (12, GIB, 1)] {
        let mut world = with_one_cell_each(nodes, room_bytes);
        world.insert(100 * GIB);
        world.reshape();
        assert_eq!((world.moved_bytes, world.map.waits.len()), (0, waits));
    }
}

#[test]
fn replacements_keep_the_zones_apart() {
    let mut world = World::opened("aaabbbccc", 3);
    world.lose(&[1, 2]);
    world.heal();
    assert!(world.cells().flatten().all(|id| world.live.contains(id)));
    assert_eq!(world.most_in_one_zone(), 1);
}

#[test]
fn a_node_that_comes_back_in_time_starts_with_a_clean_record() {
    let mut world = World::opened("aaaa", 3);
    for _ in 0..3 {
        world.lose(&[1]);
        assert_eq!(world.pass(50), 0);
        world.live.insert(NodeId(1));
        assert_eq!(world.pass(1), 0);
    }
}

#[test]
fn a_node_takes_and_sends_only_a_few_replicas_at_once_and_a_cell_gets_only_one() {
    for (zones, replicas, lost) in [("aaaaaaa", 5, &[1, 2][..]), ("aaaa", 3, &[1]), ("abcabc", 3, &[1, 4])] {
        let mut world = World::opened(zones, replicas);
        world.lose(lost);
        while world.pass(AGES_S) > 0 {
            let rebuilds = world.rebuilds();
            assert_eq!(BTreeSet::from_iter(rebuilds.iter().map(|it| it.0)).len(), rebuilds.len());
            for id in &world.live {
                assert!(rebuilds.iter().filter(|(_, sender, _)| sender == id).count() <= 4);
                assert!(rebuilds.iter().filter(|(.., newcomer)| newcomer == id).count() <= 4);
            }
            world.catch_up();
        }
        assert!(world.cells().flatten().all(|id| world.live.contains(id)));
    }
}

#[test]
fn a_lost_zone_takes_no_more_rounds_to_rebuild_in_a_large_cluster_than_in_a_small_one() {
    for (nodes, spares) in [(12, 0), (99, 0), (99, 1), (399, 0)] {
        let mut world = World::opened(&"abc".repeat(nodes / 3), 3);
        (0..spares).for_each(|_| world.join('b', SPARE));
        world.lose(&Vec::from_iter((1..=nodes as u16).step_by(3)));
        world.pass(60);
        let mut rounds = 0;
        while world.cells().flatten().any(|id| !world.live.contains(id)) {
            assert!(world.pass(5) > 0);
            world.catch_up();
            rounds += 1;
        }
        assert!(rounds <= 3, "{nodes} nodes took {rounds} rounds");
    }
}

#[test]
fn the_cells_with_the_fewest_replicas_left_are_rebuilt_first() {
    let mut world = World::opened("aaaaaaa", 5);
    world.join('a', SPARE);
    world.join('a', SPARE);
    world.lose(&[4, 5]);
    world.pass(AGES_S);
    let left = |cell| world.voters[cell].iter().filter(|id| world.live.contains(id)).count();
    assert!(world.voters.keys().any(|cell| left(cell) == 4));
    assert_eq!(Vec::from_iter(world.rebuilds().iter().map(|(cell, ..)| left(cell))), [3; 8]);
}

#[test]
fn a_busy_spare_is_waited_for_while_there_is_one_for_each_lost_node() {
    let mut world = World::opened("aaaaaa", 3);
    world.join('a', SPARE);
    world.lose(&[1]);
    world.heal();
    assert_eq!(world.cells_of(NodeId(7)).count(), 12);
}

#[test]
fn a_newcomer_that_is_lost_before_it_votes_is_replaced_in_turn() {
    let mut world = World::opened("aaa", 3);
    world.join('a', SPARE);
    world.lose(&[1]);
    assert!(world.pass(AGES_S) > 0);
    world.join('a', SPARE);
    world.lose(&[4]);
    world.heal();
    assert!(world.cells().flatten().all(|id| world.live.contains(id)));
}

#[test]
fn a_cell_without_a_majority_is_left_for_its_replicas_to_return() {
    let mut world = World::opened("aaaaaaa", 3);
    let stricken = world.map.cells[&CellId(0)].seats.clone();
    world.lose(&[stricken[0].0, stricken[1].0]);
    world.heal();
    assert_eq!(world.map.cells[&CellId(0)].seats, stricken);
}

#[test]
fn nothing_moves_while_most_nodes_seem_gone() {
    let mut world = World::opened("aaaaaaaaa", 3);
    world.lose(&[1, 3, 5, 7, 9]);
    assert_eq!(world.pass(AGES_S), 0);
    world.live.insert(NodeId(9));
    assert_eq!(world.pass(59), 0);
}

#[test]
fn time_that_the_planner_did_not_see_counts_against_nobody() {
    let mut world = World::opened("aaaa", 3);
    world.lose(&[1]);
    world.pass(1);
    world.now = world.now + Duration::from_secs(AGES_S);
    assert_eq!(world.pass(59), 0);
}

#[test]
fn a_node_that_joins_takes_its_share_of_cells_slots_and_replicas() {
    let mut world = World::opened("aaa", 3);
    for nodes in 4..=9 {
        world.join('a', 4);
        world.reshape();
        assert_eq!(world.burdens(), vec![(4, 12); nodes]);
        world.assert_even();
    }
}

#[test]
fn a_world_grows_from_three_nodes_to_four_hundred_and_shrinks_back() {
    let mut world = World::opened("abc", 3);
    "abc".chars().cycle().take(399).for_each(|zone| world.join(zone, 2));
    world.reshape();
    assert!(world.burdens()[3..].iter().all(|&(led, held)| led == 2 && (5..=7).contains(&held)));
    assert_eq!(world.most_in_one_zone(), 1);
    world.assert_even();
    world.drain(4..=402).unwrap();
    world.reshape();
    assert_eq!(world.burdens(), [(4, 12); 3]);
    world.assert_even();
}

#[test]
fn one_node_that_joins_a_hundred_gets_slots_though_no_cell_has_two_to_spare() {
    let mut world = World::opened(&"a".repeat(100), 3);
    world.join('a', 4);
    world.reshape();
    world.assert_even();
}

#[test]
fn a_join_takes_a_few_changes_of_the_map_in_a_world_of_any_size() {
    for nodes in [3, 24, 99, 399] {
        let mut world = World::opened(&"abc".repeat(nodes / 3), 3);
        for zone in "abca".chars() {
            world.join(zone, 4);
            let mut rounds = 0;
            for _ in 0..60 {
                world.pass(1);
                rounds += usize::from(!world.map.moves.is_empty());
                world.catch_up();
            }
            assert!(rounds <= 3, "{nodes} nodes took {rounds} rounds of moves");
            world.assert_even();
        }
    }
}

#[test]
fn a_lost_zone_has_all_its_leads_back_within_a_minute_in_a_world_of_any_size() {
    for (nodes, share) in [(12, 4), (99, 4), (99, 1), (399, 1)] {
        let mut world = World::registered("", Policy { nodes, ..Policy::default() });
        "abc".chars().cycle().take(nodes).for_each(|zone| world.join(zone, share));
        world.reshape();
        let zone = Vec::from_iter((1..=nodes as u16).step_by(3));
        world.lose(&zone);
        world.pass(60);
        world.reshape();
        assert_eq!(world.cells_of(NodeId(1)).count(), 0);
        world.live.extend(zone.into_iter().map(NodeId));
        for _ in 0..60 {
            let before = Vec::from_iter(world.cells().map(|seats| seats[0]));
            world.pass(1);
            world.catch_up();
            let moved = world.cells().zip(before).filter(|(seats, before)| seats[0] != *before);
            let (to, from): (Vec<_>, BTreeSet<_>) = moved.map(|(seats, before)| (seats[0], before)).unzip();
            assert_eq!(
                [BTreeSet::from_iter(&to).len(), from.len()],
                [to.len(); 2],
                "a node moves two at once"
            );
        }
        let uneven = world.burdens().iter().filter(|(led, _)| *led != usize::from(share)).count();
        assert_eq!(uneven, 0, "of {nodes} nodes with {share} cells each");
    }
}

#[test]
fn a_rolling_restart_stops_a_zone_at_a_time_but_never_two_replicas_of_a_cell() {
    let turns = |world: &World| {
        let (mut waiting, mut turns) = (Vec::from_iter(&world.map.nodes), 0);
        while !waiting.is_empty() {
            let turn = world.map.next_turn(waiting.clone());
            assert!(world.cells().all(|seats| turn.iter().filter(|it| seats.contains(&it.id)).count() <= 1));
            waiting.retain(|member| !turn.contains(member));
            turns += 1;
        }
        turns
    };
    let mut world = World::opened(&"abc".repeat(10), 3);
    assert_eq!(turns(&world), 3);
    assert!(turns(&World::opened(&"ab".repeat(15), 3)) > 2);
    world.map.nodes.iter_mut().for_each(|member| member.profile.zone.clear());
    assert_eq!(turns(&world), 30);
}

#[test]
fn a_world_bears_no_more_cells_than_its_map_can_remember_and_its_nodes_can_still_come_and_go() {
    let mut world = World::opened("abc", 3);
    world.map.births = 59_998;
    "abc".chars().for_each(|zone| world.join(zone, 4));
    world.reshape();
    assert_eq!((world.map.births, world.map.cells.len()), (60_000, 14));

    world.drain([1]).unwrap();
    world.reshape();
    assert_eq!((world.map.births, world.map.cells.len(), world.map.nodes.len()), (60_000, 14, 5));
    world.drain([2, 3]).unwrap();
    world.reshape();
    assert_eq!((world.map.births, world.map.cells.len(), world.map.nodes.len()), (60_000, 12, 3));
}

#[test]
fn drains_end_and_dead_nodes_are_replaced_whenever_the_last_birth_comes() {
    for births_left in 0..8 {
        for steps_between in [0, 2, 5, 50] {
            let mut world = World::opened("abc", 3);
            world.map.births = 60_000 - births_left;
            for (old, zone) in (1..=6).zip("abcabc".chars()) {
                world.join(zone, if old < 4 { 1 } else { 6 });
                for _ in 0..steps_between {
                    world.pass(1);
                    world.catch_up();
                }
                world.drain([old]).unwrap();
                world.reshape();
                assert!(
                    world.map.member(NodeId(old)).is_none(),
                    "{births_left}, {steps_between}: n{old} stays"
                );
            }
            world.lose(&[7]);
            world.join('a', 4);
            world.heal();
            world.reshape();
            assert!(world.cells().all(|seats| seats.len() == 3 && !seats.contains(&NodeId(7))));
            assert_eq!((world.map.births, world.map.cells.len()), (60_000, world.map.wanted_cells()));
            assert!(world.map.cells.values().all(|wish| wish.stage == Stage::Open));
        }
    }
}

#[test]
fn larger_machines_get_more() {
    let mut world = World::opened("aaaaaa", 3);
    [8, 8, 1].into_iter().for_each(|share| world.join('a', share));
    world.reshape();
    // Only a swap could move the last replica: the node that is short of one is in all the smallest's cells.
    assert_eq!(world.burdens(), [[(4, 12); 6].as_slice(), &[(8, 24), (8, 23), (1, 4)]].concat());
}

#[test]
fn a_founder_can_be_drained_and_so_can_a_node_that_is_dead() {
    let mut world = World::opened("aaaaa", 3);
    world.lose(&[2]);
    world.drain([1, 2]).unwrap();
    world.heal();
    world.reshape();
    assert_eq!(world.burdens(), [(4, 12); 3]);
    world.assert_even();
}

#[test]
fn draining_below_the_number_of_replicas_is_refused() {
    let mut world = World::opened("aaaaa", 3);
    world.drain([5]).unwrap();
    world.lose(&[4]);
    let before = world.map.clone();
    assert_eq!(world.drain([1]), Err(DrainError::TooFew { left: 2, replicas: 3 }));
    assert_eq!(world.drain([9]), Err(DrainError::NoSuchNode("n9".into())));
    assert_eq!(world.map, before);
}

#[test]
fn a_node_that_returns_after_it_was_replaced_gets_its_share_back() {
    let mut world = World::opened("aaaa", 3);
    world.lose(&[1]);
    world.heal();
    world.live.insert(NodeId(1));
    world.reshape();
    assert_eq!(world.burdens(), [(4, 12); 4]);
}

#[test]
fn cells_are_spread_over_the_zones_again_when_a_lost_zone_is_back() {
    for zones in ["abcabc", "abcabcabc", "aabbc"] {
        let mut world = World::opened(zones, 3);
        let lost = Vec::from_iter((1..).zip(zones.chars()).filter(|it| it.1 == 'c').map(|it| it.0));
        world.lose(&lost);
        world.heal();
        assert_eq!(world.most_in_one_zone(), 2);
        world.live.extend(lost.into_iter().map(NodeId));
        world.reshape();
        assert_eq!(world.most_in_one_zone(), 1, "{zones}");
    }
}

#[test]
fn no_cell_is_born_while_a_node_has_data_of_one_that_the_map_has_forgotten() {
    let mut world = World::opened("aaa", 3);
    let forgotten = CellId(world.map.births);
    world.voters.insert(forgotten, vec![NodeId(1)]);
    world.join('a', 4);
    world.pass(AGES_S);
    assert_eq!(world.map.births, forgotten.0);
}

/// Whether one pass releases a draining node that has no seat in the map, if the nodes' reports are edited so.
fn is_released(edit: impl FnOnce(&mut Health)) -> bool {
    let mut world = World::opened("aaa", 3);
    world.join('a', SPARE);
    world.reshape();
    world.drain([4]).unwrap();
    let mut health = world.health();
    edit(&mut health);
    let next = world.planner.plan(world.now, &world.map, &health);
    next.is_some_and(|next| next.member(NodeId(4)).is_none())
}

#[test]
fn no_node_is_released_on_a_map_that_a_cell_knows_to_be_old_or_has_not_confirmed() {
    fn first(health: &mut Health) -> &mut Vec<LedCell> {
        &mut health.get_mut(&NodeId(1)).unwrap().led
    }
    assert!(is_released(|_| {}));
    assert!(!is_released(|health| first(health)[0].roll.as_mut().unwrap().edition += 1));
    assert!(!is_released(|health| drop(first(health).pop())));
}

#[test]
fn no_node_is_released_while_one_has_data_of_a_cell_that_the_map_has_forgotten() {
    assert!(!is_released(|health| health.get_mut(&NodeId(4)).unwrap().voting.push(CellId(99))));
}

#[test]
fn nothing_is_reshaped_while_a_node_with_a_seat_is_away() {
    let mut world = World::opened("aaaa", 3);
    world.lose(&[1]);
    world.join('a', 4);
    assert_eq!(world.pass(59), 0);
}

#[test]
fn the_last_open_cell_is_not_retired_until_another_has_opened() {
    let mut world = World::registered("", Policy { nodes: 1, replicas: 1, ..Policy::default() });
    world.join('a', 1);
    world.reshape();
    world.join('a', 1);
    while world.map.cells.len() < 2 {
        world.pass(1);
    }
    world.catch_up();
    world.drain([1]).unwrap();
    world.pass(AGES_S);
    assert_eq!(world.map.layout().open_cells().count(), 1);
    world.reshape();
    assert_eq!(world.burdens(), [(1, 1)]);
}

#[test]
fn a_move_that_was_made_and_undone_is_dropped_from_a_map_that_has_gone_back_in_time() {
    let mut world = World::opened("aaa", 3);
    world.map.moves.push(Move { slots: 0..9, from: CellId(0), to: CellId(1) });
    world.homes.learn(Run { slots: 0..9, holder: CellId(0), version: 2 });
    world.pass(1);
    assert_eq!((world.map.moves, world.map.homes), (Vec::new(), world.homes));
}

#[test]
fn a_muster_is_granted_only_for_the_present_edition_of_the_roll_and_only_once() {
    let (mut world, cell) = (World::opened("aaa", 3), CellId(0));
    let mut ask = |nonce, edition| {
        let mut health = world.health();
        health.values_mut().next().unwrap().petitions.push((cell, unzoned_wire::Petition { nonce, edition }));
        world.map = world.planner.plan(world.now, &world.map, &health).unwrap_or(world.map.clone());
        let wish = &world.map.cells[&cell];
        (wish.granted, wish.roll.edition)
    };
    let (_, edition) = ask(1, u64::MAX);
    assert_eq!(ask(2, edition), (Some(2), edition + 1));
    assert_eq!(ask(3, edition), (Some(2), edition + 1));
}

#[test]
fn a_new_era_makes_no_holder_of_an_unfilled_vote_unless_a_later_muster_may_have_filled_it() {
    for (said_in, holders) in [(7, &[1, 2][..]), (6, &[1, 2, 3])] {
        let (mut world, cell) = (World::opened("aaa", 3), CellId(0));
        let wish = world.map.cells.get_mut(&cell).unwrap();
        (wish.roll.edition, wish.mustered) = (7, 7);
        let mut health = world.health();
        let led = health.values_mut().flat_map(|it| &mut it.led).find(|it| it.cell == cell).unwrap();
        (led.term, led.roll.as_mut().unwrap().edition) = (u64::from(u32::MAX), said_in);
        led.unfilled.push((NodeId(3), said_in));
        let next = world.planner.plan(world.now, &world.map, &health).unwrap();
        assert_eq!(Vec::from_iter(next.cells[&cell].holders.iter().map(|it| it.0)), holders);
    }
}

#[test]
fn a_node_that_is_away_leaves_the_rolls_in_two_writes_and_returns_in_one() {
    let mut world = World::opened("abc", 3);
    let rolls =
        |world: &World| BTreeSet::from_iter(world.map.cells.values().map(|wish| wish.roll.nodes.len()));
    let version = world.map.version;
    world.lose(&[3]);
    world.pass(30);
    assert_eq!((rolls(&world), world.map.version - version), ([2].into(), 2));
    world.live.insert(NodeId(3));
    world.pass(30);
    assert_eq!((rolls(&world), world.map.version - version), ([3].into(), 3));
}

#[test]
fn a_new_planner_does_not_wait_again_for_a_node_that_the_last_had_given_up() {
    let mut world = World::opened("abc", 3);
    world.lose(&[3]);
    world.pass(AGES_S);
    world.planner = Planner::new(Policy::default());
    world.join('c', SPARE);
    world.pass(2);
    assert!(!world.rebuilds().is_empty());
}

/// A muster may have given them votes since, and a voter that its map names as a holder does not say so again.
#[test]
fn the_first_report_of_a_new_era_drops_no_holder_if_it_is_from_before_a_muster() {
    let holders = |editions_ago: u64| {
        let mut world = World::opened("abc", 3);
        let wish = world.map.cells.get_mut(&CellId(0)).unwrap();
        wish.roll.edition += 1;
        (wish.mustered, wish.holders) = (wish.roll.edition, wish.roll.nodes.clone());
        let roll = Some(Roll { edition: wish.mustered - editions_ago, ..wish.roll.clone() });
        // The high bits of a term are its era.
        let (term, voters) = (1 << 40, vec![NodeId(1)]);
        let mut health = world.health();
        health.get_mut(&NodeId(1)).unwrap().led.push(LedCell {
            cell: CellId(0),
            term,
            voters,
            unfilled: Vec::new(),
            roll,
            estate: None,
        });
        world.planner.plan(world.now, &world.map, &health).unwrap().cells[&CellId(0)].holders.len()
    };
    assert_eq!((holders(0), holders(1)), (1, 3));
}

/// The holders are sifted only once, and a report with no roll does not say whether it is from before a muster.
#[test]
fn a_new_era_drops_the_old_holders_though_its_leader_reports_before_it_knows_its_roll() {
    let (mut world, cell) = (World::opened("abc", 3), CellId(0));
    let wish = world.map.cells.get_mut(&cell).unwrap();
    wish.holders = wish.roll.nodes.clone();
    for roll in [None, Some(wish.roll.clone())] {
        let mut health = world.health();
        let led = health.values_mut().flat_map(|it| &mut it.led).find(|it| it.cell == cell).unwrap();
        (led.term, led.voters, led.roll) = (1 << 40, vec![NodeId(1), NodeId(2)], roll);
        world.map = world.planner.plan(world.now, &world.map, &health).unwrap_or(world.map.clone());
    }
    assert_eq!(world.map.cells[&cell].holders, [NodeId(1), NodeId(2)].into());
}

#[test]
fn a_world_that_began_on_one_node_grows_a_seat_at_a_time_to_the_replicas_that_were_asked_for() {
    let mut world = World::registered("", Policy { nodes: 1, replicas: 5, ..Policy::default() });
    world.join('a', 1);
    world.reshape();
    assert_eq!((world.map.replicas, world.map.wanted_replicas()), (1, 5));
    "bcde".chars().for_each(|zone| world.join(zone, 1));
    while world.pass(AGES_S) > 0 {
        for (cell, voters) in &world.voters {
            let seats = world.map.layout().replicas(*cell).len();
            assert!(seats <= voters.len() + 1, "cell {cell} has {seats} seats and the voters {voters:?}");
        }
        world.catch_up();
    }
    assert_eq!(world.burdens(), [(1, 5); 5]);
}

#[test]
fn a_world_grows_only_as_far_as_its_nodes_allow_and_spares_do_not_count() {
    let mut world = World::opened("a", 3);
    world.join('b', 4);
    world.join('c', SPARE);
    world.reshape();
    assert_eq!((world.burdens(), world.map.wanted_replicas()), (vec![(4, 8), (4, 8), (0, 0)], 3));
}

#[test]
fn a_cell_that_grows_takes_its_replicas_from_other_zones() {
    let mut world = World::opened("a", 3);
    "aabbcc".chars().for_each(|zone| world.join(zone, 4));
    while world.cells().any(|seats| seats.len() < 3) {
        world.pass(1);
        world.catch_up();
        assert_eq!(world.most_in_one_zone(), 1);
    }
}

#[test]
fn a_map_of_format_6_that_has_one_replica_on_three_nodes_grows() {
    let mut world = World::opened("aaa", 1);
    let mut stored = serde_json::to_value(&world.map).unwrap();
    stored.as_object_mut().unwrap().remove("asked_replicas").unwrap();
    (world.map, world.planner) = (serde_json::from_value(stored).unwrap(), Planner::new(Policy::default()));
    world.reshape();
    assert_eq!(world.burdens(), [(4, 12); 3]);
}

#[test]
fn the_lowest_number_of_replicas_that_a_node_names_counts_and_a_world_never_shrinks() {
    let mut world = World::opened("abcd", 3);
    let mut ask = |numbers: [Option<usize>; 4]| {
        world.map.nodes.iter_mut().zip(numbers).for_each(|(it, number)| it.profile.replicas = number);
        world.reshape();
        assert!(world.cells().all(|seats| seats.len() == world.map.replicas));
        world.map.wanted_replicas()
    };
    assert_eq!(ask([Some(4), Some(4), Some(3), None]), 3);
    assert_eq!(ask([Some(4), Some(4), Some(4), None]), 4);
    assert_eq!(ask([Some(1); 4]), 4);
}

/// A world of four, after its third node has made these reports, one a second.
fn after_reports_of_n3(reports: impl IntoIterator<Item = Option<Report>>) -> ClusterMap {
    let mut world = World::opened("abcd", 3);
    for report in reports {
        world.now = world.now + Duration::from_secs(1);
        world.lose(&[3]);
        let mut health = world.health();
        health.extend(report.map(|it| (NodeId(3), it)));
        world.map = world.planner.plan(world.now, &world.map, &health).unwrap_or(world.map);
        world.catch_up();
    }
    world.map
}

fn starting() -> Option<Report> {
    Some(Report { is_starting: true, ..Report::default() })
}

fn running(lineage: u64) -> Option<Report> {
    Some(Report { lineage: Some(lineage), ..Report::default() })
}

#[test]
fn a_node_that_never_gets_past_its_start_leaves_the_rolls() {
    let map = after_reports_of_n3(vec![starting(); 10]);
    assert!(map.cells.values().all(|wish| !wish.roll.nodes.contains(&NodeId(3))));
}

#[test]
fn a_node_whose_disk_fails_at_or_soon_after_every_start_is_replaced() {
    let lives: [fn(u64) -> _; 3] = [
        |_| [starting(), starting(), starting()],
        |_| [None, starting(), None],
        |life| [starting(), running(life), running(life)],
    ];
    for life in lives {
        let map = after_reports_of_n3((0..30).flat_map(life));
        assert!(map.cells.values().all(|wish| !wish.seats.contains(&NodeId(3))));
    }
}

/// Its report stays until its lease ends, and a quick start may fall between two plans.
#[test]
fn a_node_that_lives_for_seven_seconds_at_a_time_is_replaced_however_soon_it_is_started_again() {
    for (reported_s, missing_s) in [(12, 1), (7, 0)] {
        let life = |life| [vec![running(life); reported_s], vec![None; missing_s]].concat();
        let map = after_reports_of_n3((0..20).flat_map(life));
        assert!(map.cells.values().all(|wish| !wish.seats.contains(&NodeId(3))), "{reported_s} s");
    }
}

#[test]
fn a_node_that_is_killed_soon_after_every_start_is_replaced_though_its_disk_is_sound() {
    for (reported_s, missing_s) in [(6, 7), (12, 1), (7, 0)] {
        let life = |life| {
            let report = running(7).map(|it| Report { process: Some(life), ..it });
            [vec![report; reported_s], vec![None; missing_s]].concat()
        };
        let map = after_reports_of_n3((0..20).flat_map(life));
        assert!(map.cells.values().all(|wish| !wish.seats.contains(&NodeId(3))), "{reported_s} s");
    }
}

/// It says that it is starting whenever it takes a new lease.
#[test]
fn a_node_that_keeps_losing_touch_with_etcd_for_a_moment_is_not_away() {
    let map = after_reports_of_n3((0..50).flat_map(|_| [running(7), starting()]));
    assert!(map.needs(NodeId(3)) && map.cells.values().all(|wish| wish.away.is_empty()));
}

//! Which map comes from which.
//!
//! Versions cannot say: an etcd that has gone back gives them out again, and cells' numbers and nodes' ids with them.
//! So every write to etcd leaves a random mark in the map, and so does every birth of cells.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use unzoned_cell::{CellId, Stage};

use crate::{ClusterMap, Member, Unknown};

/// So many of the latest writes are remembered, and so many of the latest births.
const KEPT: usize = 256;

/// What a map knows of the maps that it was made from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Ancestry {
    /// Each one's version and mark. The last is the map's own.
    writes: BTreeSet<(u64, u32)>,
    /// The first number that each write gave to a new cell, and that write's mark.
    births: BTreeSet<(u32, u32)>,
    /// The cells that were given up while they were being founded. In another history they may have lived.
    pub(crate) abandoned: BTreeSet<CellId>,
    #[serde(flatten)]
    unknown: Unknown,
}

/// How far a cell has come. It only rises, but for a cell that is abandoned in one history and lives in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Age {
    Unborn,
    Founding,
    Abandoned,
    Living(Stage),
    Retired,
}

impl ClusterMap {
    /// Marks a map that is about to be written. The cells from number `first_new` on are born by that write.
    pub(crate) fn mark(&mut self, first_new: u32, mark: u32) {
        let Ancestry { writes, births, .. } = &mut self.ancestry;
        writes.insert((self.version, mark));
        births.extend((first_new < self.births).then_some((first_new, mark)));
        keep_latest(writes);
        keep_latest(births);
    }

    /// Whether this map was made from `other`, or is it. Of a map that is older than all the writes that it remembers,
    /// it can only say that it lacks nothing.
    pub(crate) fn descends_from(&self, other: &ClusterMap) -> bool {
        let writes = &self.ancestry.writes;
        let has_it = match other.ancestry.writes.last() {
            Some(theirs) if writes.len() < KEPT || Some(theirs) >= writes.first() => writes.contains(theirs),
            _ => self.born_twice(other).is_none() && self.lacks_nothing_of(other),
        };
        has_it && self.version >= other.version
    }

    fn lacks_nothing_of(&self, other: &ClusterMap) -> bool {
        let has_roll = |cell| {
            let wishes = self.cells.get(&cell).zip(other.cells.get(&cell));
            wishes.is_none_or(|(ours, theirs)| {
                ours.roll.edition >= theirs.roll.edition && ours.era >= theirs.era
            })
        };
        self.opened >= other.opened
            && (0..other.births).map(CellId).all(|cell| self.age(cell) >= other.age(cell) && has_roll(cell))
    }

    /// What etcd should hold in place of `stored`, which is a map of the same cluster. Fails, in words for an operator,
    /// if the two have given one number to two cells, or to two nodes that hold replicas.
    pub(crate) fn reconcile(&self, stored: &ClusterMap) -> Result<ClusterMap, String> {
        if stored.descends_from(self) {
            return Ok(stored.clone());
        } else if let Some(cell) = self.born_twice(stored) {
            return Err(format!("each has a cell {cell} of its own"));
        }
        let is_further = self.descends_from(stored) || self.progress() >= stored.progress();
        let (mut map, other) = if is_further { (self.clone(), stored) } else { (stored.clone(), self) };
        if !map.descends_from(other) {
            map.take_nodes(other)?;
            map.take_cells(other);
            map.opened |= other.opened;
            map.terms.format = map.terms.format.max(other.terms.format);
            map.ancestry.writes.extend(&other.ancestry.writes);
        }
        Ok(map.put_back(Some(other)))
    }

    fn born_twice(&self, other: &ClusterMap) -> Option<CellId> {
        let theirs = BTreeMap::from_iter(other.ancestry.births.iter().copied());
        let mut ours = self.ancestry.births.iter();
        ours.find(|(first, mark)| theirs.get(first).is_some_and(|it| it != mark)).map(|it| CellId(it.0))
    }

    fn age(&self, cell: CellId) -> Age {
        match self.cells.get(&cell).map(|wish| wish.stage) {
            Some(Stage::Founding) => Age::Founding,
            Some(stage) => Age::Living(stage),
            None if cell.0 >= self.births => Age::Unborn,
            None if self.ancestry.abandoned.contains(&cell) => Age::Abandoned,
            None => Age::Retired,
        }
    }

    /// Of two histories, the one with more of this is taken, and what it lacks is added from the other.
    fn progress(&self) -> impl Ord {
        (self.births, Vec::from_iter((0..self.births).map(|cell| self.age(CellId(cell)))), self.version)
    }

    /// Of two nodes that were given one id, the one that holds no replica must register again.
    fn take_nodes(&mut self, other: &ClusterMap) -> Result<(), String> {
        for theirs in &other.nodes {
            let name = &theirs.profile.name;
            let is_rival = |ours: &Member| (ours.id == theirs.id) != (ours.profile.name == *name);
            if self.departed.contains(name) || self.nodes.iter().any(is_rival) && !other.needs(theirs.id) {
                continue;
            } else if self.nodes.iter().any(|ours| is_rival(ours) && self.needs(ours.id)) {
                return Err(format!(
                    "they differ on who has the id {}, which one gives to {name}",
                    theirs.id
                ));
            }
            self.nodes.retain(|ours| !is_rival(ours));
            if let Err(at) = self.nodes.binary_search_by_key(&theirs.id, |ours| ours.id) {
                self.nodes.insert(at, theirs.clone());
            }
        }
        Ok(())
    }

    /// Each cell is as far on as in either map, and whoever may hold its commits in either is on its roll.
    fn take_cells(&mut self, other: &ClusterMap) {
        for cell in (0..other.births).map(CellId) {
            let is_behind = self.age(cell) < other.age(cell);
            let (ours, theirs) = (self.cells.remove(&cell), other.cells.get(&cell).cloned());
            let (wish, older) = if is_behind { (theirs, ours) } else { (ours, theirs) };
            if is_behind {
                self.ancestry.abandoned.remove(&cell);
                self.ancestry.abandoned.extend(other.ancestry.abandoned.get(&cell));
            }
            let Some(mut wish) = wish else { continue };
            if let Some(older) = older {
                let known = older.seats.iter().chain(&older.leaving).chain(&older.roll.nodes).copied();
                wish.leaving
                    .extend(known.filter(|id| self.member(*id).is_some() && !wish.seats.contains(id)));
                wish.holders.extend(older.holders);
                wish.era = wish.era.max(older.era);
                wish.roll.edition = wish.roll.edition.max(older.roll.edition);
            }
            self.cells.insert(cell, wish);
        }
        let planned = self.homes.clone();
        other.homes.runs().for_each(|run| self.homes.learn(run));
        self.moves.retain(|order| {
            let stays = |cell| self.cells.get(cell).is_some_and(|wish| wish.stage < Stage::Closing);
            stays(&order.from) && stays(&order.to) && order.rest(&planned, &self.homes).is_some()
        });
    }
}

fn keep_latest<T: Ord>(set: &mut BTreeSet<T>) {
    while set.len() > KEPT {
        set.pop_first();
    }
}

#[cfg(test)]
mod tests {
    use unzoned_cell::{NodeId, Time, Wish};

    use super::*;
    use crate::{ClusterId, Health, Planner, Policy, Profile, Report};

    const NEW: CellId = CellId(3);

    /// The map after one write to etcd.
    fn write(map: &ClusterMap, change: impl FnOnce(&mut ClusterMap)) -> ClusterMap {
        let mut next = map.clone();
        change(&mut next);
        next.version += 1;
        next.mark(map.births, rand::random());
        next
    }

    fn join(map: &ClusterMap, name: &str) -> ClusterMap {
        write(map, |map| _ = map.register(Profile { name: name.into(), share: 1, ..Profile::default() }))
    }

    fn edit(map: &ClusterMap, times: usize) -> ClusterMap {
        (0..times).fold(map.clone(), |map, _| write(&map, |_| {}))
    }

    fn bear(map: &ClusterMap, seats: [u16; 3], stage: Stage) -> ClusterMap {
        write(map, |map| {
            map.cells.insert(CellId(map.births), Wish::new(seats.map(NodeId).into(), stage));
            map.births += 1;
        })
    }

    /// Three nodes and three cells.
    fn opened() -> ClusterMap {
        let map = ["n1", "n2", "n3"].iter().fold(ClusterMap::new(ClusterId(1)), |map, name| join(&map, name));
        let health = Health::from([1, 2, 3].map(|id| (NodeId(id), Report::default())));
        let founded = Planner::new(Policy::default()).plan(Time(0), &map, &health).unwrap();
        write(&map, |map| *map = ClusterMap { opened: true, ..founded })
    }

    /// It must not matter which of the two is in etcd, and both must then be content.
    fn reconciled(one: &ClusterMap, other: &ClusterMap, check: impl Fn(&ClusterMap)) {
        for (ours, stored) in [(one, other), (other, one)] {
            let map = edit(&ours.reconcile(stored).unwrap(), 1);
            assert!(map.descends_from(one) && map.descends_from(other));
            check(&map);
        }
    }

    #[test]
    fn a_map_that_descends_from_ours_is_taken_as_it_is_however_long_we_were_away() {
        let ours = opened();
        for writes in [0, 1, KEPT - 1, KEPT, 3 * KEPT] {
            let stored = edit(&bear(&ours, [1, 2, 3], Stage::Open), writes);
            assert_eq!(ours.reconcile(&stored), Ok(stored));
        }
    }

    #[test]
    fn an_old_map_that_was_edited_past_ours_loses_none_of_our_cells_or_nodes() {
        let saved = opened();
        let real = bear(&join(&saved, "n4"), [4, 1, 2], Stage::Open);
        for edits in [1, 25, 3 * KEPT] {
            reconciled(&real, &edit(&join(&saved, "n5"), edits), |map| {
                assert_eq!((map.births, &map.cells[&NEW].seats), (4, &real.cells[&NEW].seats));
                assert!(map.named("n4").is_some() && map.named("n5").is_some());
            });
        }
    }

    #[test]
    fn a_node_that_has_a_seat_in_either_history_is_on_the_roll() {
        let saved = join(&opened(), "n4");
        let moved = write(&saved, |map| {
            map.cells.insert(CellId(0), Wish::new([1, 2, 4].map(NodeId).into(), Stage::Open));
        });
        reconciled(&moved, &edit(&saved, 25), |map| assert_eq!(map.cells[&CellId(0)].roll.nodes.len(), 4));
    }

    #[test]
    fn a_cell_that_the_old_map_has_abandoned_is_not_taken_for_retired() {
        let saved = bear(&join(&opened(), "n4"), [4, 1, 2], Stage::Founding);
        let health = Health::from([1, 2, 3].map(|id| (NodeId(id), Report::default())));
        let mut planner = Planner::new(Policy { replace_after: Default::default(), ..Policy::default() });
        let abandoned = write(&saved, |map| *map = planner.plan(Time(0), &saved, &health).unwrap());
        assert!(abandoned.layout().is_gone(NEW));
        let living = write(&saved, |map| map.cells.get_mut(&NEW).unwrap().stage = Stage::Open);
        reconciled(&living, &edit(&abandoned, 25), |map| assert_eq!(map.age(NEW), Age::Living(Stage::Open)));

        let retired = write(&living, |map| drop(map.cells.remove(&NEW)));
        reconciled(&retired, &edit(&living, 25), |map| assert_eq!(map.age(NEW), Age::Retired));
    }

    #[test]
    fn two_cells_of_one_number_are_refused_even_if_they_look_alike() {
        let saved = opened();
        let [real, other] = [(); 2].map(|()| bear(&saved, [1, 2, 3], Stage::Open));
        let dropped = write(&other, |map| drop(map.cells.remove(&NEW)));
        for stored in [edit(&other, 3 * KEPT), other, dropped] {
            assert!(!stored.descends_from(&real));
            assert_eq!(real.reconcile(&stored), Err("each has a cell 3 of its own".into()));
        }
    }

    #[test]
    fn an_id_that_was_given_twice_stays_with_the_node_that_holds_replicas() {
        let saved = opened();
        let seat = |name| {
            write(&join(&saved, name), |map| map.cells.get_mut(&CellId(0)).unwrap().seats[2] = NodeId(4))
        };
        reconciled(&seat("real"), &edit(&join(&saved, "newcomer"), 25), |map| {
            assert_eq!((map.named("real").map(|it| it.id), map.nodes.len()), (Some(NodeId(4)), 4));
        });
        assert!(seat("real").reconcile(&seat("other")).unwrap_err().contains("the id 4"));
    }
}

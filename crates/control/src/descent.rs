//! Which map comes from which.
//!
//! Versions cannot say: an etcd that has gone back gives them out again, and cells' numbers and nodes' ids with them.
//! So every write to etcd leaves a random mark in the map, and so does every birth of cells. It may also go back to
//! when a cell was being founded, and have that founded again on empty disks. So the map notes which founding has lived.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use unzoned_wire::{CellId, Era, Stage};

use crate::etcd_term::Stopwatch;
use crate::{ClusterMap, EtcdTerm, Member, Unknown};

/// So many of the latest writes are remembered. No birth is forgotten: a replica may be away for any time.
const KEPT: usize = 256;

/// What a map knows of the maps that it was made from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Ancestry {
    /// Each one's version and mark. The last is the map's own.
    writes: BTreeSet<(u64, u32)>,
    /// The first number that each write gave to a new cell, and that write's mark.
    births: BTreeSet<(u32, u32)>,
    /// For each cell that has lived, the low half of the nonce of the last muster before it began to. Only a muster that
    /// may have founded it afresh changes that half.
    foundings: BTreeMap<CellId, u32>,
    /// The cells that were given up while they were being founded. In another history they may have lived.
    pub(crate) abandoned: BTreeSet<CellId>,
    /// The last era of each cell that has been recovered. It outlasts the cell, which cannot then say whom it has given up.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    eras: BTreeMap<CellId, Era>,
    /// The one in which the map [is believed](ClusterMap::is_believed_in).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) etcd_term: Option<EtcdTerm>,
    /// `None` from a doubt until the planner may end it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) stopwatch: Option<Stopwatch>,
    /// An operator has [said so](crate::alone) since the last doubt.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_not_grown: bool,
    #[serde(flatten)]
    unknown: Unknown,
}

/// Tells a cell from those that other histories have given its number to. Of two for one cell, the greater says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Birth {
    mark: u32,
    /// `None` while the cell may yet be founded again.
    founding: Option<u32>,
}

impl Birth {
    pub fn founding(self) -> Option<NonZeroU32> {
        self.founding.and_then(NonZeroU32::new)
    }

    /// Whether the two cannot be of one cell.
    pub fn excludes(self, other: Birth) -> bool {
        self.mark != other.mark
            || self.founding.zip(other.founding).is_some_and(|(ours, theirs)| ours != theirs)
    }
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
    pub fn mark(&mut self, first_new: u32, mark: u32) {
        let Ancestry { writes, births, foundings, eras, .. } = &mut self.ancestry;
        writes.insert((self.version, mark));
        births.extend((first_new < self.births).then_some((first_new, mark)));
        for (&cell, wish) in self.cells.iter().filter(|(_, it)| self.opened && it.stage > Stage::Founding) {
            foundings.entry(cell).or_insert(wish.granted.unwrap_or(0) as u32);
        }
        eras.extend(self.cells.iter().map(|(&cell, it)| (cell, it.era)).filter(|&(_, era)| era > Era(0)));
        while writes.len() > KEPT {
            writes.pop_first();
        }
    }

    /// `None` if the map has never heard of the cell, or is a lone node's.
    pub fn birth(&self, cell: CellId) -> Option<Birth> {
        let &(_, mark) = self.ancestry.births.range(..=(cell.0, u32::MAX)).next_back()?;
        (cell.0 < self.births).then(|| Birth { mark, founding: self.ancestry.foundings.get(&cell).copied() })
    }

    pub fn abandoned(&self) -> impl Iterator<Item = CellId> {
        self.ancestry.abandoned.iter().copied()
    }

    pub fn recovered(&self) -> impl Iterator<Item = (CellId, Era)> {
        self.ancestry.eras.iter().map(|(&cell, &era)| (cell, era))
    }

    /// The latest writes that it was made from, oldest first. The last is its own.
    pub fn writes(&self) -> impl Iterator<Item = (u64, u32)> {
        self.ancestry.writes.iter().copied()
    }

    /// Whether this map was made from `other`, or is it. Of a map that is older than all the writes that it remembers,
    /// it can only say that it lacks nothing.
    pub fn descends_from(&self, other: &ClusterMap) -> bool {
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
            && other.ancestry.eras.keys().all(|cell| self.ancestry.eras.contains_key(cell))
            && (0..other.births).map(CellId).all(|cell| self.age(cell) >= other.age(cell) && has_roll(cell))
    }

    /// What etcd should hold in place of `stored`, which is a map of the same cluster. Fails, in words for an operator,
    /// if the two have given one number to two cells, or to two nodes that hold replicas, or if `recover` has
    /// overlooked a node.
    pub(crate) fn reconcile(&self, stored: &ClusterMap) -> Result<ClusterMap, String> {
        stored.check_recovery_knew_of(self)?;
        if stored.descends_from(self) {
            return Ok(stored.clone());
        } else if let Some(cell) = self.born_twice(stored) {
            return Err(format!("each has a cell {cell} of its own"));
        }
        let is_further = self.descends_from(stored) || self.progress() >= stored.progress();
        let (mut map, other) = if is_further { (self.clone(), stored) } else { (stored.clone(), self) };
        if !map.descends_from(other) {
            self.check_recovery_knew_of(stored)?;
            map.take_nodes(other)?;
            map.take_cells(other);
            map.recall_seated(other);
            map.opened |= other.opened;
            map.replicas = map.replicas.max(other.replicas);
            map.terms.format = map.terms.format.max(other.terms.format);
            map.terms.indexed_kinds.extend(other.terms.indexed_kinds.iter().cloned());
            map.ancestry.writes.extend(&other.ancestry.writes);
            map.ancestry.foundings.extend(&other.ancestry.foundings);
        }
        Ok(map.put_back(Some(other)))
    }

    /// If `recover` ran on a map that was put back, the last commits may be on a node that the operator was never told of.
    /// Its replicas would stop and keep them. But it may also have cells of its own, and would be given new seats.
    fn check_recovery_knew_of(&self, other: &ClusterMap) -> Result<(), String> {
        let is_unknown = |name: &&String| self.named(name).is_none() && !self.departed.contains(name);
        for (cell, theirs) in &other.cells {
            let holders = theirs.holders.iter().filter_map(|&id| other.member(id));
            if self.cells.get(cell).is_some_and(|ours| ours.era > theirs.era)
                && let Some(name) = holders.map(|it| &it.profile.name).find(is_unknown)
            {
                return Err(format!(
                    "`recover` has gone on in one of them without asking {name}, which has data of cell {cell}"
                ));
            }
        }
        Ok(())
    }

    fn born_twice(&self, other: &ClusterMap) -> Option<CellId> {
        let is_twice =
            |&cell: &CellId| self.birth(cell).zip(other.birth(cell)).is_some_and(|(a, b)| a.excludes(b));
        (0..self.births).map(CellId).find(is_twice)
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

    /// A node that has left this map may have a seat in a cell that came from the other. Only a member is ever replaced,
    /// so it is drained a second time.
    fn recall_seated(&mut self, other: &ClusterMap) {
        for theirs in &other.nodes {
            if let Err(at) = self.nodes.binary_search_by_key(&theirs.id, |ours| ours.id)
                && self.departed.contains(&theirs.profile.name)
                && self.needs(theirs.id)
            {
                self.departed.retain(|name| *name != theirs.profile.name);
                self.nodes.insert(at, Member { draining: true, ..theirs.clone() });
            }
        }
    }

    /// Each cell is as far on as in either map, and whoever may hold its commits in either is on its roll.
    ///
    /// But not those that the first `recover` has given up. If their map had seated a node that the new era counts, the
    /// best log names it, as after any map that is put back. Of two recoveries, the higher need not be the later.
    fn take_cells(&mut self, other: &ClusterMap) {
        for cell in (0..other.births).map(CellId) {
            let is_behind = self.age(cell) < other.age(cell);
            let (ours, theirs) = (self.cells.remove(&cell), other.cells.get(&cell).cloned());
            let (wish, older) = if is_behind { (theirs, ours) } else { (ours, theirs) };
            if is_behind {
                self.ancestry.abandoned.remove(&cell);
                self.ancestry.abandoned.extend(other.ancestry.abandoned.get(&cell));
            }
            // A cell that is retired in one history has handed over nothing of the other's era.
            let [era, their_era] = [&*self, other].map(|map| map.ancestry.eras.get(&cell).copied());
            if era != their_era {
                self.ancestry.eras.insert(cell, if is_behind { their_era } else { era }.unwrap_or_default());
            }
            let Some(mut wish) = wish else { continue };
            if let Some(mut older) = older {
                // A cell that has grown must not give up replicas.
                if (older.era, older.seats.len()) > (wish.era, wish.seats.len()) {
                    older.stage = wish.stage;
                    std::mem::swap(&mut wish, &mut older);
                }
                if older.era == wish.era || older.era > Era(0) {
                    let known = older.seats.iter().chain(&older.leaving).chain(&older.roll.nodes).copied();
                    wish.leaving
                        .extend(known.filter(|id| self.member(*id).is_some() && !wish.seats.contains(id)));
                }
                if older.era == wish.era {
                    wish.holders.extend(older.holders);
                }
                wish.mustered = wish.mustered.max(older.mustered);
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

#[cfg(test)]
mod tests {
    use unzoned_wire::{NodeId, Time, Wish};

    use super::*;
    use crate::{ClusterId, Health, LedCell, Planner, Policy, Profile, Report};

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
    fn a_cell_that_has_grown_in_one_of_two_histories_keeps_its_seats() {
        let seat = |map: &mut ClusterMap| map.cells.get_mut(&CellId(0)).unwrap().seats.push(NodeId(4));
        let before = join(&opened(), "n4");
        let grown = write(&write(&before, |map| map.replicas = 4), seat);
        reconciled(&grown, &edit(&before, 5), |map| {
            assert_eq!((map.replicas, map.cells[&CellId(0)].seats.len()), (4, 4));
        });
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
    fn what_an_operator_has_given_up_does_not_come_back_with_a_map_of_an_earlier_era() {
        let (cell, nodes) = (CellId(0), |ids: &[u16]| BTreeSet::from_iter(ids.iter().copied().map(NodeId)));
        let saved = write(&join(&join(&opened(), "n4"), "n5"), |map| {
            map.cells.get_mut(&cell).unwrap().holders = nodes(&[1, 2, 3]);
        });
        let recovered = write(&saved, |map| {
            let wish = Wish::new([1, 4, 5].map(NodeId).into(), Stage::Open);
            map.cells.insert(cell, Wish { era: Era(7), holders: nodes(&[1]), ..wish });
        });
        let retiring = write(&saved, |map| map.cells.get_mut(&cell).unwrap().stage = Stage::Retiring);
        for old in [edit(&saved, 1), edit(&saved, 25), retiring] {
            reconciled(&recovered, &old, |map| {
                let Wish { era, holders, roll, stage, doubted, .. } = map.cells[&cell].clone();
                assert_eq!((era, holders, roll.nodes), (Era(7), nodes(&[1]), nodes(&[1, 4, 5])));
                assert_eq!((stage, doubted), (old.cells[&cell].stage, true));
            });
        }
        let rival = write(&saved, |map| map.cells.get_mut(&cell).unwrap().era = Era(6));
        reconciled(&recovered, &rival, |map| {
            let Wish { holders, roll, .. } = map.cells[&cell].clone();
            assert_eq!((holders, roll.nodes), (nodes(&[1]), nodes(&[1, 2, 3, 4, 5])));
        });
    }

    /// Its replicas are erased if they are of that era.
    #[test]
    fn a_retired_cell_keeps_the_era_in_which_it_was_retired() {
        let (cell, saved) = (CellId(0), opened());
        let recover = |era| write(&saved, |map| map.cells.get_mut(&cell).unwrap().era = Era(era));
        for (retired_in, lives_in) in [(7, 6), (6, 7), (0, 6), (7, 0)] {
            let retired = write(&recover(retired_in), |map| _ = map.cells.remove(&cell));
            for later_writes in [0, 3 * KEPT] {
                reconciled(&edit(&retired, later_writes), &recover(lives_in), |map| {
                    assert_eq!(Vec::from_iter(map.recovered()), [(cell, Era(retired_in))]);
                });
            }
        }
    }

    #[test]
    fn one_join_settles_any_two_histories_of_recoveries_and_retirements() {
        let live = |map: &ClusterMap, (era, retires): (u64, bool), writes| {
            let recovered = write(map, |map| map.cells.get_mut(&CellId(0)).unwrap().era = Era(era));
            let next = write(&recovered, |map| map.cells.retain(|cell, _| !retires || *cell != CellId(0)));
            let next = edit(&next, writes);
            assert!(next.descends_from(map) && next.descends_from(&recovered));
            next
        };
        let (saved, fates) = (opened(), [0, 6, 7].map(|era| [(era, false), (era, true)]).concat());
        let maps = Vec::from_iter(fates.iter().flat_map(|&it| [0, KEPT + 1].map(|n| live(&saved, it, n))));
        for (one, other) in maps.iter().flat_map(|one| maps.iter().map(move |other| (one, other))) {
            let joined = edit(&one.reconcile(other).unwrap(), 1);
            for stored in [edit(&joined, KEPT + 1), joined.clone()] {
                for ours in [one, other, &joined] {
                    assert_eq!(ours.reconcile(&stored).as_ref(), Ok(&stored));
                }
            }
        }
    }

    #[test]
    fn a_map_is_not_joined_with_one_in_which_recover_has_never_heard_of_a_holder() {
        let (cell, saved) = (CellId(0), opened());
        let moved = write(&join(&saved, "n4"), |map| {
            map.cells.get_mut(&cell).unwrap().holders = [1, 2, 4].map(NodeId).into();
        });
        let recover = |map| write(map, |map| map.cells.get_mut(&cell).unwrap().era = Era(7));
        for edits in [0, 3 * KEPT] {
            let refusal = moved.reconcile(&edit(&recover(&saved), edits)).unwrap_err();
            assert!(refusal.contains("without asking n4"), "{refusal}");
        }
        assert!(recover(&saved).reconcile(&moved).is_err());

        let (known, blank) = (join(&saved, "n4"), join(&saved, "n4"));
        reconciled(&recover(&known), &moved, |_| {});
        reconciled(&recover(&saved), &blank, |_| {});
        let drained = write(&recover(&moved), |map| {
            map.nodes.pop();
            map.departed.push("n4".into());
        });
        reconciled(&drained, &moved, |_| {});
    }

    #[test]
    fn a_drained_node_that_the_other_history_still_seats_is_replaced() {
        let (cell, gone) = (CellId(0), NodeId(3));
        let saved = join(&opened(), "n4");
        let drained = write(&bear(&saved, [1, 2, 4], Stage::Open), |map| {
            map.cells.values_mut().for_each(|it| *it = Wish::new([1, 2, 4].map(NodeId).into(), Stage::Open));
            map.nodes.retain(|it| it.id != gone);
            map.departed.push("n3".into());
        });
        let recovered = write(&saved, |map| map.cells.get_mut(&cell).unwrap().era = Era(7));
        reconciled(&drained, &recovered, |map| {
            let health = Health::from([1, 2, 4].map(|id| (NodeId(id), Report::default())));
            let mut planner = Planner::new(Policy { replace_after: Default::default(), ..Policy::default() });
            let next = planner.plan(Time(0), map, &health).unwrap_or(map.clone());
            let is_replaced = next.member(gone).is_some_and(|it| it.lost && it.draining);
            assert!(is_replaced || !next.needs(gone), "a node that has left keeps its seat for good");
        });
    }

    #[test]
    fn no_drained_node_is_released_until_the_rolls_of_a_map_that_was_put_back_are_confirmed() {
        let drained = NodeId(4);
        let saved = write(&join(&opened(), "n4"), |map| map.nodes[3].draining = true);
        let is_released = |map: &ClusterMap| {
            let led = |(&cell, wish): (&CellId, &Wish)| {
                let (voters, roll) = (wish.seats.clone(), Some(wish.roll.clone()));
                LedCell { cell, term: 1, voters, unfilled: Vec::new(), roll, estate: None }
            };
            let report = Report { led: saved.cells.iter().map(led).collect(), ..Report::default() };
            let health = Health::from([1, 2, 3].map(|id| (NodeId(id), report.clone())));
            let next = Planner::new(Policy::default()).plan(Time(0), map, &health);
            next.is_some_and(|next| next.member(drained).is_none())
        };
        assert!(is_released(&saved));
        assert!(!is_released(&saved.put_back(None)), "it may have had a seat in a map that was lost");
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
    fn two_cells_of_one_number_are_refused_however_many_are_born_after_them() {
        let saved = opened();
        let [real, other] = [(); 2].map(|()| bear(&saved, [1, 2, 3], Stage::Open));
        let grown = (0..2 * KEPT).fold(other, |map, _| bear(&map, [1, 2, 3], Stage::Open));
        assert_eq!(real.reconcile(&grown), Err("each has a cell 3 of its own".into()));
    }

    #[test]
    fn a_cell_that_has_lived_in_both_histories_is_one_only_if_one_muster_founded_it() {
        let saved = bear(&opened(), [1, 2, 3], Stage::Founding);
        let live = |nonce| {
            write(&saved, |map| {
                let wish = map.cells.get_mut(&NEW).unwrap();
                (wish.granted, wish.stage) = (Some(nonce), Stage::Filling);
            })
        };
        let real = write(&live(7), |map| map.cells.get_mut(&NEW).unwrap().granted = Some(9));
        for same in [live(7), edit(&saved, 25)] {
            reconciled(&real, &same, |map| assert_eq!(map.birth(NEW), real.birth(NEW)));
        }
        assert_eq!(real.reconcile(&live(8)), Err("each has a cell 3 of its own".into()));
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

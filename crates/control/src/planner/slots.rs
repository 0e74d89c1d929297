//! Every cell that stays should be the home of as many slots. A cell gives one run at a time, and takes several.
//! Which slots a cell has matters too: see [`level`](super::level).

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::iter;

use unzoned_base::{SLOTS, Slot};
use unzoned_wire::{CellId, Move, Run, Stage};

use super::{Room, Survey};
use crate::ClusterMap;

/// A new cell takes its slots from this many at once. Each gives at least that part of a share, though it may then be a
/// little short itself. So a cell is filled in one round, in a world of any size.
const GIVERS: u32 = 8;
/// Slots that differ by no more than this count as equally full.
const TRIFLING_BYTES: u64 = 1024;

/// Takes in what the cells hold. A move is made in many steps, and the map changes only after the last.
pub(super) fn learn(survey: &Survey, next: &mut ClusterMap) {
    let mut homes = next.homes.clone();
    let estates = survey.led.values().filter(|led| next.cells.contains_key(&led.cell));
    estates.flat_map(|led| &led.estate).flat_map(|it| &it.slots).for_each(|run| homes.learn(run.clone()));
    let before = next.moves.len();
    // A stored map may have a move from a cell to itself, which would never end.
    next.moves.retain(|order| order.from != order.to && order.rest(&next.homes, &homes).is_some());
    if next.moves.len() < before || before == 0 {
        next.homes = homes;
    }
}

pub(super) fn plan(survey: &Survey, room: &mut Room, next: &mut ClusterMap) {
    let mut held: BTreeMap<CellId, Vec<Run>> = BTreeMap::new();
    next.homes.runs().for_each(|run| held.entry(run.holder).or_default().push(run));
    let count =
        |cell: &CellId| held.get(cell).into_iter().flatten().map(|run| run.slots.len() as u32).sum::<u32>();
    let (surplus, moving) = (survey.surplus(), survey.moving());
    let fair = (SLOTS / next.wanted_cells().max(1) as u32).max(1);
    let open = next.cells.values().filter(|wish| wish.stage == Stage::Open).count();

    let (mut givers, mut takers) = (Vec::new(), Vec::new());
    for (cell, wish) in next.cells.iter().filter(|(cell, _)| !moving.contains(cell)) {
        match wish.stage {
            Stage::Retiring if count(cell) > 0 => givers.push((true, count(cell), *cell)),
            // The last open cell cannot retire until it has opened another.
            Stage::Open if open == 1 && surplus.contains(cell) && count(cell) > 1 => {
                givers.push((false, count(cell) / 2, *cell))
            }
            Stage::Filling | Stage::Open if surplus.contains(cell) => {}
            Stage::Open if count(cell) > fair => givers.push((false, count(cell) - fair, *cell)),
            Stage::Filling | Stage::Open if count(cell) <= fair => takers.push((count(cell), *cell)),
            _ => {}
        }
    }
    givers.sort_by_key(|&giver| Reverse(giver));
    takers.sort();
    // A cell that has room only for crumbs is left alone.
    let least_bytes = survey.sizes.density(&(0..SLOTS)) * u64::from(fair / GIVERS);
    takers.retain(|&(_, cell)| room.fits(survey.seats(cell), least_bytes));
    // Shares are rounded, and cells come and go, so there may be slots to place and nobody who is short of them.
    if takers.is_empty() && next.moves.is_empty() && matches!(givers.first(), Some((true, ..))) {
        let open =
            next.cells.iter().filter(|(_, it)| it.stage == Stage::Open && room.fits(&it.seats, least_bytes));
        takers.extend(open.map(|(cell, _)| (count(cell), *cell)).min());
        // That one may have been about to give.
        givers.retain(|&(is_retiring, ..)| is_retiring);
    }
    // The takers have turns, until each has its share or has had all its turns.
    let mut takers = VecDeque::from_iter(takers.into_iter().map(|(has, cell)| (has, cell, 1)));
    for (is_retiring, spare, from) in givers {
        // Slots cost as much to move as their objects do, so a small difference is left alone.
        let is_due = |has: u32| is_retiring || GIVERS * fair.saturating_sub(has) > fair || spare > fair / 2;
        let Some((has, to, turn)) = iter::from_fn(|| takers.pop_front()).find(|it| is_due(it.0)) else {
            return;
        };
        let lacks = fair.saturating_sub(has);
        // Each run of a retiring cell must go anyway, and best where it was cut off.
        let rejoins =
            |run: &Run| is_retiring && next.homes.holder(Slot(run.slots.start.saturating_sub(1))) == to;
        // Any other cell gives its emptiest slots. The taker may be short of them for having given its fullest away.
        let density = |run: &Run| survey.sizes.density(&run.slots);
        let least = held[&from].iter().map(density).min().unwrap_or(0);
        let is_light = |run: &Run| is_retiring || density(run) <= least + least / 4 + TRIFLING_BYTES;
        let runs = held[&from].iter().filter(|run| is_light(run));
        let run = runs.max_by_key(|run| (rejoins(run), run.slots.len())).expect("a giver has slots");
        // A retiring cell's last slots do not each need a move of their own.
        let wanted = if is_retiring { lacks + fair / GIVERS + 1 } else { lacks.max(1) };
        let spare = if count(&from) > fair { spare.max(fair / GIVERS) } else { spare };
        let given = wanted.min(spare).min(run.slots.len() as u32);
        let fitting = room.most(survey.seats(to)) / density(run).max(1);
        let given = u64::from(given).min(fitting.max(1)) as u32;
        let slots = run.slots.end - given..run.slots.end;
        if !room.take(survey.seats(to), density(run) * u64::from(given)) {
            continue;
        }
        next.moves.push(Move { slots, from, to });
        takers.extend((given < lacks && turn < GIVERS).then_some((has + given, to, turn + 1)));
    }
}

#[cfg(test)]
mod tests {
    use unzoned_wire::{SlotMap, Wish};

    use super::*;
    use crate::{ClusterId, Health, Profile};

    #[test]
    fn the_last_open_cell_is_not_told_to_give_slots_to_itself() {
        let mut map = ClusterMap::new(ClusterId(1));
        let [drained, staying] = [0, 1]
            .map(|share| map.register(Profile { name: format!("n{share}"), share, ..Profile::default() }));
        let cells = [(drained, Stage::Open), (drained, Stage::Retiring), (staying, Stage::Founding)];
        map.cells = (0..).map(CellId).zip(cells.map(|(node, stage)| Wish::new(vec![node], stage))).collect();
        // The retiring cell has two runs, so the taker gets a second turn.
        map.homes = SlotMap::founded(3);
        map.homes.learn(Run { holder: CellId(1), version: 1, ..map.homes.run(Slot(SLOTS - 1)) });
        let mut next = map.clone();
        plan(
            &Survey::new(&map, &Health::new(), &Default::default(), &Default::default()),
            &mut Room::default(),
            &mut next,
        );
        assert_eq!(Vec::from_iter(next.moves.iter().map(|it| (it.from.0, it.to.0))), [(1, 0)]);
    }
}

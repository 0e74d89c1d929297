//! Every cell that stays should be the home of as many slots. Each gives or takes one run at a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use unzoned_api::SLOTS;
use unzoned_cell::{CellId, Move, Run, Stage};

use super::Survey;
use crate::ClusterMap;

/// Takes in what the cells hold. A move is made in many steps, and the map changes only after the last.
pub(super) fn learn(survey: &Survey, next: &mut ClusterMap) {
    let mut homes = next.homes.clone();
    let estates = survey.led.values().filter(|led| next.cells.contains_key(&led.cell));
    estates.flat_map(|led| &led.estate).flat_map(|it| &it.slots).for_each(|run| homes.learn(run.clone()));
    let before = next.moves.len();
    next.moves.retain(|order| order.rest(&next.homes, &homes).is_some());
    if next.moves.len() < before || before == 0 {
        next.homes = homes;
    }
}

pub(super) fn plan(survey: &Survey, next: &mut ClusterMap) {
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
            // In a large world, no cell may have more than one to spare.
            Stage::Open if count(cell) > fair => givers.push((false, count(cell) - fair, *cell)),
            Stage::Filling | Stage::Open if count(cell) <= fair => takers.push((count(cell), *cell)),
            _ => {}
        }
    }
    givers.sort_by_key(|&giver| Reverse(giver));
    takers.sort();
    let is_cramped = takers.is_empty() && next.moves.is_empty();
    let mut pairs: Vec<_> = givers.iter().copied().zip(takers).collect();
    // Shares are rounded, and cells come and go, so there may be slots to place and nobody who is short of them.
    if is_cramped && let Some(&giver @ (true, ..)) = givers.first() {
        let open = next.cells.iter().filter(|(_, wish)| wish.stage == Stage::Open);
        pairs.extend(open.map(|(cell, _)| (count(cell), *cell)).min().map(|taker| (giver, taker)));
    }
    for ((is_retiring, spare, from), (has, to)) in pairs {
        // Slots cost as much to move as their objects do, so a small difference is left alone.
        let lacks = fair.saturating_sub(has);
        if !is_retiring && 8 * lacks <= fair && spare <= fair / 2 {
            continue;
        }
        let run = held[&from].iter().max_by_key(|run| run.slots.len()).expect("a giver has slots");
        // A retiring cell's last slots do not each need a move of their own.
        let wanted = if is_retiring { lacks + fair / 8 + 1 } else { lacks.max(1) };
        let start = run.slots.end - wanted.min(spare).min(run.slots.len() as u32);
        next.moves.push(Move { slots: start..run.slots.end, from, to });
    }
}

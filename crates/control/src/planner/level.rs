//! Evens out the cells' bytes: one that has too many hands its fullest slots to one that has few, on nodes that have few.
//!
//! A minted name is in a slot of the cell that ran its task, so the cells that work grow and the others do not.
//! [`slots`](super::slots) then gives such a cell the emptiest slots of others, so each keeps about as many.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use unzoned_wire::{CellId, Move, NodeId, Stage};

use super::{Room, Sizes, Survey};
use crate::ClusterMap;

/// A cell may exceed the mean by one part in so many, or by these bytes if that is more.
const SLACK_PARTS: u64 = 4;
const LEAST_SLACK_BYTES: u64 = 16 << 20;

#[derive(Default)]
struct Holding {
    runs: Vec<Range<u32>>,
    /// In its own slots, which is what it can give away.
    home_bytes: u64,
    bytes: u64,
}

pub(super) fn plan(survey: &Survey, room: &mut Room, next: &mut ClusterMap) {
    let Survey { map, sizes, .. } = *survey;
    // Otherwise every node has all of the data, wherever it is.
    if survey.sharers().len() <= map.replicas {
        return;
    }
    let Some(mut holdings) = holdings(survey) else { return };
    let mean = holdings.values().map(|it| it.bytes / holdings.len() as u64).sum::<u64>();
    let slack = (mean / SLACK_PARTS).max(LEAST_SLACK_BYTES);
    let loads = loads(survey, &holdings);
    for cell in survey.moving().into_iter().chain(survey.surplus()) {
        holdings.remove(&cell);
    }
    let mut givers =
        Vec::from_iter(holdings.extract_if(.., |_, it| it.home_bytes > mean.saturating_add(slack)));
    givers.sort_by_key(|(_, it)| Reverse(it.home_bytes));
    holdings.retain(|_, it| it.bytes < mean);

    for (from, giver) in givers {
        let run = giver.runs.iter().max_by_key(|run| sizes.density(run)).expect("a giver has bytes");
        let apart = |cell| -> Vec<NodeId> {
            survey.seats(cell).iter().copied().filter(|id| !survey.seats(from).contains(id)).collect()
        };
        let mut takers = Vec::from_iter(holdings.iter().map(|(&cell, it)| (cell, it.bytes)));
        takers.sort_by_cached_key(|&(cell, bytes)| {
            (survey.seats(cell).iter().map(|id| loads[id]).max(), bytes)
        });
        // A small disk is not filled to the brim for the sake of a large one.
        let to_spare = mean.min(room.most(survey.seats(from)));
        let order = takers.into_iter().find_map(|(to, has)| {
            let wanted = (mean - has).min(giver.home_bytes - mean) + slack / 2;
            // A run that is cut in ever smaller parts would take ever more moves.
            let goes_whole = sizes.of_slots(run) <= wanted + slack / 4;
            let count = if goes_whole { u64::MAX } else { last_slots_with(sizes, run, wanted) };
            let most = run.len() as u64 - u64::from(giver.runs.len() == 1);
            let slots = run.end - count.min(most) as u32..run.end;
            let bytes = sizes.of_slots(&slots);
            // Or a slot that is too large for any cell would be passed on for ever.
            let is_gain = !slots.is_empty() && has + bytes + slack / 4 <= giver.home_bytes;
            let fits =
                is_gain && room.fits(&apart(to), bytes + to_spare) && room.take(survey.seats(to), bytes);
            fits.then_some(Move { slots, from, to })
        });
        if let Some(order) = order {
            holdings.remove(&order.to);
            next.moves.push(order);
        }
    }
}

/// How many of the run's last slots have about these bytes.
fn last_slots_with(sizes: &Sizes, run: &Range<u32>, wanted: u64) -> u64 {
    let bytes_from = |start| sizes.of_slots(&(start..run.end));
    let count = run.clone().rev().take_while(|&start| bytes_from(start) <= wanted).count() as u32;
    u64::from(count) + u64::from(bytes_from(run.end - count) < wanted / 2)
}

/// Those of the open cells, unless one has not been measured.
fn holdings(survey: &Survey) -> Option<BTreeMap<CellId, Holding>> {
    let open = survey.map.cells.iter().filter(|(_, wish)| wish.stage == Stage::Open);
    let measured = |cell| Some((cell, Holding { bytes: survey.sizes.of_cell(cell)?, ..Holding::default() }));
    let mut holdings: BTreeMap<_, _> = open.map(|(&cell, _)| measured(cell)).collect::<Option<_>>()?;
    for run in survey.map.homes.runs() {
        holdings.entry(run.holder).and_modify(|it| {
            it.home_bytes += survey.sizes.of_slots(&run.slots);
            it.bytes = it.bytes.max(it.home_bytes);
            it.runs.push(run.slots);
        });
    }
    Some(holdings)
}

/// For each node, the mean bytes of its cells.
fn loads(survey: &Survey, holdings: &BTreeMap<CellId, Holding>) -> BTreeMap<NodeId, u64> {
    let mut held = BTreeMap::<NodeId, Vec<u64>>::new();
    for (&cell, holding) in holdings {
        survey.seats(cell).iter().for_each(|&id| held.entry(id).or_default().push(holding.bytes));
    }
    held.into_iter().map(|(id, cells)| (id, cells.iter().sum::<u64>() / cells.len() as u64)).collect()
}

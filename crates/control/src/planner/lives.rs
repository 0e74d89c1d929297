//! Cells are born and retired until there are as many as the nodes' shares add up to. See [`Stage`].

use std::collections::BTreeSet;

use unzoned_wire::{CellId, NodeId, Stage, Wish};

use super::{Room, Survey};
use crate::ClusterMap;
use crate::placement::Burdens;

/// So many names of drained nodes are remembered.
const DEPARTED: usize = 1000;

/// Moves each cell on to the stage that it has reached.
pub(super) fn advance(survey: &Survey, next: &mut ClusterMap) {
    let holders: BTreeSet<CellId> = next.homes.runs().map(|run| run.holder).collect();
    let moving = survey.moving();
    next.cells.retain(|cell, Wish { stage, .. }| {
        let estate = survey.led.get(cell).and_then(|led| led.estate.as_ref());
        let has_no_slots = !holders.contains(cell) && !moving.contains(cell);
        match *stage {
            Stage::Founding if survey.is_whole(*cell) => *stage = Stage::Filling,
            Stage::Filling if holders.contains(cell) => *stage = Stage::Open,
            Stage::Retiring if has_no_slots && estate.is_some_and(|it| it.is_empty) => {
                *stage = Stage::Closing
            }
            Stage::Closing => return !estate.is_some_and(|it| it.is_closed),
            _ => {}
        }
        true
    });
}

/// Takes out of the map the draining nodes that no cell needs. The map may have gone back in time, so a cell may need any
/// unless its leader has the same roll.
pub(super) fn release(survey: &Survey, next: &mut ClusterMap) {
    if !next.cells.keys().all(|&cell| survey.is_confirmed(cell)) || survey.has_forgotten_a_cell() {
        return;
    }
    let is_needed = |id| next.cells.values().any(|wish| wish.needs(id));
    let released = next.nodes.extract_if(.., |member| member.draining && !is_needed(member.id));
    next.departed.extend(released.map(|member| member.profile.name));
    next.departed.drain(..next.departed.len().saturating_sub(DEPARTED));
}

/// Gives new cells to the nodes that lead fewer than their share. The world at most doubles at a time.
pub(super) fn bear(survey: &Survey, room: &mut Room, next: &mut ClusterMap) {
    let count = |stages: &[Stage]| next.cells.values().filter(|wish| stages.contains(&wish.stage)).count();
    let (open, young) = (count(&[Stage::Open]), count(&[Stage::Founding, Stage::Filling]));
    let takers = survey.sharers();
    let births = next.wanted_cells().min(2 * open).saturating_sub(open + young);
    // A forgotten cell's number must not be given out again.
    if births == 0 || survey.has_forgotten_a_cell() {
        return;
    }
    let mut burdens = Burdens::of(next);
    for _ in 0..births {
        let takers = room.among(&takers, CellId(next.births));
        if takers.len() < next.replicas {
            return;
        }
        let wanting = takers.iter().filter(|member| burdens.led(member.id) < member.share());
        let Some(&leader) = wanting.min_by_key(|member| 1000 * burdens.led(member.id) / member.share())
        else {
            return;
        };
        let mut seated = vec![leader];
        while seated.len() < next.replicas {
            seated.extend(burdens.newcomer(&seated, &takers));
        }
        let seats: Vec<NodeId> = seated.iter().map(|member| member.id).collect();
        burdens.add(&seats);
        seats.iter().for_each(|&id| room.give(id, CellId(next.births)));
        next.cells.insert(CellId(next.births), Wish::new(seats, Stage::Founding));
        next.births = next.births.saturating_add(1);
    }
}

/// Retires the cells that are too many, a quarter of the world at a time. That cannot be undone, so the cells that stay
/// must have room for all of a cell's data before it begins.
pub(super) fn retire(survey: &Survey, room: &mut Room, next: &mut ClusterMap) {
    let (cells, surplus) = (&survey.map.cells, survey.surplus());
    if surplus.is_empty() {
        return;
    }
    let staying = cells.iter().filter(|(cell, it)| it.stage < Stage::Retiring && !surplus.contains(cell));
    let heirs = Vec::from_iter(staying.map(|(_, wish)| &wish.seats[..]));
    let retiring = Vec::from_iter(cells.iter().filter(|(_, wish)| wish.stage == Stage::Retiring));
    if !retiring.iter().all(|(cell, _)| room.share_out(**cell, &heirs)) {
        return;
    }
    let most = cells.len().div_ceil(4).saturating_sub(retiring.len());
    let is_taking = |cell: &CellId| survey.map.moves.iter().any(|order| order.to == *cell);
    for &cell in surplus.iter().filter(|cell| !is_taking(cell)).take(most) {
        // Only an open cell takes new sessions.
        let is_last = next.cells.iter().all(|(other, wish)| *other == cell || wish.stage != Stage::Open);
        if let Some(wish) = next.cells.get_mut(&cell).filter(|it| it.stage != Stage::Founding && !is_last)
            && room.share_out(cell, &heirs)
        {
            wish.stage = Stage::Retiring;
        }
    }
}

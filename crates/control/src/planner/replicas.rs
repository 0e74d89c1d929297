//! Gives cells the replicas that were asked for, in a world that had too few nodes for them.
//!
//! A cell that restarts takes it that each commit is on a majority of its seats, and may go on without the rest.
//! So **a cell gains one seat at a time, and only while all its seats vote.** From an odd number to an even one, no
//! more nodes may be missing than before. From an even number to an odd one, a majority is as many as before.

use unzoned_wire::{CellId, Stage, Wish};

use super::{Room, Survey};
use crate::placement::Burdens;
use crate::{ClusterMap, Member};

/// Growth cannot be undone, so of the nodes that name a number, the lowest decides.
pub(super) fn asked(map: &ClusterMap, default: usize) -> usize {
    map.nodes.iter().filter_map(|member| member.profile.replicas).min().unwrap_or(default)
}

/// Adds a seat to each cell that is short of one, and ready for it. A node takes one at a time.
pub(super) fn grow(survey: &Survey, room: &mut Room, next: &mut ClusterMap) {
    let (map, sharers) = (survey.map, survey.sharers());
    next.replicas = map.asked_replicas.min(sharers.len()).max(map.replicas);
    let is_short = |wish: &Wish| wish.stage == Stage::Open && wish.seats.len() < next.replicas;
    let short = Vec::from_iter(next.cells.iter_mut().filter(|(_, wish)| is_short(wish)));
    if short.is_empty() {
        return;
    }
    let (mut burdens, mut taking) = (Burdens::of(map), survey.taking());
    for (&cell, wish) in short.into_iter().filter(|(cell, wish)| is_settled(survey, **cell, wish)) {
        let seated: Vec<&Member> = wish.seats.iter().filter_map(|&id| map.member(id)).collect();
        let roomy = room.among(&sharers, cell);
        if let Some(newcomer) = burdens.newcomer(&seated, &roomy).filter(|it| taking.insert(it.id)) {
            wish.seats.push(newcomer.id);
            burdens.give(newcomer.id);
        }
    }
}

/// A roll of the present edition has committed since the last muster, so the voters have what came before that too.
fn is_settled(survey: &Survey, cell: CellId, wish: &Wish) -> bool {
    survey.is_whole(cell) && survey.is_confirmed(cell) && wish.leaving.is_empty()
}

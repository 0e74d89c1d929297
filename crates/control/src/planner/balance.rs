//! Moves replicas that are well where they are, so that each node has its share and no more.

use std::collections::BTreeMap;

use unzoned_wire::Stage;

use super::{Room, Survey};
use crate::placement::{Burdens, zone_mates};
use crate::{ClusterMap, Member};

/// Moves replicas off draining nodes and full ones, out of crowded zones, and then from the fullest nodes to the emptiest. A node
/// takes one at a time.
///
/// If the birth or the retirement of cells `is_held_up` for want of room, this may be what makes some.
pub(super) fn move_replicas(survey: &Survey, room: &mut Room, is_held_up: bool, next: &mut ClusterMap) {
    let map = survey.map;
    let (mut taking, mut overfull) = (survey.taking(), survey.stalls.overfull().clone());
    let (takers, surplus) = (survey.takers(), if is_held_up { Vec::new() } else { survey.surplus() });
    // While cells come and go, it is too early to say who has too much.
    let is_steady = is_held_up
        || map.cells.values().all(|wish| wish.stage == Stage::Open) && map.cells.len() == map.wanted_cells();
    let mut burdens = Burdens::of(map);
    // Usually there are none, and the cells need not each look through all the nodes.
    let short_of_share = |burdens: &Burdens| -> Vec<&Member> {
        let is_short = |it: &&Member| burdens.held(it.id) < it.share() * map.replicas;
        takers.iter().copied().filter(is_short).collect()
    };
    let mut short = short_of_share(&burdens);
    let sharers = survey.sharers();
    let mut zones: BTreeMap<&str, usize> = BTreeMap::new();
    sharers.iter().for_each(|member| *zones.entry(&member.profile.zone).or_default() += 1);
    for (cell, wish) in &map.cells {
        if wish.stage != Stage::Open || surplus.contains(cell) || !survey.is_whole(*cell) {
            continue;
        }
        let seated: Vec<&Member> = wish.seats.iter().filter_map(|&id| map.member(id)).collect();
        let draining = seated.iter().position(|member| member.draining);
        let full = seated.iter().position(|member| overfull.contains(&member.id));
        // A leader stays where it is, unless it must go.
        let fullest =
            (1..seated.len()).max_by_key(|&seat| burdens.fullness(seated[seat], 0)).filter(|_| is_steady);
        let crowded = (1..seated.len())
            .filter(|&seat| has_roomier_zone(&seated, seat, &zones))
            .max_by_key(|&seat| burdens.fullness(seated[seat], 0));
        let Some(seat) = draining.or(full).or(crowded).or(fullest) else { continue };
        let mut staying = seated.clone();
        let leaving = staying.remove(seat);
        let is_better = |taker: &&Member| {
            let (mates, mates_now) = (zone_mates(&staying, taker), zone_mates(&staying, leaving));
            match crowded {
                _ if leaving.draining => true,
                _ if survey.stalls.is_avoided(taker.id) => false,
                _ if full.is_some() => mates <= mates_now,
                Some(_) => mates < mates_now,
                None => mates <= mates_now && burdens.fullness(taker, 1) < burdens.fullness(leaving, 0),
            }
        };
        let candidates = match crowded {
            _ if leaving.draining || full.is_some() => &takers,
            Some(_) => &sharers,
            None => &short,
        };
        let others: Vec<&Member> =
            candidates.iter().copied().filter(|it| !wish.seats.contains(&it.id)).filter(is_better).collect();
        let Some(newcomer) = burdens.newcomer(&staying, &room.among(&others, *cell)) else { continue };
        if taking.insert(newcomer.id) {
            super::reseat(next, survey, *cell, seat, newcomer.id);
            burdens.shift(leaving.id, newcomer.id);
            overfull.remove(&leaving.id);
            short = short_of_share(&burdens);
        }
    }
}

/// Whether some zone has a free node, and fewer of the cell's other replicas than this seat's. `zones` counts nodes.
fn has_roomier_zone(seated: &[&Member], seat: usize, zones: &BTreeMap<&str, usize>) -> bool {
    let held = |zone: &str| seated.iter().filter(|member| member.profile.zone == zone).count();
    let mates = held(&seated[seat].profile.zone) - 1;
    mates > 0 && zones.iter().any(|(zone, &nodes)| held(zone) < mates.min(nodes))
}

//! Gives the replicas of lost nodes to other nodes, and those that [get nowhere](super::stalls), with a vote or without.
//!
//! A rebuild loads two machines: the cell's leader, which sends, and the newcomer. So the limit is on what each node
//! does at once, and a larger cluster rebuilds more at a time.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_wire::NodeId;

use super::{Room, Survey};
use crate::placement::{Burdens, zone_mates};
use crate::{ClusterMap, LedCell, Member};

/// Starts every rebuild that there is room for: one to a cell, and first in the cells with the fewest live voters.
pub(super) fn start(
    survey: &Survey,
    room: &mut Room,
    lost: &BTreeSet<NodeId>,
    per_node: usize,
    next: &mut ClusterMap,
) {
    let Survey { map, health, .. } = *survey;
    let (mut sending, mut taking) = (Counts::default(), Counts::default());
    let mut needy: Vec<(usize, NodeId, &LedCell)> = Vec::new();
    let has_given_up = |id: &NodeId, led: &LedCell| survey.stalls.hopeless().contains(&(*id, led.cell));
    for (leader, led) in survey.leaders() {
        let is_joining =
            |id: &&NodeId| health.contains_key(id) && !led.voters.contains(id) && !has_given_up(id, led);
        let joining: Vec<&NodeId> = survey.seats(led.cell).iter().filter(is_joining).collect();
        for &&id in &joining {
            sending.add(leader);
            taking.add(id);
        }
        let live = sound_voters(survey, led);
        // A cell without a majority cannot take anybody in.
        if joining.is_empty() && 2 * live > led.voters.len() {
            needy.push((live, leader, led));
        }
    }
    needy.sort_by_key(|&(live, _, led)| (live, led.cell));

    let (takers, mut burdens) = (survey.takers(), Burdens::of(map));
    let has_spare_for_each = takers.iter().filter(|member| member.share() == 0).count() >= lost.len();
    for (_, leader, led) in needy {
        let seats = survey.seats(led.cell);
        let seat = seats.iter().position(|id| lost.contains(id) || has_given_up(id, led));
        let Some(seat) = seat.filter(|_| sending.of(leader) < per_node) else { continue };
        let staying: Vec<&Member> =
            seats.iter().filter(|&&id| id != seats[seat]).filter_map(|&id| map.member(id)).collect();
        let unseated = Vec::from_iter(takers.iter().copied().filter(|it| !seats.contains(&it.id)));
        let mut takers = room.among(&unseated, led.cell);
        if takers.iter().any(|it| !survey.stalls.is_avoided(it.id)) {
            takers.retain(|it| !survey.stalls.is_avoided(it.id));
        }
        let Some(best) = burdens.newcomer(&staying, &takers) else { continue };
        // If the best is busy another will do, unless that would crowd a zone, or take a spare's job from it.
        let will_do = |other: &&Member| {
            taking.of(other.id) < per_node
                && zone_mates(&staying, other) == zone_mates(&staying, best)
                && (other.share() == 0 || best.share() > 0 || !has_spare_for_each)
        };
        let free: Vec<&Member> = takers.iter().copied().filter(will_do).collect();
        let Some(newcomer) = burdens.newcomer(&staying, &free) else { continue };
        super::reseat(next, survey, led.cell, seat, newcomer.id);
        burdens.shift(seats[seat], newcomer.id);
        room.give(newcomer.id, led.cell);
        sending.add(leader);
        taking.add(newcomer.id);
    }
}

fn sound_voters(survey: &Survey, led: &LedCell) -> usize {
    let is_sound =
        |id| survey.health.contains_key(&id) && !survey.stalls.hopeless().contains(&(id, led.cell));
    led.voters.iter().filter(|&&id| is_sound(id)).count()
}

/// Says why replicas that get nowhere cannot be replaced, unless that is for want of room.
pub(super) fn obstacles(survey: &Survey) -> Vec<String> {
    let (takers, mut nodes) = (survey.takers(), BTreeMap::<&str, BTreeSet<NodeId>>::new());
    for &(id, cell) in survey.stalls.hopeless() {
        let led = survey.led[&cell];
        let why = if 2 * sound_voters(survey, led) <= led.voters.len() {
            "its cell has no majority without it. Make room on that node, or mend it"
        } else if takers.iter().all(|it| survey.seats(cell).contains(&it.id)) {
            "every node has one of that cell already. Make room on that node, mend it, or add a node"
        } else {
            continue;
        };
        nodes.entry(why).or_default().insert(id);
    }
    let say = |(why, nodes)| {
        let names = super::waits::names(survey.map, &nodes);
        format!("A replica on {names} does not catch up, and cannot be replaced, since {why}")
    };
    nodes.into_iter().map(say).collect()
}

#[derive(Default)]
struct Counts(BTreeMap<NodeId, usize>);

impl Counts {
    fn add(&mut self, node: NodeId) {
        *self.0.entry(node).or_default() += 1;
    }

    fn of(&self, node: NodeId) -> usize {
        self.0.get(&node).copied().unwrap_or(0)
    }
}

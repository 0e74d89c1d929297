//! Tells operators what the planner would do if it could. See [`ClusterMap::waits`].

use std::collections::BTreeSet;

use unzoned_wire::NodeId;

use super::{Room, Survey};
use crate::ClusterMap;

const NODES_NAMED: usize = 8;

/// Takes the step. If it does nothing, and would do something with endless disks, says that `what` waits for room.
pub(super) fn attempt(
    what: &str,
    step: impl Fn(&Survey, &mut Room, &mut ClusterMap),
    survey: &Survey,
    next: &mut ClusterMap,
) -> Option<String> {
    let mut room = Room::of(survey);
    step(survey, &mut room, next);
    if room.short().is_empty() || next != survey.map {
        return None;
    }
    let mut wished = next.clone();
    step(survey, &mut Room::default(), &mut wished);
    let short = names(survey.map, room.short());
    (wished != *next).then(|| format!("{what} waits for room on {short}. Enlarge those disks, or add nodes"))
}

pub(super) fn names(map: &ClusterMap, nodes: &BTreeSet<NodeId>) -> String {
    let named = nodes.iter().filter_map(|&id| map.member(id)).take(NODES_NAMED);
    let names = Vec::from_iter(named.map(|member| member.profile.name.as_str())).join(", ");
    if nodes.len() > NODES_NAMED { format!("{names} and others") } else { names }
}

//! Nodes that reach etcd and no other node. They count as away, so they are given nothing, leave the rolls, and are replaced.

use std::borrow::Cow;

use unzoned_wire::{NodeId, Stage};

use crate::report::led_cells;
use crate::{ClusterMap, Health};

/// Returns the reports without theirs.
pub(super) fn sift<'a>(map: &ClusterMap, health: &'a Health) -> Cow<'a, Health> {
    if !health.values().any(|report| report.is_cut_off) {
        return Cow::Borrowed(health);
    }
    let led = led_cells(health);
    // The last survivor of its cells hears nobody either. Nothing goes on without it, so it stays.
    let is_survivor = |id: NodeId| {
        let founded = map.cells.iter().filter(|(_, wish)| wish.stage != Stage::Founding);
        let mut own = founded.filter(|(_, wish)| wish.needs(id)).peekable();
        own.peek().is_some() && own.all(|(cell, wish)| !led.contains_key(cell) && !wish.away.contains(&id))
    };
    let present = health.iter().filter(|&(&id, report)| !report.is_cut_off || is_survivor(id));
    Cow::Owned(present.map(|(&id, report)| (id, report.clone())).collect())
}

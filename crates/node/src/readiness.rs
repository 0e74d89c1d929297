//! When a node's replicas are ready. Once those of all nodes are, any one node may be stopped, or lose its disk.

use std::collections::BTreeMap;

use unzoned_cell::{CellId, Layout, NodeId, Stage, Status};

/// What a node may be ready for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The stop of another node.
    AnotherStop,
    /// A replica that it is only taking on or giving up is no obstacle: after one death in a small cluster, all the
    /// other nodes have one.
    Players,
}

/// `None` if every cell that the map has counting on this node does count its replica.
///
/// It goes by the map, since an empty disk does not know which votes its node had.
pub fn waiting_for(
    layout: &Layout,
    node: NodeId,
    replicas: &BTreeMap<CellId, Status>,
    purpose: Purpose,
) -> Option<String> {
    // A new cell begins when its first slots come, which may be much later.
    let serves = |it: &Status| it.is_counted && (it.begun || layout.stage(it.cell) < Some(Stage::Open));
    let votes = |it: &Status| it.voters.contains(&node) && layout.stage(it.cell) == Some(Stage::Open);
    let matters = |cell: &CellId| purpose == Purpose::AnotherStop || replicas.get(cell).is_some_and(votes);
    let cell =
        layout.cells_that_need(node).filter(matters).find(|cell| !replicas.get(cell).is_some_and(serves))?;
    if layout.restored && replicas.values().all(|status| !status.begun) {
        return Some("`restore` to fill the world".into());
    }
    let what = match layout.replicas(cell).contains(&node) {
        true => format!("the replica of cell {cell} to catch up"),
        false => format!("cell {cell} to dismiss the replica that it had here"),
    };
    let trouble = replicas.get(&cell).and_then(|status| status.trouble.as_ref());
    Some(trouble.map_or(what.clone(), |trouble| format!("{what} ({trouble})")))
}

/// `None` unless a cell is short of replicas, and this node, which is no spare, could hold one.
///
/// It is the newcomer that waits. The cell's own nodes cannot tell whether it is alive, and would wait for a dead one for ever.
pub fn waiting_for_a_seat(layout: &Layout, node: NodeId, wanted: usize) -> Option<String> {
    let mut cells = layout.cells.iter().filter(|(_, wish)| wish.stage < Stage::Closing);
    let (cell, wish) = cells.find(|(_, wish)| wish.seats.len() < wanted && !wish.seats.contains(&node))?;
    Some(format!("cell {cell} to be given more replicas: it has {} of {wanted}", wish.seats.len()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const HERE: NodeId = NodeId(1);

    /// Of a node whose one cell is at this stage.
    fn is_ready(stage: Stage, is_counted: bool, begun: bool) -> bool {
        let mut layout = Layout::founded(vec![HERE], vec![vec![HERE]], true);
        layout.cells.values_mut().for_each(|wish| wish.stage = stage);
        let status = json!({
            "cell": 0, "role": "follower", "is_counted": is_counted, "term": 1, "voters": [HERE], "applied": 1,
            "begun": begun, "is_handing_over": false, "tasks_per_s": 0, "waiting": 0, "cached_bytes": 0,
        });
        waiting_for(
            &layout,
            HERE,
            &[(CellId(0), serde_json::from_value(status).unwrap())].into(),
            Purpose::AnotherStop,
        )
        .is_none()
    }

    #[test]
    fn a_node_waits_for_its_replica_at_every_stage_of_the_cells_life() {
        for stage in [Stage::Founding, Stage::Filling, Stage::Open, Stage::Retiring, Stage::Closing] {
            assert!(!is_ready(stage, false, true), "ready with no vote in a cell that is {stage:?}");
            assert!(is_ready(stage, true, true));
        }
    }

    #[test]
    fn a_node_does_not_wait_for_a_new_cells_first_slots() {
        assert!(is_ready(Stage::Filling, true, false));
        assert!(!is_ready(Stage::Open, true, false));
    }
}

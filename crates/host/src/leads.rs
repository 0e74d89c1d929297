//! When a lead stays on a node that is not the layout's first choice, as after a failover.
//!
//! A handover stalls a busy cell for several ticks. That is worth it only if it parts two cells that work on one node.

use unzoned_cell::{Role, Status};

/// From here on players would notice a handover.
pub(crate) const BUSY_PERCENT: u64 = 25;

/// `here` has all of the node's replicas.
pub fn keeps_its_lead<'a>(own: &Status, mut here: impl Iterator<Item = &'a Status>) -> bool {
    own.busy_percent >= BUSY_PERCENT
        && here.all(|it| it.cell == own.cell || it.role != Role::Leader || it.rests)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn status(cell: u32, role: &str, busy_percent: u64, rests: bool) -> Status {
        let status = serde_json::json!({
            "cell": cell, "role": role, "busy_percent": busy_percent, "rests": rests, "term": 1, "voters": [], "applied": 1,
            "begun": true, "is_handing_over": false, "tasks_per_s": 0, "waiting": 0, "cached_bytes": 0,
        });
        serde_json::from_value(status).unwrap()
    }

    #[test]
    fn a_busy_leader_stays_unless_another_cell_works_on_its_node() {
        let stays = |busy_percent, other| {
            let here = [status(0, "leader", busy_percent, false), other];
            keeps_its_lead(&here[0], here.iter())
        };
        assert!(stays(60, status(1, "leader", 5, true)) && stays(60, status(1, "follower", 0, false)));
        assert!(!stays(60, status(1, "leader", 5, false)) && !stays(10, status(1, "leader", 5, true)));
    }
}

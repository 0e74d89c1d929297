//! Tells which of a node's replicas are behind and get no further, so that the planner can replace them.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_wire::{CellId, Role, Status, Time};

/// Longer than an election or a slow sync. The planner then waits as it would for a node that is away.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// For each replica that is behind: how far it has ever come, and when it came there.
#[derive(Debug, Default)]
pub struct Headway(BTreeMap<CellId, ((u64, u64), Time)>);

impl Headway {
    /// Returns the cells of those that have stalled. A snapshot that is begun again gains nothing until it passes the last.
    pub fn stalled<'a>(&mut self, now: Time, replicas: impl IntoIterator<Item = &'a Status>) -> Vec<CellId> {
        let behind = replicas.into_iter().filter(|it| !it.is_counted && it.role != Role::Dismissed);
        let follow = |it: &Status| {
            let reached = (it.applied, it.pulled_bytes);
            (
                it.cell,
                self.0.get(&it.cell).copied().filter(|best| best.0 >= reached).unwrap_or((reached, now)),
            )
        };
        self.0 = behind.map(follow).collect();
        self.0.iter().filter(|(_, (_, at))| now - *at >= STALLED_AFTER).map(|(&cell, _)| cell).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a replica has stalled after a minute, if it is so at each second: counted, applied and pulled.
    fn stalls(course: impl Fn(u64) -> (bool, u64, u64)) -> bool {
        let idle = serde_json::json!({
            "cell": 0, "role": "follower", "term": 1, "voters": [], "applied": 0, "begun": true,
            "is_handing_over": false, "tasks_per_s": 0, "waiting": 0, "cached_bytes": 0,
        });
        let (mut status, mut headway) = (serde_json::from_value::<Status>(idle).unwrap(), Headway::default());
        let mut stalled = Vec::new();
        for second in 0..60 {
            (status.is_counted, status.applied, status.pulled_bytes) = course(second);
            stalled = headway.stalled(Time(second * 1_000_000), [&status]);
        }
        !stalled.is_empty()
    }

    #[test]
    fn a_replica_that_stands_still_or_begins_its_snapshot_over_and_over_has_stalled() {
        assert!(stalls(|_| (false, 7, 0)));
        assert!(stalls(|second| (false, 7, second % 5)));
    }

    #[test]
    fn a_replica_that_is_idle_or_merely_slow_has_not() {
        assert!(!stalls(|_| (true, 7, 0)));
        assert!(!stalls(|second| (false, 7, second / 5)));
        assert!(!stalls(|second| (false, second / 5, 0)));
    }
}

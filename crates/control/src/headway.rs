//! Tells which of a node's replicas are behind and get no further, so that the planner can replace them.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_wire::{CellId, Role, Status, Time};

/// Longer than an election or a slow sync. The planner then waits as it would for a node that is away.
const STALLED_AFTER: Duration = Duration::from_secs(10);
/// A sound replica's snapshot begins again when its leader changes, or when the network has failed for a while.
const RESTARTS_PER_TERM: u32 = 2;

/// Follows each replica that is behind.
#[derive(Debug, Default)]
pub struct Headway(BTreeMap<CellId, Course>);

#[derive(Clone, Copy, Debug)]
struct Course {
    /// What it must pass to gain anything: an applied index, and then the bytes of a snapshot.
    best: (u64, u64),
    gained_at: Time,
    term: u64,
    restarts: u32,
}

impl Headway {
    /// Returns the cells of those that have stalled.
    pub fn stalled<'a>(&mut self, now: Time, replicas: impl IntoIterator<Item = &'a Status>) -> Vec<CellId> {
        let behind = replicas.into_iter().filter(|it| !it.is_counted && it.role != Role::Dismissed);
        let follow = |it: &Status| {
            let reached = (it.applied, it.pulled_bytes);
            let fresh = Course { best: reached, gained_at: now, term: it.term, restarts: 0 };
            (it.cell, self.0.get(&it.cell).map_or(fresh, |course| course.follow(now, it.term, reached)))
        };
        self.0 = behind.map(follow).collect();
        self.0.iter().filter(|(_, it)| now - it.gained_at >= STALLED_AFTER).map(|(&cell, _)| cell).collect()
    }
}

impl Course {
    /// A snapshot that has been begun too often gains nothing until it passes the last.
    fn follow(mut self, now: Time, term: u64, reached: (u64, u64)) -> Course {
        if term != self.term {
            (self.term, self.restarts) = (term, 0);
        }
        if reached > self.best {
            (self.best, self.gained_at) = (reached, now);
        } else if reached < self.best && self.restarts < RESTARTS_PER_TERM {
            (self.best, self.restarts) = (reached, self.restarts + 1);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a replica has stalled after a minute, if it is so at each second: counted, applied and pulled.
    fn stalls(course: impl Fn(u64) -> (bool, u64, u64)) -> bool {
        stalls_in_terms(60, course)
    }

    fn stalls_in_terms(term_s: u64, course: impl Fn(u64) -> (bool, u64, u64)) -> bool {
        let idle = serde_json::json!({
            "cell": 0, "role": "follower", "term": 1, "voters": [], "applied": 0, "begun": true,
            "is_handing_over": false, "tasks_per_s": 0, "waiting": 0, "cached_bytes": 0,
        });
        let (mut status, mut headway) = (serde_json::from_value::<Status>(idle).unwrap(), Headway::default());
        let mut stalled = Vec::new();
        for second in 0..60 {
            (status.is_counted, status.applied, status.pulled_bytes) = course(second);
            status.term = 1 + second / term_s;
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
    fn a_snapshot_may_begin_again_after_a_hiccup_or_an_election_but_no_election_is_headway() {
        assert!(!stalls(|second| (false, 7, second % 40)));
        assert!(!stalls_in_terms(6, |second| (false, 7, second % 6)));
        assert!(stalls_in_terms(6, |_| (false, 7, 0)));
    }

    #[test]
    fn a_replica_that_is_idle_or_merely_slow_has_not() {
        assert!(!stalls(|_| (true, 7, 0)));
        assert!(!stalls(|second| (false, 7, second / 5)));
        assert!(!stalls(|second| (false, second / 5, 0)));
    }
}

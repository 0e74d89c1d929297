//! Which replicas a node runs.
//!
//! ```text
//!   on the disk at the start, or wanted by the map ──> running ──> ended ── wanted by the map, a second later ──> running
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use unzoned_cell::{CellId, Layout, NodeId, Time};
use unzoned_control::ClusterMap;

use crate::fate::{self, Ending, Fate, OnlyCopyDamaged, Pasts};

/// The wait before a replica that has ended starts again. A stale map may ask for one that its cell does not want.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// One for each run of a node's process.
#[derive(Debug)]
pub struct Roster {
    node: NodeId,
    /// The cells that the map wants here.
    wanted: BTreeSet<CellId>,
    replicas: BTreeMap<CellId, State>,
    pasts: Pasts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// Whatever the map says, the cell may need this data until it dismisses the replica.
    OnDisk,
    Running,
    Ended {
        at: Time,
    },
}

impl Roster {
    pub fn new(node: NodeId, on_disk: impl IntoIterator<Item = CellId>) -> Roster {
        let replicas = on_disk.into_iter().map(|cell| (cell, State::OnDisk)).collect();
        Roster { node, wanted: BTreeSet::new(), replicas, pasts: Pasts::default() }
    }

    /// Returns the layout to give to every replica and gateway.
    pub fn handle_map(&mut self, map: &ClusterMap) -> Arc<Layout> {
        let layout = map.layout();
        self.wanted = layout.cells_that_need(self.node).collect();
        self.pasts.follow(map);
        layout.into()
    }

    /// The replicas to start now. They count as running.
    pub fn poll_starts(&mut self, now: Time) -> Vec<CellId> {
        self.replicas.retain(|_, state| !matches!(*state, State::Ended { at } if now >= at + RESTART_DELAY));
        let on_disk =
            self.replicas.iter().filter(|(_, state)| **state == State::OnDisk).map(|(cell, _)| cell);
        let missing = self.wanted.iter().filter(|cell| !self.replicas.contains_key(cell));
        let due = Vec::from_iter(on_disk.chain(missing).copied());
        self.replicas.extend(due.iter().map(|&cell| (cell, State::Running)));
        due
    }

    /// What to do with the data of a replica that has ended, and whose last layout was this. It logs the reason.
    pub fn fate(&self, cell: CellId, layout: &Layout, ending: Ending) -> Result<Fate, OnlyCopyDamaged> {
        match ending {
            Ok(last) => Ok(self.pasts.fate_of_dismissed(layout, &last)),
            Err(damaged) => fate::of_damaged(layout, self.node, cell, damaged),
        }
    }

    /// That has been done.
    pub fn handle_ended(&mut self, now: Time, cell: CellId) {
        self.replicas.insert(cell, State::Ended { at: now });
    }

    /// Whether the cell has a replica here that runs, or that has data and is about to.
    pub fn hosts(&self, cell: CellId) -> bool {
        matches!(self.replicas.get(&cell), Some(State::OnDisk | State::Running))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_that_is_on_the_disk_starts_once_and_only_what_the_map_wants_starts_again() {
        let [stored, both, wanted] = [0, 1, 2].map(CellId);
        let mut roster = Roster::new(NodeId(1), [stored, both]);
        roster.wanted = [both, wanted].into();
        assert!(roster.hosts(stored) && !roster.hosts(wanted));
        assert_eq!(roster.poll_starts(Time(0)), [stored, both, wanted]);
        [stored, both].into_iter().for_each(|cell| roster.handle_ended(Time(0), cell));
        assert_eq!(roster.poll_starts(Time(1)), []);
        assert_eq!(roster.poll_starts(Time(0) + RESTART_DELAY), [both]);
        assert!(!roster.hosts(stored));
    }
}

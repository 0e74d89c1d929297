//! Demands that the planner finishes, also while the players play on.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use tracing::info;
use unzoned_cell::{CellId, Event, NodeId, Stage, Wish};

use crate::World;
use crate::disk::Volume;
use crate::env::{MS, SECOND};
use crate::world::PATIENCE;

/// What the smallest object costs of `move_bytes_per_s`.
const KEY_BYTES: u64 = 1024;
/// For how long after the last move a cell that is closing counts as still moving.
const CLOSING: u64 = 2 * SECOND;
/// How long after that a replica may take to leave its node. It catches up, gets its vote, and waits for its turn to lead.
const LEAVING: u64 = 8 * SECOND;

impl World {
    pub(crate) fn reshape_under_load(&mut self) {
        info!("calm, with players");
        self.cluster.mend(self.latest_wall_us());
        self.recover_if_asked();
        self.run_while(50 * MS, |world| world.cluster.unhealthy());
    }

    /// Waits until the cluster is healthy and in shape. If nothing is left but to move slots, it is given back the time that
    /// the seed's own `move_bytes_per_s` has cost the busiest replica, for no more objects than the world has stored.
    pub fn settle(&mut self) {
        let (start, before) = (self.now(), self.resettled());
        let (mut end, moving_at) = (start + PATIENCE, Cell::new(start));
        let (leaves, has_left_early) = (|wish: &Wish| !wish.leaving.is_empty(), Cell::new(false));
        loop {
            self.run_while(50 * MS, |world| {
                if !world.cluster.etcd.map.moves.is_empty() {
                    moving_at.set(world.now());
                    has_left_early.set(world.cluster.etcd.map.cells.values().any(leaves));
                }
                world.cluster.unhealthy().filter(|_| world.now() < end)
            });
            let Some(obstacle) = self.cluster.unhealthy() else { return };
            let moved = self
                .resettled()
                .into_iter()
                .map(|(by, now)| now.saturating_sub(*before.get(&by).unwrap_or(&0)));
            let bytes = moved.max().unwrap_or(0).min(self.keys_stored()) * KEY_BYTES;
            end = start + PATIENCE + bytes * SECOND / self.cluster.setup.cell.move_bytes_per_s;
            // A cell that has given up its last slot takes a moment more to close.
            let map = &self.cluster.etcd.map;
            let is_closing = map.cells.values().any(|wish| wish.stage == Stage::Closing)
                && self.now() - moving_at.get() < CLOSING;
            let is_moving = (!map.moves.is_empty() || is_closing) && self.cluster.unwell(true).is_none();
            // The planner moves a drained node's last replicas only once the slots have gone. All must be well soon after.
            let is_leaving = map.moves.is_empty()
                && !has_left_early.get()
                && map.cells.values().any(leaves)
                && self
                    .cluster
                    .unwell_but_for(true, |cell| map.cells.get(&cell).is_some_and(leaves))
                    .is_none();
            if is_leaving && !is_moving {
                end = end.min(moving_at.get() + LEAVING);
            }
            assert!(
                (is_moving || is_leaving) && self.now() < end,
                "no progress: {obstacle}{}",
                self.describe()
            );
        }
    }

    /// How many objects each replica has sent after their slots.
    fn resettled(&self) -> BTreeMap<(NodeId, CellId), u64> {
        let mut counts = BTreeMap::new();
        for node in &self.cluster.nodes {
            let own = node.vitals.process.iter().flat_map(|process| process.count(Event::ObjectsResettled));
            counts.extend(own.map(|(cell, count)| ((node.machine.id, cell), count)));
        }
        counts
    }

    fn keys_stored(&self) -> u64 {
        let volumes = self.cluster.nodes.iter().flat_map(|node| node.machine.disk.volumes.values());
        BTreeSet::from_iter(volumes.flat_map(Volume::keys)).len() as u64
    }
}

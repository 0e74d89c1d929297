//! Demands that the planner finishes, also while the players play on.
//!
//! It has `PATIENCE`, like everything else. The one excuse is a cell that is still retiring because the players made
//! new keys in it faster than the seed allows it to move them, which draws a drain out exponentially. They then play on
//! at a rate that the cell can beat, and it has `PATIENCE` once more.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use tracing::info;
use unzoned_api::Key;
use unzoned_cell::{CellId, Event, Layout, NodeId, Stage};

use crate::disk::Volume;
use crate::env::{MS, SECOND};
use crate::world::PATIENCE;
use crate::{World, unruly};

/// The mover takes at least one batch in each sweep.
const BATCHES_PER_S: u64 = 40;
/// What the smallest object costs of `move_bytes_per_s`.
const KEY_BYTES: u64 = 1024;
/// A batch grows by a key for this much cache: one in 32 of its entries, at 256 bytes each.
const CACHE_PER_KEY: usize = 32 * 256;
/// For how long after the last move a cell that is closing counts as still moving.
const CLOSING: u64 = 2 * SECOND;

impl World {
    pub(crate) fn reshape_under_load(&mut self) {
        info!("calm, with players");
        self.cluster.mend(self.latest_wall_us());
        self.recover_if_asked();
        let batches = |world: &World| world.coverage().times("slots_handed_over");
        let (keys_before, batches_before) = (self.keys_made(), batches(self));
        let layout_before = Layout::clone(&self.cluster.layout());
        let Some(obstacle) = self.reshape_patiently() else { return };

        let (cell, new_keys) = (&self.cluster.setup.cell, &self.keys_made() - &keys_before);
        let layout = self.cluster.layout();
        let retiring = layout.cell_ids().filter(|&it| layout.stage(it) == Some(Stage::Retiring));
        let gained = |cell| {
            new_keys.iter().filter(|key| layout_before.home(key) == cell || layout.home(key) == cell).count()
        };
        let keys = retiring.map(gained).max().unwrap_or(0) as u64;
        let batch_keys = cell.handover_keys.max(cell.cache_bytes / CACHE_PER_KEY);
        let moves_per_s = (batch_keys as u64 * BATCHES_PER_S).min(cell.move_bytes_per_s / KEY_BYTES);
        let made_per_s = keys * SECOND / PATIENCE;
        let moved_per_s = (batches(self) - batches_before) * batch_keys as u64 * SECOND / PATIENCE;
        let is_outrun = made_per_s > moves_per_s && 2 * moved_per_s >= moves_per_s;
        assert!(is_outrun, "no progress: {obstacle}{}", self.describe());

        // At half the mover's pace, new keys add less than a third to the time.
        for habits in self.players.iter_mut().flat_map(|player| &mut player.habits) {
            habits.pause *= (2 * made_per_s).div_ceil(moves_per_s);
        }
        info!(keys, made_per_s, moves_per_s, "the players outrun the mover, and slow down");
        if let Some(obstacle) = self.reshape_patiently() {
            panic!("too slow for {keys} keys at {moves_per_s} a second: {obstacle}{}", self.describe());
        }
    }

    /// Waits until the cluster is healthy and in shape. If nothing is left but to move slots, it is given back the time that
    /// the seed's own `move_bytes_per_s` has cost the busiest replica, for no more objects than the world has stored.
    pub fn settle(&mut self) {
        let (start, before) = (self.now(), self.resettled());
        let (mut end, moving_at) = (start + PATIENCE, Cell::new(start));
        loop {
            self.run_while(50 * MS, |world| {
                if !world.cluster.etcd.map.moves.is_empty() {
                    moving_at.set(world.now());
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
            assert!(is_moving && self.now() < end, "no progress: {obstacle}{}", self.describe());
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

    /// Returns what is still to do after `PATIENCE`.
    fn reshape_patiently(&mut self) -> Option<String> {
        let end = self.now() + PATIENCE - SECOND;
        self.run_while(50 * MS, |world| world.cluster.unhealthy().filter(|_| world.now() < end));
        self.cluster.unhealthy()
    }

    fn keys_stored(&self) -> u64 {
        let volumes = self.cluster.nodes.iter().flat_map(|node| node.machine.disk.volumes.values());
        BTreeSet::from_iter(volumes.flat_map(Volume::keys)).len() as u64
    }

    /// The lists, the callers' ids and the tokens that tasks have named. The cluster keeps an object for each id.
    /// Ids and tokens have stand-ins here, which are spread over the slots just as evenly.
    fn keys_made(&self) -> BTreeSet<Key> {
        let tasks = &self.record.history.tasks;
        let lists = tasks.iter().flat_map(|task| &task.intends).map(|name| Key::new("list", name));
        let ids = tasks.iter().flat_map(|task| &task.id).map(|id| Key::new("id", id));
        let tokens = self.record.calls.iter().flat_map(|((session, seq), (_, call))| {
            (0..unruly::tokens_made(call)).map(move |n| Key::new("token", &format!("{session}-{seq}-{n}")))
        });
        lists.chain(ids).chain(tokens).collect()
    }
}

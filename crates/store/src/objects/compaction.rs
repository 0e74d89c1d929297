//! Merges the tree's tables, in place of the engine.
//!
//! The engine takes one step of compaction after each flush, and at no other time. In a deep tree a step moves less
//! than a flush brings. So it falls behind until it halts all writes, and without writes it takes no more steps.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use fjall::compaction::Leveled;
use fjall::{AbstractTree, Database, Keyspace};
use lsm_tree::compaction::MoveDown;
use parking_lot::Mutex;

use crate::error::Result;

/// With this many flushes unmerged, writes wait for compaction. The engine slows them at 20, and halts them at 30.
const MAX_RUNS: usize = 8;
/// So many flushes are merged at once, into a level of so many tables.
const FIRST_LEVEL_TABLES: u8 = 4;
/// The tree gets another level when each is this many times the one above it.
const MAX_RATIO: f32 = 10.0;
/// The engine looks for the oldest view that is still open only after this many have been closed.
const VIEWS_PER_SURVEY: usize = 10_000;

/// A strategy whose limits are never reached, for the steps that the engine takes by itself.
pub(super) fn never() -> Arc<Leveled> {
    Arc::new(Leveled::default().with_l0_threshold(u8::MAX).with_table_target_size(1 << 48))
}

pub(super) struct Compactor {
    keyspace: Keyspace,
    database: Database,
    table_bytes: u64,
    /// Held for a step.
    turn: Mutex<()>,
    /// The tables that [`Compactor::next_stranded`] has named.
    stranded: Mutex<HashSet<u64>>,
}

impl Compactor {
    pub(super) fn new(database: Database, keyspace: Keyspace, table_bytes: u64) -> Compactor {
        Compactor { keyspace, database, table_bytes, turn: Mutex::new(()), stranded: Mutex::default() }
    }

    /// Merges a few tables, if any are due. Returns whether the tree has changed.
    pub(super) fn step(&self) -> Result<bool> {
        let (_turn, tree) = (self.turn.lock(), &self.keyspace.tree);
        let before = tree.current_version().id();
        match self.above_an_empty_level() {
            Some(level) => tree.compact(Arc::new(MoveDown(level, level + 1)), self.oldest_view()),
            None => tree.compact(self.strategy(), self.oldest_view()),
        }
        .map_err(fjall::Error::from)?;
        if tree.current_version().id() == before {
            if !self.is_behind() {
                return Ok(false);
            }
            // The strategy finds no step if each table of its choice spans too many of the level below.
            tracing::warn!("merging all files of objects at once. Checkpoints wait until that is done");
            tree.major_compact(self.table_bytes, self.oldest_view()).map_err(fjall::Error::from)?;
        }
        self.delete_unused()?;
        Ok(true)
    }

    /// Drops the tables that hold nothing but these keys. Older values of the keys may come to light.
    pub(super) fn drop_tables(&self, keys: Range<Vec<u8>>) -> Result<()> {
        let _turn = self.turn.lock();
        Ok(self.keyspace.tree.drop_range(keys).map_err(fjall::Error::from)?)
    }

    /// Deletes the files of tables that were merged or dropped before the tree's last change, unless a view needs them.
    pub(super) fn delete_unused(&self) -> Result<()> {
        (0..VIEWS_PER_SURVEY).for_each(|_| drop(self.database.snapshot()));
        let mut versions = self.keyspace.tree.get_version_history_lock();
        Ok(versions.maintenance(self.keyspace.path(), self.oldest_view()).map_err(fjall::Error::from)?)
    }

    /// The first key and the size of a table in the last level that is mostly deletions. Each is named once.
    ///
    /// Only a merge ends a deletion. A table that meets nothing in the level below is moved there as it is.
    pub(super) fn next_stranded(&self) -> Option<(Vec<u8>, usize)> {
        let (version, mut named) = (self.keyspace.tree.current_version(), self.stranded.lock());
        let tables =
            version.iter_levels().last()?.iter().flat_map(|run| run.iter()).map(|table| &table.metadata);
        let large = tables.filter(|table| table.file_size > self.table_bytes / 16);
        let stranded = Vec::from_iter(large.filter(|table| 2 * table.tombstone_count > table.item_count));
        *named = stranded.iter().map(|table| table.id).filter(|id| named.contains(id)).collect();
        let table = stranded.into_iter().find(|table| named.insert(table.id))?;
        Some((table.key_range.min().to_vec(), table.file_size as usize))
    }

    pub(super) fn is_behind(&self) -> bool {
        self.keyspace.tree.l0_run_count() >= MAX_RUNS
    }

    fn oldest_view(&self) -> u64 {
        self.database.supervisor.snapshot_tracker.get_seqno_safe_to_gc()
    }

    /// Moves and deletions can empty a level. In a debug build, the engine's strategy panics if it would merge into that.
    fn above_an_empty_level(&self) -> Option<u8> {
        let version = self.keyspace.tree.current_version();
        let is_empty = Vec::from_iter(version.iter_levels().map(|level| level.is_empty()));
        (1..is_empty.len() - 1)
            .rfind(|&level| !is_empty[level] && is_empty[level + 1])
            .map(|level| level as u8)
    }

    fn strategy(&self) -> Arc<Leveled> {
        let version = self.keyspace.tree.current_version();
        let sizes = version.iter_levels().skip(1).map(|level| level.size());
        let sizes = Vec::from_iter(sizes.skip_while(|&bytes| bytes == 0));
        let first_bytes = self.table_bytes * u64::from(FIRST_LEVEL_TABLES);
        let growth = sizes.last().map_or(1.0, |&last_bytes| last_bytes as f32 / first_bytes as f32);
        let strategy = Leveled::default().with_l0_threshold(FIRST_LEVEL_TABLES);
        Arc::new(
            strategy
                .with_table_target_size(self.table_bytes)
                .with_level_ratio_policy(ratios(sizes.len(), growth)),
        )
    }
}

/// How many times each level may be the size of the one above, if the last is `growth` times the first.
///
/// The last level has the world, and those above it may be all garbage. So they grow evenly towards its real size:
/// with a fixed ratio, the one above could be as large as the world.
fn ratios(levels: usize, growth: f32) -> Vec<f32> {
    let between = levels.saturating_sub(2);
    let ratio = growth.powf(1.0 / (between + 1) as f32).clamp(2.0, MAX_RATIO);
    let mut ratios = vec![ratio; between];
    ratios.push(MAX_RATIO * (MAX_RATIO / ratio).powi(between as i32));
    ratios
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_level_above_an_empty_one_is_compacted() {
        let dir = tempfile::tempdir().unwrap();
        let identity = crate::Identity { cluster: "c".into(), node: "n".into() };
        let options = crate::Options::new(dir.path(), identity);
        let (database, keyspace) = crate::objects::engine::open(dir.path(), &options).unwrap();
        // The same key twice, so that the engine cannot move the second table by itself.
        for (byte, level) in [(1, 6), (2, 4)] {
            keyspace.insert("key", vec![byte; 8000]).unwrap();
            keyspace.rotate_memtable_and_wait().unwrap();
            keyspace.tree.compact(Arc::new(MoveDown(0, level)), 0).unwrap();
        }
        let compactor = Compactor::new(database, keyspace.clone(), 1000);
        while compactor.step().unwrap() {}
        assert_eq!(keyspace.tree.table_count(), 1);
        assert_eq!(keyspace.get("key").unwrap().unwrap(), vec![2; 8000]);
    }

    #[test]
    fn the_levels_above_the_last_follow_its_size_and_it_may_grow_tenfold_for_each() {
        assert_eq!(ratios(2, 7.0), [10.0]);
        assert_eq!(ratios(3, 16.0), [4.0, 25.0]);
        assert_eq!(ratios(4, 9000.0), [10.0, 10.0, 10.0]);
    }
}

//! Loads an archive into a world that was founded for that, and then opens it.
//!
//! Each object goes through the log of its home, so it is as durable as any commit. No cell serves a player or
//! rings an alarm until the world has begun, and that is one write in one cell, after every cell is sealed.
//! Every step may be taken twice, so the cure for a crash anywhere is to run the restore again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use unzoned_api::Key;
use unzoned_cell::CellId;
use unzoned_cell::query::{Order, Restore, Step};

use crate::reach::Cluster;
use crate::{Archive, Reach};

/// A load is sent once it is this large. Each cell has one in the making.
const FULL_LOAD_BYTES: usize = 256 << 10;
const LOADS_AT_ONCE: usize = 32;

type Objects = Vec<(Key, Bytes)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restored {
    Now,
    /// The world had been opened from this very backup, so nothing was done.
    Earlier,
}

/// Returns when the world has begun. `patience` is how long a cell may stay out of reach.
pub async fn restore(reach: &impl Reach, archive: &Archive<'_>, patience: Duration) -> Result<Restored> {
    let (cluster, backup) = (Cluster::find(reach, patience).await?, archive.manifest.origin.id);
    ensure!(
        cluster.layout().restored,
        "this cluster holds a live world, and a restore never writes over one. Start new nodes, with empty \
         folders and --await-restore"
    );
    // No slot moves until the world has begun, so cells that are born meanwhile have no part in this.
    let cells = Vec::from_iter(BTreeSet::from_iter(cluster.layout().homes.runs().map(|run| run.holder)));
    let slot_version = archive.manifest.slot_version;
    let advance = async |cells, step| {
        cluster.order_all(cells, Order::Restore(Restore { backup, slot_version, step })).await
    };
    let looks = cluster.order_all(&cells, Order::Cut(0)).await?;
    if looks.values().any(|summary| summary.begun) {
        let is_ours = looks.values().any(|summary| summary.restore.is_some_and(|it| it.backup == backup));
        ensure!(
            is_ours,
            "this cluster is live, from another backup. A restore never writes over a live world"
        );
        return Ok(Restored::Earlier);
    }
    // Of two restores at once, the one that has the first cell has them all.
    advance(&cells[..1], Step::Loading).await?;
    let summaries = advance(&cells, Step::Loading).await?;
    if summaries.values().all(|summary| summary.restore.is_some_and(|it| it.step == Step::Loading)) {
        let loads =
            stream::iter(loads(&cluster, archive)).map(async |load| send(&cluster, backup, load?).await);
        loads.buffer_unordered(LOADS_AT_ONCE).try_collect::<()>().await?;
        reach.tell("all objects are loaded");
    }
    advance(&cells, Step::Sealed).await?;
    let opened_at = reach.now();
    while let Some((&cell, _)) = advance(&cells, Step::Open).await?.iter().find(|(_, summary)| !summary.begun)
    {
        cluster.wait_for(cell, opened_at).await?;
    }
    Ok(Restored::Now)
}

/// The archive's objects, sorted into batches that have one home.
fn loads<R: Reach>(cluster: &Cluster<'_, R>, archive: &Archive<'_>) -> impl Iterator<Item = Result<Objects>> {
    let mut batches = archive.batches().fuse();
    let (mut filling, mut full) = (BTreeMap::<CellId, (Objects, usize)>::new(), Vec::new());
    std::iter::from_fn(move || {
        while full.is_empty() {
            let objects = match batches.next() {
                Some(Ok(objects)) => objects,
                Some(Err(error)) => return Some(Err(error.context("cannot go on with the backup"))),
                None => return filling.pop_first().map(|(_, (objects, _))| Ok(objects)),
            };
            let layout = cluster.layout();
            for (key, bytes) in objects {
                let home = layout.home(&key);
                let (load, size) = filling.entry(home).or_default();
                *size += key.as_str().len() + bytes.len();
                load.push((key, bytes));
                if *size >= FULL_LOAD_BYTES {
                    full.extend(filling.remove(&home).map(|(objects, _)| objects));
                }
            }
        }
        full.pop().map(Ok)
    })
}

async fn send<R: Reach>(cluster: &Cluster<'_, R>, backup: u64, mut objects: Objects) -> Result<()> {
    let began = cluster.reach.now();
    while let Some((first, _)) = objects.first() {
        let layout = cluster.layout();
        let home = layout.home(first);
        let (load, rest): (Objects, Objects) =
            objects.iter().cloned().partition(|(key, _)| layout.home(key) == home);
        match cluster.order(home, Order::Load { backup, objects: load }).await? {
            Some(_) => objects = rest,
            None => cluster.wait_for(home, began).await?,
        }
    }
    Ok(())
}

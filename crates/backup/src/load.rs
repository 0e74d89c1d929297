//! Reads a stretch of a backup's part, and sends its objects to their homes. A tool does that, or a node for it.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{TryStreamExt, stream};
use unzoned_api::channels::Starts;
use unzoned_cell::CellId;
use unzoned_cell::query::Order;

use crate::frames::{Cursor, Objects, Part, Reader};
use crate::reach::Cluster;
use crate::{Folder, Manifest, Reach};

/// If the node that reads a part fails, another does this much again. It counts what is not compressed.
const STRETCH_BYTES: u64 = 32 << 20;
/// A load is sent once it is this large.
const FULL_LOAD_BYTES: usize = 256 << 10;
/// Each cell has one in the making, and all are sent once they have this much together.
const MAX_FILLING_BYTES: usize = 4 << 20;
const LOADS_AT_ONCE: usize = 8;

/// Checks the stretch. Given a cluster and the backup's id, it also loads it. Returns where the next one begins, if any does.
pub(crate) async fn read_stretch<R: Reach>(
    folder: &impl Folder,
    part: Part,
    from: Cursor,
    into: Option<(&Cluster<'_, R>, u64)>,
) -> Result<Option<Cursor>> {
    let (mut reader, mut next) = (Reader::open(folder, "", part, from).await?, Some(from));
    let mut read = async || {
        if reader.plain_bytes >= STRETCH_BYTES {
            return Ok(None);
        }
        let objects = reader.read().await?;
        next = objects.is_some().then_some(reader.at);
        Ok(objects)
    };
    match into {
        Some((cluster, backup)) => load_all(cluster, backup, read).await?,
        None => while read().await?.is_some() {},
    }
    Ok(next)
}

/// Loads all that `read` gives, until that is `None`.
pub(crate) async fn load_all<R: Reach>(
    cluster: &Cluster<'_, R>,
    backup: u64,
    read: impl AsyncFnMut() -> Result<Option<Objects>>,
) -> Result<()> {
    let batches = stream::try_unfold(Some((read, Sorter::default())), async |state| {
        let Some((mut read, mut sorter)) = state else { return anyhow::Ok(None) };
        Ok(Some(match read().await? {
            Some(objects) => (sorter.push(cluster, objects), Some((read, sorter))),
            None => (sorter.take_all(), None),
        }))
    });
    let loads = batches.map_ok(|loads| stream::iter(loads.into_iter().map(anyhow::Ok))).try_flatten();
    loads.try_for_each_concurrent(LOADS_AT_ONCE, |load| send(cluster, backup, load)).await
}

/// The loads in the making, by their home, with their sizes.
#[derive(Default)]
struct Sorter(BTreeMap<CellId, (Objects, usize)>);

impl Sorter {
    /// Returns the loads that are due.
    fn push<R: Reach>(&mut self, cluster: &Cluster<'_, R>, objects: Objects) -> Vec<Objects> {
        let (layout, mut due) = (cluster.layout(), Vec::new());
        for (key, bytes) in objects {
            let home = layout.home(&key);
            let (load, size) = self.0.entry(home).or_default();
            *size += key.as_str().len() + bytes.len();
            load.push((key, bytes));
            if *size >= FULL_LOAD_BYTES {
                due.extend(self.0.remove(&home).map(|(objects, _)| objects));
            }
        }
        if self.0.values().map(|(_, size)| size).sum::<usize>() >= MAX_FILLING_BYTES {
            due.extend(self.take_all());
        }
        due
    }

    fn take_all(&mut self) -> Vec<Objects> {
        std::mem::take(&mut self.0).into_values().map(|(objects, _)| objects).collect()
    }
}

/// Tells the world which history it continues, so that it knows its own listeners' cursors from others.
pub(crate) async fn load_ancestor<R: Reach>(cluster: &Cluster<'_, R>, manifest: &Manifest) -> Result<()> {
    let (restore, starts) = (cluster.layout().start().restore, &manifest.starts);
    let ancestor = (!starts.is_empty()).then(|| Starts::key_before(restore));
    let salvage = manifest.doubts.is_some().then(|| Starts::key_of_salvage(restore));
    let objects = ancestor.into_iter().chain(salvage).map(|key| (key, starts.encode()));
    send(cluster, manifest.origin.id, objects.collect()).await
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

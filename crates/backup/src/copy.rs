//! Copies one cell as a new replica would: a checkpoint, a scan of the store, and the log from that checkpoint on.
//!
//! The store changes during the scan, which does no harm: each object is stamped with the last entry that it
//! reflects. Any replica that has come far enough may serve any piece. If none can, the copy starts again.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{Either, select};
use unzoned_cell::disk::Checkpoint;
use unzoned_cell::query::{ENTRY_OVERHEAD_BYTES, Query, Reply};
use unzoned_cell::{CellId, Era, NodeId};

use crate::frames::Writer;
use crate::reach::{Cluster, RETRY};
use crate::{Folder, Plan, Reach};

/// How many cells are scanned at once. The others wait, since a cell's log must be followed from then on.
const SCANS_AT_ONCE: usize = 4;
/// How long a scan waits for a replica that is far enough, when those that answer are not.
const AWAIT_SOURCE: Duration = Duration::from_secs(3);
/// The log is read at up to this many times the rate of the scan, so that a busy cell can be caught up with.
const TAIL_PACE: u64 = 2;

/// The files of a copy, which last until it is flattened.
pub(crate) struct Files {
    pub checkpoint: String,
    pub scan: String,
    pub log: String,
}

impl Files {
    pub fn of(cell: CellId) -> Files {
        let [checkpoint, scan, log] = ["checkpoint", "scan", "log"].map(|what| format!("{cell}.{what}.tmp"));
        Files { checkpoint, scan, log }
    }

    pub fn remove(&self, folder: &dyn Folder) -> Result<()> {
        Ok([&self.checkpoint, &self.scan, &self.log].into_iter().try_for_each(|name| folder.remove(name))?)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    /// How often the copy has started again.
    pub restarts: u32,
    pub era: Era,
    pub is_scanned: bool,
    /// The last entry that is in the log's file.
    pub tailed: u64,
}

/// What the copies of all cells share.
pub(crate) struct Copier<'a, R> {
    pub cluster: Cluster<'a, R>,
    folder: &'a dyn Folder,
    plan: &'a Plan,
    scanning: Cell<usize>,
    /// When the rate allows the next chunk, of any cell.
    next_chunk: Cell<Duration>,
}

struct Source {
    node: NodeId,
    era: Era,
    checkpoint: Option<Checkpoint>,
}

impl<'a, R: Reach> Copier<'a, R> {
    pub fn new(cluster: Cluster<'a, R>, folder: &'a dyn Folder, plan: &'a Plan) -> Copier<'a, R> {
        Copier { cluster, folder, plan, scanning: Cell::new(0), next_chunk: Cell::default() }
    }

    /// Goes on until it is dropped, or the cell is retired.
    pub async fn follow(&self, cell: CellId, progress: &Cell<Progress>) -> Result<()> {
        while self.cluster.has(cell) {
            self.attempt(cell, progress).await?;
            let restarts = progress.get().restarts + 1;
            progress.set(Progress { restarts, ..Progress::default() });
            ensure!(
                restarts <= self.plan.max_restarts,
                "cell {cell} has dropped its log {restarts} times before it was copied: the backup needs a faster \
                 link or disk, or a higher --mib-per-s"
            );
            if self.cluster.has(cell) {
                self.cluster
                    .reach
                    .tell(&format!("cell {cell}: no replica has what comes next, so its copy starts again"));
            }
            self.cluster.back_off().await;
        }
        Files::of(cell).remove(self.folder)
    }

    /// Returns when the copy cannot be finished.
    async fn attempt(&self, cell: CellId, progress: &Cell<Progress>) -> Result<()> {
        while self.scanning.get() >= SCANS_AT_ONCE {
            self.cluster.reach.sleep(RETRY).await;
        }
        let turn = Turn::take(&self.scanning);
        let Some(Source { node, era, checkpoint }) = self.find_source(cell).await? else { return Ok(()) };
        let (files, since) = (Files::of(cell), checkpoint.as_ref().map_or(0, |it| it.index));
        Writer::create(self.folder, files.checkpoint)?.write(&checkpoint)?;
        drop(checkpoint);
        progress.update(|it| Progress { era, tailed: since, ..it });

        let (objects, log) =
            (Writer::create(self.folder, files.scan)?, Writer::create(self.folder, files.log)?);
        let (scan, tail) =
            (pin!(self.scan(cell, (node, era, since), objects)), pin!(self.tail(cell, progress, log)));
        match select(tail, scan).await {
            Either::Right((Ok(true), tail)) => {
                drop(turn);
                self.cluster.reach.tell(&format!("cell {cell}: copied, and following its log"));
                progress.update(|it| Progress { is_scanned: true, ..it });
                tail.await
            }
            Either::Right((scanned, _)) => scanned.map(drop),
            Either::Left((tailed, _)) => tailed,
        }
    }

    /// A follower, if one will do.
    async fn find_source(&self, cell: CellId) -> Result<Option<Source>> {
        let (cluster, query) = (&self.cluster, Query::Checkpoint { reader: self.plan.origin.id });
        let began = cluster.reach.now();
        while cluster.has(cell) {
            for node in cluster.replicas(cell) {
                if let Some(Reply::Checkpoint { era, checkpoint }) = cluster.ask(node, cell, &query).await {
                    return Ok(Some(Source { node, era, checkpoint }));
                }
            }
            cluster.wait_for(cell, began).await?;
        }
        Ok(None)
    }

    /// False if it cannot be finished.
    async fn scan(&self, cell: CellId, from: (NodeId, Era, u64), mut file: Writer<'_>) -> Result<bool> {
        let (cluster, reach, (mut source, era, since)) = (&self.cluster, self.cluster.reach, from);
        let (mut after, mut served_at) = (None, reach.now());
        // With no checkpoint, all that the cell has is in its log.
        if since == 0 {
            return Ok(true);
        }
        loop {
            let query = Query::Scan { era, since, after: after.clone() };
            let (mut chunk, mut is_gone) = (None, false);
            let mut nodes = cluster.replicas(cell);
            nodes.sort_by_key(|&node| node != source);
            for node in nodes {
                match cluster.ask(node, cell, &query).await {
                    Some(Reply::Objects(objects)) => {
                        (chunk, source) = (Some(objects), node);
                        break;
                    }
                    reply => is_gone |= matches!(reply, Some(Reply::Gone)),
                }
            }
            let Some(objects) = chunk else {
                if !cluster.has(cell) || is_gone && reach.now() >= served_at + AWAIT_SOURCE {
                    return Ok(false);
                }
                cluster.wait_for(cell, served_at).await?;
                continue;
            };
            let Some((last, _)) = objects.last() else { return Ok(true) };
            let before = file.bytes;
            after = Some(last.clone());
            file.write(&objects)?;
            self.next_chunk.update(|at| at.max(reach.now()) + self.plan.time_for(file.bytes - before));
            reach.sleep(self.next_chunk.get().saturating_sub(reach.now())).await;
            served_at = reach.now();
        }
    }

    /// Returns when the entries that come next are gone. It asks the replicas by turns, so that each keeps them.
    async fn tail(&self, cell: CellId, progress: &Cell<Progress>, mut file: Writer<'_>) -> Result<()> {
        let (cluster, reach) = (&self.cluster, self.cluster.reach);
        let mut served_at = reach.now();
        for turn in (0..).take_while(|_| cluster.has(cell)) {
            let Progress { era, tailed, .. } = progress.get();
            let query = Query::Tail { era, reader: self.plan.origin.id, after: tailed };
            let (mut chunk, mut is_gone) = (None, false);
            let nodes = cluster.replicas(cell);
            for &node in nodes.iter().cycle().skip(turn % nodes.len().max(1)).take(nodes.len()) {
                match cluster.ask(node, cell, &query).await {
                    // If another replica has dropped what comes next, one that has no more is merely behind.
                    Some(Reply::Entries(entries)) if !entries.is_empty() || !is_gone => {
                        chunk = Some(entries);
                        break;
                    }
                    reply => is_gone |= matches!(reply, Some(Reply::Gone)),
                }
            }
            match chunk {
                None if is_gone => break,
                None => cluster.wait_for(cell, served_at).await?,
                Some(entries) => {
                    let before = file.bytes;
                    if !entries.is_empty() {
                        file.write(&entries)?;
                    }
                    progress.update(|it| Progress { tailed: tailed + entries.len() as u64, ..it });
                    let bytes = file.bytes - before;
                    // The more cells there are, the less often each is asked.
                    let poll = self.plan.poll * (1 + cluster.layout().cells.len() as u32 / 100);
                    // A full answer of small entries has few bytes.
                    let counted = bytes + (entries.len() * ENTRY_OVERHEAD_BYTES) as u64;
                    let is_behind = counted >= self.plan.large_tail_bytes;
                    reach.sleep(if is_behind { self.plan.time_for(bytes / TAIL_PACE) } else { poll }).await;
                    served_at = reach.now();
                }
            }
        }
        Ok(())
    }
}

/// One of the few places among the scans, for as long as it is kept.
struct Turn<'a>(&'a Cell<usize>);

impl<'a> Turn<'a> {
    fn take(scanning: &'a Cell<usize>) -> Turn<'a> {
        scanning.update(|count| count + 1);
        Turn(scanning)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.update(|count| count - 1);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures_util::FutureExt;
    use unzoned_cell::{Config, Layout};

    use super::*;
    use crate::{InMemory, Origin};

    const ENTRIES_PER_S: u64 = 60_000;
    const LASTS: Duration = Duration::from_secs(3);

    /// One replica, whose log grows steadily and is gone after `LASTS`. Time passes only in sleeps.
    struct Busy {
        entry: Bytes,
        now: Cell<Duration>,
    }

    impl Reach for Busy {
        async fn layout(&self) -> Option<Layout> {
            Some(Layout::founded(vec![NodeId(1)], vec![vec![NodeId(1)]], true))
        }

        async fn ask(&self, _: NodeId, _: CellId, query: &Query) -> Option<Reply> {
            let Query::Tail { after, .. } = query else { return None };
            let committed = ENTRIES_PER_S * self.now().as_millis() as u64 / 1000;
            let room = Config::default().snapshot_chunk_bytes as u64 / 2;
            let fitting = room / (self.entry.len() + ENTRY_OVERHEAD_BYTES) as u64 + 1;
            let entries = vec![self.entry.clone(); fitting.min(committed - after) as usize];
            Some(if self.now() < LASTS { Reply::Entries(entries) } else { Reply::Gone })
        }

        async fn sleep(&self, time: Duration) {
            self.now.update(|now| now + time);
        }

        fn now(&self) -> Duration {
            self.now.get()
        }

        fn name(&self, node: NodeId) -> String {
            node.to_string()
        }

        fn tell(&self, _: &str) {}
    }

    #[test]
    fn a_copy_keeps_up_with_a_busy_log_however_small_its_entries_are() {
        for size in [200, 30, 5, 0] {
            let busy = Busy { entry: vec![0; size].into(), now: Cell::default() };
            let (folder, plan) = (InMemory::default(), Plan::new(Origin::default()));
            let progress = Cell::<Progress>::default();
            let follow = async {
                let copier = Copier::new(Cluster::find(&busy, plan.patience).await?, &folder, &plan);
                copier.tail(CellId(0), &progress, Writer::create(&folder, "log".into())?).await
            };
            follow.now_or_never().expect("nothing waits").unwrap();
            let behind = ENTRIES_PER_S * LASTS.as_secs() - progress.get().tailed;
            assert!(behind <= ENTRIES_PER_S / 5, "it is {behind} entries of {size} bytes behind");
        }
    }
}

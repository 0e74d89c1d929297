//! Loads an archive into a world that was founded for that, and then opens it.
//!
//! Each object goes through the log of its home, so it is as durable as any commit. No cell serves a player or
//! rings an alarm until the world has begun, and that is one write in one cell, after every cell is sealed.
//! Every step may be taken twice, so the cure for a crash anywhere is to run the restore again.
//!
//! `recover` may take a cell back meanwhile. So it is sealed only in the era in which its load began, and is otherwise
//! loaded again. A cell that is sealed thus has all of its objects.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use unzoned_cell::query::{Order, Restore, Step, Summary};
use unzoned_cell::{Era, NodeId};

use crate::call::{self, Answer, Caller, Load};
use crate::frames::{Cursor, Part};
use crate::load::{load_all, load_ancestor, read_stretch};
use crate::reach::Cluster;
use crate::{Archive, Dispatch, Folder, Manifest, Place};

const PARTS_AT_ONCE_HERE: usize = 8;
const PARTS_AT_ONCE_ON_A_NODE: usize = 2;

/// Who reads the backup.
pub enum Source<'a, F> {
    /// The tool does.
    Here(&'a Archive<F>),
    /// The nodes do, side by side, if it is a plain backup. `run` must differ each time.
    Shared { manifest: &'a Manifest, place: &'a Place, run: u64 },
}

impl<F> Source<'_, F> {
    pub fn manifest(&self) -> &Manifest {
        match self {
            Source::Here(archive) => &archive.manifest,
            Source::Shared { manifest, .. } => manifest,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restored {
    Now,
    /// The world had been opened from this very backup, so nothing was done.
    Earlier,
}

/// The [id](crate::Origin::id) of the backup that a restore has begun to load here, if one has.
pub async fn restore_begun(reach: &impl Dispatch, patience: Duration) -> Result<Option<u64>> {
    let cluster = Cluster::find(reach, patience).await?;
    let looks = cluster.order_all(&cluster.cells(), Order::Cut(0)).await?;
    Ok(looks.values().find_map(|summary| Some(summary.restore?.backup)))
}

/// Returns when the world has begun. `patience` is how long a cell may stay out of reach.
pub async fn restore(
    reach: &impl Dispatch,
    source: &Source<'_, impl Folder>,
    patience: Duration,
) -> Result<Restored> {
    let (cluster, backup) = (Cluster::find(reach, patience).await?, source.manifest().origin.id);
    ensure!(
        cluster.layout().restored,
        "this cluster holds a live world, and a restore never writes over one. Start new nodes, with empty \
         folders, --await-restore and another --cluster-name. Nodes that have joined this world may hold part of it: \
         `drain` them before you empty their folders"
    );
    // No slot moves until the world has begun, so cells that are born meanwhile have no part in this.
    let cells = Vec::from_iter(BTreeSet::from_iter(cluster.layout().homes.runs().map(|run| run.holder)));
    let looks = cluster.order_all(&cells, Order::Cut(0)).await?;
    if looks.values().any(|summary| summary.begun) {
        let is_ours = looks.values().any(|summary| summary.restore.is_some_and(|it| it.backup == backup));
        ensure!(
            is_ours,
            "this cluster is live, from another backup. A restore never writes over a live world"
        );
        return Ok(Restored::Earlier);
    }
    let loader = match *source {
        Source::Here(archive) => Loader::Tool(archive),
        Source::Shared { manifest, place, run } => {
            let caller = Caller::new(reach, run, patience);
            let nodes = Readers { cluster: &cluster, caller, manifest, place, records: RefCell::default() };
            nodes.read_all(None).await.with_context(|| format!("the backup in {place} is refused"))?;
            Loader::Nodes(nodes)
        }
    };
    let (slot_version, mut summaries) = (source.manifest().slot_version, looks);
    let mut waits_since = reach.now();
    loop {
        let step_of = |summary: &Summary| summary.restore.filter(|it| it.backup == backup).map(|it| it.step);
        let least = summaries.values().map(step_of).min().flatten();
        ensure!(
            least >= Some(Step::Sealed) || summaries.values().all(|it| step_of(it) < Some(Step::Open)),
            "a cell has lost part of the backup, and others have been opened. Restore it into a new cluster"
        );
        let step = match least {
            None => Step::Loading,
            Some(Step::Loading) => {
                loader.load(&cluster).await.context("cannot go on with the backup")?;
                load_ancestor(&cluster, source.manifest()).await?;
                reach.tell("all objects are loaded");
                Step::Sealed
            }
            Some(Step::Sealed) => {
                waits_since = reach.now();
                Step::Open
            }
            Some(Step::Open) => match summaries.iter().find(|(_, summary)| !summary.begun) {
                Some((&cell, _)) => cluster.wait_for(cell, waits_since).await.map(|()| Step::Open)?,
                None => return Ok(Restored::Now),
            },
        };
        let restore = Restore { backup, slot_version, step };
        let order = |cell| Order::Restore(restore, summaries.get(&cell).map_or(Era(0), |it| it.era));
        // Of two restores at once, the one that has the first cell has them all.
        if step == Step::Loading {
            cluster.order(cells[0], order(cells[0])).await?;
        }
        summaries = cluster.order_each(&cells, order).await?;
    }
}

enum Loader<'a, D, F> {
    Tool(&'a Archive<F>),
    Nodes(Readers<'a, D>),
}

impl<D: Dispatch, F: Folder> Loader<'_, D, F> {
    /// Cells that are sealed ignore their share.
    async fn load(&self, cluster: &Cluster<'_, D>) -> Result<()> {
        match self {
            Loader::Tool(archive) => load_here(cluster, archive).await,
            Loader::Nodes(nodes) => {
                nodes
                    .read_all(Some(Load { backup: nodes.manifest.origin.id, patience: cluster.patience }))
                    .await
            }
        }
    }
}

async fn load_here<D: Dispatch>(cluster: &Cluster<'_, D>, archive: &Archive<impl Folder>) -> Result<()> {
    if !archive.is_plain() {
        // Its parts must be read in order, the latest first.
        let mut contents = archive.contents();
        return load_all(cluster, archive.manifest.origin.id, async || contents.read().await).await;
    }
    let load = async |part: &Part| {
        let mut next = Some(Cursor::default());
        while let Some(from) = next {
            next = read_stretch(&archive.folder, *part, from, Some((cluster, archive.manifest.origin.id)))
                .await?;
        }
        Ok(())
    };
    stream::iter(&archive.manifest.parts).map(load).buffer_unordered(PARTS_AT_ONCE_HERE).try_collect().await
}

/// The nodes, as readers of a backup that they all can see.
struct Readers<'a, D> {
    cluster: &'a Cluster<'a, D>,
    caller: Caller<'a, D>,
    manifest: &'a Manifest,
    place: &'a Place,
    records: RefCell<BTreeMap<NodeId, Record>>,
}

/// The least is asked next.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    /// Unless it has answered since.
    silent_at: Option<Duration>,
    stretches_under_way: usize,
}

impl<D: Dispatch> Readers<'_, D> {
    async fn read_all(&self, load: Option<Load>) -> Result<()> {
        let at_once = PARTS_AT_ONCE_ON_A_NODE * self.cluster.layout().nodes.len().max(1);
        let reads = stream::iter(&self.manifest.parts).map(|&part| self.read(part, load));
        self.caller.during(reads.buffer_unordered(at_once).try_collect()).await
    }

    async fn read(&self, part: Part, load: Option<Load>) -> Result<()> {
        let reach = self.cluster.reach;
        let (mut next, mut answered_at) = (Some(Cursor::default()), reach.now());
        while let Some(from) = next {
            let record = |node: &NodeId| self.records.borrow().get(node).copied().unwrap_or_default();
            let node = self
                .cluster
                .layout()
                .nodes
                .iter()
                .copied()
                .min_by_key(record)
                .context("the cluster has no nodes")?;
            self.records.borrow_mut().entry(node).or_default().stretches_under_way += 1;
            let step = call::Step::Read { place: self.place.clone(), part, from, load };
            let answer = self.caller.step(node, part.number, step).await;
            let silent_at = answer.is_none().then(|| reach.now());
            let stretches_under_way = record(&node).stretches_under_way - 1;
            self.records.borrow_mut().insert(node, Record { silent_at, stretches_under_way });
            match answer {
                Some(Answer::Read(cursor)) => (next, answered_at) = (cursor, reach.now()),
                Some(Answer::Failed(why)) => bail!("as {} reads it, {why}", reach.name(node)),
                Some(Answer::Full) => {
                    answered_at = reach.now();
                    self.cluster.back_off().await;
                }
                _ => {
                    ensure!(
                        reach.now() < answered_at + self.cluster.patience,
                        "no node answers: see `status`"
                    );
                    self.cluster.back_off().await;
                }
            }
        }
        Ok(())
    }
}

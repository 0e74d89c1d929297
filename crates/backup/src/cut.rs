//! Takes a backup: copies every cell, and then has them all cut their logs at one moment of the world.
//!
//! 1. Every scan is finished. So no object that was read reflects anything after what follows.
//! 2. Each leader commits an entry, and says which cuts its log has. All that was acknowledged is before that entry.
//! 3. Each is ordered to log a cut with a higher number than any. Their mail passes it on sooner than we can.
//! 4. Each log is copied up to that order. In each, the backup ends at the first cut with that number or a higher one.
//!
//! Nothing is locked or promised, so backups may overlap, and one that dies leaves nothing behind in the cluster.
//! If a copy starts again or the cells change meanwhile, the steps are taken anew.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future};
use unzoned_cell::query::{Order, Summary};
use unzoned_cell::{CellId, Layout};

use crate::copy::{Copier, Progress};
use crate::flatten::flatten;
use crate::reach::Cluster;
use crate::tears::tears;
use crate::{Folder, Manifest, Origin, Reach};

#[derive(Clone, Debug)]
pub struct Plan {
    pub origin: Origin,
    /// Take whatever can be had of a world whose cells disagree, and say what is doubtful.
    pub salvage: bool,
    /// With `salvage`: the cells of which nothing is left.
    pub without: Vec<CellId>,
    /// The rate at which objects are read, from all cells together.
    pub bytes_per_s: u64,
    /// How long a cell may stay out of reach.
    pub patience: Duration,
    pub max_restarts: u32,
    /// How often a log is asked for more, unless its last answer was as large as `large_tail_bytes`,
    /// counted as the replica counts it.
    pub poll: Duration,
    pub large_tail_bytes: u64,
    /// The most of one cell's log that is in memory at a time.
    pub memory_bytes: usize,
}

impl Plan {
    pub fn new(origin: Origin) -> Plan {
        Plan {
            origin,
            salvage: false,
            without: Vec::new(),
            bytes_per_s: 32 << 20,
            patience: Duration::from_secs(60),
            max_restarts: 20,
            poll: Duration::from_millis(100),
            large_tail_bytes: 128 << 10,
            memory_bytes: 256 << 20,
        }
    }

    pub(crate) fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_s.max(1) as f64)
    }

    fn cells<R: Reach>(&self, cluster: &Cluster<'_, R>) -> Vec<CellId> {
        cluster.cells().into_iter().filter(|cell| !self.without.contains(cell)).collect()
    }
}

/// A moment of the world that the copies reach.
pub(crate) struct Cut {
    pub number: u64,
    pub layout: Layout,
    pub cells: Vec<CellId>,
    /// What cells that have gone on from survivors are known to lack.
    pub tears: Vec<String>,
}

type Copies = BTreeMap<CellId, Rc<Cell<Progress>>>;

/// Backs the world up into an empty folder. After an error, what is in the folder does not pass for a backup.
pub async fn back_up(reach: &impl Reach, folder: &dyn Folder, plan: &Plan) -> Result<Manifest> {
    let copier = Copier::new(Cluster::find(reach, plan.patience).await?, folder, plan);
    let cluster = &copier.cluster;
    let follow = async |cell, progress: Rc<Cell<Progress>>| copier.follow(cell, &progress).await;
    let (mut copies, mut following) = (Copies::new(), FuturesUnordered::new());
    let cut = loop {
        let cells = plan.cells(cluster);
        for &cell in &cells {
            // A copy that nobody else holds has ended. Only a stale layout brings its cell back.
            if copies.get(&cell).is_none_or(|progress| Rc::strong_count(progress) == 1) {
                following.push(follow(cell, copies.entry(cell).insert_entry(Rc::default()).get().clone()));
            }
        }
        let failure = following.by_ref().filter_map(|ended| future::ready(ended.err()));
        let mut failure = failure.chain(futures_util::stream::pending());
        match select(pin!(try_cut(cluster, plan, &cells, &copies)), failure.next()).await {
            Either::Left((cut, _)) => match cut? {
                Some(cut) => break cut,
                None => continue,
            },
            Either::Right((error, _)) => return Err(error.expect("the stream has no end")),
        }
    };
    drop(following);
    reach.tell("the cut is made, and the rest needs no node");
    for &cell in copies.keys().filter(|cell| !cut.cells.contains(cell)) {
        crate::copy::Files::of(cell).remove(folder)?;
    }
    flatten(folder, plan, &cut)
}

/// `None` if the copies are not ready, or have changed.
async fn try_cut<R: Reach>(
    cluster: &Cluster<'_, R>,
    plan: &Plan,
    cells: &[CellId],
    copies: &Copies,
) -> Result<Option<Cut>> {
    let first = cluster.layout();
    cluster.reach.sleep(plan.poll).await;
    let before: BTreeMap<CellId, Progress> = cells.iter().map(|&cell| (cell, copies[&cell].get())).collect();
    if before.values().any(|progress| !progress.is_scanned) {
        return Ok(None);
    }
    let summaries = cluster.order_all(cells, Order::Cut(0)).await?;
    check_fit(plan, cells, &summaries)?;
    let number = summaries.values().map(|summary| summary.cut).max().unwrap_or(0) + 1;
    let cut = cluster.order_all(cells, Order::Cut(number)).await?;

    // A cell that anybody had dealt with before the cut is in the layout of that one's node by now.
    let is_fresh = cluster.refresh().await;
    let layout = Layout::clone(&cluster.layout());
    // Or it has been retired again, and may have held part of the world at the cut.
    let none_came_and_went = layout.births == first.births && layout.cell_ids().eq(first.cell_ids());
    let is_same_world = is_fresh && none_came_and_went && plan.cells(cluster) == cells;
    let is_of_copy = |(cell, summary): (&CellId, &Summary)| summary.era == before[cell].era;
    if !is_same_world
        || [&summaries, &cut].iter().any(|all| all.len() < cells.len() || !all.iter().all(is_of_copy))
    {
        return Ok(None);
    }
    for (cell, summary) in &cut {
        loop {
            let progress = copies[cell].get();
            if progress.restarts != before[cell].restarts {
                return Ok(None);
            }
            if progress.tailed >= summary.index {
                break;
            }
            cluster.reach.sleep(plan.poll).await;
        }
    }
    let is_unbroken = before.iter().all(|(cell, before)| copies[cell].get().restarts == before.restarts);
    let tears = tears(&layout, &cut);
    Ok(is_unbroken.then(|| Cut { number, layout, cells: cells.to_vec(), tears }))
}

fn check_fit(plan: &Plan, cells: &[CellId], summaries: &BTreeMap<CellId, Summary>) -> Result<()> {
    // If cells have been retired meanwhile, only newborn ones may have answered. No cut is made of those alone.
    let is_partial = summaries.is_empty() || summaries.len() < cells.len();
    let has_begun = is_partial || summaries.values().any(|summary| summary.begun);
    ensure!(
        has_begun,
        "the world has not begun, so there is nothing to back up. Is it still being restored?"
    );
    let held = summaries.iter().find(|(_, summary)| summary.held_at.is_some()).filter(|_| !plan.salvage);
    held.map_or(Ok(()), |(cell, _)| {
        anyhow::bail!(
            "cell {cell} has lost its majority, and may lack commits: finish `recover`, or pass --salvage"
        )
    })
}

#[cfg(test)]
mod tests {
    use unzoned_cell::SlotMap;

    use super::*;

    #[test]
    fn a_world_is_taken_for_one_that_has_not_begun_only_if_every_cell_says_so() {
        let plan = Plan::new(Origin { id: 1, world: "world".into(), game: "game".into(), began_ms: 0 });
        let newborn = Summary {
            index: 1,
            era: Default::default(),
            cut: 0,
            begun: false,
            restore: None,
            held_at: None,
            tallies: Default::default(),
            homes: SlotMap::founded(1),
            elders: Some(vec![CellId(0)]),
        };
        let answers = BTreeMap::from([(CellId(1), newborn)]);
        assert!(check_fit(&plan, &[CellId(0), CellId(1)], &answers).is_ok());
        assert!(check_fit(&plan, &[CellId(1)], &answers).is_err());
    }
}

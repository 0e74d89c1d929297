//! Has every cell cut its log at one moment of the world, and its replicas' nodes hold what it has there.
//!
//! 1. Each leader commits an entry, and says which cuts its log has. All that was acknowledged is before that entry.
//! 2. The nodes are told a number that is higher than any. Each takes a snapshot of its replica, from before that cut.
//!    The leaders confirm that no other backup has made it meanwhile, which a replica that is behind cannot know.
//! 3. Each leader is ordered to log the cut. Their mail passes it on sooner than we can.
//! 4. Each node keeps the log from its snapshot on. The moment is the first cut with that number or a higher one.
//!
//! Nothing is locked, so backups may overlap. If the cells change meanwhile, the steps are taken anew.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use unzoned_api::channels::Starts;
use unzoned_cell::query::{Order, Summary};
use unzoned_cell::{CellId, Layout};

use crate::call::Moment;
use crate::holders::{Holders, Tool};
use crate::reach::AT_ONCE;
use crate::recover::check_no_majority_is_back;
use crate::tears::tears;
use crate::{Dispatch, Plan};

/// A moment of the world.
pub(crate) struct Cut {
    pub layout: Layout,
    pub cells: Vec<CellId>,
    /// What cells that have gone on from survivors are known to lack.
    pub tears: Vec<String>,
    pub starts: Starts,
}

/// See [`Step::Hold`](crate::call::Step::Hold) for `follows`.
pub(crate) async fn make_cut(
    tool: &Tool<'_, impl Dispatch>,
    follows: Option<u64>,
) -> Result<(Cut, Vec<Holders>)> {
    loop {
        match try_cut(tool, follows).await? {
            Some(cut) => return Ok(cut),
            None => tool.cluster.back_off().await,
        }
    }
}

/// `None` if the cells have changed, or another backup has come between.
async fn try_cut(
    tool: &Tool<'_, impl Dispatch>,
    follows: Option<u64>,
) -> Result<Option<(Cut, Vec<Holders>)>> {
    let Tool { cluster, plan, .. } = tool;
    let cells_now =
        || Vec::from_iter(cluster.cells().into_iter().filter(|cell| !plan.without.contains(cell)));
    let (first, cells) = (cluster.layout(), cells_now());
    ensure!(!cells.is_empty(), "--without names every cell of the map, so there is nothing to back up");
    let before = cluster.order_all(&cells, Order::Cut(0)).await?;
    for (&cell, _) in before.iter().filter(|(_, summary)| summary.held_at.is_some()) {
        check_no_majority_is_back(cluster, cell).await?;
    }
    check_fit(plan, &cells, &before)?;
    if before.len() < cells.len() {
        return Ok(None);
    }
    let (cut, founders) = (before.values().map(|summary| summary.cut).max().unwrap_or(0) + 1, first.founders);
    let hold = |(&cell, summary): (&CellId, &Summary)| {
        Holders::find(tool, Moment { cell, era: summary.era, cut, founders }, follows)
    };
    let holders = stream::iter(&before).map(hold).buffer_unordered(AT_ONCE).try_collect().await?;
    if cluster.order_all(&cells, Order::Cut(0)).await?.values().any(|summary| summary.cut >= cut) {
        return Ok(None);
    }
    let after = cluster.order_all(&cells, Order::Cut(cut)).await?;

    // A cell that anybody had dealt with before the cut is in the layout of that one's node by now.
    let is_fresh = cluster.refresh().await;
    let layout = Layout::clone(&cluster.layout());
    // Or it has been retired again, and may have held part of the world at the cut.
    let none_came_and_went = layout.births == first.births && layout.cell_ids().eq(first.cell_ids());
    let is_same_world = is_fresh && none_came_and_went && cells_now() == cells;
    let is_same_era = cells.iter().all(|cell| after.get(cell).is_some_and(|it| it.era == before[cell].era));
    let starts = layout.starts(after.values().flat_map(|summary| summary.eras.iter().copied()));
    Ok((is_same_world && is_same_era)
        .then(|| (Cut { tears: tears(&layout, &after), starts, layout, cells }, holders)))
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
    use crate::Origin;

    #[test]
    fn a_world_is_taken_for_one_that_has_not_begun_only_if_every_cell_says_so() {
        let plan = Plan::new(Origin { id: 1, world: "world".into(), game: "game".into(), began_ms: 0 });
        let newborn = Summary {
            index: 1,
            era: Default::default(),
            is_settled: true,
            eras: Vec::new(),
            cut: 0,
            begun: false,
            restore: None,
            held_at: None,
            is_accepted_loss: false,
            filled_to: Default::default(),
            tallies: Default::default(),
            homes: SlotMap::founded(1),
            elders: Some(vec![CellId(0)]),
        };
        let answers = BTreeMap::from([(CellId(1), newborn)]);
        assert!(check_fit(&plan, &[CellId(0), CellId(1)], &answers).is_ok());
        assert!(check_fit(&plan, &[CellId(1)], &answers).is_err());
    }
}

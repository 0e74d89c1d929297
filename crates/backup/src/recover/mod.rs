//! Goes on after cells have lost their majority for good.
//!
//! 1. [`survey`](fn@survey) finds those cells and their survivors, and changes nothing.
//! 2. The survivors found each cell again. It is then *held*: it commits notes, and runs nothing.
//! 3. Every cell is asked how far it has come with every held one. If any has acted on something that the
//!    survivors lack, the world cannot go on as it is, and the cells stay held, for a salvage.
//! 4. Each held cell notes its own era. Until then it gives way if the lost replicas return. If that era is too low
//!    to make numbers skip, it notes one for them too.
//! 5. Every cell stops taking mail from the lost replicas. That is checked once more, and the cells are released.
//!
//! The cure for a crash anywhere is to run it again. After `accept-loss` a cell takes the second step by itself.

mod looks;
mod survey;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use unzoned_cell::planted::{self, Bug};
use unzoned_cell::query::{Decree, Order, Query, Summary};
use unzoned_cell::{CellId, Era, NodeId};

pub(crate) use self::looks::check_no_majority_is_back;
pub use self::survey::{Wreck, survey};
use crate::Reach;
use crate::reach::{Cluster, RETRY};
use crate::tears::tears;

/// How long the map gets to show a new era. If etcd is down, it never will.
const MAP_FOLLOWS_IN: Duration = Duration::from_secs(3);

/// Has no effect. But only a leader with a majority can commit it, and one without may stay for two election timeouts.
const PROOF: Order = Order::Fence(Vec::new());

const OVERTAKEN: &str =
    "the held cells have changed: another `recover` is at work, or lost nodes have returned";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// These cells go on in the same world. None do, if there was nothing to recover.
    InPlace(Vec<CellId>),
    /// The world cannot go on, for these reasons. Salvage it, or restore a backup.
    Torn(Vec<String>),
}

/// Gives up the `lost` replicas of these cells for good. It also finishes what an earlier run began.
pub async fn recover(
    reach: &impl Reach,
    wrecks: &[Wreck],
    lost: &[NodeId],
    patience: Duration,
) -> Result<Verdict> {
    let cluster = Cluster::find(reach, patience).await?;
    let (gone, wrecks): (Vec<&Wreck>, Vec<&Wreck>) =
        wrecks.iter().partition(|wreck| wreck.survivors.is_empty());
    future::try_join_all(wrecks.iter().map(|wreck| refound(&cluster, wreck))).await?;
    if !gone.is_empty() {
        return Ok(Verdict::Torn(
            gone.iter().map(|it| format!("no replica of cell {} is left", it.cell)).collect(),
        ));
    }
    release(&cluster, lost, Comparison::after(&cluster, PROOF).await?).await
}

/// Lets the cells go on that are held after `accept-loss`, unless others have acted on what they lack.
pub async fn release_accepted_losses(reach: &impl Reach, patience: Duration) -> Result<Verdict> {
    let cluster = Cluster::find(reach, patience).await?;
    let first = Comparison::after(&cluster, PROOF).await?;
    for (cell, _) in first.held() {
        ensure!(first.summaries[&cell].is_accepted_loss, "cell {cell} waits for `recover`");
    }
    release(&cluster, &[], first).await
}

/// What all cells say after one order.
struct Comparison {
    summaries: BTreeMap<CellId, Summary>,
    tears: Vec<String>,
}

impl Comparison {
    async fn after<R: Reach>(cluster: &Cluster<'_, R>, order: Order) -> Result<Comparison> {
        loop {
            let (layout, cells) = (cluster.layout(), cluster.cells());
            let summaries = cluster.order_all(&cells, order.clone()).await?;
            if cluster.refresh().await && cluster.cells() == cells {
                let tears =
                    if planted::is(Bug::TrustSurvivors) { Vec::new() } else { tears(&layout, &summaries) };
                return Ok(Comparison { summaries, tears });
            }
        }
    }

    fn eras(&self, counts: fn(&Summary) -> bool) -> Vec<(CellId, Era)> {
        self.summaries.iter().filter(|(_, it)| counts(it)).map(|(&cell, it)| (cell, it.era)).collect()
    }

    fn held(&self) -> Vec<(CellId, Era)> {
        self.eras(|it| it.held_at.is_some())
    }

    /// A fence that puts numbers above all that the lost tasks gave, unless the new eras do. Each was chosen by a clock,
    /// and perhaps by a map that lacked another cell's.
    fn raise(&self, of_map: Era) -> Option<(CellId, Era)> {
        let new =
            self.eras(|it| it.held_at.is_some() && !it.is_settled).into_iter().map(|(_, era)| era).max()?;
        let of_map = Some(of_map).filter(|&era| era > new);
        let used = self.summaries.values().map(Summary::last_era).chain(of_map).max()?;
        let [new_s, used_s] = [new, used].map(|era| era.began_us() / 1_000_000);
        (new_s <= used_s).then(|| (CellId::NUMBERING, used.next(used_s + 2, NodeId(0))))
    }
}

/// The `first` comparison has fenced nothing, so if it fails the lost replicas are still of use, should they return.
async fn release<R: Reach>(cluster: &Cluster<'_, R>, lost: &[NodeId], first: Comparison) -> Result<Verdict> {
    let (reach, held) = (cluster.reach, first.held());
    if held.is_empty() {
        return Ok(Verdict::InPlace(Vec::new()));
    }
    // The survivors may die too, and whoever goes on from others must outrank what these have done meanwhile.
    let give_up = reach.now() + MAP_FOLLOWS_IN;
    let is_in_map =
        |(cell, era): &(CellId, Era)| cluster.layout().cells.get(cell).is_none_or(|it| it.era >= *era);
    while first.tears.is_empty() && !held.iter().all(is_in_map) && reach.now() < give_up {
        reach.sleep(RETRY).await;
        cluster.refresh().await;
    }
    let check_none_is_back = async |&(cell, _): &(CellId, Era)| {
        let looked = looks::look_everywhere(cluster, cell).await?;
        looks::check_are_lost(reach, cell, &looked, lost)?;
        looks::check_one_era(reach, cell, &looked)?;
        looks::check_none_is_ahead(reach, cell, &looked, &first.summaries[&cell])
    };
    let at_once = looks::cells_at_once(&cluster.layout());
    stream::iter(&held).map(check_none_is_back).buffered(at_once).try_collect::<()>().await?;
    if !first.tears.is_empty() {
        return Ok(Verdict::Torn(first.tears));
    }

    let raise = first.raise(cluster.layout().last_era);
    let settle =
        |&own: &(CellId, Era)| cluster.order(own.0, Order::Fence([own].into_iter().chain(raise).collect()));
    let settled = future::try_join_all(held.iter().map(settle)).await?;
    ensure!(settled.iter().flatten().map(|it| it.era).eq(held.iter().map(|&(_, era)| era)), OVERTAKEN);
    // Not only those of the held cells: survivors may have missed an earlier fence.
    let mut fences = first.eras(|it| it.era > Era(0));
    // An earlier run may have raised the numbers in some cells only.
    let last = first.summaries.values().chain(settled.iter().flatten()).map(Summary::last_era).max();
    let raised = last.filter(|&last| fences.iter().all(|&(_, era)| era < last));
    fences.extend(raised.map(|era| (CellId::NUMBERING, era)));
    let second = Comparison::after(cluster, Order::Fence(fences)).await?;
    if !second.tears.is_empty() {
        return Ok(Verdict::Torn(second.tears));
    }
    ensure!(second.held() == held, OVERTAKEN);
    future::try_join_all(held.iter().map(|&(cell, era)| cluster.order(cell, Order::Release(era)))).await?;
    Ok(Verdict::InPlace(held.into_iter().map(|(cell, _)| cell).collect()))
}

/// Returns when the cell has a leader, even if that is because its majority has come back.
async fn refound<R: Reach>(cluster: &Cluster<'_, R>, wreck: &Wreck) -> Result<()> {
    let query = Query::Refound(Decree { survivors: wreck.survivors.clone(), origin: wreck.origin.clone() });
    let began = cluster.reach.now();
    loop {
        future::join_all(wreck.survivors.iter().map(|&node| cluster.ask(node, wreck.cell, &query))).await;
        let nodes = [&wreck.survivors[..], &wreck.outdone, &cluster.replicas(wreck.cell)].concat();
        let leaders = Vec::from_iter(looks::leaders(&looks::look(cluster, wreck.cell, &nodes).await.0));
        if !leaders.is_empty() && !leaders.iter().any(|node| wreck.outdone.contains(node)) {
            return Ok(());
        }
        cluster.wait_for(wreck.cell, began).await?;
    }
}

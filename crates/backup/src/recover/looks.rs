//! What the nodes that answer have of a cell, and whether a recovery would pass one of them over.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future;
use unzoned_cell::query::{Looks, Query, Reply, Summary};
use unzoned_cell::{CellId, Era, Layout, NodeId};

use crate::Reach;
use crate::reach::{AT_ONCE, Cluster, RETRY};

/// Every node is asked about a cell that has no leader, and each question takes a socket.
const LOOKS_AT_ONCE: usize = 4000;
/// How long a node that has just started gets to open its replicas.
const STARTS_WITHIN: Duration = Duration::from_secs(6);

pub(super) fn cells_at_once(layout: &Layout) -> usize {
    (LOOKS_AT_ONCE / layout.nodes.len().max(1)).clamp(1, AT_ONCE)
}

/// What each node that answers has of the cell.
pub(super) type Looked = BTreeMap<NodeId, Option<Looks>>;

/// Also names a node that is there, and may have data, but cannot say.
pub(super) async fn look<R: Reach>(
    cluster: &Cluster<'_, R>,
    cell: CellId,
    nodes: &[NodeId],
) -> (Looked, Option<NodeId>) {
    let replies = future::join_all(nodes.iter().map(|&node| cluster.ask(node, cell, &Query::Look))).await;
    let (mut looked, mut busy) = (Looked::new(), None);
    for (&node, reply) in nodes.iter().zip(replies) {
        match reply {
            Some(Reply::Looks(looks)) => _ = looked.insert(node, Some(looks)),
            Some(Reply::Gone) => _ = looked.insert(node, None),
            Some(_) => busy = Some(node),
            None => {}
        }
    }
    (looked, busy)
}

/// Only a leader's own word counts. A follower may have heard a packet that outlived its sender.
pub(super) fn leaders(looked: &Looked) -> impl Iterator<Item = NodeId> {
    looked.iter().filter_map(|(&node, looks)| looks.as_ref()?.leader.filter(|&leader| leader == node))
}

/// Asks every node of the cluster, and waits for those that are there.
pub(super) async fn look_everywhere<R: Reach>(cluster: &Cluster<'_, R>, cell: CellId) -> Result<Looked> {
    let (reach, give_up) = (cluster.reach, cluster.reach.now() + STARTS_WITHIN);
    loop {
        let (looked, busy) = look(cluster, cell, &cluster.layout().nodes).await;
        let Some(node) = busy else { return Ok(looked) };
        ensure!(
            reach.now() < give_up,
            "{} answers, but cannot say yet what it has of cell {cell}. Try again",
            reach.name(node)
        );
        reach.sleep(RETRY).await;
    }
}

pub(super) fn with_data(looked: &Looked) -> impl Iterator<Item = (NodeId, &Looks)> {
    looked.iter().filter_map(|(&node, looks)| Some((node, looks.as_ref().filter(|it| it.last.index > 0)?)))
}

pub(super) fn check_are_lost(
    reach: &impl Reach,
    cell: CellId,
    looked: &Looked,
    lost: &[NodeId],
) -> Result<()> {
    match with_data(looked).find(|(node, _)| lost.contains(node)) {
        Some((node, _)) => bail!("{} is not lost: it answers, and has data of cell {cell}", reach.name(node)),
        None => Ok(()),
    }
}

/// Whatever is asked of such a cell may be answered by either leader.
pub(super) fn check_one_era(reach: &impl Reach, cell: CellId, looked: &Looked) -> Result<()> {
    let eras = || leaders(looked).filter_map(|node| Some((Era::of(looked[&node].as_ref()?.term), node)));
    match eras().min().zip(eras().max()) {
        Some(((older, first), (newer, second))) if older != newer => bail!(
            "cell {cell} has two leaders: {} has a majority that is not lost, and `recover` has gone on without it on {}. \
             See \"When a lost node returns\" in docs/operate/recovery.md",
            reach.name(first),
            reach.name(second)
        ),
        _ => Ok(()),
    }
}

/// Fails if a node that is no part of this held cell has a better log than the one that it went on from.
pub(super) fn check_none_is_ahead(
    reach: &impl Reach,
    cell: CellId,
    looked: &Looked,
    held: &Summary,
) -> Result<()> {
    let is_ahead = |looks: &Looks| Era::of(looks.term) != held.era && Some(looks.end) > held.held_at;
    match with_data(looked).find(|(_, looks)| is_ahead(looks)) {
        Some((node, _)) => bail!(
            "{} answers, and has more of cell {cell} than the survivors on which that is held. \
             See \"When a lost node returns\" in docs/operate/recovery.md",
            reach.name(node)
        ),
        None => Ok(()),
    }
}

/// A salvage of such a cell would lack all that its true majority has.
pub(crate) async fn check_no_majority_is_back<R: Reach>(
    cluster: &Cluster<'_, R>,
    cell: CellId,
) -> Result<()> {
    check_one_era(cluster.reach, cell, &look(cluster, cell, &cluster.replicas(cell)).await.0)
}

//! Goes on after cells have lost their majority for good.
//!
//! 1. [`survey`] finds those cells and their survivors, and changes nothing. Each leader only commits an empty note.
//! 2. The survivors found each cell again. It is then *held*: it commits notes, and runs nothing.
//! 3. Every cell is asked how far it has come with every held one. If any has acted on something that the
//!    survivors lack, the world cannot go on as it is, and the cells stay held, for a salvage.
//! 4. Every cell stops taking mail from the lost replicas. That is checked once more, and the cells are released.
//!
//! No step is ever undone, so the cure for a crash anywhere is to run it again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use unzoned_cell::planted::{self, Bug};
use unzoned_cell::query::{Decree, Looks, Order, Query, Reply};
use unzoned_cell::{CellId, Era, Layout, NodeId, Origin};

use crate::Reach;
use crate::reach::{AT_ONCE, Cluster, RETRY};
use crate::tears::tears;

/// A cell that was founded just before the loss needs a moment to come into the layout.
const NEWBORN_SHOWS_IN: Duration = Duration::from_secs(2);
/// How long a cell must have had no leader. That is ample for an election, or for a muster that has all its seats.
const LEADERLESS_FOR: Duration = Duration::from_secs(6);
/// How long the map gets to show a new era. If etcd is down, it never will.
const MAP_FOLLOWS_IN: Duration = Duration::from_secs(3);
/// Every node is asked about a cell that has no leader, and each question takes a socket.
const LOOKS_AT_ONCE: usize = 4000;

/// Has no effect. But only a leader with a majority can commit it, and one without may stay for two election timeouts.
const PROOF: Order = Order::Fence(Vec::new());

/// A cell that cannot go on by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wreck {
    pub cell: CellId,
    /// The nodes that answer and have data of it. With none, only a salvage or a backup helps.
    pub survivors: Vec<NodeId>,
    /// Whether the survivors are most of its seats. Then they have every commit, unless a disk is an old copy.
    pub is_whole: bool,
    /// etcd may have lost data, so the cell may have gone on with nodes that the map lacks, and that nobody has asked.
    pub is_doubted: bool,
    origin: Origin,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// These cells go on in the same world. None do, if there was nothing to recover.
    InPlace(Vec<CellId>),
    /// The world cannot go on, for these reasons. Salvage it, or restore a backup.
    Torn(Vec<String>),
}

/// Fails if a cell may yet recover by itself, or waits for a node that is not among the `lost`.
pub async fn survey(reach: &impl Reach, lost: &[NodeId], patience: Duration) -> Result<Vec<Wreck>> {
    let cluster = Cluster::find(reach, patience).await?;
    reach.sleep(NEWBORN_SHOWS_IN).await;
    // More may come into it while the others are watched.
    let (mut watched, mut suspects) = (BTreeSet::new(), Vec::new());
    loop {
        let new: Vec<CellId> = cluster.cells().into_iter().filter(|&cell| watched.insert(cell)).collect();
        if new.is_empty() {
            break;
        }
        suspects.extend(leaderless(&cluster, new).await?);
        cluster.refresh().await;
    }
    suspects.retain(|&cell| cluster.has(cell));
    let layout = cluster.layout();
    let judge = async |&cell: &CellId| {
        let began = reach.now();
        loop {
            let (looked, busy) = look(&cluster, cell, &layout.nodes).await;
            if has_leader(&looked) {
                return cluster.order(cell, PROOF).await.map(|_| None);
            }
            if let Some(node) = busy {
                ensure!(
                    reach.now() < began + LEADERLESS_FOR,
                    "{} answers, but cannot say yet what it has of cell {cell}. Try again",
                    reach.name(node)
                );
                reach.sleep(RETRY).await;
                continue;
            }
            match looked.values().flatten().find_map(|looks| looks.leader) {
                None => return judge(reach, cell, &looked, lost, &layout).map(Some),
                Some(_) if reach.now() < began + LEADERLESS_FOR => reach.sleep(RETRY).await,
                Some(node) => {
                    bail!("cell {cell} has a leader, {}, whose admin port does not answer", reach.name(node))
                }
            }
        }
    };
    let at_once = (LOOKS_AT_ONCE / layout.nodes.len().max(1)).clamp(1, AT_ONCE);
    stream::iter(&suspects).map(judge).buffered(at_once).try_filter_map(async |it| Ok(it)).try_collect().await
}

/// Those of these cells that show no leader for [`LEADERLESS_FOR`]. A leader must commit, or else step down.
async fn leaderless<R: Reach>(cluster: &Cluster<'_, R>, mut cells: Vec<CellId>) -> Result<Vec<CellId>> {
    let reach = cluster.reach;
    let (mut until, give_up) = (reach.now() + LEADERLESS_FOR, reach.now() + cluster.patience);
    while !cells.is_empty() && reach.now() < until {
        // Unless the cell commits: it, and any node that claims to lead it.
        let probe = async |&cell: &CellId| {
            let (looked, _) = look(cluster, cell, &cluster.replicas(cell)).await;
            for node in leaders(&looked) {
                if let Some(Reply::Done(_)) = cluster.ask(node, cell, &Query::Order(PROOF)).await {
                    return None;
                }
            }
            Some((cell, leaders(&looked).next()))
        };
        let left: Vec<_> =
            stream::iter(&cells).map(probe).buffered(AT_ONCE).filter_map(future::ready).collect().await;
        if let Some((cell, node)) = left.iter().find_map(|&(cell, node)| Some((cell, node?))) {
            ensure!(
                reach.now() < give_up,
                "{} leads cell {cell}, but has neither committed nor stepped down in {} s. Try again",
                reach.name(node),
                cluster.patience.as_secs()
            );
            until = reach.now() + LEADERLESS_FOR;
        }
        cells = left.into_iter().map(|(cell, _)| cell).collect();
        reach.sleep(RETRY).await;
    }
    Ok(cells)
}

/// What each node that answers has of the cell.
type Looked = BTreeMap<NodeId, Option<Looks>>;

/// Also names a node that is there, and may have data, but cannot say.
async fn look<R: Reach>(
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
fn leaders(looked: &Looked) -> impl Iterator<Item = NodeId> {
    looked.iter().filter_map(|(&node, looks)| looks.as_ref()?.leader.filter(|&leader| leader == node))
}

fn has_leader(looked: &Looked) -> bool {
    leaders(looked).next().is_some()
}

fn judge(
    reach: &impl Reach,
    cell: CellId,
    looked: &Looked,
    lost: &[NodeId],
    layout: &Layout,
) -> Result<Wreck> {
    let wish = layout.cells.get(&cell);
    let wished =
        &Vec::from_iter(wish.into_iter().flat_map(|it| it.seats.iter().chain(&it.roll.nodes)).copied());
    let replicas = looked.iter().filter_map(|(&node, looks)| Some((node, looks.as_ref()?)));
    let best = replicas.clone().map(|(_, looks)| looks).max_by_key(|looks| looks.last);
    // What is left of the replicas that an earlier recovery gave up does not count.
    let era = best.map_or(Era(0), |best| Era::of(best.last.term));
    let survivors: BTreeMap<NodeId, &Looks> =
        replicas.filter(|(_, looks)| looks.last.index > 0 && Era::of(looks.term) >= era).collect();
    if let Some(node) = lost.iter().find(|node| survivors.contains_key(node)) {
        bail!("{} is not lost: it answers, and has data of cell {cell}", reach.name(*node));
    }
    let seats: BTreeSet<NodeId> = match best.filter(|best| best.last.index > 0) {
        Some(best) => best.seats.iter().copied().collect(),
        None => wished.iter().copied().collect(),
    };
    let missing: Vec<NodeId> = seats.iter().copied().filter(|node| !survivors.contains_key(node)).collect();
    let is_awaited = |node: &&NodeId| !looked.contains_key(node) && !lost.contains(node);
    // All of them, or after a power cut an operator would find them out one run at a time.
    let silent =
        Vec::from_iter(layout.nodes.iter().filter(is_awaited).map(|&node| reach.name(node))).join(",");
    if let Some(node) = missing.iter().chain(wished).find(is_awaited) {
        bail!(
            "cell {cell} could still recover: it waits for {}. Start that, or name it in --lost. \
             All that neither answer nor are named: {silent}",
            reach.name(*node)
        );
    }
    let doubted = wish.filter(|it| it.doubted);
    if let Some(node) = layout.nodes.iter().find(is_awaited).filter(|_| doubted.is_some()) {
        bail!(
            "etcd may have lost data, so a replica of cell {cell} may have moved to {}. Start that, or name it in --lost. \
             All that neither answer nor are named: {silent}",
            reach.name(*node)
        );
    }
    let is_whole = 2 * missing.len() < seats.len();
    let is_half_done = survivors.values().any(|looks| Era::of(looks.term) > era);
    let waits_for_none =
        survivors.values().flat_map(|looks| &looks.seats).chain(wished).all(|node| looked.contains_key(node));
    let is_blank = |node: &&NodeId| matches!(looked.get(node), Some(Some(looks)) if looks.last.index == 0);
    // A muster on a doubted roll may wait for a node that nobody can name.
    let may_have_moved = doubted.is_some();
    // A muster counts the empty disks of learners too.
    let is_emptied = wish.is_some_and(|it| it.holders.iter().filter(is_blank).count() > it.seats.len() / 2);
    ensure!(
        !(is_whole && waits_for_none) || is_half_done || may_have_moved || is_emptied,
        "cell {cell} has all the nodes that it needs, and should recover by itself. Can they reach each other, and etcd?"
    );
    // If all are, the cell is found to be torn once it is held.
    let is_ahead = |looks: &Looks| Some(looks.filled_to) > best.map(|best| best.last);
    if let Some((&node, _)) = survivors.iter().find(|(_, looks)| is_ahead(looks)) {
        ensure!(
            survivors.values().all(|looks| is_ahead(looks)),
            "{} was rebuilding cell {cell}, and may have parts of tasks that no survivor's log has. Stop it, copy its folder, \
             since it may also have commits that the others lack, and name it in --lost",
            reach.name(node)
        );
    }
    let newest =
        survivors.values().map(|looks| Era::of(looks.term)).chain(wish.map(|it| it.era)).fold(era, Era::max);
    let survivors = Vec::from_iter(survivors.into_keys());
    let era = newest.next(reach.unix_s(), survivors.first().copied().unwrap_or(NodeId(0)));
    let after = wish.iter().flat_map(|it| it.past_eras.iter().copied().chain([it.era])).collect();
    let mut origin = Origin { era, after, at: reach.uptime() };
    origin.give_up(lost);
    Ok(Wreck { cell, survivors, is_whole, is_doubted: doubted.is_some(), origin })
}

/// Gives up the other replicas of these cells for good. It also finishes what an earlier run began.
pub async fn recover(reach: &impl Reach, wrecks: &[Wreck], patience: Duration) -> Result<Verdict> {
    let cluster = Cluster::find(reach, patience).await?;
    let (gone, wrecks): (Vec<&Wreck>, Vec<&Wreck>) =
        wrecks.iter().partition(|wreck| wreck.survivors.is_empty());
    future::try_join_all(wrecks.iter().map(|wreck| refound(&cluster, wreck))).await?;
    if !gone.is_empty() {
        return Ok(Verdict::Torn(
            gone.iter().map(|it| format!("no replica of cell {} is left", it.cell)).collect(),
        ));
    }

    // The first round fences nothing, so that if it fails the lost replicas could still be of use, should they return.
    let (mut held, mut eras) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let fences = Order::Fence(eras);
        let (layout, summaries) = loop {
            let (layout, cells) = (cluster.layout(), cluster.cells());
            let summaries = cluster.order_all(&cells, fences.clone()).await?;
            if cluster.refresh().await && cluster.cells() == cells {
                break (layout, summaries);
            }
        };
        let tears = tears(&layout, &summaries);
        if !tears.is_empty() && !planted::is(Bug::TrustSurvivors) {
            return Ok(Verdict::Torn(tears));
        }
        // Not only those of the held cells: survivors may have missed an earlier fence.
        eras = summaries.iter().map(|(&cell, it)| (cell, it.era)).filter(|&(_, era)| era > Era(0)).collect();
        let found = summaries.iter().filter(|(_, it)| it.held_at.is_some()).map(|(&cell, it)| (cell, it.era));
        let fenced = std::mem::replace(&mut held, found.collect());
        ensure!(
            fenced.is_empty() || fenced == held,
            "another `recover` is at work: let it finish, and run this again"
        );
        if held.is_empty() {
            break;
        }
    }
    // The survivors may die too, and whoever goes on from others must outrank what these have done meanwhile.
    let give_up = reach.now() + MAP_FOLLOWS_IN;
    let is_in_map =
        |(cell, era): &(CellId, Era)| cluster.layout().cells.get(cell).is_none_or(|it| it.era >= *era);
    while !held.iter().all(is_in_map) && reach.now() < give_up {
        reach.sleep(RETRY).await;
        cluster.refresh().await;
    }
    future::try_join_all(held.iter().map(|&(cell, era)| cluster.order(cell, Order::Release(era)))).await?;
    Ok(Verdict::InPlace(held.into_iter().map(|(cell, _)| cell).collect()))
}

/// Returns when the cell has a leader, even if that is because its majority has come back.
async fn refound<R: Reach>(cluster: &Cluster<'_, R>, wreck: &Wreck) -> Result<()> {
    let query = Query::Refound(Decree { survivors: wreck.survivors.clone(), origin: wreck.origin.clone() });
    let began = cluster.reach.now();
    loop {
        future::join_all(wreck.survivors.iter().map(|&node| cluster.ask(node, wreck.cell, &query))).await;
        let nodes = [wreck.survivors.clone(), cluster.replicas(wreck.cell)].concat();
        if has_leader(&look(cluster, wreck.cell, &nodes).await.0) {
            return Ok(());
        }
        cluster.wait_for(wreck.cell, began).await?;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;
    use unzoned_cell::Position;

    use super::*;

    /// One cell. n1 has its data, and so has n2, which says `Later` until this time. n3 is dead.
    struct Busy {
        until: Duration,
        now: Cell<Duration>,
    }

    impl Reach for Busy {
        async fn layout(&self) -> Option<Layout> {
            let nodes = Vec::from([1, 2, 3].map(NodeId));
            Some(Layout::founded(nodes.clone(), vec![nodes], true))
        }

        async fn ask(&self, node: NodeId, _: CellId, _: &Query) -> Option<Reply> {
            let (last, seats) = (Position { term: 1, index: 9 }, [1, 2, 3].map(NodeId).into());
            match node.0 {
                2 if self.now() < self.until => Some(Reply::Later { leader: None }),
                1 | 2 => Some(Reply::Looks(Looks { leader: None, term: 1, last, filled_to: last, seats })),
                _ => None,
            }
        }

        async fn sleep(&self, time: Duration) {
            self.now.set(self.now() + time);
        }

        fn now(&self) -> Duration {
            self.now.get()
        }

        fn name(&self, node: NodeId) -> String {
            format!("n{node}")
        }

        fn tell(&self, _: &str) {}
    }

    #[test]
    fn a_node_that_says_later_is_not_taken_for_an_empty_disk() {
        let survivors = |until| {
            let reach = Busy { until, now: Cell::default() };
            let wrecks = survey(&reach, &[NodeId(3)], LEADERLESS_FOR).now_or_never().unwrap();
            wrecks.map(|wrecks| wrecks[0].survivors.clone()).map_err(|error| error.to_string())
        };
        assert_eq!(survivors(2 * NEWBORN_SHOWS_IN + LEADERLESS_FOR), Ok(vec![NodeId(1), NodeId(2)]));
        assert!(survivors(Duration::MAX).unwrap_err().contains("n2 answers, but cannot say"));
    }

    /// One cell. n2 and n3 are dead, and n1 takes itself for the leader until this time.
    struct Bereft(Busy);

    impl Reach for Bereft {
        async fn layout(&self) -> Option<Layout> {
            self.0.layout().await
        }

        async fn ask(&self, node: NodeId, _: CellId, _: &Query) -> Option<Reply> {
            let (last, seats) = (Position { term: 1, index: 9 }, [1, 2, 3].map(NodeId).into());
            let leader = (self.now() < self.0.until).then_some(node);
            (node == NodeId(1)).then_some(Reply::Looks(Looks {
                leader,
                term: 1,
                last,
                filled_to: last,
                seats,
            }))
        }

        async fn sleep(&self, time: Duration) {
            self.0.sleep(time).await;
        }

        fn now(&self) -> Duration {
            self.0.now()
        }

        fn name(&self, node: NodeId) -> String {
            self.0.name(node)
        }

        fn tell(&self, _: &str) {}
    }

    /// See journal/bugs/recover-misses-a-leader.md.
    #[test]
    fn a_cell_is_found_though_its_leader_takes_three_seconds_to_step_down() {
        let wrecks = |seconds| {
            let reach = Bereft(Busy { until: Duration::from_secs(seconds), now: Cell::default() });
            survey(&reach, &[NodeId(2), NodeId(3)], LEADERLESS_FOR).now_or_never().unwrap().unwrap().len()
        };
        assert_eq!(wrecks(1), 1);
        assert_eq!(wrecks(3), 1, "the cell was passed over");
    }

    #[test]
    fn a_leader_that_neither_commits_nor_steps_down_is_an_error() {
        let reach = Bereft(Busy { until: Duration::MAX, now: Cell::default() });
        let wrecks = survey(&reach, &[NodeId(2), NodeId(3)], LEADERLESS_FOR).now_or_never().unwrap();
        assert!(wrecks.unwrap_err().to_string().contains("n1 leads cell 0, but has neither committed nor"));
    }
}

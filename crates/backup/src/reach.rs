//! How a tool gets at a cluster, and finds the replica that can answer it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use unzoned_cell::query::{Order, Query, Reply, Summary};
use unzoned_cell::{CellId, Layout, NodeId, Stage, Uptime};

/// The wait before a question is asked again.
pub(crate) const RETRY: Duration = Duration::from_millis(100);
/// A node that has not answered is left alone for this long, since asking it may cost a timeout.
const SHUNNED_FOR: Duration = Duration::from_secs(5);
/// Unless it matters, a layout of this age is good enough.
const LAYOUT_LASTS: Duration = Duration::from_secs(2);
/// How long a cell is waited for before every node is asked about it.
const SEARCH_AFTER: Duration = Duration::from_secs(5);
/// How many cells are asked at once.
pub(crate) const AT_ONCE: usize = 32;

/// The network and the clock.
#[allow(async_fn_in_trait, reason = "a tool runs on one thread")]
pub trait Reach {
    /// The newest layout that any node has, if any answers.
    async fn layout(&self) -> Option<Layout>;
    /// `None` if the node is down or silent. One that has no such replica says `Later`, or to a `Look`, `Gone`.
    async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply>;
    async fn sleep(&self, time: Duration);
    /// Since any fixed moment.
    fn now(&self) -> Duration;
    /// Seconds since 1970, or 0 if there is no such clock.
    fn unix_s(&self) -> u64 {
        0
    }
    /// `None` if the machine does not say.
    fn uptime(&self) -> Option<Uptime> {
        None
    }
    /// What an operator calls the node.
    fn name(&self, node: NodeId) -> String;
    /// Reports progress.
    fn tell(&self, news: &str);
}

/// A [`Reach`], and what has been learnt through it.
pub(crate) struct Cluster<'a, R> {
    pub reach: &'a R,
    /// How long a cell may stay out of reach.
    pub patience: Duration,
    layout: RefCell<(Arc<Layout>, Duration)>,
    leaders: RefCell<BTreeMap<CellId, NodeId>>,
    silent_at: RefCell<BTreeMap<NodeId, Duration>>,
    searched_at: RefCell<BTreeMap<CellId, Duration>>,
}

impl<'a, R: Reach> Cluster<'a, R> {
    /// Waits for the world to be open.
    pub async fn find(reach: &'a R, patience: Duration) -> Result<Cluster<'a, R>> {
        let give_up = reach.now() + patience;
        while reach.now() < give_up {
            if let Some(layout) = reach.layout().await.filter(|layout| layout.opened) {
                let layout = RefCell::new((Arc::new(layout), reach.now()));
                let (leaders, silent_at, searched_at) = Default::default();
                return Ok(Cluster { reach, patience, layout, leaders, silent_at, searched_at });
            }
            reach.sleep(RETRY).await;
        }
        bail!("the cluster has not formed after {} s: see `status`", patience.as_secs())
    }

    pub fn layout(&self) -> Arc<Layout> {
        self.layout.borrow().0.clone()
    }

    /// False if no node answered.
    pub async fn refresh(&self) -> bool {
        self.layout.borrow_mut().1 = self.reach.now();
        let layout = self.reach.layout().await.filter(|layout| layout.opened);
        layout.map(|layout| self.layout.borrow_mut().0 = Arc::new(layout)).is_some()
    }

    /// Lets some time pass after a failure, which a stale layout may have caused.
    pub async fn back_off(&self) {
        self.reach.sleep(RETRY).await;
        if self.reach.now() >= self.layout.borrow().1 + LAYOUT_LASTS {
            self.refresh().await;
        }
    }

    /// The cells that count. One that is still being founded has no dealings with the others.
    pub fn cells(&self) -> Vec<CellId> {
        self.layout().cell_ids().filter(|&cell| self.has(cell)).collect()
    }

    /// Cells are retired while the world runs.
    pub fn has(&self, cell: CellId) -> bool {
        self.layout().stage(cell) > Some(Stage::Founding)
    }

    /// False once the cell has been retired, or the node has left it.
    pub fn has_replica(&self, cell: CellId, node: NodeId) -> bool {
        self.layout()
            .cells
            .get(&cell)
            .is_some_and(|it| it.seats.contains(&node) || it.roll.nodes.contains(&node))
    }

    /// The nodes worth asking about a cell, with the one that is thought to lead it last.
    pub fn replicas(&self, cell: CellId) -> Vec<NodeId> {
        let layout = self.layout();
        let mut nodes = layout.replicas(cell).to_vec();
        // A leader may have lost its seat, but is always on the roll.
        let roll = layout.cells.get(&cell).into_iter().flat_map(|wish| &wish.roll.nodes);
        nodes.extend(roll.filter(|node| !layout.replicas(cell).contains(node)));
        let leader = self.leaders.borrow().get(&cell).or(nodes.first()).copied();
        nodes.retain(|&node| Some(node) != leader);
        nodes.extend(leader);
        let (now, silent_at) = (self.reach.now(), self.silent_at.borrow());
        let answers = |node: &NodeId| silent_at.get(node).is_none_or(|&at| now >= at + SHUNNED_FOR);
        if nodes.iter().any(answers) {
            nodes.retain(answers);
        }
        nodes
    }

    pub async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply> {
        let reply = self.reach.ask(node, cell, query).await;
        match &reply {
            None => drop(self.silent_at.borrow_mut().insert(node, self.reach.now())),
            Some(Reply::Later { leader: Some(leader) }) => self.note_leader(cell, *leader),
            Some(Reply::Looks(looks)) => looks.leader.into_iter().for_each(|it| self.note_leader(cell, it)),
            Some(Reply::Done(_)) => self.note_leader(cell, node),
            Some(_) => {}
        }
        reply
    }

    fn note_leader(&self, cell: CellId, leader: NodeId) {
        self.leaders.borrow_mut().insert(cell, leader);
    }

    /// Has the cell's leader commit an order. `None` if the layout that it was made by turns out to be stale.
    pub async fn order(&self, cell: CellId, order: Order) -> Result<Option<Summary>> {
        let (query, began) = (Query::Order(order), self.reach.now());
        while self.has(cell) {
            for node in self.replicas(cell).into_iter().rev() {
                match self.ask(node, cell, &query).await {
                    Some(Reply::Done(summary)) => return Ok(Some(*summary)),
                    Some(Reply::Refused(why)) => bail!("cell {cell} refuses: {why}"),
                    Some(Reply::NotHome) => return Ok(None),
                    Some(Reply::Later { leader }) if leader == Some(node) => break,
                    _ => {}
                }
            }
            self.wait_for(cell, began).await?;
        }
        Ok(None)
    }

    /// The same order to each of these cells. Those that have been retired are left out of the result.
    pub async fn order_all(&self, cells: &[CellId], order: Order) -> Result<BTreeMap<CellId, Summary>> {
        self.order_each(cells, |_| order.clone()).await
    }

    pub async fn order_each(
        &self,
        cells: &[CellId],
        order: impl Fn(CellId) -> Order,
    ) -> Result<BTreeMap<CellId, Summary>> {
        let one = async |&cell: &CellId| Ok(self.order(cell, order(cell)).await?.map(|it| (cell, it)));
        stream::iter(cells)
            .map(one)
            .buffer_unordered(AT_ONCE)
            .try_filter_map(async |it| Ok(it))
            .try_collect()
            .await
    }

    /// Backs off, unless the cell has been of no use for too long.
    pub async fn wait_for(&self, cell: CellId, since: Duration) -> Result<()> {
        if self.reach.now() >= since + self.patience {
            let seconds = self.patience.as_secs();
            bail!("cell {cell} has had no leader, or been out of reach, for {seconds} s: see `status`");
        }
        self.back_off().await;
        // A cell that has gone on from a survivor may be on none of the nodes that the layout names.
        let (now, layout) = (self.reach.now(), self.layout());
        if now >= since.max(self.searched_at.borrow().get(&cell).copied().unwrap_or_default()) + SEARCH_AFTER
        {
            self.searched_at.borrow_mut().insert(cell, now);
            future::join_all(layout.nodes.iter().map(|&node| self.ask(node, cell, &Query::Look))).await;
        }
        Ok(())
    }
}

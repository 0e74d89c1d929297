//! An operator's tools, as the simulator runs them: the production procedures, over a network that loses
//! and delays their queries as it does packets.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_channel::oneshot;
use futures_executor::LocalPool;
use futures_util::future::{AbortHandle, LocalBoxFuture, abortable};
use futures_util::task::LocalSpawnExt;
use tracing::info;
use unzoned_backup::Reach;
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{CellId, Layout, NodeId};
use unzoned_control::ClusterMap;

use crate::env::{Env, Happening, Life, MS, Micros, SECOND};
use crate::jobs::Workshops;
use crate::network::Weather;
use crate::process::Input;
use crate::{Cluster, World};

pub const TIMEOUT: Micros = SECOND;

#[derive(Default)]
pub struct Tools {
    pool: LocalPool,
    terminal: Terminal,
}

/// What the tools see of the simulation, and what they want of it.
#[derive(Clone, Default)]
pub struct Terminal(Rc<RefCell<Wires>>);

#[derive(Default)]
struct Wires {
    now: Micros,
    map: Option<Arc<ClusterMap>>,
    /// Only nodes with this map tell the tools theirs.
    is_map_stuck: bool,
    last_ticket: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Option<Reply>>>,
    wishes: Vec<Wish>,
    visits: Vec<Visit>,
    spawned: Vec<LocalBoxFuture<'static, ()>>,
    workshops: Workshops,
}

type Visit = Box<dyn FnOnce(&mut Cluster)>;

/// To be woken after some time, unless a query is answered first.
struct Wish {
    ticket: u64,
    time: Micros,
    query: Option<(NodeId, CellId, Query)>,
}

/// One run of a tool. Dropping this kills it.
pub struct Run<T> {
    outcome: Rc<RefCell<Option<T>>>,
    kill: AbortHandle,
}

impl<T> Run<T> {
    pub fn is_over(&self) -> bool {
        self.outcome.borrow().is_some()
    }

    pub(crate) fn take(&self) -> Option<T> {
        self.outcome.take()
    }
}

impl<T> Drop for Run<T> {
    fn drop(&mut self) {
        self.kill.abort();
    }
}

impl Terminal {
    /// Looks at the cluster, and takes no time.
    pub async fn visit<T: 'static>(&self, look: impl FnOnce(&mut Cluster) -> T + 'static) -> T {
        let (tell, told) = oneshot::channel();
        self.0.borrow_mut().visits.push(Box::new(|cluster| _ = tell.send(look(cluster))));
        told.await.expect("every visit is made")
    }

    /// The task outlives the tool.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.0.borrow_mut().spawned.push(Box::pin(task));
    }

    pub fn workshops(&self) -> RefMut<'_, Workshops> {
        RefMut::map(self.0.borrow_mut(), |wires| &mut wires.workshops)
    }

    /// A number that no other run of a tool has.
    pub fn new_run(&self) -> u64 {
        let wires = &mut *self.0.borrow_mut();
        wires.last_ticket += 1;
        wires.last_ticket
    }

    /// Asks from within the node's process.
    pub async fn ask_locally(
        &self,
        (node, life): (NodeId, Life),
        cell: CellId,
        query: Query,
    ) -> Option<Reply> {
        let ticket = self.0.borrow().last_ticket + 1;
        let arrival = Happening::Input(node, life, Input::Query { cell, ticket, query });
        self.0.borrow_mut().visits.push(Box::new(|cluster| cluster.env.after(0, arrival)));
        self.wait(TIMEOUT, None).await
    }

    async fn wait(&self, time: Micros, query: Option<(NodeId, CellId, Query)>) -> Option<Reply> {
        let (wake, woken) = oneshot::channel();
        {
            let wires = &mut *self.0.borrow_mut();
            wires.last_ticket += 1;
            wires.waiting.insert(wires.last_ticket, wake);
            wires.wishes.push(Wish { ticket: wires.last_ticket, time, query });
        }
        woken.await.ok().flatten()
    }
}

impl Reach for Terminal {
    async fn layout(&self) -> Option<Layout> {
        self.wait(MS, None).await;
        self.0.borrow().map.as_ref().map(|map| map.layout())
    }

    async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply> {
        self.wait(TIMEOUT, Some((node, cell, query.clone()))).await
    }

    async fn sleep(&self, time: Duration) {
        self.wait(time.as_micros() as Micros, None).await;
    }

    fn now(&self) -> Duration {
        Duration::from_micros(self.0.borrow().now)
    }

    fn name(&self, node: NodeId) -> String {
        format!("n{node}")
    }

    fn tell(&self, news: &str) {
        info!("{news}");
    }
}

impl Tools {
    /// A reply has come, or with `None` a time.
    pub fn wake(&mut self, cluster: &mut Cluster, ticket: u64, reply: Option<Reply>) {
        let waiter = self.terminal.0.borrow_mut().waiting.remove(&ticket);
        if waiter.is_some_and(|waiter| waiter.send(reply).is_ok()) {
            self.work(cluster);
        }
    }

    fn work(&mut self, cluster: &mut Cluster) {
        {
            let wires = &mut *self.terminal.0.borrow_mut();
            let running = cluster.nodes.iter().filter(|node| node.vitals.is_running());
            let maps =
                running.filter_map(|node| node.machine.disk.map.clone()).filter(|_| !wires.is_map_stuck);
            wires.map = maps.chain(wires.map.take()).max_by_key(|map| map.version);
            wires.now = cluster.env.now;
        }
        loop {
            self.pool.run_until_stalled();
            let visits = std::mem::take(&mut self.terminal.0.borrow_mut().visits);
            let spawned = std::mem::take(&mut self.terminal.0.borrow_mut().spawned);
            if visits.is_empty() && spawned.is_empty() {
                break;
            }
            visits.into_iter().for_each(|visit| visit(cluster));
            spawned
                .into_iter()
                .for_each(|task| self.pool.spawner().spawn_local(task).expect("the pool lasts"));
        }
        for Wish { ticket, time, query } in std::mem::take(&mut self.terminal.0.borrow_mut().wishes) {
            cluster.env.after(time, Happening::Tool(ticket, None));
            if let Some((node, cell, query)) = query {
                let input = Input::Query { cell, ticket, query };
                let arrival = Happening::Input(node, cluster.node(node).machine.life, input);
                carry(&mut cluster.env, cluster.network.weather, arrival);
            }
        }
    }
}

/// Takes a query or a reply on its way.
pub fn carry(env: &mut Env, weather: Weather, arrival: Happening) {
    // Only a job in the same process asks for these.
    let is_local = matches!(arrival, Happening::Tool(_, Some(Reply::Reached { .. } | Reply::Entries(_))));
    if let Some(delay) = if is_local { Some(0) } else { journey(env, weather) } {
        env.after(delay, arrival);
    }
}

/// How long something takes between a tool and a node. `None` if it is lost.
pub fn journey(env: &mut Env, weather: Weather) -> Option<Micros> {
    let late = if env.dice.chance(weather.late) { env.dice.scale(10 * MS..=20 * SECOND) } else { 0 };
    let delay = weather.delay + env.dice.within(0..=weather.jitter) + late;
    (!env.dice.chance(weather.loss)).then_some(delay)
}

impl World {
    /// From now on the tools learn of no newer map, as if only a node that is cut off told them its own.
    pub fn keep_maps_from_tools(&mut self) {
        let wires = &mut *self.tools.terminal.0.borrow_mut();
        (wires.map, wires.is_map_stuck) = (Some(self.cluster.etcd.map.clone()), true);
    }

    /// What the cell's leader tells the `stuck` command.
    pub fn ask_for_stuck(&mut self, cell: CellId) -> Vec<unzoned_cell::Stuck> {
        let (node, _) = self.cluster.leader(cell).expect("the cell has a leader");
        let run = self.start_tool(async move |terminal| terminal.ask(node, cell, &Query::Stuck).await);
        match self.outcome_of("query", run) {
            Some(Reply::Stuck(stuck)) => stuck,
            other => panic!("the leader answered {other:?}"),
        }
    }

    pub(crate) fn start_tool<T: 'static>(
        &mut self,
        tool: impl AsyncFnOnce(Terminal) -> T + 'static,
    ) -> Run<T> {
        let (outcome, terminal) = (Rc::new(RefCell::new(None)), self.tools.terminal.clone());
        let (work, kill) = abortable(tool(terminal));
        let run = Run { outcome: outcome.clone(), kill };
        self.tools
            .pool
            .spawner()
            .spawn_local(async move { _ = outcome.replace(work.await.ok()) })
            .expect("the pool lasts");
        self.tools.work(&mut self.cluster);
        run
    }

    pub(crate) fn outcome_of<T>(&mut self, name: &str, run: Run<T>) -> T {
        self.run_while(10 * MS, |_| (!run.is_over()).then(|| format!("the {name} does not finish")));
        run.outcome.take().expect("it is over")
    }

    pub(crate) fn await_tool<T>(&mut self, name: &str, run: Run<anyhow::Result<T>>) -> T {
        let outcome = self.outcome_of(name, run);
        outcome.unwrap_or_else(|error| panic!("the {name} failed: {error:#}{}", self.describe()))
    }
}

//! A real cluster, reached through its nodes' admin ports.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use reqwest::StatusCode;
use tokio::runtime::{Builder, Runtime};
use unzoned_api::Key;
use unzoned_backup::{Answer, Call, Dispatch, Origin, Reach};
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{CellId, Layout, NodeId, Uptime};
use unzoned_control::local::Addresses;
use unzoned_control::{Build, ClusterId, ClusterMap, Control, WIRE};

use crate::{AdminClient, AdminError, Inspection, WorldView, process};

/// Short, since a tool should not wait long for a node that is paused.
const TIMEOUT: Duration = Duration::from_secs(2);
/// For what may be large, or must wait for a disk.
const LONG_TIMEOUT: Duration = Duration::from_secs(15);

const OTHER_BUILD: &str = "it and this program do not understand each other: use the same build as the nodes";

pub struct Remote {
    client: AdminClient,
    runtime: Arc<Runtime>,
    world: ClusterId,
    /// The addresses that we were given. The other nodes are looked for where the map says.
    given: BTreeMap<NodeId, String>,
    /// The nodes that have last answered only where the map says, and not where we were told.
    moved: RefCell<BTreeSet<NodeId>>,
    /// What a cluster's folder says, which is never doubted.
    listed: BTreeMap<NodeId, String>,
    map: RefCell<Arc<ClusterMap>>,
    /// If there is one, newer maps come from it, and no other node is asked for them.
    control: Option<Control>,
    started: Instant,
    /// Whether progress is printed.
    is_watched: bool,
    /// The nodes that have been reported as running another build.
    foreign: RefCell<BTreeSet<NodeId>>,
}

impl Remote {
    pub(crate) fn new(
        client: AdminClient,
        runtime: Arc<Runtime>,
        world: ClusterId,
        map: Arc<ClusterMap>,
    ) -> Remote {
        Remote {
            client,
            runtime,
            world,
            given: BTreeMap::new(),
            moved: RefCell::default(),
            listed: BTreeMap::new(),
            map: map.into(),
            control: None,
            started: Instant::now(),
            is_watched: false,
            foreign: RefCell::default(),
        }
    }

    /// For a node's job. If each of those asked every node for its map, their calls would grow with the square of the cluster.
    pub(crate) fn by_own_map(client: AdminClient, runtime: Arc<Runtime>, control: Control) -> Remote {
        let (world, map) = (control.world(), control.map());
        Remote { control: Some(control), ..Remote::new(client, runtime, world, map) }
    }

    /// For a command, which then needs a few open files for each node.
    pub fn find(client: AdminClient, addresses: &[String]) -> anyhow::Result<Remote> {
        process::raise_open_file_limit();
        let runtime = Arc::new(Builder::new_current_thread().enable_all().build()?);
        ensure!(!addresses.is_empty(), "this needs a node's admin address, like http://host:7002");
        let ask = |address| client.fetch::<WorldView>(address, "world", TIMEOUT);
        let views = runtime.block_on(join_all(addresses.iter().map(|address| ask(address))));
        let (mut found, mut excuse) = (Vec::new(), String::new());
        for (address, view) in addresses.iter().zip(views) {
            match view {
                Ok(view) => found.push((address, view)),
                Err(AdminError::Refused(why)) => bail!("cannot ask {address}: {why}"),
                Err(error) => excuse = format!("{address}: {error}"),
            }
        }
        let newest = found.iter().max_by_key(|(_, view)| view.map.version);
        let (here, newest) =
            newest.cloned().with_context(|| format!("no node answers. Is the cluster running? {excuse}"))?;
        let (world, map) = (newest.world(), newest.map);
        if let Some((there, _)) = found.iter().find(|(_, view)| view.world() != world) {
            bail!("{here} and {there} are in different clusters: give the addresses of one");
        }
        map.terms
            .admit(&Build::default())
            .map_err(|why| anyhow!("this build cannot work on {here}: {why}"))?;
        for (address, wire) in found.iter().filter_map(|(address, view)| Some((address, view.wire()?))) {
            ensure!(
                WIRE.highest_in_common(wire).is_some(),
                "this build cannot work on {address}: that node speaks wire version {wire}, and this build {WIRE}. \
                 Run this command with the program that the node runs"
            );
        }
        let given = found.into_iter().map(|(address, view)| (view.node, address.clone())).collect();
        Ok(Remote { given, is_watched: true, ..Remote::new(client, runtime, world, map) })
    }

    /// Looks for the nodes of a cluster's folder where that says.
    pub fn within(mut self, cluster: &Addresses) -> Remote {
        for member in self.map().nodes.iter().filter(|it| cluster.names.contains(&it.profile.name)) {
            self.listed.insert(member.id, cluster.admin_of(&member.profile).into());
        }
        self
    }

    pub fn quiet(self) -> Remote {
        Remote { is_watched: false, ..self }
    }

    /// For a backup that begins now.
    pub fn origin(&self) -> Origin {
        let began_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Origin { id: rand::random(), world: self.world.to_string(), game: self.game(), began_ms }
    }

    fn learn(&self, map: Arc<ClusterMap>) {
        if map.cluster == self.map().cluster && map.version > self.map().version {
            self.map.replace(map);
        }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    /// The world itself is told its game only a moment after it is founded.
    pub fn game(&self) -> String {
        let map = self.map();
        let builds = map.nodes.iter().map(|member| &member.profile.build.game);
        [&map.terms.game].into_iter().chain(builds).find(|game| !game.is_empty()).cloned().unwrap_or_default()
    }

    pub fn run<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    /// One object as it is now. `None` if no node can show it.
    pub async fn inspect(&self, key: &Key) -> Option<Inspection> {
        for member in &self.map().nodes {
            let Some((_, address)) = self.ask_for_version(member.id).await else { continue };
            let request = self.client.get(&address, "api/object").query(&[("key", key.as_str())]);
            if let Ok(response) = self.client.send(request.timeout(LONG_TIMEOUT)).await {
                return response.json().await.ok();
            }
        }
        None
    }

    /// Where the node may be, the likelier place first.
    fn addresses(&self, node: NodeId) -> [Option<String>; 2] {
        let announced = self.map().member(node).map(|it| it.profile.admin.clone());
        match (self.listed.get(&node).cloned(), self.given.get(&node).cloned()) {
            (Some(listed), _) => [Some(listed), None],
            (None, None) => [announced, None],
            (None, given) if self.moved.borrow().contains(&node) => [announced, given],
            (None, given) => [given, announced],
        }
    }

    /// The version of the node's map, and its address. `None` unless that very node answers.
    async fn ask_for_version(&self, node: NodeId) -> Option<(u64, String)> {
        let ask = async |address: Option<String>| {
            let (address, path) = (address?, format!("world/version?node={node}"));
            let (world, version): (ClusterId, u64) =
                self.client.fetch(&address, &path, TIMEOUT).await.ok()?;
            (world == self.world).then_some((version, address))
        };
        let [likelier, other] = self.addresses(node);
        if let Some(answer) = ask(likelier).await {
            return Some(answer);
        }
        let answer = ask(other).await?;
        let mut moved = self.moved.borrow_mut();
        if self.given.get(&node) == Some(&answer.1) {
            moved.remove(&node)
        } else {
            moved.insert(node)
        };
        Some(answer)
    }

    /// `None` if no node answers.
    async fn ask_all_for_maps(&self) -> Option<()> {
        let (client, known) = (&self.client, self.map());
        let versions = join_all(known.nodes.iter().map(|member| self.ask_for_version(member.id))).await;
        let (version, address) = versions.into_iter().flatten().max()?;
        if version > known.version {
            let WorldView { map, .. } = client.fetch(&address, "world", LONG_TIMEOUT).await.ok()?;
            self.learn(map);
        }
        Some(())
    }

    /// The answer is empty if the request was not understood.
    async fn post(&self, node: NodeId, path: &str, body: Vec<u8>, is_quick: bool) -> Option<Bytes> {
        let [address, _] = self.addresses(node);
        let request = self.client.post(&address?, path).body(body);
        let response = self.client.send(request.timeout(if is_quick { TIMEOUT } else { LONG_TIMEOUT })).await;
        match response {
            Err(AdminError::Failed { status: StatusCode::BAD_REQUEST, .. }) => Some(Bytes::new()),
            response => response.ok()?.bytes().await.ok(),
        }
    }

    /// After an answer that makes no sense. The node must not pass for dead, unless its address has gone to a stranger.
    async fn is_there_but_foreign(&self, node: NodeId) -> bool {
        let is_there = self.ask_for_version(node).await.is_some();
        if is_there && self.foreign.borrow_mut().insert(node) {
            self.tell(&format!("{} answers, but {OTHER_BUILD}", self.name(node)));
        }
        is_there
    }
}

impl Dispatch for Remote {
    async fn call(&self, node: NodeId, call: &Call) -> Option<Answer> {
        let path = format!("job/{}/{node}", self.world.0);
        let body = postcard::to_stdvec(call).ok()?;
        match postcard::from_bytes(&self.post(node, &path, body, call.is_small()).await?) {
            Ok(answer) => Some(answer),
            Err(_) => self.is_there_but_foreign(node).await.then(|| Answer::Failed(OTHER_BUILD.into())),
        }
    }
}

impl Reach for Remote {
    async fn layout(&self) -> Option<Layout> {
        match &self.control {
            Some(control) => self.learn(control.map()),
            None => self.ask_all_for_maps().await?,
        }
        Some(self.map().layout())
    }

    async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply> {
        let path = format!("query/{}/{node}/{cell}", self.world.0);
        let is_quick = matches!(query, Query::Look | Query::Refound(_) | Query::Stuck);
        match Reply::decode(&self.post(node, &path, query.encode(), is_quick).await?) {
            None => self.is_there_but_foreign(node).await.then_some(Reply::Later { leader: None }),
            reply => reply,
        }
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await;
    }

    fn unix_s(&self) -> u64 {
        UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
    }

    fn uptime(&self) -> Option<Uptime> {
        let read = |path| std::fs::read_to_string(path).ok();
        let seconds: f64 = read("/proc/uptime")?.split(' ').next()?.parse().ok()?;
        Some(Uptime { boot: crate::clock::boot_id()?, ms: (seconds * 1000.0) as u64 })
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn name(&self, node: NodeId) -> String {
        self.map()
            .member(node)
            .map_or_else(|| format!("the node with id {node}"), |it| it.profile.name.clone())
    }

    fn tell(&self, news: &str) {
        if self.is_watched {
            crate::remark!("{news}");
        }
    }
}

//! A real cluster, reached through its nodes' admin ports.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::future::join_all;
use unzoned_backup::Reach;
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{CellId, Layout, NodeId, Uptime};
use unzoned_control::local::Addresses;
use unzoned_control::{Build, ClusterId, ClusterMap};
use unzoned_node::{AdminAccess, AdminError, WorldView};

use super::admin::Admin;

/// Short, since a backup cannot follow a cell's log while it waits for a node that is paused.
const TIMEOUT: Duration = Duration::from_secs(2);
/// For what may be large, or must wait for a disk.
const LONG_TIMEOUT: Duration = Duration::from_secs(15);

/// The flags that say which cluster.
#[derive(clap::Args)]
pub(super) struct Target {
    #[command(flatten)]
    access: AdminAccess,
    /// Give up when a cell has been out of reach for this long
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    patience_s: u32,
}

impl Target {
    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.patience_s.into())
    }

    pub fn find(&self, cluster: &str) -> anyhow::Result<Remote> {
        let addresses: Addresses = cluster.parse()?;
        Remote::find(Admin::new(&self.access, &addresses)?, &addresses.admin)
    }
}

pub(super) struct Remote {
    admin: Admin,
    /// The addresses that we were given. The other nodes are looked for where the map says.
    given: BTreeMap<NodeId, String>,
    map: RefCell<Arc<ClusterMap>>,
    started: Instant,
}

impl Remote {
    pub fn find(admin: Admin, addresses: &[String]) -> anyhow::Result<Remote> {
        ensure!(!addresses.is_empty(), "this needs a node's admin address, like http://host:7002");
        let ask = |address| admin.client.fetch::<WorldView>(address, "world", TIMEOUT);
        let views = admin.runtime.block_on(join_all(addresses.iter().map(|address| ask(address))));
        let (mut found, mut excuse) = (Vec::new(), String::new());
        for (address, view) in addresses.iter().zip(views) {
            match view {
                Ok(view) => found.push((address, view)),
                Err(AdminError::Refused(why)) => bail!("cannot ask {address}: {why}"),
                Err(error) => excuse = format!("{address}: {error}"),
            }
        }
        let newest = found.iter().max_by_key(|(_, view)| view.map.version);
        let (here, WorldView { map, .. }) =
            newest.cloned().with_context(|| format!("no node answers. Is the cluster running? {excuse}"))?;
        if let Some((there, _)) = found.iter().find(|(_, view)| view.map.cluster != map.cluster) {
            bail!("{here} and {there} are in different clusters: give the addresses of one");
        }
        map.terms
            .admit(&Build::default())
            .map_err(|why| anyhow!("this build cannot work on {here}: {why}"))?;
        let given = found.into_iter().map(|(address, view)| (view.node, address.clone())).collect();
        Ok(Remote { admin, given, map: RefCell::new(map), started: Instant::now() })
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
        self.admin.runtime.block_on(work)
    }

    fn address(&self, node: NodeId) -> Option<String> {
        self.given.get(&node).cloned().or_else(|| Some(self.map().member(node)?.profile.admin.clone()))
    }
}

impl Reach for Remote {
    async fn layout(&self) -> Option<Layout> {
        let (client, known) = (&self.admin.client, self.map());
        let ask = async |node| {
            let address = self.address(node)?;
            let (cluster, version): (ClusterId, u64) =
                client.fetch(&address, "world/version", TIMEOUT).await.ok()?;
            (cluster == known.cluster).then_some((version, address))
        };
        let versions = join_all(known.nodes.iter().map(|member| ask(member.id))).await;
        let (version, address) = versions.into_iter().flatten().max()?;
        if version > known.version {
            let WorldView { map, .. } = client.fetch(&address, "world", LONG_TIMEOUT).await.ok()?;
            if map.cluster == known.cluster && map.version > self.map().version {
                self.map.replace(map);
            }
        }
        Some(self.map().layout())
    }

    async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply> {
        let (client, path) = (&self.admin.client, format!("query/{}/{node}/{cell}", self.map().cluster.0));
        let is_quick = matches!(query, Query::Look | Query::Tail { .. } | Query::Refound(_) | Query::Stuck);
        let request = client.post(&self.address(node)?, &path).body(query.encode());
        let response = client.send(request.timeout(if is_quick { TIMEOUT } else { LONG_TIMEOUT })).await;
        Reply::decode(&response.ok()?.bytes().await.ok()?)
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
        Some(Uptime { boot: read("/proc/sys/kernel/random/boot_id")?, ms: (seconds * 1000.0) as u64 })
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
        eprintln!("{news}");
    }
}

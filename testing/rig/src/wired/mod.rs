//! A cluster of real processes on this machine, wired so that any part of it can be broken.
//!
//! Node `n`, counted from 0, has the loopback address `127.x.y.n+1` to itself, with `x.y` drawn afresh for
//! each rig. It announces a proxy as its peer address, and reaches etcd through another.

pub mod disk;
mod health;
mod network;
mod process;
mod reshaping;
mod shim;

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
pub use rustix::process::Signal;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use unzoned_control::local::{ClusterFile, NodeEntry};

pub use self::health::{Health, Tally};
pub use self::network::{Link, Network, Trouble};
use self::process::Fate;
pub use self::process::Process;
pub use self::shim::{Dial, Shim};
pub use crate::Crash;
use crate::{PATIENCE, Patience, Subnet, etcd, say};

const PLAY_PORT: u16 = 9701;
const ADMIN_PORT: u16 = 9702;
const PEER_PORT: u16 = 9703;
const ETCD_PORT: u16 = 9704;
const ETCD_PEER_PORT: u16 = 9705;

/// Small enough for checkpoints, snapshots, evictions and rebuilds to happen all the time.
const CRAMPED: &str = "--checkpoint-after 256KiB --retained-log 128KiB --cell-cache 256KiB --memory 64MiB \
                       --drift-after-ms 4000 --replace-after-ms 10000 --gateways 2";

/// At a steady pace, so that the next fault comes soon after the last is over.
const STEADY: Patience = Patience { limit: PATIENCE, pause: |_| Duration::from_millis(50) };

/// As [`crate::within`], but with an error in place of a panic.
pub async fn within<T>(what: &str, future: impl Future<Output = T>) -> Result<T> {
    STEADY.within(what, future).await
}

/// Likewise for [`crate::until`].
pub async fn until(what: &str, holds: impl AsyncFnMut() -> bool) -> Result<()> {
    STEADY.until(what, holds).await
}

#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..=200))]
    pub nodes: u8,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..))]
    pub replicas: u8,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    pub cells_per_node: u8,
    /// Packs the load until a cell's thread is this busy. Without it the load is spread evenly, which makes the most loans
    #[arg(long, value_name = "N")]
    pub pack_to_percent: Option<u8>,
    /// So many of the nodes, the last, are left for a test to start
    #[arg(skip)]
    pub latecomers: u8,
    /// Flags for every node, in place of the cramped settings
    #[arg(last = true)]
    pub node_flags: Vec<String>,
}

impl Shape {
    pub fn founders(&self) -> usize {
        (self.nodes - self.latecomers).into()
    }

    /// Those that the world begins with.
    pub fn cells(&self) -> usize {
        self.founders() * usize::from(self.cells_per_node)
    }

    /// The most nodes that are certain to be a minority of every cell.
    pub fn minority(&self) -> usize {
        usize::from(self.replicas - 1) / 2
    }
}

/// Its processes are killed when it is dropped. Its folder is left.
pub struct Rig {
    pub shape: Shape,
    pub dir: PathBuf,
    pub network: Network,
    pub shims: Vec<Shim>,
    /// The nodes, and then etcd.
    processes: Vec<Mutex<Process>>,
    proxies: Mutex<JoinSet<()>>,
    program: PathBuf,
    subnet: Subnet,
    etcd_proxy: String,
    names_used: AtomicUsize,
    admin: unzoned_node::AdminClient,
}

impl Rig {
    /// Makes a new world of the game at `program`, in the empty folder `dir`. Returns when it is whole.
    pub async fn start(program: &Path, dir: &Path, shape: Shape) -> Result<Rig> {
        ensure!(cfg!(target_os = "linux"), "faults are injected only on Linux; `chaos load` works anywhere");
        ensure!(shape.replicas <= shape.nodes, "--replicas must not be more than --nodes");
        let mut rig = Rig {
            dir: std::path::absolute(dir)?,
            network: Network::default(),
            shims: Vec::new(),
            processes: Vec::new(),
            proxies: Mutex::default(),
            program: program.into(),
            subnet: Subnet::any()?,
            etcd_proxy: String::new(),
            names_used: AtomicUsize::new(0),
            admin: unzoned_node::AdminClient::insecure(),
            shape,
        };
        rig.etcd_proxy = format!("http://{}", rig.proxy(rig.etcd(), ETCD_PORT).await?);
        for node in rig.nodes() {
            rig.shims.push(Shim::new(&rig.dir, rig.address(node))?);
            rig.processes.push(Mutex::new(rig.new_node(node, rig.shape.cells_per_node).await?));
        }
        rig.processes.push(Mutex::new(rig.new_etcd()));
        unzoned_control::order_world(&rig.process(0).data, rig.shape.founders().try_into()?)?;
        rig.restart(&Vec::from_iter([rig.etcd()].into_iter().chain((0..rig.shape.founders()).rev())))?;
        rig.describe()?;
        rig.during(rig.await_none(async || rig.lack(rig.shape.founders()).await)).await?;
        Ok(rig)
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.shape.nodes.into()
    }

    /// etcd's number, for the methods that take a node's.
    pub fn etcd(&self) -> usize {
        self.shape.nodes.into()
    }

    pub fn process(&self, node: usize) -> MutexGuard<'_, Process> {
        self.processes[node].lock()
    }

    pub fn urls(&self) -> Vec<String> {
        self.nodes().map(|node| format!("ws://{}:{PLAY_PORT}/play", self.address(node))).collect()
    }

    pub fn link(&self, from: usize, to: usize) -> Link {
        (IpAddr::V4(self.address(from)), IpAddr::V4(self.address(to)))
    }

    /// Sends all of these the signal at once, and returns when they have gone. They stay down.
    pub async fn stop(&self, nodes: &[usize], signal: Signal) -> Result<()> {
        let children: Vec<_> = nodes.iter().filter_map(|&node| self.process(node).stop(signal)).collect();
        let wait = move || children.into_iter().try_for_each(|mut it| it.child.wait().map(drop));
        Ok(tokio::task::spawn_blocking(wait).await??)
    }

    /// The same, with SIGKILL.
    pub async fn crash(&self, nodes: &[usize], crash: Crash) -> Result<()> {
        self.stop(nodes, Signal::KILL).await?;
        nodes.iter().try_for_each(|&node| crash.finish(&self.process(node).data))
    }

    pub fn restart(&self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.process(node).start())
    }

    /// Ends a node for good. A stranger with a new name and an empty disk gets its address for players.
    pub async fn replace(&self, node: usize, share: u8) -> Result<()> {
        let mut stranger = self.new_node(node, share).await?;
        stranger.may_stop = self.process(node).may_stop;
        // Dropping it kills it.
        let data = std::mem::replace(&mut *self.process(node), stranger).data.clone();
        disk::erase(&data).and(disk::erase(&disk::copy_of(&data)))?;
        self.restart(&[node])?;
        self.describe()
    }

    pub async fn health(&self) -> Health {
        Health::ask(&self.admin, &self.admins()).await
    }

    /// Waits until every node has caught up, and every cell has all of its voters.
    pub async fn whole(&self) -> Result<()> {
        self.await_none(async || self.lack(self.nodes().len()).await).await
    }

    pub async fn is_whole(&self) -> bool {
        self.lack(self.nodes().len()).await.is_none()
    }

    /// What keeps a cluster of the first so many nodes from being whole.
    async fn lack(&self, nodes: usize) -> Option<String> {
        if let Some(node) = self.nodes().find(|&node| self.process(node).heirs_share.is_some()) {
            return Some(format!("{} is still draining", self.process(node).name));
        }
        let Some(map) = self.map().await else { return Some("no node has the map".into()) };
        let health = Health::ask(&self.admin, &self.admins()[..nodes]).await;
        health.lack(map.cells.into_keys(), self.shape.replicas.into())
    }

    async fn await_none(&self, lack: impl AsyncFn() -> Option<String>) -> Result<()> {
        let waited = until("the cluster to be whole", async || lack().await.is_none()).await;
        if waited.is_err()
            && let Some(lack) = lack().await
        {
            return waited.context(format!("{lack}\n{}", self.status().await?));
        }
        waited
    }

    /// Does `work`, and meanwhile restarts the nodes that a bad disk stops, and replaces those that have been
    /// drained. Any other death is an error.
    pub async fn during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            done = work => done,
            Err(death) = self.supervise() => Err(death),
        }
    }

    async fn supervise(&self) -> Result<Infallible> {
        loop {
            for node in 0..self.processes.len() {
                let name = self.process(node).name.clone();
                let fate = self.process(node).revive()?;
                match fate {
                    Fate::AsItWas => {}
                    Fate::Revived => {
                        say(format_args!("  {name} stopped over its disk, and was started again"))
                    }
                    Fate::Drained { heirs_share } => {
                        say(format_args!(
                            "  {name} has left, and a node with a share of {heirs_share} joins"
                        ));
                        self.replace(node, heirs_share).await?;
                    }
                }
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    async fn status(&self) -> Result<String> {
        let mut status = tokio::process::Command::new(&self.program);
        let output = status.args(["status", "--cluster"]).arg(&self.dir).output().await?;
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }

    fn address(&self, node: usize) -> Ipv4Addr {
        self.subnet.address(node as u8 + 1)
    }

    fn admins(&self) -> Vec<String> {
        self.nodes().map(|node| format!("http://{}:{ADMIN_PORT}", self.address(node))).collect()
    }

    async fn proxy(&self, node: usize, port: u16) -> Result<SocketAddr> {
        let listener = TcpListener::bind((self.address(node), 0)).await?;
        let address = listener.local_addr()?;
        self.proxies.lock().spawn(self.network.proxy(listener, (self.address(node), port).into()));
        Ok(address)
    }

    async fn new_node(&self, node: usize, share: u8) -> Result<Process> {
        let name = format!("n{}", self.names_used.fetch_add(1, Relaxed) + 1);
        let (ip, data, peer) = (self.address(node), self.dir.join(&name), self.proxy(node, PEER_PORT).await?);
        let Shape { replicas, node_flags, .. } = &self.shape;
        let flags = format!(
            "node --insecure --name {name} --etcd {} --listen {ip}:{PLAY_PORT} --admin-listen {ip}:{ADMIN_PORT} \
             --peer-listen {ip}:{PEER_PORT} --peer-advertise {peer} \
             --replicas {replicas} {}",
            self.etcd_proxy,
            if node_flags.is_empty() { CRAMPED } else { "" },
        );
        let mut command = Command::new(&self.program);
        command.args(flags.split_whitespace()).args(node_flags).arg("--data").arg(&data);
        match self.shape.pack_to_percent {
            Some(percent) => command.args(["--pack-to-percent", &percent.to_string()]),
            None => command.args(["--placement", "even"]),
        };
        self.shims[node].load_into(&mut command);
        let mut process = Process::new(name, data, command);
        process.set_share(share);
        Ok(process)
    }

    fn new_etcd(&self) -> Process {
        let (ip, data) = (self.address(self.etcd()), self.dir.join("etcd"));
        let (client, peer) = (format!("http://{ip}:{ETCD_PORT}"), format!("http://{ip}:{ETCD_PEER_PORT}"));
        let mut command = etcd(&client, &peer, &data);
        command
            .args("--heartbeat-interval 50 --election-timeout 250 --auto-compaction-retention 5m".split(' '));
        Process::new("etcd".into(), data, command)
    }

    /// Writes `cluster.json`, so that the folder can be given to `--cluster`.
    fn describe(&self) -> Result<()> {
        let entry = |(node, (url, admin))| {
            let process = self.process(node);
            let (name, pid, data) = (process.name.clone(), process.pid(), process.data.clone());
            NodeEntry { name, pid, url, admin, data, command: Vec::new() }
        };
        let nodes = self.urls().into_iter().zip(self.admins()).enumerate().map(entry).collect();
        Ok(ClusterFile { nodes, etcd: None }.save(&self.dir)?)
    }
}

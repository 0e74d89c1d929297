//! Starts and stops the processes of one test. Each world has a loopback address of its own.

use std::io::PipeWriter;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use tempfile::TempDir;
use unzoned_client::{Client, Options};
use unzoned_node::{NodeConfig, NodeStatus};
pub use unzoned_rig::Daemon as Process;
use unzoned_rig::{Subnet, etcd};

pub async fn within<T>(work: impl Future<Output = T>) -> T {
    Process::PATIENCE.within("an answer", work).await.unwrap()
}

pub async fn until(condition: impl AsyncFnMut() -> bool) {
    Process::PATIENCE.until("a condition", condition).await.unwrap();
}

pub struct World {
    pub nodes: Vec<Process>,
    pub configs: Vec<NodeConfig>,
    pub etcd: Option<Process>,
    _subnet: Subnet,
    dir: TempDir,
}

impl World {
    /// Returns when every node is ready.
    pub async fn start(nodes: u16) -> World {
        World::start_with(nodes, |_| {}).await
    }

    pub async fn start_with(nodes: u16, change: impl Fn(&mut NodeConfig)) -> World {
        let dir = tempfile::tempdir().unwrap();
        let subnet = Subnet::any().unwrap();
        let ip = subnet.address(1);
        let etcd = (nodes > 1).then(|| start_etcd(ip, dir.path()));
        let config = |n: u16| NodeConfig {
            name: format!("n{n}"),
            data: dir.path().join(format!("n{n}")),
            etcd: etcd.iter().map(|_| format!("http://{ip}:22379")).collect(),
            listen: SocketAddr::from((ip, 22_001 + 10 * n)),
            admin_listen: SocketAddr::from((ip, 22_002 + 10 * n)),
            peer_listen: SocketAddr::from((ip, 22_003 + 10 * n)),
            insecure: true,
            cells_per_node: Some(1),
            gateways: Some(1),
            ..NodeConfig::default()
        };
        let mut world = World {
            nodes: Vec::new(),
            configs: (1..=nodes).map(config).collect(),
            etcd,
            _subnet: subnet,
            dir,
        };
        world.configs.iter_mut().for_each(change);
        if nodes > 1 {
            unzoned_control::order_world(&world.configs[0].data, usize::from(nodes).try_into().unwrap())
                .unwrap();
        }
        world.nodes = world.configs.iter().map(|config| world.spawn(config)).collect();
        world.ready().await;
        world
    }

    pub fn spawn(&self, config: &NodeConfig) -> Process {
        self.spawn_with(config, &[])
    }

    pub fn spawn_with(&self, config: &NodeConfig, environment: &[(&str, PathBuf)]) -> Process {
        let mut node = node_command(config);
        node.envs(environment.iter().cloned());
        Process::start(&mut node, self.dir.path().join(format!("{}.log", config.name))).unwrap()
    }

    pub fn spawn_logging_to(&self, config: &NodeConfig, log: PipeWriter) -> Process {
        node_command(config).stdout(Stdio::null()).stderr(log).spawn().unwrap().into()
    }

    pub async fn kill(&mut self, node: usize) {
        self.nodes[node].signal("KILL");
        self.nodes[node].ending().await;
    }

    /// Kills etcd, has `change` work on its folder, and starts it again.
    pub async fn replace_etcd(&mut self, change: impl FnOnce(&Path)) {
        let etcd = self.etcd.as_mut().unwrap();
        etcd.signal("KILL");
        etcd.ending().await;
        change(&self.dir.path().join("etcd"));
        *etcd = start_etcd(self.configs[0].listen.ip(), self.dir.path());
    }

    pub async fn ready(&self) {
        for node in 0..self.nodes.len() {
            until(async || self.get(node, "readyz").await.is_some()).await;
        }
    }

    /// The body of an admin page, if the node answers with success.
    pub async fn get(&self, node: usize, page: &str) -> Option<String> {
        let url = format!("http://{}/{page}", self.configs[node].admin_listen);
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        http.get(url).send().await.ok()?.error_for_status().ok()?.text().await.ok()
    }

    pub async fn status(&self, node: usize) -> NodeStatus {
        serde_json::from_str(&self.get(node, "status").await.unwrap()).unwrap()
    }

    pub fn url(&self, node: usize) -> String {
        self.configs[node].play_url(self.configs[node].listen)
    }

    pub async fn player(&self) -> Client {
        let urls = (0..self.nodes.len()).map(|node| self.url(node));
        within(Client::open(Options::new(urls, "dev:1"))).await.unwrap()
    }
}

fn start_etcd(ip: impl std::fmt::Display, dir: &Path) -> Process {
    let (client, peer) = (format!("http://{ip}:22379"), format!("http://{ip}:22380"));
    Process::start(&mut etcd(&client, &peer, &dir.join("etcd")), dir.join("etcd.log")).unwrap()
}

fn node_command(config: &NodeConfig) -> Command {
    let mut node = Command::new(std::env::current_exe().unwrap());
    node.args(["--exact", "game::node", "--ignored", "--nocapture"]);
    node.env(crate::game::SETTINGS, serde_json::to_string(config).unwrap());
    node
}

/// Adds one to the world's counter, and returns it.
pub async fn count(player: &Client) -> u64 {
    within(player.call("count", &serde_json::json!({}))).await.unwrap()
}

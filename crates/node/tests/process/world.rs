//! Starts and stops the processes of one test. Each world has a loopback address of its own.

use std::fs::{self, File};
use std::io::PipeWriter;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use tempfile::TempDir;
use unzoned_client::{Client, Options};
use unzoned_node::{NodeConfig, NodeStatus};

/// Only so that a test that is broken ends.
const GIVE_UP: Duration = Duration::from_secs(90);

pub async fn within<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(GIVE_UP, work).await.expect("it never happened")
}

pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let mut ticks = tokio::time::interval(Duration::from_millis(20));
    within(async {
        while !condition().await {
            ticks.tick().await;
        }
    })
    .await;
}

/// Killed when dropped. Its log is shown if the test is failing.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    fn start(command: &mut Command, log: PathBuf) -> Process {
        let file = File::options().create(true).append(true).open(&log).unwrap();
        let child = command.stdout(file.try_clone().unwrap()).stderr(file).spawn();
        let program = command.get_program().display();
        Process { child: child.unwrap_or_else(|error| panic!("cannot start {program}: {error}")), log }
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    /// Waits for a line with these words, since the log is written by a thread of its own.
    pub async fn logged(&self, words: &str) -> String {
        let find = || self.log().lines().find(|line| line.contains(words)).map(String::from);
        until(async || find().is_some()).await;
        find().unwrap()
    }

    pub fn open_files(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.child.id())).unwrap().count()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub async fn ending(&mut self) -> ExitStatus {
        until(async || !self.is_running()).await;
        self.child.wait().unwrap()
    }

    /// Returns once none of its threads runs.
    pub async fn pause(&self) {
        self.signal("STOP");
        let threads = || fs::read_dir(format!("/proc/{}/task", self.child.id())).unwrap().flatten();
        let is_stopped =
            |it: fs::DirEntry| fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "));
        until(async || threads().all(is_stopped)).await;
    }

    pub fn signal(&self, name: &str) {
        let kill = format!("kill -{name} {}", self.child.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        drop(self.child.kill());
        drop(self.child.wait());
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.log.display(), self.log());
        }
    }
}

pub struct World {
    pub nodes: Vec<Process>,
    pub configs: Vec<NodeConfig>,
    _etcd: Option<Process>,
    dir: TempDir,
}

impl World {
    /// Returns when every node is ready.
    pub async fn start(nodes: u16) -> World {
        World::start_with(nodes, |_| {}).await
    }

    pub async fn start_with(nodes: u16, change: impl Fn(&mut NodeConfig)) -> World {
        let dir = tempfile::tempdir().unwrap();
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
        let (client, peer) = (format!("http://{ip}:22379"), format!("http://{ip}:22380"));
        let etcd = (nodes > 1).then(|| {
            let mut etcd = Command::new("etcd");
            etcd.args(["--listen-client-urls", &client, "--advertise-client-urls", &client]);
            etcd.args(["--listen-peer-urls", &peer, "--data-dir"]).arg(dir.path().join("etcd"));
            Process::start(&mut etcd, dir.path().join("etcd.log"))
        });
        let config = |n: u16| NodeConfig {
            name: format!("n{n}"),
            data: dir.path().join(format!("n{n}")),
            etcd: etcd.iter().map(|_| client.clone()).collect(),
            listen: SocketAddr::from((ip, 22_001 + 10 * n)),
            admin_listen: SocketAddr::from((ip, 22_002 + 10 * n)),
            peer_listen: SocketAddr::from((ip, 22_003 + 10 * n)),
            insecure: true,
            cells_per_node: Some(1),
            gateways: Some(1),
            ..NodeConfig::default()
        };
        let mut world =
            World { nodes: Vec::new(), configs: (1..=nodes).map(config).collect(), _etcd: etcd, dir };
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
        Process::start(&mut node, self.dir.path().join(format!("{}.log", config.name)))
    }

    pub fn spawn_logging_to(&self, config: &NodeConfig, log: PipeWriter) -> Process {
        let child = node_command(config).stdout(Stdio::null()).stderr(log).spawn().unwrap();
        Process { child, log: PathBuf::new() }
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

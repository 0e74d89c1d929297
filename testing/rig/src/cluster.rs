//! A cluster in a temporary folder, and the things that can be done to it. Nodes are numbered from 0.

use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use serde_json::Value;
use tempfile::TempDir;
use unzoned_client::{Client, Options, Trust};
use unzoned_control::local::{Addresses, ClusterFile, EtcdEntry, NodeEntry, SecretsFolder};
use unzoned_node::{AdminAccess, AdminClient, Signer};

use crate::{Crash, PATIENCE, Program, Running, daemon, log, until};

const LOG_LINES_SHOWN: usize = 40;

/// Stopped and removed when it is dropped. If the test failed, the ends of its logs are printed first.
pub struct Cluster {
    program: String,
    root: TempDir,
    /// `cluster up` avoids ports whose UDP twin is bound. Holding ours keeps other tests' clusters off
    /// them while a node is down.
    port_claims: Mutex<Vec<UdpSocket>>,
}

impl Cluster {
    /// An empty folder for a cluster of the game at `program`.
    pub fn new(program: &str) -> Cluster {
        Cluster { program: program.into(), root: tempfile::tempdir().unwrap(), port_claims: Mutex::default() }
    }

    pub fn dir(&self) -> &Path {
        self.root.path()
    }

    /// The game's binary, with these arguments. `DIR` at the start of one stands for the folder.
    pub fn command(&self, words: &[&str]) -> Program {
        self.claim_ports();
        let dir = self.dir().display();
        let expand =
            |word: &&str| word.strip_prefix("DIR").map_or(word.to_string(), |rest| format!("{dir}{rest}"));
        Program::new([self.program.clone()].into_iter().chain(words.iter().map(expand)))
    }

    pub fn up_command(&self, flags: &[&str]) -> Program {
        self.command(&["cluster", "up", "--dir", "DIR", "--timeout-s", "100"]).args(flags)
    }

    /// Starts what is not running, and returns when all nodes serve.
    pub async fn up(&self, flags: &[&str]) {
        self.up_command(flags).succeeds().await;
        self.claim_ports();
    }

    /// Before anything that may stop a process, however the cluster was started.
    fn claim_ports(&self) {
        let Ok(Some(ClusterFile { nodes, etcd, .. })) = ClusterFile::load(self.dir()) else { return };
        let commands = nodes.into_iter().map(|node| node.command).chain(etcd.map(|etcd| etcd.command));
        let addresses = commands.flatten().filter_map(|word| word.rsplit("://").next()?.parse().ok());
        self.port_claims.lock().unwrap().extend(addresses.flat_map(UdpSocket::bind::<SocketAddr>));
    }

    pub async fn down(&self) {
        self.command(&["cluster", "down", "--dir", "DIR"]).succeeds().await;
    }

    pub fn file(&self) -> ClusterFile {
        ClusterFile::load(self.dir()).unwrap().expect("the cluster has been started")
    }

    pub fn node(&self, node: usize) -> NodeEntry {
        self.file().nodes.swap_remove(node)
    }

    pub fn etcd(&self) -> EtcdEntry {
        self.file().etcd.expect("the cluster has an etcd")
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.dir().join(format!("{name}.log"))
    }

    /// Waits until the log of the process `name` has these words.
    pub async fn until_logged(&self, name: &str, words: &str) {
        let has_them = async || log::read(&self.log(name)).contains(words);
        until(&format!("{name} to log {words:?}"), has_them).await;
    }

    /// The cluster map, as a node has saved it.
    pub fn saved_map(&self, node: usize) -> Value {
        let file = std::fs::read(self.node(node).data.join("map.json")).unwrap();
        serde_json::from_slice::<Value>(&file).unwrap()["map"].take()
    }

    /// Starts a node by its `command`, as an operator would.
    pub fn start_by_hand(&self, node: usize) -> Running {
        let node = self.node(node);
        Program::new(node.command).start(&self.log(&node.name))
    }

    /// Sends a signal, such as `STOP`.
    pub async fn signal(&self, pid: u32, signal: &str) {
        self.claim_ports();
        let signal = signal.to_owned();
        tokio::task::spawn_blocking(move || daemon::signal(pid, &signal)).await.unwrap();
    }

    /// `kill -9`, and returns when the node's ports have closed.
    pub async fn kill(&self, node: usize) {
        let node = self.node(node);
        self.kill_listener(node.pid, &node.admin).await;
    }

    pub async fn crash(&self, nodes: &[usize], crash: Crash) {
        futures_util::future::join_all(nodes.iter().map(|&node| self.kill(node))).await;
        nodes.iter().for_each(|&node| crash.finish(&self.node(node).data).unwrap());
    }

    pub async fn kill_etcd(&self) {
        let etcd = self.etcd();
        self.kill_listener(etcd.pid, &etcd.url).await;
    }

    /// What `status --json` prints.
    pub async fn status(&self) -> Value {
        serde_json::from_str(&self.command(&["status", "--cluster", "DIR", "--json"]).succeeds().await)
            .unwrap()
    }

    /// With the cluster's credentials, if it has any.
    pub fn admin(&self) -> AdminClient {
        let cluster = Addresses { secrets: SecretsFolder::find(self.dir()), ..Addresses::default() };
        AdminAccess::default().client(&cluster).unwrap()
    }

    /// Each node's own `/status`. All must be up.
    pub async fn node_statuses(&self) -> Vec<Value> {
        let admin = self.admin();
        let ask = async |node: NodeEntry| admin.fetch(&node.admin, "status", PATIENCE).await;
        futures_util::future::try_join_all(self.file().nodes.into_iter().map(ask)).await.unwrap()
    }

    /// How to log in at `node`, or at the others when it fails. In a secured cluster, a `dev:` token
    /// stands for a signed one.
    pub fn options(&self, node: usize, token: &str) -> Options {
        let mut options = Options::new(self.file().nodes.into_iter().map(|node| node.url), token);
        options.urls.rotate_left(node);
        if let Some(secrets) = SecretsFolder::find(self.dir()) {
            options.trust = Trust::from_pem(&std::fs::read(secrets.authorities()).unwrap()).unwrap();
            if let Some((kind @ ("dev" | "dev-operator"), account)) = token.split_once(':') {
                let signer = Signer::new(&secrets.login_secret(), None, None).unwrap();
                options.token = signer.sign(account, kind != "dev", 10 * PATIENCE).unwrap();
            }
        }
        // A test that puts a player at a node means it to stay there.
        Options { open_timeout: PATIENCE, moves_to: Some([].into()), ..options }
    }

    pub async fn client(&self, node: usize, account: impl std::fmt::Display) -> Client {
        Client::open(self.options(node, &format!("dev:{account}"))).await.unwrap()
    }

    async fn kill_listener(&self, pid: u32, url: &str) {
        self.signal(pid, "KILL").await;
        let address = url.rsplit("://").next().unwrap();
        until("a killed process to go", async || tokio::net::TcpStream::connect(address).await.is_err())
            .await;
    }

    fn print_logs(&self) {
        let paths = std::fs::read_dir(self.dir()).into_iter().flatten().flatten().map(|entry| entry.path());
        for path in
            paths.filter(|path| path.extension().is_some_and(|it| it == "log") && *path != self.log("etcd"))
        {
            eprintln!("{}", log::end(&path, LOG_LINES_SHOWN));
        }
        if let Ok(status) = Command::new(&self.program).args(["status", "--cluster"]).arg(self.dir()).output()
        {
            eprintln!("{}", String::from_utf8_lossy(&status.stdout));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        let mut down = Command::new(&self.program);
        // This fails if no cluster was ever started here, which is fine.
        let _ = down.args(["cluster", "down", "--dir"]).arg(self.dir()).output();
    }
}

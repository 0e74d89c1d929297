//! A real etcd, of one member or several.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;

use super::until;
use crate::etcd::client::Client;
use crate::{ClusterMap, EtcdTerm};

pub const MAP: &str = "/c/map";
/// Below those that the system gives out.
const FIRST_PORT: usize = 9379;

pub struct Server {
    members: Vec<Member>,
    /// Has a folder for each member, under its name.
    dir: TempDir,
    pub client: Client,
}

struct Member {
    name: String,
    url: String,
    peer_url: String,
    process: Option<Child>,
}

impl Server {
    pub async fn start(members: usize) -> Server {
        // On an address that others use, a port could be taken while etcd is not holding it.
        let own = std::net::Ipv4Addr::new(
            127,
            rand::random_range(1..255),
            rand::random(),
            rand::random_range(1..255),
        );
        // A socket that tried a port first would live on for a moment in any process that another test is starting.
        let url = |at: usize| format!("http://{own}:{}", FIRST_PORT + at);
        let member = |at| Member {
            name: format!("e{at}"),
            url: url(2 * at),
            peer_url: url(2 * at + 1),
            process: None,
        };
        let members = Vec::from_iter((0..members).map(member));
        let client = Client::new(&[url(0)], None).unwrap();
        let mut server = Server { members, dir: tempfile::tempdir().unwrap(), client };
        server.resume().await;
        server
    }

    pub fn url(&self) -> &str {
        &self.members[0].url
    }

    pub fn new_client(&self) -> Client {
        Client::new(&[self.url().into()], None).unwrap()
    }

    pub async fn term(&self) -> EtcdTerm {
        self.client.last_changed(MAP).await.unwrap().2
    }

    pub async fn map(&self) -> ClusterMap {
        crate::map_in_etcd(self.url(), "/c").await.unwrap()
    }

    pub async fn call(&self, member: usize, method: &str, request: Value) -> Option<Value> {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let reply =
            http.post(format!("{}/v3/{method}", self.members[member].url)).json(&request).send().await;
        reply.ok()?.error_for_status().ok()?.json().await.ok()
    }

    /// The lead goes to another member. No connection breaks.
    pub async fn elect(&self) {
        let mut ids = Vec::new();
        let mut leader = Value::Null;
        for member in 0..self.members.len() {
            let mut status = self.call(member, "maintenance/status", json!({})).await.unwrap();
            ids.push(status["header"]["member_id"].take());
            leader = status["leader"].take();
        }
        let at = ids.iter().position(|id| *id == leader).unwrap();
        let request = json!({"targetID": ids[(at + 1) % ids.len()]});
        self.call(at, "maintenance/transfer-leadership", request).await.unwrap();
    }

    /// Of every member's folder, as a power cut would leave them.
    pub fn stop_and_copy(&mut self) -> TempDir {
        self.stop();
        copy_of(self.dir.path())
    }

    pub async fn start_from(&mut self, copy: &TempDir) {
        self.stop();
        self.dir = copy_of(copy.path());
        self.resume().await;
    }

    /// With etcd's own tools, onto the same addresses. So it keeps its cluster's id.
    pub async fn restore_from_a_snapshot(&mut self) {
        let new = tempfile::tempdir().unwrap();
        let file = new.path().join("snapshot");
        run(Command::new(tool("etcdctl"))
            .args(["--endpoints", self.url(), "--command-timeout=60s", "snapshot", "save"])
            .arg(&file));
        self.stop();
        // etcd 3.4 has no `etcdutl`, and since 3.6 nothing else restores.
        let has_etcdutl = Command::new(tool("etcdutl")).arg("version").output().is_ok();
        for member in &self.members {
            let mut restore = Command::new(tool(if has_etcdutl { "etcdutl" } else { "etcdctl" }));
            run(self.describe(member, new.path(), restore.args(["snapshot", "restore"]).arg(&file)));
        }
        self.dir = new;
        self.resume().await;
    }

    pub async fn resume(&mut self) {
        for at in 0..self.members.len() {
            let (member, mut etcd) = (&self.members[at], Command::new(tool("etcd")));
            etcd.args(["--listen-client-urls", &member.url, "--advertise-client-urls", &member.url]);
            etcd.args(["--listen-peer-urls", &member.peer_url]).stderr(Stdio::null());
            if self.members.len() > 1 {
                // On a crowded machine a short one would bring elections that no test has asked for.
                etcd.args(["--election-timeout", "5000"]);
            }
            let process =
                self.describe(member, self.dir.path(), &mut etcd).spawn().expect("etcd is on the PATH");
            self.members[at].process = Some(process);
        }
        for member in 0..self.members.len() {
            until("etcd", async || self.is_serving(member).await).await;
        }
    }

    /// With users, it refuses this read.
    async fn is_serving(&self, member: usize) -> bool {
        let client = Client::new(&[self.members[member].url.clone()], None).unwrap();
        client.last_changed(MAP).await.err().is_none_or(|it| it.0.contains("user name is empty"))
    }

    fn describe<'a>(&self, member: &Member, dir: &Path, command: &'a mut Command) -> &'a mut Command {
        let cluster = Vec::from_iter(self.members.iter().map(|it| format!("{}={}", it.name, it.peer_url)));
        command.args(["--name", &member.name, "--initial-advertise-peer-urls", &member.peer_url]);
        command.args(["--initial-cluster", &cluster.join(","), "--data-dir"]).arg(dir.join(&member.name))
    }

    fn stop(&mut self) {
        for mut process in self.members.iter_mut().filter_map(|member| member.process.take()) {
            drop(process.kill().and_then(|()| process.wait()));
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop();
    }
}

/// The one beside `UNZONED_ETCD_BIN`, or else the one on the PATH.
fn tool(name: &str) -> PathBuf {
    let chosen = std::env::var_os("UNZONED_ETCD_BIN").map(PathBuf::from);
    let beside = chosen.map(|etcd| if name == "etcd" { etcd } else { etcd.with_file_name(name) });
    beside.filter(|path| path.exists()).unwrap_or(name.into())
}

fn run(command: &mut Command) {
    let done = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(done.status.success(), "{done:?}");
}

fn copy_of(folder: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    run(Command::new("cp").arg("-R").arg(folder.join(".")).arg(copy.path()));
    copy
}

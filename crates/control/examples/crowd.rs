//! Runs many nodes' ends of the control plane against a real etcd, and prints what they cost it.
//!
//! There are no cells here: each node reports that the map has come true. `bench/crowd.sh` starts an etcd for it.
//! Given the leader of an etcd that has several members, it also has that hold an election.

use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::task::JoinSet;
use unzoned_control::{Backend, ClusterMap, Control, FORMATS, LedCell, Policy, Profile, Report, Settings};

const CELLS_PER_NODE: u16 = 3;
/// Longer than any of a node's timeouts.
const IDLE: Duration = Duration::from_secs(40);

#[tokio::main]
async fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (Some(etcd), Some(Ok(nodes))) = (args.first(), args.get(1).map(|nodes| nodes.parse())) else {
        return eprintln!("Give the URL of an empty etcd, and a number of nodes.");
    };
    let dir = tempfile::tempdir().expect("a temporary folder");
    let mut meter = Meter { etcd, nodes, bytes: 0.0, since: Instant::now() };

    let founders = (1..=nodes).map(|number| join(settings(etcd, dir.path(), number, nodes)));
    let mut controls = JoinSet::from_iter(founders).join_all().await;
    for control in &controls {
        // Each node writes the map once more, when it has saved it in the newest format.
        let is_quiet = |map: &ClusterMap| map.opened && map.writable_format() == FORMATS.newest;
        control.maps().wait_for(|map| is_quiet(map)).await.expect("no node is expelled");
    }
    meter.print("founding").await;
    tokio::time::sleep(IDLE).await;
    meter.print("idle").await;
    let spare = join(settings(etcd, dir.path(), nodes + 1, nodes)).await;
    for control in &controls {
        control.maps().wait_for(|map| map.member(spare.id()).is_some()).await.expect("no node is expelled");
    }
    meter.print("one change of the map").await;

    if let Some(successor) = meter.another_member().await {
        let _reporting = JoinSet::from_iter(controls.iter().cloned().map(end_doubts));
        let (before, entries) = (spare.map(), meter.log_entries().await);
        meter.call("maintenance/transfer-leadership", json!({"targetID": successor})).await;
        let is_over = |map: &ClusterMap| {
            map.etcd_term() != before.etcd_term() && map.cells.values().all(|it| !it.doubted)
        };
        for control in &controls {
            control.maps().wait_for(|map| is_over(map)).await.expect("no node is expelled");
        }
        let (maps, entries) = (spare.map().version - before.version, meter.log_entries().await - entries);
        meter.print(&format!("an election in etcd, with {entries} writes, {maps} of them of the map")).await;
    }

    let lost = controls.pop().expect("there are founders").id();
    let seats = |map: &ClusterMap| map.layout().cells_on(lost).count();
    let had = seats(&spare.map());
    spare.maps().wait_for(|map| seats(map) < had).await.expect("no node is expelled");
    meter.print("until a lost node's first seat is filled").await;
    println!("the map: {} KiB", serde_json::to_vec(&*spare.map()).expect("it is plain data").len() / 1024);
}

/// Nodes after the founders are spares.
fn settings(etcd: &str, dir: &Path, number: usize, founders: usize) -> Settings {
    let (name, address) =
        (format!("n{number}"), |port| format!("10.0.{}.{}:{port}", number / 250, number % 250));
    let dir = dir.join(&name);
    std::fs::create_dir(&dir).expect("a temporary folder");
    if number == 1 {
        unzoned_control::order_world(&dir, founders.try_into().expect("some nodes")).expect("a new folder");
    }
    let share = if number <= founders { CELLS_PER_NODE } else { 0 };
    let (play, peer, admin, zone) =
        (address(7000), address(7001), address(7002), format!("zone{}", number % 3));
    Settings {
        profile: Profile { name, zone, peer, play, admin, share, ..Profile::default() },
        dir,
        owner: None,
        backend: Backend::Etcd { endpoints: vec![etcd.into()], prefix: "/crowd/".into() },
        policy: Policy::default(),
        credentials: None,
    }
}

async fn join(settings: Settings) -> Control {
    let control = Control::join(settings).await.expect("the node is welcome");
    control.report(come_true(&control));
    control
}

/// A doubt ends only on a new report.
async fn end_doubts(control: Control) {
    let mut maps = control.maps();
    while maps.changed().await.is_ok() {
        if control.map().cells.values().any(|wish| wish.doubted) {
            control.report(come_true(&control));
        }
    }
}

fn come_true(control: &Control) -> Report {
    let (mut report, map) = (Report::default(), control.map());
    for (&cell, wish) in map.cells.iter().filter(|(_, wish)| wish.seats.contains(&control.id())) {
        let led = LedCell {
            cell,
            term: 1,
            voters: wish.seats.clone(),
            unfilled: Vec::new(),
            roll: Some(wish.roll.clone()),
            estate: None,
        };
        report.led.extend((wish.seats[0] == control.id()).then_some(led));
        report.voting.push(cell);
    }
    report
}

fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().build().expect("plain HTTP needs nothing set up")
}

struct Meter<'a> {
    etcd: &'a str,
    nodes: usize,
    bytes: f64,
    since: Instant,
}

impl Meter<'_> {
    async fn call(&self, method: &str, request: Value) -> Value {
        let answer = http().post(format!("{}/v3/{method}", self.etcd)).json(&request).send().await;
        answer.and_then(|it| it.error_for_status()).expect("etcd answers").json().await.expect("it is JSON")
    }

    async fn another_member(&self) -> Option<Value> {
        let list = self.call("cluster/member/list", json!({})).await;
        let mut ids = list["members"].as_array()?.iter().map(|member| &member["ID"]);
        ids.find(|id| **id != list["header"]["member_id"]).cloned()
    }

    async fn log_entries(&self) -> u64 {
        let status = self.call("maintenance/status", json!({})).await;
        status["raftIndex"].as_str().and_then(|text| text.parse().ok()).expect("etcd has a log")
    }

    /// What etcd has sent to its clients and had from them since the last call, by its own count.
    async fn print(&mut self, what: &str) {
        let answer = http().get(format!("{}/metrics", self.etcd)).send().await.expect("etcd answers");
        let metrics = answer.text().await.expect("etcd answers");
        let counts = metrics.lines().filter(|line| line.starts_with("etcd_network_client_grpc_"));
        let bytes: f64 = counts.filter_map(|line| line.split(' ').nth(1)?.parse::<f64>().ok()).sum();
        let kib = (bytes - self.bytes) / 1024.0 / self.nodes as f64;
        println!("{what}: {kib:.1} KiB per node, in {:.1?}", self.since.elapsed());
        (self.bytes, self.since) = (bytes, Instant::now());
    }
}

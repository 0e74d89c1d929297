//! The link between two nodes fails, while both can still reach the third.

use std::fs;

use serde_json::Value;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use unzoned_client::Client;
use unzoned_e2e::{Cluster, until};

use crate::load::Load;
use crate::{append, cluster};

/// A stopped node goes by this map for as long as it has no etcd.
pub fn edit_map(cluster: &Cluster, node: usize, edit: impl FnOnce(&mut Value)) {
    let path = cluster.node(node).data.join("map.json");
    let mut memory: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    edit(&mut memory["map"]);
    memory.as_object_mut().unwrap().remove("crc32");
    fs::write(path, memory.to_string()).unwrap();
}

/// Makes the stopped node `from` call `to` through a proxy, which swallows everything while `is_cut`.
/// This lasts while etcd is down, as the node then goes by the map in its folder.
async fn tap(cluster: &Cluster, from: usize, to: usize, is_cut: watch::Receiver<bool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = cluster.saved_map(from)["nodes"][to]["profile"]["peer"].as_str().unwrap().to_string();
    let proxy = listener.local_addr().unwrap().to_string();
    edit_map(cluster, from, |map| map["nodes"][to]["profile"]["peer"] = proxy.into());
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(carry(caller, target.clone(), is_cut.clone()));
        }
    });
}

async fn carry(mut caller: TcpStream, target: String, mut is_cut: watch::Receiver<bool>) {
    let Ok(mut called) = TcpStream::connect(target).await else { return };
    caller.set_nodelay(true).and(called.set_nodelay(true)).unwrap();
    tokio::select! {
        biased;
        _ = is_cut.wait_for(|&is_cut| is_cut) => {}
        _ = copy_bidirectional(&mut caller, &mut called) => return,
    }
    drop(tokio::io::copy(&mut caller, &mut tokio::io::sink()).await);
}

/// The load's wallets may all have gathered on one side. New lists have their homes everywhere.
async fn use_every_cell(cluster: &Cluster, node: usize) {
    let mut options = cluster.options(node, &format!("dev:stays-at-{node}"));
    options.urls.truncate(1);
    let client = Client::open(options).await.unwrap();
    for list in 0..50 {
        assert_eq!(append(&client, &format!("{node}-{list}"), 7).await, 1);
    }
}

/// Waits until both ends of the link say that they are using it again.
async fn both_go_back(cluster: &Cluster) {
    for name in ["n1", "n2"] {
        until("a node to leave its relay", async || {
            let log = fs::read_to_string(cluster.log(name)).unwrap();
            log.lines().rfind(|line| line.contains("reached node")).is_some_and(|it| !it.contains("through"))
        })
        .await;
    }
}

#[tokio::test]
async fn every_player_commits_while_one_link_is_cut() {
    cut_and_heal(cluster(&[]).await).await;
}

#[tokio::test]
async fn a_relay_carries_tls_too() {
    cut_and_heal(cluster(&["--secure"]).await).await;
}

async fn cut_and_heal(cluster: Cluster) {
    cluster.kill_etcd().await;
    let (cut, is_cut) = watch::channel(false);
    // One at a time, since a cell that loses its majority needs etcd.
    let mut restarted = Vec::new();
    for (from, to) in [(0, 1), (1, 0)] {
        cluster.kill(from).await;
        tap(&cluster, from, to, is_cut.clone()).await;
        restarted.push(cluster.start_by_hand(from));
        until("the node to be ready", async || cluster.status().await["nodes"][from]["ready"] == true).await;
    }
    let load = Load::start(&cluster).await;
    let leads = |node: &Value| node["replicas"].as_array().unwrap().iter().any(|it| it["role"] == "leader");
    until("every node to lead a cell", async || cluster.node_statuses().await.iter().all(leads)).await;

    cut.send_replace(true);
    tokio::join!(use_every_cell(&cluster, 0), use_every_cell(&cluster, 1));
    load.goes_on().await;

    cut.send_replace(false);
    both_go_back(&cluster).await;
    cluster.kill(2).await;
    load.audit(&cluster).await;
}

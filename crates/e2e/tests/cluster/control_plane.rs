//! etcd fails, forgets or is mistaken for another, and nodes come late or twice.

use std::fs;

use unzoned_client::{Client, Options};
use unzoned_e2e::{Cluster, Crash, Program, until};

use crate::load::Load;
use crate::{append, cluster, entries};

/// One more node for the cluster, on ports of the kernel's choice.
fn another_node(cluster: &Cluster, name: &str) -> Program {
    let etcd = cluster.etcd().url;
    let mut node = cluster.command(&["node", "--name", name, "--data", "DIR/another", "--etcd", &etcd]);
    for flag in ["--listen", "--admin-listen", "--peer-listen"] {
        node = node.args(&[flag, "127.0.0.1:0"]);
    }
    node.args(&["--insecure"])
}

/// Plays a little, stops the cluster and wipes etcd. Then `meanwhile` starts what is to be there first, and
/// the rest follows. The world must be the old one.
pub async fn survives_a_wiped_etcd<Started>(meanwhile: impl AsyncFnOnce(&Cluster) -> Started) {
    let cluster = cluster(&[]).await;
    let client = cluster.client(0, 1).await;
    append(&client, "l", 7).await;
    let foundings = entries(&client, "foundings").await;
    cluster.down().await;
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    let _started = meanwhile(&cluster).await;

    cluster.up(&[]).await;
    assert_eq!(entries(&client, "l").await, [7]);
    assert_eq!(entries(&client, "foundings").await, foundings);
}

#[tokio::test]
async fn tasks_failover_and_restarts_carry_on_without_etcd() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    cluster.kill_etcd().await;
    cluster.crash(&[0], Crash::PowerCut).await;
    load.goes_on().await;
    let _restarted = cluster.start_by_hand(0);
    until("the node to be ready", async || cluster.status().await["nodes"][0]["ready"] == true).await;
    cluster.kill(1).await;
    load.audit(&cluster).await;
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn every_process_can_restart_at_once_without_etcd() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    cluster.down().await;
    let _restarted = [0, 1, 2].map(|node| cluster.start_by_hand(node));
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_wiped_etcd_gets_the_map_back_from_the_nodes() {
    survives_a_wiped_etcd(async |cluster| {
        // This node can learn who it is only from etcd, and it is there first.
        fs::remove_dir_all(cluster.node(0).data).unwrap();
        let etcd = Program::new(cluster.etcd().command).start(&cluster.log("etcd"));
        fs::remove_file(cluster.log("n1")).unwrap();
        let blank = cluster.start_by_hand(0);
        let is_waiting =
            async || fs::read_to_string(cluster.log("n1")).unwrap().contains("1 have registered");
        until("the blank node to register", is_waiting).await;
        (etcd, blank)
    })
    .await;
}

#[tokio::test]
async fn running_nodes_refill_an_etcd_that_was_wiped_under_them() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    tokio::join!(cluster.kill_etcd(), cluster.kill(0));
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    fs::remove_dir_all(cluster.node(0).data).unwrap();
    cluster.up(&[]).await;
    cluster.kill(1).await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_node_that_joins_later_serves_players() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    let _late = another_node(&cluster, "late").start(&cluster.log("late"));
    let mut url = None;
    until("the node to register", async || {
        let Ok(map) = fs::read(cluster.node(0).data.join("map.json")) else { return false };
        let map: serde_json::Value = serde_json::from_slice(&map).unwrap();
        url = map["map"]["nodes"][3]["profile"]["play"].as_str().map(|play| format!("ws://{play}/play"));
        url.is_some()
    })
    .await;
    let options = Options { urls: Vec::from_iter(url), ..cluster.options(0, "dev:2") };
    assert_eq!(entries(&Client::open(options).await.unwrap(), "l").await, [7]);
}

#[tokio::test]
async fn a_second_node_with_a_live_ones_name_is_refused() {
    let cluster = cluster(&[]).await;
    another_node(&cluster, "n2").fails_saying(&["n2", "already running", "another name"]).await;
    assert_eq!(cluster.status().await["nodes"][1]["ready"], true);
    assert_eq!(append(&cluster.client(1, 1).await, "l", 7).await, 1);
}

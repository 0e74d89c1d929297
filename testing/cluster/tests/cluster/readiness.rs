//! `/readyz` and `status`, which operators go by before they stop the next node or replace its disk.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use unzoned_e2e::{Cluster, Crash, Running, until};

use crate::{TESTBED, call};

/// A small world then takes some seconds to catch up with, as a large one takes minutes.
const SLOW_SNAPSHOTS: [&str; 6] =
    ["--snapshot-rate", "32KiB", "--checkpoint-after", "16KiB", "--retained-log", "16KiB"];

async fn slow_cluster(nodes: &str, flags: &[&str]) -> Cluster {
    let cluster = Cluster::new(TESTBED);
    cluster
        .up(&[&["--nodes", nodes, "--cells-per-node", "1", "--"], &SLOW_SNAPSHOTS[..], flags].concat())
        .await;
    cluster
}

/// Through many sessions, so that every cell gets its share.
async fn fill(cluster: &Cluster) {
    for player in 0..40 {
        let client = cluster.client(0, player).await;
        for blob in 8 * player..8 * (player + 1) {
            call::<()>(&client, "fill", json!({"blob": blob, "bytes": 2000})).await;
        }
    }
}

/// `null` if the node does not answer.
async fn page(cluster: &Cluster, node: usize, path: &str) -> Value {
    let (admin, address) = (cluster.admin(), cluster.node(node).admin);
    admin.fetch(&address, path, Duration::from_secs(3)).await.unwrap_or_default()
}

/// The first status in which the node says that it is ready.
async fn until_ready(cluster: &Cluster, node: usize) -> Value {
    let mut status = Value::Null;
    until("a node to be ready", async || {
        status = page(cluster, node, "status").await;
        status["ready"] == true
    })
    .await;
    status
}

fn replica(status: &Value, cell: u64) -> &Value {
    status["replicas"].as_array().unwrap().iter().find(|it| it["cell"] == cell).unwrap_or(&Value::Null)
}

fn votes(replica: &Value) -> bool {
    replica["role"] == "follower" || replica["role"] == "leader"
}

/// The cells of whose wish, in the first node's map, this holds.
async fn cells(cluster: &Cluster, holds: impl Fn(&Value) -> bool) -> Vec<u64> {
    let map = page(cluster, 0, "map").await;
    let wishes = map["cells"].as_object().unwrap().iter();
    wishes.filter(|(_, wish)| holds(wish)).map(|(cell, _)| cell.parse().unwrap()).collect()
}

fn names(ids: &Value, node: usize) -> bool {
    ids.as_array().unwrap().contains(&json!(node + 1))
}

fn start_empty(cluster: &Cluster, node: usize) -> Running {
    fs::remove_dir_all(cluster.node(node).data).unwrap();
    cluster.start_by_hand(node)
}

/// Four nodes, of which the last has died and lost its seats. So each of the others has a seat in all four cells.
async fn rebuilding() -> Cluster {
    let cluster = slow_cluster("4", &["--replace-after-ms", "2000"]).await;
    fill(&cluster).await;
    cluster.kill(3).await;
    let is_seated = |wish: &Value| names(&wish["seats"], 3);
    until("its seats to be given away", async || cells(&cluster, is_seated).await.is_empty()).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_given_a_replica_is_not_ready_before_that_votes() {
    let cluster = rebuilding().await;
    let has_all = |status: &Value| status["replicas"].as_array().is_some_and(|all| all.len() == 4);
    until("n1 to start its new replica", async || has_all(&page(&cluster, 0, "status").await)).await;
    let status = until_ready(&cluster, 0).await;
    let replicas = status["replicas"].as_array().unwrap();
    assert!(replicas.iter().all(votes), "n1 was ready with {replicas:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_new_disk_is_not_ready_while_its_old_votes_are_being_replaced() {
    let cluster = rebuilding().await;
    let rebuilt = cells(&cluster, |wish| names(&wish["leaving"], 3)).await;
    let _n4 = start_empty(&cluster, 3);
    until_ready(&cluster, 3).await;
    let statuses = cluster.node_statuses().await;
    for cell in rebuilt {
        let copies = statuses.iter().filter(|status| replica(status, cell)["applied"].as_u64() > Some(0));
        assert!(copies.count() >= 3, "n4 was ready while cell {cell} was a replica short");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_paused_through_a_muster_is_not_ready_before_it_has_caught_up() {
    let cluster = slow_cluster("3", &[]).await;
    let paused = cluster.node(2).pid;
    cluster.signal(paused, "STOP").await;
    let is_on_roll = |wish: &Value| names(&wish["roll"]["nodes"], 2);
    until("n3 to leave the rolls", async || cells(&cluster, is_on_roll).await.is_empty()).await;
    cluster.crash(&[0, 1], Crash::PowerCut).await;
    let _others = [0, 1].map(|node| cluster.start_by_hand(node));
    until_ready(&cluster, 0).await;
    fill(&cluster).await;
    let before = page(&cluster, 0, "status").await;

    cluster.signal(paused, "CONT").await;
    let status = until_ready(&cluster, 2).await;
    for cell in 0..3 {
        let [applied, needed] = [&status, &before].map(|it| replica(it, cell)["applied"].as_u64());
        assert!(applied >= needed, "n3 was ready at entry {applied:?} of {needed:?} in cell {cell}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_without_a_vote_does_not_go_on_naming_a_leader_that_has_died() {
    let cluster = slow_cluster("3", &[]).await;
    fill(&cluster).await;
    cluster.kill(2).await;
    let _n3 = start_empty(&cluster, 2);
    let leaders = async || {
        let status = page(&cluster, 2, "status").await;
        status["replicas"].as_array().into_iter().flatten().filter(|it| !it["leader"].is_null()).count()
    };
    until("n3 to hear of a leader", async || leaders().await > 0).await;
    cluster.crash(&[0, 1], Crash::Kill).await;
    until("n3 to name no leader", async || leaders().await == 0).await;
    let table = cluster.command(&["status", "--cluster", "DIR"]).succeeds().await;
    assert!(table.contains("0 of 3 cells seen have a leader"), "{table}");
}

async fn takes_players(cluster: &Cluster, node: usize) -> bool {
    let admin = cluster.admin();
    admin.send(admin.get(&cluster.node(node).admin, "servingz")).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_takes_players_while_it_builds_a_new_replica_but_not_while_it_is_cut_off() {
    let cluster = rebuilding().await;
    let is_building = async || {
        let status = page(&cluster, 0, "status").await;
        status["replicas"].as_array().is_some_and(|all| all.len() == 4 && !all.iter().all(votes))
    };
    until("n1 to serve while it builds", async || {
        is_building().await && takes_players(&cluster, 0).await && is_building().await
    })
    .await;
    cluster.crash(&[1, 2], Crash::Kill).await;
    until("n1 to turn players away", async || !takes_players(&cluster, 0).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_started_takes_no_players_before_all_of_its_replicas_vote() {
    let cluster = slow_cluster("3", &[]).await;
    fill(&cluster).await;
    cluster.kill(2).await;
    let _n3 = start_empty(&cluster, 2);
    until("n3 to take players", async || takes_players(&cluster, 2).await).await;
    let status = page(&cluster, 2, "status").await;
    assert!((0..3).all(|cell| votes(replica(&status, cell))), "a rollout would have gone on at {status}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_join_a_world_of_one_are_not_all_ready_before_it_has_three_replicas() {
    let cluster = Cluster::new(TESTBED);
    cluster.up(&["--nodes", "1", "--cells-per-node", "1"]).await;
    crate::append(&cluster.client(0, 1).await, "l", 7).await;
    cluster.command(&["cluster", "add", "--dir", "DIR", "--nodes", "2"]).succeeds().await;
    for node in 0..3 {
        let status = until_ready(&cluster, node).await;
        assert!(votes(replica(&status, 0)), "a node was ready with no replica of the world: {status}");
    }
    cluster.kill(0).await;
    let _n1 = start_empty(&cluster, 0);
    assert_eq!(crate::entries(&cluster.client(1, 1).await, "l").await, [7]);
}

//! Nodes fail under load. The load goes on, and every acknowledged payment is there afterwards.

use std::fs;

use serde_json::json;
use unzoned_e2e::{Cluster, Crash, Program, until};

use crate::cluster;
use crate::load::Load;

/// Makes replicas cut their logs often, so that one that is behind needs a snapshot.
const SHORT_LOGS: [&str; 5] = ["--", "--checkpoint-after", "16KiB", "--retained-log", "1KiB"];

#[tokio::test]
async fn killing_and_restarting_each_node_in_turn_loses_nothing() {
    each_node_in_turn(Crash::Kill).await;
}

#[tokio::test]
async fn a_power_cut_at_each_node_in_turn_loses_nothing() {
    each_node_in_turn(Crash::PowerCut).await;
}

async fn each_node_in_turn(crash: Crash) {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    for node in 0..3 {
        cluster.crash(&[node], crash).await;
        load.goes_on().await;
        cluster.up(&[]).await;
    }
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_paused_node_does_no_harm_when_it_wakes() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    cluster.signal(cluster.node(0).pid, "STOP").await;
    load.goes_on().await;
    cluster.signal(cluster.node(0).pid, "CONT").await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn stopping_or_killing_the_whole_cluster_loses_nothing() {
    the_whole_cluster(Crash::Kill).await;
}

#[tokio::test]
async fn a_power_cut_of_the_whole_cluster_loses_nothing() {
    the_whole_cluster(Crash::PowerCut).await;
}

async fn the_whole_cluster(crash: Crash) {
    let cluster = cluster(&SHORT_LOGS).await;
    let load = Load::start(&cluster).await;
    cluster.down().await;
    cluster.up(&[]).await;
    load.goes_on().await;
    tokio::join!(cluster.crash(&[0, 1, 2], crash), cluster.kill_etcd());
    cluster.up(&[]).await;
    load.audit(&cluster).await;
    let is_provable = cfg!(target_os = "linux") && matches!(crash, Crash::Kill);
    (0..3).for_each(|node| assert_eq!(is_proved(&cluster, node), is_provable));
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn with_one_node_dead_the_others_come_back_from_a_kill_by_themselves() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    cluster.kill(2).await;
    let mut restarted = Vec::new();
    for node in 0..2 {
        load.goes_on().await;
        cluster.kill(node).await;
        restarted.push(cluster.start_by_hand(node));
    }
    load.audit(&cluster).await;
}

#[tokio::test]
async fn once_a_dead_node_is_off_the_roll_the_others_come_back_from_a_power_cut_by_themselves() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    cluster.kill(2).await;
    until("the dead node to be struck off every roll", async || {
        let map = cluster.saved_map(0);
        let mut wishes = map["cells"].as_object().unwrap().values();
        wishes.all(|wish| wish["roll"]["nodes"].as_array().unwrap().len() == 2)
    })
    .await;
    let mut restarted = Vec::new();
    for node in 0..2 {
        cluster.crash(&[node], Crash::PowerCut).await;
        restarted.push(cluster.start_by_hand(node));
        load.goes_on().await;
        assert!(!is_proved(&cluster, node));
    }
    load.audit(&cluster).await;
}

#[tokio::test]
async fn every_disk_can_be_emptied_in_turn() {
    let cluster = cluster(&SHORT_LOGS).await;
    let load = Load::start(&cluster).await;
    for node in 0..3 {
        cluster.kill(node).await;
        fs::remove_dir_all(cluster.node(node).data).unwrap();
        load.goes_on().await;
        cluster.up(&[]).await;
    }
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_node_that_returns_with_an_old_disk_catches_up_before_it_counts() {
    let cluster = cluster(&SHORT_LOGS).await;
    let load = Load::start(&cluster).await;
    let (data, copy) = (cluster.node(0).data, cluster.dir().join("old"));
    cluster.kill(0).await;
    Program::new(["cp".as_ref(), "-R".as_ref(), data.as_os_str(), copy.as_os_str()]).succeeds().await;
    cluster.up(&[]).await;

    // From here on only nodes 0 and 2 have the payments, and then node 0 forgets them.
    cluster.kill(1).await;
    load.goes_on().await;
    cluster.kill(0).await;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(copy, data).unwrap();
    cluster.up(&[]).await;
    load.audit(&cluster).await;
    assert!(!is_proved(&cluster, 0));
}

#[tokio::test]
async fn five_replicas_outlive_two_nodes() {
    let cluster = cluster(&["--nodes", "5", "--replicas", "5"]).await;
    let load = Load::start(&cluster).await;
    tokio::join!(cluster.kill(1), cluster.kill(3));
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_node_that_never_returns_is_rebuilt_elsewhere() {
    let flags = [&["--nodes", "4"][..], &SHORT_LOGS, &["--replace-after-ms", "1000"]].concat();
    let cluster = cluster(&flags).await;
    let load = Load::start(&cluster).await;
    cluster.kill(0).await;
    until("every cell to be whole again", async || all_cells_have(&cluster, ["n2", "n3", "n4"]).await).await;
    // Cells that had both of these nodes would have no majority now, had nothing been rebuilt.
    cluster.kill(1).await;
    load.audit(&cluster).await;
}

/// Whether the node proved its disk at its last start.
fn is_proved(cluster: &Cluster, node: usize) -> bool {
    let log = fs::read_to_string(cluster.log(&cluster.node(node).name)).unwrap();
    log.rsplit_once("the disk is ").unwrap().1.starts_with("proved")
}

async fn all_cells_have(cluster: &Cluster, voters: [&str; 3]) -> bool {
    let status = cluster.status().await;
    let mut cells = status["cells"].as_array().unwrap().iter();
    cells.all(|cell| cell["voters"] == json!(voters) && cell["troubles"] == json!([]))
}

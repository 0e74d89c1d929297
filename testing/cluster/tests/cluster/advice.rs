//! Two faults have left cells waiting. The step that `status` advises brings the world back, and nothing is lost.

use std::fs;

use serde_json::json;
use unzoned_e2e::{Cluster, Crash, Running, until};

use crate::control_plane::{map_in_etcd, put_in_etcd, start_etcd};
use crate::load::Load;
use crate::{append, cluster, entries};

const ADVISES_RECOVER: &str = "or see `recover`";

/// Until a line of `status` has all these words.
async fn await_advice(cluster: &Cluster, words: &[&str]) {
    until(&format!("status to say {words:?}"), async || {
        let said = cluster.command(&["status", "--cluster", "DIR"]).prints().await;
        said.lines().any(|line| words.iter().all(|it| line.contains(it)))
    })
    .await;
}

async fn give_up(cluster: &Cluster, lost: &str) {
    crate::recovery::recover(cluster, lost).args(&["--accept-data-loss"]).succeeds().await;
}

/// Returns once no roll has it.
async fn lose_the_last_node(cluster: &Cluster) {
    let others = cluster.file().nodes.len() - 1;
    cluster.kill(others).await;
    until("the dead node to be struck off", async || {
        let map = cluster.saved_map(0);
        map["cells"].as_object().unwrap().values().all(|wish| wish["roll"]["nodes"][others].is_null())
    })
    .await;
}

#[tokio::test]
async fn recover_loses_nothing_after_a_death_and_a_later_power_cut_that_takes_etcd() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    lose_the_last_node(&cluster).await;
    load.goes_on().await;
    tokio::join!(cluster.kill_etcd(), cluster.crash(&[0, 1], Crash::PowerCut));
    let _running = (start_etcd(&cluster).await, [0, 1].map(|node| cluster.start_by_hand(node)));
    await_advice(&cluster, &["waits for the nodes with ids", ADVISES_RECOVER]).await;
    crate::recovery::await_trouble(&cluster, 2).await;
    give_up(&cluster, "n3").await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn recover_loses_nothing_when_two_replicas_of_four_have_died_in_turn() {
    let cluster = cluster(&["--nodes", "4", "--replicas", "4"]).await;
    let load = Load::start(&cluster).await;
    lose_the_last_node(&cluster).await;
    load.goes_on().await;
    cluster.kill(2).await;
    await_advice(&cluster, &["waits for the nodes with ids", ADVISES_RECOVER]).await;
    give_up(&cluster, "n3,n4").await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn cells_that_wait_for_etcd_go_on_whole_when_it_is_back() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    cluster.kill_etcd().await;
    cluster.crash(&[0, 2], Crash::PowerCut).await;
    let _nodes = [0, 2].map(|node| cluster.start_by_hand(node));
    await_advice(&cluster, &["needs etcd"]).await;
    let _etcd = start_etcd(&cluster).await;
    load.audit(&cluster).await;
}

/// The load's wallets are on loan between all cells, so the living ones wait for the others too.
#[tokio::test]
async fn living_cells_that_wait_for_a_dead_one_go_on_whole_when_its_nodes_are_started() {
    let cluster = cluster(&["--nodes", "4", "--", "--replace-after-ms", "3600000"]).await;
    let load = Load::start(&cluster).await;
    let statuses = cluster.node_statuses().await;
    let holders = Vec::from_iter((0..4).filter(|&node| statuses[node]["replicas"][0]["cell"] == 0));
    cluster.crash(&holders[1..], Crash::PowerCut).await;
    await_advice(&cluster, &["waits for the nodes with ids", "start them"]).await;
    cluster.up(&[]).await;
    load.audit(&cluster).await;
}

/// Two disks are lost, and n1 goes on alone and then reboots. etcd is paused meanwhile, so it holds no election.
async fn recover_unheard_by_etcd() -> Cluster {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 1).await;
    // Once it has caught up again, the survivor has the append.
    cluster.kill(0).await;
    cluster.up(&[]).await;
    let etcd = cluster.etcd().pid;
    cluster.signal(etcd, "STOP").await;
    cluster.crash(&[1, 2], Crash::PowerCut).await;
    [1, 2].into_iter().for_each(|node| fs::remove_dir_all(cluster.node(node).data).unwrap());
    give_up(&cluster, "n2,n3").await;
    append(&cluster.client(0, 2).await, "l", 2).await;
    cluster.crash(&[0], Crash::PowerCut).await;
    cluster.signal(etcd, "CONT").await;
    cluster
}

async fn recover_again(cluster: &Cluster, trouble: &str, _nodes: &[Running]) {
    await_advice(cluster, &[trouble, ADVISES_RECOVER]).await;
    give_up(cluster, "n2,n3").await;
    assert_eq!(entries(&cluster.client(0, 3).await, "l").await, [1, 2]);
}

#[tokio::test]
async fn a_second_recover_loses_nothing_when_the_survivor_has_rebooted_too_soon() {
    let cluster = recover_unheard_by_etcd().await;
    recover_again(&cluster, "waits for the nodes with ids", &[cluster.start_by_hand(0)]).await;
}

/// No signal can be timed to come between a grant and its news, so the test writes the grant that the survivor has missed.
#[tokio::test]
async fn a_second_recover_loses_nothing_when_the_survivor_has_missed_a_muster() {
    let cluster = recover_unheard_by_etcd().await;
    let mut map = map_in_etcd(&cluster).await;
    map["version"] = json!(map["version"].as_u64().unwrap() + 1);
    for wish in map["cells"].as_object_mut().unwrap().values_mut() {
        let edition = wish["roll"]["edition"].as_u64().unwrap() + 1;
        (wish["roll"]["edition"], wish["mustered"]) = (json!(edition), json!(edition));
    }
    put_in_etcd(&cluster, &map).await;
    recover_again(&cluster, "have empty disks", &[0, 1, 2].map(|node| cluster.start_by_hand(node))).await;
}

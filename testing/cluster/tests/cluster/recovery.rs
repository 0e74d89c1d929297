//! Nodes are lost for good, with a cell's majority, and an operator goes on without them.

use serde_json::Value;
use unzoned_e2e::{Cluster, Crash, Program};

use crate::backups::{back_up, restore};
use crate::load::Load;
use crate::{append, cluster, entries};

pub fn recover(cluster: &Cluster, lost: &str) -> Program {
    cluster.command(&["recover", "--cluster", "DIR", "--lost", lost])
}

#[tokio::test]
async fn a_majority_that_restarted_goes_on_without_a_dead_machine_and_loses_nothing() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    recover(&cluster, "n3").args(&["--accept-data-loss"]).fails_saying(&["nothing to recover"]).await;
    cluster.crash(&[0, 1, 2], Crash::PowerCut).await;
    let _survivors = [cluster.start_by_hand(0), cluster.start_by_hand(1)];
    await_trouble(&cluster, 2).await;
    tokio::join!(
        recover(&cluster, "n2,n3").fails_saying(&["n2 is not lost"]),
        cluster.command(&["recover", "--cluster", "DIR"]).fails_saying(&["could still recover", "n3"]),
        recover(&cluster, "n3").fails_saying(&["nothing was changed", "--accept-data-loss"]),
    );

    let said = recover(&cluster, "n3").args(&["--accept-data-loss"]).succeeds().await;
    assert!(said.contains("a majority is left"), "{said}");
    load.goes_on().await;
    cluster.up(&[]).await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn after_a_power_cut_of_the_whole_site_one_recover_names_all_who_are_missing_and_one_brings_every_cell_back()
 {
    let cluster = Cluster::new(crate::TESTBED);
    cluster.up(&["--nodes", "6", "--zones", "3", "--cells-per-node", "1"]).await;
    let load = Load::start(&cluster).await;
    cluster.kill_etcd().await;
    cluster.crash(&[0, 1, 2, 3, 4, 5], Crash::PowerCut).await;
    let _etcd = crate::control_plane::start_etcd(&cluster).await;
    let _survivors = [0, 1, 3, 4].map(|node| cluster.start_by_hand(node));
    await_trouble(&cluster, 4).await;
    cluster.command(&["recover", "--cluster", "DIR"]).fails_saying(&["nor are named: n3,n6"]).await;

    let said = recover(&cluster, "n3,n6").args(&["--accept-data-loss"]).succeeds().await;
    assert!(said.contains("6 of 6 cells have no leader: 6 with most of their replicas left"), "{said}");
    load.goes_on().await;
    cluster.up(&[]).await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn one_survivor_goes_on_and_the_old_majority_that_returns_is_erased() {
    let cluster = cluster(&[]).await;
    let client = cluster.client(0, 1).await;
    append(&client, "l", 1).await;
    // Once it has caught up again, the survivor has the append. It misses only what follows.
    cluster.kill(0).await;
    cluster.up(&[]).await;
    cluster.kill(0).await;
    let elsewhere = cluster.client(1, 2).await;
    append(&elsewhere, "l", 2).await;
    drop((client, elsewhere));
    tokio::join!(cluster.kill(1), cluster.kill(2));
    let _survivor = cluster.start_by_hand(0);
    await_trouble(&cluster, 1).await;

    let said = recover(&cluster, "n2,n3").args(&["--accept-data-loss"]).succeeds().await;
    assert!(said.contains("MAY BE LOST"), "{said}");
    append(&cluster.client(0, 3).await, "l", 3).await;
    cluster.up(&[]).await;
    cluster.kill(0).await;
    assert_eq!(entries(&cluster.client(1, 4).await, "l").await, [1, 3]);
}

/// Only the clock can say which recovery is the later. The simulator has the case in which only etcd can.
#[tokio::test]
async fn the_survivor_of_an_earlier_recovery_is_erased_after_a_second_even_without_etcd() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 1).await;
    // Once it has caught up again, n2 has the append.
    cluster.kill(1).await;
    cluster.up(&[]).await;
    tokio::join!(cluster.kill_etcd(), cluster.crash(&[1, 2], Crash::PowerCut));
    recover(&cluster, "n2,n3").args(&["--accept-data-loss"]).succeeds().await;
    append(&cluster.client(0, 2).await, "l", 2).await;

    cluster.kill(0).await;
    let _survivor = cluster.start_by_hand(1);
    await_trouble(&cluster, 1).await;
    recover(&cluster, "n1,n3").args(&["--accept-data-loss"]).succeeds().await;
    append(&cluster.client(1, 3).await, "l", 3).await;
    cluster.up(&[]).await;
    cluster.until_logged("n1", "an operator has let the cell go on without this replica").await;
    cluster.kill(2).await;
    assert_eq!(entries(&cluster.client(0, 4).await, "l").await, [1, 3]);
}

#[tokio::test]
async fn a_world_whose_survivors_are_behind_the_other_cells_is_salvaged() {
    let cluster = cluster(&["--nodes", "5", "--", "--replace-after-ms", "3600000"]).await;
    let statuses = cluster.node_statuses().await;
    let holds_cell =
        |node: &usize| statuses[*node]["replicas"].as_array().unwrap().iter().any(|it| it["cell"] == 0);
    let [survivor, first, second] = (0..5).filter(holds_cell).collect::<Vec<_>>()[..] else {
        panic!("{statuses:?}")
    };
    let load = Load::start(&cluster).await;
    cluster.kill(survivor).await;
    load.goes_on().await;
    load.audit(&cluster).await;
    tokio::join!(cluster.kill(first), cluster.kill(second));
    let _survivor = cluster.start_by_hand(survivor);
    await_trouble(&cluster, 1).await;

    let lost = format!("n{},n{}", first + 1, second + 1);
    recover(&cluster, &lost).args(&["--accept-data-loss"]).fails_saying(&["CANNOT GO ON", "--salvage"]).await;
    cluster.command(&["backup", "--cluster", "DIR", "--to", "DIR/backup"]).fails_saying(&["--salvage"]).await;
    let salvage = back_up(&cluster, &["--salvage"]).await;
    let said = cluster.command(&["restore", "--check", "--from", &salvage]).succeeds().await;
    assert!(said.contains("SALVAGE") && said.contains("cell 0 lacks"), "{said}");
    cluster.down().await;

    let restored = restore(&salvage, "3").await;
    let client = restored.client(0, 1).await;
    assert_eq!(entries(&client, "foundings").await.len(), 1);
    assert_eq!(append(&client, "l", 1).await, 1);
}

#[tokio::test]
async fn a_power_cut_that_costs_a_disk_and_etcds_data_is_explained_and_recover_then_loses_nothing() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 1).await;
    cluster.kill_etcd().await;
    cluster.crash(&[0, 1, 2], Crash::PowerCut).await;
    for folder in [cluster.etcd().data, cluster.node(2).data] {
        std::fs::remove_dir_all(folder).unwrap();
    }
    let _etcd = Program::new(cluster.etcd().command).start(&cluster.log("etcd"));
    let _nodes = [0, 1, 2].map(|node| cluster.start_by_hand(node));
    await_doubt(&cluster).await;

    let said = cluster.command(&["recover", "--cluster", "DIR", "--accept-data-loss"]).succeeds().await;
    assert!(said.contains("a majority is left"), "{said}");
    assert_eq!(entries(&cluster.client(2, 2).await, "l").await, [1]);
}

/// Until `status` says that a cell waits, since n3's replica may have been moved. None may have a leader meanwhile.
pub async fn await_doubt(cluster: &Cluster) {
    unzoned_e2e::until("cells to say why they wait", async || {
        let (admin, url) = (cluster.admin(), cluster.node(0).admin);
        let status: Value = admin.fetch(&url, "status", unzoned_e2e::PATIENCE).await.unwrap_or_default();
        let mut replicas = status["replicas"].as_array().into_iter().flatten();
        assert!(replicas.all(|it| it["leader"].is_null()), "a cell goes on, though a seat may have moved");
        let said = cluster.command(&["status", "--cluster", "DIR"]).prints().await;
        said.contains("the node with id 3 has none of this cell")
    })
    .await;
}

/// Until this many nodes say that they have a cell which waits for others.
pub async fn await_trouble(cluster: &Cluster, nodes: usize) {
    let is_troubled = async |admin: String| {
        let http = reqwest::Client::builder().no_proxy().build().ok()?;
        let status: Value = http.get(admin + "/status").send().await.ok()?.json().await.ok()?;
        status["replicas"].as_array()?.iter().find(|it| it["trouble"].is_string()).map(drop)
    };
    unzoned_e2e::until("cells to miss their majority", async || {
        let asked = cluster.file().nodes.into_iter().map(|node| is_troubled(node.admin));
        futures_util::future::join_all(asked).await.into_iter().flatten().count() >= nodes
    })
    .await;
}

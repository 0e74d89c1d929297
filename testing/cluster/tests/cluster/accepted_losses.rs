//! The only disk of a cell goes back in time, in a world that has other cells, and an operator accepts that.

use std::fs;

use unzoned_e2e::{Cluster, Crash, Program, Running, until};

use crate::backups::back_up;
use crate::load::Load;
use crate::{TESTBED, entries};

/// Two nodes that have a cell each, and a copy of the first's folder.
async fn copied_world() -> Cluster {
    let cluster = Cluster::new(TESTBED);
    let flags = ["--nodes", "2", "--replicas", "1", "--cells-per-node", "1", "--", "--placement", "even"];
    cluster.up(&flags).await;
    Load::start(&cluster).await.audit(&cluster).await;
    tokio::join!(cluster.kill(0), cluster.kill(1));
    copy_the_first_folder(&cluster).await;
    cluster
}

pub async fn copy_the_first_folder(cluster: &Cluster) {
    let data = cluster.node(0).data;
    Program::new(["cp".as_ref(), "-a".as_ref(), data.as_path(), &data.with_extension("old")])
        .succeeds()
        .await;
}

pub async fn put_the_copy_back(cluster: &Cluster) {
    let data = cluster.node(0).data;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(data.with_extension("old"), data).unwrap();
}

pub async fn start_and_accept(cluster: &Cluster) -> Running {
    let node = cluster.start_by_hand(0);
    cluster.until_logged("n1", "no other replica is sure to have them").await;
    cluster.until_logged("n1", "`accept-loss ").await;
    let log = fs::read_to_string(cluster.log("n1")).unwrap();
    let code = log.rsplit_once("`accept-loss ").unwrap().1.split(' ').next().unwrap();
    cluster.command(&["accept-loss", code, "--data", "DIR/n1"]).succeeds().await;
    node
}

/// The first node is left stopped, without payments that the second has taken part in.
async fn torn_world(crash: Crash) -> Cluster {
    let cluster = copied_world().await;
    cluster.up(&[]).await;
    // New wallets, since the old ones may all have moved to one cell.
    for payer in 100..120 {
        let client = cluster.client(payer % 2, payer).await;
        crate::call::<u64>(&client, "pay", serde_json::json!({"to": payer + 100, "gold": 1})).await;
    }
    cluster.crash(&[0], crash).await;
    put_the_copy_back(&cluster).await;
    cluster
}

#[tokio::test]
async fn a_cell_that_has_lost_what_another_acted_on_is_held_for_a_salvage() {
    let cluster = torn_world(Crash::Kill).await;
    let _node = start_and_accept(&cluster).await;
    cluster.until_logged("n1", "cell 0 lacks").await;
    let recover = cluster.command(&["recover", "--cluster", "DIR", "--accept-data-loss"]);
    recover.fails_saying(&["CANNOT GO ON", "--salvage"]).await;
    back_up(&cluster, &["--salvage"]).await;
}

#[tokio::test]
async fn a_cell_that_has_lost_nothing_that_another_has_seen_goes_on_by_itself() {
    let cluster = copied_world().await;
    // It writes as it is elected.
    fs::remove_file(cluster.log("n1")).unwrap();
    let mut alone = cluster.start_by_hand(0);
    cluster.until_logged("n1", ": leading").await;
    alone.kill().await.unwrap();
    put_the_copy_back(&cluster).await;
    let _nodes = (cluster.start_by_hand(1), start_and_accept(&cluster).await);
    cluster.up(&[]).await;
    assert_eq!(entries(&cluster.client(0, 1).await, "foundings").await.len(), 1);
}

/// With no note and no etcd, nothing can tell that the disk is old.
#[tokio::test]
async fn mail_that_a_cell_cannot_explain_stops_that_cell_and_not_its_node() {
    let cluster = torn_world(Crash::PowerCut).await;
    tokio::join!(cluster.kill(1), cluster.kill_etcd());
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    let _etcd = crate::control_plane::start_etcd(&cluster).await;
    let mut nodes = [0, 1].map(|node| cluster.start_by_hand(node));
    until("a cell to stop", async || {
        assert!(nodes.iter_mut().all(|it| it.try_wait().unwrap().is_none()), "a node has ended");
        let pay = ["call", "--cluster", "DIR", "--as", "auditor", "--timeout-s", "2", "gold"];
        let wallet = format!("of={}", rand::random_range(100..220));
        cluster.command(&pay).args(&[&wallet]).prints().await;
        cluster.command(&["status", "--cluster", "DIR"]).prints().await.contains("its books cannot explain")
    })
    .await;
    back_up(&cluster, &["--salvage"]).await;
}

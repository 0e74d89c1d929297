//! Commands delete only what is theirs, act only on the cluster that was meant, and go by current evidence.

use std::fs;

use unzoned_e2e::{Cluster, Program, until};

use crate::cut_links::edit_map;
use crate::{TESTBED, append, cluster, entries};

async fn copy_of(original: &Cluster) -> Cluster {
    let copy = Cluster::new(TESTBED);
    original.down().await;
    Program::new(["cp".into(), "-R".into(), original.dir().join("."), copy.dir().into()]).succeeds().await;
    original.up(&[]).await;
    copy
}

async fn until_it_serves(cluster: &Cluster, node: usize, page: &str) {
    let (admin, url) = (cluster.admin(), cluster.node(node).admin);
    until(page, async || admin.send(admin.get(&url, page)).await.is_ok()).await;
}

async fn next_turn_waits_for_n3(cluster: &Cluster) {
    until_it_serves(cluster, 0, "map").await;
    until_it_serves(cluster, 1, "readyz").await;
    let turn =
        cluster.command(&["next-turn", "--cluster", &cluster.node(0).admin, "--patience-s", "2", "n1"]);
    turn.fails_saying(&["n3 is not ready"]).await;
}

#[tokio::test]
async fn next_turn_goes_by_the_newest_map_that_any_node_has() {
    let cluster = cluster(&[]).await;
    tokio::join!(cluster.kill_etcd(), cluster.kill(0), cluster.kill(2));
    edit_map(&cluster, 0, |map| {
        map["version"] = 1.into();
        map["nodes"].as_array_mut().unwrap().pop();
    });
    let _node = cluster.start_by_hand(0);
    next_turn_waits_for_n3(&cluster).await;
}

#[tokio::test]
async fn next_turn_does_not_take_one_nodes_readiness_for_anothers() {
    let cluster = cluster(&[]).await;
    tokio::join!(cluster.kill_etcd(), cluster.kill(0), cluster.kill(2));
    edit_map(&cluster, 0, |map| {
        map["version"] = 1_000_000.into();
        map["nodes"][2]["profile"]["admin"] = map["nodes"][1]["profile"]["admin"].clone();
    });
    let _node = cluster.start_by_hand(0);
    next_turn_waits_for_n3(&cluster).await;
}

#[tokio::test]
async fn a_first_up_that_fails_after_the_world_has_opened_leaves_it_serving() {
    let cluster = Cluster::new(TESTBED);
    let first = crate::cluster(&["--nodes", "1"]).await;
    append(&first.client(0, 1).await, "l", 7).await;
    let backup = crate::backups::back_up(&first, &[]).await;
    // The command reads this marker, and then writes it. It fails if it cannot remove it once the world is open.
    let marker = cluster.dir().join("restoring");
    Program::new(["mkfifo".as_ref(), marker.as_path()]).succeeds().await;
    let steal =
        Program::new(["sh", "-c", ": >\"$0\"; exec 3<\"$0\"; rm \"$0\"; cat <&3", marker.to_str().unwrap()]);
    let up = cluster.up_command(&["--nodes", "1", "--restore", &backup]);
    tokio::join!(steal.succeeds(), up.prints());
    assert!(cluster.dir().join("n1").exists(), "the world is deleted");
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn a_command_on_a_copy_that_has_not_been_started_does_not_reach_the_original() {
    let original = cluster(&["--nodes", "1"]).await;
    let copy = copy_of(&original).await;
    for words in [
        &["recover"][..],
        &["drain", "n1"],
        &["backup", "--to", "DIR/b"],
        &["call", "--as", "1", "entries", "list=l"],
    ] {
        copy.command(words)
            .args(&["--cluster", copy.dir().to_str().unwrap()])
            .fails_saying(&["moved or copied"])
            .await;
    }
}

/// Starts a copy of n1 beside n1, without etcd.
async fn check_stray(has_same_address: bool, complaint: &str) {
    let original = cluster(&["--nodes", "2"]).await;
    let copy = copy_of(&original).await;
    let mut node = copy.command(&["node", "--name", "n1", "--data", "DIR/n1", "--insecure", "--no-proof"]);
    for flag in ["--listen", "--admin-listen", "--peer-listen"] {
        node = node.args(&[flag, "127.0.0.1:0"]);
    }
    if has_same_address {
        node = node.args(&[
            "--peer-advertise",
            original.saved_map(0)["nodes"][0]["profile"]["peer"].as_str().unwrap(),
        ]);
    }
    let silent_etcd = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let etcd = format!("http://{}", silent_etcd.local_addr().unwrap());
    let _node = node.args(&["--etcd", &etcd]).start(&copy.log("stray"));
    original.until_logged("n2", complaint).await;
    assert_eq!(append(&original.client(1, 1).await, "l", 1).await, 1);
}

#[tokio::test]
async fn a_node_of_a_copy_is_refused_by_the_original() {
    check_stray(false, "a copy of this cluster").await;
}

#[tokio::test]
async fn a_second_process_of_a_node_is_refused_though_it_advertises_the_same_address() {
    check_stray(true, "a second process of node").await;
}

#[tokio::test]
async fn a_new_node_that_awaits_a_restore_does_not_join_a_live_world() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let mut file = cluster.file();
    file.nodes[0].command.push("--await-restore".into());
    file.save(cluster.dir()).unwrap();
    cluster
        .command(&["cluster", "add", "--dir", "DIR"])
        .fails_saying(&["live world", "--cluster-name"])
        .await;
    assert_eq!(cluster.saved_map(0)["nodes"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn cluster_drain_leaves_a_folder_that_has_preserved_data() {
    let cluster = Cluster::new(TESTBED);
    cluster.up(&["--nodes", "1", "--replicas", "1"]).await;
    cluster.command(&["cluster", "add", "--dir", "DIR", "--cells-per-node", "0"]).succeeds().await;
    let copy = cluster.node(1).data.join("preserved/cell-0-term-2");
    fs::create_dir_all(&copy).unwrap();
    let said = cluster.command(&["cluster", "drain", "--dir", "DIR", "n2"]).succeeds().await;
    assert!(copy.exists() && said.contains("preserved"), "{said}");
}

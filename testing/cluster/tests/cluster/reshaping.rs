//! `cluster add`, `drain` and `restart`, as an operator uses them, mistakes and all.

use serde_json::json;
use unzoned_client::Call;
use unzoned_e2e::{Cluster, Program, until, within};

use crate::load::Load;
use crate::{TESTBED, append, call, entries};

const PERIOD_MS: u64 = 200;
const AN_HOUR_MS: u64 = 3_600_000;

async fn small_cluster(flags: &[&str]) -> Cluster {
    let cluster = Cluster::new(TESTBED);
    cluster.up(&[&["--cells-per-node", "1"], flags].concat()).await;
    cluster
}

fn on(cluster: &Cluster, verb: &str, words: &[&str]) -> Program {
    cluster.command(&["cluster", verb, "--dir", "DIR"]).args(words)
}

/// The ids of the open cells.
fn cells(cluster: &Cluster) -> Vec<u64> {
    let map = cluster.saved_map(0);
    let open = map["cells"].as_object().unwrap().iter().filter(|(_, wish)| wish["stage"] == "open");
    open.map(|(id, _)| id.parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn timers_ids_sessions_and_watches_outlive_the_nodes_of_a_secured_cluster() {
    let cluster = small_cluster(&["--secure"]).await;
    let first = cluster.client(0, 1).await;
    let stamp = |list, after_ms, repeat| json!({"list": list, "after_ms": after_ms, "repeat": repeat});
    let set_ms: u64 = call(&first, "stamp_later", stamp("ticks", PERIOD_MS, true)).await;
    call::<u64>(&first, "stamp_later", stamp("distant", AN_HOUR_MS, false)).await;
    let once = || Call::new("append", &json!({"list": "once", "entry": 7})).unwrap().with_id(1u64);
    assert_eq!(within("an answer", first.send(once())).await.unwrap().decode(), Ok(1));

    on(&cluster, "add", &["--nodes", "3"]).succeeds().await;
    // It knows the new nodes' addresses, and its session is in one of the first cells.
    let client = cluster.client(0, 1).await;
    let mut watch = client.watch("list/once").unwrap();
    assert_eq!(within("the list", watch.changed()).await, Ok(Some(vec![7u64])));
    until("the world to grow", async || cells(&cluster).len() == 6).await;
    on(&cluster, "drain", &["n1", "n2", "n3"]).succeeds().await;
    until("the first cells to go", async || cells(&cluster) == [3, 4, 5]).await;

    assert_eq!(within("an answer", client.send(once())).await.unwrap().decode(), Ok(1));
    append(&client, "once", 8).await;
    until("the watch", async || watch.changed().await.unwrap() == Some(vec![7u64, 8])).await;
    assert_eq!(call::<(bool, Vec<u64>)>(&client, "cancel", json!({"list": "distant"})).await, (true, vec![]));
    let seen = entries(&client, "ticks").await.len();
    until("the timer to go on", async || entries(&client, "ticks").await.len() > seen + 3).await;
    for (run, ran_ms) in (1..).zip(entries(&client, "ticks").await) {
        assert!(ran_ms >= set_ms + run * PERIOD_MS, "run {run} was early, so one was repeated");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_one_cell_has_inserted_moves_to_other_cells() {
    let cluster =
        small_cluster(&["--nodes", "4", "--", "--checkpoint-after", "4MiB", "--move-rate", "32MiB"]).await;
    let client = cluster.client(0, 1).await;
    for _ in 0..160 {
        call::<()>(&client, "append_and_fill", json!({"list": "fills", "bytes": 500_000})).await;
    }
    let moved = |node: &serde_json::Value| node["counters"]["objects_resettled"].as_u64().unwrap_or(0);
    until("objects to move", async || cluster.node_statuses().await.iter().map(moved).sum::<u64>() >= 20)
        .await;
    assert_eq!(entries(&client, "fills").await.len(), 160);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_mistakes_are_refused_and_cost_nothing() {
    let cluster = small_cluster(&["--nodes", "4"]).await;
    let load = Load::start(&cluster).await;
    on(&cluster, "drain", &["n3", "n4"]).fails_saying(&["leave 2 live nodes", "Add a node first"]).await;
    on(&cluster, "drain", &["n4", "n9"]).fails_saying(&["no node named \"n9\""]).await;

    cluster.kill(2).await;
    let running = cluster.node(0).pid;
    on(&cluster, "restart", &[]).fails_saying(&["n3 is not ready"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.node(0).pid, running);
    let nodes = cluster.saved_map(0)["nodes"].take();
    assert!(nodes.as_array().unwrap().iter().all(|node| node["draining"] == false), "{nodes}");

    // This command leaves the folder, and the node stops by itself.
    let drained = cluster.node(3);
    cluster.command(&["drain", "--cluster", "DIR", "n4"]).succeeds().await;
    cluster.until_logged("n4", "has been drained, and has left").await;
    let call = || std::net::TcpStream::connect(drained.admin.trim_start_matches("http://"));
    until("the node to stop", async || call().is_err()).await;
    Program::new(&drained.command).fails_saying(&["has been drained", "empty that folder"]).await;
    on(&cluster, "drain", &["n4"]).succeeds().await;
    assert!(!drained.data.exists());
    load.audit(&cluster).await;
}

/// By an address, so the command knows nothing of the cluster's folder.
fn drain_fourth(cluster: &Cluster) -> Program {
    cluster.command(&["drain", "--cluster", &cluster.node(0).admin, "n4"])
}

fn names(cluster: &Cluster) -> Vec<String> {
    cluster.file().nodes.into_iter().map(|node| node.name).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_under_load_forgets_a_node_that_was_drained_while_it_was_dead() {
    let cluster = small_cluster(&["--nodes", "4", "--", "--replace-after-ms", "3000"]).await;
    let load = Load::start(&cluster).await;
    cluster.kill(3).await;
    drain_fourth(&cluster).succeeds().await;
    on(&cluster, "restart", &[]).succeeds().await;
    assert_eq!(names(&cluster), ["n1", "n2", "n3"]);
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_stopped_cluster_forgets_a_drained_node_and_keeps_its_folder() {
    let cluster = small_cluster(&["--nodes", "4"]).await;
    append(&cluster.client(3, 1).await, "l", 7).await;
    drain_fourth(&cluster).succeeds().await;
    cluster.down().await;
    let before = cluster.file();
    on(&cluster, "drain", &["n4"]).succeeds().await;
    assert_eq!(names(&cluster), ["n1", "n2", "n3"]);

    before.save(cluster.dir()).unwrap();
    cluster.up(&[]).await;
    assert_eq!(names(&cluster), ["n1", "n2", "n3"]);
    assert!(before.nodes[3].data.exists());
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn a_cluster_that_was_stopped_in_the_middle_of_a_drain_comes_up_and_finishes_it() {
    let cluster = small_cluster(&["--nodes", "4", "--", "--replace-after-ms", "3600000"]).await;
    append(&cluster.client(3, 1).await, "l", 7).await;
    // The drain waits for this node.
    cluster.kill(2).await;
    let drain = drain_fourth(&cluster).start(&cluster.log("drain"));
    until("the order", async || cluster.saved_map(0)["nodes"][3]["draining"] == true).await;
    drop(drain);
    cluster.down().await;
    cluster.up(&[]).await;
    drain_fourth(&cluster).succeeds().await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_replaces_every_process_under_load() {
    let cluster = small_cluster(&[]).await;
    let (load, before) = (Load::start(&cluster).await, cluster.file().nodes);
    on(&cluster, "restart", &[]).succeeds().await;
    assert!(cluster.file().nodes.iter().zip(before).all(|(new, old)| new.pid != old.pid));
    load.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_goes_a_zone_at_a_time_under_load() {
    let cluster = small_cluster(&["--nodes", "6", "--zones", "3"]).await;
    let (load, before) = (Load::start(&cluster).await, cluster.file().nodes);
    let turn = cluster.command(&["next-turn", "--cluster", "DIR", "n2", "n3", "n4", "n5"]).succeeds().await;
    assert_eq!(Vec::from_iter(turn.lines()), ["n2", "n5"]);
    on(&cluster, "restart", &[]).succeeds().await;
    assert!(cluster.file().nodes.iter().zip(before).all(|(new, old)| new.pid != old.pid));
    load.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_world_that_began_on_one_node_warns_until_it_has_grown_and_then_outlives_that_nodes_folder() {
    let cluster = small_cluster(&["--nodes", "1"]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    let status = async || cluster.command(&["status", "--cluster", "DIR"]).prints().await;
    let warned = status().await;
    assert!(warned.contains("only 1 of 3 replicas") && warned.contains("TOO FEW REPLICAS"), "{warned}");
    assert!(crate::observing::metrics(&cluster, 0).await.contains("unzoned_cluster_replicas 3"));

    let load = Load::start(&cluster).await;
    on(&cluster, "add", &["--nodes", "2"]).succeeds().await;
    let is_whole = |cell: &serde_json::Value| cell["voters"] == json!(["n1", "n2", "n3"]);
    until("three replicas", async || {
        cluster.status().await["cells"].as_array().unwrap().iter().all(is_whole)
    })
    .await;
    assert!(!status().await.contains("TOO FEW REPLICAS"));

    cluster.kill(0).await;
    std::fs::remove_dir_all(cluster.node(0).data).unwrap();
    assert_eq!(entries(&cluster.client(1, 1).await, "l").await, [7]);
    cluster.up(&[]).await;
    load.audit(&cluster).await;
}

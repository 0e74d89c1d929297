//! etcd fails, forgets or is mistaken for another, and nodes come late or twice.

use std::fs;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};
use unzoned_client::{Client, Options};
use unzoned_e2e::{Cluster, Crash, Program, Running, until, within};

use crate::load::Load;
use crate::{append, cluster, entries};

/// One more node for the cluster, on ports of the kernel's choice.
fn another_node(cluster: &Cluster, name: &str) -> Program {
    let (etcd, data) = (cluster.etcd().url, format!("DIR/another-{name}"));
    let mut node = cluster.command(&["node", "--name", name, "--data", &data, "--etcd", &etcd]);
    for flag in ["--listen", "--admin-listen", "--peer-listen"] {
        node = node.args(&[flag, "127.0.0.1:0"]);
    }
    node.args(&["--insecure"])
}

/// `None` if etcd does not answer, or refuses.
pub async fn ask_etcd(cluster: &Cluster, method: &str, request: Value) -> Option<Value> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer = http.post(format!("{}/v3/{method}", cluster.etcd().url)).json(&request).send().await.ok()?;
    answer.error_for_status().ok()?.json().await.ok()
}

pub fn map_key() -> Value {
    json!({"key": BASE64_STANDARD.encode("/unzoned/map")})
}

pub async fn map_in_etcd(cluster: &Cluster) -> Value {
    json!(unzoned_control::map_in_etcd(&cluster.etcd().url, "/unzoned").await)
}

pub async fn put_in_etcd(cluster: &Cluster, map: &Value) {
    let put = json!({"key": map_key()["key"], "value": BASE64_STANDARD.encode(map.to_string())});
    ask_etcd(cluster, "kv/put", put).await.unwrap();
}

pub async fn start_etcd(cluster: &Cluster) -> Running {
    let etcd = Program::new(cluster.etcd().command).start(&cluster.log("etcd"));
    until("etcd", async || ask_etcd(cluster, "kv/range", map_key()).await.is_some()).await;
    etcd
}

/// Stops the cluster, copies etcd, and goes on until a fourth node has a cell of its own. Then everything stops, and
/// etcd is put back as it was. Returns the last map that the world had.
async fn grow_and_restore_etcd(cluster: &Cluster) -> Value {
    let (data, copy) = (cluster.etcd().data, cluster.dir().join("etcd-copy"));
    cluster.down().await;
    Program::new(["cp".as_ref(), "-a".as_ref(), data.as_os_str(), copy.as_os_str()]).succeeds().await;
    cluster.up(&[]).await;
    cluster.command(&["cluster", "add", "--dir", "DIR", "--cells-per-node", "1"]).succeeds().await;
    until("a new cell", async || cluster.saved_map(0)["cells"]["6"]["stage"] == "open").await;
    let client = cluster.client(0, 1).await;
    for list in 0..LISTS {
        append(&client, &list.to_string(), list).await;
    }
    cluster.down().await;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(copy, data).unwrap();
    cluster.saved_map(0)
}

const LISTS: u64 = 40;

async fn assert_lists_are_whole(cluster: &Cluster) {
    let client = cluster.client(0, 2).await;
    for list in 0..LISTS {
        assert_eq!(entries(&client, &list.to_string()).await, [list]);
    }
}

fn first_edition(map: &Value) -> u64 {
    map["cells"]["0"]["roll"]["edition"].as_u64().unwrap()
}

#[tokio::test]
async fn a_restored_etcd_whose_map_has_been_edited_past_the_real_one_loses_no_cell() {
    let cluster = cluster(&[]).await;
    let real = grow_and_restore_etcd(&cluster).await;
    let _etcd = start_etcd(&cluster).await;
    // As new nodes would by registering, again and again.
    let mut fork = map_in_etcd(&cluster).await;
    fork["version"] = json!(real["version"].as_u64().unwrap() + 25);
    put_in_etcd(&cluster, &fork).await;
    // This one is given the id that n4 has.
    let newcomer =
        || another_node(&cluster, "new").args(&["--cells-per-node", "0"]).start(&cluster.log("new"));
    let mut impostor = newcomer();
    until("it to take the old map", async || cluster.dir().join("another-new/map.json").exists()).await;

    let _n1 = cluster.start_by_hand(0);
    until("n1 to take a new map", async || {
        cluster.saved_map(0)["version"].as_u64() > fork["version"].as_u64()
    })
    .await;
    assert_eq!(cluster.saved_map(0)["cells"]["6"]["seats"], real["cells"]["6"]["seats"]);
    until("the newcomer to give up its id", async || impostor.try_wait().unwrap().is_some()).await;
    let _newcomer = newcomer();
    until("it to take another", async || cluster.saved_map(0)["nodes"][4]["profile"]["name"] == "new").await;
    cluster.up(&[]).await;
    assert_lists_are_whole(&cluster).await;
}

#[tokio::test]
async fn a_node_stops_and_keeps_its_data_if_etcd_has_other_cells_of_the_same_numbers() {
    let cluster = cluster(&["--nodes", "1"]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    cluster.down().await;
    let _etcd = start_etcd(&cluster).await;
    let mut fork = map_in_etcd(&cluster).await;
    fork["ancestry"] = json!({"writes": [[fork["version"], 1]], "births": [[0, 1]]});
    put_in_etcd(&cluster, &fork).await;
    Program::new(cluster.node(0).command).fails_saying(&["parted ways", "cell 0", "Keep the folder"]).await;

    ask_etcd(&cluster, "kv/deleterange", map_key()).await.unwrap();
    cluster.up(&[]).await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

/// Makes a world on one node, which then loses its `map.json`. etcd gets a map from another history, in which cell 1
/// is gone, and which `edit` may change further. Returns etcd.
async fn lose_the_map_beside_a_fork(cluster: &Cluster, edit: impl FnOnce(&mut Value)) -> Running {
    let client = cluster.client(0, 1).await;
    for list in 0..LISTS {
        append(&client, &list.to_string(), list).await;
    }
    cluster.down().await;
    fs::write(cluster.node(0).data.join("map.json"), "noise").unwrap();
    let etcd = start_etcd(cluster).await;
    let mut fork = map_in_etcd(cluster).await;
    fork["cells"].as_object_mut().unwrap().remove("1");
    fork["ancestry"]["writes"] = json!([[fork["version"], 1]]);
    edit(&mut fork);
    put_in_etcd(cluster, &fork).await;
    etcd
}

#[tokio::test]
async fn a_node_with_a_damaged_map_keeps_a_cell_that_an_old_map_has_abandoned() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let _etcd = lose_the_map_beside_a_fork(&cluster, |fork| fork["ancestry"]["abandoned"] = json!([1])).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.saved_map(0)["cells"]["1"]["stage"], "open");
    assert_eq!(fs::read(cluster.node(0).data.join("map.damaged")).unwrap(), b"noise");
    assert_lists_are_whole(&cluster).await;
}

/// No new map can come, and be saved over it.
#[tokio::test]
async fn a_start_mends_the_copy_of_the_map_without_etcd() {
    let cluster = cluster(&["--nodes", "1"]).await;
    cluster.down().await;
    let [map, copy] = ["map.json", "map.copy"].map(|file| cluster.node(0).data.join(file));
    fs::write(&copy, "noise").unwrap();
    let _node = cluster.start_by_hand(0);
    until("a sound copy", async || fs::read(&copy).unwrap() == fs::read(&map).unwrap()).await;
}

/// Starts the first node, which must refuse etcd's map, and not take its own cell 1 for the one that is gone.
async fn assert_fork_is_refused(cluster: &Cluster) {
    let mut node = cluster.start_by_hand(0);
    until("the node to stop", async || {
        let has_stopped = node.try_wait().unwrap().is_some();
        let log = fs::read_to_string(cluster.log("n1")).unwrap();
        assert!(!log.contains("is erased"), "a replica was erased for another cell of its number");
        has_stopped
    })
    .await;
    cluster.until_logged("n1", "parted ways").await;
}

#[tokio::test]
async fn a_node_with_a_damaged_map_keeps_a_cell_whose_number_was_given_out_again() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let _etcd = lose_the_map_beside_a_fork(&cluster, |it| it["ancestry"]["births"] = json!([[0, 1]])).await;
    assert_fork_is_refused(&cluster).await;
    assert_eq!(fs::read(cluster.node(0).data.join("map.json")).unwrap(), b"noise");
    assert_fork_is_refused(&cluster).await;

    ask_etcd(&cluster, "kv/deleterange", map_key()).await.unwrap();
    fs::copy(cluster.node(0).data.join("map.copy"), cluster.node(0).data.join("map.json")).unwrap();
    cluster.up(&[]).await;
    assert_lists_are_whole(&cluster).await;
}

/// Only the first node's replicas can show that etcd's map is of another history. Afterwards the node is given its
/// real map again, and must have everything.
async fn survives_a_fork_without_either_map(edit: fn(&mut Value), meanwhile: impl AsyncFnOnce(&Cluster)) {
    let cluster = cluster(&["--nodes", "1"]).await;
    let _etcd = lose_the_map_beside_a_fork(&cluster, edit).await;
    let [map, copy] = ["map.json", "map.copy"].map(|file| cluster.node(0).data.join(file));
    let real = fs::read(&copy).unwrap();
    fs::write(copy, "noise").unwrap();
    meanwhile(&cluster).await;

    ask_etcd(&cluster, "kv/deleterange", map_key()).await.unwrap();
    fs::write(map, real).unwrap();
    cluster.up(&[]).await;
    assert_lists_are_whole(&cluster).await;
}

#[tokio::test]
async fn a_node_that_has_lost_both_its_maps_keeps_a_cell_whose_number_was_given_out_again() {
    survives_a_fork_without_either_map(
        |fork| fork["ancestry"]["births"] = json!([[0, 1]]),
        async |cluster| {
            assert_fork_is_refused(cluster).await;
            // It has saved etcd's map by now.
            assert_fork_is_refused(cluster).await;
        },
    )
    .await;
}

/// etcd's map is as if the node had been drained, and had only later joined again.
#[tokio::test]
async fn a_node_that_has_lost_both_its_maps_is_not_told_to_empty_its_folder_by_an_old_map() {
    survives_a_fork_without_either_map(
        |old| (old["nodes"], old["departed"]) = (json!([]), json!(["n1"])),
        async |cluster| {
            let mut node = cluster.start_by_hand(0);
            cluster.until_logged("n1", "has been drained").await;
            node.kill().await.unwrap();
            let log = fs::read_to_string(cluster.log("n1")).unwrap();
            assert!(log.contains("Keep the folder") && !log.contains("empty that folder"), "{log}");
        },
    )
    .await;
}

#[tokio::test]
async fn a_node_that_has_lost_both_its_maps_keeps_a_cell_that_an_old_map_has_abandoned() {
    survives_a_fork_without_either_map(
        |fork| fork["ancestry"]["abandoned"] = json!([1]),
        async |cluster| {
            let mut node = cluster.start_by_hand(0);
            until("the node to judge its replica", async || {
                let log = fs::read_to_string(cluster.log("n1")).unwrap();
                assert!(!log.contains("is erased"), "a cell that has lived was erased as abandoned");
                log.contains("its data here is kept")
            })
            .await;
            node.kill().await.unwrap();
        },
    )
    .await;
}

/// etcd goes back to before the cells had leaders, and nodes with empty folders found them again: the same cluster, and
/// the same births. Then everything stops, and the first node gets its real folder back. Each world restarts so often, which
/// takes its logs to later terms.
async fn found_the_cells_twice(cluster: &Cluster, [first, second]: [usize; 2]) {
    let play = async |restarts, entry| {
        for _ in 0..restarts {
            cluster.down().await;
            cluster.up(&[]).await;
        }
        append(&cluster.client(0, 1).await, "l", entry).await;
    };
    play(first, 7).await;
    cluster.down().await;
    let (data, real) = (cluster.node(0).data, cluster.dir().join("real"));
    fs::rename(&data, &real).unwrap();
    cluster.file().nodes.iter().skip(1).for_each(|node| fs::remove_dir_all(&node.data).unwrap());
    let mut etcd = start_etcd(cluster).await;
    let mut old = map_in_etcd(cluster).await;
    (old["opened"], old["ancestry"]) = (json!(false), json!({"births": old["ancestry"]["births"]}));
    put_in_etcd(cluster, &old).await;
    etcd.kill().await.unwrap();

    cluster.up(&[]).await;
    play(second, 8).await;
    cluster.down().await;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(real, data).unwrap();
    fs::remove_file(cluster.log("n1")).unwrap();
}

#[tokio::test]
async fn a_node_stops_and_changes_nothing_if_its_cells_have_been_founded_again_on_empty_disks() {
    let cluster = cluster(&["--nodes", "1"]).await;
    found_the_cells_twice(&cluster, [0, 2]).await;
    let copy = cluster.node(0).data.join("map.copy");
    fs::write(&copy, "noise").unwrap();
    let (_etcd, mut node) = (start_etcd(&cluster).await, cluster.start_by_hand(0));
    until("the node to stop", async || {
        assert!(fs::read(&copy).unwrap() == b"noise", "the folder was written to");
        node.try_wait().unwrap().is_some()
    })
    .await;
    cluster.until_logged("n1", "parted ways").await;
    assert_eq!(fs::read(&copy).unwrap(), b"noise");

    // The node had acknowledged an entry in the other folder, so an operator must give that up.
    ask_etcd(&cluster, "kv/deleterange", map_key()).await.unwrap();
    let _node = cluster.start_by_hand(0);
    cluster.until_logged("n1", "no other replica is sure to have them").await;
    let log = fs::read_to_string(cluster.log("n1")).unwrap();
    let code = log.rsplit_once("`accept-loss ").unwrap().1.split(' ').next().unwrap();
    cluster.command(&["accept-loss", code, "--data", "DIR/n1"]).succeeds().await;
    cluster.until_logged("n1", "`go-on-alone`").await;
    cluster.command(&["go-on-alone", "--data", "DIR/n1"]).succeeds().await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn a_folder_lacks_the_tasks_of_a_second_founding_though_its_own_log_is_of_a_later_term() {
    let cluster = cluster(&["--nodes", "1"]).await;
    found_the_cells_twice(&cluster, [2, 0]).await;
    let _etcd = start_etcd(&cluster).await;
    ask_etcd(&cluster, "kv/deleterange", map_key()).await.unwrap();
    let _node = cluster.start_by_hand(0);
    let log = || fs::read_to_string(cluster.log("n1")).unwrap_or_default();
    let asks = |command: &str| log().contains(command);
    until("the node to wait for an operator", async || asks("`go-on-alone`") || asks("`accept-loss ")).await;
    assert!(asks("`accept-loss "), "the node says nothing of the other folder's task");
}

/// etcd is down, so only the links can tell.
#[tokio::test]
async fn a_replica_does_not_follow_the_leader_of_another_cell_of_its_number() {
    let cluster = cluster(&[]).await;
    found_the_cells_twice(&cluster, [0, 0]).await;
    let _nodes = [0, 1, 2].map(|node| cluster.start_by_hand(node));
    let status = async |node| {
        let (admin, url) = (cluster.admin(), cluster.node(node).admin);
        admin.fetch::<Value>(&url, "status", unzoned_e2e::PATIENCE).await.unwrap_or_default()
    };
    let leaders = |status: &Value| {
        status["replicas"].as_array().into_iter().flatten().filter(|it| !it["leader"].is_null()).count()
    };
    until("the other cells to have leaders", async || leaders(&status(1).await) == 6).await;
    let dropped = |status: &Value| status["counters"]["packets_of_another_history"].as_u64().unwrap_or(0);
    let before = dropped(&status(0).await);
    until("the first node to hear them", async || {
        let status = status(0).await;
        assert_eq!(leaders(&status), 0, "a replica follows another cell of its number");
        dropped(&status) > before + 100
    })
    .await;
    cluster.until_logged("n1", "another history").await;
}

/// As docs/operate/recovery.md has it. Here the nodes are no newer than the backup, so nothing else could tell them.
#[tokio::test]
async fn nodes_notice_a_restored_etcd_from_which_the_map_was_deleted() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    cluster.down().await;
    let _etcd = start_etcd(&cluster).await;
    let restored = map_in_etcd(&cluster).await;
    ask_etcd(&cluster, "kv/deleterange", map_key()).await.unwrap();

    cluster.up(&[]).await;
    assert!(first_edition(&map_in_etcd(&cluster).await) > first_edition(&restored) + 1000);
    let logs = || ["n1", "n2", "n3"].map(|name| fs::read_to_string(cluster.log(name)).unwrap()).concat();
    until("a node to say what it did", async || logs().contains("has put its own map back")).await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn new_nodes_that_reach_a_wiped_etcd_first_found_no_world_and_join_the_real_one() {
    survives_a_wiped_etcd(async |cluster| {
        let etcd = start_etcd(cluster).await;
        let start =
            |name| another_node(cluster, name).args(&["--cells-per-node", "1"]).start(&cluster.log(name));
        let new = ["n4", "n5", "n6"].map(start);
        for name in ["n4", "n5", "n6"] {
            cluster.until_logged(name, "registered in etcd").await;
        }
        let mut old = cluster.start_by_hand(0);
        until("the new nodes to join the real world", async || {
            assert_eq!(old.try_wait().unwrap(), None, "n1 is locked out");
            cluster.saved_map(0)["nodes"].as_array().unwrap().len() == 6
        })
        .await;
        (etcd, new, old)
    })
    .await;
}

/// See `journal/bugs/second-world.md`.
#[tokio::test]
async fn nodes_that_still_have_the_flag_of_a_first_start_found_no_second_world() {
    let cluster = cluster(&["--nodes", "1"]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    let _etcd = start_etcd(&cluster).await;
    let file = cluster.dir().join("old.toml");
    fs::write(&file, "initial_nodes = 1").unwrap();
    for node in [
        another_node(&cluster, "new").args(&["--initial-nodes", "1"]),
        another_node(&cluster, "new").args(&["--config", file.to_str().unwrap()]),
        another_node(&cluster, "new").env("UNZONED_INITIAL_NODES", Some("1")),
    ] {
        node.fails_saying(&["--initial-nodes", "is gone", "`found --nodes"]).await;
    }
    cluster.up(&[]).await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7], "a player reads from a second world");
}

/// As deploy/ has it: the node's command is the same at every start.
#[tokio::test]
async fn an_order_to_make_a_world_is_good_for_only_one() {
    let cluster = cluster(&["--nodes", "1"]).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    let _etcd = start_etcd(&cluster).await;
    let found = || cluster.command(&["found", "--nodes", "1", "--data", "DIR/another-new"]);
    found().fails_saying(&["no node has been started"]).await;
    let mut node = another_node(&cluster, "new").start(&cluster.log("new"));
    cluster.until_logged("new", "etcd has no world").await;
    found().succeeds().await;
    cluster.until_logged("new", "players connect to ").await;
    found().fails_saying(&["has a world already"]).await;

    node.kill().await.unwrap();
    let data = cluster.dir().join("another-new");
    assert!(!data.join("found").exists(), "the order outlives its use");
    fs::remove_dir_all(data).unwrap();
    ask_etcd(&cluster, "kv/deleterange", map_key()).await.unwrap();
    let _emptied = another_node(&cluster, "new").start(&cluster.log("emptied"));
    cluster.until_logged("emptied", "etcd has no world").await;
    assert_eq!(map_in_etcd(&cluster).await["births"], 0);
}

#[tokio::test]
async fn a_restore_waits_for_its_world_to_be_made_but_not_for_ever() {
    let cluster = cluster(&["--nodes", "1"]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    let (backup, node) = (crate::backups::back_up(&cluster, &[]).await, cluster.node(0));
    cluster.down().await;
    [cluster.etcd().data, node.data].iter().try_for_each(fs::remove_dir_all).unwrap();
    let _etcd = start_etcd(&cluster).await;
    let _node = Program::new(node.command).args(&["--await-restore"]).start(&cluster.log("new"));
    cluster.until_logged("new", "etcd has no world").await;

    let restore = || cluster.command(&["restore", "--from", &backup, "--cluster", &node.admin]);
    restore().args(&["--patience-s", "1"]).fails_saying(&["no world after 1 s", "`found`"]).await;
    let mut waiting = restore().start(&cluster.log("restore"));
    cluster.until_logged("restore", "waiting for").await;
    let said = cluster.command(&["found", "--nodes", "1", "--data", "DIR/n1"]).succeeds().await;
    assert!(said.contains("once 1 node has joined"), "{said}");
    assert!(within("the restore", waiting.wait()).await.unwrap().success());
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn an_order_for_too_many_nodes_can_be_put_right() {
    let cluster = cluster(&["--nodes", "1"]).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    let _etcd = start_etcd(&cluster).await;
    let found = |nodes| cluster.command(&["found", "--nodes", nodes, "--data", "DIR/another-new"]);
    let _node = another_node(&cluster, "new").start(&cluster.log("new"));
    cluster.until_logged("new", "etcd has no world").await;
    found("11").succeeds().await;
    cluster.until_logged("new", "this node is now the planner").await;
    found("1").succeeds().await;
    cluster.until_logged("new", "players connect to ").await;
}

/// Neither is the other's to touch, whichever has etcd.
#[tokio::test]
async fn a_second_world_and_the_real_one_both_keep_what_they_have_committed() {
    let (real, second) = tokio::join!(cluster(&["--nodes", "1"]), cluster(&["--nodes", "1"]));
    for (world, entry) in [(&real, 7), (&second, 8)] {
        append(&world.client(0, 1).await, "l", entry).await;
        world.down().await;
    }
    let [ours, theirs] = [&real, &second].map(|world| world.saved_map(0));
    for (world, entry, foreign) in [(&real, 7, theirs), (&second, 8, ours)] {
        let _etcd = start_etcd(world).await;
        put_in_etcd(world, &foreign).await;
        let refuses = async || Program::new(world.node(0).command).fails_saying(&["another cluster"]).await;
        refuses().await;
        let [map, copy] = ["map.json", "map.copy"].map(|file| world.node(0).data.join(file));
        let (kept, memory) =
            (fs::read(&copy).unwrap(), json!({"name": "n1", "id": 1, "embedded": false, "map": foreign}));
        fs::write(&map, memory.to_string()).unwrap();
        refuses().await;
        fs::remove_file(&map).unwrap();
        refuses().await;
        assert!(fs::read(&copy).unwrap() == kept, "the last copy of a world's map was overwritten");

        ask_etcd(world, "kv/deleterange", map_key()).await.unwrap();
        fs::copy(copy, map).unwrap();
        world.up(&[]).await;
        assert_eq!(entries(&world.client(0, 1).await, "l").await, [entry]);
    }
}

#[tokio::test]
async fn a_node_of_cluster_up_makes_no_new_world_when_both_etcd_and_its_folder_are_empty() {
    let cluster = cluster(&["--nodes", "1"]).await;
    cluster.down().await;
    [cluster.etcd().data, cluster.node(0).data].iter().for_each(|data| fs::remove_dir_all(data).unwrap());
    let _etcd = start_etcd(&cluster).await;
    cluster
        .command(&["cluster", "up", "--dir", "DIR", "--timeout-s", "3"])
        .fails_saying(&["does not serve"])
        .await;
    assert_eq!(map_in_etcd(&cluster).await["births"].as_u64().unwrap_or(0), 0);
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

/// n2 is replaced while it is down, and n3 is drained. Then n1 gets an old disk, etcd is wiped, and n3 is started with
/// an empty folder. None of those three has heard of the nodes that have the last commit.
async fn forget_the_newcomers(cluster: &Cluster) -> (Running, [Running; 3]) {
    cluster.up(&["--cells-per-node", "1", "--", "--replace-after-ms", "3000"]).await;
    append(&cluster.client(0, 1).await, "l", 1).await;
    let (data, copy) = (cluster.node(0).data, cluster.dir().join("n1-copy"));
    tokio::join!(cluster.kill(0), cluster.kill(1));
    Program::new(["cp".as_ref(), "-a".as_ref(), data.as_os_str(), copy.as_os_str()]).succeeds().await;
    let first = cluster.start_by_hand(0);
    let newcomers = ["n4", "n5"].map(|name| start_newcomer(cluster, name));
    for name in ["n4", "n5"] {
        cluster.until_logged(name, "players connect to ").await;
    }
    cluster.command(&["drain", "--cluster", "DIR", "n3"]).succeeds().await;
    append(&cluster.client(0, 1).await, "l", 2).await;
    let third = cluster.node(2);
    let call = || std::net::TcpStream::connect(third.admin.trim_start_matches("http://"));
    until("the drained node to stop", async || call().is_err()).await;

    cluster.kill_etcd().await;
    for mut node in newcomers.into_iter().chain([first]) {
        node.kill().await.unwrap();
    }
    for folder in [&data, &third.data, &cluster.etcd().data] {
        fs::remove_dir_all(folder).unwrap();
    }
    fs::rename(copy, data).unwrap();
    let old = (start_etcd(cluster).await, [0, 1, 2].map(|node| cluster.start_by_hand(node)));
    crate::recovery::await_doubt(cluster).await;
    old
}

fn start_newcomer(cluster: &Cluster, name: &str) -> Running {
    let node = another_node(cluster, name).args(&["--cells-per-node", "1", "--replace-after-ms", "3000"]);
    node.start(&cluster.log(name))
}

#[tokio::test]
async fn a_wiped_etcd_and_an_old_disk_lose_nothing_that_has_moved_to_nodes_which_the_old_map_lacks() {
    let cluster = Cluster::new(crate::TESTBED);
    let _old = forget_the_newcomers(&cluster).await;
    let _newcomers = ["n4", "n5"].map(|name| start_newcomer(&cluster, name));
    assert_eq!(entries(&cluster.client(0, 2).await, "l").await, [1, 2]);
}

#[tokio::test]
async fn a_node_that_recover_could_not_ask_stops_and_keeps_its_data() {
    let cluster = Cluster::new(crate::TESTBED);
    let (mut etcd, old) = forget_the_newcomers(&cluster).await;
    let said = cluster.command(&["recover", "--cluster", "DIR", "--accept-data-loss"]).succeeds().await;

    let mut newcomer = start_newcomer(&cluster, "n4");
    let log = || fs::read_to_string(cluster.log("n4")).unwrap();
    let seen = log().len();
    until("the node to stop", async || {
        let has_stopped = newcomer.try_wait().unwrap().is_some();
        assert!(
            !log()[seen..].contains("erase"),
            "it is erased, though nobody gave it up: {}",
            &log()[seen..]
        );
        has_stopped
    })
    .await;
    cluster.until_logged("n4", "`recover` has gone on in one of them without asking n4").await;
    assert!(said.contains("ALL TASKS SINCE") && !said.contains("Nothing is lost"), "{said}");

    // The operator chooses the newcomers' side.
    for (index, mut node) in old.into_iter().enumerate() {
        node.kill().await.unwrap();
        fs::remove_dir_all(cluster.node(index).data).unwrap();
    }
    etcd.kill().await.unwrap();
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    let _etcd = start_etcd(&cluster).await;
    let _nodes = (["n4", "n5"].map(|name| start_newcomer(&cluster, name)), cluster.start_by_hand(0));
    assert_eq!(entries(&cluster.client(0, 2).await, "l").await, [1, 2]);
}

#[tokio::test]
async fn it_keeps_its_data_without_its_maps_too_even_that_of_a_cell_which_has_been_retired_since() {
    let cluster = Cluster::new(crate::TESTBED);
    let (_etcd, [_first, _second, mut third]) = forget_the_newcomers(&cluster).await;
    cluster.command(&["recover", "--cluster", "DIR", "--accept-data-loss"]).succeeds().await;
    third.kill().await.unwrap();
    let mut command = cluster.node(2).command;
    let share = command.iter().position(|it| it == "--cells-per-node").unwrap() + 1;
    command[share] = "0".into();
    let _spare = Program::new(command).start(&cluster.log("n3"));
    until("a cell to be retired", async || cluster.saved_map(0)["cells"].as_object().unwrap().len() == 2)
        .await;

    for map in ["map.json", "map.copy"] {
        fs::remove_file(cluster.dir().join("another-n4").join(map)).unwrap();
    }
    fs::remove_file(cluster.log("n4")).unwrap();
    let _newcomer = another_node(&cluster, "n4").args(&["--cells-per-node", "0"]).start(&cluster.log("n4"));
    until("the node to judge its replicas", async || {
        let log = fs::read_to_string(cluster.log("n4")).unwrap();
        assert!(!log.contains("is erased"), "it is erased, though nobody gave it up: {log}");
        log.contains("its data here is kept") && log.matches("and keeps its data").count() >= 2
    })
    .await;
    assert_eq!(entries(&cluster.client(0, 2).await, "l").await, [1]);
}

#[tokio::test]
async fn a_node_that_has_had_etcd_all_along_goes_on_beside_a_dead_one_and_an_emptied_one() {
    let cluster = cluster(&[]).await;
    let log = || fs::read_to_string(cluster.log("n1")).unwrap();
    cluster.kill(2).await;
    until("the dead node to be struck off", async || {
        let map = cluster.saved_map(0);
        map["cells"].as_object().unwrap().values().all(|wish| wish["roll"]["nodes"] == json!([1, 2]))
    })
    .await;
    let seen = log().len();
    let client = cluster.client(0, 1).await;
    append(&client, "l", 7).await;
    cluster.kill(1).await;
    fs::remove_dir_all(cluster.node(1).data).unwrap();
    let _emptied = cluster.start_by_hand(1);
    // On a slow machine it may lose etcd after all, and must then wait.
    let has_lost_etcd = until("a hiccup", async || log()[seen..].contains("out of touch with etcd"));
    tokio::select! {
        list = entries(&client, "l") => assert_eq!(list, [7]),
        () = has_lost_etcd => {}
    }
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

#[tokio::test]
async fn a_node_joins_an_etcd_that_has_users_once_its_login_file_is_put_right() {
    let cluster = cluster(&["--nodes", "1"]).await;
    for (method, request) in [
        ("user/add", json!({"name": "root", "password": "right"})),
        ("role/add", json!({"name": "root"})),
        ("user/grant", json!({"user": "root", "role": "root"})),
        ("enable", json!({})),
    ] {
        ask_etcd(&cluster, &format!("auth/{method}"), request).await.expect(method);
    }
    let file = cluster.dir().join("login");
    let node = || another_node(&cluster, "new").args(&["--etcd-login-file", file.to_str().unwrap()]);
    fs::write(&file, "only a password").unwrap();
    node().fails_saying(&["login", "NAME:PASSWORD"]).await;

    fs::write(&file, "root:wrong").unwrap();
    let _node = node().start(&cluster.log("new"));
    cluster.until_logged("new", "see --etcd-login-file").await;
    fs::write(&file, "\u{feff}# For etcd\r\nroot:right\r\n").unwrap();
    cluster.until_logged("new", "registered in etcd").await;
}

#[tokio::test]
async fn a_full_etcd_counts_as_unreachable_until_its_alarm_is_cleared() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let is_reachable = async || {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let metrics =
            http.get(cluster.node(0).admin + "/metrics").send().await.unwrap().text().await.unwrap();
        metrics.lines().find(|line| line.starts_with("unzoned_etcd_reachable")).unwrap().ends_with(" 1")
    };
    // So that the node has nothing left to write.
    append(&cluster.client(0, 1).await, "l", 7).await;
    let member = ask_etcd(&cluster, "kv/range", map_key()).await.unwrap()["header"]["member_id"].take();
    let alarm = |action| json!({"action": action, "memberID": member, "alarm": "NOSPACE"});
    ask_etcd(&cluster, "maintenance/alarm", alarm("ACTIVATE")).await.unwrap();
    until("the node to notice", async || !is_reachable().await).await;
    ask_etcd(&cluster, "maintenance/alarm", alarm("DEACTIVATE")).await.unwrap();
    until("the node to be in touch", is_reachable).await;
}

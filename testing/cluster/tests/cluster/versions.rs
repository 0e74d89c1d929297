//! Builds that may share a cluster, and builds that may not.

mod format7;
mod formats_8_and_9;
mod old_cuts;
mod old_worlds;
mod tools;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use unzoned_client::{Call, Error};
use unzoned_e2e::{Cluster, Program, Running, Socket, until, within};

use crate::observing::metrics;
use crate::{ARCHIVE, TESTBED, append, call, cluster, entries};

/// Changes the map in etcd, as a newer build might.
async fn edit_map(cluster: &Cluster, edit: impl FnOnce(&mut Value)) {
    let mut map = cluster.saved_map(0);
    edit(&mut map);
    map["version"] = json!(map["version"].as_u64().unwrap() + 100);
    put(cluster, "/unzoned/map", &map).await;
}

async fn put(cluster: &Cluster, key: &str, value: &Value) {
    let [key, value] = [key.into(), value.to_string()].map(|text| BASE64_STANDARD.encode(text));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let put = http.post(cluster.etcd().url + "/v3/kv/put").json(&json!({"key": key, "value": value}));
    put.send().await.unwrap().error_for_status().unwrap();
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => [(path.into(), fs::read(path).unwrap())].into(),
    }
}

/// See `journal/bugs/stopped-nodes-bar-an-upgrade.md`.
#[tokio::test]
async fn nodes_of_another_wire_version_that_have_just_been_stopped_keep_nobody_out() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    cluster.down().await;
    let _etcd = crate::control_plane::start_etcd(&cluster).await;
    let age = |node: &mut Value| node["profile"]["build"]["wire"] = json!([1, 1]);
    edit_map(&cluster, |map| map["nodes"].as_array_mut().unwrap().iter_mut().for_each(age)).await;
    let mut first = cluster.start_by_hand(0);
    until("the first node to register", async || {
        assert_eq!(first.try_wait().unwrap(), None, "a stopped node's lease has kept it out");
        cluster.saved_map(0)["nodes"][1]["profile"]["build"]["wire"] == json!([1, 1])
    })
    .await;
    cluster.up(&[]).await;
    assert_eq!(entries(&cluster.client(0, 1).await, "l").await, [7]);
}

/// Only etcd knows whether nodes of the earlier release still run.
#[tokio::test]
async fn the_first_start_after_an_upgrade_leaves_the_store_alone_until_etcd_has_admitted_the_node() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    cluster.kill(2).await;
    cluster.kill_etcd().await;
    let [map, store] = ["map.json", "store"].map(|name| cluster.node(2).data.join(name));
    let mut saved: Value = serde_json::from_slice(&fs::read(&map).unwrap()).unwrap();
    saved["map"]["nodes"][2]["profile"]["build"]["wire"] = json!([1, 1]);
    saved.as_object_mut().unwrap().remove("crc32");
    fs::write(map, saved.to_string()).unwrap();

    let before = contents(&store);
    let _n3 = Program::new(cluster.node(2).command).start(&cluster.log("upgraded"));
    until("the node to wait for etcd", async || {
        assert!(contents(&store) == before, "the store was opened");
        fs::read_to_string(cluster.log("upgraded")).unwrap().contains("first start of this release")
    })
    .await;
    let _etcd = crate::control_plane::start_etcd(&cluster).await;
    cluster.until_logged("upgraded", "is ready").await;
    assert_eq!(entries(&cluster.client(2, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn another_game_is_refused_by_the_folder_and_by_the_cluster_and_changes_nothing() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(0, 1).await, "l", 7).await;
    cluster.kill(2).await;
    let node = cluster.node(2);
    let other_game = || Program::new([ARCHIVE.into()].iter().chain(&node.command[1..]));
    let before = contents(&node.data);
    other_game().fails_saying(&["the world in", "\"testbed\"", "\"archive\""]).await;
    assert!(contents(&node.data) == before);

    let (kept, members) = (node.data.with_extension("kept"), cluster.saved_map(0)["nodes"].take());
    fs::rename(&node.data, &kept).unwrap();
    other_game().fails_saying(&["the cluster in etcd", "--game testbed"]).await;
    assert_eq!((contents(&node.data).len(), cluster.saved_map(0)["nodes"].take()), (1, members));

    fs::remove_dir_all(&node.data).and_then(|()| fs::rename(kept, &node.data)).unwrap();
    cluster.up(&[]).await;
    assert_eq!(entries(&cluster.client(2, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn a_newer_builds_fields_are_kept_and_its_format_is_refused() {
    let cluster = cluster(&[]).await;
    edit_map(&cluster, |map| {
        map["weather"] = json!("fair");
        map["nodes"][0]["profile"]["rack"] = json!(7);
    })
    .await;
    cluster.kill(2).await;
    let rewriter = Program::new(cluster.node(2).command).args(&["--zone", "z9"]).start(&cluster.log("n3"));
    let is_rewritten = async || cluster.saved_map(0)["nodes"][2]["profile"]["zone"] == "z9";
    until("the node to rewrite the map", is_rewritten).await;
    let map = cluster.saved_map(0);
    assert_eq!((&map["weather"], &map["nodes"][0]["profile"]["rack"]), (&json!("fair"), &json!(7)));

    cluster.signal(rewriter.id().unwrap(), "KILL").await;
    rewriter.wait_with_output().await.unwrap();
    edit_map(&cluster, |map| (map["format"], map["nodes"]) = (json!(99), json!("in another shape"))).await;
    let before = contents(&cluster.node(2).data);
    Program::new(cluster.node(2).command).fails_saying(&["its format is 99", "newer build"]).await;
    assert!(contents(&cluster.node(2).data) == before);
}

/// After a full stop, all start at once with another wire. The second has taken its name, and the map still has its old build.
#[tokio::test]
async fn a_node_is_not_refused_for_the_last_build_of_one_that_starts_beside_it() {
    let cluster = cluster(&[]).await;
    join_all((0..3).map(|node| cluster.kill(node))).await;
    let wire = cluster.saved_map(0)["nodes"][1]["profile"]["build"]["wire"].take();
    edit_map(&cluster, |map| map["nodes"][1]["profile"]["build"]["wire"] = json!([1, 1])).await;
    let mut record = json!({"peer": "127.0.0.1:1", "report": unzoned_control::Report::default()});
    put(&cluster, "/unzoned/live/n2", &record).await;
    Program::new(cluster.node(0).command).fails_saying(&["node n2", "wire version"]).await;

    record["brings"] = json!([wire, {}]);
    put(&cluster, "/unzoned/live/n2", &record).await;
    let mut node = Program::new(cluster.node(0).command).start(&cluster.log("again"));
    tokio::select! {
        () = cluster.until_logged("again", "registered in etcd") => {}
        _ = node.wait() => panic!("it is refused: {:?}", fs::read_to_string(cluster.log("again"))),
    }
}

/// The `dev` of 4caf4877 was killed after Ann had made 150 appends and 150 payments, and one append with an id.
#[tokio::test]
async fn a_world_of_format_6_comes_forward_when_a_node_starts_on_its_folder() {
    let packed = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/store/tests/fixtures/format-6.tar.gz");
    let world = Cluster::new(TESTBED);
    Program::new(["tar", "-xzf", packed, "-C", world.dir().to_str().unwrap()]).succeeds().await;
    let mut list = Vec::from_iter((1..=150).map(|number| 1_000_000_000_000 + number));
    for log in ["converted", "restarted"] {
        // A note that an earlier run of this test has left would show the folder to be an old copy.
        let mut dev = world.command(&["dev", "--dir", "DIR", "--", "--no-proof"]).start(&world.log(log));
        world.until_logged(log, "players connect to ").await;
        let client = world.client(0, "ann").await;
        assert_eq!(entries(&client, "l").await, list);
        for (wallet, gold) in [("w3", 1095), ("ann", -11_325)] {
            assert_eq!(call::<i64>(&client, "gold", json!({"of": wallet})).await, gold);
        }
        let once = Call::new("append", &json!({"list": "once", "entry": 2})).unwrap().with_id("mine");
        assert_eq!(within("an answer", client.send(once)).await.unwrap().decode(), Ok(1));
        append(&client, "l", 7).await;
        list.push(7);
        dev.kill().await.unwrap();
    }
}

/// A node's folder `n1`, a `backup` of its world, and the name of a `session`, all made by the `testbed` of fc20509.
/// Ann sent five tasks: two appends, of which the second had an id, and three that set timers.
async fn world_of_format_5() -> Cluster {
    let (old, packed) =
        (Cluster::new(TESTBED), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-5.tar.gz"));
    Program::new(["tar", "-xzf", packed, "-C", old.dir().to_str().unwrap()]).succeeds().await;
    old
}

#[tokio::test]
async fn a_folder_of_the_last_format_is_refused_untouched_and_is_told_the_way_forward() {
    let old = world_of_format_5().await;
    let folder = old.dir().join("n1");
    let ports = ["--listen", "--admin-listen", "--peer-listen"].map(|flag| [flag, "127.0.0.1:0"]);
    let node = || {
        old.command(&["node", "--name", "n1", "--data", "DIR/n1", "--insecure"]).args(ports.as_flattened())
    };
    // Either of the store and the map must be enough, or the rest would be taken for damaged.
    for lost in [&[][..], &["store/identity", "store/identity.copy"]] {
        lost.iter().for_each(|file| fs::write(folder.join(file), "noise").unwrap());
        let before = contents(&folder);
        node().args(&["--etcd", "http://127.0.0.1:1"]).fails_saying(&["5", "`backup`", "`restore`"]).await;
        assert!(contents(&folder) == before);
    }
}

#[tokio::test]
async fn the_commands_that_read_replicas_refuse_a_running_world_of_the_last_format() {
    let old = world_of_format_5().await;
    let saved: Value = serde_json::from_slice(&fs::read(old.dir().join("n1/map.json")).unwrap()).unwrap();
    let world = json!({"node": saved["id"], "map": saved["map"]}).to_string();
    // It stands in for the old node's admin port.
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = port.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let page = format!("HTTP/1.0 200 OK\r\ncontent-length: {}\r\n\r\n{world}", world.len());
        while let Ok((mut caller, _)) = port.accept().await {
            drop(caller.read(&mut [0; 4096]).await);
            drop(caller.write_all(page.as_bytes()).await);
        }
    });
    for words in [&["backup", "--to", "DIR/new"][..], &["restore", "--from", "DIR/backup"], &["recover"]] {
        let command = old.command(words).args(&["--cluster", &address, "--patience-s", "2"]);
        command.fails_saying(&["its format is 5", "Run the build that wrote it"]).await;
    }
}

#[tokio::test]
async fn a_backup_of_the_last_format_is_restored_with_its_ids_timers_and_sessions() {
    let old = world_of_format_5().await;
    let backup = old.dir().join("backup");
    // Its session must not have expired, whenever this runs.
    let new =
        cluster(&["--restore", backup.to_str().unwrap(), "--", "--session-ttl-ms", "3153600000000"]).await;
    let client = new.client(0, "ann").await;
    assert_eq!(entries(&client, "l").await, [7]);
    let once = Call::new("append", &json!({"list": "once", "entry": 2})).unwrap().with_id("mine");
    assert_eq!(within("an answer", client.send(once)).await.unwrap().decode(), Ok(1));
    assert_eq!(entries(&client, "once").await, [1]);
    for list in ["far", "ticks"] {
        assert!(call::<(bool, Vec<u64>)>(&client, "cancel", json!({"list": list})).await.0, "{list}");
    }
    until("the timer that was due", async || entries(&client, "soon").await == [9]).await;

    let session = json!(fs::read_to_string(old.dir().join("session")).unwrap());
    let (mut socket, opened) = Socket::resume(&new.node(1).url, "dev:ann", &session).await;
    assert_eq!(opened["next"], 6);
    assert_eq!(socket.task(1, "append", json!({"list": "l", "entry": 7})).await["reply"], 1);
    assert_eq!(socket.task(6, "append", json!({"list": "l", "entry": 8})).await["reply"], 2);
}

/// A program that really differs, as a new build does.
async fn upgrade(cluster: &Cluster, node: usize) -> Running {
    let (entry, program) = (cluster.node(node), cluster.dir().join("wider"));
    if !program.exists() {
        let script = "cp \"$0\" \"$1\" && echo wider >> \"$1\"";
        Program::new(["sh", "-c", script, ARCHIVE, program.to_str().unwrap()]).succeeds().await;
    }
    cluster.kill(node).await;
    let command = Program::new([program.display().to_string()].iter().chain(&entry.command[1..]));
    let running = command.env("ARCHIVE_BUILD", Some("wider")).start(&cluster.log(&entry.name));
    until("the node to be ready", async || cluster.status().await["nodes"][node]["ready"] == true).await;
    running
}

#[tokio::test]
async fn while_builds_are_mixed_a_new_task_commits_or_is_unavailable_and_is_never_unknown() {
    let cluster = Cluster::new(ARCHIVE);
    cluster.up(&["--cells-per-node", "2"]).await;
    let mut players = Vec::new();
    for hero in 0..24 {
        let player = cluster.client(hero % 3, hero).await;
        let value = json!({"gold": 0, "sword": {"edge": 0}});
        call::<()>(&player, "enlist", json!({"hero": hero, "value": value})).await;
        players.push((player, 0));
    }
    let code = |answer| match answer {
        Ok(()) => "committed".to_string(),
        Err(Error::Rejected(rejection)) => rejection.code.to_string(),
        Err(error) => panic!("{error}"),
    };
    assert_eq!(code(players[0].0.call("knight", &json!({"hero": 0})).await), "unknown_task");

    let mut upgraded = Vec::new();
    for node in 0..3 {
        upgraded.push(upgrade(&cluster, node).await);
        let table = cluster.command(&["status", "--cluster", "DIR"]).succeeds().await;
        assert_eq!(table.contains("2 different builds"), node < 2, "{table}");
        for (hero, (player, honours)) in players.iter_mut().enumerate() {
            call::<()>(player, "earn", json!({"hero": hero})).await;
            match &*code(player.call("knight", &json!({"hero": hero})).await) {
                "committed" => *honours += 1,
                other => assert_eq!(other, "unavailable"),
            }
        }
    }
    for (hero, (player, honours)) in players.iter().enumerate() {
        call::<()>(player, "knight", json!({"hero": hero})).await;
        let shown: Value = call(player, "show", json!({"hero": hero})).await;
        assert_eq!((&shown["gold"], &shown["title"]), (&json!(3), &json!("Sir".repeat(honours + 1))));
    }
}

#[tokio::test]
async fn while_builds_are_mixed_a_made_up_name_does_not_become_a_label_of_the_metrics() {
    let cluster = Cluster::new(ARCHIVE);
    cluster.up(&["--cells-per-node", "1"]).await;
    let _upgraded = upgrade(&cluster, 0).await;
    let player = cluster.client(1, 1).await;
    until("the builds to count as mixed", async || {
        let answer = player.call::<(), _>("made_up", &json!({})).await;
        matches!(answer, Err(Error::Rejected(why)) if why.message.contains("being upgraded"))
    })
    .await;
    call::<()>(&player, "enlist", json!({"hero": 1, "value": {"gold": 0, "sword": {"edge": 0}}})).await;
    let all = async || join_all((0..3).map(|node| metrics(&cluster, node))).await.concat();
    until("both tasks to be counted", async || {
        let text = all().await;
        assert!(!text.contains("made_up"));
        text.contains(r#"task="enlist""#) && text.contains(r#"task="(other)""#)
    })
    .await;
}

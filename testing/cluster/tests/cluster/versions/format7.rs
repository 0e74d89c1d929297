//! A world that the `shop` of 298533c1 wrote comes forward whole, by its folders and by its backup.
//!
//! The fixture has the folders of three nodes, which were killed, a `backup` from just before that, and the name of Ann's
//! `session`. The nodes' clocks were set to January 2024. This is what had happened:
//!
//! - Ann made the note "first", with the id `mine`. She and Bob each said a word at the inn, and he whispered to her.
//! - She reported 0 to 2, which the warehouse read, and later 3 and 4. Her fifth task planned a reminder in 30 days.
//! - Evelyn made 600 notes with ids, and reported five numbers. Her erasure had only just begun.

use std::fs;

use serde_json::{Value, json};
use unzoned_client::{Call, Client};
use unzoned_e2e::{Cluster, Program, Socket, until, within};

use crate::call;

/// Ann's session must not have expired, whenever this runs. And a note that an earlier run has left would show the
/// folders to be old copies.
const FLAGS: [&str; 6] = ["--cells-per-node", "1", "--", "--no-proof", "--session-ttl-ms", "3153600000000"];

/// A cluster that has yet to be started, with the fixture in its folder `old`.
async fn unpacked() -> Cluster {
    let packed = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/store/tests/fixtures/format-7.tar.gz");
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    let old = cluster.dir().join("old");
    fs::create_dir(&old).unwrap();
    Program::new(["tar", "-xzf", packed, "-C", old.to_str().unwrap()]).succeeds().await;
    cluster
}

async fn note(cluster: &Cluster, account: &str, id: &str) -> (String, u64) {
    let task = Call::new("note", &json!({"text": "new"})).unwrap().with_id(id);
    within("a note", cluster.client(0, account).await.send(task)).await.unwrap().decode().unwrap()
}

/// The bodies of what the reader has yet to read.
async fn unread(cluster: &Cluster, reader: &str) -> Vec<Value> {
    let words =
        ["events", "sales", "--cluster", "DIR", "--as", "op", "--once", "--reader", reader, "--", "cat"];
    let lines = cluster.command(&words).succeeds().await;
    lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["body"].take()).collect()
}

async fn assert_whole(cluster: &Cluster) {
    let op = Client::open(cluster.options(2, "dev-operator:op")).await.unwrap();
    until("the erasure", async || !call::<bool>(&op, "is_being_erased", json!({"account": "evelyn"})).await)
        .await;
    until("the timer", async || call::<Vec<String>>(&op, "restockers", json!({})).await == ["ann"]).await;
    assert_eq!(note(cluster, "ann", "mine").await, ("first".into(), 1));
    assert_eq!(note(cluster, "evelyn", "7").await, ("new".into(), 1));
    assert_eq!(unread(cluster, "warehouse").await, [3, 4]);
    assert_eq!(unread(cluster, "audit").await, [0, 1, 2, 3, 4]);

    let session = json!(fs::read_to_string(cluster.dir().join("old/session")).unwrap());
    let (mut ann, opened) = Socket::resume(&cluster.node(1).url, "dev:ann", &session).await;
    assert_eq!(opened["next"], 6, "{opened}");
    assert_eq!(ann.task(1, "note", json!({"text": "first"})).await["reply"], json!(["first", 1]));
    assert_eq!(ann.task(6, "note", json!({"text": "last"})).await["reply"], json!(["last", 2]));
    ann.send(json!({"type": "listen", "cursors": {}}).to_string()).await;
    let mut heard = Vec::new();
    while heard.len() < 4 {
        let message = ann.receive().await;
        assert!(!message.is_null(), "she heard only {heard:?}");
        heard.extend(message["body"].as_str().map(String::from));
    }
    heard.sort();
    assert_eq!(heard, ["ann: hello", "bob: ahoy", "bob: psst", "wake up"]);
}

#[tokio::test]
async fn folders_of_format_7_open_whole_though_the_first_starts_on_them_are_cut_short() {
    let cluster = unpacked().await;
    cluster.up(&FLAGS).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    for node in cluster.file().nodes {
        fs::remove_dir_all(&node.data).unwrap();
        fs::rename(cluster.dir().join("old").join(&node.name), &node.data).unwrap();
    }
    let _etcd = crate::control_plane::start_etcd(&cluster).await;
    for (node, words) in ["registered in etcd", "the disk is", "has a new role"].into_iter().enumerate() {
        let log = format!("cut-short-{node}");
        let mut first = Program::new(cluster.node(node).command).start(&cluster.log(&log));
        cluster.until_logged(&log, words).await;
        first.kill().await.unwrap();
    }
    cluster.up(&[]).await;
    assert_whole(&cluster).await;
    until("the new format", async || cluster.saved_map(0)["format"] == unzoned_control::FORMATS.newest).await;
}

#[tokio::test]
async fn a_backup_of_format_7_is_restored_whole() {
    let cluster = unpacked().await;
    let backup = cluster.dir().join("old/backup");
    cluster.up(&[&["--restore", backup.to_str().unwrap()], &FLAGS[..]].concat()).await;
    assert_whole(&cluster).await;
}

//! What the tests of earlier releases' worlds share. In each fixture's `shop`, this had happened:
//!
//! - Ann made the note "first", with the id `mine`. She and Bob each said a word at the inn, and he whispered to her.
//! - She reported 0 to 2, which the warehouse read, and later 3 and 4. Her fifth task planned a reminder in 30 days.
//! - Evelyn made hundreds of notes with ids, and reported five numbers. Her erasure had only just begun.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use unzoned_client::{Call, Client};
use unzoned_e2e::{Cluster, Program, Socket, until, within};

use crate::call;

/// Ann's session must not have expired, whenever this runs. And a note that an earlier run has left would show the
/// folders to be old copies.
pub const FLAGS: [&str; 6] =
    ["--cells-per-node", "1", "--", "--no-proof", "--session-ttl-ms", "3153600000000"];

/// Returns the folder, which is `old` in the cluster's.
pub async fn unpack(cluster: &Cluster, packed: &str) -> PathBuf {
    let old = cluster.dir().join("old");
    fs::create_dir(&old).unwrap();
    Program::new(["tar", "-xzf", packed, "-C", old.to_str().unwrap()]).succeeds().await;
    old
}

/// Leaves the cluster stopped, with an empty etcd and the nodes' folders from `old`.
pub async fn take_folders(cluster: &Cluster, old: &Path) {
    cluster.up(&FLAGS).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.etcd().data).unwrap();
    for node in cluster.file().nodes {
        fs::remove_dir_all(&node.data).unwrap();
        fs::rename(old.join(&node.name), &node.data).unwrap();
    }
}

async fn note(cluster: &Cluster, account: &str, id: &str) -> (String, u64) {
    let task = Call::new("note", &json!({"text": "new"})).unwrap().with_id(id);
    within("a note", cluster.client(0, account).await.send(task)).await.unwrap().decode().unwrap()
}

/// The events that the reader has yet to read.
pub async fn unread(cluster: &Cluster, reader: &str) -> Vec<Value> {
    let words =
        ["events", "sales", "--cluster", "DIR", "--as", "op", "--once", "--reader", reader, "--", "cat"];
    let lines = cluster.command(&words).succeeds().await;
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// All but the events.
pub async fn assert_accounts_are_whole(cluster: &Cluster, session: &Value) {
    let op = Client::open(cluster.options(2, "dev-operator:op")).await.unwrap();
    crate::shop::track_accounts(cluster, "keep").await;
    until("the erasure", async || !call::<bool>(&op, "is_being_erased", json!({"account": "evelyn"})).await)
        .await;
    until("the timer", async || call::<Vec<String>>(&op, "restockers", json!({})).await == ["ann"]).await;
    assert_eq!(note(cluster, "ann", "mine").await, ("first".into(), 1));
    assert_eq!(note(cluster, "evelyn", "7").await, ("new".into(), 1));

    let (mut ann, opened) = Socket::resume(&cluster.node(1).url, "dev:ann", session).await;
    assert_eq!(opened["next"], 6, "{opened}");
    assert_eq!(ann.task(1, "note", json!({"text": "first"})).await["reply"], json!(["first", 1]));
    assert_eq!(ann.task(6, "note", json!({"text": "last"})).await["reply"], json!(["last", 2]));
    ann.send(json!({"type": "listen", "cursors": {}}).to_string()).await;
    let mut heard = Vec::new();
    while heard.len() < 4 {
        let message = within("her four messages", ann.receive()).await;
        assert!(!message.is_null(), "she heard only {heard:?}");
        heard.extend(message["body"].as_str().map(String::from));
    }
    heard.sort();
    assert_eq!(heard, ["ann: hello", "bob: ahoy", "bob: psst", "wake up"]);
}

//! Backups of a world under load, restores of them, and an operator's mistakes with both.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::json;
use unzoned_client::{Call, Client};
use unzoned_e2e::{Cluster, Program, Socket, until, within};

use crate::load::{Load, PLAYERS};
use crate::{ARCHIVE, TESTBED, append, call, cluster, entries};

/// Makes replicas write checkpoints, so that a backup has stores to scan.
const SHORT_LOGS: [&str; 3] = ["--", "--checkpoint-after", "64KiB"];

/// Returns the backup's folder.
pub async fn back_up(cluster: &Cluster, flags: &[&str]) -> String {
    cluster.command(&["backup", "--cluster", "DIR", "--to", "DIR/backup"]).args(flags).succeeds().await;
    cluster.dir().join("backup").display().to_string()
}

pub async fn restore(backup: &str, nodes: &str) -> Cluster {
    cluster(&["--nodes", nodes, "--restore", backup]).await
}

/// Payments only move gold about.
pub async fn total_gold(client: &Client) -> i64 {
    let mut total = 0;
    for wallet in 0..PLAYERS {
        total += call::<i64>(client, "gold", json!({"of": wallet})).await;
    }
    total
}

async fn append_once(client: &Client, entry: u64) -> usize {
    let task = Call::new("append", &json!({"list": "once", "entry": entry})).unwrap().with_id("mine");
    within("a task with an id", client.send(task)).await.unwrap().decode().unwrap()
}

#[tokio::test]
async fn a_backup_under_load_restores_on_other_nodes_with_its_ids_timers_and_sessions() {
    let old = cluster(&SHORT_LOGS).await;
    let client = old.client(0, "ann").await;
    let foundings = entries(&client, "foundings").await;
    assert_eq!(append_once(&client, 1).await, 1);
    call::<u64>(&client, "stamp_later", json!({"list": "ticks", "after_ms": 500, "repeat": true})).await;
    call::<u64>(&client, "stamp_later", json!({"list": "far", "after_ms": 3_600_000, "repeat": false})).await;
    let (mut socket, session) = Socket::open(&old.node(1).url, "dev:bob").await;
    let answer = socket.task(1, "append", json!({"list": "bob", "entry": 7})).await;

    let load = Load::start(&old).await;
    let backup = back_up(&old, &[]).await;
    load.audit(&old).await;
    append(&client, "once", 2).await;
    old.down().await;

    let new = restore(&backup, "1").await;
    let client = new.client(0, "ann").await;
    assert_eq!(total_gold(&client).await, 0);
    assert_eq!(entries(&client, "foundings").await, foundings);
    assert_eq!((append_once(&client, 3).await, entries(&client, "once").await), (1, vec![1]));
    let ticks = entries(&client, "ticks").await.len();
    until("the timer to go on", async || entries(&client, "ticks").await.len() > ticks).await;
    // A new timer must not take the name of an old one.
    call::<u64>(&client, "stamp_later", json!({"list": "new", "after_ms": 3_600_000, "repeat": false})).await;
    for list in ["new", "far", "ticks"] {
        assert!(call::<(bool, Vec<u64>)>(&client, "cancel", json!({"list": list})).await.0, "{list}");
    }
    let (mut socket, opened) = Socket::resume(&new.node(0).url, "dev:bob", &session).await;
    assert_eq!(opened["next"], 2);
    assert_eq!(socket.task(1, "append", json!({"list": "bob", "entry": 7})).await, answer);
}

#[tokio::test]
async fn a_new_cluster_admits_nobody_until_it_is_restored_and_then_takes_no_other_backup() {
    let old = cluster(&["--nodes", "1"]).await;
    let (mut socket, session) = Socket::open(&old.node(0).url, "dev:1").await;
    socket.task(1, "append", json!({"list": "l", "entry": 7})).await;
    let backup = back_up(&old, &[]).await;

    // This is how a cluster on many machines is restored.
    let new = Cluster::new(TESTBED);
    let mut up = new.up_command(&["--nodes", "3", "--", "--await-restore"]).start(&new.log("up"));
    until("the cluster to wait", async || {
        let asked =
            new.command(&["status", "--cluster", "DIR", "--json"]).start(&new.log("status")).wait().await;
        asked.is_ok()
            && fs::read_to_string(new.log("status")).unwrap().contains("`restore` to fill the world")
    })
    .await;
    for mut login in [json!({"type": "open"}), json!({"type": "resume", "session": session, "number": 1})] {
        login["token"] = "dev:1".into();
        // `status` may have had its news from another node.
        until("this node to have the map", async || {
            let mut socket = Socket::connect(&new.node(0).url).await;
            socket.send(login.to_string()).await;
            let refusal = socket.receive().await;
            assert_eq!(refusal["code"], "unavailable");
            let says = |words| refusal["message"].as_str().unwrap().contains(words);
            assert!(says("`restore`") || says("still being made"), "{refusal}");
            says("`restore`")
        })
        .await;
    }
    new.command(&["inspect", "--cluster", "DIR", "list/l"])
        .fails_saying(&["no leader of it has answered"])
        .await;
    new.command(&["backup", "--cluster", "DIR", "--to", "DIR/early"]).fails_saying(&["has not begun"]).await;

    let into = |cluster: &Cluster, backup| {
        new.command(&["restore", "--from", backup, "--cluster", &cluster.node(0).admin])
    };
    into(&new, &backup).succeeds().await;
    assert!(within("`cluster up`", up.wait()).await.unwrap().success());
    let client = new.client(0, 1).await;
    assert_eq!(append(&client, "l", 8).await, 2);

    let later = back_up(&new, &[]).await;
    into(&new, &backup).fails_saying(&["restored here already"]).await;
    into(&new, &later).fails_saying(&["never writes over a live world"]).await;
    into(&old, &later).fails_saying(&["live world"]).await;
    new.up_command(&["--restore", &backup]).fails_saying(&["holds a world already"]).await;
    assert_eq!(entries(&client, "l").await, [7, 8]);
}

#[tokio::test]
async fn a_restore_that_was_killed_must_be_finished_before_its_world_can_start() {
    let old = cluster(&["--nodes", "1"]).await;
    append(&old.client(0, 1).await, "l", 7).await;
    let backup = back_up(&old, &[]).await;

    let new = Cluster::new(TESTBED);
    let mut up = new.up_command(&["--nodes", "2", "--restore", &backup]).start(&new.log("up"));
    until("the cluster to be started", async || new.dir().join("cluster.json").exists()).await;
    up.kill().await.unwrap();
    // Unless this test was held up for so long that the restore had finished.
    if new.dir().join("restoring").exists() {
        new.up_command(&[]).fails_saying(&["never finished", "--restore"]).await;
        new.up(&["--restore", &backup]).await;
    }
    assert_eq!(entries(&new.client(0, 1).await, "l").await, [7]);
}

#[tokio::test]
async fn a_backup_that_is_damaged_partial_newer_or_of_another_game_is_refused() {
    let old = cluster(&["--nodes", "1"]).await;
    let backup = back_up(&old, &[]).await;
    old.command(&["backup", "--cluster", "DIR", "--to", &backup]).fails_saying(&["not empty"]).await;
    old.command(&["restore", "--check", "--from", &backup]).succeeds().await;
    Cluster::new(ARCHIVE).up_command(&["--restore", &backup]).fails_saying(&["another game"]).await;

    type Harm = fn(Vec<u8>) -> Option<Vec<u8>>;
    let harms: [(&str, Harm, &str); 5] = [
        ("backup.json", |_| None, "never finished"),
        ("backup.json", |_| Some(br#"{"format": 99}"#.into()), "format 99"),
        ("1.objects", |_| None, "1.objects"),
        ("0.objects", |bytes| Some(bytes[..bytes.len() - 1].into()), "cut short"),
        ("0.objects", |bytes| Some([&bytes[..16], &[!bytes[16]], &bytes[17..]].concat()), "checksum"),
    ];
    for (file, harm, complaint) in harms {
        let (path, new) = (old.dir().join("backup").join(file), Cluster::new(TESTBED));
        let whole = fs::read(&path).unwrap();
        harm(whole.clone()).map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        new.up_command(&["--restore", &backup]).fails_saying(&["refused", complaint]).await;
        assert!(!new.dir().join("cluster.json").exists());
        fs::write(&path, whole).unwrap();
    }
}

#[tokio::test]
async fn a_backup_into_a_folder_that_others_can_read_is_private_all_the_same() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let script = "umask 022 && mkdir \"$1/monday\" && \"$0\" backup --cluster \"$1\" --to \"$1/monday\"";
    Program::new(["sh", "-c", script, TESTBED, cluster.dir().to_str().unwrap()]).succeeds().await;
    let files = Vec::from_iter(fs::read_dir(cluster.dir().join("monday")).unwrap().map(Result::unwrap));
    assert!(!files.is_empty());
    for file in files {
        let mode = file.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!(mode, 0o600, "{:?} has the mode {mode:o}", file.path());
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_backup_syncs_the_folders_that_name_its_own() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let dir = cluster.dir().canonicalize().unwrap().display().to_string();
    let (calls, to) = (format!("{dir}/calls"), format!("{dir}/backups/monday"));
    let strace = Program::new(["strace", "-f", "-y", "-e", "fsync", "-o", &calls, TESTBED]);
    strace.args(&["backup", "--cluster", &dir, "--to", &to]).succeeds().await;
    let calls = fs::read_to_string(calls).unwrap();
    for folder in [to, format!("{dir}/backups"), dir] {
        assert!(calls.contains(&format!("<{folder}>")), "a power cut could lose what is in {folder}");
    }
}

/// All the bytes of a new backup's files, with each compressed frame unpacked too.
pub async fn text_of_a_backup(cluster: &Cluster) -> String {
    let to = cluster.dir().join("backup");
    _ = std::fs::remove_dir_all(&to);
    cluster.command(&["backup", "--cluster", "DIR", "--to", to.to_str().unwrap()]).succeeds().await;
    std::fs::read_dir(to).unwrap().map(|it| text_of(&it.unwrap().path())).collect()
}

/// A backup's file, with its frames unpacked. It may be being written or deleted.
pub fn text_of(file: &std::path::Path) -> String {
    let (bytes, mut all) = (std::fs::read(file).unwrap_or_default(), Vec::new());
    let mut frames = if file.extension().is_some_and(|it| it == "objects") { &bytes[..] } else { &[] };
    // Each has its length and its checksum before it.
    while let Some(header) = frames.split_off(..16)
        && let Some(frame) = frames.split_off(..usize::from_le_bytes(header[..8].try_into().unwrap()))
    {
        if frame.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes()) {
            all.extend(zstd::decode_all(frame).unwrap());
        }
    }
    all.extend(&bytes);
    String::from_utf8_lossy(&all).into_owned()
}

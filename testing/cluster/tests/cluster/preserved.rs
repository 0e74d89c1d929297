//! A replica is copied before a snapshot that proves nothing. See snapshot-without-proof.md in journal/bugs.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use unzoned_client::Client;
use unzoned_e2e::{Cluster, Crash, Program, until};

use crate::backups::{back_up, restore};
use crate::load::Load;
use crate::recovery::await_trouble;
use crate::{append, call, cluster, entries};

const SHORT_LOGS: [&str; 5] = ["--", "--checkpoint-after", "64KiB", "--retained-log", "64KiB"];
const LISTS: usize = 40;

fn copies(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let all = fs::read_dir(cluster.node(node).data.join("preserved"));
    all.into_iter().flatten().map(|it| it.unwrap().path()).collect()
}

async fn copy(from: &Path, to: &Path) {
    Program::new([Path::new("cp"), Path::new("-a"), from, to]).succeeds().await;
}

/// Writes so much to the cells that a node which misses it needs snapshots.
async fn outrun_the_logs(cluster: &Cluster) {
    for player in 0..LISTS {
        let client = cluster.client(player % 3, format!("filler{player}")).await;
        for _ in 0..6 {
            call::<()>(&client, "fill", json!({"blob": rand::random::<u64>().to_string(), "bytes": 100_000}))
                .await;
        }
    }
}

async fn snapshots_installed(cluster: &Cluster, node: usize) -> u64 {
    cluster.node_statuses().await[node]["counters"]["snapshots_installed"].as_u64().unwrap_or(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_absence_a_reboot_and_a_new_disk_make_no_copy() {
    let cluster = cluster(&SHORT_LOGS).await;
    let load = Load::start(&cluster).await;
    for (crash, has_new_disk) in [(Crash::Kill, false), (Crash::PowerCut, false), (Crash::PowerCut, true)] {
        cluster.crash(&[2], crash).await;
        if has_new_disk {
            fs::remove_dir_all(cluster.node(2).data).unwrap();
        }
        outrun_the_logs(&cluster).await;
        cluster.up(&[]).await;
        until("a snapshot", async || snapshots_installed(&cluster, 2).await > 0).await;
        assert_eq!([0, 1, 2].map(|node| copies(&cluster, node).len()), [0; 3], "{crash:?}, {has_new_disk}");
    }
    load.audit(&cluster).await;
}

/// n3 has come back with an old disk, on which each list has only its first entry.
async fn cluster_with_copies() -> Cluster {
    let cluster = cluster(&SHORT_LOGS).await;
    let append_to_all = async |entry| {
        for list in 0..LISTS {
            append(&cluster.client(list % 3, list).await, &format!("l{list}"), entry).await;
        }
    };
    append_to_all(1).await;
    outrun_the_logs(&cluster).await;
    // Once it has caught up again, it has all of that.
    cluster.kill(2).await;
    cluster.up(&[]).await;
    cluster.kill(2).await;
    let (store, old) = (cluster.node(2).data.join("store"), cluster.dir().join("old"));
    copy(&store, &old).await;
    cluster.up(&[]).await;
    append_to_all(2).await;
    // Meanwhile the others hear that it has got further, and so keep no marks of where it was.
    cluster.kill(2).await;
    cluster.up(&[]).await;
    outrun_the_logs(&cluster).await;
    cluster.crash(&[2], Crash::PowerCut).await;
    fs::remove_dir_all(&store).unwrap();
    fs::rename(old, store).unwrap();
    cluster.up(&[]).await;
    assert!(!copies(&cluster, 2).is_empty(), "an old disk has not been copied");
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_outlast_a_store_that_loses_its_identity_twice() {
    let cluster = cluster_with_copies().await;
    let (data, before) = (cluster.node(2).data, copies(&cluster, 2));
    for _ in 0..2 {
        cluster.kill(2).await;
        for file in ["store/identity", "store/identity.copy"] {
            fs::write(data.join(file), "noise").unwrap();
        }
        cluster.up(&[]).await;
        until("n3 to note that it has caught up", async || data.join("store.damaged/replaced").exists())
            .await;
    }
    assert!(before.iter().all(|copy| copy.join("data").exists()), "a copy has been deleted");
}

async fn lists(client: &Client) -> Vec<Vec<u64>> {
    let mut lists = Vec::new();
    for list in 0..LISTS {
        lists.push(entries(client, &format!("l{list}")).await);
    }
    lists
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_of_no_cell_is_refused() {
    let cluster = cluster(&["--nodes", "1"]).await;
    let backup = cluster.command(&["backup", "--cluster", "DIR", "--to", "DIR/found", "--salvage"]);
    backup.args(&["--without", "0,1"]).fails_saying(&["nothing to back up"]).await;
}

/// As "Data that is preserved" in docs/recovery.md says. It needs nothing but the copy, whatever has become of its cell.
#[tokio::test(flavor = "multi_thread")]
async fn the_objects_in_a_copy_are_salvaged_into_a_world_of_their_own() {
    let cluster = cluster_with_copies().await;
    assert_eq!(lists(&cluster.client(2, "reader").await).await, vec![[1, 2]; LISTS]);
    let (node, copies) = (cluster.node(2), copies(&cluster, 2));
    let chosen = copies.iter().min().unwrap();
    until("the copy to have a map", async || chosen.join("map.json").exists()).await;
    cluster.down().await;

    let scratch = cluster.dir().join("scratch");
    fs::create_dir(&scratch).unwrap();
    copy(&chosen.join("map.json"), &scratch).await;
    copy(chosen, &scratch.join("store")).await;
    let is_data = |word: &String| Path::new(word) == node.data;
    let command =
        node.command.iter().map(|word| if is_data(word) { scratch.as_os_str() } else { word.as_ref() });
    assert!(node.command.iter().any(is_data));
    let _alone = Program::new(command).args(&["--no-proof"]).start(&cluster.log("alone"));
    await_trouble(&cluster, 1).await;
    let recover = cluster.command(&["recover", "--cluster", "DIR", "--lost", "n1,n2", "--accept-data-loss"]);
    recover.fails_saying(&["--salvage"]).await;
    let cell = chosen.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap();
    let others =
        Vec::from_iter(["0", "1", "2", "3", "4", "5"].into_iter().filter(|&it| it != cell)).join(",");
    let salvage = back_up(&cluster, &["--salvage", "--without", &others]).await;

    let restored = restore(&salvage, "1").await;
    let found = lists(&restored.client(0, "reader").await).await;
    assert!(found.contains(&vec![1]) && found.iter().all(|it| it.is_empty() || *it == [1]), "{found:?}");
}

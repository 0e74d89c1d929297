//! A replica is copied before a snapshot that proves nothing. See snapshot-without-proof.md in journal/bugs.

use std::fs;
use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned_client::Client;
use unzoned_e2e::{Cluster, Crash, Program, Running, until};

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

/// n3 on another folder.
fn on_folder(cluster: &Cluster, scratch: &Path) -> Program {
    let node = cluster.node(2);
    let is_data = |word: &String| Path::new(word) == node.data;
    let command =
        node.command.iter().map(|word| if is_data(word) { scratch.as_os_str() } else { word.as_ref() });
    assert!(node.command.iter().any(is_data));
    Program::new(command)
}

fn reader(cluster: &Cluster, scratch: &Path) -> Program {
    on_folder(cluster, scratch).args(&["--no-proof"])
}

async fn start_alone(cluster: &Cluster, scratch: &Path) -> Running {
    let alone = reader(cluster, scratch).start(&cluster.log("alone"));
    await_trouble(cluster, 1).await;
    alone
}

fn recover(cluster: &Cluster, lost: &str) -> Program {
    cluster.command(&["recover", "--cluster", "DIR", "--lost", lost, "--accept-data-loss"])
}

/// As "Data that is preserved" in docs/operate/recovery.md says. It needs nothing but the copy, whatever has become of its cell.
#[tokio::test(flavor = "multi_thread")]
async fn the_objects_in_a_copy_are_salvaged_into_a_world_of_their_own() {
    let cluster = cluster_with_copies().await;
    assert_eq!(lists(&cluster.client(2, "reader").await).await, vec![[1, 2]; LISTS]);
    let copies = copies(&cluster, 2);
    let chosen = copies.iter().min().unwrap();
    until("the copy to have a map", async || chosen.join("map.json").exists()).await;
    cluster.down().await;

    let scratch = cluster.dir().join("scratch");
    fs::create_dir(&scratch).unwrap();
    copy(&chosen.join("map.json"), &scratch).await;
    copy(chosen, &scratch.join("store")).await;
    let _alone = start_alone(&cluster, &scratch).await;
    recover(&cluster, "n1,n2").fails_saying(&["--salvage"]).await;
    let cell = chosen.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap();
    let others =
        Vec::from_iter(["0", "1", "2", "3", "4", "5"].into_iter().filter(|&it| it != cell)).join(",");
    let salvage = back_up(&cluster, &["--salvage", "--without", &others]).await;

    let restored = restore(&salvage, "1").await;
    let found = lists(&restored.client(0, "reader").await).await;
    assert!(found.contains(&vec![1]) && found.iter().all(|it| it.is_empty() || *it == [1]), "{found:?}");
}

/// The second start finds a folder in which a node has run, and a store that the map's release cannot read any more.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_with_the_map_of_an_earlier_release_is_read_without_etcd() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(2, 1).await, "l", 7).await;
    cluster.down().await;
    let (data, scratch) = (cluster.node(2).data, cluster.dir().join("scratch"));
    fs::create_dir(&scratch).unwrap();
    copy(&data.join("store"), &scratch).await;
    let mut saved: Value = serde_json::from_slice(&fs::read(data.join("map.json")).unwrap()).unwrap();
    saved.as_object_mut().unwrap().remove("crc32");
    for versions in ["wire", "formats"] {
        for node in saved["map"]["nodes"].as_array_mut().unwrap() {
            node["profile"]["build"][versions] = json!([1, 1]);
        }
        fs::write(scratch.join("map.json"), saved.to_string()).unwrap();
        start_alone(&cluster, &scratch).await.kill().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_are_read_though_the_first_start_forgot_no_proof() {
    let cluster = cluster(&[]).await;
    append(&cluster.client(2, 1).await, "l", 7).await;
    // Once it has caught up again, it has that.
    cluster.kill(2).await;
    cluster.up(&[]).await;
    cluster.down().await;
    let (data, scratch) = (cluster.node(2).data, cluster.dir().join("scratch"));
    fs::create_dir(&scratch).unwrap();
    copy(&data.join("store"), &scratch.join("cell-all")).await;
    copy(&data.join("map.json"), &scratch).await;
    on_folder(&cluster, &scratch).fails_saying(&["--no-proof"]).await;

    let _alone = start_alone(&cluster, &scratch).await;
    recover(&cluster, "n1,n2").start(&cluster.log("recover")).wait().await.unwrap();
    let restored = restore(&back_up(&cluster, &["--salvage"]).await, "1").await;
    assert_eq!(entries(&restored.client(0, 1).await, "l").await, [7]);
}

/// Enough that one more is logged as a patch.
const LONG: usize = 12;

/// A stopped cluster, whose n3 has preserved all three cells. Only they have the last entry of each list, which is 7.
/// It is the first entry of every second list.
async fn copies_with_loans() -> (Cluster, Vec<PathBuf>) {
    let cluster = Cluster::new(crate::TESTBED);
    cluster.up(&["--cells-per-node", "1", "--", "--placement", "even"]).await;
    let clients = join_all((0..LISTS).map(|list| cluster.client(2, list))).await;
    let append_to =
        async |list: usize, by: usize, entry| append(&clients[by % LISTS], &format!("l{list}"), entry).await;
    for turn in 1..=LONG {
        join_all((0..LISTS).step_by(2).map(|list| append_to(list, list + turn, u64::MAX))).await;
    }
    cluster.kill(0).await;
    cluster.up(&[]).await;
    cluster.kill(0).await;
    lists(&clients[0]).await;
    join_all((0..LISTS).map(|list| append_to(list, list, 7))).await;
    tokio::join!(cluster.kill(2), cluster.kill(1));
    drop(clients);

    let survivor = cluster.start_by_hand(0);
    await_trouble(&cluster, 1).await;
    recover(&cluster, "n2,n3").succeeds().await;
    let returned = cluster.start_by_hand(2);
    until("three copies with maps", async || {
        copies(&cluster, 2).iter().filter(|it| it.join("map.json").exists()).count() == 3
    })
    .await;
    for mut node in [survivor, returned] {
        node.kill().await.unwrap();
    }
    cluster.down().await;
    let mut copies = copies(&cluster, 2);
    copies.sort();
    (cluster, copies)
}

async fn scratch_with(cluster: &Cluster, copies: &[PathBuf]) -> PathBuf {
    let scratch = tempfile::tempdir_in(cluster.dir()).unwrap().keep();
    for path in copies.iter().chain([&copies[0].join("map.json")]) {
        copy(path, &scratch).await;
    }
    scratch
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_are_read_together_have_every_acknowledged_write() {
    let (cluster, copies) = copies_with_loans().await;
    let scratch = scratch_with(&cluster, &copies).await;
    copy(&copies[0], &scratch.join("cell-0-again")).await;
    reader(&cluster, &scratch).fails_saying(&["is of cell 0 too"]).await;
    fs::remove_dir_all(scratch.join("cell-0-again")).unwrap();

    let _alone = start_alone(&cluster, &scratch).await;
    // It fails if the copy's map has a move of slots from after the recovery, which does not matter to a salvage.
    recover(&cluster, "n1,n2").start(&cluster.log("recover")).wait().await.unwrap();
    let restored = restore(&back_up(&cluster, &["--salvage"]).await, "1").await;
    let found = lists(&restored.client(0, "reader").await).await;
    let expected = [[&[u64::MAX; LONG][..], &[7]].concat(), vec![7]];
    assert!(found.chunks(2).all(|pair| pair == expected), "{found:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_keeps_what_a_borrower_wrote_whole_and_names_the_other_loans() {
    let (cluster, copies) = copies_with_loans().await;
    let (mut missing, mut said) = (Vec::from_iter(0..LISTS), String::new());
    for (one, others) in copies.chunks(1).zip(["1,2", "0,2", "0,1"]) {
        let scratch = scratch_with(&cluster, one).await;
        fs::rename(scratch.join(one[0].file_name().unwrap()), scratch.join("store")).unwrap();
        let mut alone = start_alone(&cluster, &scratch).await;
        recover(&cluster, "n1,n2").fails_saying(&["--salvage"]).await;
        let salvage = back_up(&cluster, &["--salvage", "--without", others]).await;
        alone.kill().await.unwrap();
        said += &fs::read_to_string(format!("{salvage}/backup.json")).unwrap();
        let restored = restore(&salvage, "1").await;
        let found = lists(&restored.client(0, "reader").await).await;
        missing.retain(|&list| found[list].last() != Some(&7));
        fs::remove_dir_all(salvage).unwrap();
    }
    let is_named =
        |list| ["from", "to"].iter().all(|way| said.contains(&format!("list/l{list} was on loan {way}")));
    assert!(missing.iter().all(|list| list % 2 == 0 && is_named(list)), "{missing:?} are missing: {said}");
}

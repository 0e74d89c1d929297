//! A world that the `shop` of 298533c1 wrote comes forward whole, by its folders and by its backup.
//!
//! The fixture has the folders of three nodes, which were killed, a `backup` from just before that, and the name of Ann's
//! `session`. The nodes' clocks were set to January 2024. `old_worlds.rs` says what had happened.

use std::fs;

use serde_json::json;
use unzoned_e2e::{Cluster, Program, until};

use super::old_worlds::{FLAGS, assert_accounts_are_whole, take_folders, unpack, unread};

/// A cluster that has yet to be started, with the fixture in its folder `old`.
async fn unpacked() -> Cluster {
    let packed = concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/store/tests/fixtures/format-7.tar.gz");
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    unpack(&cluster, packed).await;
    cluster
}

async fn assert_whole(cluster: &Cluster) {
    let session = json!(fs::read_to_string(cluster.dir().join("old/session")).unwrap());
    assert_accounts_are_whole(cluster, &session).await;
    let bodies =
        async |reader| Vec::from_iter(unread(cluster, reader).await.iter_mut().map(|it| it["body"].take()));
    assert_eq!(bodies("warehouse").await, [3, 4]);
    assert_eq!(bodies("audit").await, [0, 1, 2, 3, 4]);
}

#[tokio::test]
async fn folders_of_format_7_open_whole_though_the_first_starts_on_them_are_cut_short() {
    let cluster = unpacked().await;
    take_folders(&cluster, &cluster.dir().join("old")).await;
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

//! What a following backup stores of the objects that have gone.

use std::fs;

use serde_json::{Value, json};
use unzoned_client::Client;
use unzoned_e2e::{Cluster, Program, until};

use crate::backups::text_of;
use crate::observing::{metrics, sample};
use crate::{TESTBED, call};

async fn await_cuts(cluster: &Cluster, more: usize) {
    let count = || fs::read_to_string(cluster.log("follower")).unwrap().matches("stored the").count();
    let enough = count() + more;
    until("more cuts", async || count() >= enough).await;
}

#[tokio::test]
async fn a_new_node_brings_no_name_of_an_erased_account_into_a_following_backup() {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    cluster.up(&["--nodes", "1", "--replicas", "1", "--cells-per-node", "1"]).await;
    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    for account in (0..12).map(|it| format!("annabel{it}")) {
        call::<Value>(&cluster.client(0, &account).await, "note", json!({"text": "a secret"})).await;
        call::<()>(&op, "erase", json!({"account": account})).await;
        crate::shop::end_erasure(&op, &account).await;
    }
    op.log_out().await.unwrap();
    let follow = ["backup", "--cluster", "DIR", "--to", "DIR/cuts", "--follow", "--every-s", "1"];
    let _follower = cluster.command(&follow).start(&cluster.log("follower"));
    await_cuts(&cluster, 1).await;

    cluster.command(&["cluster", "add", "--dir", "DIR"]).succeeds().await;
    let moved = async || sample(&metrics(&cluster, 0).await, "slots_handed_over_total");
    until("half of the slots to move", async || moved().await >= Some(8000.0)).await;
    await_cuts(&cluster, 3).await;
    let files = fs::read_dir(cluster.dir().join("cuts")).unwrap().map(|it| it.unwrap().path());
    let naming = Vec::from_iter(files.filter(|file| text_of(file).contains("annabel")));
    assert!(naming.is_empty(), "{naming:?}");
}

/// Its base has a session, which a later cut lists by name as gone.
#[tokio::test]
async fn a_chain_of_release_0_4_is_read_without_the_objects_that_it_lists_as_gone() {
    let dir = tempfile::tempdir().unwrap();
    let (packed, from) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/named-gone-keys.tar.gz"), dir.path().display());
    Program::new(["tar", "-xzf", packed, "-C", &from.to_string()]).succeeds().await;
    let read = async |words: &[&str]| {
        Program::new([TESTBED]).args(words).args(&["--raw", "--from", &from.to_string()]).succeeds().await
    };
    let differing: Value =
        serde_json::from_str(&read(&["diff", "--kind", "$s", "--since", "2027-01-10T15:24:50Z"]).await)
            .unwrap();
    assert!(differing["before"].is_object() && differing["after"].is_null(), "{differing}");
    let history = read(&["history", differing["key"].as_str().unwrap()]).await;
    assert!(history.lines().count() == 2 && history.trim_end().ends_with("null}"), "{history}");
}

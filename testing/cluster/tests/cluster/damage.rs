//! Whichever files of a node's folder are damaged, it starts and catches up.

use std::fs;
use std::path::Path;

use unzoned_e2e::{Program, until};

use crate::cluster;
use crate::control_plane::survives_a_wiped_etcd;
use crate::load::Load;

/// Overwrites a file, or all the files in a folder.
fn spoil(path: &Path) {
    match fs::read_dir(path) {
        Ok(entries) => entries.for_each(|entry| spoil(&entry.unwrap().path())),
        Err(_) => fs::write(path, "noise").unwrap(),
    }
}

#[tokio::test]
async fn a_node_catches_up_whichever_of_its_files_are_damaged() {
    let cluster = cluster(&[]).await;
    let load = Load::start(&cluster).await;
    let victims: [&[&str]; 3] =
        [&["map.json", "node.lock", "breadcrumbs"], &["store/identity", "store/identity.copy"], &["."]];
    for (node, files) in victims.into_iter().enumerate() {
        cluster.kill(node).await;
        files.iter().for_each(|file| spoil(&cluster.node(node).data.join(file)));
        cluster.up(&[]).await;
    }
    assert!(!cluster.node(0).data.join("store.damaged").exists(), "good data was set aside");
    until("n2 to note that it has caught up", async || {
        cluster.node(1).data.join("store.damaged/replaced").exists()
    })
    .await;
    load.audit(&cluster).await;
}

#[tokio::test]
async fn a_node_with_a_damaged_map_founds_nothing_in_a_wiped_etcd() {
    survives_a_wiped_etcd(async |cluster| {
        spoil(&cluster.node(0).data.join("map.json"));
        let etcd = Program::new(cluster.etcd().command).start(&cluster.log("etcd"));
        let health = cluster.etcd().url + "/health";
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        until("etcd", async || http.get(&health).send().await.is_ok_and(|it| it.status().is_success())).await;
        let first = cluster.start_by_hand(0);
        let is_waiting =
            async || fs::read_to_string(cluster.log("n1")).unwrap().contains("have lost the map");
        until("the node to wait for the others", is_waiting).await;
        (etcd, first)
    })
    .await;
}

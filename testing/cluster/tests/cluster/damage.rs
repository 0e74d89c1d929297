//! Whichever files of a node's folder are damaged, it starts and catches up.

use std::fs;
use std::path::Path;

use unzoned_e2e::{Cluster, Program, until};

use crate::control_plane::survives_a_wiped_etcd;
use crate::load::Load;
use crate::{TESTBED, append, cluster, entries};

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

/// See `journal/bugs/lone-node-drops-its-last-write.md`.
#[tokio::test]
async fn a_lone_node_that_has_rebooted_waits_for_an_operator_if_its_last_answered_write_is_damaged() {
    let world = Cluster::new(TESTBED);
    let start = async |log| {
        let dev = world.command(&["dev", "--dir", "DIR", "--", "--no-proof"]).start(&world.log(log));
        let words = ["players connect to ", "`accept-loss "];
        let text = || fs::read_to_string(world.log(log)).unwrap_or_default();
        until("the node to serve or to wait", async || words.iter().any(|it| text().contains(it))).await;
        (dev, text())
    };
    let (mut dev, _) = start("first").await;
    let (client, last) = (world.client(0, 1).await, 0x1122_3344_5566_7788_u64);
    append(&client, "kept", 1).await;
    append(&client, "lost", last).await;
    dev.kill().await.unwrap();

    // From inside that task's write on, the log reads as zeros.
    let data = world.node(0).data;
    let path = data.join("store/data/log/0000000000000001.raftlog");
    let mut log = fs::read(&path).unwrap();
    let at = log.windows(8).position(|it| it == last.to_be_bytes()).unwrap();
    log[at..].fill(0);
    fs::write(path, log).unwrap();

    let (_dev, said) = start("damaged").await;
    let (_, code) = said.rsplit_once("`accept-loss ").expect("it serves without an answered task");
    let code = code.split(' ').next().unwrap();
    world.command(&["accept-loss", code, "--data", data.to_str().unwrap()]).succeeds().await;
    let client = world.client(0, 1).await;
    assert_eq!((entries(&client, "kept").await, entries(&client, "lost").await), (vec![1], vec![]));
}

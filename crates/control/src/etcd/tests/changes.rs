//! The map as a whole one and its changes.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::server::{MAP, Server};
use super::{CELL, Node, profile, store_a_world, until};
use crate::etcd::Etcd;
use crate::etcd::client::Op;
use crate::{ClusterMap, FORMATS};

fn reader(server: &Server) -> Etcd {
    Etcd::new(server.new_client(), "/c")
}

async fn read(etcd: &Etcd) -> ClusterMap {
    ClusterMap::clone(etcd.read_map().await.unwrap().unwrap().map().unwrap())
}

async fn register(etcd: &Etcd, number: u16) {
    let stored = etcd.read_map().await.unwrap().unwrap();
    let mut map = ClusterMap::clone(stored.map().unwrap());
    map.register(profile(number));
    assert!(etcd.put_map(Some(&stored), None, &map, map.births).await.unwrap());
}

async fn bytes_sent(server: &Server) -> f64 {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let metrics = http.get(format!("{}/metrics", server.url())).send().await.unwrap().text().await.unwrap();
    let count = metrics.lines().find_map(|it| it.strip_prefix("etcd_network_client_grpc_sent_bytes_total "));
    count.unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_change_to_a_map_of_a_thousand_nodes_costs_its_reader_less_than_a_kilobyte() {
    let server = Server::start(1).await;
    store_a_world(&server, 1000).await;
    let (writer, follower) = (reader(&server), reader(&server));
    register(&writer, 1001).await;
    read(&follower).await;
    register(&writer, 1002).await;
    let before = bytes_sent(&server).await;
    assert_eq!(read(&follower).await.nodes.len(), 1002);
    let sent = bytes_sent(&server).await - before;
    assert!(sent < 1024.0, "{sent} bytes");
}

#[tokio::test]
async fn readers_of_any_pace_get_the_latest_map_and_old_changes_are_deleted() {
    let server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let (writer, followers) = (reader(&server), [1, 3, 7, 40].map(|pace| (pace, reader(&server))));
    for number in 4..=80 {
        register(&writer, number).await;
        for (_, follower) in followers.iter().filter(|(pace, _)| number % pace == 0) {
            assert_eq!(read(follower).await, server.map().await);
        }
    }
    let [key, range_end] = ["/c/map/", "/c/map0"].map(|key| BASE64_STANDARD.encode(key));
    let keys = server.call(0, "kv/range", json!({"key": key, "range_end": range_end})).await.unwrap();
    assert_eq!(server.map().await.nodes.len(), 80);
    assert!(keys["kvs"].as_array().unwrap().len() < 60);
}

/// Returns a reader that has seen n5 join, in a history that etcd has since replaced by one in which n6 joined. Both
/// have the same keys at the same revisions.
async fn fork(server: &mut Server) -> Etcd {
    store_a_world(server, 3).await;
    register(&reader(server), 4).await;
    let copy = server.stop_and_copy();
    let stale = reader(server);
    server.start_from(&copy).await;
    register(&stale, 5).await;
    let last_read = stale.read_map().await.unwrap().into();
    server.start_from(&copy).await;
    register(&reader(server), 6).await;
    Etcd { last_read, ..reader(server) }
}

#[tokio::test]
async fn a_reader_of_another_history_gets_etcds_map_and_neither_its_own_nor_a_mixture() {
    for later_changes in [0, 1] {
        let mut server = Server::start(1).await;
        let stale = fork(&mut server).await;
        for number in 0..later_changes {
            register(&reader(&server), 7 + number).await;
        }
        assert_eq!(read(&stale).await, server.map().await);
    }
}

#[tokio::test]
async fn a_change_to_the_map_of_another_history_is_not_written() {
    let mut server = Server::start(1).await;
    let stale = fork(&mut server).await;
    let stored = stale.last_read.lock().await.clone().unwrap();
    let map = stored.map().unwrap();
    assert!(!stale.put_map(Some(&stored), None, map, map.births).await.unwrap());
}

#[tokio::test]
async fn a_map_with_a_change_missing_is_refused_and_its_deletion_is_the_cure() {
    let server = Server::start(1).await;
    store_a_world(&server, 20).await;
    for number in 21..=23 {
        register(&reader(&server), number).await;
    }
    let delete =
        async |key: &str| server.client.write_if(&[], &[Op::Delete(key.into()..format!("{key}\0"))]).await;
    delete("/c/map/00000002").await.unwrap();
    assert!(reader(&server).read_map().await.err().unwrap().0.contains("Delete /c/map,"));
    delete(MAP).await.unwrap();
    assert!(reader(&server).read_map().await.unwrap().is_none());
}

/// The fixture is the `map.json` of one of three nodes of 4caf4877, which kept the same map in etcd.
#[tokio::test]
async fn a_map_of_format_6_stays_whole_until_every_node_is_upgraded_and_then_comes_forward() {
    let saved = include_str!("format-6-map.json");
    let old = serde_json::from_str::<Value>(saved).unwrap()["map"].take();
    let server = Server::start(1).await;
    server.client.put_if(&[], MAP, &old, None).await.unwrap();
    let whole = async || server.client.get::<ClusterMap>(MAP).await.unwrap().0.unwrap().value;
    let has_changes = async || server.client.last_changed("/c/map/00000001").await.unwrap().0.0 > 0;
    let old = whole().await;

    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("map.json"), saved).unwrap();
    let first = Node::join_with(dir, server.url(), 1, None).await;
    let _second = Node::join(server.url(), 2).await;
    assert!(!first.dir.path().join("map.damaged").exists());
    assert!(whole().await.terms.format == 6 && !has_changes().await, "an old build would miss changes");

    let _third = Node::join(server.url(), 3).await;
    until("the new format", async || first.control.map().writable_format() == FORMATS.newest).await;
    assert!(whole().await.terms.format == FORMATS.newest && has_changes().await);
    let new = first.control.map();
    assert!(new.descends_from(&old) && new.homes == old.homes);
    assert_eq!(new.cells[&CELL].seats, old.cells[&CELL].seats);
}

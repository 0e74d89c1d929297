//! Restores that neither etcd's term nor the length of its log gives away.

use std::time::Duration;

use serde_json::Value;

use super::server::{MAP, Server};
use super::{CELL, Node, store_a_world, until};
use crate::etcd::client::Lease;
use crate::etcd::{Etcd, restores, stopwatch};

/// The test is the planner, so no node can be.
async fn become_the_planner(server: &Server) -> (Etcd, Lease) {
    let lease = server.client.grant(Duration::from_secs(600)).await.unwrap();
    server.client.put_if(&[], "/c/planner", &"the test", Some(lease)).await.unwrap();
    (Etcd::new(server.new_client(), "/c"), lease)
}

async fn restore_in_silence(server: &mut Server) {
    server.restore_from_a_snapshot().await;
    for _ in 0..200 {
        server.client.grant(Duration::from_secs(600)).await.unwrap();
    }
    let etcd = Etcd::new(server.new_client(), "/c");
    let stored = etcd.read_map().await.unwrap().unwrap();
    assert!(stored.map().unwrap().is_believed_in(stored.term), "the term gives this restore away");
    assert!(!restores::may_be_undoubted(&etcd, &stored).await.unwrap(), "the log gives this restore away");
}

#[tokio::test]
async fn a_new_planner_does_not_doubt_the_map_of_the_last() {
    let server = Server::start(3).await;
    store_a_world(&server, 3).await;
    for number in [1, 2] {
        let node = Node::join(server.url(), number).await;
        node.await_a_plan().await;
        assert!(!node.wish().doubted);
    }
}

#[tokio::test]
async fn a_grant_that_reaches_an_etcd_which_was_restored_in_silence_reaches_no_node() {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    become_the_planner(&server).await;
    let Node { control, dir } = Node::join(server.url(), 1).await;
    drop(control);
    restore_in_silence(&mut server).await;
    let mut late = server.map().await;
    late.version += 1;
    late.cells.values_mut().for_each(|wish| (wish.granted, wish.doubted) = (Some(u64::MAX), true));
    server.client.put_if(&[], MAP, &late, None).await.unwrap();
    assert_eq!(Node::join_with(dir, server.url(), 1, None).await.wish().granted, None);
}

#[tokio::test]
async fn a_node_takes_a_doubt_that_has_no_stopwatch_yet() {
    let server = Server::start(1).await;
    let doubt = store_a_world(&server, 3).await.doubted_in(server.term().await, 0);
    become_the_planner(&server).await;
    server.client.put_if(&[], MAP, &doubt, None).await.unwrap();
    assert_eq!(Node::join(server.url(), 1).await.wish(), doubt.cells[&CELL]);
}

/// The reports in the snapshot could end that one.
#[tokio::test]
async fn a_planner_that_finds_a_doubt_begins_another() {
    let server = Server::start(1).await;
    let doubt = store_a_world(&server, 3).await.doubted_in(server.term().await, 0);
    server.client.put_if(&[], MAP, &doubt, None).await.unwrap();
    let _node = Node::join(server.url(), 1).await;
    until("a stopwatch", async || server.map().await.ancestry.stopwatch.is_some()).await;
    assert!(server.map().await.cells[&CELL].roll.edition > doubt.cells[&CELL].roll.edition + 1000);
}

#[tokio::test]
async fn a_later_stopwatch_does_not_vouch_for_a_map_that_was_read_before_it() {
    let mut server = Server::start(1).await;
    let old = store_a_world(&server, 3).await;
    let (etcd, lease) = become_the_planner(&server).await;
    restore_in_silence(&mut server).await;
    stopwatch::restart(&etcd, lease).await.unwrap();
    assert!(stopwatch::is_running(&etcd, &server.map().await).await.unwrap());
    assert!(!stopwatch::is_running(&etcd, &old).await.unwrap());
}

#[tokio::test]
async fn a_planner_that_sleeps_through_a_restore_between_its_leases_starts_no_stopwatch() {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let (etcd, lease) = become_the_planner(&server).await;
    let mut planner = std::pin::pin!(stopwatch::restart(&etcd, lease));
    let has_doubted = async {
        until("the doubt", async || server.map().await.cells[&CELL].doubted).await;
        // By then no call of the planner's is under way, which the restore would fail.
        tokio::time::sleep(stopwatch::GAP / 4).await;
    };
    tokio::select! {
        biased;
        () = has_doubted => {}
        ended = &mut planner => panic!("it has not waited for the gap: {ended:?}"),
    }
    restore_in_silence(&mut server).await;
    tokio::time::sleep(stopwatch::GAP).await;
    drop(planner.await);
    assert_eq!(server.map().await.ancestry.stopwatch, None);
}

#[tokio::test]
async fn only_the_last_stopwatch_keeps_its_leases_and_it_stops_if_either_is_revoked() {
    let server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let (etcd, lease) = become_the_planner(&server).await;
    for revoked in 0..2 {
        stopwatch::restart(&etcd, lease).await.unwrap();
        let keys = server.client.list::<Value>("/c/lease/").await.unwrap().0;
        assert_eq!(keys.len(), 2);
        server.client.revoke(keys[revoked].lease).await.unwrap();
        assert!(!stopwatch::is_running(&etcd, &server.map().await).await.unwrap());
    }
}

//! etcd goes back, or only seems to. No node that reaches it has seen a later map.

use super::server::{MAP, Server};
use super::{CELL, Node, STRUCK, delete, proxy, store_a_world, until};
use crate::ClusterMap;
use crate::etcd::client::Client;

/// Doubts make the edition jump by more than this, and nothing else does.
const JUMP: u64 = 1000;

/// As a planner would once each cell had confirmed its roll, and the third node had been struck off again.
async fn end_the_doubt(server: &Server) {
    let mut map = server.map().await;
    let wish = map.cells.get_mut(&CELL).unwrap();
    (wish.doubted, wish.away) = (false, [STRUCK].into());
    wish.roll.nodes.remove(&STRUCK);
    server.client.put_if(&[], MAP, &map, None).await.unwrap();
}

/// The second start from the copy reaches the same term as the first did.
async fn start_from_a_copy_twice(members: usize) {
    let mut server = Server::start(members).await;
    store_a_world(&server, 3).await;
    let copy = server.stop_and_copy();
    for _ in 0..2 {
        server.start_from(&copy).await;
        let wish = Node::join(server.url(), 1).await.wish();
        assert!(wish.doubted && wish.roll.nodes.contains(&STRUCK), "an old map is believed: {wish:?}");
        end_the_doubt(&server).await;
    }
}

#[tokio::test]
async fn no_node_believes_the_map_of_an_etcd_that_is_started_from_a_copy() {
    start_from_a_copy_twice(1).await;
}

#[tokio::test]
async fn no_node_believes_the_map_of_three_members_that_are_started_from_copies() {
    start_from_a_copy_twice(3).await;
}

#[tokio::test]
async fn a_map_is_believed_for_as_long_as_its_term_lasts() {
    let server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let node = Node::join(server.url(), 1).await;
    node.await_a_plan().await;
    assert!(!node.wish().doubted && !node.wish().roll.nodes.contains(&STRUCK));
}

/// A planner's write was on its way while etcd was restored.
#[tokio::test]
async fn a_grant_that_reaches_etcd_in_a_later_term_reaches_no_node() {
    const NONCE: u64 = u64::MAX;
    let mut server = Server::start(1).await;
    let mut late = store_a_world(&server, 3).await;
    let copy = server.stop_and_copy();
    server.start_from(&copy).await;
    late.cells.get_mut(&CELL).unwrap().granted = Some(NONCE);
    server.client.put_if(&[], MAP, &late, None).await.unwrap();
    assert_ne!(Node::join(server.url(), 1).await.wish().granted, Some(NONCE));
}

#[tokio::test]
async fn a_node_starts_on_its_own_map_while_no_planner_can_renew_etcds() {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let Node { control, dir } = Node::join(server.url(), 1).await;
    drop(control);
    let copy = server.stop_and_copy();
    server.start_from(&copy).await;
    server.client.put_if(&[], "/c/planner", &"a dead node", None).await.unwrap();
    let mut unbelieved = server.map().await;
    unbelieved.version += JUMP;
    server.client.put_if(&[], MAP, &unbelieved, None).await.unwrap();
    assert!(Node::join_with(dir, server.url(), 1, None).await.control.map().version < unbelieved.version);
}

#[tokio::test]
async fn an_election_under_running_nodes_is_noticed_and_only_the_planner_writes() {
    const NODES: u16 = 20;
    let server = Server::start(3).await;
    store_a_world(&server, NODES).await;
    let mut nodes = Vec::new();
    for number in (1..=NODES).filter(|&number| number != STRUCK.0) {
        nodes.push(Node::join(server.url(), number).await);
    }
    nodes[0].await_a_plan().await;
    let entries = async || server.client.status().await.unwrap().unwrap().raft_index;
    let contacts = || Vec::from_iter(nodes.iter().map(|node| node.control.contact()));
    let planner = async || server.client.get::<String>("/c/planner").await.unwrap().0.map(|it| it.lease);
    let (logged, rejoined) = loop {
        let (planner_before, before, contacts_before) = (planner().await, entries().await, contacts());

        server.elect().await;
        let term = server.term().await;
        let has_renewed = |map: &ClusterMap| map.is_believed_in(term) && map.cells[&CELL].doubted;
        until("every node to have the doubt", async || nodes.iter().all(|it| has_renewed(&it.control.map())))
            .await;
        // If each node tried to write, each would take an entry of etcd's log, refused or not. The last plans for their joining
        // may take a few. A node whose write the election broke takes a new lease.
        let rejoined =
            contacts().iter().zip(contacts_before).filter(|(now, before)| *now != before).count() as i64;
        let logged = entries().await - before;
        // If that was the planner, every node has stood for its place, so this election shows nothing.
        if planner().await == planner_before {
            break (logged, rejoined);
        }
        until("a new planner", async || planner().await.is_some()).await;
    };
    assert!(
        logged < i64::from(NODES / 2) + 6 * rejoined,
        "{logged} entries, though only {rejoined} nodes took new leases"
    );
}

/// etcd fails the reads that are under way when its leader changes.
#[tokio::test]
async fn a_read_that_an_election_has_failed_is_sent_again() {
    let server = Server::start(1).await;
    let url = proxy::refusing("kv/range", server.url(), 503, "etcdserver: leader changed", 1).await;
    Client::new(&[url], None).unwrap().last_changed(MAP).await.unwrap();
}

/// The snapshot is taken after this etcd has seen some use. Its map names the very term that the restored etcd reaches.
async fn restore_to_the_same_term(server: &mut Server) -> u64 {
    for _ in 0..50 {
        server.client.put_if(&[], "other", &0, None).await.unwrap();
    }
    server.restore_from_a_snapshot().await;
    let map = server.map().await;
    assert!(map.is_believed_in(server.term().await), "the term gives this restore away");
    assert!(does_the_log_show_a_restore(server).await);
    map.cells[&CELL].roll.edition
}

/// The stopwatch has the map doubted in any case, so a doubt does not show that this sign still works.
async fn does_the_log_show_a_restore(server: &Server) -> bool {
    let etcd = crate::etcd::Etcd::new(server.new_client(), "/c");
    crate::etcd::restores::may_be_undoubted(&etcd, &etcd.read_map().await.unwrap().unwrap()).await.unwrap()
}

/// And for the stopwatch, without which the next planner would doubt the map in any case.
async fn await_a_doubt(node: &Node, edition: u64) {
    until("the restore to be noticed", async || node.wish().roll.edition > edition + JUMP).await;
    until("a stopwatch", async || node.control.map().ancestry.stopwatch.is_some()).await;
}

#[tokio::test]
async fn each_restore_from_a_snapshot_is_noticed_once_though_it_keeps_the_term() {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    for _ in 0..2 {
        let edition = restore_to_the_same_term(&mut server).await;
        await_a_doubt(&Node::join(server.url(), 1).await, edition).await;
        let (edition, node) =
            (server.map().await.cells[&CELL].roll.edition, Node::join(server.url(), 1).await);
        node.await_a_plan().await;
        assert!(node.wish().roll.edition < edition + JUMP, "one restore is noticed twice");
    }
}

/// The second snapshot is from just after the first restore was noticed. Before any node returns, others take leases.
/// Returns whether the log's length showed that restore.
async fn restore_twice(leases: usize) -> bool {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let edition = restore_to_the_same_term(&mut server).await;
    await_a_doubt(&Node::join(server.url(), 1).await, edition).await;
    end_the_doubt(&server).await;
    server.restore_from_a_snapshot().await;
    assert!(server.map().await.is_believed_in(server.term().await), "the term gives this restore away");
    for _ in 0..leases {
        server.client.grant(std::time::Duration::from_secs(600)).await.unwrap();
    }
    let does_the_log_show_it = does_the_log_show_a_restore(&server).await;
    assert!(Node::join(server.url(), 1).await.wish().doubted, "an old map is believed");
    does_the_log_show_it
}

#[tokio::test]
async fn a_restore_to_just_after_the_last_one_was_noticed_is_noticed_too() {
    assert!(restore_twice(1).await);
}

#[tokio::test]
async fn a_restore_is_noticed_though_leases_have_made_etcds_log_as_long_as_it_was() {
    assert!(!restore_twice(200).await);
}

async fn restore_behind_a_proxy(status: u16, refusals: usize) -> (Server, Node) {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    restore_to_the_same_term(&mut server).await;
    let node =
        Node::join(&proxy::refusing("maintenance/status", server.url(), status, "no", refusals).await, 1)
            .await;
    node.await_a_plan().await;
    assert!(node.wish().doubted, "a plan is made on a restored map");
    (server, node)
}

#[tokio::test]
async fn a_status_call_that_fails_does_not_count_as_no_restore() {
    let (server, _node) = restore_behind_a_proxy(503, 3).await;
    assert!(!does_the_log_show_a_restore(&server).await, "the planner has not noted the restore");
}

#[tokio::test]
async fn a_planner_that_may_not_ask_for_the_status_assumes_one_restore_and_goes_on() {
    let (_server, node) = restore_behind_a_proxy(403, usize::MAX).await;
    until("plans to be written", async || {
        node.await_a_plan().await;
        node.wish().holders.contains(&node.control.id())
    })
    .await;
}

/// The planner was paused before this write, and the snapshot has its key. So no other planner doubts the map.
#[tokio::test]
async fn a_grant_that_reaches_an_etcd_which_was_restored_to_the_same_term_reaches_no_node() {
    const NONCE: u64 = u64::MAX;
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    server.client.put_if(&[], "/c/planner", &"a paused node", None).await.unwrap();
    let Node { control, dir } = Node::join(server.url(), 1).await;
    drop(control);
    let edition = restore_to_the_same_term(&mut server).await;
    let mut late = server.map().await;
    late.version += 1;
    late.cells.get_mut(&CELL).unwrap().granted = Some(NONCE);
    server.client.put_if(&[], MAP, &late, None).await.unwrap();
    let node = Node::join_with(dir, server.url(), 1, None).await;
    assert_ne!(node.wish().granted, Some(NONCE), "a node has taken a plan that was made before the restore");

    delete(&server, "/c/planner").await;
    await_a_doubt(&node, edition).await;
    assert_ne!(node.wish().granted, Some(NONCE));
}

/// Nodes wait for that. Without the note of the last restore, etcd looks as it would to a planner that had slept through one.
#[tokio::test]
async fn a_planner_with_nothing_to_write_notices_a_restore() {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    restore_to_the_same_term(&mut server).await;
    let node = Node::join(server.url(), 1).await;
    node.await_a_plan().await;
    let edition = server.map().await.cells[&CELL].roll.edition;
    delete(&server, "/c/restored").await;
    await_a_doubt(&node, edition).await;
}

#[tokio::test]
async fn an_old_world_gains_a_secret_and_keeps_it_though_etcd_goes_back_to_before_that() {
    let mut server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let copy = server.stop_and_copy();
    server.start_from(&copy).await;
    let node = Node::join(server.url(), 1).await;
    let secret = node.control.map().secret.expect("a node starts with a secret");
    server.start_from(&copy).await;
    until("a secret", async || server.map().await.secret.is_some()).await;
    assert_eq!(server.map().await.secret, Some(secret));
}

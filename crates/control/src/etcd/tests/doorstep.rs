//! Which nodes are let in while the others change builds.

use std::time::Duration;

use serde_json::json;

use super::server::{MAP, Server};
use super::{Node, delete, profile, settings, store_a_world, until};
use crate::etcd::presence::Presence;
use crate::etcd::registry::Registry;
use crate::etcd::{Etcd, Setback, doorstep};
use crate::memory::Memory;
use crate::{Control, Profile, Span};

#[tokio::test]
async fn a_node_is_not_refused_for_one_that_was_upgraded_after_it_read_the_map() {
    let (server, dir) = (Server::start(1).await, tempfile::tempdir().unwrap());
    let (mut as_read, mut old) = (store_a_world(&server, 3).await, profile(1));
    old.build.wire = Span { oldest: 1, newest: 1 };
    as_read.register(old);
    let (etcd, settings) = (Etcd::new(server.new_client(), "/c"), settings(&dir, server.url(), 3));
    // After its first report, a node's key no longer says what it brings.
    server.client.put_if(&[], &format!("{}n1", etcd.live_prefix), &json!({}), None).await.unwrap();

    let registry = Registry::new(&etcd, &settings, None).unwrap();
    assert!(registry.map_to_join(Some(&as_read)).await.is_ok(), "it is refused for a build that has stopped");
}

#[tokio::test]
async fn a_dead_node_keeps_nobody_out_though_elections_in_etcd_prolong_its_lease() {
    let (server, dir) = (Server::start(3).await, tempfile::tempdir().unwrap());
    let (mut map, mut old) = (store_a_world(&server, 3).await, profile(1));
    old.build.wire = Span { oldest: 1, newest: 1 };
    map.register(old.clone());
    let (etcd, settings) = (Etcd::new(server.new_client(), "/c"), settings(&dir, server.url(), 3));
    assert!(Presence::claim(&etcd, &old).await.is_ok());

    let moved = Profile { peer: "elsewhere:1".into(), ..profile(1) };
    let elect_twice = async {
        for _ in 0..2 {
            tokio::time::sleep(Duration::from_secs(3)).await;
            server.elect().await;
        }
    };
    let check = doorstep::check(&etcd, &settings, &map, || async { Ok(map.clone()) });
    let (checked, claimed, ()) = tokio::join!(check, Presence::claim(&etcd, &moved), elect_twice);
    let is_refused = |outcome| matches!(outcome, Err(Setback::Refused(_)));
    assert_eq!([checked, claimed.map(drop)].map(is_refused), [false; 2]);
}

/// No planner renews the map, so the node registers, and then starts on the one that it had.
#[tokio::test]
async fn a_node_that_has_registered_as_dropping_fields_awaits_etcd_before_another_build_and_only_once() {
    let server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let Node { control, dir } = Node::join(server.url(), 1).await;
    drop(control);
    let running = |id: &str, drops_fields| {
        let mut settings = settings(&dir, server.url(), 1);
        (settings.profile.build.id, settings.profile.build.drops_fields) = (id.into(), drops_fields);
        settings
    };
    let etcd = Etcd::new(server.new_client(), "/c");
    let awaits_etcd = |id| {
        let settings = running(id, false);
        Registry::new(&etcd, &settings, Memory::load(&settings).unwrap()).unwrap().awaits_etcd().is_some()
    };
    assert_eq!(["older", "newer"].map(awaits_etcd), [false, false]);

    server.client.put_if(&[], "/c/planner", &"a dead node", None).await.unwrap();
    server.client.put_if(&[], MAP, &server.map().await.put_back(None), None).await.unwrap();
    let control = Control::join(running("older", true)).await.unwrap();
    until("it to register", async || server.map().await.nodes[0].profile.build.drops_fields).await;
    assert!(!control.map().nodes[0].profile.build.drops_fields);
    drop(control);
    assert_eq!(["older", "newer"].map(awaits_etcd), [false, true]);

    delete(&server, "/c/planner").await;
    drop(Control::join(running("newer", false)).await.unwrap());
    assert_eq!(["older", "newer"].map(awaits_etcd), [false, false]);
}

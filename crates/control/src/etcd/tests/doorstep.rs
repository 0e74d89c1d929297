//! Which nodes are let in while the others change builds.

use serde_json::json;

use super::server::Server;
use super::{profile, settings, store_a_world};
use crate::Span;
use crate::etcd::Etcd;
use crate::etcd::registry::Registry;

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

//! Milestones that an earlier build left in etcd.

use serde_json::json;

use super::server::Server;
use super::{profile, store_a_world};
use crate::ClusterMap;
use crate::etcd::Etcd;
use crate::etcd::milestones::Milestones;

#[tokio::test]
async fn an_earlier_milestone_goes_with_the_map_that_was_found_beside_it_though_another_node_replaces_that() {
    let server = Server::start(1).await;
    store_a_world(&server, 3).await;
    let etcd = Etcd::new(server.new_client(), "/c");
    let change_the_map = async |number| {
        let stored = etcd.read_map().await.unwrap().unwrap();
        let mut map = ClusterMap::clone(stored.map().unwrap());
        map.register(profile(number));
        assert!(etcd.put_map(Some(&stored), None, &map, map.births).await.unwrap());
        etcd.read_map().await.unwrap().unwrap().map().unwrap().writes().last().unwrap()
    };
    let write = async |name: &str| {
        let milestone = json!({"lineage": 1, "run": 2, "write": 3, "at_ms": 4});
        server.client.put_if(&[], &format!("/c/disk/{name}"), &milestone, None).await.unwrap();
    };
    let beside = async |name| Milestones::default().read(&etcd, name).await.unwrap().0.unwrap().beside_map;

    write("n1").await;
    write("n2").await;
    let found = change_the_map(4).await;
    assert_eq!(beside("n1").await, Some(found));
    let later = change_the_map(5).await;
    assert_eq!(beside("n2").await, Some(found));

    // The new build was refused, and the earlier one has gone on.
    write("n2").await;
    assert_eq!(beside("n2").await, Some(later));
}

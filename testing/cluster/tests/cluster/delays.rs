//! The simulated delays of `cluster up`. Only lower bounds are checked, since a busy machine can add anything.

use serde_json::Value;
use unzoned_e2e::{Cluster, until};
use unzoned_node::NodeStatus;

use crate::{TESTBED, append, cluster};

const DELAYS: &str = "6.5 ms and up to 1 more on each round trip, 2.5 ms on each sync";

async fn statuses(cluster: &Cluster) -> Vec<NodeStatus> {
    let parse = |status: Value| serde_json::from_value(status).unwrap();
    cluster.node_statuses().await.into_iter().map(parse).collect()
}

#[tokio::test]
async fn delays_are_felt_and_shown_and_last_until_they_are_turned_off() {
    let cluster =
        cluster(&["--round-trip-ms", "6.5", "--round-trip-jitter-ms", "1", "--sync-ms", "2.5"]).await;
    cluster.command(&["cluster", "add", "--dir", "DIR"]).succeeds().await;
    cluster.down().await;
    cluster.up(&["--", "--gather-us", "500"]).await;
    append(&cluster.client(0, 1).await, "list", 1).await;

    let has_measured =
        |node: &NodeStatus| node.conditions.round_trips.count() >= 3 && node.conditions.syncs.count() > 0;
    until("every node to measure both", async || statuses(&cluster).await.iter().all(has_measured)).await;
    let has_timed = |node: &NodeStatus, queue: &str| node.conditions.waits[queue].count() > 0;
    let has_timed_all = |node: &NodeStatus| ["outbox", "reader"].iter().all(|queue| has_timed(node, queue));
    until("every node to time its queues", async || statuses(&cluster).await.iter().all(has_timed_all)).await;
    assert!(statuses(&cluster).await.iter().any(|node| has_timed(node, "inbox")));
    for NodeStatus { name, conditions, simulated, .. } in statuses(&cluster).await {
        assert_eq!(simulated.as_deref(), Some(DELAYS), "{name}");
        for (times, least_us) in [(conditions.round_trips, 6_500), (conditions.syncs, 2_500)] {
            assert!(times.sum_us >= least_us * times.count(), "{name}: {times:?}");
        }
        cluster.until_logged(&name, DELAYS).await;
    }
    let shown = cluster.command(&["status", "--cluster", "DIR"]).succeeds().await;
    assert!(shown.contains(&format!("SIMULATED DELAYS at n1 n2 n3 n4: {DELAYS}")), "{shown}");

    let off = ["--round-trip-ms", "0", "--round-trip-jitter-ms", "0", "--sync-ms", "0"];
    assert!(cluster.up_command(&off).succeeds().await.contains("until `cluster restart`"));
    cluster.down().await;
    cluster.up(&[]).await;
    assert!(statuses(&cluster).await.iter().all(|node| node.simulated.is_none()));
}

#[tokio::test]
async fn a_delay_that_is_no_length_of_time_starts_nothing() {
    let cluster = Cluster::new(TESTBED);
    cluster.up_command(&["--sync-ms", "inf"]).fails_saying(&["sync-ms", "from 0 to"]).await;
}

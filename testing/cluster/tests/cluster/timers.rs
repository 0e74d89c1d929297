//! Tasks that the world starts by itself: timers, and the handler for a new world.

use serde_json::json;
use unzoned_client::Client;
use unzoned_e2e::until;

use crate::{call, cluster, entries};

const AN_HOUR_MS: u64 = 3_600_000;

/// Returns the time at which the timer was set.
async fn stamp_later(client: &Client, list: &str, after_ms: Option<u64>, repeat: bool) -> u64 {
    call(client, "stamp_later", json!({"list": list, "after_ms": after_ms, "repeat": repeat})).await
}

async fn cancel(client: &Client, list: &str) -> (bool, Vec<u64>) {
    call(client, "cancel", json!({"list": list})).await
}

async fn at_least(count: usize, client: &Client, list: &str) -> Vec<u64> {
    until("timers to fire", async || entries(client, list).await.len() >= count).await;
    entries(client, list).await
}

#[tokio::test]
async fn a_timer_fires_once_and_never_early() {
    let cluster = cluster(&[]).await;
    let client = cluster.client(0, 1).await;
    stamp_later(&client, "now", None, false).await;
    let set_ms = stamp_later(&client, "later", Some(300), false).await;
    assert!(at_least(1, &client, "later").await[0] >= set_ms + 300);
    at_least(1, &client, "now").await;
    for list in ["now", "later"] {
        let (was_pending, stamps) = cancel(&client, list).await;
        assert_eq!((was_pending, stamps.len()), (false, 1), "{list}");
    }
}

#[tokio::test]
async fn a_cancelled_timer_never_fires_again() {
    let cluster = cluster(&[]).await;
    let (client, other) = (cluster.client(0, 1).await, cluster.client(1, 2).await);
    stamp_later(&client, "distant", Some(AN_HOUR_MS), false).await;
    assert_eq!(cancel(&other, "distant").await, (true, vec![]));
    assert_eq!(cancel(&client, "distant").await, (false, vec![]));

    stamp_later(&client, "ticks", Some(20), true).await;
    at_least(3, &client, "ticks").await;
    let (was_pending, ticks) = cancel(&other, "ticks").await;
    assert!(was_pending);
    stamp_later(&client, "control", Some(20), true).await;
    at_least(10, &client, "control").await;
    assert_eq!(entries(&client, "ticks").await, ticks);
}

#[tokio::test]
async fn a_periodic_timer_gets_back_on_its_beat_after_the_cluster_was_down() {
    const PERIOD_MS: u64 = 100;
    let cluster = cluster(&[]).await;
    let client = cluster.client(0, 1).await;
    let set_ms = stamp_later(&client, "ticks", Some(PERIOD_MS), true).await;
    at_least(2, &client, "ticks").await;
    cluster.down().await;
    cluster.up(&[]).await;

    // A timer that counted from its last run would stay behind by the outage for ever.
    let seen = entries(&client, "ticks").await.len();
    until("a run within its own period", async || {
        let due_ms = (1..).map(|run| set_ms + run * PERIOD_MS);
        let lateness = |(ran_ms, due_ms): (u64, u64)| ran_ms.checked_sub(due_ms).expect("a run was early");
        let late_ms: Vec<u64> =
            entries(&client, "ticks").await.into_iter().zip(due_ms).map(lateness).collect();
        late_ms[seen..].iter().any(|&late_ms| late_ms < PERIOD_MS)
    })
    .await;
}

#[tokio::test]
async fn timers_fire_exactly_once_while_nodes_are_killed() {
    const TIMERS: u64 = 300;
    let cluster = cluster(&[]).await;
    for node in 0..3 {
        let client = cluster.client(node, node).await;
        for entry in (node as u64..TIMERS).step_by(3) {
            let args = json!({"list": "fired", "entry": entry, "after_ms": 20 * entry});
            call::<()>(&client, "append_later", args).await;
        }
    }
    let client = cluster.client(0, 1).await;
    for node in 0..3 {
        cluster.kill(node).await;
        at_least((node + 1) * TIMERS as usize / 4, &client, "fired").await;
        cluster.up(&[]).await;
    }
    let mut fired = at_least(TIMERS as usize, &client, "fired").await;
    fired.sort();
    assert_eq!(fired, Vec::from_iter(0..TIMERS));
}

#[tokio::test]
async fn the_new_world_handler_runs_once_and_before_any_player() {
    let cluster = cluster(&[]).await;
    let foundings = entries(&cluster.client(0, 1).await, "foundings").await;
    assert_eq!(foundings.len(), 1);
    for node in 0..3 {
        cluster.kill(node).await;
    }
    cluster.up(&[]).await;
    assert_eq!(entries(&cluster.client(1, 1).await, "foundings").await, foundings);
}

//! However a cluster is stopped, the players who were connected have their whole grace period once it is back.
//!
//! See `journal/bugs/orderly-stop-loses-sessions.md`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::future::join_all;
use serde_json::json;
use unzoned_e2e::{Cluster, until, within};

use crate::{TESTBED, append, entries};

const PLAYERS: usize = 300;
const GRACE: Duration = Duration::from_secs(5);

async fn up(cluster: &Cluster) {
    let grace_ms = GRACE.as_millis().to_string();
    cluster.up_command(&[]).env("TESTBED_GRACE_MS", Some(&grace_ms)).succeeds().await;
}

async fn assert_no_grace_is_lost(stop: impl AsyncFnOnce(&Cluster)) {
    let cluster = Cluster::new(TESTBED);
    up(&cluster).await;
    // It starts nothing, and keeps other tests off the ports while the nodes are down.
    cluster.up(&[]).await;
    let players = join_all((0..PLAYERS).map(|player| cluster.client(player % 3, player))).await;
    join_all(players.iter().map(|player| append(player, "all", 1))).await;

    stop(&cluster).await;
    let stopped = SystemTime::now();
    until("twice the grace period to pass", async || stopped.elapsed().is_ok_and(|it| it > 2 * GRACE)).await;
    let earliest_ms = (SystemTime::now() + GRACE).duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    up(&cluster).await;

    // On a slow machine a player may need more than the grace period to come back, so the times are what counts.
    let tasks = players.iter().map(|player| player.call::<i64, _>("gold", &json!({"of": "ann"})));
    within("each player to resume or to give up", join_all(tasks)).await;
    let expiries = entries(&cluster.client(0, "reader").await, "expiries").await;
    let early = expiries.iter().filter(|&&at_ms| at_ms < earliest_ms).count();
    assert_eq!(early, 0, "of {PLAYERS} sessions, these ended before their grace had");
}

async fn terminate(cluster: &Cluster, node: usize) {
    cluster.signal(cluster.node(node).pid, "TERM").await;
    let admin = cluster.node(node).admin;
    let address = admin.rsplit("://").next().unwrap();
    until("the node to exit", async || tokio::net::TcpStream::connect(address).await.is_err()).await;
}

#[tokio::test]
async fn players_have_their_whole_grace_after_all_nodes_have_been_killed() {
    assert_no_grace_is_lost(async |cluster| _ = join_all((0..3).map(|node| cluster.kill(node))).await).await;
}

#[tokio::test]
async fn players_have_their_whole_grace_after_cluster_down() {
    assert_no_grace_is_lost(async |cluster| cluster.down().await).await;
}

#[tokio::test]
async fn players_have_their_whole_grace_after_one_node_has_stopped_and_then_the_others() {
    assert_no_grace_is_lost(async |cluster| {
        terminate(cluster, 0).await;
        tokio::join!(terminate(cluster, 1), terminate(cluster, 2));
    })
    .await;
}

#[tokio::test]
async fn players_have_their_whole_grace_after_the_nodes_have_stopped_one_by_one() {
    assert_no_grace_is_lost(async |cluster| {
        for node in 0..3 {
            terminate(cluster, node).await;
        }
    })
    .await;
}

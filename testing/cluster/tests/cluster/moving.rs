//! Players are told to move to the node that leads their session's cell, and lose nothing on the way.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned_client::{Client, Event, Options};
use unzoned_e2e::{Cluster, Socket, within};

use crate::{append, cluster, entries};

/// A packed world sends nobody to the one node that works.
async fn spread(flags: &[&str]) -> Cluster {
    cluster(&[flags, &["--", "--placement", "even"]].concat()).await
}

/// The players all use one list, so their sessions gather at its cell, which only one of their nodes leads.
#[tokio::test]
async fn players_follow_their_sessions_over_tls_and_their_tasks_and_watches_carry_on() {
    let cluster = spread(&["--secure"]).await;
    let has_moved: [Arc<AtomicBool>; 3] = Default::default();
    let open = async |node: usize| {
        let has_moved = has_moved[node].clone();
        let listener = move |event| _ = has_moved.fetch_or(matches!(event, Event::Moved { .. }), Relaxed);
        let options = Options { moves_to: None, ..cluster.options(node, &format!("dev:{node}")) };
        Client::open_with(options, listener).await.unwrap()
    };
    let players = join_all((0..3).map(open)).await;
    let watch = async |player: &Client| {
        let (mut watch, mut seen) = (player.watch("list/ours").unwrap(), Vec::new());
        while seen.last() != Some(&u64::MAX) {
            let entries: Vec<u64> = watch.changed().await.unwrap().unwrap_or_default();
            assert!(entries.starts_with(&seen), "the list went from {seen:?} to {entries:?}");
            seen = entries;
        }
    };
    let write = async {
        let mut written = 0;
        while has_moved.iter().filter(|it| it.load(Relaxed)).count() < 2 {
            for player in &players {
                written += 1;
                assert_eq!(append(player, "ours", written).await as u64, written);
            }
        }
        assert_eq!(entries(&players[0], "ours").await, Vec::from_iter(1..=written));
        append(&players[1], "ours", u64::MAX).await;
    };
    within("two players to move", async { tokio::join!(join_all(players.iter().map(watch)), write) }).await;
}

/// The node dies as the first player reaches it, so others may be on their way there.
#[tokio::test]
async fn players_lose_nothing_when_the_node_that_they_move_to_is_killed() {
    let cluster = spread(&[]).await;
    let (arrivals, mut arrived) = tokio::sync::mpsc::unbounded_channel();
    let urls = Vec::from_iter(cluster.file().nodes.into_iter().map(|node| node.url));
    let open = async |player: usize| {
        let arrivals = arrivals.clone();
        let listener = move |event| {
            if let Event::Moved { node } = event {
                _ = arrivals.send(node);
            }
        };
        let options = cluster.options(player % 3, &format!("dev:{player}"));
        Client::open_with(Options { moves_to: Some(urls.clone().into()), ..options }, listener).await.unwrap()
    };
    let (players, is_dead) = (join_all((0..9).map(open)).await, AtomicBool::new(false));
    let write = async |(nth, player): (u64, &Client)| {
        let (mut written, mut left) = (Vec::new(), 20);
        while left > 0 {
            left -= u32::from(is_dead.load(Relaxed));
            let entry = nth << 32 | written.len() as u64;
            written.push((append(player, "ours", entry).await, entry));
        }
        written
    };
    let kill = async {
        cluster.kill(arrived.recv().await.unwrap()).await;
        is_dead.store(true, Relaxed);
    };
    let both = async { tokio::join!(join_all((0..).zip(&players).map(write)), kill) };
    let mut written = within("a move, and tasks after it", both).await.0.concat();
    written.sort();
    assert_eq!(Vec::from_iter((1..).zip(entries(&players[0], "ours").await)), written);
}

/// Sends a task, and returns the hint that came before its answer, if one did.
async fn hint_on_the_way(socket: &mut Socket, seq: u64) -> Option<Value> {
    let task = json!({"type": "task", "seq": seq, "ack": seq - 1, "name": "recite", "args": {"bytes": 1}});
    let mut hint = None;
    socket.send(task.to_string()).await;
    loop {
        let message = socket.receive().await;
        match message["type"].as_str() {
            Some("move") => hint = Some(message),
            Some("busy") => socket.send(task.to_string()).await,
            Some("committed") => return hint,
            _ => panic!("task {seq} got {message}"),
        }
    }
}

#[tokio::test]
async fn only_a_client_that_asks_gets_hints_and_one_that_ignores_them_is_served_all_the_same() {
    let cluster = spread(&[]).await;
    let urls = Vec::from_iter(cluster.file().nodes.into_iter().map(|node| node.url));
    // One session from each node, so that some are in cells that the last node does not lead.
    let mut visitors = Vec::new();
    for (url, moves) in urls.iter().flat_map(|url| [(url, false), (url, true)]) {
        let (_, session) = Socket::open(url, "dev:1").await;
        let resume = json!({"type": "resume", "token": "dev:1", "session": session, "moves": moves});
        visitors.push((Socket::log_in(&urls[2], resume).await.0, moves));
    }
    let (mut seq, mut hints) = (0, 0);
    within("three hints", async {
        while hints < 3 {
            seq += 1;
            for (socket, moves) in &mut visitors {
                let Some(hint) = hint_on_the_way(socket, seq).await else { continue };
                assert!(*moves, "a client that did not ask got {hint}");
                let url = format!("ws://{}/play", hint["address"].as_str().unwrap());
                assert!(urls[..2].contains(&url), "{hint} names no other node");
                hints += 1;
            }
        }
    })
    .await;
}

//! What a watcher is promised, on real sockets and through the loss of a node.

use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned_client::{Client, Error};
use unzoned_e2e::{Socket, until, within};

use crate::{append, call, cluster};

#[tokio::test]
async fn watchers_on_every_node_never_go_back_and_end_on_the_latest_though_a_node_is_killed() {
    // Their homes are in all cells, and the writers draw them from one to another.
    const LISTS: u64 = 12;
    const ENTRIES: u64 = 40;
    let cluster = cluster(&[]).await;
    let watchers = join_all((0..3).map(|node| cluster.client(node, node))).await;
    let writers = join_all((0..3).map(|node| cluster.client(node, 10 + node))).await;
    let watch = async |client: &Client, list: u64| {
        let (mut watch, mut seen) = (client.watch(&format!("list/{list}")).unwrap(), Vec::new());
        while seen.len() < ENTRIES as usize {
            let entries: Vec<u64> = watch.changed().await.unwrap().unwrap_or_default();
            assert!(entries.starts_with(&seen), "list/{list} went from {seen:?} to {entries:?}");
            seen = entries;
        }
        assert_eq!(seen, Vec::from_iter(0..ENTRIES));
    };
    let watching = watchers.iter().flat_map(|client| (0..LISTS).map(move |list| watch(client, list)));
    let writing = async {
        for entry in 0..ENTRIES {
            if entry == ENTRIES / 2 {
                cluster.kill(0).await;
            }
            let writer = &writers[(entry / 7) as usize % writers.len()];
            join_all((0..LISTS).map(async |list| append(writer, &list.to_string(), entry).await)).await;
        }
    };
    within("the watchers to see it all", async { tokio::join!(join_all(watching), writing) }).await;
}

#[tokio::test]
async fn a_watch_needs_the_games_leave_for_as_long_as_it_lasts() {
    let cluster = cluster(&[]).await;
    let (owner, guest) = (cluster.client(0, "ann").await, cluster.client(1, "bob").await);
    let is_forbidden = |sight| matches!(sight, Err(Error::WatchEnded(why)) if why.code == "forbidden");
    for key in ["wallet/ann", "unheard-of/1", "$s/~0.1", ""] {
        assert!(is_forbidden(within(key, guest.watch(key).unwrap().changed::<i64>()).await), "{key}");
    }

    // A wallet is open to those who are in debt.
    call::<u64>(&guest, "pay", json!({"to": "ann", "gold": 5})).await;
    let mut wallet = guest.watch("wallet/ann").unwrap();
    assert_eq!(within("the gold", wallet.changed()).await, Ok(Some(5)));
    call::<u64>(&owner, "pay", json!({"to": "bob", "gold": 5})).await;
    until("the rule to be asked again", async || is_forbidden(wallet.changed().await)).await;
}

#[tokio::test]
async fn a_watcher_that_does_not_read_gets_the_latest_and_not_a_backlog() {
    // Together they are more than a connection's backlog may hold.
    const CHANGES: u64 = 60;
    const BLOBS: u64 = 4;
    let cluster = cluster(&[]).await;
    let (writer, reader) = (cluster.client(0, 1).await, cluster.client(1, 2).await);
    let (mut sleeper, _) = Socket::open(&cluster.node(1).url, "dev:3").await;
    let mut watches = Vec::new();
    for key in (0..BLOBS).map(|blob| format!("blob/{blob}")) {
        sleeper.send(json!({"type": "watch", "key": key}).to_string()).await;
        assert_eq!(sleeper.receive().await, json!({"type": "changed", "key": key, "value": null}));
        watches.push(reader.watch(&key).unwrap());
    }
    // Each change waits for the one who reads, so none is skipped for its sake.
    for change in 1..=CHANGES {
        for blob in 0..BLOBS {
            call::<()>(&writer, "fill", json!({"blob": blob, "bytes": 200_000 + change})).await;
        }
        for watch in &mut watches {
            let is_there = async || {
                watch.changed::<String>().await.unwrap().map(|it| it.len() as u64) == Some(200_000 + change)
            };
            until("the reader to see it", is_there).await;
        }
    }
    let (mut values, mut latest) = (0, 0);
    while latest < BLOBS {
        let message: Value = sleeper.receive().await;
        let length = message["value"].as_str().expect("the connection is still open").len() as u64;
        (values, latest) = (values + 1, latest + u64::from(length == 200_000 + CHANGES));
    }
    assert!(values < CHANGES * BLOBS / 2, "{values} values were kept for it");
}

#[tokio::test]
async fn a_right_to_watch_that_depends_only_on_the_time_lapses() {
    let cluster = cluster(&[]).await;
    let guest = cluster.client(0, "bob").await;
    let mut wallet = None;
    // On a slow machine, the first wallet may have closed before the rule is asked.
    until("a watch to begin", async || {
        let closes_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() + 3000;
        wallet.insert(guest.watch(&format!("wallet/{closes_ms}")).unwrap()).changed::<i64>().await.is_ok()
    })
    .await;
    let end = within("the rule to be asked again", wallet.unwrap().changed::<i64>()).await;
    assert!(matches!(end, Err(Error::WatchEnded(why)) if why.code == "forbidden"));
}

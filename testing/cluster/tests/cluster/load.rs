//! Players who pay each other without pause, and check every answer against their own books.
//!
//! Payments go to any other player, so nearly all of them cross cells.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use serde_json::json;
use tokio::task::JoinHandle;
use unzoned_client::Client;
use unzoned_e2e::{Cluster, until, within};

use crate::{call, is_unavailable};

pub const PLAYERS: usize = 24;
const PIPELINED: usize = 4;
const PAYMENTS_PER_ROUND: u64 = 25;

/// How each wallet has changed, going by the payments that were acknowledged.
type Books = [i64; PLAYERS];

pub struct Load {
    shared: Arc<Shared>,
    players: Vec<JoinHandle<Books>>,
}

#[derive(Default)]
struct Shared {
    payments: [AtomicU64; PLAYERS],
    stop: AtomicBool,
}

impl Load {
    /// Returns once every player has got going.
    pub async fn start(cluster: &Cluster) -> Load {
        let (shared, nodes) = (Arc::<Shared>::default(), cluster.file().nodes.len());
        let mut players = Vec::new();
        for player in 0..PLAYERS {
            players.push(tokio::spawn(play(
                cluster.client(player % nodes, player).await,
                player,
                shared.clone(),
            )));
        }
        let load = Load { shared, players };
        load.goes_on().await;
        load
    }

    /// Waits until every player has made some more payments.
    pub async fn goes_on(&self) {
        let payments = || self.shared.payments.iter().map(|count| count.load(SeqCst));
        let before: Vec<u64> = payments().collect();
        until("every player to make progress", async || {
            assert!(!self.players.iter().any(JoinHandle::is_finished), "a player got a wrong answer");
            payments().zip(&before).all(|(now, before)| now >= before + PAYMENTS_PER_ROUND)
        })
        .await;
    }

    /// Checks that the load goes on, and then that the wallets hold exactly what was acknowledged.
    pub async fn audit(self, cluster: &Cluster) {
        self.goes_on().await;
        self.shared.stop.store(true, SeqCst);
        let mut books = Vec::new();
        for player in self.players {
            books.push(within("a player's last answers", player).await.unwrap());
        }
        let auditor = cluster.client(0, "auditor").await;
        for wallet in 0..PLAYERS {
            let expected: i64 = books.iter().map(|books| books[wallet]).sum();
            assert_eq!(
                call::<i64>(&auditor, "gold", json!({"of": wallet})).await,
                expected,
                "wallet {wallet}"
            );
        }
    }
}

async fn play(client: Client, me: usize, shared: Arc<Shared>) -> Books {
    let mut books = Books::default();
    let mut sent = VecDeque::new();
    loop {
        while sent.len() < PIPELINED && !shared.stop.load(SeqCst) {
            let (to, gold) = (rand::random_range(0..PLAYERS), rand::random_range(1..1_000_000));
            sent.push_back((to, gold, client.call::<u64, _>("pay", &json!({"to": to, "gold": gold}))));
        }
        let Some((to, gold, answer)) = sent.pop_front() else { return books };
        match answer.await {
            Ok(payments) => {
                let expected = shared.payments[me].fetch_add(1, SeqCst) + 1;
                assert_eq!(payments, expected, "a payment of player {me} was lost, repeated or reordered");
                books[me] -= gold;
                books[to] += gold;
            }
            Err(error) => assert!(is_unavailable(&error), "player {me}: {error}"),
        }
    }
}

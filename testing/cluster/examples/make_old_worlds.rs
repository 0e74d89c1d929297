//! Has a release's `shop`, `archive` and `testbed` write the worlds that `tests/cluster/versions/formats_8_and_9.rs` brings forward.
//!
//! Usage: `make_old_worlds FOLDER_OF_PROGRAMS LIBFAKETIME OUT.tar.gz`. The nodes' clocks are set years back, so that the
//! worlds are in the past of any machine that runs the tests.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::response::IntoResponse;
use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned_client::{Call, Client};
use unzoned_e2e::payments::Payments;
use unzoned_e2e::{Cluster, Program, Socket, until};

const FLAGS: [&str; 6] = ["--cells-per-node", "1", "--", "--no-proof", "--session-ttl-ms", "3153600000000"];
const PLAYERS: u64 = 600;

fn up(cluster: &Cluster, libfaketime: &str) -> Program {
    let settings = [
        ("LD_PRELOAD", libfaketime),
        ("FAKETIME", "-1000d"),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("FAKETIME_FORCE_MONOTONIC_FIX", "0"),
        ("NO_FAKE_STAT", "1"),
    ];
    let command = cluster.up_command(&FLAGS).args(&["--placement", "even"]);
    settings.into_iter().fold(command, |command, (name, value)| command.env(name, Some(value)))
}

async fn call(client: &Client, name: &str, args: Value) -> Value {
    client.call(name, &args).await.unwrap_or_else(|error| panic!("{name}: {error}"))
}

async fn back_up(cluster: &Cluster, out: &Path) {
    fs::create_dir(out).unwrap();
    let to = out.join("backup");
    cluster.command(&["backup", "--cluster", "DIR", "--to", to.to_str().unwrap()]).succeeds().await;
}

async fn kill_and_keep(cluster: &Cluster, out: &Path) {
    join_all((0..3).map(|node| cluster.kill(node))).await;
    cluster.file().nodes.iter().for_each(|node| fs::rename(&node.data, out.join(&node.name)).unwrap());
}

async fn shop(programs: &str, libfaketime: &str, out: &Path) {
    let payments = Payments::start(|it| (!it.path.contains("pending")).then(|| "10".into_response())).await;
    let cluster = Cluster::new(&format!("{programs}/shop"));
    up(&cluster, libfaketime).env("SHOP_PAYMENTS", Some(&payments.url)).succeeds().await;

    let (mut ann, session) = Socket::open(&cluster.node(0).url, "dev:ann").await;
    ann.send(
        json!({"type": "task", "seq": 1, "name": "note", "args": {"text": "first"}, "id": "mine"})
            .to_string(),
    )
    .await;
    assert_eq!(ann.receive().await["type"], "committed");
    let tasks = [
        ("say", json!({"room": "inn", "text": "hello"})),
        ("report", json!({"key": "ann", "from": 0, "count": 3, "commits": true})),
        ("report", json!({"key": "ann", "from": 3, "count": 2, "commits": true})),
        ("plan", json!({"text": "wake up", "delay_ms": 30 * 86_400_000u64})),
    ];
    for (seq, (name, args)) in (2..).zip(tasks) {
        assert_eq!(ann.task(seq, name, args).await["type"], "committed");
        if seq == 3 {
            let read = [
                "events",
                "sales",
                "--cluster",
                "DIR",
                "--as",
                "op",
                "--once",
                "--reader",
                "warehouse",
                "--",
                "cat",
            ];
            let mut count = 0;
            while count < 3 {
                count += cluster.command(&read).succeeds().await.lines().count();
            }
        }
    }
    let bob = cluster.client(1, "bob").await;
    call(&bob, "say", json!({"room": "inn", "text": "ahoy"})).await;
    call(&bob, "whisper", json!({"to": "ann", "text": "psst"})).await;
    for number in 0..20 {
        let buyer = cluster.client(number % 3, format!("buyer{number:02}")).await;
        let receipt = json!({"receipt": format!("paid{number}")});
        call(&buyer, "buy", receipt.clone()).await;
        until("a delivery", async || call(&buyer, "purchase", receipt.clone()).await == "Delivered").await;
        if number >= 15 {
            call(&buyer, "buy", json!({"receipt": format!("pending{number}")})).await;
        }
    }
    let keys = || {
        let pending = payments.charges().into_iter().filter(|it| it.path.contains("pending"));
        serde_json::Map::from_iter(pending.map(|it| (it.path, it.idempotency_key.into())))
    };
    until("a try of each pending call", async || keys().len() == 5).await;

    let evelyn = cluster.client(2, "evelyn").await;
    let note = |id: u64| evelyn.send(Call::new("note", &json!({"text": "hers"})).unwrap().with_id(id));
    assert!(join_all((0..200).map(note)).await.iter().all(Result::is_ok));
    call(&evelyn, "report", json!({"key": "evelyn", "from": 100, "count": 5, "commits": true})).await;
    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    call(&op, "erase", json!({"account": "evelyn"})).await;

    back_up(&cluster, out).await;
    kill_and_keep(&cluster, out).await;
    fs::write(out.join("facts.json"), json!({"session": session, "keys": keys()}).to_string()).unwrap();
}

async fn archive(programs: &str, libfaketime: &str, out: &Path) {
    let cluster = Cluster::new(&format!("{programs}/archive"));
    up(&cluster, libfaketime).succeeds().await;
    let clients = join_all((0..24).map(|client| cluster.client(client % 3, client))).await;
    for number in 0..PLAYERS {
        call(&clients[0], "record", json!({"player": number, "score": 0})).await;
        call(&clients[1], "rank", json!({"player": number, "score": 0})).await;
        call(&clients[2], "push", json!({"value": number})).await;
    }
    assert_eq!(call(&clients[0], "pop", json!({})).await, 0);

    let raise = |player, score| json!({"player": player, "score": score});
    kill_under_load(&cluster, &clients, "rescore", raise, out).await;
}

/// Payments between the cells keep wallets on loan.
async fn testbed(programs: &str, libfaketime: &str, out: &Path) {
    let cluster = Cluster::new(&format!("{programs}/testbed"));
    up(&cluster, libfaketime).succeeds().await;
    let clients = join_all((0..48).map(|client| cluster.client(client % 3, client))).await;
    let pay = |payer, count| json!({"to": (payer + count) % 48, "gold": count});
    kill_under_load(&cluster, &clients, "pay", pay, out).await;
}

/// Each client sends one task after another. `args` is given the client's number, and the task's, from 1.
async fn kill_under_load(
    cluster: &Cluster,
    clients: &[Client],
    task: &str,
    args: fn(u64, u64) -> Value,
    out: &Path,
) {
    let counts = Vec::from_iter(clients.iter().map(|_| AtomicU64::new(0)));
    let confirmed = || Vec::from_iter(counts.iter().map(|it| it.load(Relaxed)));
    let play = join_all((0..).zip(clients).zip(&counts).map(async |((number, client), count)| {
        loop {
            if client.call::<u64, _>(task, &args(number, count.load(Relaxed) + 1)).await.is_ok() {
                count.fetch_add(1, Relaxed);
            }
        }
    }));
    let end = async {
        until("a few tasks of each client", async || confirmed().iter().all(|&count| count >= 3)).await;
        let before_backup = confirmed();
        back_up(cluster, out).await;
        kill_and_keep(cluster, out).await;
        before_backup
    };
    let before_backup = tokio::select! { _ = play => unreachable!(), counts = end => counts };
    let facts = json!({"before_backup": before_backup, "confirmed": confirmed()});
    fs::write(out.join("facts.json"), facts.to_string()).unwrap();
}

#[tokio::main]
async fn main() {
    let [_, programs, libfaketime, packed] = &Vec::from_iter(std::env::args())[..] else {
        panic!("usage: make_old_worlds FOLDER_OF_PROGRAMS LIBFAKETIME OUT.tar.gz")
    };
    let out = tempfile::tempdir().unwrap();
    shop(programs, libfaketime, &out.path().join("shop")).await;
    archive(programs, libfaketime, &out.path().join("archive")).await;
    testbed(programs, libfaketime, &out.path().join("testbed")).await;
    Program::new(["tar", "-czf", packed, "-C", out.path().to_str().unwrap(), "."]).succeeds().await;
}

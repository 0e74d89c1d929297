//! `shop measure`: times each feature, small and large, on three nodes of this machine. `docs/game/accounts.md` and its
//! neighbours have the figures.

use std::time::{Duration, Instant};

use axum::response::IntoResponse;
use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned::events::{PARTS, READ};
use unzoned_client::{Call, Client};
use unzoned_e2e::Cluster;
use unzoned_e2e::payments::Payments;

const PLAYERS: usize = 100;
const LOAD: Duration = Duration::from_secs(3);

#[tokio::main(flavor = "current_thread")]
pub async fn main() {
    let payments = Payments::start(|_| Some("1".into_response())).await;
    let cluster = Cluster::new(&std::env::current_exe().unwrap().display().to_string());
    let up = cluster.up_command(&["--cells-per-node", "2"]);
    up.env("SHOP_PAYMENTS", Some(&payments.url)).succeeds().await;
    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    let players = join_all((0..PLAYERS).map(|player| cluster.client(player % 3, player))).await;

    load("a plain task", &players, |_, _| task("count", json!({}))).await;
    load("a task with an id", &players, |_, id| task("count", json!({})).with_id(id)).await;
    if std::env::var_os("SHOP_UNTRACKED").is_none() {
        accounts(&cluster, &op).await;
        events(&op, &players).await;
        purchases(&players).await;
        ranks(&op, &players).await;
    }
}

fn task(name: &str, args: Value) -> Call {
    Call::new(name, &args).unwrap()
}

async fn run(client: &Client, name: &str, args: Value) -> Value {
    client.call(name, &args).await.unwrap()
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    format!("p50 {:.1?}, p99 {:.1?}", times[times.len() / 2], times[times.len() * 99 / 100])
}

/// Each player waits for one answer before it sends the next task. Returns how many there were.
async fn load(what: &str, players: &[Client], next: impl Fn(usize, usize) -> Call) -> usize {
    let began = Instant::now();
    let play = async |(player, client): (usize, &Client)| {
        let mut times = Vec::new();
        while began.elapsed() < LOAD {
            let sent = Instant::now();
            client.send(next(player, times.len())).await.unwrap();
            times.push(sent.elapsed());
        }
        times
    };
    let times = join_all(players.iter().enumerate().map(play)).await.concat();
    let tasks = times.len();
    println!("{what}: {:.0} a second, {}", tasks as f64 / began.elapsed().as_secs_f64(), spread(times));
    tasks
}

async fn accounts(cluster: &Cluster, op: &Client) {
    for (accounts, sessions) in [(50, 1), (3, 100)] {
        let mut times = Vec::new();
        for account in (0..accounts).map(|number| format!("kicked-{sessions}-{number}")) {
            let clients = join_all((0..sessions).map(|node| cluster.client((node + 1) % 3, &account))).await;
            let mut watches =
                Vec::from_iter(clients.iter().map(|client| client.watch("customer/0").unwrap()));
            join_all(watches.iter_mut().map(|watch| watch.changed::<u64>())).await;
            let began = Instant::now();
            run(op, "kick", json!({"account": account, "reason": ""})).await;
            assert!(
                join_all(watches.iter_mut().map(|watch| watch.changed::<u64>()))
                    .await
                    .iter()
                    .all(Result::is_err)
            );
            times.push(began.elapsed());
        }
        println!("kicking {sessions} sessions: {}", spread(times));
    }
    for ids in [10, 20_000] {
        let client = cluster.client(1, "erased").await;
        for batch in Vec::from_iter(0..ids).chunks(100) {
            let notes = batch.iter().map(|id| client.send(task("note", json!({"text": ""})).with_id(id)));
            assert!(join_all(notes).await.iter().all(Result::is_ok));
        }
        let began = Instant::now();
        run(op, "erase", json!({"account": "erased"})).await;
        while run(op, "is_being_erased", json!({"account": "erased"})).await == true {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        println!("erasing an account with {ids} ids: {:.1?}", began.elapsed());
    }
}

async fn purchases(players: &[Client]) {
    let buy = async |client: &Client, count: i64| {
        let before = run(client, "standing", json!({})).await[0].as_i64().unwrap();
        let (began, receipt) = (Instant::now(), |_| json!({"receipt": rand::random::<u64>()}));
        join_all((0..count).map(receipt).map(|args| run(client, "buy", args))).await;
        while run(client, "standing", json!({})).await[0] != before + count {
            tokio::time::sleep(began.elapsed() / 20).await;
        }
        began.elapsed()
    };
    let mut times = Vec::new();
    for _ in 0..100 {
        times.push(buy(&players[0], 1).await);
    }
    println!("one purchase: {}", spread(times));
    let times = join_all(players.iter().map(|client| buy(client, 100))).await;
    println!("{} purchases at once: {:.1?}", 100 * PLAYERS, times.iter().max().unwrap());
}

async fn events(op: &Client, players: &[Client]) {
    for (players, keys) in [(&players[..1], 1), (players, PLAYERS), (players, 1)] {
        let emit = |player: usize, _| task("count", json!({"key": (player % keys).to_string()}));
        let mut left =
            load(&format!("{} players emit under {keys} keys", players.len()), players, emit).await;
        let (began, total, mut done) = (Instant::now(), left, vec![json!(0); PARTS as usize]);
        loop {
            let args =
                |(part, done)| json!({"topic": "sales", "reader": "audit", "part": part, "done": done});
            let batches = join_all(done.iter().enumerate().map(|part| run(op, READ, args(part)))).await;
            if left == 0 {
                break;
            }
            for (done, batch) in done.iter_mut().zip(batches) {
                for event in batch["events"].as_array().unwrap() {
                    (*done, left) = (event["number"].clone(), left - 1);
                }
            }
        }
        println!("reading those {total}: {:.1?}", began.elapsed());
    }
}

async fn ranks(op: &Client, players: &[Client]) {
    for size in [1000, 1_000_000] {
        for is_ranked in [false, true] {
            for from in (0..size).step_by(1000) {
                run(op, "fill", json!({"is_ranked": is_ranked, "size": size, "from": from})).await;
            }
            let shift = |_, _| task("shift", json!({"is_ranked": is_ranked, "size": size}));
            load(&format!("two changes among {size}, ranked {is_ranked}"), players, shift).await;
        }
        for players in [&players[..1], players] {
            let what = format!("{} players ask for a rank among {size}", players.len());
            load(&what, players, |_, _| task("rank", json!({"size": size}))).await;
        }
    }
}

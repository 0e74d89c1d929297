//! An outside call's steps, among quotas, sessions that expire, and operators.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use tokio::time::timeout;
use unzoned_client::{Call, Client};
use unzoned_e2e::payments::Payments;
use unzoned_e2e::{Cluster, Crash, Program, Socket, until};

use crate::backups::text_of_a_backup;
use crate::shop::{begin_erasure, end_erasure};
use crate::{call, is_unavailable, rejection};

const SHOP: &str = env!("CARGO_BIN_EXE_shop");

/// No try times out within a test.
async fn shop(payments: &Payments, flags: &[&str]) -> Cluster {
    let cluster = Cluster::new(SHOP);
    let up = cluster.up_command(&[&["--nodes", "1", "--cells-per-node", "2"], flags].concat());
    up.env("SHOP_PAYMENTS", Some(&payments.url)).env("SHOP_PATIENT", Some("1")).succeeds().await;
    cluster
}

async fn export(cluster: &Cluster, kind: &str) -> String {
    cluster.command(&["export", "--cluster", "DIR", "--kind", kind]).succeeds().await
}

async fn is_in_a_backup(cluster: &Cluster, text: &str) -> bool {
    text_of_a_backup(cluster).await.contains(text)
}

#[tokio::test]
async fn an_answer_is_taken_though_it_is_larger_than_its_callers_quota() {
    let payments = Payments::start(|_| Some(format!("{}1", " ".repeat(100_000)).into_response()));
    let cluster = shop(&payments.await, &["--", "--account-timers", "20"]).await;
    let ann = cluster.client(0, "ann").await;
    call::<()>(&ann, "buy", json!({"receipt": "first"})).await;
    until("the delivery", async || export(&cluster, "purchase").await.contains("Delivered")).await;
}

#[tokio::test]
async fn an_answer_is_taken_though_its_task_sets_more_timers_than_the_quota_allows() {
    let payments = Payments::start(|_| Some("1".into_response()));
    let cluster = shop(&payments.await, &["--", "--account-timers", "20"]).await;
    call::<()>(&cluster.client(0, "ann").await, "subscribe", json!({"receipt": "first"})).await;
    until("the delivery", async || export(&cluster, "purchase").await.contains("Delivered")).await;
}

#[tokio::test]
async fn a_call_counts_against_the_quota_by_its_size() {
    let cluster = shop(&Payments::start(|_| None).await, &["--", "--account-timers", "20"]).await;
    let ann = cluster.client(0, "ann").await;
    let large = json!({"receipt": "second", "note": "x".repeat(30_000)});
    until("an answer", async || match ann.call::<(), _>("buy_with_note", &large).await {
        Err(error) if is_unavailable(&error) => false,
        answer => {
            answer.is_err_and(|error| error.to_string().contains("over_quota")) || panic!("it was let in")
        }
    })
    .await;
}

#[tokio::test]
async fn an_answer_is_taken_though_it_comes_after_a_sessions_time_to_live() {
    let payments = Payments::start(|_| {
        let late = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            std::io::Result::Ok("1")
        };
        Some(Body::from_stream(futures_util::stream::once(late)).into_response())
    });
    let cluster = shop(&payments.await, &["--", "--session-ttl-ms", "1000"]).await;
    until("the delivery", async || {
        let purchases = export(&cluster, "purchase").await;
        // The player's session is as short-lived.
        if !purchases.contains("first")
            && let Ok(ann) = Client::open(cluster.options(0, "dev:ann")).await
        {
            _ = ann.call::<(), _>("buy", &json!({"receipt": "first"})).await;
        }
        purchases.contains("Delivered")
    })
    .await;
}

#[tokio::test]
async fn a_call_that_is_cancelled_during_a_try_leaves_nothing_of_an_erased_account_in_the_nodes_session() {
    let payments = Payments::start(|_| None).await;
    let cluster = shop(&payments, &[]).await;
    call::<()>(&cluster.client(0, "annabel").await, "buy", json!({"receipt": "first"})).await;
    until("the try", async || !payments.charges().is_empty()).await;

    let script = r#""$0" export --cluster "$1" --kind @call | "$0" mend --cluster "$1" --as op"#;
    let mend = Program::new(["sh", "-c", script, SHOP, cluster.dir().to_str().unwrap()]);
    assert!(mend.succeeds().await.contains("Checked 1 objects"));

    let timers = export(&cluster, "$timer").await;
    let due: Value =
        serde_json::from_str(timers.lines().find(|it| it.contains("$call_due")).unwrap()).unwrap();
    let cancel = cluster.command(&["cancel", "--cluster", "DIR", "--as", "op", due["key"].as_str().unwrap()]);
    assert!(cancel.succeeds().await.contains(": cancelled"));
    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    call::<()>(&op, "erase", json!({"account": "annabel"})).await;
    until("a backup without the account", async || !is_in_a_backup(&cluster, "annabel").await).await;
}

/// Two nodes of six die, so some cells lose their majority. The service fails each call's first try.
async fn every_call_that_commits_beside_dead_cells_is_sent_and_tried_again(is_tracked: bool) {
    let payments = Payments::start(|charge| {
        let status = if charge.earlier == 0 { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
        Some(status.into_response())
    });
    let (payments, cluster) = (payments.await, Cluster::new(SHOP));
    let up = cluster.up_command(&["--nodes", "6", "--cells-per-node", "2", "--", "--placement", "even"]);
    let up = up.env("SHOP_PAYMENTS", Some(&payments.url)).env("SHOP_UNTRACKED", (!is_tracked).then_some("1"));
    up.succeeds().await;
    // Returns all that have committed. On a starved machine it takes several rounds, each with new players.
    let ping_all = async |nodes: &[usize], prefix: &str, count: usize| {
        let ping = async |player: usize| {
            let account = format!("{prefix}{player}");
            let mut options = cluster.options(nodes[player % nodes.len()], &format!("dev:{account}"));
            // A player whose own objects are in a dead cell may get no answer.
            options.urls.truncate(1);
            let play = async { Client::open(options).await?.call::<(), _>("ping", &json!({})).await };
            timeout(Duration::from_secs(10), play).await.ok()?.ok().map(|()| format!("/v1/ping/{account}"))
        };
        let (mut players, mut committed) = (0.., BTreeSet::new());
        until(&format!("a round `{prefix}` in which a tenth of the calls commit"), async || {
            let round = stream::iter(players.by_ref().take(count)).map(&ping).buffer_unordered(100);
            let paths: Vec<_> = round.filter_map(async |path| path).collect().await;
            committed.extend(paths.iter().cloned());
            paths.len() >= count / 10
        })
        .await;
        committed
    };
    let until_tried_again = async |mut unanswered: BTreeSet<String>, when: &str| {
        until(&format!("a second try of every call from {when}"), async || {
            let second_tries = payments.charges().into_iter().filter(|it| it.earlier > 0);
            second_tries.for_each(|it| _ = unanswered.remove(&it.path));
            unanswered.is_empty()
        })
        .await
    };
    // So the nodes have sessions of their own in the cells that will die.
    until_tried_again(ping_all(&[0, 1, 2, 3, 4, 5], "before", 200).await, "before the deaths").await;

    let mut cells = Vec::new();
    until("word of every cell's voters", async || {
        cells = cluster.status().await["cells"].as_array().unwrap().clone();
        cells.iter().filter(|cell| cell["voters"].as_array().is_some_and(|it| it.len() == 3)).count() == 12
    })
    .await;
    let dead_with = |pair: &[usize; 2]| {
        let has =
            |cell: &Value, node| cell["voters"].as_array().unwrap().contains(&json!(cluster.node(node).name));
        cells.iter().filter(|cell| pair.iter().all(|&node| has(cell, node))).count()
    };
    let pairs = (0..6).flat_map(|second| (0..second).map(move |first| [first, second]));
    let pair = pairs.filter(|pair| dead_with(pair) > 0).min_by_key(dead_with).unwrap();
    cluster.crash(&pair, Crash::Kill).await;
    let living = Vec::from_iter((0..6).filter(|node| !pair.contains(node)));
    until_tried_again(ping_all(&living, "meanwhile", 300).await, "the moment of the deaths").await;
    until("the dead cells to have no leaders", async || {
        let status = cluster.command(&["status", "--cluster", "DIR", "--json"]).prints().await;
        let cells = serde_json::from_str::<Value>(&status).unwrap()["cells"].take();
        cells.as_array().unwrap().iter().filter(|cell| cell["leader"].is_null()).count() == dead_with(&pair)
    })
    .await;
    until_tried_again(ping_all(&living, "after", 300).await, "after the deaths").await;
    let keys = BTreeSet::from_iter(payments.charges().into_iter().map(|it| (it.path, it.idempotency_key)));
    assert_eq!(keys.len(), BTreeMap::from_iter(keys).len(), "a call has two keys");
}

#[tokio::test]
async fn dead_cells_hold_up_no_call_of_the_living_in_a_game_that_tracks_no_accounts() {
    every_call_that_commits_beside_dead_cells_is_sent_and_tried_again(false).await;
}

#[tokio::test]
async fn dead_cells_hold_up_no_call_of_the_living_in_a_game_that_tracks_accounts() {
    every_call_that_commits_beside_dead_cells_is_sent_and_tried_again(true).await;
}

async fn erase(cluster: &Cluster, account: &str) {
    let (op, account) =
        (Client::open(cluster.options(0, "dev-operator:op")).await.unwrap(), json!({"account": account}));
    call::<()>(&op, "erase", account.clone()).await;
    until("the erasure", async || !call::<bool>(&op, "is_being_erased", account.clone()).await).await;
}

#[tokio::test]
async fn an_erasure_goes_to_each_of_its_accounts_calls_in_a_spread_world() {
    let (payments, cluster) = (Payments::start(|_| None).await, Cluster::new(SHOP));
    let up = cluster.up_command(&["--nodes", "3", "--cells-per-node", "2", "--", "--placement", "even"]);
    up.env("SHOP_PAYMENTS", Some(&payments.url)).env("SHOP_PATIENT", Some("1")).succeeds().await;
    for session in 0..30 {
        call::<()>(&cluster.client(session % 3, "annabel").await, "ping", json!({})).await;
    }
    erase(&cluster, "annabel").await;
    let calls = export(&cluster, "@call").await;
    let calls = Vec::from_iter(calls.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(Vec::from_iter(calls.iter().map(|it| &it["value"]["caller"])), ["#erased"; 30]);
    let sixth_of = |it: &Value| unzoned::Key::from(it["key"].as_str().unwrap()).slot().0 * 6 / unzoned::SLOTS;
    assert!(BTreeSet::from_iter(calls.iter().map(sixth_of)).len() > 1, "all calls were made in one cell");
}

/// Returns a reader that has just got an event of annabel's, and the arguments of that read.
async fn read_an_event(cluster: &Cluster) -> (Client, Value) {
    let event = json!({"key": "stall of annabel", "from": 0, "count": 1, "commits": true});
    call::<()>(&cluster.client(0, "annabel").await, "report", event).await;
    let reader = Client::open(cluster.options(0, "dev-operator:reader")).await.unwrap();
    let read = json!({"topic": "sales", "reader": "audit", "part": 8});
    until("the event", async || {
        call::<Value>(&reader, "$read_events", read.clone()).await["events"] != json!([])
    })
    .await;
    (reader, read)
}

#[tokio::test]
async fn an_erasure_takes_its_event_out_of_the_last_batches_of_readers_that_have_stopped_and_they_can_go_on()
{
    let cluster = shop(&Payments::start(|_| None).await, &[]).await;
    let mut readers = Vec::new();
    for _ in 0..5 {
        readers.push(read_an_event(&cluster).await);
    }
    erase(&cluster, "annabel").await;
    assert!(
        !is_in_a_backup(&cluster, "stall of annabel").await,
        "a reader's session has an erased account's event"
    );
    for (reader, read) in readers {
        assert_eq!(call::<Value>(&reader, "$read_events", read).await["events"], json!([]));
    }
}

#[tokio::test]
async fn a_read_that_is_sent_again_gets_the_same_batch_until_an_account_in_that_is_erased() {
    let cluster = shop(&Payments::start(|_| None).await, &[]).await;
    let ((_, read), url, token) = (read_an_event(&cluster).await, cluster.node(0).url, "dev-operator:slow");
    let ((mut socket, session), mut seq, mut first) = (Socket::open(&url, token).await, 0, Value::Null);
    until("a batch", async || {
        seq += 1;
        first = socket.task(seq, "$read_events", read.clone()).await;
        first["type"] == "committed"
    })
    .await;
    let repeat =
        async || Socket::resume(&url, token, &session).await.0.task(seq, "$read_events", read.clone()).await;

    erase(&cluster, "bertrand").await;
    assert_eq!(repeat().await, first);
    erase(&cluster, "annabel").await;
    assert_eq!(repeat().await["code"], "refused");
}

async fn send_with_an_id(client: &Client, task: &str, args: &Value, id: &str) -> Value {
    loop {
        match client.send(Call::new(task, args).unwrap().with_id(id)).await {
            Err(error) if is_unavailable(&error) => {}
            reply => return reply.unwrap().decode().unwrap(),
        }
    }
}

/// Returns how many events it got.
async fn read_with_an_id(reader: &Client, read: &Value) -> usize {
    send_with_an_id(reader, "$read_events", read, "monday").await["events"].as_array().unwrap().len()
}

#[tokio::test]
async fn a_reads_id_keeps_its_batch_until_an_account_in_that_is_erased() {
    let cluster = shop(&Payments::start(|_| None).await, &[]).await;
    let (reader, read) = read_an_event(&cluster).await;
    assert_eq!(read_with_an_id(&reader, &read).await, 1);
    erase(&cluster, "bertrand").await;
    assert!(is_in_a_backup(&cluster, "monday").await);
    erase(&cluster, "annabel").await;
    assert!(!is_in_a_backup(&cluster, "stall of annabel").await, "an id has an erased account's event");
    assert_eq!(read_with_an_id(&reader, &read).await, 0);
}

#[tokio::test]
async fn an_erasure_finds_a_batch_that_a_reader_got_by_repeating_an_id() {
    let cluster = shop(&Payments::start(|_| None).await, &[]).await;
    let (reader, read) = read_an_event(&cluster).await;
    for _ in 0..2 {
        assert_eq!(read_with_an_id(&reader, &read).await, 1);
    }
    erase(&cluster, "annabel").await;
    assert!(!is_in_a_backup(&cluster, "stall of annabel").await, "a session has the event");
}

#[tokio::test]
async fn a_build_without_tracking_is_refused_unless_it_goes_on_tracking_and_an_erasure_finds_what_it_read() {
    let cluster = Cluster::new(SHOP);
    let start_with = async |variable, flags: &[&str]| {
        let up = cluster.up_command(&[&["--nodes", "1", "--cells-per-node", "2"], flags].concat());
        up.env(variable, Some("1")).succeeds().await;
        Client::open(cluster.options(0, "dev-operator:reader")).await.unwrap()
    };
    let read_and_stop = async |reader: Client| {
        let read = json!({"topic": "sales", "reader": "audit", "part": 8});
        let events = async || call::<Value>(&reader, "$read_events", read.clone()).await["events"].take();
        until("the event", async || events().await != json!([])).await;
        cluster.down().await;
    };
    let (reader, account) = (start_with("SHOP_KEYED", &[]).await, "stall of annabel");
    call::<()>(&reader, "report", json!({"key": account, "from": 0, "count": 1, "commits": true})).await;
    read_and_stop(reader).await;
    let untracked = Program::new(cluster.node(0).command).env("SHOP_UNTRACKED", Some("1"));
    untracked.fails_saying(&["--track-accounts"]).await;
    read_and_stop(start_with("SHOP_UNTRACKED", &["--", "--track-accounts"]).await).await;
    start_with("SHOP_KEYED", &[]).await;
    erase(&cluster, account).await;
    assert!(!is_in_a_backup(&cluster, account).await, "a session has the event");
}

#[tokio::test]
async fn a_repeat_of_a_reads_id_gets_its_batch_under_any_name_and_an_erasure_finds_that() {
    let cluster = shop(&Payments::start(|_| None).await, &[]).await;
    let (reader, read) = read_an_event(&cluster).await;
    assert_eq!(read_with_an_id(&reader, &read).await, 1);
    let other = Client::open(cluster.options(0, "dev-operator:reader")).await.unwrap();
    let reply = send_with_an_id(&other, "erase", &json!({"account": "bertrand"}), "monday").await;
    assert_eq!(reply["events"][0]["key"], "stall of annabel");
    erase(&cluster, "annabel").await;
    assert!(!is_in_a_backup(&cluster, "stall of annabel").await, "a session has the event");
}

#[tokio::test]
async fn mend_removes_the_batches_that_are_on_no_list_and_no_other_reply() {
    let cluster = shop(&Payments::start(|_| None).await, &[]).await;
    let (reader, read) = read_an_event(&cluster).await;
    read_with_an_id(&reader, &read).await;
    let operator = async || Client::open(cluster.options(0, "dev-operator:old")).await.unwrap();
    let (old, other) = (operator().await, operator().await);
    send_with_an_id(&old, "unlisted_batch", &json!({"key": "stall of bertrand"}), "sunday").await;
    send_with_an_id(&other, "is_being_erased", &json!({"account": "cy"}), "saturday").await;
    assert!(is_in_a_backup(&cluster, "stall of bertrand").await);

    let script = r#"for kind in '$operator_id' '$s'; do
        "$0" export --cluster "$1" --kind $kind | "$0" mend --cluster "$1" --as op $2 || exit
    done"#;
    let mend = |flags| Program::new(["sh", "-c", script, SHOP, cluster.dir().to_str().unwrap(), flags]);
    mend("").fails_saying(&["operator#old", "--read-as"]).await;
    mend("--read-as reader").succeeds().await;
    let kept = send_with_an_id(&other, "unlisted_batch", &json!({"key": "another"}), "sunday").await;
    assert_eq!(kept["events"][0]["key"], "stall of bertrand");
    mend("--read-as reader --read-as old").succeeds().await;
    assert!(!is_in_a_backup(&cluster, "stall of bertrand").await, "a batch is still on no list");
    let ids = export(&cluster, "$operator_id").await;
    assert!(ids.contains("monday") && ids.contains("saturday"), "{ids}");
    assert!(!call::<bool>(&old, "is_being_erased", json!({"account": "cy"})).await);

    let afresh = send_with_an_id(&old, "$read_events", &read, "sunday").await;
    assert_eq!(afresh["events"][0]["key"], "stall of annabel");
    let repeat = Call::new("unlisted_batch", &json!({"key": "another"})).unwrap().with_id("sunday");
    assert_eq!(rejection(other.send(repeat)).await.code, "withdrawn");
    erase(&cluster, "annabel").await;
    assert!(
        !is_in_a_backup(&cluster, "stall of annabel").await,
        "a batch that was read afresh is on no list"
    );
}

#[tokio::test]
async fn an_erasure_does_not_end_while_a_batch_that_is_on_no_list_is_kept() {
    let cluster = Cluster::new(SHOP);
    cluster.up_command(&["--nodes", "1"]).env("SHOP_UNTRACKED", Some("1")).succeeds().await;
    let old = Client::open(cluster.options(0, "dev-operator:old")).await.unwrap();
    send_with_an_id(&old, "unlisted_batch", &json!({"key": "stall of bertrand"}), "sunday").await;
    drop(old);
    cluster.down().await;
    cluster.up(&[]).await;

    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    begin_erasure(&cluster, &op, "bertrand").await;
    let track =
        || cluster.command(&["track-accounts", "--cluster", "DIR", "--as", "op", "--unsigned", "keep"]);
    track().fails_saying(&["operator#old", "--read-as"]).await;
    assert!(is_in_a_backup(&cluster, "stall of bertrand").await);
    assert!(call::<bool>(&op, "is_being_erased", json!({"account": "bertrand"})).await);
    track().args(&["--read-as", "old"]).succeeds().await;
    end_erasure(&op, "bertrand").await;
    assert!(!is_in_a_backup(&cluster, "stall of bertrand").await, "a batch is still on no list");
}

#[tokio::test]
async fn mend_gets_through_sessions_that_are_too_large_for_one_task_to_write() {
    let cluster = shop(&Payments::start(|_| None).await, &[]).await;
    let (reader, read) = read_an_event(&cluster).await;
    let events = json!({"key": "stall of annabel", "from": 0, "count": 255, "commits": true});
    call::<()>(&cluster.client(0, "annabel").await, "report", events).await;
    let batch = async || call::<Value>(&reader, "$read_events", read.clone()).await;
    until("a full batch", async || batch().await["events"][255].is_object()).await;
    // Each session is left with over 1 MiB of batches that are listed.
    for _ in 0..8 {
        let (mut socket, _) = Socket::open(&cluster.node(0).url, "dev-operator:old").await;
        let reads = std::iter::repeat_n(("$read_events", read.clone()), 100);
        let unlisted = ("unlisted_batch", json!({"key": "stall of bertrand"}));
        for (seq, (task, args)) in (1..).zip(reads.chain([unlisted])) {
            assert_eq!(socket.task(seq, task, args).await["type"], "committed");
        }
    }
    assert!(is_in_a_backup(&cluster, "stall of bertrand").await);
    let script = r#""$0" export --cluster "$1" --kind '$s' | "$0" mend --cluster "$1" --as op --read-as old"#;
    Program::new(["sh", "-c", script, SHOP, cluster.dir().to_str().unwrap()]).succeeds().await;
    assert!(!is_in_a_backup(&cluster, "stall of bertrand").await, "a batch is still on no list");
}

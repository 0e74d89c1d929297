//! Bans, erasure, purchases at a real service, events and ranks.

use std::collections::{BTreeMap, BTreeSet};

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Redirect, Response};
use futures_util::future::join_all;
use serde_json::{Value, json};
use unzoned_client::{Call, Client, Error};
use unzoned_e2e::payments::{Charge, Payments};
use unzoned_e2e::{Cluster, Program, Socket, until, within};
use unzoned_shop::purchases::Purchase;

use crate::call;

async fn shop(services: &[&Payments]) -> Cluster {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    let url = |place: usize| services.get(place).map(|service| &*service.url);
    let up = cluster.up_command(&["--cells-per-node", "2"]);
    up.env("SHOP_PAYMENTS", url(0)).env("SHOP_MIRROR", url(1)).succeeds().await;
    cluster
}

async fn operator(cluster: &Cluster) -> Client {
    Client::open(cluster.options(2, "dev-operator:op")).await.unwrap()
}

async fn settled(client: &Client, receipt: &str) -> Purchase {
    let look = async || call::<Purchase>(client, "purchase", json!({"receipt": receipt})).await;
    until("a purchase to settle", async || look().await != Purchase::Pending).await;
    look().await
}

async fn note(client: &Client, id: u32, text: &str) -> (String, u64) {
    let task = Call::new("note", &json!({"text": text})).unwrap().with_id(id);
    within("a note", client.send(task)).await.unwrap().decode().unwrap()
}

#[tokio::test]
async fn a_ban_ends_sessions_and_watches_at_every_node_and_holds_through_a_failover() {
    let cluster = shop(&[]).await;
    let (op, sessions) =
        (operator(&cluster).await, join_all((0..3).map(|node| cluster.client(node, "ann"))).await);
    let mut watches = Vec::from_iter(sessions.iter().map(|client| client.watch("customer/ann").unwrap()));
    for watch in &mut watches {
        assert_eq!(within("a value", watch.changed()).await, Ok(Some(0)));
    }
    assert_eq!(call::<usize>(&op, "ban", json!({"account": "ann"})).await, 3);
    let banned = Error::Refused("you are banned".into());
    for watch in &mut watches {
        assert_eq!(within("the watch's end", watch.changed::<u64>()).await, Err(banned.clone()));
    }
    cluster.kill(0).await;
    for session in sessions.iter().map(Client::session) {
        let exits = async || call::<Value>(&op, "exits", json!({"session": session})).await;
        until("on_leave", async || exits().await == json!(["Ended"])).await;
        assert_eq!(
            Socket::resume(&cluster.node(1).url, "dev:ann", &json!(session)).await.1["code"],
            "unknown_session"
        );
    }
    assert_eq!(Client::open(cluster.options(1, "dev:ann")).await.unwrap_err(), banned);
}

#[tokio::test]
async fn an_erasure_goes_on_through_a_failover_and_a_later_backup_has_no_trace_of_the_account() {
    let cluster = shop(&[]).await;
    let (op, annabel, bob) =
        tokio::join!(operator(&cluster), cluster.client(0, "annabel"), cluster.client(1, "bob"));
    join_all((0..300).map(|id| note(&annabel, id, "her secret"))).await;
    for (client, other) in [(&bob, "annabel"), (&annabel, "bob")] {
        call::<()>(client, "say", json!({"room": "inn", "text": "hello"})).await;
        call::<()>(client, "whisper", json!({"to": other, "text": "her secret"})).await;
    }
    call::<()>(&annabel, "plan", json!({"text": "her secret", "delay_ms": 3_600_000})).await;
    for key in ["annabel", "her secret"] {
        call::<()>(&annabel, "report", json!({"key": key, "from": 0, "count": 300, "commits": true})).await;
    }
    let is_in_backup = async || {
        let text = crate::backups::text_of_a_backup(&cluster).await;
        ["annabel", "her secret", "bob: hello"].map(|words| text.contains(words))
    };
    assert_eq!(is_in_backup().await, [true; 3]);

    call::<()>(&op, "erase", json!({"account": "annabel"})).await;
    cluster.kill(0).await;
    until("the erasure", async || !call::<bool>(&op, "is_being_erased", json!({"account": "annabel"})).await)
        .await;
    assert_eq!(is_in_backup().await, [false, false, true]);
    assert_eq!(note(&cluster.client(1, "annabel").await, 7, "new").await, ("new".into(), 1));
}

/// Fails in each of four ways for every receipt, having taken the request.
fn flaky(charge: &Charge) -> Option<Response> {
    let torn = futures_util::stream::iter([Ok("1"), Err(std::io::Error::other("torn"))]);
    let first = charge.path.bytes().map(usize::from).sum::<usize>();
    match (first + charge.earlier) % 4 {
        _ if charge.earlier >= 4 => Some("1".into_response()),
        0 => None,
        1 => Some(StatusCode::SERVICE_UNAVAILABLE.into_response()),
        2 => Some((StatusCode::TOO_MANY_REQUESTS, [("retry-after", "1")]).into_response()),
        _ => Some(Body::from_stream(torn).into_response()),
    }
}

#[tokio::test]
async fn every_player_of_a_game_with_a_service_is_let_in_at_the_first_try() {
    let cluster = shop(&[&Payments::start(flaky).await]).await;
    for player in 0..70 {
        Socket::open(&cluster.node(0).url, &format!("dev:{player}")).await;
    }
}

#[tokio::test]
async fn purchases_at_a_flaky_service_are_each_delivered_reported_and_ranked_once_through_a_failover() {
    let payments = Payments::start(flaky).await;
    let cluster = shop(&[&payments]).await;
    let buy_all = async |gems: i64| {
        let client = cluster.client(gems as usize % 3, gems).await;
        let receipts = Vec::from_iter((0..gems).map(|number| format!("{gems}-{number}")));
        join_all(receipts.iter().map(|receipt| call::<()>(&client, "buy", json!({"receipt": receipt}))))
            .await;
        for receipt in &receipts {
            assert_eq!(settled(&client, receipt).await, Purchase::Delivered);
        }
        (gems, client)
    };
    let kill = async {
        until("calls to be under way", async || payments.charges().len() > 100).await;
        cluster.kill(0).await;
    };
    let (buyers, ()) = tokio::join!(join_all((1..=20).map(buy_all)), kill);

    let charges = BTreeSet::from_iter(payments.charges().into_iter().map(|it| (it.idempotency_key, it.path)));
    assert_eq!((charges.len(), BTreeMap::from_iter(charges).len()), (210, 210), "one key for each receipt");
    assert!(payments.charges().len() >= 5 * 210);
    let read =
        || cluster.command(&["events", "sales", "--cluster", "DIR", "--as", "op", "--once", "--reader"]);
    let mut events = Vec::<Value>::new();
    until("all events", async || {
        let lines = read().args(&["warehouse", "--", "cat"]).succeeds().await;
        events.extend(lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        events.len() >= 210
    })
    .await;
    for (gems, client) in buyers {
        let key = gems.to_string();
        assert!(events.iter().filter(|event| event["key"] == key).map(|event| &event["body"]).eq(1..=gems));
        assert_eq!(call::<(i64, i64)>(&client, "standing", json!({})).await, (gems, 20 - gems));
    }
    read().args(&["nobody", "--", "cat"]).fails_saying(&["no reader `nobody`"]).await;
}

#[tokio::test]
async fn a_redirect_is_followed_only_to_a_listed_host_and_gets_the_use_of_no_secret_there() {
    let paid = |_: &Charge| Some("1".into_response());
    let (mirror, unlisted) = tokio::join!(Payments::start(paid), Payments::start(paid));
    let urls = (mirror.url.clone(), unlisted.url.clone());
    let payments = Payments::start(move |charge| {
        Some(match &*charge.path {
            "/v1/charge/listed" => Redirect::temporary(&urls.0).into_response(),
            "/v1/charge/unlisted" => Redirect::temporary(&urls.1).into_response(),
            "/v1/charge/loop" => Redirect::temporary("loop").into_response(),
            "/v1/charge/accent" => {
                (StatusCode::SEE_OTHER, [("location", "/reçu".as_bytes())]).into_response()
            }
            "/re%C3%A7u" if charge.secret == "SHOP_PAYMENTS" => "1".into_response(),
            "/v1/charge/found" => (StatusCode::FOUND, [("location", "/receipt")]).into_response(),
            "/v1/charge/other" => Redirect::to("/receipt/later").into_response(),
            "/receipt" => StatusCode::METHOD_NOT_ALLOWED.into_response(),
            "/v1/charge/garbled" => Redirect::to("http://[").into_response(),
            "/v1/charge/nowhere" => StatusCode::FOUND.into_response(),
            "/v1/charge/large" => "1".repeat(200_000).into_response(),
            "/v1/charge/..%2Fa%3Fb%23c" => StatusCode::PAYMENT_REQUIRED.into_response(),
            _ => StatusCode::NOT_FOUND.into_response(),
        })
    });
    let cluster = shop(&[&payments.await, &mirror]).await;
    let client = cluster.client(0, "ann").await;
    let buy = async |receipt: &str| {
        call::<()>(&client, "buy", json!({"receipt": receipt})).await;
        settled(&client, receipt).await
    };
    assert_eq!(buy("purchase/../a?b#c").await, Purchase::Declined(402));
    let (listed, accent) = (buy("listed").await, buy("accent").await);
    assert_eq!(
        (listed, &*mirror.charges()[0].secret, accent),
        (Purchase::Delivered, "", Purchase::Delivered)
    );
    for (receipt, words) in [
        ("unlisted", "does not list"),
        ("loop", "5 times"),
        ("found", "405"),
        ("other", "404"),
        ("garbled", "no address"),
        ("nowhere", "no address"),
        ("large", "bytes"),
    ] {
        assert!(matches!(buy(receipt).await, Purchase::Unknown(why) if why.contains(words)), "{receipt}");
    }
    assert!(unlisted.charges().is_empty() && !mirror.charges()[0].idempotency_key.is_empty());
}

#[tokio::test]
async fn a_world_that_begins_to_track_accounts_can_erase_its_older_sessions_and_ids() {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    cluster.up_command(&[]).env("SHOP_UNTRACKED", Some("1")).succeeds().await;
    let ann = cluster.client(0, "ann").await;
    within("a count", ann.send(Call::new("count", &()).unwrap().with_id(7))).await.unwrap();
    cluster.down().await;
    cluster.up(&[]).await;
    assert_eq!(note(&ann, 8, "old").await, ("old".into(), 1));

    let script = r#""$0" export --cluster "$1" --kind '$id' | "$0" track-ids --cluster "$1" --as op"#;
    let pipe =
        Program::new(["sh", "-c", script, env!("CARGO_BIN_EXE_shop"), cluster.dir().to_str().unwrap()]);
    assert!(pipe.succeeds().await.contains("Tracked 2 ids"));
    track_accounts(&cluster, "keep").await;
    let (op, account) = (operator(&cluster).await, json!({"account": "ann"}));
    call::<()>(&op, "erase", account.clone()).await;
    until("the erasure", async || !call::<bool>(&op, "is_being_erased", account.clone()).await).await;
    assert_eq!(call::<Value>(&op, "exits", json!({"session": ann.session()})).await, json!(["Ended"]));
    assert_eq!(note(&cluster.client(1, "ann").await, 7, "new").await, ("new".into(), 1));
}

/// Has the account erased, and waits until that is stuck for want of `track-accounts`.
pub async fn begin_erasure(cluster: &Cluster, op: &Client, account: &str) {
    call::<()>(op, "erase", json!({"account": account})).await;
    until("the erasure to be stuck", async || {
        let is_under_way = call::<bool>(op, "is_being_erased", json!({"account": account})).await;
        assert!(is_under_way, "the erasure of {account} has ended without what is on no list");
        let listed = cluster.command(&["stuck", "--cluster", "DIR"]).prints().await;
        listed.lines().any(|line| line.contains(&format!("{account:?}")) && line.contains("track-accounts"))
    })
    .await;
}

pub async fn end_erasure(op: &Client, account: &str) {
    until("the erasure", async || !call::<bool>(op, "is_being_erased", json!({"account": account})).await)
        .await;
}

pub async fn track_accounts(cluster: &Cluster, unsigned: &str) {
    cluster
        .command(&["track-accounts", "--cluster", "DIR", "--as", "op", "--unsigned", unsigned])
        .succeeds()
        .await;
}

#[tokio::test]
async fn an_erasure_does_not_end_while_a_session_an_id_or_a_timer_from_a_build_without_tracking_is_kept() {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_shop"));
    cluster.up_command(&["--nodes", "1"]).env("SHOP_UNTRACKED", Some("1")).succeeds().await;
    for (account, task, ids) in
        [("annabel", "count", &[1, 2][..]), ("bertrand", "pong_later", &[]), ("dorothy", "count", &[1])]
    {
        let client = cluster.client(0, account).await;
        call::<()>(&client, task, json!({})).await;
        for &id in ids {
            within("a task", client.send(Call::new(task, &()).unwrap().with_id(id))).await.unwrap();
        }
        client.log_out().await.unwrap();
    }
    let (mut socket, _) = Socket::open(&cluster.node(0).url, "dev:cynthia").await;
    assert_eq!(socket.task(1, "count", json!({})).await["type"], "committed");
    drop(socket);
    cluster.down().await;
    cluster.up(&[]).await;

    let op = Client::open(cluster.options(0, "dev-operator:op")).await.unwrap();
    let erased = ["annabel", "bertrand", "cynthia"];
    for account in erased {
        begin_erasure(&cluster, &op, account).await;
    }
    track_accounts(&cluster, "forget").await;
    for account in erased {
        end_erasure(&op, account).await;
    }
    let left = cluster.command(&["export", "--cluster", "DIR", "--prefix", "$"]).succeeds().await;
    assert!(left.contains("dorothy") && !erased.iter().any(|it| left.contains(it)), "{left}");
}

#[tokio::test]
async fn a_backup_that_a_build_without_tracking_restores_is_no_longer_taken_to_be_tracked() {
    let (old, new) = (Cluster::new(env!("CARGO_BIN_EXE_shop")), Cluster::new(env!("CARGO_BIN_EXE_shop")));
    old.up(&["--nodes", "1"]).await;
    let backup = old.dir().join("backup").display().to_string();
    old.command(&["backup", "--cluster", "DIR", "--to", &backup]).succeeds().await;
    new.up_command(&["--nodes", "1", "--restore", &backup]).env("SHOP_UNTRACKED", Some("1")).succeeds().await;
    new.down().await;
    new.up(&[]).await;
    begin_erasure(&new, &Client::open(new.options(0, "dev-operator:op")).await.unwrap(), "annabel").await;
}

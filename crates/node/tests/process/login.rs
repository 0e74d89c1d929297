//! A node as it is run in earnest: signed tokens, TLS and limits, and no `--insecure`.

use std::fs;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio_tungstenite::connect_async;
use unzoned_client::{Client, Error, Event, Options, Trust};
use unzoned_node::{NodeConfig, Signer};

use crate::world::{World, count, until, within};

const HOUR: Duration = Duration::from_secs(3600);

struct Secured {
    world: World,
    dir: TempDir,
}

fn write_secret(dir: &TempDir, name: &str) {
    fs::write(dir.path().join(name), format!("{:032x}\n", rand::random::<u128>())).unwrap();
}

fn write_certificate(dir: &TempDir, config: &NodeConfig) {
    let made = rcgen::generate_simple_self_signed([config.listen.ip().to_string()]).unwrap();
    fs::write(dir.path().join("cert"), made.cert.pem()).unwrap();
    fs::write(dir.path().join("key"), made.signing_key.serialize_pem()).unwrap();
}

impl Secured {
    async fn start(tls: bool, change: impl Fn(&mut NodeConfig)) -> Secured {
        let dir = tempfile::tempdir().unwrap();
        ["secret", "forger"].iter().for_each(|name| write_secret(&dir, name));
        let world = World::start_with(1, |config| {
            write_certificate(&dir, config);
            (config.insecure, config.token_secret_file) = (false, Some(dir.path().join("secret")));
            [config.tls_cert_file, config.tls_key_file] =
                ["cert", "key"].map(|it| tls.then(|| dir.path().join(it)));
            change(config);
        });
        Secured { world: world.await, dir }
    }

    fn sign(&self, secret: &str, account: &str, operator: bool) -> String {
        Signer::new(&self.dir.path().join(secret), None, None).unwrap().sign(account, operator, HOUR).unwrap()
    }

    fn options(&self, token: String) -> Options {
        let trust = Trust::from_pem(&fs::read(self.dir.path().join("cert")).unwrap()).unwrap();
        Options { trust, ..Options::new([self.world.url(0)], token) }
    }

    async fn open(&self, token: String) -> Result<Client, Error> {
        within(Client::open(self.options(token))).await
    }

    /// The first answer on a new connection, without TLS.
    async fn ask(&self, message: Value) -> Value {
        let (mut socket, _) = connect_async(self.world.url(0)).await.unwrap();
        socket.send(message.to_string().into()).await.unwrap();
        serde_json::from_str(within(socket.next()).await.unwrap().unwrap().to_text().unwrap()).unwrap()
    }
}

#[tokio::test]
async fn a_player_with_a_signed_token_plays_over_tls_in_both_directions_at_any_size() {
    let node = Secured::start(true, |_| {}).await;
    let player = node.open(node.sign("secret", "ann", false)).await.unwrap();
    let long = "é".repeat(100_000);
    let echoes = (0..40).map(|_| player.call::<String, _>("echo", &json!({"text": long})));
    assert!(within(try_join_all(echoes)).await.unwrap().iter().all(|echo| *echo == long));
    assert_eq!(count(&player).await, 1);
    within(player.log_out()).await.unwrap();
}

#[tokio::test]
async fn a_client_without_tls_or_without_trust_in_the_certificate_is_told_why() {
    let node = Secured::start(true, |_| {}).await;
    let plain = connect_async(node.world.url(0).replace("wss:", "ws:")).await.unwrap_err();
    assert!(plain.to_string().contains("400"), "{plain}");

    let options = node.options(node.sign("secret", "ann", false));
    let doubting = Options { trust: Trust::default(), open_timeout: Duration::from_secs(2), ..options };
    let refusal = Client::open(doubting).await.unwrap_err().to_string();
    assert!(refusal.contains("certificate"), "{refusal}");
}

#[tokio::test]
async fn forged_expired_and_development_tokens_are_refused_while_others_play() {
    let node = Secured::start(true, |_| {}).await;
    let player = node.open(node.sign("secret", "ann", false)).await.unwrap();
    let secret = fs::read_to_string(node.dir.path().join("secret")).unwrap();
    let key = jsonwebtoken::EncodingKey::from_secret(secret.trim().as_bytes()).unwrap();
    let expired = jsonwebtoken::encode(&Default::default(), &json!({"sub": "ann", "exp": 1}), &key).unwrap();
    let tokens = [
        (node.sign("forger", "ann", true), "signature"),
        (expired, "expired"),
        ("dev-operator:ann".into(), "only signed tokens"),
        ("a.b.c".into(), "not a signed JWT"),
    ];
    for (played, (token, reason)) in (1..).zip(tokens) {
        let refusal = node.open(token).await.unwrap_err().to_string();
        assert!(refusal.contains(reason) && refusal.contains("bad_token"), "{refusal}");
        assert_eq!(count(&player).await, played);
    }
}

#[tokio::test]
async fn only_the_operator_claim_opens_operators_tasks_and_nothing_opens_scheduled_ones() {
    let node = Secured::start(false, |_| {}).await;
    for (operator, task, is_allowed) in [
        (false, "reset", false),
        (false, "tick", false),
        (true, "reset", true),
        (true, "tick", false),
        (true, "$on_login", false),
    ] {
        let client = node.open(node.sign("secret", "ann", operator)).await.unwrap();
        match within(client.call::<(), _>(task, &json!({}))).await {
            Err(Error::Rejected(why)) => {
                assert!(!is_allowed && ["forbidden", "unknown_task"].contains(&&*why.code))
            }
            other => assert!(is_allowed && other.is_ok()),
        }
    }
}

#[tokio::test]
async fn a_comment_in_the_file_of_secrets_signs_nothing_and_windows_may_have_saved_it() {
    const COMMENT: &str = "# Shared secrets for the login service, newest first";
    let secret = format!("{:032x}", rand::random::<u128>());
    let node = Secured::start(false, |config| {
        let text = format!("\u{feff}{secret}\r\n{COMMENT}\r\n");
        fs::write(config.token_secret_file.as_ref().unwrap(), text).unwrap();
    })
    .await;
    let signed_with = |key: &str| {
        let key = jsonwebtoken::EncodingKey::from_secret(key.as_bytes()).unwrap();
        let claims = json!({"sub": "ann", "exp": 4_000_000_000u64});
        let token = jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap();
        node.ask(json!({"type": "open", "token": token}))
    };
    assert_eq!(signed_with(COMMENT).await["code"], "bad_token");
    assert_eq!(signed_with(&secret).await["type"], "opened");
}

#[tokio::test]
async fn a_session_is_resumed_only_by_its_own_account() {
    let node = Secured::start(false, |_| {}).await;
    let ann = node.open(node.sign("secret", "ann", false)).await.unwrap();
    let resume =
        |token| node.ask(json!({"type": "resume", "token": token, "session": ann.session(), "number": 1}));
    assert_eq!(resume(node.sign("secret", "bob", false)).await["code"], "unknown_session");
    assert_eq!(resume(node.sign("secret", "ann", true)).await["code"], "unknown_session");
    assert_eq!(resume(node.sign("forger", "ann", false)).await["code"], "bad_token");
    assert_eq!(count(&ann).await, 1);
    assert_eq!(resume(node.sign("secret", "ann", false)).await["next"], 2);
}

#[tokio::test]
async fn what_is_sent_while_the_token_is_checked_counts_for_its_account() {
    let node = Secured::start(false, |_| {}).await;
    let (mut socket, _) = connect_async(node.world.url(0)).await.unwrap();
    for message in [
        json!({"type": "open", "token": node.sign("secret", "ann", false)}),
        json!({"type": "listen", "cursors": {"inbox": 0, "channels": {}}}),
        json!({"type": "task", "seq": 1, "name": "greet"}),
    ] {
        socket.feed(message.to_string().into()).await.unwrap();
    }
    socket.flush().await.unwrap();
    until(async || socket.next().await.unwrap().unwrap().to_text().unwrap().contains("hello")).await;
}

#[tokio::test]
async fn a_frame_that_follows_a_good_token_at_once_may_be_larger_than_a_strangers() {
    let node = Secured::start(false, |_| {}).await;
    let (mut socket, _) = connect_async(node.world.url(0)).await.unwrap();
    for message in [
        json!({"type": "open", "token": node.sign("secret", "ann", false)}),
        json!({"type": "ping", "padding": "x".repeat(200_000)}),
    ] {
        socket.feed(message.to_string().into()).await.unwrap();
    }
    socket.flush().await.unwrap();
    until(async || socket.next().await.unwrap().unwrap().to_text().unwrap().contains("pong")).await;
}

#[tokio::test]
async fn a_new_secret_and_a_new_certificate_are_taken_up_without_a_restart() {
    let node = Secured::start(true, |_| {}).await;
    let old = node.sign("secret", "ann", false);
    let player = node.open(old.clone()).await.unwrap();
    write_secret(&node.dir, "secret");
    write_certificate(&node.dir, &node.world.configs[0]);
    until(async || node.open(node.sign("secret", "bob", false)).await.is_ok()).await;
    assert!(node.open(old).await.is_err());
    assert_eq!(count(&player).await, 1);
}

#[tokio::test]
async fn a_new_certificate_is_refused_without_a_panic_while_the_clock_is_beyond_the_year_9999() {
    let node = Secured::start(true, |_| {}).await;
    let player = node.open(node.sign("secret", "ann", false)).await.unwrap();
    // Its token expires with the jump, perhaps before the answer.
    let _: Result<(), _> =
        within(player.call("set_clock", &json!({"ahead_s": 9000 * 366 * 86_400_i64}))).await;
    write_certificate(&node.dir, &node.world.configs[0]);
    node.world.nodes[0].logged("has expired, or is not valid yet").await;
}

#[tokio::test]
async fn an_account_and_an_address_have_only_so_many_connections() {
    let node = Secured::start(false, |config| {
        (config.account_connections, config.address_connections, config.unlimited_from) = (1, 3, vec![]);
        config.address_logins_per_s = 1000;
    });
    let node = node.await;
    let open = |account| node.open(node.sign("secret", account, false));
    let ann = open("ann").await.unwrap();
    let again = node.ask(json!({"type": "open", "token": node.sign("secret", "ann", false)})).await;
    assert!(
        again["code"] == "too_many_connections" && again["message"].to_string().contains("account"),
        "{again}"
    );

    let _others = [open("bob").await.unwrap(), open("cat").await.unwrap()];
    assert!(connect_async(node.world.url(0)).await.is_err());
    within(ann.log_out()).await.unwrap();
    assert_eq!(count(&open("ann").await.unwrap()).await, 1);
}

#[tokio::test]
async fn a_player_who_sends_too_fast_is_slowed_and_loses_nothing() {
    let node = Secured::start(false, |config| config.session_tasks_per_s = Some(20)).await;
    let (slowed, mut was_slowed) = tokio::sync::mpsc::unbounded_channel();
    let options = node.options(node.sign("secret", "ann", false));
    let listener = move |event| _ = matches!(event, Event::Busy { .. }).then(|| slowed.send(()));
    let player = within(Client::open_with(options, listener)).await.unwrap();
    let counts = try_join_all((0..50).map(|_| player.call::<u64, _>("count", &json!({}))));
    assert_eq!(within(counts).await.unwrap(), Vec::from_iter(1..=50));
    assert!(was_slowed.try_recv().is_ok());
}

#[tokio::test]
async fn frames_that_are_no_new_tasks_are_read_no_faster_than_a_players_rate_allows() {
    let node = Secured::start(false, |_| {}).await;
    let (mut socket, _) = connect_async(node.world.url(0)).await.unwrap();
    let began = Instant::now();
    let open = json!({"type": "open", "token": node.sign("secret", "ann", false)});
    socket.send(open.to_string().into()).await.unwrap();
    within(socket.next()).await.unwrap().unwrap();
    // It gets no answer, so it is never a refusal either.
    let padded = json!({"type": "unwatch", "key": "a"}).to_string() + &" ".repeat(100 << 10);
    for frame in std::iter::repeat_n(padded, 60).chain([json!({"type": "ping"}).to_string()]) {
        within(socket.send(frame.into())).await.unwrap();
    }
    assert!(within(socket.next()).await.unwrap().unwrap().to_text().unwrap().contains("pong"));
    // A second's worth at once, and the frame that uses it up.
    let allowed_kib = 2000.0 * (1.0 + began.elapsed().as_secs_f64()) + 200.0;
    assert!(allowed_kib >= 6000.0, "6,000 KiB were read, where {allowed_kib:.0} are allowed");
}

#[tokio::test]
async fn a_watcher_is_sent_every_value_but_no_faster_than_its_rate_allows() {
    let node = Secured::start(false, |_| {}).await;
    let player = node.open(node.sign("secret", "ann", false)).await.unwrap();
    for number in 0..5 {
        within(player.call::<(), _>("write_tome", &json!({"number": number}))).await.unwrap();
    }
    let (mut socket, _) = connect_async(node.world.url(0)).await.unwrap();
    let began = Instant::now();
    let open = json!({"type": "open", "token": node.sign("secret", "ann", false)});
    socket.send(open.to_string().into()).await.unwrap();
    within(socket.next()).await.unwrap().unwrap();
    for _ in 0..8 {
        for number in 0..5 {
            let watch = json!({"type": "watch", "key": format!("tome/{number}")});
            socket.send(watch.to_string().into()).await.unwrap();
        }
        for _ in 0..5 {
            assert!(within(socket.next()).await.unwrap().unwrap().len() > 200 << 10);
        }
    }
    // A second's worth at once, and the values that use it up.
    let allowed_kib = 2000.0 * (1.0 + began.elapsed().as_secs_f64()) + 1000.0;
    assert!(allowed_kib >= 8000.0, "8,000 KiB were sent, where {allowed_kib:.0} are allowed");
}

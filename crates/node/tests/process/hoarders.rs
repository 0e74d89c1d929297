//! Connections that make a node hold memory, or a place at its door, are bounded and keep nobody out.

use bytesize::ByteSize;
use futures_util::future::{join_all, select_all};
use futures_util::{FutureExt, SinkExt, StreamExt};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::connect_async;

use crate::bad_input::{Raw, exchange, fill_with_players};
use crate::game::{group_of, hashes};
use crate::world::{World, count, until, within};

/// So many bytes of a text frame that is to have 256 KiB.
fn unfinished_frame(bytes: usize) -> Vec<u8> {
    [&b"\x81\xff\0\0\0\0\0\x04\0\0\0\0\0\0"[..], &vec![b' '; bytes]].concat()
}

async fn counter(world: &World, name: &str) -> u64 {
    world.status(0).await.counters.get(name).copied().unwrap_or(0)
}

#[tokio::test]
async fn a_stranger_may_send_little_in_one_frame_or_in_many() {
    let world = World::start(1).await;
    for bytes in [unfinished_frame(20_000), b"\x8a\x80mask".repeat(4000)] {
        let mut stranger = Raw::connect(&world).await;
        stranger.0.get_mut().write_all(&bytes).await.unwrap();
        assert_eq!(stranger.answer().await["code"], "too_large");
        assert!(stranger.is_closed().await);
    }
}

#[tokio::test]
async fn an_upgrade_with_endless_headers_is_refused() {
    let world = World::start(1).await;
    let request = |cookie_bytes| {
        let upgrade = "host: x\r\nconnection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13";
        let (key, cookie) = ("sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==", "c".repeat(cookie_bytes));
        format!("GET /play HTTP/1.1\r\n{upgrade}\r\n{key}\r\ncookie: {cookie}\r\n\r\n")
    };
    assert!(!exchange(world.configs[0].listen, request(20_000).as_bytes()).await.contains("101"));

    let (mut browser, mut status) = (TcpStream::connect(world.configs[0].listen).await.unwrap(), [0; 12]);
    browser.write_all(request(12_000).as_bytes()).await.unwrap();
    within(browser.read_exact(&mut status)).await.unwrap();
    assert_eq!(&status, b"HTTP/1.1 101");
}

#[tokio::test]
async fn a_stranger_who_keeps_talking_has_no_longer_to_log_in() {
    let world = World::start(1).await;
    let (mut stranger, mut last) = (Raw::connect(&world).await, json!(null));
    // At this pace, its ten seconds are over well before its bytes are.
    until(async || {
        last = stranger.ask(r#"{"type":"ping"}"#).await;
        last["type"] != "pong"
    })
    .await;
    assert_eq!(last["code"], "login_timeout");
}

#[tokio::test]
async fn strangers_who_have_every_place_make_room_for_a_player_before_or_after_their_upgrade() {
    let world = World::start_with(1, |config| config.max_strangers = 1).await;
    let mut upgraded = Raw::connect(&world).await;
    let first = world.player().await;
    let farewell = upgraded.answer().await;
    assert!(farewell["message"].to_string().contains("others are waiting"), "{farewell}");

    let _mute = TcpStream::connect(world.configs[0].listen).await.unwrap();
    assert_eq!(count(&world.player().await).await, 1);
    assert!(counter(&world, "strangers_evicted").await >= 2);
    assert_eq!(count(&first).await, 2);
}

/// Players keep coming until the stranger is told to leave. That must be for one of them, and not because its time is up.
async fn make_room(world: &World, mut stranger: Raw) {
    let (mut players, mut farewell) = (Vec::new(), None);
    until(async || {
        if let Ok((mut socket, _)) = within(connect_async(world.url(0))).await {
            drop(socket.send(json!({"type": "open", "token": "dev:2"}).to_string().into()).await);
            let answer = within(socket.next()).await;
            players.extend(
                matches!(answer, Some(Ok(it)) if it.to_string().contains("opened")).then_some(socket),
            );
        }
        farewell = farewell.take().or_else(|| stranger.0.next().now_or_never().flatten());
        farewell.is_some() && !players.is_empty()
    })
    .await;
    let farewell = farewell.unwrap().unwrap().to_string();
    assert!(farewell.contains("others are waiting"), "{farewell}");
}

#[tokio::test]
async fn strangers_who_have_every_connection_make_room_for_a_player() {
    let world = World::start_with(1, |config| config.max_connections = 1).await;
    let mut stranger = Raw::connect(&world).await;
    assert_eq!(stranger.ask(r#"{"type":"ping"}"#).await["type"], "pong");
    make_room(&world, stranger).await;
}

#[tokio::test]
async fn a_stranger_who_has_the_last_file_makes_room_for_a_player() {
    let world = World::start(1).await;
    let mut players = fill_with_players(&world).await;
    players.pop();
    let mut stranger = None;
    until(async || {
        stranger = within(connect_async(world.url(0))).await.ok();
        stranger.is_some()
    })
    .await;
    make_room(&world, Raw(stranger.unwrap().0)).await;
}

#[tokio::test]
async fn players_who_sit_on_unfinished_frames_are_disconnected_beyond_the_nodes_limit() {
    let world = World::start_with(1, |config| config.player_buffers = Some(ByteSize::mib(1))).await;
    let player = world.player().await;
    let mut hoarders = join_all((0..20).map(|_| Raw::connect(&world))).await;
    for hoarder in &mut hoarders {
        assert_eq!(hoarder.log_in().await["type"], "opened");
        drop(hoarder.0.get_mut().write_all(&unfinished_frame(250_000)).await);
    }
    while hoarders.len() > 4 {
        let gone = within(select_all(hoarders.iter_mut().map(|it| it.0.next()))).await.1;
        hoarders.remove(gone);
    }
    assert_eq!(count(&player).await, 1);
}

#[tokio::test]
async fn output_that_is_not_read_counts_against_the_same_limit() {
    let world = World::start_with(1, |config| config.player_buffers = Some(ByteSize::mib(1))).await;
    let (player, mut deaf) = (world.player().await, Raw::connect(&world).await);
    deaf.log_in().await;
    // 12 MB: more than the kernel takes, and less than one connection may leave unread.
    let task = json!({"type": "task", "seq": 1, "name": "shout", "args": {}}).to_string();
    for _ in 0..60 {
        deaf.0.feed(task.as_str().into()).await.unwrap();
    }
    deaf.0.flush().await.unwrap();
    until(async || counter(&world, "connections_shed").await > 0).await;
    assert_eq!(count(&player).await, 1);
}

#[tokio::test]
async fn a_player_waits_for_the_connection_of_a_stranger_who_has_just_come() {
    let world = World::start_with(1, |config| config.max_connections = 1).await;
    let mut stranger = Raw::connect(&world).await;
    assert_eq!(stranger.ask(r#"{"type":"ping"}"#).await["type"], "pong");
    let mut player = Raw::connect(&world).await;
    assert_eq!(player.ask(r#"{"type":"open","token":"dev:2"}"#).await["type"], "opened");
}

#[tokio::test]
async fn a_stranger_who_takes_the_last_file_again_and_again_does_not_keep_a_player_out() {
    let world = World::start(1).await;
    let mut players = fill_with_players(&world).await;
    players.pop();
    until(async || {
        let Ok(_stranger) = within(connect_async(world.url(0))).await else { return false };
        let Ok((player, _)) = within(connect_async(world.url(0))).await else { return false };
        Raw(player).ask(r#"{"type":"open","token":"dev:2"}"#).await["type"] == "opened"
    })
    .await;
}

#[tokio::test]
async fn names_that_a_player_has_chosen_to_collide_are_spread_over_a_nodes_tables() {
    let keys = (0..).map(|number| format!("counter/{number}"));
    let keys = Vec::from_iter(keys.filter(|key| group_of(&key.as_str().into()) == 0).take(1000));
    let world = World::start(1).await;
    let player = world.player().await;
    let groups: Vec<u64> = within(player.call("groups_of", &json!({"keys": keys}))).await.unwrap();
    assert!(groups.len() > 200, "a thousand keys are in {} of 256 groups", groups.len());
}

#[tokio::test]
async fn a_game_gets_the_same_hash_of_a_reference_or_a_handle_in_every_process() {
    let world = World::start(1).await;
    let player = world.player().await;
    assert_eq!(within(player.call::<[u64; 3], _>("hash_things", &json!({}))).await.unwrap(), hashes());
}

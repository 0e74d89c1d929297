//! Bad frames, bad clients and bad settings get a clear answer, and harm nobody else.

use std::net::SocketAddr;

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Error, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async};
use unzoned_node::NodeConfig;
use unzoned_protocol::MAX_FRAME_BYTES;

use crate::game::OPEN_FILES;
use crate::world::{World, count, until, within};

/// A client that speaks JSON by hand, and asks for no subprotocol.
pub struct Raw(pub WebSocketStream<MaybeTlsStream<TcpStream>>);

impl Raw {
    pub async fn connect(world: &World) -> Raw {
        Raw(connect_async(world.url(0)).await.unwrap().0)
    }

    pub async fn log_in(&mut self) -> Value {
        self.ask(json!({"type": "open", "token": "dev:2"}).to_string()).await
    }

    pub async fn ask(&mut self, frame: impl Into<Message>) -> Value {
        self.0.send(frame.into()).await.unwrap();
        self.answer().await
    }

    pub async fn answer(&mut self) -> Value {
        serde_json::from_str(within(self.0.next()).await.unwrap().unwrap().to_text().unwrap()).unwrap()
    }

    pub async fn is_closed(&mut self) -> bool {
        matches!(within(self.0.next()).await, Some(Ok(Message::Close(_))))
    }
}

/// Logs players in until one is turned away at the door.
pub async fn fill_with_players(world: &World) -> Vec<Raw> {
    let mut players = Vec::new();
    while let Ok((socket, _)) = within(connect_async(world.url(0))).await {
        let mut player = Raw(socket);
        let open = json!({"type": "open", "token": format!("dev:{}", 100 + players.len())});
        assert_eq!(player.ask(open.to_string()).await["type"], "opened");
        players.push(player);
    }
    players
}

/// Sends bytes, and returns all that comes back before the node hangs up.
pub async fn exchange(address: SocketAddr, bytes: &[u8]) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let mut answer = Vec::new();
    drop(stream.write_all(bytes).await);
    drop(within(stream.read_to_end(&mut answer)).await);
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn a_malformed_frame_gets_an_error_and_the_connection_goes_on() {
    let world = World::start(1).await;
    let mut raw = Raw::connect(&world).await;
    for frame in [Message::text("{"), Message::text("{\"type\": \"dance\"}"), Message::binary(vec![0x80])] {
        assert_eq!(raw.ask(frame).await["code"], "malformed");
    }
    assert_eq!(raw.log_in().await["type"], "opened");
    let answer = raw.ask(json!({"type": "task", "seq": 1, "name": "count", "args": {}}).to_string()).await;
    assert_eq!(answer, json!({"type": "committed", "seq": 1, "reply": 1}));
}

#[tokio::test]
async fn a_frame_that_is_too_large_or_is_no_frame_gets_an_error_before_the_close() {
    let world = World::start(1).await;
    for bytes in [MAX_FRAME_BYTES + 1, 8 << 20] {
        let mut raw = Raw::connect(&world).await;
        assert_eq!(raw.ask("x".repeat(bytes)).await["code"], "too_large");
        assert!(raw.is_closed().await);
    }
    let mut raw = Raw::connect(&world).await;
    raw.0.get_mut().write_all(b"\xf1\x80mask").await.unwrap();
    assert_eq!(raw.answer().await["code"], "malformed");
    assert!(raw.is_closed().await);
    assert_eq!(count(&world.player().await).await, 1);
}

#[tokio::test]
async fn a_wrong_handshake_is_told_what_to_do() {
    let world = World::start(1).await;
    let request = ClientRequestBuilder::new(world.url(0).parse().unwrap()).with_sub_protocol("unzoned.xml");
    let Err(Error::Http(refusal)) = connect_async(request).await else { panic!("it was not refused") };
    assert_eq!(refusal.status(), 400);
    assert!(exchange(world.configs[0].listen, b"GET / HTTP/1.1\r\n\r\n").await.contains("/play"));
}

#[tokio::test]
async fn a_stranger_at_the_admin_port_starts_no_line_in_the_log() {
    let world = World::start(1).await;
    let request = "GET /\u{2028}FORGED HTTP/1.1\r\nhost: stranger.example\r\nconnection: close\r\n\r\n";
    assert!(exchange(world.configs[0].admin_listen, request.as_bytes()).await.contains("403"));
    until(async || world.nodes[0].log().contains("FORGED")).await;
    assert!(!world.nodes[0].log().contains('\u{2028}'), "the log has the stranger's line separator");
}

#[tokio::test]
async fn garbage_on_the_peer_port_is_refused_and_logged() {
    let world = World::start(1).await;
    let noise: Vec<u8> = (0..100_000).map(|_| rand::random()).collect();
    for garbage in [&noise[..], b"GET /metrics HTTP/1.1\r\n\r\n", &[0xff; 16], &[0; 16], b""] {
        assert_eq!(exchange(world.configs[0].peer_listen, garbage).await, "");
    }
    assert_eq!(count(&world.player().await).await, 1);
    world.nodes[0].logged("refused a connection").await;
}

#[tokio::test]
async fn a_client_that_never_reads_is_disconnected_while_others_play() {
    let world = World::start(1).await;
    let player = world.player().await;
    let mut deaf = Raw::connect(&world).await;
    deaf.log_in().await;
    until(async || world.status(0).await.sessions == 2).await;
    // A session holds few answers that are unacknowledged, but gives a finished task's as often as it is asked.
    let task = json!({"type": "task", "seq": 1, "name": "shout", "args": {}}).to_string();
    within(async {
        while deaf.0.send(task.as_str().into()).await.is_ok() {
            count(&player).await;
        }
    })
    .await;
    until(async || count(&player).await > 0 && world.status(0).await.sessions == 1).await;
}

#[tokio::test]
async fn a_client_that_floods_does_not_shut_out_the_others() {
    let world = World::start(1).await;
    let mut flooder = Raw::connect(&world).await;
    flooder.log_in().await;
    let pongs = b"\x8a\x80mask".repeat(100_000);
    let flood = async { while flooder.0.get_mut().write_all(&pongs).await.is_ok() {} };
    let play = async {
        let player = world.player().await;
        for expected in 1..=50 {
            assert_eq!(count(&player).await, expected);
        }
    };
    tokio::select! {
        () = flood => panic!("pongs are no reason to disconnect"),
        () = play => {}
    }
}

#[tokio::test]
async fn a_taken_port_or_folder_stops_the_newcomer_and_not_the_owner() {
    let world = World::start(1).await;
    let same_folder = NodeConfig { name: "twin".into(), ..world.configs[0].clone() };
    let same_port = NodeConfig { data: same_folder.data.with_extension("new"), ..same_folder.clone() };
    for (config, advice) in [(same_folder, "pass another --data"), (same_port, "pass another --listen")] {
        let mut newcomer = world.spawn(&config);
        assert!(!newcomer.ending().await.success());
        assert!(newcomer.log().contains(advice));
    }
    assert_eq!(count(&world.player().await).await, 1);
    let counted =
        async || world.get(0, "metrics").await.unwrap().contains("unzoned_gateway_tasks_answered_total 1\n");
    until(counted).await;
}

#[tokio::test]
async fn dev_tokens_are_refused_without_the_insecure_flag() {
    let mut world = World::start(1).await;
    world.nodes[0].signal("INT");
    assert!(world.nodes[0].ending().await.success());
    world.nodes[0] = world.spawn(&NodeConfig { insecure: false, ..world.configs[0].clone() });
    world.ready().await;
    assert_eq!(Raw::connect(&world).await.log_in().await["code"], "bad_token");
}

#[tokio::test]
async fn more_players_than_the_node_has_files_for_are_turned_away_and_leave_it_some() {
    let world = World::start(1).await;
    let player = world.player().await;
    let crowd = fill_with_players(&world).await;
    assert!(exchange(world.configs[0].listen, b"").await.contains("503"));
    assert!(crowd.len() < OPEN_FILES as usize * 3 / 4);
    assert_eq!(count(&player).await, 1);
    assert!(world.status(0).await.ready);
}

#[tokio::test]
async fn strangers_at_every_port_leave_the_node_files_of_its_own() {
    let world = World::start(1).await;
    let (player, config) = (world.player().await, &world.configs[0]);
    let (_players, mut strangers) = (fill_with_players(&world).await, Vec::new());
    for _ in 0..OPEN_FILES / 4 {
        for port in [config.admin_listen, config.peer_listen] {
            strangers.push(tokio::net::TcpStream::connect(port).await.unwrap());
        }
    }
    // This is answered only once all before it have been accepted.
    assert!(within(world.get(0, "healthz")).await.is_some());
    let open = world.nodes[0].open_files();
    assert!(open < OPEN_FILES as usize * 7 / 8, "strangers have brought it to {open} files");
    assert_eq!(count(&player).await, 1);
}

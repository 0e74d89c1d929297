//! How a player's WebSocket is kept alive, and how it ends.

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async};
use unzoned_client::{Client, Options};

use crate::world::{World, until, within};

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

fn text(message: Value) -> Message {
    message.to_string().into()
}

async fn log_in(world: &World, token: &str) -> Socket {
    let mut socket = connect_async(world.url(0)).await.unwrap().0;
    socket.send(text(json!({"type": "open", "token": token}))).await.unwrap();
    let answer = within(socket.next()).await.unwrap().unwrap();
    assert!(answer.to_string().contains("opened"), "{answer}");
    socket
}

async fn close_code(mut socket: Socket, last: Message) -> u16 {
    // A node may hang up in the middle of a frame.
    drop(socket.send(last).await);
    loop {
        if let Message::Close(frame) = within(socket.next()).await.unwrap().unwrap() {
            return frame.unwrap().code.into();
        }
    }
}

#[tokio::test]
async fn a_close_has_the_code_of_its_reason() {
    let world = World::start_with(1, |config| config.max_connections = 10).await;
    let raw = |bytes: &'static [u8], data| Message::Frame(Frame::message(bytes, OpCode::Data(data), true));
    for (last, code) in [
        (text(json!({"type": "logout"})), 1000),
        (Message::Close(None), 1000),
        (Message::Close(Some(CloseFrame { code: 4321.into(), reason: "bye".into() })), 4321),
        (raw(b"{}", Data::Continue), 1002),
        (raw(b"\xff", Data::Text), 1007),
        (" ".repeat(300_000).into(), 1009),
    ] {
        let mut socket = log_in(&world, "dev:1").await;
        // An error that closes nothing has no say in it.
        socket.send(text(json!({"type": "dance"}))).await.unwrap();
        assert_eq!(close_code(socket, last).await, code);
    }
    let stranger = async || connect_async(world.url(0)).await.unwrap().0;
    assert_eq!(close_code(stranger().await, text(json!({"type": "open", "token": "forged"}))).await, 1008);

    let mut crowd = Vec::new();
    for _ in 0..10 {
        crowd.push(log_in(&world, "dev:1").await);
    }
    assert_eq!(close_code(stranger().await, text(json!({"type": "ping"}))).await, 1013);
}

/// Its socket stays open and its kernel answers, as a proxy's would.
#[tokio::test]
async fn a_player_who_answers_no_ping_is_dropped_and_one_who_only_answers_pings_stays() {
    let world = World::start_with(1, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    let operator = within(Client::open(Options::new([world.url(0)], "dev-operator:op"))).await.unwrap();
    let diary = async |of| operator.call::<Vec<String>, _>("diary", &json!({"of": of})).await.unwrap();
    let (mut hidden, _vanished) = (log_in(&world, "dev:hidden").await, log_in(&world, "dev:vanished").await);
    let answers_pings = async {
        loop {
            assert!(hidden.next().await.unwrap().unwrap().is_ping());
        }
    };
    tokio::select! {
        () = until(async || diary("vanished").await == ["login", "drop", "Expired"]) => {}
        () = answers_pings => {}
    }
    assert_eq!(diary("hidden").await, ["login"]);
    assert_eq!(world.status(0).await.counters["connections_silent"], 1);
}

//! Logins that reach a node after their client has given them up. See journal/bugs/abandoned-login-kicks-the-player.md.

use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::{Request, Response};
use tokio_tungstenite::tungstenite::http::header::SEC_WEBSOCKET_PROTOCOL;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, accept_hdr_async, connect_async};
use unzoned_client::{Client, Encoding, Options};

use crate::world::{World, within};

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

/// `None` once the connection has ended.
async fn next_message(socket: &mut Socket) -> Option<Message> {
    loop {
        let message = within(socket.next()).await?.ok()?;
        if message.is_text() && message != r#"{"type":"ping"}"#.into() {
            return Some(message);
        }
    }
}

/// Relays a client's messages until one has this type, and then hangs up on the client. Returns that message, unsent,
/// with the connection to the node.
#[allow(clippy::result_large_err, reason = "the library chooses the callback's type")]
async fn hold_back(kind: &str, door: &TcpListener, url: String) -> (Message, Socket) {
    let agree = |_: &Request, mut response: Response| {
        response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, "unzoned.json".parse().unwrap());
        Ok(response)
    };
    'connections: loop {
        let stream = MaybeTlsStream::Plain(door.accept().await.unwrap().0);
        let Ok(mut client) = accept_hdr_async(stream, agree).await else { continue };
        let mut node = connect_async(&url).await.unwrap().0;
        while let Some(message) = next_message(&mut client).await {
            if message.to_string().contains(&format!(r#""type":"{kind}""#)) {
                return (message, node);
            }
            drop(node.send(message).await);
            let Some(answer) = next_message(&mut node).await else { continue 'connections };
            drop(client.send(answer).await);
        }
    }
}

#[tokio::test]
async fn on_login_runs_once_for_a_client_whichever_step_of_its_login_comes_late() {
    let world = World::start_with(1, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    for kind in ["open", "confirm"] {
        let (door, url) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), world.url(0));
        let mut options =
            Options::new([format!("ws://{}/play", door.local_addr().unwrap())], format!("dev:{kind}"));
        options.encoding = Encoding::Json;
        let (hand_over, held) = oneshot::channel();
        let address = world.configs[0].listen;
        tokio::spawn(async move {
            drop(hand_over.send(hold_back(kind, &door, url).await));
            while let Ok((mut client, _)) = door.accept().await {
                let mut node = TcpStream::connect(address).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut client, &mut node).await });
            }
        });
        let player = within(Client::open(options)).await.unwrap();

        let (late, mut node) = within(held).await.unwrap();
        drop(node.send(late).await);
        let answer = next_message(&mut node).await;
        let diary: Vec<String> = within(player.call("diary", &json!({"of": kind}))).await.unwrap();
        let logins = diary.iter().filter(|it| *it == "login").count();
        assert_eq!(logins, 1, "a late `{kind}` got {answer:?}, and the hooks were {diary:?}");
    }
}

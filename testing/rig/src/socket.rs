//! A bare connection that speaks JSON, for saying what a well-behaved client never would.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::ClientRequestBuilder;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use crate::within;

pub struct Socket(WebSocketStream<MaybeTlsStream<TcpStream>>);

impl Socket {
    pub async fn connect(url: &str) -> Socket {
        let request = ClientRequestBuilder::new(url.parse().unwrap()).with_sub_protocol("unzoned.json");
        Socket(within("a connection", tokio_tungstenite::connect_async(request)).await.unwrap().0)
    }

    /// Sends an `open` or a `resume`, again if the node is `unavailable`, and returns the answer.
    ///
    /// Unless it has a `number`, even a null one, each try gets one that is higher than all before it.
    pub async fn log_in(url: &str, mut message: Value) -> (Socket, Value) {
        static NUMBERS: AtomicU64 = AtomicU64::new(1);
        let needs_numbers = message["type"] == "resume" && message.get("number").is_none();
        within("an answer to a login", async {
            loop {
                if needs_numbers {
                    message["number"] = NUMBERS.fetch_add(1, Ordering::Relaxed).into();
                }
                let mut socket = Socket::connect(url).await;
                socket.send(message.to_string()).await;
                let answer = socket.receive().await;
                if answer["code"] != "unavailable" {
                    return (socket, answer);
                }
            }
        })
        .await
    }

    /// A new session, and its name.
    pub async fn open(url: &str, token: &str) -> (Socket, Value) {
        let (socket, answer) = Socket::log_in(url, json!({"type": "open", "token": token})).await;
        assert_eq!((&answer["type"], &answer["next"]), (&json!("opened"), &json!(1)), "{answer}");
        (socket, answer["session"].clone())
    }

    pub async fn resume(url: &str, token: &str, session: &Value) -> (Socket, Value) {
        Socket::log_in(url, json!({"type": "resume", "token": token, "session": session})).await
    }

    /// A string goes in a text frame, and bytes in a binary one.
    pub async fn send(&mut self, frame: impl Into<Message>) {
        // A node may hang up in the middle of a frame. What it said first is still there to be received.
        let _ = self.0.send(frame.into()).await;
    }

    /// The next message, or null once the connection has ended.
    pub async fn receive(&mut self) -> Value {
        loop {
            match within("a message", self.0.next()).await {
                Some(Ok(Message::Text(text))) => return serde_json::from_str(&text).unwrap(),
                Some(Ok(Message::Ping(_) | Message::Pong(_))) => {}
                _ => return Value::Null,
            }
        }
    }

    /// Sends a task, again if the node is `busy`, and returns the answer.
    pub async fn task(&mut self, seq: u64, name: &str, args: Value) -> Value {
        let task = json!({"type": "task", "seq": seq, "name": name, "args": args}).to_string();
        within("a final answer", async {
            loop {
                self.send(task.as_str()).await;
                let answer = self.receive().await;
                let Some(pause_ms) = answer["retry_after_ms"].as_u64() else { return answer };
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            }
        })
        .await
    }
}

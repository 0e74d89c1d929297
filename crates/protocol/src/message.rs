//! What clients and gateways say to each other, whatever the encoding.

use bytes::Bytes;
use smol_str::SmolStr;

use crate::{
    Cursors, Delivery, MAX_ID_BYTES, MAX_KEY_BYTES, MAX_NAME_BYTES, MAX_TOKEN_BYTES, Malformed, Trail,
};

/// A task's place in its session, from 1.
pub type Seq = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientMessage {
    /// Starts a session.
    Open {
        token: String,
        /// The client would like to be sent [`ServerMessage::Move`].
        moves: bool,
        /// It answers [`ServerMessage::Made`]. Otherwise `on_login` may run for an `open` that it has given up.
        confirms: bool,
    },
    /// The answer to [`ServerMessage::Made`]: the client knows the session, and opens no other while that exists.
    Confirm,
    /// Takes a session over from its earlier connections.
    Resume {
        token: String,
        session: SmolStr,
        moves: bool,
        /// From the [`ServerMessage::Move`] that this follows.
        cell: Option<u32>,
        /// From 1, and higher than that of the session's earlier resumes, so that one which comes late can be refused.
        number: u64,
    },
    Task(Task),
    /// Asks for the account's messages, from these cursors or from now.
    Listen {
        cursors: Option<Cursors>,
        trail: Trail,
    },
    /// Ends the session for good, after the tasks before it.
    Logout,
    /// For clients that cannot send a WebSocket ping, as in a browser.
    Ping,
    /// Asks for `Changed`, now and after commits, for as long as the connection lasts.
    Watch {
        key: String,
    },
    Unwatch {
        key: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Task {
    pub seq: Seq,
    pub name: SmolStr,
    /// A MessagePack map.
    pub args: Bytes,
    /// The client has every answer up to this one. 0 says nothing.
    pub ack: Seq,
    /// The caller's own id for the task. An integer on the wire is its decimal digits here.
    pub id: Option<SmolStr>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ServerMessage {
    /// The game has hooks, and the session is not logged in until the client says so. Only for a client that `confirms`.
    Made { session: SmolStr },
    /// `next` is the first task that has not finished.
    Opened { session: SmolStr, next: Seq },
    /// Final and durable. `reply` is MessagePack.
    Committed { seq: Seq, reply: Bytes },
    /// Final. The task changed nothing, and its number is used up.
    Rejected { seq: Seq, code: SmolStr, message: String },
    /// The task was not admitted. Send it again, with those that follow it.
    Busy { seq: Seq, retry_after_ms: u64 },
    /// Only for a connection that listens.
    Delivery(Delivery),
    /// A hint: tasks would be answered sooner at the node with this `host:port`. Only for a client that `moves`.
    Move { address: SmolStr, cell: u32 },
    /// The session has ended, as the client asked.
    LoggedOut,
    /// The answer to `Ping`.
    Pong,
    /// What the game shows of a watched object, as MessagePack. `None` if the object does not exist.
    Changed { key: SmolStr, value: Option<Bytes> },
    /// A watch was refused, or is over. On the wire it is an `error` with a `key`.
    WatchEnded { key: SmolStr, code: SmolStr, message: String },
    /// The session has been resumed on another connection, and this one is closed. On the wire it is an `error`.
    Superseded {
        /// Of the numbers of the resumes that the session has taken.
        highest: u64,
    },
    /// Never an answer to a task. The codes are in [`code`].
    Error { code: SmolStr, message: String },
}

impl ClientMessage {
    /// Checks what the message's types do not: mostly the lengths of its strings.
    pub(crate) fn check(&self) -> Result<(), Malformed> {
        let at_most = |field: &str, text: &str, most: usize| match text.len() {
            length if length > most => {
                Err(Malformed::new(format!("`{field}` is {length} bytes; the most is {most}")))
            }
            _ => Ok(()),
        };
        match self {
            ClientMessage::Open { token, .. } => at_most("token", token, MAX_TOKEN_BYTES),
            ClientMessage::Resume { number: 0, .. } => Err(Malformed::new(
                "a resume needs a `number`: 1 for a session's first, and a higher one for each after it",
            )),
            ClientMessage::Resume { token, session, .. } => {
                at_most("token", token, MAX_TOKEN_BYTES).and(at_most("session", session, MAX_NAME_BYTES))
            }
            ClientMessage::Listen { cursors, trail } => {
                cursors.as_ref().map_or(Ok(()), Cursors::check).and(trail.check())
            }
            ClientMessage::Confirm | ClientMessage::Logout | ClientMessage::Ping => Ok(()),
            ClientMessage::Task(task) => match task.id.as_deref() {
                Some("") => Err(Malformed::new("`id` is empty; leave it out, or give the task an id")),
                id => at_most("name", &task.name, MAX_NAME_BYTES).and(at_most(
                    "id",
                    id.unwrap_or(""),
                    MAX_ID_BYTES,
                )),
            },
            ClientMessage::Watch { key } | ClientMessage::Unwatch { key } => {
                at_most("key", key, MAX_KEY_BYTES)
            }
        }
    }
}

impl ServerMessage {
    pub fn error(code: &str, message: impl Into<String>) -> ServerMessage {
        ServerMessage::Error { code: code.into(), message: message.into() }
    }
}

/// The codes of [`ServerMessage::Error`].
pub mod code {
    /// Trying again, later or at another node, may help. The connection is closed.
    pub const UNAVAILABLE: &str = "unavailable";
    /// The token was refused. The connection is closed.
    pub const BAD_TOKEN: &str = "bad_token";
    /// The game refused the login, and the message is its own. The connection is closed.
    pub const REFUSED: &str = "refused";
    /// The account has opened too many sessions of late. A resume never gets this. The connection is closed.
    pub const OVER_QUOTA: &str = "over_quota";
    /// The session never existed, has expired, or is another account's. The connection is closed.
    pub const UNKNOWN_SESSION: &str = "unknown_session";
    /// That of [`ServerMessage::Superseded`](super::ServerMessage::Superseded).
    pub const SUPERSEDED: &str = "superseded";
    /// The client did not log in soon enough. The connection is closed.
    pub const LOGIN_TIMEOUT: &str = "login_timeout";
    /// The account has as many connections to this node as it may. The connection is closed.
    pub const TOO_MANY_CONNECTIONS: &str = "too_many_connections";
    /// The frame is over the size limit. The connection is closed.
    pub const TOO_LARGE: &str = "too_large";
    /// The frame is not a message of the protocol, and was ignored.
    pub const MALFORMED: &str = "malformed";
    /// A task came before `open` or `resume`, or after `logout`, and was ignored.
    pub const NOT_OPEN: &str = "not_open";
    /// A second `open` or `resume` came on one connection, and was ignored.
    pub const ALREADY_OPEN: &str = "already_open";
    /// A second `listen` came on one connection, and was ignored.
    pub const ALREADY_LISTENING: &str = "already_listening";
    /// A task was sent again after its answer had been acknowledged. It does not run again.
    pub const FORGOTTEN: &str = "forgotten";
    /// The connection, or its node, has as many watches as it may.
    pub const TOO_MANY_WATCHES: &str = "too_many_watches";
}

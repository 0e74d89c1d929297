//! Messages to frames and back.

use crate::fields::Fields;
use crate::frame::Frame;
use crate::{ClientMessage, MAX_DEPTH, MAX_FRAME_BYTES, ServerMessage, code, payload, skim};

/// Replies come from the game, not from strangers, so they may be as deep as the stack safely allows.
const MAX_REPLY_DEPTH: usize = 1000;

/// How a connection spells its messages. JSON goes in text frames, and MessagePack in binary ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    Json,
    #[default]
    MessagePack,
}

/// A frame is not a message of the protocol, or a message cannot be put in a frame.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Malformed {
    /// `code::MALFORMED` or `code::TOO_LARGE`.
    pub code: &'static str,
    pub message: String,
}

impl Malformed {
    pub(crate) fn new(problem: impl std::fmt::Display) -> Malformed {
        // Decoders quote what they could not read, which may be most of a frame.
        let message = problem.to_string().chars().take(300).collect();
        Malformed { code: code::MALFORMED, message }
    }

    /// For a driver whose WebSocket library has refused a frame for its size.
    pub fn too_large() -> Malformed {
        let message =
            format!("a frame may be {MAX_FRAME_BYTES} bytes at most; split the work into more tasks");
        Malformed { code: code::TOO_LARGE, message }
    }
}

impl Encoding {
    pub const ALL: [Encoding; 2] = [Encoding::MessagePack, Encoding::Json];

    /// The name of the WebSocket subprotocol.
    pub const fn subprotocol(self) -> &'static str {
        match self {
            Encoding::Json => "unzoned.json",
            Encoding::MessagePack => "unzoned.msgpack",
        }
    }

    pub fn from_subprotocol(name: &str) -> Option<Encoding> {
        Encoding::ALL.into_iter().find(|encoding| encoding.subprotocol() == name)
    }

    /// Reads a stranger's frame, and checks it against every limit.
    pub fn decode_client(self, frame: &[u8]) -> Result<ClientMessage, Malformed> {
        if frame.len() > MAX_FRAME_BYTES {
            return Err(Malformed::too_large());
        }
        match (self == Encoding::MessagePack)
            .then(|| skim::usual_task(frame))
            .flatten()
            .map(ClientMessage::Task)
        {
            Some(task) => task.check().map(|()| task),
            None => Fields::read(self, frame, MAX_DEPTH)?.into_client(),
        }
    }

    pub fn decode_server(self, frame: &[u8]) -> Result<ServerMessage, Malformed> {
        // No JSON starts like a MessagePack map.
        let encoding = if matches!(frame, [0x80..=0x8f, ..]) { Encoding::MessagePack } else { self };
        skim::usual_commit(frame)
            .map_or_else(|| Fields::read(encoding, frame, MAX_REPLY_DEPTH)?.into_server(), Ok)
    }

    /// How a connection with this encoding is sent the message. What is [near](crate::near) always comes as MessagePack.
    #[inline]
    pub fn of(self, message: &ServerMessage) -> Encoding {
        match message {
            ServerMessage::Changed { key, .. } if crate::near::space_of(key).is_some() => {
                Encoding::MessagePack
            }
            _ => self,
        }
    }

    /// For JSON, the bytes are UTF-8.
    pub fn encode_server(self, message: &ServerMessage) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(128);
        self.append_server(message, &mut bytes);
        bytes
    }

    /// As [`Encoding::encode_server`], at the end of `bytes`.
    pub fn append_server(self, message: &ServerMessage, bytes: &mut Vec<u8>) {
        let frame = Frame::new(self.of(message), bytes);
        match message {
            ServerMessage::Delivery(delivery) => delivery.frame(frame),
            ServerMessage::Made { session } => frame.kind("made").field("session", session),
            ServerMessage::Opened { session, next } => {
                frame.kind("opened").field("session", session).field("next", next)
            }
            ServerMessage::Committed { seq, reply } => {
                frame.kind("committed").field("seq", seq).payload("reply", reply)
            }
            ServerMessage::Rejected { seq, code, message } => {
                frame.kind("rejected").field("seq", seq).field("code", code).field("message", message)
            }
            ServerMessage::Busy { seq, retry_after_ms } => {
                frame.kind("busy").field("seq", seq).field("retry_after_ms", retry_after_ms)
            }
            ServerMessage::Move { address, cell } => {
                frame.kind("move").field("address", address).field("cell", cell)
            }
            ServerMessage::LoggedOut => frame.kind("logged_out"),
            ServerMessage::Pong => frame.kind("pong"),
            ServerMessage::Changed { key, value } => frame
                .kind("changed")
                .field("key", key)
                .payload("value", value.as_deref().unwrap_or(payload::NIL)),
            ServerMessage::WatchEnded { key, code, message } => {
                frame.kind("error").field("key", key).field("code", code).field("message", message)
            }
            ServerMessage::Superseded { highest } => frame
                .kind("error")
                .field("code", code::SUPERSEDED)
                .field("message", "the session has been resumed on another connection")
                .field("highest", highest),
            ServerMessage::Error { code, message } => {
                frame.kind("error").field("code", code).field("message", message)
            }
        }
        .finish()
    }

    /// Fails for a message that a gateway would not take.
    pub fn encode_client(self, message: &ClientMessage) -> Result<Vec<u8>, Malformed> {
        let mut bytes = Vec::with_capacity(128);
        self.append_client(message, &mut bytes).map(|()| bytes)
    }

    /// As [`Encoding::encode_client`], at the end of `bytes`. After an error, those are of no use.
    pub fn append_client(self, message: &ClientMessage, bytes: &mut Vec<u8>) -> Result<(), Malformed> {
        message.check()?;
        let start = bytes.len();
        let frame = Frame::new(self, bytes);
        match message {
            ClientMessage::Open { token, moves, confirms } => {
                let frame = frame.kind("open").field("token", token).optional("moves", moves.then_some(true));
                frame.optional("confirms", confirms.then_some(true))
            }
            ClientMessage::Confirm => frame.kind("confirm"),
            ClientMessage::Logout => frame.kind("logout"),
            ClientMessage::Ping => frame.kind("ping"),
            ClientMessage::Resume { token, session, moves, cell, number } => {
                let frame = frame.kind("resume").field("token", token).field("session", session);
                frame.optional("moves", moves.then_some(true)).optional("cell", *cell).field("number", number)
            }
            ClientMessage::Listen { cursors, trail } => {
                let trail = Some(trail).filter(|it| !it.is_empty());
                frame.kind("listen").optional("cursors", cursors.as_ref()).optional("trail", trail)
            }
            ClientMessage::Watch { key } => frame.kind("watch").field("key", key),
            ClientMessage::Unwatch { key } => frame.kind("unwatch").field("key", key),
            ClientMessage::Task(task) => {
                payload::check(&task.args, MAX_DEPTH)?;
                if self == Encoding::Json {
                    payload::check_for_json(&task.args)?;
                }
                let frame = frame.kind("task").field("seq", &task.seq).field("name", &task.name);
                frame.payload("args", &task.args).field("ack", &task.ack).optional("id", task.id.as_ref())
            }
        }
        .finish();
        if bytes.len() - start > MAX_FRAME_BYTES { Err(Malformed::too_large()) } else { Ok(()) }
    }
}

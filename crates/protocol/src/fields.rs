//! Reading a frame. Every field of every message goes into one flat struct, in one pass and in any order.
//! A tagged enum would be shorter, but serde reads those by first copying the whole frame into a tree.

use std::fmt;

use bytes::Bytes;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use smol_str::{SmolStr, ToSmolStr};

use crate::payload::{self, NIL, Payload, Reader};
use crate::{
    ClientMessage, Cursors, Delivery, Encoding, Malformed, NO_ARGS, ServerMessage, Task, Trail, code,
};

#[derive(Default, Deserialize)]
pub(crate) struct Fields {
    r#type: Option<SmolStr>,
    token: Option<String>,
    session: Option<Name>,
    seq: Option<u64>,
    name: Option<SmolStr>,
    args: Option<Payload>,
    ack: Option<u64>,
    id: Option<Name>,
    key: Option<String>,
    next: Option<u64>,
    reply: Option<Payload>,
    value: Option<Payload>,
    code: Option<SmolStr>,
    message: Option<String>,
    retry_after_ms: Option<u64>,
    cursors: Option<Cursors>,
    trail: Option<Trail>,
    channel: Option<SmolStr>,
    number: Option<u64>,
    body: Option<Payload>,
    missed: Option<u64>,
    unsure: Option<bool>,
    after: Option<u64>,
    moves: Option<bool>,
    confirms: Option<bool>,
    address: Option<SmolStr>,
    cell: Option<u32>,
    highest: Option<u64>,
}

impl Fields {
    pub fn read(encoding: Encoding, frame: &[u8], max_depth: usize) -> Result<Fields, Malformed> {
        match encoding {
            Encoding::Json => Fields::read_json(frame, max_depth),
            Encoding::MessagePack => Fields::read_msgpack(frame, max_depth),
        }
    }

    fn read_json(frame: &[u8], max_depth: usize) -> Result<Fields, Malformed> {
        if !frame.trim_ascii_start().starts_with(b"{") {
            return Err(Malformed::new("a frame must be one JSON object"));
        }
        let mut fields: Fields = serde_json::from_slice(frame)
            .map_err(|error| Malformed::new(format!("the frame is not a message in JSON: {error}")))?;
        if let Some(args) = &fields.args {
            payload::check(&args.0, max_depth)?;
        }
        for payload in [&mut fields.reply, &mut fields.value, &mut fields.body].into_iter().flatten() {
            payload.unwrap_bytes(max_depth);
        }
        Ok(fields)
    }

    /// Walks the outer map by hand, because serde cannot hand over a value's bytes undecoded.
    fn read_msgpack(frame: &[u8], max_depth: usize) -> Result<Fields, Malformed> {
        let not_a_map = || Malformed::new("a frame must be one MessagePack map, with strings for keys");
        let mut reader = payload::reader(frame, max_depth);
        let mut fields = Fields::default();
        for _ in 0..rmp::decode::read_map_len(reader.get_mut()).map_err(|_| not_a_map())? {
            let (name, rest) =
                rmp::decode::read_str_from_slice(*reader.get_ref()).map_err(|_| not_a_map())?;
            *reader.get_mut() = rest;
            fields
                .read_field(name, &mut reader)
                .map_err(|error| Malformed::new(format!("`{name}` cannot be read: {error}")))?;
        }
        if reader.get_ref().is_empty() { Ok(fields) } else { Err(not_a_map()) }
    }

    fn read_field(&mut self, name: &str, reader: &mut Reader<'_>) -> Result<(), rmp_serde::decode::Error> {
        let copy = |value: &[u8]| (value != NIL).then(|| Payload(Bytes::copy_from_slice(value)));
        match name {
            "type" => self.r#type = Deserialize::deserialize(reader)?,
            "token" => self.token = Deserialize::deserialize(reader)?,
            "session" => self.session = Deserialize::deserialize(reader)?,
            "seq" => self.seq = Deserialize::deserialize(reader)?,
            "name" => self.name = Deserialize::deserialize(reader)?,
            "args" => self.args = copy(payload::skip(reader)?),
            "ack" => self.ack = Deserialize::deserialize(reader)?,
            "id" => self.id = Deserialize::deserialize(reader)?,
            "key" => self.key = Deserialize::deserialize(reader)?,
            "next" => self.next = Deserialize::deserialize(reader)?,
            "reply" => self.reply = copy(payload::skip(reader)?),
            "value" => self.value = copy(payload::skip(reader)?),
            "code" => self.code = Deserialize::deserialize(reader)?,
            "message" => self.message = Deserialize::deserialize(reader)?,
            "retry_after_ms" => self.retry_after_ms = Deserialize::deserialize(reader)?,
            "cursors" => self.cursors = Deserialize::deserialize(reader)?,
            "trail" => self.trail = Deserialize::deserialize(reader)?,
            "channel" => self.channel = Deserialize::deserialize(reader)?,
            "number" => self.number = Deserialize::deserialize(reader)?,
            "body" => self.body = copy(payload::skip(reader)?),
            "missed" => self.missed = Deserialize::deserialize(reader)?,
            "unsure" => self.unsure = Deserialize::deserialize(reader)?,
            "after" => self.after = Deserialize::deserialize(reader)?,
            "moves" => self.moves = Deserialize::deserialize(reader)?,
            "confirms" => self.confirms = Deserialize::deserialize(reader)?,
            "address" => self.address = Deserialize::deserialize(reader)?,
            "cell" => self.cell = Deserialize::deserialize(reader)?,
            "highest" => self.highest = Deserialize::deserialize(reader)?,
            _ => _ = payload::skip(reader)?,
        }
        Ok(())
    }

    pub fn into_client(self) -> Result<ClientMessage, Malformed> {
        let moves = self.moves.unwrap_or(false);
        let message = match need(self.r#type, "type")?.as_str() {
            "task" => ClientMessage::Task(Task {
                seq: need(self.seq, "seq")?,
                name: need(self.name, "name")?,
                args: self.args.map_or(NO_ARGS, |args| args.0),
                ack: self.ack.unwrap_or(0),
                id: self.id.map(|id| id.0),
            }),
            "listen" => {
                ClientMessage::Listen { cursors: self.cursors, trail: self.trail.unwrap_or_default() }
            }
            "open" => ClientMessage::Open {
                token: need(self.token, "token")?,
                moves,
                confirms: self.confirms.unwrap_or(false),
            },
            "confirm" => ClientMessage::Confirm,
            "logout" => ClientMessage::Logout,
            "ping" => ClientMessage::Ping,
            "resume" => ClientMessage::Resume {
                token: need(self.token, "token")?,
                session: need(self.session, "session")?.0,
                moves,
                cell: self.cell,
                number: self.number.unwrap_or(0),
            },
            "watch" => ClientMessage::Watch { key: need(self.key, "key")? },
            "unwatch" => ClientMessage::Unwatch { key: need(self.key, "key")? },
            other => {
                return Err(Malformed::new(format!(
                    "`type` must be open, resume, logout, task, listen, watch, unwatch or ping, not `{other}`"
                )));
            }
        };
        message.check()?;
        Ok(message)
    }

    pub fn into_server(self) -> Result<ServerMessage, Malformed> {
        Ok(match need(self.r#type, "type")?.as_str() {
            "committed" => ServerMessage::Committed {
                seq: need(self.seq, "seq")?,
                reply: self.reply.map_or(Bytes::from_static(NIL), |reply| reply.0),
            },
            "rejected" => ServerMessage::Rejected {
                seq: need(self.seq, "seq")?,
                code: need(self.code, "code")?,
                message: need(self.message, "message")?,
            },
            "busy" => ServerMessage::Busy {
                seq: need(self.seq, "seq")?,
                retry_after_ms: need(self.retry_after_ms, "retry_after_ms")?,
            },
            "message" => ServerMessage::Delivery(Delivery::Message {
                channel: self.channel,
                number: need(self.number, "number")?,
                body: self.body.map_or(Bytes::from_static(NIL), |body| body.0),
            }),
            "gap" => ServerMessage::Delivery(Delivery::Gap {
                channel: self.channel,
                number: need(self.number, "number")?,
                missed: need(self.missed, "missed")?,
                unsure: self.unsure.unwrap_or(false),
            }),
            "joined" => ServerMessage::Delivery(Delivery::Joined {
                channel: need(self.channel, "channel")?,
                number: need(self.number, "number")?,
                after: need(self.after, "after")?,
            }),
            "left" => ServerMessage::Delivery(Delivery::Left {
                channel: need(self.channel, "channel")?,
                number: need(self.number, "number")?,
            }),
            "listening" => {
                ServerMessage::Delivery(Delivery::Listening { cursors: need(self.cursors, "cursors")? })
            }
            "move" => ServerMessage::Move {
                address: need(self.address, "address")?,
                cell: need(self.cell, "cell")?,
            },
            "logged_out" => ServerMessage::LoggedOut,
            "pong" => ServerMessage::Pong,
            "made" => ServerMessage::Made { session: need(self.session, "session")?.0 },
            "opened" => ServerMessage::Opened {
                session: need(self.session, "session")?.0,
                next: need(self.next, "next")?,
            },
            "changed" => ServerMessage::Changed {
                key: need(self.key, "key")?.into(),
                value: self.value.map(|value| value.0),
            },
            "error" if self.key.is_some() => ServerMessage::WatchEnded {
                key: need(self.key, "key")?.into(),
                code: need(self.code, "code")?,
                message: need(self.message, "message")?,
            },
            "error" if self.code.as_deref() == Some(code::SUPERSEDED) => {
                ServerMessage::Superseded { highest: need(self.highest, "highest")? }
            }
            "error" => ServerMessage::Error {
                code: need(self.code, "code")?,
                message: need(self.message, "message")?,
            },
            other => {
                return Err(Malformed::new(format!("a node sent a message of the unknown type `{other}`")));
            }
        })
    }
}

fn need<T>(field: Option<T>, name: &str) -> Result<T, Malformed> {
    field.ok_or_else(|| Malformed::new(format!("the message needs the field `{name}`")))
}

/// A string, or an integer that stands for its decimal digits.
struct Name(SmolStr);

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Name, D::Error> {
        from.deserialize_any(NameVisitor)
    }
}

struct NameVisitor;

impl Visitor<'_> for NameVisitor {
    type Value = Name;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string or an integer")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Name, E> {
        Ok(Name(text.into()))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Name, E> {
        Ok(Name(number.to_smolstr()))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Name, E> {
        Ok(Name(number.to_smolstr()))
    }
}

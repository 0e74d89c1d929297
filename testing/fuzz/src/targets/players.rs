//! What passes between players and nodes. A player is a stranger, so nothing that one sends may do harm,
//! however well formed.

use std::sync::LazyLock;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures_util::FutureExt;
use serde_json::json;
use tidefall_load::reply::Reply;
use unzoned_cell::Config;
use unzoned_client::session::{Action, Session};
use unzoned_client::{Call, Since, Timeouts};
use unzoned_gateway::{ConnectionId, ToClient};
use unzoned_protocol::{ClientMessage, Encoding, NO_ARGS, Numbers, ServerMessage};

use crate::rig::{Disks, Rig};
use crate::{game, parts};

/// The HTTP upgrade, and the WebSocket's own framing.
pub fn websocket(input: &[u8]) -> bool {
    unzoned_node::fuzzing::player_stream(input).now_or_never().expect("a slice never waits")
}

/// A token as it is, which must never log in. Then a header, claims and perhaps a file of public keys, with
/// the token rightly signed, so that all behind the signature is reached.
pub fn token(input: &[u8]) -> bool {
    use unzoned_node::fuzzing::{sign, token};
    const SECRET: &str = "a-secret-that-no-fuzzer-is-ever-told";
    let text = String::from_utf8_lossy;
    let mut parts = parts(input);
    let [forged, header, claims] = [(); 3].map(|()| parts.next().unwrap_or_default());
    let keys = parts.next().map(text);
    assert!(!token(SECRET, None, &text(forged)), "a forgery has logged in");
    let signed = sign(SECRET, &[header, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join("."));
    token(SECRET, keys.as_deref(), &text(forged)) | token(SECRET, keys.as_deref(), &signed)
}

/// One frame, in each encoding and each direction. What decodes must survive a round trip.
pub fn frames(input: &[u8]) -> bool {
    let mut understood = false;
    for encoding in Encoding::ALL {
        let skimmed = encoding.skim_task(input);
        if let Ok(message) = encoding.decode_client(input) {
            understood = true;
            // Spelling out the defaults can take a frame over the limit.
            if let Ok(frame) = Encoding::MessagePack.encode_client(&message) {
                assert_eq!(Encoding::MessagePack.decode_client(&frame).as_ref(), Ok(&message));
            }
            if let ClientMessage::Task(task) = message {
                // A handler may echo its arguments.
                check_spelling(&ServerMessage::Committed { seq: task.seq, reply: task.args });
                assert!(skimmed.is_none_or(|it| it == Numbers { seq: task.seq, ack: task.ack }));
            } else {
                assert_eq!(skimmed, None);
            }
        }
        if let Ok(message) = encoding.decode_server(input) {
            understood = true;
            check_spelling(&message);
        }
    }
    understood
}

fn check_spelling(message: &ServerMessage) {
    let (binary, text) = (Encoding::MessagePack, Encoding::Json);
    assert_eq!(binary.decode_server(&binary.encode_server(message)).as_ref(), Ok(message));
    if text.of(message) == binary {
        return;
    }
    let json = String::from_utf8(text.encode_server(message)).expect("a text frame must be UTF-8");
    text.decode_server(json.as_bytes()).expect("a client can read what a node says");
}

/// The disks of a seeded world, in which the player 1 has a bank account.
pub static WORLD: LazyLock<Disks> = LazyLock::new(|| {
    let mut rig = Rig::new(1, Config { checkpoint_bytes: 4, ..Config::default() }, Disks::new());
    let mut said = rig.play(ConnectionId(1), "dev-operator:ann", &game::seeding());
    said.extend(rig.play(ConnectionId(2), "dev:1", &[("open", json!({}))]));
    let is_good = |it: &_| matches!(it, ServerMessage::Opened { .. } | ServerMessage::Committed { .. });
    assert!(said.iter().all(is_good), "{said:?}");
    rig.disks
});

/// Four players' frames, through a gateway and two cells to the real handlers.
///
/// A part is a frame after one byte. Its bits 0 and 1 say who sends it, and bits 2 and 3 what happens next:
/// nothing, a moment passes, a while passes, or the player hangs up.
pub fn gateway(input: &[u8]) -> bool {
    let mut rig = Rig::new(1, Config::default(), WORLD.clone());
    let mut connections = [None; 4];
    for (number, part) in (0..).zip(parts(input).take(100)) {
        let Some((&how, frame)) = part.split_first() else { continue };
        let player = &mut connections[usize::from(how & 3)];
        let id = *player.get_or_insert_with(|| {
            rig.gateway.handle_connected(rig.now, ConnectionId(number));
            ConnectionId(number)
        });
        let encoding = if frame.starts_with(b"{") { Encoding::Json } else { Encoding::MessagePack };
        match encoding.decode_client(frame) {
            Ok(message) => rig.gateway.handle_message(rig.now, id, message),
            Err(malformed) => rig.gateway.handle_malformed(rig.now, id, malformed),
        }
        match how >> 2 & 3 {
            0 => {}
            1 => rig.run(Duration::from_micros(100)),
            2 => rig.run(Duration::from_millis(30)),
            _ => rig.gateway.handle_disconnected(rig.now, player.take().expect("it is connected")),
        }
    }
    rig.run(Duration::from_millis(100));
    connections.into_iter().flatten().for_each(|id| rig.gateway.handle_disconnected(rig.now, id));
    let left = rig.gateway.status();
    assert_eq!((left.connections, left.sessions, left.tasks, left.task_bytes), (0, 0, 0, 0));
    assert_eq!(left.listeners, 0);
    assert_eq!(left.watches, 0);

    let mut committed = false;
    for (_, said) in &rig.said {
        let ToClient::Message(message) = said else { continue };
        check_spelling(message);
        committed |= matches!(message, ServerMessage::Committed { .. });
        assert!(
            !matches!(message, ServerMessage::Rejected { code, .. } if code == "panicked"),
            "{message:?}"
        );
    }
    committed
}

/// A node's frames, through a client's session. Whatever a node says, tasks are answered once, in order.
pub fn client(input: &[u8]) -> bool {
    let mut session = Session::new("dev:1".into(), Timeouts::default(), 1);
    session.listen(Since::Now);
    let (mut now, mut answered) = (Duration::ZERO, 0);
    for frame in parts(input) {
        session.submit(Call::raw("gather", NO_ARGS));
        while let Some(action) = session.poll(now) {
            match action {
                Action::Connect => session.handle_connected(now),
                Action::Answer { seq, answer } => {
                    answered += 1;
                    assert_eq!(seq, answered);
                    let Ok(reply) = answer else { continue };
                    drop((reply.decode::<serde_json::Value>(), Reply::decode(&reply.0)));
                }
                _ => {}
            }
        }
        match Encoding::ALL.iter().find_map(|encoding| encoding.decode_server(frame).ok()) {
            Some(message) => session.handle_message(now, message),
            None if frame.is_empty() => session.handle_disconnected(now),
            None => now = session.wake_at().unwrap_or(now),
        }
    }
    answered > 0
}

//! Reading a task without the general decoder. Its numbers are all that it takes to refuse it, and the usual task in
//! MessagePack is read whole in the same pass. So is the usual answer.

use bytes::Bytes;
use rmp::decode::{read_int, read_map_len, read_str_len};
use serde::Deserialize;

use crate::{Encoding, MAX_DEPTH, NO_ARGS, Seq, ServerMessage, Task, payload};

/// The `seq` and `ack` of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Numbers {
    pub seq: Seq,
    pub ack: Seq,
}

impl Encoding {
    /// If the frame is a task, these are the numbers that [`Encoding::decode_client`] would find. Its other
    /// fields are not checked. `None` says nothing: the frame may be a task that is spelled in an unusual way.
    pub fn skim_task(self, frame: &[u8]) -> Option<Numbers> {
        match self {
            Encoding::Json => skim_json(frame),
            Encoding::MessagePack => skim_msgpack(frame).map(|task| task.numbers),
        }
    }
}

fn skim_json(frame: &[u8]) -> Option<Numbers> {
    #[derive(Deserialize)]
    struct Skimmed<'a> {
        r#type: &'a str,
        seq: Seq,
        ack: Option<Seq>,
    }
    let Skimmed { r#type, seq, ack } = serde_json::from_slice(frame).ok()?;
    (r#type == "task" && frame.starts_with(b"{")).then_some(Numbers { seq, ack: ack.unwrap_or(0) })
}

/// The parts of a task in MessagePack.
struct Parts<'a> {
    numbers: Numbers,
    name: Option<&'a [u8]>,
    args: &'a [u8],
    /// The frame has nothing else.
    is_whole: bool,
}

/// `None` says nothing: the general decoder takes what is unusual, and explains what is wrong.
pub(crate) fn usual_task(frame: &[u8]) -> Option<Task> {
    let Parts { numbers: Numbers { seq, ack }, name, args, .. } =
        skim_msgpack(frame).filter(|it| it.is_whole)?;
    let args = if args == payload::NIL { NO_ARGS } else { Bytes::copy_from_slice(args) };
    Some(Task { seq, name: str::from_utf8(name?).ok()?.into(), args, ack, id: None })
}

/// A `committed` just as a node spells it. `None` says nothing.
pub(crate) fn usual_commit(frame: &[u8]) -> Option<ServerMessage> {
    let mut rest = frame.strip_prefix(b"\x83\xa4type\xa9committed\xa3seq")?;
    let seq = read_int(&mut rest).ok()?;
    let reply = rest.strip_prefix(b"\xa5reply")?;
    payload::check(reply, MAX_DEPTH).ok()?;
    Some(ServerMessage::Committed { seq, reply: Bytes::copy_from_slice(reply) })
}

fn skim_msgpack(mut frame: &[u8]) -> Option<Parts<'_>> {
    let (mut is_task, mut seq, mut ack, mut name, mut args) = (false, None, 0, None, payload::NIL);
    let mut is_whole = true;
    for _ in 0..read_map_len(&mut frame).ok()? {
        match take_str(&mut frame)? {
            b"type" => is_task = take_str(&mut frame)? == b"task",
            b"seq" => seq = Some(read_int(&mut frame).ok()?),
            b"ack" => ack = read_int(&mut frame).ok()?,
            b"name" => name = Some(take_str(&mut frame)?),
            key => {
                let mut reader = payload::reader(frame, MAX_DEPTH);
                let value = payload::skip(&mut reader).ok()?;
                if key == b"args" {
                    args = value
                } else {
                    is_whole = false
                }
                frame = reader.get_ref();
            }
        }
    }
    is_task.then_some(Parts {
        numbers: Numbers { seq: seq?, ack },
        name,
        args,
        is_whole: is_whole && frame.is_empty(),
    })
}

fn take_str<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_str_len(bytes).ok()?;
    bytes.split_off(..length as usize)
}

//! Reading only a task's numbers. They are all that it takes to refuse it, and cost a fraction of the whole.

use rmp::decode::{read_int, read_map_len, read_str_len};
use serde::Deserialize;

use crate::{Encoding, MAX_DEPTH, Seq, payload};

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
            Encoding::MessagePack => skim_msgpack(frame),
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

fn skim_msgpack(mut frame: &[u8]) -> Option<Numbers> {
    let (mut is_task, mut seq, mut ack) = (false, None, 0);
    for _ in 0..read_map_len(&mut frame).ok()? {
        match take_str(&mut frame)? {
            b"type" => is_task = take_str(&mut frame)? == b"task",
            b"seq" => seq = Some(read_int(&mut frame).ok()?),
            b"ack" => ack = read_int(&mut frame).ok()?,
            b"name" => _ = take_str(&mut frame)?,
            _ => {
                let mut reader = payload::reader(frame, MAX_DEPTH);
                payload::skip(&mut reader).ok()?;
                frame = reader.get_ref();
            }
        }
    }
    is_task.then_some(Numbers { seq: seq?, ack })
}

fn take_str<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_str_len(bytes).ok()?;
    bytes.split_off(..length as usize)
}

//! Reading only a task's numbers. They are all that it takes to refuse it, and cost a fraction of the whole.

use rmp::decode::{read_int, read_map_len};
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
    #[inline]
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
        let (&marker @ 0xa0..=0xbf, rest) = frame.split_first()? else { return None };
        let name;
        (name, frame) = rest.split_at_checked(usize::from(marker - 0xa0))?;
        match name {
            b"type" => (is_task, frame) = (true, frame.strip_prefix(b"\xa4task")?),
            b"seq" => seq = Some(read_int(&mut frame).ok()?),
            b"ack" => ack = read_int(&mut frame).ok()?,
            _ => frame = payload::skip(frame, MAX_DEPTH).ok()?,
        }
    }
    is_task.then_some(Numbers { seq: seq?, ack })
}

//! Reading only a task's numbers. They are all that it takes to refuse it, and cost a fraction of the whole.

use serde::Deserialize;

use crate::{Encoding, MAX_DEPTH, Seq};

/// The `seq` and `ack` of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Numbers {
    pub seq: Seq,
    pub ack: Seq,
}

#[derive(Deserialize)]
struct Skimmed<'a> {
    r#type: &'a str,
    seq: Seq,
    ack: Option<Seq>,
}

impl Encoding {
    /// If the frame is a task, these are the numbers that [`Encoding::decode_client`] would find. Its other
    /// fields are not checked. `None` says nothing: the frame may be a task that is spelled in an unusual way.
    pub fn skim_task(self, frame: &[u8]) -> Option<Numbers> {
        // Either decoder would take an array for a struct.
        let Skimmed { r#type, seq, ack } = match self {
            Encoding::Json => serde_json::from_slice(frame).ok().filter(|_| frame.starts_with(b"{"))?,
            Encoding::MessagePack => {
                rmp::decode::read_map_len(&mut &*frame).ok()?;
                let mut decoder = rmp_serde::Deserializer::from_read_ref(frame);
                decoder.set_max_depth(MAX_DEPTH);
                Skimmed::deserialize(&mut decoder).ok()?
            }
        };
        (r#type == "task").then_some(Numbers { seq, ack: ack.unwrap_or(0) })
    }
}

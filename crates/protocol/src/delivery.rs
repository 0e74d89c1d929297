//! What a listening client is sent, and the cursors that say how far it has got.
//!
//! An account has one *inbox*, with its direct messages, joins and leaves. The inbox and each channel
//! number their entries in a row. Where a `channel` is optional, none means the inbox.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::frame::Frame;
use crate::{MAX_NAME_BYTES, Malformed};

/// The most channels that an account can be in.
pub const MAX_CHANNELS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Where a client that gave no cursors starts.
    Listening { cursors: Cursors },
    /// `body` is MessagePack.
    Message { channel: Option<SmolStr>, number: u64, body: Bytes },
    /// `missed` entries, up to and including `number`, are no longer kept. If it is `unsure`, the cluster cannot tell how
    /// many: `missed` is then at least 1, though there may be more, or none.
    Gap { channel: Option<SmolStr>, number: u64, missed: u64, unsure: bool },
    /// `number` is in the inbox. The channel's messages follow, from `after + 1`.
    Joined { channel: SmolStr, number: u64, after: u64 },
    /// `number` is in the inbox. All of the membership's messages have come.
    Left { channel: SmolStr, number: u64 },
}

/// The last number that a client has had from its inbox, and from each of its channels. The default asks
/// for all that is kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Cursors {
    pub inbox: u64,
    pub channels: BTreeMap<SmolStr, u64>,
}

impl Cursors {
    /// Moves past a delivery.
    pub fn advance(&mut self, delivery: &Delivery) {
        match delivery {
            Delivery::Listening { cursors } => self.clone_from(cursors),
            Delivery::Message { channel, number, .. } | Delivery::Gap { channel, number, .. } => {
                match channel {
                    Some(channel) => _ = self.channels.insert(channel.clone(), *number),
                    None => self.inbox = *number,
                }
            }
            Delivery::Joined { channel, number, after } => {
                self.inbox = *number;
                self.channels.insert(channel.clone(), *after);
            }
            Delivery::Left { channel, number } => {
                self.inbox = *number;
                self.channels.remove(channel);
            }
        }
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        if self.channels.len() <= MAX_CHANNELS
            && self.channels.keys().all(|name| name.len() <= MAX_NAME_BYTES)
        {
            return Ok(());
        }
        Err(Malformed::new(format!(
            "`cursors` may name {MAX_CHANNELS} channels of {MAX_NAME_BYTES} bytes at most; drop a channel's at `left`"
        )))
    }
}

impl Delivery {
    pub(crate) fn frame<'a>(&self, frame: Frame<'a>) -> Frame<'a> {
        let numbered = |frame: Frame<'a>, channel: Option<&SmolStr>, number: &u64| match channel {
            Some(channel) => frame.field("channel", channel).field("number", number),
            None => frame.field("number", number),
        };
        match self {
            Delivery::Listening { cursors } => frame.kind("listening").field("cursors", cursors),
            Delivery::Message { channel, number, body } => {
                numbered(frame.kind("message"), channel.as_ref(), number).payload("body", body)
            }
            Delivery::Gap { channel, number, missed, unsure } => {
                let frame = numbered(frame.kind("gap"), channel.as_ref(), number).field("missed", missed);
                if *unsure { frame.field("unsure", unsure) } else { frame }
            }
            Delivery::Joined { channel, number, after } => {
                numbered(frame.kind("joined"), Some(channel), number).field("after", after)
            }
            Delivery::Left { channel, number } => numbered(frame.kind("left"), Some(channel), number),
        }
    }
}

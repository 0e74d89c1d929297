//! The far jumps that a client's cursors have made.
//!
//! A number of a restored world does not tell which backup that was made of. If the world is given up for another backup,
//! only the client knows how far it had got before.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Cursors, Delivery, MAX_CHANNELS, MAX_NAME_BYTES, Malformed};

/// The jump of any restore or recovery is longer. To note another move does no harm.
const FAR: u64 = 100_000;
/// For each cursor, the latest so many are kept.
const MAX_JUMPS: usize = 8;

/// For the inbox and each channel, from where to where its cursor has jumped. The oldest comes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Trail {
    pub inbox: Vec<(u64, u64)>,
    pub channels: BTreeMap<SmolStr, Vec<(u64, u64)>>,
}

impl Trail {
    /// Takes in a delivery that these cursors have yet to move past.
    pub fn note(&mut self, cursors: &Cursors, delivery: &Delivery) {
        match delivery {
            Delivery::Listening { .. } => *self = Trail::default(),
            Delivery::Message { channel, number, .. } | Delivery::Gap { channel, number, .. } => {
                self.note_move(cursors, channel.as_ref(), *number);
            }
            Delivery::Joined { channel, number, after } => {
                self.note_move(cursors, None, *number);
                self.note_move(cursors, Some(channel), *after);
            }
            Delivery::Left { channel, number } => {
                self.note_move(cursors, None, *number);
                self.channels.remove(channel);
            }
        }
    }

    fn note_move(&mut self, cursors: &Cursors, channel: Option<&SmolStr>, to: u64) {
        let from = channel.map_or(cursors.inbox, |name| cursors.channels.get(name).copied().unwrap_or(0));
        if to.abs_diff(from) > FAR {
            let jumps =
                channel.map_or(&mut self.inbox, |name| self.channels.entry(name.clone()).or_default());
            jumps.push((from, to));
            jumps.drain(..jumps.len().saturating_sub(MAX_JUMPS));
        }
    }

    /// A channel's, or else the inbox's.
    pub fn of(&self, channel: Option<&SmolStr>) -> &[(u64, u64)] {
        channel.map_or(Some(&self.inbox), |name| self.channels.get(name)).map_or(&[], Vec::as_slice)
    }

    pub fn is_empty(&self) -> bool {
        self.inbox.is_empty() && self.channels.is_empty()
    }

    pub(crate) fn check(&self) -> Result<(), Malformed> {
        let fits = |(name, jumps): (&SmolStr, &Vec<(u64, u64)>)| {
            name.len() <= MAX_NAME_BYTES && jumps.len() <= MAX_JUMPS
        };
        if self.inbox.len() <= MAX_JUMPS
            && self.channels.len() <= MAX_CHANNELS
            && self.channels.iter().all(fits)
        {
            return Ok(());
        }
        Err(Malformed::new(format!(
            "`trail` may have {MAX_JUMPS} jumps for the inbox and for each of {MAX_CHANNELS} channels, whose names \
             have {MAX_NAME_BYTES} bytes at most; drop the oldest, and a channel's at `left`"
        )))
    }
}

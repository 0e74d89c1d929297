//! A recorded task, and the buffer in which a gateway notes it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_protocol::{STAND_IN, Seq};

/// A tape is collected many times a second, so this is far more than a gateway can admit of usual tasks.
const MAX_BYTES: usize = 4 << 20;
/// Every reader of JSON holds numbers below this exactly.
const EXACT_NUMBERS: u64 = 1 << 53;

/// A task that a player sent. No token is in reach of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub at_us: u64,
    /// With `seq`, this tells copies of a task from new ones. Neither goes into the trace.
    pub session: SmolStr,
    pub seq: Seq,
    /// It had run already, perhaps before the recording began, and was sent again for its answer.
    pub had_run: bool,
    pub account: SmolStr,
    pub name: SmolStr,
    /// A MessagePack map.
    pub args: Bytes,
    pub id: Option<SmolStr>,
    /// The session's tasks up to this one had been answered, so no others can take their numbers.
    pub ack: Seq,
}

impl Sent {
    /// Roughly the memory that it takes while it waits to be written.
    pub(crate) fn weight(&self) -> usize {
        let texts = [&self.session, &self.account, &self.name].into_iter().chain(&self.id);
        3 * size_of::<Sent>() + self.args.len() + texts.map(|text| text.len()).sum::<usize>()
    }

    /// Tells it from another task of the same number. `None` if it only fetches an answer or gives a task up, and so
    /// stands for whichever has that number.
    pub(crate) fn fingerprint(&self) -> Option<u64> {
        (!self.had_run && self.name != STAND_IN).then(|| self.digest())
    }

    /// Of what a trace shows it to be.
    pub(crate) fn digest(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((&self.name, &self.args, &self.id))
    }

    /// Appends its line of a trace.
    pub fn write_line(&self, line: &mut Vec<u8>) {
        put(line, "{\"t\":", &self.at_us);
        // `007` is another account than `7`.
        let is_plain = self.account == "0" || !self.account.starts_with(['0', '+']);
        match self.account.parse::<u64>() {
            Ok(number) if is_plain && number < EXACT_NUMBERS => put(line, ",\"player\":", &number),
            _ => put(line, ",\"player\":", &self.account),
        }
        put(line, ",\"task\":", &self.name);
        line.extend_from_slice(b",\"args\":");
        unzoned_protocol::write_json(&self.args, line);
        self.id.iter().for_each(|id| put(line, ",\"id\":", id));
        line.extend_from_slice(b"}\n");
    }
}

fn put(line: &mut Vec<u8>, label: &str, value: &impl Serialize) {
    line.extend_from_slice(label.as_bytes());
    serde_json::to_writer(line, value).expect("a number or a string is plain data");
}

/// What one gateway has admitted since the [`Spool`](crate::Spool) last collected it.
#[derive(Debug, Default)]
pub struct Tape {
    pub(crate) bytes: Vec<u8>,
    pub(crate) tasks: u64,
    pub(crate) dropped: u64,
}

impl Tape {
    /// Drops the task, and counts that, if the tape is full.
    pub fn note(&mut self, sent: &Sent) {
        if self.bytes.len() >= MAX_BYTES {
            return self.dropped += 1;
        }
        postcard::to_io(sent, &mut self.bytes).expect("a task is plain data");
        self.tasks += 1;
    }
}

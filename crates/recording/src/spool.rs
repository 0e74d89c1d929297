//! A node's side of a recording. It holds its gateways' tapes in memory until the recorder has them.
//!
//! Nothing tells a node to start but being asked for tasks, and it stops when it is no longer asked. So a
//! node that restarts takes part again by itself, and a recorder that dies leaves nothing running.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Tape;

/// A node that is not asked for this long stops recording, and forgets what it holds.
pub const LEASE_US: u64 = 10_000_000;
/// A node at which no tape is collected for longer has stood still. It cannot tell a pause from a return to a snapshot.
pub const STANDSTILL_US: u64 = 200_000;
/// With this much waiting for the recorder, tapes are dropped.
const MAX_BYTES: usize = 64 << 20;
/// No chunk is added to a batch of this size.
pub(crate) const BATCH_BYTES: usize = 4 << 20;

/// The recorder's request. It may be repeated, or its answer lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub recording: u64,
    /// The recorder has every chunk of this take that is numbered below `next`.
    pub take: u64,
    pub next: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub take: u64,
    pub now_us: u64,
    /// All that the take noted until then is in this batch or an earlier one, or else counted as dropped.
    /// `None` until every gateway has a tape.
    pub until_us: Option<u64>,
    /// In the whole take.
    pub dropped: u64,
    pub next: u64,
    pub chunks: Vec<Bytes>,
    pub standstills_us: Vec<Range<u64>>,
}

#[derive(Debug, thiserror::Error)]
#[error("another recording is under way: stop it, or if it has died, wait {} s", LEASE_US / 1_000_000)]
pub struct Occupied;

#[derive(Default)]
pub struct Spool {
    /// When each gateway's tape was last collected in this take.
    gateways: BTreeMap<u16, Option<u64>>,
    take: Option<Take>,
}

/// An unbroken stretch of a recording, on one node.
#[derive(Default)]
struct Take {
    id: u64,
    recording: u64,
    asked_at_us: u64,
    chunks: VecDeque<Chunk>,
    /// The number of the first of them.
    first: u64,
    /// The chunks that are numbered below this have been sent.
    sent: u64,
    bytes: usize,
    dropped: u64,
}

struct Chunk {
    bytes: Bytes,
    /// The chunks before it hold all that was admitted until then.
    preceded_until_us: Option<u64>,
    /// The node stood still just before it.
    standstill_us: Option<Range<u64>>,
}

impl Spool {
    pub fn is_recording(&self) -> bool {
        self.take.is_some()
    }

    /// Each gateway's thread calls this many times a second. It empties the tape, and puts one in or takes
    /// it out as recordings come and go. Nothing is copied.
    pub fn collect(&mut self, now_us: u64, gateway: u16, tape: &mut Option<Tape>) {
        self.expire(now_us);
        let preceded_until_us = self.collected_until_us();
        let latest_us = self.gateways.values().copied().max().flatten();
        let standstill_us =
            latest_us.filter(|at_us| now_us > at_us + STANDSTILL_US).map(|at_us| at_us..now_us);
        let collected_at_us = self.gateways.entry(gateway).or_default();
        let Some(take) = &mut self.take else { return *tape = None };
        *collected_at_us = Some(now_us);
        // Even an empty one, so that a machine which goes back to before its first tape has forgotten a chunk.
        let is_first = tape.is_none();
        let Tape { mut bytes, tasks, dropped } = tape.replace(Tape::default()).unwrap_or_default();
        take.dropped += dropped;
        if take.bytes >= MAX_BYTES {
            take.dropped += tasks;
            bytes = Vec::new();
        }
        if !bytes.is_empty() || is_first || standstill_us.is_some() {
            take.bytes += bytes.len();
            take.chunks.push_back(Chunk { bytes: bytes.into(), preceded_until_us, standstill_us });
        }
    }

    /// `fresh_id` must be new at every call. The answer is for [`Recorder::handle_batch`](crate::Recorder),
    /// once it has been encoded, which is left to the caller so that no lock need be held for it.
    pub fn handle_ask(
        &mut self,
        now_us: u64,
        ask: Ask,
        fresh_id: u64,
    ) -> Result<impl FnOnce() -> Vec<u8> + use<>, Occupied> {
        self.expire(now_us);
        // The machine has gone back in time, and would give its next chunks numbers that the recorder has.
        if self.take.as_ref().is_some_and(|take| take.id == ask.take && take.sent < ask.next) {
            self.stop(ask.recording);
        }
        let collected_until_us = self.collected_until_us();
        let take = self.take.get_or_insert_with(|| Take {
            // Dice that have gone back may give the id of a take that the node has forgotten.
            id: fresh_id.wrapping_add(u64::from(fresh_id == ask.take)),
            recording: ask.recording,
            ..Take::default()
        });
        if take.recording != ask.recording {
            return Err(Occupied);
        }
        take.asked_at_us = now_us;
        while let Some(chunk) = take.chunks.pop_front_if(|_| ask.take == take.id && take.first < ask.next) {
            (take.first, take.bytes) = (take.first + 1, take.bytes - chunk.bytes.len());
        }
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        while let Some(chunk) = take.chunks.get(chunks.len()).filter(|_| bytes < BATCH_BYTES) {
            bytes += chunk.bytes.len();
            chunks.push(chunk.bytes.clone());
        }
        let until_us =
            take.chunks.get(chunks.len()).map_or(collected_until_us, |left| left.preceded_until_us);
        let batch = Batch {
            take: take.id,
            now_us,
            until_us,
            dropped: take.dropped,
            next: take.first + chunks.len() as u64,
            standstills_us: take
                .chunks
                .range(..chunks.len())
                .filter_map(|it| it.standstill_us.clone())
                .collect(),
            chunks,
        };
        take.sent = take.sent.max(batch.next);
        Ok(move || postcard::to_stdvec(&batch).expect("a batch is plain data"))
    }

    /// Does nothing if another recording is under way, or none.
    pub fn stop(&mut self, recording: u64) {
        if self.take.take_if(|take| take.recording == recording).is_some() {
            self.gateways.values_mut().for_each(|collected_at_us| *collected_at_us = None);
        }
    }

    fn expire(&mut self, now_us: u64) {
        if let Some(take) = self.take.as_ref().filter(|take| now_us > take.asked_at_us + LEASE_US) {
            self.stop(take.recording);
        }
    }

    /// `None` until every gateway has a tape.
    fn collected_until_us(&self) -> Option<u64> {
        self.gateways.values().copied().min().flatten()
    }
}

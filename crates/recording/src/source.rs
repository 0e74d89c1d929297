//! What the recorder knows of one node: how far it has been heard, what its clock shows, and what it missed.

use std::ops::Range;

use crate::spool::Batch;
use crate::{Ask, Sent};

/// Further holes widen the last one.
const MAX_HOLES: usize = 100;
/// A node's clock that loses more than this between two answers has not merely drifted.
const MAX_DRIFT_US: i128 = 100_000;

/// A time in which a node may have admitted tasks that are not in the trace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hole {
    pub node: String,
    pub during_us: Range<u64>,
}

#[derive(Debug, thiserror::Error)]
#[error("its recorded tasks cannot be read ({0}). Does it run the same version as this program?")]
pub struct BadBatch(#[from] postcard::Error);

/// All times are on the recorder's clock.
#[derive(Default)]
pub(crate) struct Source {
    take: Option<Take>,
    /// Whatever the node admitted before this has come, or lies in a hole, or was dropped.
    pub until_us: u64,
    /// When that last grew, or the node was added.
    pub advanced_at_us: u64,
    pub holes: Vec<Range<u64>>,
    pub dropped: u64,
    /// Further ones widen the last, as with holes.
    pub standstills: Vec<Range<u64>>,
}

struct Take {
    id: u64,
    next: u64,
    /// The recorder's clock less the node's.
    offset_us: i128,
    /// The most that it can have been at the last answer.
    most_us: i128,
    /// The quickest exchange. The offset is right to within that, since each only moves it towards the truth.
    round_trip_us: u64,
    dropped: u64,
    has_begun: bool,
}

impl Source {
    pub fn new(now_us: u64) -> Source {
        Source { advanced_at_us: now_us, ..Source::default() }
    }

    pub fn has_begun(&self) -> bool {
        self.take.as_ref().is_some_and(|take| take.has_begun)
    }

    pub fn round_trip_us(&self) -> Option<u64> {
        self.take.as_ref().map(|take| take.round_trip_us)
    }

    pub fn ask(&self, recording: u64) -> Ask {
        let (take, next) = self.take.as_ref().map_or((0, 0), |take| (take.id, take.next));
        Ask { recording, take, next }
    }

    /// `exchange_us` lasts from the asking to the answer. Changes nothing if it fails.
    pub fn handle_batch(&mut self, exchange_us: Range<u64>, batch: &[u8]) -> Result<Vec<Sent>, BadBatch> {
        let batch: Batch = postcard::from_bytes(batch)?;
        let mut tasks: Vec<Sent> = Vec::new();
        for mut rest in batch.chunks.iter().map(|chunk| &chunk[..]) {
            while !rest.is_empty() {
                let (sent, after) = postcard::take_from_bytes(rest)?;
                tasks.push(sent);
                rest = after;
            }
        }

        // The node read its clock during the exchange. The offset moves only when it contradicts that, so it
        // follows a clock that drifts, and a slow answer does not disturb it.
        let [least, most] = [exchange_us.start, exchange_us.end].map(|at| at as i128 - batch.now_us as i128);
        self.take.take_if(|take| take.id != batch.take);
        let offset_us = least.midpoint(most);
        let take = self.take.get_or_insert(Take {
            id: batch.take,
            next: 0,
            offset_us,
            most_us: most,
            round_trip_us: u64::MAX,
            dropped: 0,
            has_begun: false,
        });
        // Its machine may have gone back to a snapshot, and forgotten tasks. That is a hole, as before a new take.
        take.has_begun &= least - std::mem::replace(&mut take.most_us, most) <= MAX_DRIFT_US;
        take.offset_us = take.offset_us.max(least).min(most);
        take.round_trip_us = take.round_trip_us.min(exchange_us.end - exchange_us.start);
        let (offset_us, earliest_us) = (take.offset_us, self.until_us as i128);
        let ours =
            |at_us: u64| (at_us as i128 + offset_us).min(exchange_us.end as i128).max(earliest_us) as u64;

        tasks.iter_mut().for_each(|sent| sent.at_us = ours(sent.at_us));
        for it in batch.standstills_us {
            widen_or_add(&mut self.standstills, ours(it.start)..ours(it.end));
        }
        self.dropped = self.dropped.saturating_add(batch.dropped.saturating_sub(take.dropped));
        (take.next, take.dropped) = (batch.next, batch.dropped);
        if let Some(until_us) = batch.until_us.map(ours) {
            // The node's clock has no say in where a hole ends, since a wrong one could make it vanish.
            if !std::mem::replace(&mut take.has_begun, true) {
                self.miss(self.until_us..exchange_us.end);
            }
            if until_us > self.until_us {
                (self.until_us, self.advanced_at_us) = (until_us, exchange_us.end);
            }
        }
        Ok(tasks)
    }

    pub fn miss(&mut self, during_us: Range<u64>) {
        widen_or_add(&mut self.holes, during_us);
    }
}

fn widen_or_add(times: &mut Vec<Range<u64>>, during_us: Range<u64>) {
    let is_full = times.len() >= MAX_HOLES;
    match times.last_mut() {
        _ if during_us.is_empty() => {}
        Some(last) if is_full || during_us.start <= last.end => last.end = last.end.max(during_us.end),
        _ => times.push(during_us),
    }
}

//! The recording's one reader. It asks every node for its tasks, and decides when each can be written.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::source::Source;
use crate::splicer::Splicer;
use crate::{Ask, BadBatch, Hole, LEASE_US, Sent};

/// Tasks wait this long after every node has been heard past them, in case their times are a little off.
const MARGIN_US: u64 = 1_000_000;
/// With this much waiting, tasks are written without regard for the nodes that are behind.
const MAX_WAITING_BYTES: usize = 1 << 30;

/// Why a trace may not be the whole of the traffic. Empty if it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    pub holes: Vec<Hole>,
    /// The nodes that dropped tasks for want of room, and how many.
    pub dropped: Vec<(String, u64)>,
    /// Tasks that the trace is known to lack, by the numbers of their sessions' other tasks. Those that were
    /// dropped or lay in a hole may be among them.
    pub missing: u64,
    /// Those of the `missing` that may be from before the recording, since only a resend hints at them.
    pub maybe_earlier: u64,
}

impl Losses {
    /// How many tasks of the recorded time the trace lacks for certain.
    pub fn least_missing(&self) -> u64 {
        self.missing - self.maybe_earlier
    }
}

/// Times count from the start of the trace.
pub struct Recorder {
    id: u64,
    sources: BTreeMap<String, Source>,
    splicer: Splicer,
    /// No node that is waited for has anything earlier to give.
    horizon_us: u64,
}

impl Recorder {
    /// `id` tells this recording from any other.
    pub fn new(id: u64) -> Recorder {
        Recorder { id, sources: BTreeMap::new(), splicer: Splicer::default(), horizon_us: 0 }
    }

    /// What to ask a node next. From the first call on, the node is expected to answer. Ask each node one
    /// thing at a time, and again whether or not it answered.
    pub fn ask(&mut self, now_us: u64, node: &str) -> Ask {
        self.sources.entry(node.into()).or_insert_with(|| Source::new(now_us)).ask(self.id)
    }

    /// `exchange_us` lasts from the asking to the answer. Returns whether the node probably has more already.
    pub fn handle_batch(
        &mut self,
        node: &str,
        exchange_us: Range<u64>,
        batch: &[u8],
    ) -> Result<bool, BadBatch> {
        let source = self.sources.get_mut(node).expect("only a node that was asked answers");
        let was_heard_until_us = source.until_us;
        source.handle_batch(exchange_us, batch)?.into_iter().for_each(|sent| self.splicer.add(sent));
        // What comes after its time has been written may be too late for its session's order.
        source.miss(was_heard_until_us..self.splicer.written_until_us.min(source.until_us));
        Ok(batch.len() >= crate::spool::BATCH_BYTES)
    }

    /// Whether every node that was asked is recording.
    pub fn has_begun(&self) -> bool {
        self.sources.values().all(Source::has_begun)
    }

    /// How far off a task's time may be, at the nodes that have answered.
    pub fn round_trip_us(&self) -> u64 {
        self.sources.values().filter_map(Source::round_trip_us).max().unwrap_or(0)
    }

    /// Leaves out what came before, when some nodes were not recording yet. Call it before the first poll.
    pub fn begin_at(&mut self, from_us: u64) {
        self.splicer.from_us = from_us;
    }

    /// Leaves out what comes later, which not all nodes will be asked for.
    pub fn end_at(&mut self, until_us: u64) {
        self.splicer.until_us = Some(until_us);
    }

    /// Whether the node has nothing more to give from before that time.
    pub fn has_heard(&self, node: &str, until_us: u64) -> bool {
        self.sources.get(node).is_some_and(|source| source.until_us >= until_us)
    }

    /// The next task of the trace, if it is certain by now. Call it until there is none.
    pub fn poll(&mut self, now_us: u64) -> Option<Sent> {
        if self.splicer.bytes > MAX_WAITING_BYTES {
            return self.splicer.pop(u64::MAX);
        }
        self.splicer.pop(self.horizon_us).or_else(|| {
            let awaited = self.sources.values().filter(|source| now_us <= source.advanced_at_us + LEASE_US);
            let heard_until_us = awaited.map(|source| source.until_us).min().unwrap_or(0);
            self.horizon_us = heard_until_us.saturating_sub(MARGIN_US);
            self.splicer.pop(self.horizon_us)
        })
    }

    /// As [`Recorder::poll`], once no node will be heard any more.
    pub fn drain(&mut self) -> Option<Sent> {
        self.splicer.pop(u64::MAX)
    }

    /// When nodes stood still in that time. A pause loses nothing, but a machine may have gone back to a snapshot.
    pub fn standstills(&self, wanted_us: Range<u64>) -> Vec<Hole> {
        let all = self.sources.iter().flat_map(|(node, source)| {
            source.standstills.iter().map(|it| Hole { node: node.clone(), during_us: it.clone() })
        });
        all.filter(|it| it.during_us.start < wanted_us.end && wanted_us.start < it.during_us.end).collect()
    }

    /// What is lacking of the time that was to be recorded. Ask once all has been drained.
    pub fn losses(&self, wanted_us: Range<u64>) -> Losses {
        let Splicer { missing, maybe_earlier, .. } = self.splicer;
        let mut losses = Losses { missing, maybe_earlier, ..Losses::default() };
        for (node, source) in &self.sources {
            let unheard = source.until_us..wanted_us.end;
            let holes = source.holes.iter().chain([&unheard]);
            let holes = holes.map(|hole| hole.start.max(wanted_us.start)..hole.end.min(wanted_us.end));
            let holes = holes.filter(|hole| !hole.is_empty());
            losses.holes.extend(holes.map(|during_us| Hole { node: node.clone(), during_us }));
            losses.dropped.extend((source.dropped > 0).then(|| (node.clone(), source.dropped)));
        }
        losses
    }
}

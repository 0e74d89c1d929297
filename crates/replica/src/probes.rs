//! Keeps a leader from sending entries again while they are still on their way.
//!
//! Until a replica has acknowledged something, Raft repeats its *probe*, with up to a megabyte of entries, at each heartbeat.
//! That would bury a slow link. So an empty append goes in its place, which follows on from the probe's last entry and
//! queues behind it. If that is rejected, the probe was lost.

use std::collections::BTreeMap;

use raft::eraftpb::Message;

use super::log::size_of;
use super::membership::ReplicaId;
use super::position::Position;
use crate::NodeId;

/// Up to this size a repeat costs less than the wait for another round trip.
const SMALL_BYTES: usize = 4 << 10;

/// The last large one to each node, unless it is known to be lost.
#[derive(Debug, Default)]
pub(crate) struct Probes(BTreeMap<NodeId, Probe>);

#[derive(Debug)]
struct Probe {
    /// Its receiver, its term, and the index that it follows on from.
    name: (u64, u64, u64),
    last: Position,
}

impl Probes {
    pub fn empty_if_repeated(&mut self, probe: &mut Message) {
        let Some(last) = probe.entries.last().map(Position::of) else { return };
        let (node, name) = (ReplicaId(probe.to).node(), (probe.to, probe.term, probe.index));
        if let Some(earlier) = self.0.get(&node).filter(|it| it.name == name) {
            (probe.index, probe.log_term) = (earlier.last.index, earlier.last.term);
            probe.take_entries();
        } else if probe.entries.iter().map(size_of).sum::<usize>() > SMALL_BYTES {
            self.0.insert(node, Probe { name, last });
        }
    }

    pub fn note_answer(&mut self, answer: &Message) {
        self.0.retain(|_, it| (it.name.0, it.last.index) != (answer.from, answer.index));
    }
}

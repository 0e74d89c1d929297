//! How long packets wait inside this node, on their way from one node's replica to another's.
//!
//! ```text
//! replica ─handoff─> outbox ─outbox─> socket ··· network ··· socket ─reader─> inbox ─inbox─> replica
//! ```
//!
//! A round trip, as the probes measure it, has two each of `reader` and the network, and of `outbox` without its wait for the beat.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use strum::{EnumCount, EnumIter, EnumMessage, IntoEnumIterator, IntoStaticStr};
use unzoned_cell::{Latencies, Time};

use crate::clock;

#[derive(Clone, Copy, Debug, EnumCount, EnumIter, EnumMessage, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Wait {
    /// From a busy leader's thread until another has encoded and sent its packets
    Handoff,
    /// From queueing a packet for another node until its socket is written to
    Outbox,
    /// From waking the thread that reads other nodes' packets until it is free to
    Reader,
    /// From the arrival of a message between replicas until its replica takes it
    Inbox,
}

#[derive(Default)]
pub struct Waits([Mutex<Latencies>; Wait::COUNT]);

impl Waits {
    /// The wait has just ended.
    pub fn record(&self, wait: Wait, since: Time) {
        let took = clock::time() - since;
        self.0[wait as usize].lock().record(took);
    }

    pub fn of(&self, wait: Wait) -> Latencies {
        *self.0[wait as usize].lock()
    }

    pub fn by_name(&self) -> BTreeMap<String, Latencies> {
        Wait::iter().map(|wait| (<&str>::from(wait).into(), self.of(wait))).collect()
    }
}

//! Where the node's threads post how they are doing, so that nobody need interrupt them to ask.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use unzoned_cell::page::Page;
use unzoned_cell::{CellId, Latencies, Layout, Status};

use crate::stalls::Stalls;
use crate::waits::Waits;

/// How stale a post may get.
pub const POST_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Board {
    /// Once the node has joined its cluster.
    pub bans: std::sync::OnceLock<Arc<crate::runaway::Bans>>,
    /// The node has been told to stop, and is handing over first.
    pub stopping: AtomicBool,
    pub stalls: Stalls,
    pub account: Mutex<unzoned_host::Account>,
    /// What the planner is told of that.
    pub space: Mutex<Option<unzoned_control::Space>>,
    pub homes: Mutex<Vec<unzoned_control::Homes>>,
    pub checkup: Mutex<unzoned_host::Checkup>,
    pub reach: Mutex<unzoned_host::Reach>,
    /// How many cells the node leads.
    pub leaders: AtomicUsize,
    /// Totals since the process started.
    pub counters: Mutex<BTreeMap<&'static str, u64>>,
    /// The last one that the replicas and gateways were given.
    pub layout: Mutex<Option<Arc<Layout>>>,
    pub replicas: Mutex<BTreeMap<CellId, Status>>,
    /// Once the replicas are being started.
    pub roster: std::sync::OnceLock<Arc<Mutex<unzoned_host::Roster>>>,
    pub gateways: Mutex<BTreeMap<u16, unzoned_gateway::Status>>,
    pub spool: Mutex<unzoned_recording::Spool>,
    pub task_latencies: Mutex<Latencies>,
    pub paths: Mutex<unzoned_gateway::Paths>,
    pub commit_latencies: Mutex<Latencies>,
    pub round_trips: Mutex<Latencies>,
    pub waits: Arc<Waits>,
    /// What the replicas have noted since the history last took it.
    pub page: Mutex<Page>,
}

impl Board {
    /// For rare events. Frequent ones are counted by their own thread, and posted through a [`Tally`].
    pub fn count(&self, name: &'static str) {
        *self.counters.lock().entry(name).or_default() += 1;
    }
}

/// What one source of counts has posted so far. The totals outlive the source.
#[derive(Default)]
pub struct Tally(Vec<u64>, Latencies);

impl Tally {
    pub fn post_latencies(&mut self, total: &Mutex<Latencies>, own: &Latencies) {
        total.lock().add(&own.since(&std::mem::replace(&mut self.1, *own)));
    }

    /// `counts` must name the same things in the same order every time.
    pub fn post(&mut self, board: &Board, counts: impl Iterator<Item = (&'static str, u64)>) {
        let mut totals = board.counters.lock();
        for (index, (name, count)) in counts.enumerate() {
            if index == self.0.len() {
                self.0.push(0);
                totals.entry(name).or_default();
            }
            if count != self.0[index] {
                *totals.entry(name).or_default() += count - std::mem::replace(&mut self.0[index], count);
            }
        }
    }
}

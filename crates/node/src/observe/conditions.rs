//! What the network, the disk and the machine are like, as this node has found them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use unzoned_cell::Latencies;

use super::strain;
use crate::admin::Admin;
use crate::clock;

/// The unit of `/proc/stat`, on every architecture that Linux still has but Alpha.
const TICK_MS: u64 = 10;

/// The figures are totals, so that a reader can take the difference over any stretch of time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Conditions {
    /// To another node and back, with any simulated delay.
    pub round_trips: Latencies,
    /// How long packets wait inside the node, by the queue: `handoff`, `outbox`, `reader` and `inbox`.
    pub waits: BTreeMap<String, Latencies>,
    /// Each is one write and sync of the log, with any simulated delay.
    pub syncs: Latencies,
    /// The time of all the machine's cores, busy or not. 0 where the system does not say.
    pub machine_ms: u64,
    /// The part of it in which a core had work, and the hypervisor ran another machine.
    pub stolen_ms: u64,
    /// In what ways the node has been slow or has refused players in the last seconds.
    pub strains: Vec<String>,
}

impl Conditions {
    /// Since the process started.
    pub(crate) fn of(admin: &Admin) -> Conditions {
        let (round_trips, waits) = (*admin.board.round_trips.lock(), admin.board.waits.by_name());
        let syncs = admin.joined.get().map(|(_, store)| store.stats().sync_latencies).unwrap_or_default();
        let mut strains =
            strain::of(admin.observer.history.lock().steps.iter(), clock::now().wall_ms() / 1000);
        strains.extend(strain::of_disk(admin.board.account.lock().fullness()).map(String::from));
        Conditions { round_trips, waits, syncs, strains, ..Conditions::since_boot() }
            .since(&admin.observer.at_start)
    }

    /// Only the machine's part.
    pub(super) fn since_boot() -> Conditions {
        Conditions::of_machine(&std::fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn of_machine(stat: &str) -> Conditions {
        // The eighth column is stolen time. Those after it are counted within the first two.
        let ticks = stat.split_whitespace().skip(1).take(8).map_while(|word| word.parse::<u64>().ok());
        let ms = Vec::from_iter(ticks.map(|ticks| ticks * TICK_MS));
        let (machine_ms, stolen_ms) = (ms.iter().sum(), ms.get(7).copied().unwrap_or(0));
        Conditions { machine_ms, stolen_ms, ..Conditions::default() }
    }

    pub fn since(&self, earlier: &Conditions) -> Conditions {
        let wait = |name| earlier.waits.get(name).copied().unwrap_or_default();
        Conditions {
            round_trips: self.round_trips.since(&earlier.round_trips),
            waits: self.waits.iter().map(|(name, it)| (name.clone(), it.since(&wait(name)))).collect(),
            syncs: self.syncs.since(&earlier.syncs),
            machine_ms: self.machine_ms.saturating_sub(earlier.machine_ms),
            stolen_ms: self.stolen_ms.saturating_sub(earlier.stolen_ms),
            strains: self.strains.clone(),
        }
    }

    pub fn add(&mut self, other: &Conditions) {
        self.round_trips.add(&other.round_trips);
        other.waits.iter().for_each(|(name, it)| self.waits.entry(name.clone()).or_default().add(it));
        self.syncs.add(&other.syncs);
        self.machine_ms += other.machine_ms;
        self.stolen_ms += other.stolen_ms;
    }

    /// From 0 to 1.
    pub fn stolen_share(&self) -> Option<f64> {
        (self.machine_ms > 0).then(|| self.stolen_ms as f64 / self.machine_ms as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_a_share_of_all_time_with_guests_counted_once() {
        let stat = "cpu  30 0 10 30 2 0 3 25 20 0\ncpu0 30 0 10 30 2 0 3 25 20 0\n";
        assert_eq!(Conditions::of_machine(stat).stolen_share(), Some(0.25));
        assert_eq!(Conditions::of_machine("").stolen_share(), None);
    }
}

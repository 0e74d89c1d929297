//! What the run cost the servers, from each node's `/status`, read once a second during the timed part.
//!
//! Nodes may die and come back with their counters at zero, so what is summed is the growth from each
//! sample to the next. What a node did between its last sample and its death is missed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use unzoned_node::{AdminClient, AdminError, Conditions, Paths};

use crate::play::Clock;
use crate::traffic::SECOND_US;

/// One node's work during the timed part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeLoad {
    pub name: String,
    pub admin: String,
    pub cpu_us: u64,
    pub wal_bytes: u64,
    pub max_rss_bytes: u64,
    pub max_sessions: u64,
    /// How much each of the node's counters grew.
    pub counters: BTreeMap<String, u64>,
    /// The object that was lent most often in one second, and how often.
    pub most_moved: Option<(String, u64)>,
    pub conditions: Conditions,
    #[serde(default)]
    pub paths: Paths,
    /// The delays that it added on purpose.
    pub simulated: Option<String>,
    pub restarts: u32,
    pub missed_samples: u32,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
struct Status {
    name: String,
    cpu_us: u64,
    wal_bytes: u64,
    rss_bytes: u64,
    sessions: u64,
    counters: BTreeMap<String, u64>,
    conditions: Conditions,
    paths: Paths,
    simulated: Option<String>,
    replicas: Vec<Replica>,
}

#[derive(Clone, Debug, Deserialize)]
struct Replica {
    most_moved: Option<(String, u64)>,
}

/// Watches all the nodes from one thread. A silent one delays no other.
pub struct Watch(JoinHandle<Vec<NodeLoad>>);

impl Watch {
    pub fn start(client: &AdminClient, admins: &[String], clock: Clock, timed_us: Range<u64>) -> Watch {
        let (client, admins) = (client.clone(), admins.to_vec());
        Watch(thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let watches = admins.into_iter().map(|admin| watch(&client, admin, clock, timed_us.clone()));
            runtime.expect("a runtime needs only a few files").block_on(join_all(watches))
        }))
    }

    pub fn finish(self) -> Vec<NodeLoad> {
        self.0.join().expect("watching does not panic")
    }
}

async fn watch(client: &AdminClient, admin: String, clock: Clock, timed_us: Range<u64>) -> NodeLoad {
    let mut load = NodeLoad { name: admin.clone(), admin: admin.clone(), ..NodeLoad::default() };
    let mut last = None;
    for at_us in timed_us.clone().step_by(SECOND_US as usize).chain([timed_us.end]) {
        tokio::time::sleep_until(clock.instant(at_us).into()).await;
        match client.fetch::<Status>(&admin, "status", Duration::from_millis(900)).await {
            Ok(status) => load.add(last.replace(status.clone()), status),
            Err(error) => {
                if load.missed_samples == 0 && matches!(error, AdminError::Refused(_)) {
                    unzoned_node::remark!("warning: the report will lack the figures of {admin}: {error}");
                }
                load.missed_samples += 1;
            }
        }
    }
    load
}

impl NodeLoad {
    pub fn counter(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    fn add(&mut self, before: Option<Status>, now: Status) {
        (self.name, self.simulated) = (now.name, now.simulated);
        self.max_rss_bytes = self.max_rss_bytes.max(now.rss_bytes);
        self.max_sessions = self.max_sessions.max(now.sessions);
        let Some(mut before) = before else { return };
        if now.cpu_us < before.cpu_us || now.wal_bytes < before.wal_bytes {
            self.restarts += 1;
            before = Status::default();
        }
        self.cpu_us += now.cpu_us - before.cpu_us;
        self.wal_bytes += now.wal_bytes - before.wal_bytes;
        self.conditions.add(&now.conditions.since(&before.conditions));
        self.paths.add(&now.paths.since(&before.paths));
        for (name, count) in now.counters {
            let growth = count.saturating_sub(before.counters.get(&name).copied().unwrap_or(0));
            *self.counters.entry(name).or_default() += growth;
        }
        let moved = now.replicas.into_iter().filter_map(|replica| replica.most_moved);
        self.most_moved = moved.chain(self.most_moved.take()).max_by_key(|&(_, times)| times);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_node_counts_from_zero_again() {
        let status =
            |n| Status { cpu_us: n, counters: [("log_bytes".into(), 2 * n)].into(), ..Status::default() };
        let (mut load, mut last) = (NodeLoad::default(), None);
        for cpu_us in [100, 130, 5, 20] {
            load.add(last.replace(status(cpu_us)), status(cpu_us));
        }
        assert_eq!((load.cpu_us, load.counter("log_bytes"), load.restarts), (50, 100, 1));
    }
}

//! The result of a run: JSON for programs, and a summary for people.

mod paths;
mod per_commit;
mod reach;
mod recovery;
mod settling;
mod summary;
mod surroundings;
mod tally;
#[cfg(test)]
mod tests;
mod timing;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sysinfo::{CpuRefreshKind, MemoryRefreshKind, RefreshKind, System};

pub use paths::TimeSpent;
pub use per_commit::PerCommit;
pub use reach::Reach;
pub use recovery::{Fault, Passage, Recovery, STEP_US};
pub use surroundings::Surroundings;
pub use timing::{Tallies, Timing, is_slow};

use crate::check::Depth;
use crate::fleet::Fleet;
use crate::play::Script;
use crate::servers::NodeLoad;

pub const PASSED: &str = "passed";

#[derive(Debug, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub setup: Setup,
    #[serde(flatten)]
    pub verdict: Verdict,
    #[serde(flatten)]
    pub cost: Cost,
    #[serde(flatten)]
    pub timing: Timing,
    /// How often a session lost its connection, and made another.
    pub resumes: u64,
    /// Of the processes that played, from the start to the last answer. Not in a report from summaries.
    pub generator_cpu_us_per_task: Option<f64>,
    pub recovery: Option<Recovery>,
    /// If there were several faults.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub later_recoveries: Vec<Recovery>,
    /// Only if players watched.
    pub to_watchers: Option<Reach>,
    /// Only if it was combined from summaries.
    pub fleet: Option<Fleet>,
    pub nodes: Vec<NodeLoad>,
    /// Those that the players ran on.
    pub machines: Vec<Machine>,
}

impl Report {
    pub fn save(&self, path: &Path) -> Result<()> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        std::fs::write(path, json).with_context(|| format!("cannot write the report {}", path.display()))
    }
}

/// What was run.
#[derive(Debug, Serialize)]
pub struct Setup {
    /// Its name, or `trace`.
    pub scenario: String,
    pub trace: Option<PathBuf>,
    pub seed: Option<u64>,
    pub storm_per_s: Option<u32>,
    pub players: u32,
    pub accounts: u32,
    pub connections: u32,
    pub ramp_s: f64,
    pub warm_up_s: f64,
    pub seconds: f64,
    pub start_unix_us: u64,
}

impl Setup {
    pub fn new(script: &Script, start_unix_us: u64) -> Setup {
        let (size, timed_us) = (script.size(), script.timed_us());
        let (plan, trace) = match script {
            Script::Scenario(plan) => (Some(plan), None),
            Script::Trace { path, .. } => (None, Some(path.clone())),
        };
        Setup {
            scenario: plan.map_or("trace".into(), |plan| plan.scenario.to_string()),
            trace,
            seed: plan.map(|plan| plan.seed),
            storm_per_s: plan.filter(|plan| plan.scenario.has_storm()).map(|plan| plan.storm_per_s),
            players: size.players,
            accounts: size.accounts,
            connections: size.players,
            ramp_s: plan.map_or(0.0, |plan| plan.ramp_us as f64 / 1e6),
            warm_up_s: timed_us.start as f64 / 1e6,
            seconds: (timed_us.end - timed_us.start) as f64 / 1e6,
            start_unix_us,
        }
    }
}

/// Whether the answers were right. It covers the warm-up too.
#[derive(Debug, Serialize)]
pub struct Verdict {
    /// [`PASSED`], or what failed.
    pub check: String,
    pub audit: String,
    pub check_depth: Depth,
    pub tasks_checked: usize,
    pub tasks_of_unknown_fate: u64,
    /// Replies that depend on a task of unknown fate.
    pub replies_not_compared: u64,
    pub clock_tolerance_ms: f64,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.check == PASSED && self.audit == PASSED
    }
}

/// What the servers spent during the timed part, and in what surroundings. All `None` if no node's admin port was given.
#[derive(Debug, Default, Serialize)]
pub struct Cost {
    pub server_cpu_us_per_task: Option<f64>,
    pub log_bytes_per_task: Option<f64>,
    /// What really reached the log files, with the log engine's framing and compression.
    pub wal_bytes_per_task: Option<f64>,
    /// Between nodes, and counted where they were sent. `None` too if the nodes' build does not count them.
    pub peer_packets_per_task: Option<f64>,
    /// The writes to sockets that carried those packets.
    pub peer_writes_per_task: Option<f64>,
    pub peer_bytes_per_task: Option<f64>,
    pub waited_share: Option<f64>,
    pub per_commit: PerCommit,
    /// Of tasks whose gateway was on the node that led their session's cell.
    pub beside_share: Option<f64>,
    /// How often a player followed a hint to that node.
    pub player_moves: Option<u64>,
    pub most_moved_per_s: Option<u64>,
    pub most_moved_object: Option<String>,
    pub time_spent: TimeSpent,
    #[serde(flatten)]
    pub surroundings: Surroundings,
}

impl Cost {
    pub fn new(nodes: &[NodeLoad], timing: &Timing) -> Cost {
        if nodes.iter().all(|node| node.counters.is_empty()) {
            return Cost::default();
        }
        let sum = |of: fn(&NodeLoad) -> u64| nodes.iter().map(of).sum::<u64>() as f64;
        let commits: u64 = timing.windows.iter().map(|window| window.commits_answered).sum();
        let per_task = |total: f64| (commits > 0).then(|| total / commits as f64);
        let growth = |name: &str| {
            nodes.iter().filter_map(|node| node.counters.get(name).copied()).reduce(|a, b| a + b)
        };
        let counted_per_task = |name| per_task(growth(name)? as f64);
        let finished = sum(|node| node.counter("tasks_committed") + node.counter("tasks_rejected"));
        let beside = sum(|node| node.counter("gateway_answers_beside"));
        let answers = beside + sum(|node| node.counter("gateway_answers_from_afar"));
        let most_moved =
            nodes.iter().filter_map(|node| node.most_moved.clone()).max_by_key(|&(_, times)| times);
        Cost {
            server_cpu_us_per_task: per_task(sum(|node| node.cpu_us)),
            log_bytes_per_task: per_task(sum(|node| node.counter("log_bytes"))),
            wal_bytes_per_task: per_task(sum(|node| node.wal_bytes)),
            peer_packets_per_task: counted_per_task("peer_packets_sent"),
            peer_writes_per_task: counted_per_task("peer_writes"),
            peer_bytes_per_task: counted_per_task("peer_bytes_sent"),
            waited_share: Some((sum(|node| node.counter("tasks_waited")) / finished.max(1.0)).min(1.0)),
            per_commit: PerCommit::new(growth),
            beside_share: (answers > 0.0).then(|| beside / answers),
            player_moves: Some(nodes.iter().map(|node| node.counter("gateway_moves_made")).sum()),
            most_moved_per_s: Some(most_moved.as_ref().map_or(0, |&(_, times)| times)),
            most_moved_object: most_moved.map(|(object, _)| object),
            time_spent: TimeSpent::new(nodes),
            surroundings: Surroundings::new(nodes),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Machine {
    pub os: String,
    pub cpu: String,
    pub cores: usize,
    pub memory_bytes: u64,
    /// Over the last minute of the run: everything on the machine, the servers too if they are here.
    pub load_average: f64,
    pub generator_processes: u32,
}

impl Machine {
    pub fn this(generator_processes: u32) -> Machine {
        let wanted = RefreshKind::nothing().with_cpu(CpuRefreshKind::nothing());
        let system = System::new_with_specifics(wanted.with_memory(MemoryRefreshKind::nothing().with_ram()));
        Machine {
            os: System::long_os_version().unwrap_or_default(),
            cpu: system.cpus().first().map(|cpu| cpu.brand().into()).unwrap_or_default(),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            memory_bytes: system.total_memory(),
            load_average: System::load_average().one,
            generator_processes,
        }
    }
}

//! The results: every step as JSON, and the best of each sweep as a table.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::load::{Step, Tally};
use super::workload::Workload;

/// One tick of a game that runs at 20 Hz.
pub const TICK_MS: f64 = 50.0;
/// The counters that every system has.
pub const SERVERS_CPU_US: &str = "cpu_us";
pub const DRIVER_CPU_US: &str = "driver_cpu_us";

#[derive(Serialize)]
pub struct Report {
    pub machine: String,
    pub accounts: i32,
    /// For each client.
    pub in_flight: u64,
    pub window_s: f64,
    pub warm_up_s: f64,
    pub versions: Vec<String>,
    /// Only sweeps after which every balance was right.
    pub sweeps: Vec<Sweep>,
}

/// One system on one workload, at rising numbers of clients.
#[derive(Serialize)]
pub struct Sweep {
    pub system: String,
    pub workload: Workload,
    pub points: Vec<Point>,
}

#[derive(Serialize)]
pub struct Point {
    pub clients: usize,
    pub committed_per_s: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub retries_per_transfer: f64,
    /// Commits in each second from the start of the warm-up.
    pub by_second: Vec<u64>,
    /// How far processor time, and the system's own counters, rose for each transfer.
    pub per_transfer: BTreeMap<String, f64>,
}

impl Point {
    pub fn new(step: &Step, tally: Tally) -> Point {
        let each = |count: u64| (count as f64 / tally.committed.max(1) as f64 * 1000.0).round() / 1000.0;
        Point {
            clients: step.clients,
            committed_per_s: (tally.committed as f64 / step.window.as_secs_f64()) as u64,
            p50_ms: tally.waits.ms_at(0.5),
            p99_ms: tally.waits.ms_at(0.99),
            retries_per_transfer: each(tally.retries),
            by_second: tally.by_second,
            per_transfer: tally.counted.into_iter().map(|(name, count)| (name, each(count))).collect(),
        }
    }

    fn is_within_tick(&self) -> bool {
        self.p99_ms <= TICK_MS
    }
}

pub const HEADING: &str = "system   workload  a second  CPU µs  p50 ms  p99 ms  clients  driver's µs";

/// A line under [`HEADING`].
pub fn row(system: &str, workload: Workload, point: &Point) -> String {
    let Point { clients, committed_per_s: rate, p50_ms, p99_ms, .. } = point;
    let [cpu, driver] =
        [SERVERS_CPU_US, DRIVER_CPU_US].map(|it| point.per_transfer.get(it).copied().unwrap_or(0.0));
    let late = if point.is_within_tick() { ' ' } else { '*' };
    format!(
        "{system:<9}{workload:<8}{rate:>10}{late}{cpu:>7.1}{p50_ms:>8.1}{p99_ms:>8.1}{clients:>9}{driver:>13.1}"
    )
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.machine)?;
        writeln!(
            f,
            "The most transfers a second with p99 within {TICK_MS} ms (*: it was not). Every balance was right."
        )?;
        writeln!(f, "Each client had {} in flight.", self.in_flight)?;
        writeln!(f, "{HEADING}")?;
        let mut sweeps: Vec<&Sweep> = self.sweeps.iter().collect();
        sweeps.sort_by_key(|sweep| sweep.workload as u8);
        sweeps.into_iter().try_for_each(|Sweep { system, workload, points }| {
            let best = points.iter().max_by_key(|point| (point.is_within_tick(), point.committed_per_s));
            best.map_or(Ok(()), |best| writeln!(f, "{}", row(system, *workload, best)))
        })
    }
}

//! One cluster and its crowd, and the table of what happened in each phase.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use serde_json::Value;
use tokio::time::sleep;
use unzoned_e2e::crowd::{Crowd, Pace, Tally};
use unzoned_e2e::{Cluster, Program};

/// After a change of pace, this much goes uncounted. So the phase after an overload shows whether the
/// cluster has recovered within this time.
const SETTLING: Duration = Duration::from_secs(1);
const WARM_UP: Duration = Duration::from_secs(5);

pub struct Trial {
    pub urls: Vec<String>,
    pub best_pace: Pace,
    capacity: f64,
    pub shows_counters: bool,
    /// They are counted from the first moment of each phase.
    pub bystanders: Option<Crowd>,
    /// Summed over the nodes, as of the end of the last phase.
    counters: BTreeMap<String, u64>,
    crowd: Crowd,
    cluster: Cluster,
}

impl Trial {
    pub async fn start(players: usize, pinned: bool, task: impl Fn(usize) -> (&'static str, Value)) -> Trial {
        let testbed = std::env::current_exe().unwrap().with_file_name("testbed");
        assert!(testbed.exists(), "build the game first: cargo build --release -p unzoned-e2e");
        let cluster = Cluster::new(testbed.to_str().unwrap());
        cluster.up(&["--cells-per-node", "2", "--", "--gateways", "1"]).await;
        let nodes = cluster.file().nodes;
        for node in nodes.iter().filter(|_| pinned) {
            let (core, pid) = (last_core(), node.pid.to_string());
            Program::new(["taskset", "--all-tasks", "-cp", &core, &pid]).succeeds().await;
        }
        let urls: Vec<String> = nodes.into_iter().map(|node| node.url).collect();
        let crowd = Crowd::gather(&urls, players, task).await;
        Trial {
            urls,
            best_pace: Pace::InFlight(0),
            capacity: 0.0,
            shows_counters: false,
            bystanders: None,
            counters: BTreeMap::new(),
            crowd,
            cluster,
        }
    }

    /// The most commits a second at any number of tasks in flight, up to where the cluster pushes back.
    pub async fn find_capacity(&mut self) -> f64 {
        // Until objects have settled where they are used, every task waits for a loan.
        self.crowd.set_pace(Pace::InFlight(1024));
        sleep(WARM_UP).await;
        for pace in [8, 32, 128, 512, 2048, 8192].map(Pace::InFlight) {
            self.crowd.set_pace(pace);
            sleep(SETTLING).await;
            let (tally, seconds) = self.count(Duration::from_secs(2)).await;
            let per_s = tally.committed.len() as f64 / seconds;
            if per_s > self.capacity {
                (self.capacity, self.best_pace) = (per_s, pace);
            }
            if tally.busy.len() > tally.committed.len() {
                break;
            }
        }
        self.crowd.set_pace(Pace::InFlight(0));
        sleep(SETTLING).await;
        self.survey().await;
        self.capacity
    }

    pub fn print_heading(&self, name: &str) {
        let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
        let load = load.split(' ').next().unwrap_or_default();
        println!("{name}: capacity {:.0}/s at {:?}; load average {load}", self.capacity, self.best_pace);
        println!("phase    sent/s commits/s of cap  commit ms    busy    busy ms  MiB elected lost");
    }

    pub async fn measure(&mut self, name: &str, pace: Pace, length: Duration) {
        self.crowd.set_pace(pace);
        sleep(SETTLING).await;
        let mut lost = self.crowd.take_tally().disconnected;
        let (tally, seconds) = self.count(length).await;
        lost += tally.disconnected + tally.rejected;
        let (counted, rss_bytes) = self.survey().await;
        let elected = counted.get("leaders_started").unwrap_or(&0);
        let commits = tally.committed.len() as f64 / seconds;
        println!(
            "{name:<6} {:>8.0} {commits:>9.0} {:>5.0}% {:>10} {:>6.1}% {:>10} {:>4} {elected:>7} {lost:>4}",
            tally.sent as f64 / seconds,
            100.0 * commits / self.capacity,
            median_and_tail(&tally.committed),
            100.0 * tally.busy.len() as f64 / tally.answered().max(1) as f64,
            median_and_tail(&tally.busy),
            rss_bytes >> 20,
        );
        if let Some(Tally { committed, busy, .. }) = self.bystanders.as_ref().map(Crowd::take_tally) {
            println!("  bystanders: commit ms {}, busy {}", median_and_tail(&committed), busy.len());
        }
        if self.shows_counters {
            println!("{counted:?}");
        }
    }

    async fn count(&self, length: Duration) -> (Tally, f64) {
        self.crowd.take_tally();
        let began = Instant::now();
        sleep(length).await;
        (self.crowd.take_tally(), began.elapsed().as_secs_f64())
    }

    /// What has been counted since the last survey, and the memory of the largest node.
    async fn survey(&mut self) -> (BTreeMap<String, u64>, u64) {
        let (statuses, before) = (self.cluster.node_statuses().await, std::mem::take(&mut self.counters));
        for (name, count) in statuses.iter().flat_map(|status| status["counters"].as_object().unwrap()) {
            *self.counters.entry(name.clone()).or_default() += count.as_u64().unwrap();
        }
        let mut counted = self.counters.clone();
        counted.retain(|name, count| {
            *count -= before.get(name).unwrap_or(&0);
            *count > 0
        });
        (counted, statuses.iter().filter_map(|status| status["rss_bytes"].as_u64()).max().unwrap_or(0))
    }
}

/// Of those that this process may use.
fn last_core() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    cores.trim().rsplit([',', '-']).next().unwrap().into()
}

/// The 50th and 99th percentiles, in milliseconds.
fn median_and_tail(micros: &Histogram<u64>) -> String {
    format!("{}/{}", micros.value_at_quantile(0.5) / 1000, micros.value_at_quantile(0.99) / 1000)
}

//! A node's own recent past, kept whether or not anybody is looking, so that it is there when they do.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_cell::Latencies;
use unzoned_cell::page::Page;

use crate::admin::Admin;
use crate::{clock, runaway};

/// Steps end on the wall clock's even seconds, so that those of all nodes can be added up.
pub const STEP_S: u64 = 2;
pub const SPAN_S: u64 = 600;
/// How many steps the lists of tasks and objects cover.
const RECENT_STEPS: usize = 30;

/// What is charted, and the counters that each is the sum of.
const SERIES: [(&str, &[&str]); 11] = [
    ("committed", &["tasks_committed"]),
    ("rejected", &["tasks_rejected"]),
    (
        "busy",
        &[
            "gateway_busy_overloaded",
            "gateway_busy_from_cell",
            "gateway_busy_late",
            "gateway_busy_unreachable",
        ],
    ),
    ("waited", &["tasks_waited"]),
    ("retries", &["attempts_abandoned"]),
    ("travelled", &["tasks_travelled"]),
    ("loans", &["loans_granted"]),
    ("keeps", &["loans_kept"]),
    ("copies", &["copies_granted"]),
    ("slots", &["slots_handed_over"]),
    ("elections", &["leaders_started"]),
];
pub const CPU_US: &str = "cpu_us";

/// What happened in the step that ended at `at_s`, on one node or on many.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub at_s: u64,
    pub nodes: u32,
    /// Without those that are 0.
    pub counts: BTreeMap<SmolStr, u64>,
    pub task: Latencies,
    pub commit: Latencies,
    pub sync: Latencies,
}

impl Step {
    /// All that has happened since the process started.
    pub fn totals(admin: &Admin, at_s: u64) -> Step {
        let counters = admin.board.counters.lock().clone();
        let sum = |names: &[&str]| names.iter().filter_map(|name| counters.get(name)).sum();
        let cpu = (CPU_US, runaway::process_cpu().as_micros() as u64);
        let counts = SERIES.into_iter().map(|(name, names)| (name, sum(names))).chain([cpu]);
        // One lock at a time.
        let task = *admin.board.task_latencies.lock();
        let commit = *admin.board.commit_latencies.lock();
        let sync = admin.joined.get().map(|(_, store)| store.stats().sync_latencies).unwrap_or_default();
        let counts = counts.map(|(name, count)| (SmolStr::new_static(name), count)).collect();
        Step { at_s, nodes: 1, counts, task, commit, sync }
    }

    pub fn count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    pub fn add(&mut self, other: &Step) {
        self.nodes = self.nodes.saturating_add(other.nodes);
        for (name, count) in &other.counts {
            self.counts.insert(name.clone(), self.count(name).saturating_add(*count));
        }
        self.task.add(&other.task);
        self.commit.add(&other.commit);
        self.sync.add(&other.sync);
    }

    fn since(&self, earlier: &Step) -> Step {
        let counts =
            self.counts.iter().map(|(name, count)| (name.clone(), count.saturating_sub(earlier.count(name))));
        Step {
            counts: counts.filter(|&(_, count)| count > 0).collect(),
            task: self.task.since(&earlier.task),
            commit: self.commit.since(&earlier.commit),
            sync: self.sync.since(&earlier.sync),
            ..*self
        }
    }
}

#[derive(Default)]
pub struct History {
    totals: Step,
    /// Both with the oldest first.
    pub steps: VecDeque<Step>,
    pages: VecDeque<Page>,
    /// Only its tasks: all since the process started.
    pub all_time: Page,
}

impl History {
    /// Ends a step, given the totals so far and what the replicas have noted during it.
    pub fn record(&mut self, totals: Step, page: Page) {
        let now_s = totals.at_s;
        self.steps.retain(|step| step.at_s < now_s && step.at_s + SPAN_S > now_s);
        // After a pause or a jump of the clock, nobody knows when the counts since the last step were made.
        if self.totals.at_s + STEP_S == now_s {
            self.steps.push_back(totals.since(&self.totals));
        }
        self.totals = totals;
        self.all_time.merge(&Page { tasks: page.tasks.clone(), ..Page::default() });
        self.pages.push_back(page);
        self.pages.drain(..self.pages.len().saturating_sub(RECENT_STEPS));
    }

    /// How many of the stuck tasks are in the last step's page.
    pub fn stuck(&self) -> usize {
        self.pages.back().map_or(0, |page| page.stuck.len())
    }

    /// The last minute, but for the hottest objects and the stuck tasks, which are those of the last step.
    pub fn recent(&self) -> Page {
        let mut all = Page { span_s: STEP_S * self.pages.len() as u64, ..Page::default() };
        for page in &self.pages {
            all.hottest.clear();
            all.stuck.clear();
            all.merge(page);
        }
        all
    }
}

/// Never returns.
pub async fn keep(admin: Arc<Admin>) {
    const STEP_MS: u64 = STEP_S * 1000;
    loop {
        tokio::time::sleep(Duration::from_millis(STEP_MS - clock::now().wall_ms() % STEP_MS)).await;
        let at_s = (clock::now().wall_ms() + STEP_MS / 4) / STEP_MS * STEP_S;
        // Two clocks never quite agree, so it may wake a moment early, and then again.
        if admin.observer.history.lock().totals.at_s != at_s {
            let (totals, page) = (Step::totals(&admin, at_s), std::mem::take(&mut *admin.board.page.lock()));
            admin.observer.history.lock().record(totals, page);
        }
    }
}

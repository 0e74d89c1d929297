//! `top`: what the console shows, as tables. One node gathers it, so one address is enough.

use std::cmp::Reverse;

use bytesize::ByteSize;
use serde_json::Value;
use unzoned_api::Key;
use unzoned_cell::Stage;
use unzoned_cell::page::{Page, Tale};
use unzoned_node::{AdminAccess, Overview, Point};

use super::admin::Admin;
use super::output::{self, table};
use super::stuck;

#[derive(clap::Args)]
pub(super) struct Top {
    /// Show only this
    part: Option<Part>,
    /// The folder of `cluster up` or `dev`, or the admin addresses of some nodes with commas between them
    #[arg(long, value_name = "DIR|ADDRESSES")]
    cluster: String,
    /// The most rows in a table
    #[arg(long, default_value_t = 12, value_name = "N")]
    rows: usize,
    /// Print JSON, with every row
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: AdminAccess,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    /// Rate and latency over time
    History,
    /// Nodes by load
    Nodes,
    /// Cells by load
    Cells,
    /// What is on the move
    Migrations,
    /// The hottest and most moved objects
    Objects,
    /// Each task's share of the threads, the longest handlers, and the slowest and most retried tasks
    Tasks,
    /// The longest overdue of the scheduled tasks and hooks that get nowhere
    Stuck,
}

impl Part {
    /// Where it is in the overview.
    fn fields(self) -> &'static [&'static str] {
        match self {
            Part::History => &["/history"],
            Part::Nodes => &["/nodes"],
            Part::Cells => &["/cells"],
            Part::Migrations => &["/migrations", "/recent/gifts", "/recent/collections"],
            Part::Objects => &["/recent/hottest", "/recent/most_moved", "/recent/collections"],
            Part::Tasks => &[
                "/recent/tasks",
                "/recent/span_s",
                "/recent/longest_runs",
                "/recent/slowest",
                "/recent/most_retried",
                "/recent/collections",
            ],
            Part::Stuck => &["/recent/stuck"],
        }
    }
}

impl Top {
    pub fn run(self) -> anyhow::Result<()> {
        let cluster = self.cluster.parse()?;
        let answer = Admin::new(&self.access, &cluster)?.ask_any(&cluster, "api/overview", &[])?;
        output::print(&match (self.json, self.part) {
            (true, None) => output::pretty(&answer),
            (true, Some(part)) => {
                let all: Value = serde_json::from_str(&answer)?;
                let field =
                    |path: &&'static str| Some((path.rsplit('/').next()?, all.pointer(path).cloned()));
                output::pretty(&Value::from_iter(part.fields().iter().filter_map(field)).to_string())
            }
            (false, _) => self.tables(serde_json::from_str(&answer)?),
        })?;
        Ok(())
    }

    fn tables(&self, mut all: Overview) -> String {
        all.nodes.sort_by_key(|node| (node.state != "silent", Reverse(node.tasks_per_s)));
        all.cells.sort_by_key(|cell| (cell.leader.is_some(), Reverse(cell.tasks_per_s)));
        let parts = self.part.as_ref().map_or(clap::ValueEnum::value_variants(), std::slice::from_ref);
        let tables = parts.iter().flat_map(|part| match part {
            Part::History => vec![self.history(&all)],
            Part::Nodes => vec![self.nodes(&all)],
            Part::Cells => vec![self.cells(&all)],
            Part::Migrations => self.migrations(&all).into(),
            Part::Objects => self.objects(&all.recent).into(),
            Part::Tasks => self.tasks(&all).into(),
            Part::Stuck => vec![self.stuck(&all)],
        });
        let ready = all.nodes.iter().filter(|node| node.state == "ready").count();
        let led = all.cells.iter().filter(|cell| cell.leader.is_some()).count();
        let (nodes, cells, by) = (all.nodes.len(), all.cells.len(), &all.served_by);
        let summary = format!(
            "As {by} sees it, {ready} of {nodes} nodes are ready, and {led} of {cells} cells have a leader."
        );
        Vec::from_iter(tables.chain([summary])).join("\n\n")
    }

    fn section<T, const N: usize>(
        &self,
        title: &str,
        header: [&str; N],
        rows: &[T],
        row: impl Fn(&T) -> [String; N],
    ) -> String {
        let table = table(header, rows.iter().take(self.rows).map(|it| row(it).into()));
        match rows.len() {
            0 => format!("{title}: none"),
            all if all > self.rows => format!("{title} ({} of {all})\n{table}", self.rows),
            _ => format!("{title}\n{table}"),
        }
    }

    fn history(&self, all: &Overview) -> String {
        let header = [
            "WHEN",
            "COMMITTED/S",
            "REJECTED/S",
            "BUSY/S",
            "P50",
            "P99",
            "COMMIT P99",
            "SYNC P99",
            "LOANS/S",
            "KEEPS/S",
        ];
        self.section("Rate and latency", header, &Vec::from_iter(all.history.iter().rev()), |point| {
            let Point { at_s, per_s, task_ms, commit_ms, sync_ms, .. } = point;
            let rate = |name: &str| format!("{:.0}", per_s.get(name).unwrap_or(&0.0));
            let quantile = |both: &Option<[f64; 2]>, which: usize| at_most(both.map(|both| both[which]));
            [
                ago(all, at_s * 1000),
                rate("committed"),
                rate("rejected"),
                rate("busy"),
                quantile(task_ms, 0),
                quantile(task_ms, 1),
                quantile(commit_ms, 1),
                quantile(sync_ms, 1),
                rate("loans"),
                rate("keeps"),
            ]
        })
    }

    fn nodes(&self, all: &Overview) -> String {
        let header =
            ["NODE", "TASKS/S", "P99", "SESSIONS", "LEADS", "CORES", "MEMORY", "DISK FREE", "HEALTH"];
        self.section("Nodes", header, &all.nodes, |node| {
            [
                node.name.clone(),
                node.tasks_per_s.to_string(),
                at_most(node.p99_ms),
                node.sessions.to_string(),
                format!("{} of {}", node.leads, node.replicas),
                format!("{:.1} of {}", node.cores_used, node.cores),
                ByteSize(node.rss_bytes).to_string(),
                node.disk_free_bytes.map_or("-".into(), |bytes| ByteSize(bytes).to_string()),
                health(&node.troubles, if node.state == "draining" { "draining" } else { "ok" }),
            ]
        })
    }

    fn cells(&self, all: &Overview) -> String {
        let header = ["CELL", "TASKS/S", "WAITING", "CACHED", "LEADER", "REPLICAS", "HEALTH"];
        self.section("Cells", header, &all.cells, |cell| {
            [
                cell.cell.to_string(),
                cell.tasks_per_s.to_string(),
                cell.waiting.to_string(),
                ByteSize(cell.cached_bytes as u64).to_string(),
                cell.leader.clone().unwrap_or("-".into()),
                cell.voters.join(" "),
                health(
                    &cell.troubles,
                    &match cell.stage {
                        Stage::Open => if cell.rests { "rests" } else { "ok" }.into(),
                        stage => format!("{stage:?}").to_lowercase(),
                    },
                ),
            ]
        })
    }

    fn migrations(&self, all: &Overview) -> [String; 2] {
        let header = ["OBJECT", "CELLS", "WEIGHT", "WHEN"];
        [
            self.section("Migrations under way", ["KIND", "OF", "HOW"], &all.migrations, |it| {
                [&it.kind, &it.subject, &it.detail].map(String::clone)
            }),
            self.section(
                "The heaviest objects that moved for good in the last minute",
                header,
                &all.recent.gifts,
                |it| {
                    [
                        object(&all.recent, &it.key),
                        format!("{} → {}", it.from, it.to),
                        format!("{:.1}", it.weight),
                        ago(all, it.at_ms),
                    ]
                },
            ),
        ]
    }

    fn objects(&self, recent: &Page) -> [String; 2] {
        [
            self.section("Hottest objects", ["OBJECT", "CELL", "USES/S", "COPIES"], &recent.hottest, |it| {
                [
                    object(recent, &it.key),
                    it.owner.to_string(),
                    format!("{:.0}", it.uses_per_s),
                    it.copies.to_string(),
                ]
            }),
            self.section("Most moved in the last minute", ["OBJECT", "LOANS"], &recent.most_moved, |it| {
                [object(recent, &it.key), it.loans.to_string()]
            }),
        ]
    }

    fn stuck(&self, all: &Overview) -> String {
        self.section("Stuck tasks", stuck::HEADER, &all.recent.stuck, |it| stuck::row(it, all.at_ms))
    }

    fn tasks(&self, all: &Overview) -> [String; 4] {
        let recent = &all.recent;
        let tales = |title, tales: &[Tale], why: fn(&Tale) -> &str| {
            let header =
                ["TASK", "TOOK", "RAN", "RETRIES", "WHY", "CALLER", "SESSION OR TIMER", "CELL", "WHEN"];
            self.section(title, header, tales, |tale| {
                [
                    tale.rejected
                        .as_ref()
                        .map_or(tale.task.to_string(), |code| format!("{} ({code})", tale.task)),
                    ms(Some(tale.took_us as f64 / 1000.0)),
                    ms(Some(tale.ran_us as f64 / 1000.0)),
                    tale.retries.to_string(),
                    match why(tale) {
                        Tale::OBJECTS => {
                            Vec::from_iter(tale.waited_for.iter().rev().map(|it| object(recent, it)))
                                .join(", ")
                        }
                        other => other.into(),
                    },
                    tale.caller.to_string(),
                    tale.anchor.to_string(),
                    tale.cell.to_string(),
                    ago(all, tale.at_ms),
                ]
            })
        };
        let mut named = Vec::from_iter(&recent.tasks);
        named.sort_by_key(|(_, counts)| Reverse(counts.run_ns));
        let header = [
            "TASK",
            "THREADS",
            "RUNS FOR",
            "WAITS FOR",
            "COMMITTED",
            "REJECTED",
            "LACKED OBJECTS",
            "THOSE TOOK",
            "RETRIES",
        ];
        let by_name = self.section("Tasks in the last minute", header, &named, |(name, it)| {
            let mean = |sum: u64, count: u64| (count > 0).then(|| sum as f64 / count as f64);
            let runs = it.committed.saturating_add(it.rejected);
            let threads = mean(it.run_ns, recent.span_s).map_or("-".into(), |ns| format!("{:.1}%", ns / 1e7));
            let ran = mean(it.run_ns, runs).map_or("-".into(), |ns| format!("{:.3} ms", ns / 1e6));
            let [delay, took] =
                [mean(it.delay_us, runs), mean(it.wait_us, it.waits)].map(|us| ms(us.map(|us| us / 1e3)));
            let [committed, rejected, waits, retries] =
                [it.committed, it.rejected, it.waits, it.retries].map(|n| n.to_string());
            [name.to_string(), threads, ran, delay, committed, rejected, waits, took, retries]
        });
        [
            by_name,
            tales("Longest handlers", &recent.longest_runs, |it| &it.why),
            tales("Slowest", &recent.slowest, |it| &it.why),
            tales("Most retried", &recent.most_retried, |_| Tale::OBJECTS),
        ]
    }
}

/// A part of a collection comes under that one's name.
fn object(recent: &Page, key: &Key) -> String {
    recent.collections.get(key).map_or(key.to_string(), |collection| format!("{collection} ({key})"))
}

fn ms(ms: Option<f64>) -> String {
    ms.map_or("-".into(), |ms| format!("{ms:.1} ms"))
}

/// A percentile is the top of a bucket.
fn at_most(ms: Option<f64>) -> String {
    ms.map_or("-".into(), |ms| format!("≤{ms} ms"))
}

fn ago(all: &Overview, at_ms: u64) -> String {
    format!("{} s ago", all.at_ms.saturating_sub(at_ms) / 1000)
}

fn health(troubles: &[String], otherwise: &str) -> String {
    if troubles.is_empty() { otherwise.into() } else { troubles.join("; ") }
}

//! `/metrics`, for Prometheus. It is made afresh from the board at each scrape.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use strum::{EnumMessage, IntoEnumIterator};
use unzoned_cell::page::TaskCounts;
use unzoned_cell::{Ailment, Latencies, Role, Status};
use unzoned_control::Build;
use unzoned_host::Findings;

use super::digest::Vitals;
use super::history::Step;
use crate::NodeStatus;
use crate::admin::Admin;
use crate::waits::{Wait, Waits};

/// What goes through [`Board::count`](crate::board::Board::count). They are listed so that they start at 0, and an
/// alert sees the first.
const RARE: &[(&str, &str)] = &[
    ("admin_connections_evicted", "A connection to the admin port was closed, to make room for another"),
    ("admin_refused", "A caller at the admin port lacked credentials, or failed its handshake"),
    ("connections_limited", "A player's connection was turned away, because its address had made too many"),
    (
        "connections_shed",
        "A player's connection was closed, because it did not read, or held too much memory",
    ),
    ("connections_silent", "A player's connection was closed, because it answered no ping"),
    ("isolations", "This node found itself cut off from the others, and sent its players away"),
    ("links_relayed", "A link to another node failed, and packets took a way round it"),
    ("tasks_outdated", "A task was rejected, because this build's types do not fit what is stored"),
    ("log_lines_dropped", "A line of the log was dropped, because standard error was read too slowly"),
    ("packets_of_another_history", "A packet was dropped, because its cell is another of the same number"),
    ("packets_dropped_inbound", "A packet was dropped, because a replica's or a gateway's queue was full"),
    ("packets_dropped_outbound", "Packets were dropped, because the queue for another node was full"),
    ("peer_frames_damaged", "A frame from another node was damaged, and its connection was closed"),
    ("peers_refused", "A connection to the peer port was turned away"),
    ("replicas_damaged", "A replica found its data damaged, and erased it to catch up from the others"),
    ("runaways", "A handler ran or blocked for too long, and its replica was restarted"),
    ("shunnings", "The node did clearly worse than its fellows, and gave up its leads and its players"),
    ("stalls", "A thread stopped moving, as on a disk that hangs, and the node gave up its leads"),
    ("strangers_evicted", "A connection that had not logged in was closed, to make room for another"),
];

/// What the links count.
const TRAFFIC: &[(&str, &str)] = &[
    ("peer_bytes_sent", "Bytes sent to other nodes, without what TLS and TCP add"),
    ("peer_packets_sent", "Packets sent to other nodes, with the probes that measure the round trip"),
    ("peer_writes", "Writes to other nodes' sockets, each of which carries one packet or more"),
];

pub async fn serve(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    let (mut registry, status) = (Registry::with_prefix("unzoned"), admin.status());
    process(&mut registry, &admin, &status);
    latencies(&mut registry, &Step::totals(&admin, 0), status.conditions.round_trips);
    fitness(&mut registry, admin.board.checkup.lock().findings());
    waits(&mut registry, &admin.board.waits);
    tasks(&mut registry, &admin);
    replicas(&mut registry, &status.replicas);
    events(&mut registry, &status.counters);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

fn process(registry: &mut Registry, admin: &Admin, status: &NodeStatus) {
    let (observer, vitals) = (&admin.observer, Vitals::of(admin));
    let Build { runtime, id, wire, formats, .. } = &status.build;
    let (wire, store) = (wire.newest.to_string(), formats.newest.to_string());
    let build = Family::<[(&str, String); 4], Gauge>::default();
    build
        .get_or_create(&[("version", label(runtime)), ("build", label(id)), ("wire", wire), ("store", store)])
        .set(1);
    registry.register(
        "build_info",
        "The runtime, the build of the game, and the newest formats that it knows",
        build,
    );

    registry.register("cpu_seconds", "Processor time used", ConstCounter::new(status.cpu_us as f64 / 1e6));
    registry.register("wal_bytes", "Bytes written to the log's files", ConstCounter::new(status.wal_bytes));
    registry.register("wal_syncs", "Syncs of the log's files", ConstCounter::new(status.wal_syncs));
    for (name, help, ms) in [
        ("machine", "The time of all the machine's cores, busy or not", status.conditions.machine_ms),
        ("stolen", "The part of the machine's time that its hypervisor took", status.conditions.stolen_ms),
    ] {
        registry.register(format!("{name}_cpu_seconds"), help, ConstCounter::new(ms as f64 / 1e3));
    }
    let mut gauge =
        |name: &str, help: &str, value: u64| registry.register(name, help, ConstGauge::new(value as i64));
    gauge("ready", "1 if the node has caught up", status.ready.into());
    gauge("simulated_delays", "1 if the node is slow on purpose", status.simulated.is_some().into());
    gauge("start_time_seconds", "When the process started, since the Unix epoch", observer.started_s);
    gauge(
        "etcd_reachable",
        "1 while the node holds its lease in etcd, or needs none",
        vitals.etcd_reachable.into(),
    );
    gauge("cores", "This node's share of the machine's cores", vitals.cores as u64);
    gauge("rss_bytes", "Resident memory", status.rss_bytes);
    gauge("memory_budget_bytes", "The memory set aside for caches and logs", observer.config.budget().0);
    gauge("connections", "Players' connections", status.connections as u64);
    gauge(
        "max_connections",
        "The most connections that this node takes",
        observer.config.max_connections as u64,
    );
    gauge("sessions", "Connections that have a session", status.sessions as u64);
    gauge("watches", "Objects watched, counted once for each connection", status.watches as u64);
    gauge(
        "stuck_tasks",
        "Scheduled tasks and hooks that get nowhere in this node's cells, counted up to 12",
        observer.history.lock().stuck() as u64,
    );
    gauge(
        "backup_cut_time_seconds",
        "When `backup --follow` last stored a cut, since the Unix epoch, or 0 if this process has heard of none",
        admin.backups.last_cut_s.load(std::sync::atomic::Ordering::Relaxed),
    );
    if let Some(expires_s) = status.certificate_expires_s {
        gauge(
            "certificate_expiry_time_seconds",
            "When the node's certificate runs out, since the Unix epoch",
            expires_s,
        );
    }
    if let Some((free, size)) = vitals.disk_bytes {
        gauge("disk_free_bytes", "Free space in the file system of the data folder", free);
        gauge("disk_size_bytes", "The size of the file system of the data folder", size);
    }
    if let Some(map) = admin.joined.get().map(|(control, _)| control.map()) {
        gauge("cluster_nodes", "Nodes in the cluster map, dead or alive", map.nodes.len() as u64);
        gauge("cluster_cells", "Cells in the cluster map", map.cells.len() as u64);
        let moving: usize = map.moves.iter().map(|order| order.slots.len()).sum();
        gauge("cluster_moving_slots", "Slots that the planner has told cells to hand over", moving as u64);
        let is_draining = map.member(status.id).is_some_and(|member| member.draining);
        gauge("draining", "1 if this node is giving up all that it has", is_draining.into());
        gauge("cluster_replicas", "How many replicas each cell should have", map.wanted_replicas() as u64);
    }
}

fn fitness(registry: &mut Registry, findings: Findings) {
    let (shunned, lost) = (Family::<_, Gauge>::default(), Family::<_, Gauge<f64, AtomicU64>>::default());
    for (ailment, thousandths) in Ailment::ALL.into_iter().zip(findings.lost) {
        let labels = [("ailment", ailment.name())];
        shunned.get_or_create(&labels).set((findings.shunned_for == Some(ailment)).into());
        lost.get_or_create(&labels).set(f64::from(thousandths.0) / 1000.0);
    }
    registry.register("shunned", "1 while the node gives up its leads for this reason", shunned);
    registry.register(
        "lost_time_ratio",
        "The share of the last ten seconds or so that the node has lost to this",
        lost,
    );
}

fn latencies(registry: &mut Registry, totals: &Step, round_trips: Latencies) {
    for (name, help, latencies) in [
        ("task", "From a task's admission at this node's gateways until its final answer", totals.task),
        ("commit", "From proposing an entry until a majority has synced it", totals.commit),
        ("sync", "One write and sync of this node's log", totals.sync),
        ("round_trip", "To another node and back", round_trips),
    ] {
        registry.register(format!("{name}_latency_seconds"), help, Histogram(latencies));
    }
}

fn waits(registry: &mut Registry, waits: &Waits) {
    for wait in Wait::iter() {
        let (name, help) = (<&str>::from(wait), wait.get_documentation().unwrap_or_default());
        registry.register(format!("{name}_latency_seconds"), help, Histogram(waits.of(wait)));
    }
}

/// Each is a series at every node, so there are fewer than the console has. The alerts' limits are among them.
const BOUNDS_US: [u64; 36] = [
    100,
    200,
    500,
    1_000,
    2_000,
    3_000,
    5_000,
    7_500,
    10_000,
    15_000,
    20_000,
    25_000,
    30_000,
    40_000,
    50_000,
    75_000,
    100_000,
    150_000,
    200_000,
    250_000,
    300_000,
    500_000,
    750_000,
    1_000_000,
    1_500_000,
    2_000_000,
    3_000_000,
    5_000_000,
    7_500_000,
    10_000_000,
    15_000_000,
    30_000_000,
    60_000_000,
    120_000_000,
    300_000_000,
    1_000_000_000,
];

#[derive(Debug)]
struct Histogram(Latencies);

impl EncodeMetric for Histogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        debug_assert!(BOUNDS_US.into_iter().all(Latencies::is_bound));
        let bounds = BOUNDS_US.map(|us| us as f64 / 1e6).into_iter().chain([f64::INFINITY]);
        let buckets = Vec::from_iter(bounds.zip(self.0.regrouped(&BOUNDS_US)));
        encoder.encode_histogram::<NoLabelSet>(self.0.sum_us as f64 / 1e6, self.0.count(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

fn tasks(registry: &mut Registry, admin: &Admin) {
    let runs = Family::<[(&str, String); 2], Counter>::default();
    let (retries, waits) = <(Family<_, Counter>, Family<_, Counter>)>::default();
    let [wait_seconds, run_seconds, delay_seconds] = <[Family<_, Counter<f64>>; 3]>::default();
    for (name, counts) in &admin.observer.history.lock().all_time.tasks {
        let TaskCounts { committed, rejected, .. } = *counts;
        let task = [("task", label(name))];
        for (outcome, count) in [("committed", committed), ("rejected", rejected)] {
            runs.get_or_create(&[task[0].clone(), ("outcome", outcome.into())]).inc_by(count);
        }
        retries.get_or_create(&task).inc_by(counts.retries);
        waits.get_or_create(&task).inc_by(counts.waits);
        wait_seconds.get_or_create(&task).inc_by(counts.wait_us as f64 / 1e6);
        run_seconds.get_or_create(&task).inc_by(counts.run_ns as f64 / 1e9);
        delay_seconds.get_or_create(&task).inc_by(counts.delay_us as f64 / 1e6);
    }
    registry.register(
        "task_run_seconds",
        "The time for which tasks' handlers have had a thread",
        run_seconds,
    );
    registry.register(
        "task_delay_seconds",
        "Their time before that, from their gateway or their due time",
        delay_seconds,
    );
    registry.register("task_runs", "Tasks that this node's leaders have finished", runs);
    registry.register(
        "task_retries",
        "Their attempts that missed an object, which was elsewhere or on disk",
        retries,
    );
    registry.register("task_waits", "Tasks that had such an attempt", waits);
    registry.register(
        "task_wait_seconds",
        "The time that those took, from their gateway until they ran",
        wait_seconds,
    );
}

fn replicas(registry: &mut Registry, replicas: &[Status]) {
    let mut per_cell = |name: &str, help: &str, value: fn(&Status) -> u64| {
        let family = Family::<[(&str, u32); 1], Gauge>::default();
        for replica in replicas {
            family.get_or_create(&[("cell", replica.cell.0)]).set(value(replica) as i64);
        }
        registry.register(format!("cell_{name}"), help, family);
    };
    per_cell("leader", "1 if this replica leads", |it| u64::from(it.role == Role::Leader));
    per_cell("has_leader", "1 if this replica knows of a leader", |it| u64::from(it.leader.is_some()));
    per_cell("recovering", "1 if this replica is catching up", |it| u64::from(it.role == Role::Recovering));
    per_cell("trouble", "1 if this replica needs an operator", |it| u64::from(it.trouble.is_some()));
    per_cell("term", "The Raft term", |it| it.term);
    per_cell("voters", "Replicas that vote, dead or alive", |it| it.voters.len() as u64);
    per_cell("applied", "The last entry applied", |it| it.applied);
    per_cell("busy_percent", "How much of its time the leader's thread is in use", |it| it.busy_percent);
    per_cell("timers_late_milliseconds", "How long the most overdue timer has been due", |it| {
        it.timers_late_ms
    });
    per_cell("rests", "1 if the load does not need the cell", |it| it.rests.into());
    per_cell("tasks_per_second", "Tasks run in the last second", |it| it.tasks_per_s);
    per_cell("waiting", "Requests that wait for objects", |it| it.waiting as u64);
    per_cell("cached_bytes", "Objects in memory", |it| it.cached_bytes as u64);
}

fn events(registry: &mut Registry, counters: &BTreeMap<String, u64>) {
    fn explained<E: IntoEnumIterator + EnumMessage + Into<&'static str>>()
    -> impl Iterator<Item = (&'static str, &'static str)> {
        E::iter().filter_map(|event| event.get_documentation().map(|help| (event.into(), help)))
    }
    let mut helps =
        BTreeMap::from_iter(counters.keys().map(|name| (&**name, "Counted since the process started")));
    let known = explained::<unzoned_cell::Event>().chain(explained::<unzoned_gateway::Event>());
    for (name, help) in known.chain(RARE.iter().chain(TRAFFIC).copied()) {
        helps.insert(name, help);
    }
    for (name, help) in helps {
        // The encoder adds a full stop of its own.
        let help = help.trim().trim_end_matches('.').replace('\n', " ");
        registry.register(name, help, ConstCounter::new(counters.get(name).copied().unwrap_or(0)));
    }
}

/// The encoder escapes nothing.
fn label(text: &str) -> String {
    text.replace(|c: char| c.is_control() || "\"\\".contains(c), "_")
}

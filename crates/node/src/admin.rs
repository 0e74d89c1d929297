//! The admin port: `/healthz`, `/readyz`, `/status`, `/metrics` and `/census`. But for the last, it answers from the
//! board, so it works however busy or stuck the replicas are.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use unzoned_cell::{NodeId, Role, Status};
use unzoned_control::{Build, Control};
use unzoned_store::Store;

use crate::board::Board;
use crate::security::{AdminClient, Certificate, Renewed};
use crate::{census, router, runaway};

/// What `/status` answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    /// 0 until the node has joined its cluster.
    pub id: NodeId,
    #[serde(default)]
    pub build: Build,
    /// The format that the cluster writes. `None` until the node has joined.
    pub format: Option<u32>,
    /// When the node's certificate runs out, in seconds since the Unix epoch.
    pub certificate_expires_s: Option<u64>,
    pub ready: bool,
    /// Why the node is not ready.
    pub waiting_for: Option<String>,
    /// The whole process, in user and system mode.
    pub cpu_us: u64,
    pub rss_bytes: u64,
    pub connections: usize,
    pub sessions: usize,
    #[serde(default)]
    pub watches: usize,
    /// Summed over all replicas and gateways, since the process started.
    pub counters: BTreeMap<String, u64>,
    /// Really written to the log's files.
    pub wal_bytes: u64,
    pub wal_syncs: u64,
    pub replicas: Vec<Status>,
}

pub struct Admin {
    pub name: String,
    pub board: Arc<Board>,
    /// The port answers before there are these: founding a world can take a while.
    pub joined: OnceLock<(Control, Arc<Store>)>,
    pub router: OnceLock<Arc<router::Router>>,
    /// For asking the other nodes, at the admin addresses of the cluster map.
    #[allow(dead_code)]
    pub client: AdminClient,
    pub build: Build,
    pub certificate: Option<Renewed<Certificate>>,
}

/// All but the two probes are behind the guard. One that changes anything must not answer to `GET`.
pub fn routes(admin: Arc<Admin>) -> Router {
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(readyz))
        .route("/status", get(async |State(admin): State<Arc<Admin>>| Json(admin.status())))
        .route("/metrics", get(metrics))
        .route("/census", get(census::serve))
        .route("/record", crate::recording::routes())
        .fallback(async || (StatusCode::NOT_FOUND, "Try /healthz, /readyz, /status, /metrics or /census.\n"))
        .with_state(admin)
}

impl Admin {
    /// `None` if the node is ready.
    pub fn waiting_for(&self) -> Option<String> {
        let Some((control, _)) = self.joined.get() else { return Some("the cluster to form".into()) };
        let (layout, id) = (self.board.layout.lock().clone(), control.id());
        let Some(layout) = layout.filter(|layout| layout.opened) else {
            return Some("the world to open".into());
        };
        let replicas = self.board.replicas.lock();
        let serves = |status: &Status| {
            matches!(status.role, Role::Leader | Role::Follower)
                && status.voters.contains(&id)
                && status.begun
        };
        let mut wished = layout.cell_ids().filter(|&cell| layout.replicas(cell).contains(&id));
        let behind = wished.find(|cell| !replicas.get(cell).is_some_and(serves))?;
        Some(format!("the replica of cell {behind} to catch up"))
    }

    fn status(&self) -> NodeStatus {
        let waiting_for = self.waiting_for();
        let disk = self.joined.get().map(|(_, store)| store.stats()).unwrap_or_default();
        // One lock at a time.
        let gateways = self.board.gateways.lock().clone();
        let counters = self.board.counters.lock().clone();
        let replicas = self.board.replicas.lock().values().cloned().collect();
        NodeStatus {
            name: self.name.clone(),
            id: self.joined.get().map_or(NodeId(0), |(control, _)| control.id()),
            build: self.build.clone(),
            format: self.joined.get().map(|(control, _)| control.map().writable_format()),
            certificate_expires_s: self.certificate.as_ref().map(|it| it.get().expires_s),
            ready: waiting_for.is_none(),
            waiting_for,
            cpu_us: runaway::process_cpu().as_micros() as u64,
            rss_bytes: memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64),
            connections: gateways.values().map(|gateway| gateway.connections).sum(),
            sessions: gateways.values().map(|gateway| gateway.sessions).sum(),
            watches: gateways.values().map(|gateway| gateway.watches).sum(),
            counters: counters.into_iter().map(|(name, count)| (name.into(), count)).collect(),
            wal_bytes: disk.wal_bytes,
            wal_syncs: disk.wal_syncs,
            replicas,
        }
    }
}

async fn readyz(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    match admin.waiting_for() {
        None => (StatusCode::OK, "ready\n".into()),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("waiting for {reason}\n")),
    }
}

async fn metrics(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    let mut text = String::new();
    let encoded = prometheus_client::encoding::text::encode(&mut text, &registry(&admin.status()));
    encoded.expect("writing to a string cannot fail");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

fn registry(status: &NodeStatus) -> Registry {
    let mut registry = Registry::with_prefix("unzoned");
    for (name, &count) in &status.counters {
        registry.register(name, "Counted since the process started", ConstCounter::new(count));
    }
    registry.register("cpu_seconds", "Processor time used", ConstCounter::new(status.cpu_us as f64 / 1e6));
    registry.register("wal_bytes", "Bytes written to the log's files", ConstCounter::new(status.wal_bytes));
    registry.register("wal_syncs", "Syncs of the log's files", ConstCounter::new(status.wal_syncs));
    for (name, help, value) in [
        ("ready", "1 if the node has caught up", i64::from(status.ready)),
        ("rss_bytes", "Resident memory", status.rss_bytes as i64),
        ("connections", "Players' connections", status.connections as i64),
        ("sessions", "Connections that have a session", status.sessions as i64),
        ("watches", "Objects watched, counted once for each connection", status.watches as i64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut per_cell = |name: &str, help: &str, value: fn(&Status) -> u64| {
        let family = Family::<[(&str, u32); 1], Gauge>::default();
        for replica in &status.replicas {
            family.get_or_create(&[("cell", replica.cell.0)]).set(value(replica) as i64);
        }
        registry.register(format!("cell_{name}"), help, family);
    };
    per_cell("leader", "1 if this replica leads", |it| u64::from(it.role == Role::Leader));
    per_cell("recovering", "1 if this replica is catching up", |it| u64::from(it.role == Role::Recovering));
    per_cell("trouble", "1 if this replica needs an operator", |it| u64::from(it.trouble.is_some()));
    per_cell("term", "The Raft term", |it| it.term);
    per_cell("voters", "Replicas that vote", |it| it.voters.len() as u64);
    per_cell("applied", "The last entry applied", |it| it.applied);
    per_cell("tasks_per_second", "Tasks run in the last second", |it| it.tasks_per_s);
    per_cell("waiting", "Requests that wait for objects", |it| it.waiting as u64);
    per_cell("cached_bytes", "Objects in memory", |it| it.cached_bytes as u64);
    registry
}

//! Seeing inside: metrics, the console, and the API that the console and the command line share.
//!
//! ```text
//!   replicas, gateways ──> board ──> history ──> /metrics
//!                                       └──> /api/digest ─┐ from every node,
//!   console, `top` <── /api/overview <── gatherer <───────┘ only while somebody looks
//!   console, `inspect` <── /api/object <── inspection <── /api/finding, at the leaders that it leads to
//! ```
//!
//! None of it runs on a replica's or a gateway's thread.

mod asking;
mod conditions;
mod console;
mod digest;
mod gatherer;
mod history;
mod inspection;
mod metrics;
mod migrations;
mod overview;
mod strain;
#[cfg(test)]
mod tests;
mod values;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::get;
use parking_lot::Mutex;
use tokio::runtime::Handle;

pub use self::conditions::Conditions;
use self::gatherer::Gatherer;
use self::history::History;
pub use self::inspection::{Inspection, Stored, Whereabouts};
pub use self::migrations::Migration;
pub use self::overview::{CellRow, NodeRow, Overview, Point, lateness, shortfall};
pub use self::values::json_line;
use crate::admin::Admin;
use crate::{NodeConfig, clock, process};

/// A status, and a sentence for the operator.
pub type Refusal = (StatusCode, String);

pub struct Observer {
    pub config: NodeConfig,
    started_s: u64,
    at_start: Conditions,
    /// A thread of its own, so that probes never wait while hundreds of digests are read.
    reactor: Handle,
    history: Mutex<History>,
    gatherer: Gatherer,
}

impl Observer {
    pub fn new(config: &NodeConfig) -> anyhow::Result<Observer> {
        Ok(Observer {
            config: config.clone(),
            started_s: clock::now().wall_ms() / 1000,
            at_start: Conditions::since_boot(),
            reactor: process::reactor("observer")?,
            history: Mutex::default(),
            gatherer: Gatherer::default(),
        })
    }
}

pub fn keep_history(admin: &Arc<Admin>) {
    admin.observer.reactor.spawn(history::keep(admin.clone()));
}

pub fn routes() -> axum::Router<Arc<Admin>> {
    console::routes()
        .route("/metrics", get(metrics::serve))
        .route("/api/overview", get(gatherer::serve))
        .route("/api/object", get(inspection::serve))
        .route("/api/digest", get(digest::serve))
        .route("/api/finding", get(inspection::serve_finding))
}

pub fn not_joined() -> Refusal {
    (
        StatusCode::SERVICE_UNAVAILABLE,
        "This node has not joined its cluster yet. Ask again, or ask another.\n".into(),
    )
}

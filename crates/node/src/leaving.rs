//! The two ways in which a node leaves on purpose: it is stopped for a while, or drained for good.
//!
//! Neither matters to safety, since a node must survive a crash anyway. They spare the players an election.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};
use unzoned_control::{ClusterMap, DrainError};

use crate::admin::Admin;
use crate::board::{Board, POST_INTERVAL};

/// What `/drain` takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainOrder {
    pub names: Vec<String>,
    /// False calls it off.
    pub draining: bool,
}

/// Hands over each lead that another replica is fit to take, and sends the players away.
pub async fn hand_over(board: &Board, within: Duration) {
    if board.layout.lock().as_ref().is_none_or(|layout| layout.nodes.len() < 2) {
        return;
    }
    board.stopping.store(true, Relaxed);
    let is_busy = || {
        let has_players = board.gateways.lock().values().any(|gateway| gateway.sessions > 0);
        has_players || board.replicas.lock().values().any(|replica| replica.is_handing_over)
    };
    let finish = async {
        // The board lags, and what was sent to the old leaders should still be passed on.
        let mut quiet_looks = 0;
        while quiet_looks < 4 {
            sleep(POST_INTERVAL).await;
            quiet_looks = if is_busy() { 0 } else { quiet_looks + 1 };
        }
    };
    match timeout(within, finish).await {
        Ok(()) => info!("all that can be handed over has been"),
        Err(_) => warn!("stopping before all was handed over, since --stop-within-ms has passed"),
    }
}

const NOT_JOINED: &str = "this node has not joined its cluster yet. Ask another\n";

pub async fn map(State(admin): State<Arc<Admin>>) -> Result<Json<ClusterMap>, (StatusCode, &'static str)> {
    let (control, _) = admin.joined.get().ok_or((StatusCode::SERVICE_UNAVAILABLE, NOT_JOINED))?;
    Ok(Json(control.map().without_secret()))
}

pub async fn drain(
    State(admin): State<Arc<Admin>>,
    Json(order): Json<DrainOrder>,
) -> Result<(), (StatusCode, String)> {
    let (control, _) = admin.joined.get().ok_or((StatusCode::SERVICE_UNAVAILABLE, NOT_JOINED.into()))?;
    control.set_draining(order.names, order.draining).await.map_err(|error| {
        let may_pass = matches!(error, DrainError::NoAnswer);
        (if may_pass { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::CONFLICT }, format!("{error}\n"))
    })
}

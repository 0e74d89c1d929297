//! `/record`: the admin port's side of a recording. See `docs/operate/recording.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get};
use serde::{Deserialize, Serialize};
use tracing::info;
use unzoned_recording::Ask;

use crate::admin::Admin;
use crate::clock;

/// What `GET /record` answers, so that a recorder can find every node from any one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    pub name: String,
    /// Each node's admin port, as `HOST:PORT`. Empty until this node has joined its cluster.
    pub nodes: BTreeMap<String, String>,
}

pub fn routes() -> MethodRouter<Arc<Admin>> {
    get(roster).post(ask).delete(stop)
}

async fn roster(State(admin): State<Arc<Admin>>) -> Json<Roster> {
    let map = admin.joined.get().map(|(control, _)| control.map());
    let profiles = map.iter().flat_map(|map| &map.nodes).map(|member| &member.profile);
    let nodes = profiles.map(|profile| (profile.name.clone(), profile.admin.clone())).collect();
    Json(Roster { name: admin.name.clone(), nodes })
}

/// The ask comes with the name of the node that it is meant for, since an address may have changed hands.
async fn ask(
    State(admin): State<Arc<Admin>>,
    Json((name, ask)): Json<(String, Ask)>,
) -> Result<Vec<u8>, (StatusCode, String)> {
    if name != admin.name {
        return Err((
            StatusCode::MISDIRECTED_REQUEST,
            format!("its address is that of {}: give the right one in --cluster\n", admin.name),
        ));
    }
    let fresh_id = rand::random();
    let mut spool = admin.board.spool.lock();
    let was_recording = spool.is_recording();
    let batch = spool.handle_ask(clock::time().0, ask, fresh_id);
    drop(spool);
    let encode = batch.map_err(|occupied| (StatusCode::CONFLICT, format!("{occupied}\n")))?;
    if !was_recording {
        info!("players' tasks are being recorded");
    }
    Ok(encode())
}

async fn stop(State(admin): State<Arc<Admin>>, Json(ask): Json<Ask>) {
    admin.board.spool.lock().stop(ask.recording);
}

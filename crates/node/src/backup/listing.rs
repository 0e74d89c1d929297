//! `/api/keys` and `/api/export`: the objects whose keys begin with a prefix. For the console, and for a token that can
//! only read, this node is the tool.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use serde::Deserialize;
use tokio::sync::oneshot;
use unzoned_api::Key;
use unzoned_backup::{InMemory, Keys, Listing, PageStart, Plan, export, list};

use crate::admin::Admin;
use crate::observe::{Refusal, not_joined};
use crate::{Remote, json_line};

const PAGE_KEYS: usize = 500;
const MAX_PAGE_KEYS: usize = 10_000;
/// As stored. All of it is in this node's memory, and then in the browser's.
const MAX_EXPORT_BYTES: u64 = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(default)]
    prefix: String,
    /// In place of the prefix.
    kind: Option<String>,
    after: Option<String>,
    limit: Option<usize>,
}

impl Wanted {
    fn keys(&self) -> Keys {
        self.kind.clone().map_or_else(|| Keys::WithPrefix(self.prefix.clone()), Keys::OfKind)
    }
}

pub async fn serve_keys(
    State(admin): State<Arc<Admin>>,
    Query(wanted): Query<Wanted>,
) -> Result<Json<Listing>, Refusal> {
    let (after, limit) = (wanted.after.as_deref().map(Key::from), wanted.limit.unwrap_or(PAGE_KEYS));
    run_tool(&admin, async move |cluster, plan| {
        list(cluster, &plan, wanted.keys(), PageStart::After(after), limit.min(MAX_PAGE_KEYS)).await.map(Json)
    })
    .await
}

pub async fn serve_export(
    State(admin): State<Arc<Admin>>,
    Query(wanted): Query<Wanted>,
) -> Result<String, Refusal> {
    let tool = async move |cluster: &Remote, plan| {
        let (plan, mut lines) = (Plan { max_bytes: MAX_EXPORT_BYTES, ..plan }, String::new());
        let add = |key, bytes| {
            lines.extend([&json_line(&key, &bytes), "\n"]);
            Ok(())
        };
        export(cluster, InMemory::default(), &plan, wanted.keys()).await?.for_each(add).await?;
        Ok(lines)
    };
    run_tool(&admin, tool).await
}

async fn run_tool<T: Send + 'static>(
    admin: &Admin,
    tool: impl AsyncFnOnce(&Remote, Plan) -> anyhow::Result<T> + Send + 'static,
) -> Result<T, Refusal> {
    let (control, _) = admin.joined.get().ok_or_else(not_joined)?;
    let (client, world, map) = (admin.client.clone(), control.world(), control.map());
    let busy = |_| (StatusCode::TOO_MANY_REQUESTS, "Other listings are under way. Ask again.\n".into());
    let turn = admin.backups.listings.clone().try_acquire_owned().map_err(busy)?;
    let (done, outcome) = oneshot::channel();
    let started = admin.backups.spawn(move |runtime| {
        let cluster = Remote::new(client, runtime, world, map);
        let outcome = cluster.run(tool(&cluster, Plan { patience: PATIENCE, ..Plan::new(cluster.origin()) }));
        drop(turn);
        _ = done.send(outcome);
    });
    let outcome = async { started.map(|()| outcome)?.await? }.await;
    outcome.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("That has failed: {error:#}.\n")))
}

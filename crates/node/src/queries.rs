//! `/world` and `/query`: how `backup`, `restore` and `recover` get at this node's replicas.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Extension, Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use unzoned_api::host::SaltedMap;
use unzoned_cell::query::{Order, Query, Reply};
use unzoned_cell::{CellId, NodeId, Now, Replica};
use unzoned_control::{ClusterId, ClusterMap, Control, Span};
use unzoned_store::Store;

use crate::admin::Admin;

/// A load of a restore, with the largest object at its end, fits several times.
const MAX_QUERY_BYTES: usize = 8 << 20;

pub type Refusal = (StatusCode, &'static str);

const NOT_JOINED: Refusal = (StatusCode::SERVICE_UNAVAILABLE, "This node has not joined its cluster yet.\n");

/// What `/world` answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorldView {
    pub node: NodeId,
    pub map: Arc<ClusterMap>,
    /// Builds of format 7 and before leave it out.
    wire: Option<Span>,
    /// Builds of format 9 and before leave it out.
    world: Option<ClusterId>,
}

impl WorldView {
    /// See [`Control::world`].
    pub fn world(&self) -> ClusterId {
        self.world.unwrap_or(self.map.cluster)
    }

    /// What the node speaks. Its map may be from before its upgrade, so that comes second.
    pub fn wire(&self) -> Option<Span> {
        self.wire.or_else(|| Some(self.map.member(self.node)?.profile.build.wire))
    }
}

pub fn routes() -> axum::Router<Arc<Admin>> {
    axum::Router::new()
        .route("/world", get(world))
        .route("/world/version", get(version))
        .route("/query/{cluster}/{node}/{cell}", post(query).layer(DefaultBodyLimit::max(MAX_QUERY_BYTES)))
}

async fn world(State(admin): State<Arc<Admin>>) -> Result<Json<WorldView>, Refusal> {
    let (control, _) = admin.joined.get().ok_or(NOT_JOINED)?;
    Ok(Json(WorldView {
        node: control.id(),
        map: control.map().without_secret().into(),
        wire: Some(admin.build.wire),
        world: Some(control.world()),
    }))
}

#[derive(Deserialize)]
struct Addressee {
    node: Option<u16>,
}

/// The world's id and the map's version. The map of a large cluster is too much to fetch from every node.
async fn version(
    State(admin): State<Arc<Admin>>,
    axum::extract::Query(Addressee { node }): axum::extract::Query<Addressee>,
) -> Result<Json<(ClusterId, u64)>, Refusal> {
    let (control, _) = admin.joined.get().ok_or(NOT_JOINED)?;
    node.map(|node| check_addressee(&admin, control.world().0, node)).transpose()?;
    Ok(Json((control.world(), control.map().version)))
}

/// The path names the node, since the address of one that is dead may have gone to another.
pub fn check_addressee(admin: &Admin, cluster: u64, node: u16) -> Result<&(Control, Arc<Store>), Refusal> {
    let joined @ (control, _) = admin.joined.get().ok_or(NOT_JOINED)?;
    let is_ours = (control.world().0, control.id()) == (cluster, NodeId(node));
    is_ours
        .then_some(joined)
        .ok_or((StatusCode::NOT_FOUND, "This is another node, or one of another cluster.\n"))
}

/// `bytes` is the query's size.
pub async fn ask_here(admin: &Admin, cell: CellId, query: Query, bytes: usize) -> Reply {
    let (asker, reply) = oneshot::channel();
    let inbox = admin.router.get().and_then(|router| router.replicas.read().get(&cell).cloned());
    inbox.into_iter().zip([Asked(query, asker)]).for_each(|(inbox, asked)| inbox.push_query(asked, bytes));
    reply.await.unwrap_or(Reply::Later { leader: None })
}

async fn query(
    State(admin): State<Arc<Admin>>,
    Path((cluster, node, cell)): Path<(u64, u16, u32)>,
    Extension(caller): Extension<SocketAddr>,
    body: Bytes,
) -> Result<Vec<u8>, Refusal> {
    check_addressee(&admin, cluster, node)?;
    let router = admin.router.get().ok_or(NOT_JOINED)?;
    let query = Query::decode(&body)
        .ok_or((StatusCode::BAD_REQUEST, "That is no query: use the same build as the nodes.\n"))?;
    if !matches!(query, Query::Look | Query::Stuck | Query::Order(Order::Cut(_))) {
        tracing::info!("the admin port was asked by {caller} to POST /query/{cluster}/{node}/{cell}");
    }
    if matches!(query, Query::Look)
        && router.board.roster.get().is_some_and(|it| !it.lock().hosts(CellId(cell)))
    {
        return Ok(Reply::Gone.encode());
    }
    let reply = ask_here(&admin, CellId(cell), query, body.len()).await;
    let encoded = tokio::task::spawn_blocking(move || reply.encode()).await;
    encoded.map_err(|_| (StatusCode::SERVICE_UNAVAILABLE, "The node is stopping.\n"))
}

/// A query on its way to a replica's thread.
pub struct Asked(Query, oneshot::Sender<Reply>);

/// Who waits for one replica's replies.
#[derive(Default)]
pub struct Askers {
    last_ticket: u64,
    waiting: SaltedMap<u64, oneshot::Sender<Reply>>,
}

impl Askers {
    pub fn ask(&mut self, now: Now, replica: &mut Replica, Asked(query, asker): Asked) {
        self.last_ticket += 1;
        self.waiting.insert(self.last_ticket, asker);
        replica.handle_query(now, self.last_ticket, query);
    }

    pub fn answer(&mut self, replies: &mut Vec<(u64, Reply)>) {
        for (ticket, reply) in replies.drain(..) {
            // The asker may have given up.
            _ = self.waiting.remove(&ticket).map(|asker| asker.send(reply));
        }
    }
}

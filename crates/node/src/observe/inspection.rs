//! `/api/object`: follows an object from its home to its owner, and on to its borrower, asking each cell's leader.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use futures_util::future::select_ok;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::time::{sleep, timeout};
use unzoned_api::Key;
use unzoned_cell::finding::Standing;
use unzoned_cell::{CellId, NodeId};
use unzoned_control::{ClusterMap, Control};

use super::asking::{self, Reply};
use super::{Refusal, not_joined, values};
use crate::admin::Admin;

/// For the whole search, which may have to wait out an election, and for one leader's answer.
const PATIENCE: Duration = Duration::from_secs(4);
const LEADERS_PATIENCE: Duration = Duration::from_millis(1500);
/// After this many cells the search starts again from the home, and after a pause.
const MAX_HOPS: usize = 8;
const PAUSE: Duration = Duration::from_millis(50);
/// More than any object's.
const MAX_KEY_BYTES: usize = 2048;

/// What `/api/object` answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub key: Key,
    pub slot: u32,
    pub home: CellId,
    pub owner: Whereabouts,
    pub borrower: Option<Whereabouts>,
    /// The borrower did not answer, so the value is as it was lent, and may have been changed since.
    pub may_lag: bool,
    pub copies: Vec<CellId>,
    pub weight: f32,
    /// Whether tasks are waiting for it, in the cell that showed it.
    pub pinned: bool,
    /// `None` if there is no such object.
    pub stored: Option<Stored>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Stored {
    pub bytes: usize,
    /// Of its type.
    pub version: u16,
    pub value: Box<RawValue>,
}

impl Stored {
    pub fn of(key: &Key, bytes: &bytes::Bytes) -> Stored {
        let (version, value) = values::to_json(key, bytes);
        Stored { bytes: bytes.len(), version, value }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Whereabouts {
    pub cell: CellId,
    /// The cell's leader, if it was asked.
    pub node: Option<String>,
}

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(default)]
    key: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    cell: CellId,
    key: Key,
}

/// One leader's [`Finding`](unzoned_cell::finding::Finding).
#[derive(Serialize, Deserialize)]
pub struct Found {
    node: String,
    home: CellId,
    standing: Standing,
    copies: Vec<CellId>,
    weight: f32,
    pinned: bool,
    stored: Option<Stored>,
}

/// Or else the node that is thought to lead.
type Answer = Result<Found, Option<NodeId>>;

pub async fn serve(
    State(admin): State<Arc<Admin>>,
    Query(wanted): Query<Wanted>,
) -> Result<Json<Inspection>, Refusal> {
    let (control, _) = admin.joined.get().ok_or_else(not_joined)?;
    if !(1..=MAX_KEY_BYTES).contains(&wanted.key.len()) {
        return Err((
            StatusCode::BAD_REQUEST,
            "Give an object's key, as its kind and name: ship/7.\n".into(),
        ));
    }
    let mut search =
        Search { admin: &admin, control, key: Key::from(&*wanted.key), asked: CellId(0), lent: None };
    let found = timeout(PATIENCE, search.run()).await.ok();
    let Search { key, asked, lent, .. } = search;
    let (cell, found) = found.or(lent).ok_or_else(|| {
        let words =
            format!("Cell {asked} knows where the object is, but no leader of it has answered. Ask again.\n");
        (StatusCode::SERVICE_UNAVAILABLE, words)
    })?;

    let Found { node, home, standing, copies, weight, pinned, stored } = found;
    let (here, other) = (Whereabouts { cell, node: Some(node) }, |cell| Whereabouts { cell, node: None });
    let (owner, borrower, may_lag) = match standing {
        Standing::Lent { to } => (here, Some(other(to)), true),
        Standing::Borrowed { from } => (other(from), Some(here), false),
        _ => (here, None, false),
    };
    let slot = key.slot().0;
    Ok(Json(Inspection { key, slot, home, owner, borrower, may_lag, copies, weight, pinned, stored }))
}

struct Search<'a> {
    admin: &'a Admin,
    control: &'a Control,
    key: Key,
    asked: CellId,
    /// The owner's last word, which will do if the borrower has none.
    lent: Option<(CellId, Found)>,
}

impl Search<'_> {
    /// Goes on until it meets the cell that may use the object.
    async fn run(&mut self) -> (CellId, Found) {
        loop {
            let map = self.control.map();
            let mut cell = map.layout().home(&self.key);
            for _ in 0..MAX_HOPS {
                self.asked = cell;
                let Some(found) = self.ask_cell(&map, cell).await else { break };
                cell = match found.standing {
                    Standing::Owned | Standing::Borrowed { .. } => return (cell, found),
                    Standing::Elsewhere { ask } => ask,
                    Standing::Lent { to } => {
                        self.lent = Some((cell, found));
                        to
                    }
                };
            }
            sleep(PAUSE).await;
        }
    }

    /// Asks all replicas at once, so that one that is paused costs nothing.
    async fn ask_cell(&self, map: &ClusterMap, cell: CellId) -> Option<Found> {
        let (layout, question) = (map.layout(), &Question { cell, key: self.key.clone() });
        let seats = layout.replicas(cell);
        let ask = async |node| match self.ask_node(map, node, question).await {
            Err(Some(leader)) if !seats.contains(&leader) => self.ask_node(map, leader, question).await,
            answer => answer,
        };
        let all = Some(seats).filter(|seats| !seats.is_empty())?.iter().map(|&node| Box::pin(ask(node)));
        timeout(LEADERS_PATIENCE, select_ok(all)).await.ok()?.ok().map(|(found, _)| found)
    }

    async fn ask_node(&self, map: &ClusterMap, node: NodeId, question: &Question) -> Answer {
        if node == self.control.id() {
            return find(self.admin, question.clone()).await;
        }
        let member = map.member(node).ok_or(None)?;
        asking::ask(&self.admin.client, (self.control.world(), member), "api/finding", question)
            .await
            .unwrap_or(Err(None))
    }
}

/// `/api/finding`: what this node's replica of one cell says.
pub async fn serve_finding(
    State(admin): State<Arc<Admin>>,
    Query(question): Query<Question>,
) -> Result<Json<Reply<Answer>>, Refusal> {
    asking::reply(&admin, find(&admin, question).await)
}

async fn find(admin: &Admin, Question { cell, key }: Question) -> Answer {
    let leader = admin.board.replicas.lock().get(&cell).and_then(|status| status.leader);
    let inbox = admin.router.get().and_then(|router| router.replicas.read().get(&cell).cloned());
    let asked = inbox.filter(|_| key.as_str().len() <= MAX_KEY_BYTES).ok_or(leader)?.inspect(key.clone());
    let finding = timeout(LEADERS_PATIENCE, asked).await.ok().and_then(Result::ok).ok_or(leader)?;
    Ok(Found {
        node: admin.name.clone(),
        home: finding.home,
        standing: finding.standing,
        copies: finding.copies,
        weight: finding.weight,
        pinned: finding.pinned,
        stored: finding.value.map(|bytes| Stored::of(&key, &bytes)),
    })
}

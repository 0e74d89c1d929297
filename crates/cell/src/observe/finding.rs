//! What one cell can tell an operator about one object. [`Replica::inspect`](crate::Replica::inspect) asks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_api::host::Value;

use crate::request::{Answer, Identity, SESSION_KIND, Seq};
use crate::state::session::Session;
use crate::{CellId, NodeId};

/// It was true at one instant between the question and the answer, and all that led to it has committed.
#[derive(Clone, Debug)]
pub struct Finding {
    /// From the question.
    pub ticket: u64,
    pub home: CellId,
    pub standing: Standing,
    /// `None` if the object does not exist, or is elsewhere.
    pub value: Option<Bytes>,
    /// The cells that have a copy. Only the owner knows.
    pub copies: Vec<CellId>,
    pub weight: f32,
    /// Whether tasks wait for it in this cell.
    pub pinned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Owned,
    /// The value is as it was lent. The borrower may have changed it since.
    Lent {
        to: CellId,
    },
    Borrowed {
        from: CellId,
    },
    Elsewhere {
        ask: CellId,
    },
}

/// What is stored under a session's key.
#[derive(Debug)]
pub struct SessionRecord {
    pub identity: Identity,
    /// The node of its latest connection.
    pub node: NodeId,
    pub presence: &'static str,
    pub epoch: u64,
    pub used_ms: u64,
    pub next: Seq,
    /// Those of the tasks just before `next`, which the client has not acknowledged.
    pub answers: Vec<Answer>,
}

impl SessionRecord {
    /// `None` if the object is no session.
    pub fn read(key: &Key, value: &Bytes) -> Option<SessionRecord> {
        let session = Session::from_value(&Value::new(value.clone()));
        session.filter(|_| key.kind() == SESSION_KIND).map(Session::into_record)
    }
}

//! What gateways and operators' tools send to cells, and what they get back. What only cells read is in `unzoned-cell`.

mod args;
mod batch;
pub mod feed;
pub mod path;
pub mod postmark;
pub mod query;
pub mod request;
pub mod routes;

use self::postmark::Postmark;
use self::request::Requests;
use crate::{CellId, NodeId};

/// A gateway's requests, addressed to the node that it believes to lead the cell. A driver makes a packet of it.
#[derive(Debug)]
pub struct ToCell {
    pub from: NodeId,
    pub to: NodeId,
    pub cell: CellId,
    pub postmark: Postmark,
    pub requests: Requests,
}

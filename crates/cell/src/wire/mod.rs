//! What crosses the network: between gateways and cells, between cells, and from operators' tools.

mod args;
mod batch;
pub(crate) mod errand;
pub mod feed;
pub(crate) mod mail;
pub mod packet;
pub(crate) mod path;
pub(crate) mod postmark;
pub mod query;
pub mod request;
pub(crate) mod routes;

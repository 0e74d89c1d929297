//! Packets between nodes, over TCP, and TLS if they have certificates.
//!
//! Each direction between two nodes has its own connection, made when there is first something to send:
//!
//! ```text
//! sender                          receiver
//!   Hello ──────────────────────────>
//!         <────────────────────────── welcome, or why not
//!   frames, many to a write ────────>
//!         <────────────────────────── a receipt of one byte, soon after anything arrives
//! ```
//!
//! Receipts are how a sender notices a link that swallows everything. An idle link carries nothing, and in the end
//! is closed, unless the two nodes have shared a cell.
//! While a node cannot be reached directly, its connection runs through a third: see [`search`] and [`relay`].
//! Replication's packets are written by the thread that sends them: see [`wire`]. The others share their writes: see [`beat`].
//! A long packet goes in [`pieces`].
//! [`arrivals`] measures the round trip, and can lengthen it on purpose.

mod arrivals;
mod beat;
mod caller;
mod connection;
pub mod copies;
mod delay;
pub(crate) mod frame;
pub(crate) mod hello;
mod inbound;
mod isolation;
mod link;
mod namesakes;
mod outbound;
mod outbox;
mod pieces;
mod relay;
mod search;
mod stream;
mod succession;
mod wire;

pub use arrivals::Arrivals;
pub use caller::Caller;
pub use inbound::{Receiver, serve};
pub use outbound::{Links, Sender};
pub use stream::Lock;

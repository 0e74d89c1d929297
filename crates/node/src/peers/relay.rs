//! Joins up two nodes that cannot reach each other.
//!
//! Raft gets by without one link, but gateways and the leaders of other cells must reach each leader
//! wherever it is. So a sender whose direct calls fail asks a third node to put it through:
//!
//! ```text
//! sender                 relay                receiver
//!   Relay ───────────────> connects ───────────>
//!         <─────────────── welcome, or why not
//!   Hello ═════════════════════════════════════>    and so on, as on any link
//! ```
//!
//! The relay only copies bytes, so checksums, receipts and back-pressure all work from end to end. It
//! always calls directly, so there is one hop at most, and none across a clean split.
//!
//! With TLS, the sender first proves itself to the relay. After the welcome, both drop that session, and the
//! sender begins another with the receiver on the same socket. The relay cannot read it.

use std::sync::Arc;

use anyhow::Context;
use tokio::io::copy_bidirectional_with_sizes;
use tokio::time::timeout;
use unzoned_cell::NodeId;

use super::hello;
use super::stream::Stream;
use crate::router::Router;

const FRAME_BUFFER_BYTES: usize = 64 << 10;
const RECEIPT_BUFFER_BYTES: usize = 1 << 10;

/// Puts `caller` through to the node `to`, until either hangs up.
pub async fn serve(mut caller: Stream, to: NodeId, router: Arc<Router>) {
    let us = &router.links.caller;
    let called = timeout(hello::TIMEOUT, us.dial(to)).await.context("it does not answer").flatten();
    let answered = match &called {
        Ok(_) => hello::welcome(&mut caller, &us.card()).await,
        Err(error) => hello::refuse(&mut caller, &format!("node {to} is out of reach: {error}")).await,
    };
    if let (Ok(mut called), Ok(())) = (called, answered) {
        let mut caller = caller.into_socket();
        let copy =
            copy_bidirectional_with_sizes(&mut caller, &mut called, FRAME_BUFFER_BYTES, RECEIPT_BUFFER_BYTES);
        // Both ends see the connection close, and know what to do.
        drop(copy.await);
    }
}

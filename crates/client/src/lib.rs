//! A client for Unzoned. It reconnects, resumes and resends by itself, so each task runs once, in order.
//!
//! ```no_run
//! # async fn example() -> Result<(), unzoned_client::Error> {
//! use unzoned_client::{Client, Options};
//!
//! #[derive(serde::Serialize)]
//! struct Pay { to: u64, gold: u64 }
//!
//! let client = Client::open(Options::new(["ws://127.0.0.1:7001/play"], "dev:17")).await?;
//! let left: u64 = client.call("pay", &Pay { to: 7, gold: 5 }).await?;
//! # Ok(()) }
//! ```
//!
//! All of its decisions are made in [`session`], which does no I/O.

mod call;
mod client;
#[doc(hidden)]
pub mod dial;
mod driver;
mod error;
mod exact;
#[doc(hidden)]
pub mod frames;
mod group;
mod keep_alive;
mod link;
mod listening;
mod live;
mod lookout;
mod near;
mod noting;
mod options;
mod sending;
pub mod session;
mod trust;
mod watch;
mod wire;

pub use call::{Answer, Call, Rejection, Reply};
pub use client::{Client, Event};
pub use error::Error;
pub use group::{Group, Seat};
pub use listening::{Since, decode_body};
pub use live::{Live, live_key};
pub use lookout::Lookout;
pub use near::{Change, Known, Near};
pub use options::{Options, Timeouts};
pub use trust::Trust;
pub use unzoned_protocol::near::{Member, Scene};
pub use unzoned_protocol::{Cursors, Delivery, Encoding, Seq, Trail};
pub use watch::{Sight, Watch};

/// Among thousands of sessions, a buffer that one keeps has left the processor's cache by its next task. One that is
/// freed goes to the next session while it is still there.
fn release_if_empty<T>(queue: &mut std::collections::VecDeque<T>) {
    if queue.is_empty() {
        *queue = Default::default();
    }
}

//! What a cell takes on, in which order, and what it refuses.

pub(super) mod arrivals;
pub(super) mod crowds;
pub(super) mod departures;
mod fullness;
mod header;
mod intake;
pub(super) mod logins;
pub(super) mod standby;
pub(super) mod unread;

use std::time::Duration;

/// How long a crowd may keep everybody else waiting for a cell's thread.
const TURN: Duration = Duration::from_millis(5);
/// A cell whose next job has been ready for this long admits no more.
pub(crate) const MAX_DELAY: Duration = Duration::from_millis(150);
/// A request that has been ready for this long is refused after all. It came in a burst, before the queue
/// showed. To run it would keep everybody waiting, until their gateways sent everything twice.
const STALE_AFTER: Duration = Duration::from_millis(200);
/// Requests that have not been looked at may take this much.
const MAX_ARRIVED_BYTES: usize = 16 << 20;

//! What a cell takes on, in which order, and what it refuses.

pub(super) mod arrivals;
pub(super) mod asks;
pub(super) mod bindings;
pub(super) mod crowds;
pub(super) mod departures;
mod fullness;
mod header;
mod intake;
pub(super) mod logins;
pub(super) mod rulings;

use std::time::Duration;

use crate::Time;

/// How long a crowd may keep everybody else waiting for a cell's thread.
const TURN: Duration = Duration::from_millis(5);
/// Work that waits for no longer is in no queue.
const SHORT_DELAY: Duration = Duration::from_millis(10);
/// How long a request may wait in a queue that is standing.
pub(crate) const MAX_DELAY: Duration = Duration::from_millis(150);
/// A queue may be this long for [`BURST_LASTS`]. A cold start or a failover makes such a one, which drains sooner if nobody is refused.
const BURST_DELAY: Duration = Duration::from_millis(800);
const BURST_LASTS: Duration = Duration::from_secs(3);
/// Requests that have not been looked at may take this much.
const MAX_ARRIVED_BYTES: usize = 16 << 20;

/// How long a request may wait in a queue that has stood since then.
fn max_delay(now: Time, standing_since: Time) -> Duration {
    if now - standing_since < BURST_LASTS { BURST_DELAY } else { MAX_DELAY }
}

/// One that has waited for a third more is refused after all. To run it would keep everybody waiting.
fn is_stale(waited: Duration, max_delay: Duration) -> bool {
    waited > max_delay * 4 / 3
}

//! A cell with nothing to do *quiesces*: its leader sends a heartbeat about once a second, and nobody ticks between two.
//!
//! ```text
//!   Awake ── nothing has happened for a while ──> Asked ── all have answered, and all is well ──> Asleep
//!     ^                                           │  ^                                             │ │
//!     └───────────── anything else ───────────────┘  └──────────── the interval has passed ────────┘ │
//!     └────────────────────────────────────────── anything happens ──────────────────────────────────┘
//! ```
//!
//! Only a leader goes through these. Its heartbeat tells the followers to wait that much longer for the next. One that has
//! reason to think that the cell is needed stops waiting, and [rouses](crate::Message::Rouse) the others. Raft sees only a
//! clock that runs slowly, so no vote or commit depends on any of this.

use std::time::Duration;

use crate::{Config, Time};

/// In election timeouts: how long nothing must have happened.
const IDLE_AFTER: u32 = 10;

/// Between two heartbeats. A replica's [standing](crate::evidence::standing) and its vigil outlast it.
pub(crate) fn interval(config: &Config) -> Duration {
    (3 * config.election_timeout).min(Duration::from_secs(1))
}

#[derive(Debug, Default)]
pub(crate) struct Quiescence {
    pub phase: Phase,
    roused_at: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    Awake,
    Asked {
        at: Time,
    },
    Asleep {
        until: Time,
    },
}

impl Quiescence {
    /// Returns whether it was asleep.
    pub fn rouse(&mut self, now: Time) -> bool {
        self.roused_at = now;
        matches!(std::mem::take(&mut self.phase), Phase::Asleep { .. })
    }

    pub fn is_idle(&self, now: Time, config: &Config) -> bool {
        now - self.roused_at >= IDLE_AFTER * config.election_timeout
    }
}

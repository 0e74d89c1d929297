//! Eras: one begins whenever a cell is founded again from its survivors, against the rules, by an operator.
//!
//! The era is the high half of a Raft term. So the survivors outrank whatever the lost replicas may yet elect,
//! and every message that has a term says which of the two it comes from.
//!
//! Survivors may know nothing of an earlier recovery, so counting on from their own era would give one out twice.
//! `recover` also goes above the map's, and up to the time of day, for when etcd was down.

use serde::{Deserialize, Serialize};

/// 0 for a cell that has never lost its majority for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u32);

impl Era {
    pub fn of(term: u64) -> Era {
        Era((term >> 32) as u32)
    }

    /// Counts seconds from 2025. A clock that is absurdly far ahead leaves half of the eras for counting on.
    pub fn at(unix_s: u64) -> Era {
        Era(unix_s.saturating_sub(1_735_689_600).min(u64::from(u32::MAX / 2)) as u32)
    }

    pub fn next(self) -> Era {
        Era(self.0.saturating_add(1))
    }

    pub(crate) fn first_term(self) -> u64 {
        u64::from(self.0) << 32
    }
}

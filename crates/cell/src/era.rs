//! Eras: how often a cell has been founded again from its survivors, against the rules, by an operator.
//!
//! The era is the high half of a Raft term. So the survivors outrank whatever the lost replicas may yet elect,
//! and every message that has a term says which of the two it comes from.

use serde::{Deserialize, Serialize};

/// 0 for a cell that has never lost its majority for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u16);

impl Era {
    pub fn of(term: u64) -> Era {
        Era(u16::try_from(term >> 32).unwrap_or(u16::MAX))
    }

    pub fn next(self) -> Era {
        Era(self.0.saturating_add(1))
    }

    pub(crate) fn first_term(self) -> u64 {
        u64::from(self.0) << 32
    }
}

//! Eras: one begins whenever a cell is founded again from its survivors, against the rules, by an operator.
//!
//! The era is the high part of a Raft term. So the survivors outrank whatever the lost replicas may yet elect,
//! and every message that has a term says which of the two it comes from.
//!
//! Survivors may know nothing of an earlier recovery, so `recover` also goes above the map's era, and up to the time of
//! day. A clock can be wrong, so the higher of two eras is not always the later. Only its [`Origin`] can prove that.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The low bits of a term, which count elections.
const TERM_BITS: u32 = 24;
/// The low bits of an era, which are those of a survivor's id. So two recoveries that share no node choose two eras.
const MARK_BITS: u32 = 8;

/// 0 for a cell that has never lost its majority for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    pub fn of(term: u64) -> Era {
        Era(term >> TERM_BITS)
    }

    /// Counts seconds from 2025. A clock that is absurdly far ahead leaves half of the eras for counting on.
    pub fn next(self, unix_s: u64, survivor: NodeId) -> Era {
        let time = unix_s.saturating_sub(1_735_689_600).min(u64::from(u32::MAX / 2));
        let count = time.max((self.0 >> MARK_BITS) + 1).min(u32::MAX.into());
        Era(count << MARK_BITS | u64::from(survivor.0 as u8))
    }

    pub(crate) fn first_term(self) -> u64 {
        self.0 << TERM_BITS
    }
}

/// What was known when an era began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub era: Era,
    /// The eras that the map or a survivor knew of.
    pub after: BTreeSet<Era>,
    /// By the machine on which `recover` ran.
    pub at: Option<Uptime>,
}

/// A reading of a clock that nobody can set. It says nothing of the readings of another boot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptime {
    pub boot: String,
    pub ms: u64,
}

impl Origin {
    /// Whether it is certain that this era began after that one, so that an operator has given that one up.
    pub(crate) fn follows(&self, era: Era, at: Option<&Uptime>) -> bool {
        let is_later = |(ours, theirs): (&Uptime, &Uptime)| ours.boot == theirs.boot && ours.ms > theirs.ms;
        self.after.contains(&era) || self.at.as_ref().zip(at).is_some_and(is_later)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_readings_of_one_clock_say_which_era_is_the_later() {
        let at = |boot: &str, ms| Some(Uptime { boot: boot.into(), ms });
        let origin = Origin { era: Era(9), after: [Era(3)].into(), at: at("a", 5) };
        let follows = |era, at: Option<Uptime>| origin.follows(Era(era), at.as_ref());
        assert!(follows(3, None) && follows(2, at("a", 4)));
        assert!(!follows(2, None) && !follows(2, at("b", 4)) && !follows(2, at("a", 6)));
    }
}

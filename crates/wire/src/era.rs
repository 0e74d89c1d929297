//! Eras: one begins whenever a cell is founded again from its survivors, against the rules, on an operator's word.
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
/// An era counts time in parts of a second, so many bits of them.
const FRACTION_BITS: u32 = 8;
/// The start of 2025, in seconds since 1970.
const FIRST_S: u64 = 1_735_689_600;
/// An era ends in a survivor's id, so two recoveries that share no node choose two eras. That rounds it up to eight
/// seconds, which is less than a recovery takes.
const MARK_BITS: u32 = 11;
/// This mark says that the id is too large for one, and comes before it. That rounds the era up to six days.
const LONG_MARK: u64 = (1 << MARK_BITS) - 1;

/// What else [`Origin::after`] holds: a node's id. Format 6 had yet higher numbers there, which mean nothing now.
const LOST_NODE: u64 = 1 << 61;
/// Or this, which is no node's.
const ACCEPTED_LOSS: Era = Era(LOST_NODE | 1 << u16::BITS);

/// 0 for a cell that has never lost its majority for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    pub fn of(term: u64) -> Era {
        Era(term >> TERM_BITS)
    }

    /// Counts seconds from 2025. A clock that is absurdly far ahead leaves half of the eras for counting on.
    pub fn next(self, unix_s: u64, survivor: NodeId) -> Era {
        let time = unix_s.saturating_sub(FIRST_S).min(u64::from(u32::MAX / 2));
        let (mark, step) = match u64::from(survivor.0) {
            id @ ..LONG_MARK => (id, 1 << MARK_BITS),
            id => (id << MARK_BITS | LONG_MARK, 1 << (MARK_BITS + u16::BITS)),
        };
        let least = (time << FRACTION_BITS).max(self.0.saturating_add(1)).min((u64::MAX >> TERM_BITS) - step);
        Era(least.saturating_sub(mark).next_multiple_of(step) + mark)
    }

    /// About when it began, in microseconds since 1970. 0 for the first.
    pub fn began_us(self) -> u64 {
        if self.0 == 0 {
            0
        } else {
            FIRST_S * 1_000_000 + (self.0.saturating_mul(1_000_000) >> FRACTION_BITS)
        }
    }

    pub fn first_term(self) -> u64 {
        self.0 << TERM_BITS
    }
}

/// What was known when an era began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub era: Era,
    /// The eras that the map or a survivor knew of. The format has no field for the nodes that were given up, so those
    /// are here too, as numbers that no era can have.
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
    /// Of an era that a muster begins, since an operator has accepted that disks have lost writes.
    pub fn of_accepted_loss(era: Era, after: impl Iterator<Item = Era>) -> Origin {
        Origin { era, after: after.chain([ACCEPTED_LOSS]).collect(), at: None }
    }

    pub fn is_accepted_loss(&self) -> bool {
        self.after.contains(&ACCEPTED_LOSS)
    }

    /// The operator has named these nodes, so what they have of earlier eras must make way.
    pub fn give_up(&mut self, nodes: &[NodeId]) {
        self.after.extend(nodes.iter().map(|node| Era(LOST_NODE | u64::from(node.0))));
    }

    pub fn has_given_up(&self, node: NodeId) -> bool {
        self.after.contains(&Era(LOST_NODE | u64::from(node.0)))
    }

    pub fn earlier_eras(&self) -> impl Iterator<Item = Era> {
        self.after.range(..Era(LOST_NODE)).copied()
    }

    /// Whether it is certain that this era began after that one, so that an operator has given that one up.
    pub fn follows(&self, era: Era, at: Option<&Uptime>) -> bool {
        let is_later = |(ours, theirs): (&Uptime, &Uptime)| ours.boot == theirs.boot && ours.ms > theirs.ms;
        era == Era(0) || self.after.contains(&era) || self.at.as_ref().zip(at).is_some_and(is_later)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_survivors_choose_one_era_and_each_goes_above_what_it_knows() {
        for (known, unix_s) in [(Era(0), 0), (Era(0), 1_800_000_000), (Era(u64::from(u32::MAX) << 7), 0)] {
            let eras = BTreeSet::from_iter((0..=u16::MAX).map(|id| known.next(unix_s, NodeId(id))));
            assert_eq!(eras.len(), 1 << 16);
            assert!(eras.iter().all(|&era| era > known && Era::of(era.first_term()) == era));
        }
    }

    #[test]
    fn a_recovery_eight_seconds_after_another_chooses_a_higher_era() {
        for unix_s in 1_800_000_000..1_800_000_016 {
            assert!(Era(0).next(unix_s, NodeId(2046)) < Era(0).next(unix_s + 8, NodeId(1)));
        }
    }

    #[test]
    fn an_origin_tells_the_nodes_that_were_given_up_from_the_eras_before_it() {
        for era in [Era(0), Era(7), Era::of(u64::MAX)] {
            let mut origin = Origin { after: [era].into(), ..Origin::default() };
            origin.give_up(&[NodeId(2)]);
            assert!(origin.has_given_up(NodeId(2)) && !origin.has_given_up(NodeId(7)));
            assert_eq!(Vec::from_iter(origin.earlier_eras()), [era]);
        }
    }

    #[test]
    fn only_readings_of_one_clock_say_which_era_is_the_later() {
        let at = |boot: &str, ms| Some(Uptime { boot: boot.into(), ms });
        let origin = Origin { era: Era(9), after: [Era(3)].into(), at: at("a", 5) };
        let follows = |era, at: Option<Uptime>| origin.follows(Era(era), at.as_ref());
        assert!(follows(3, None) && follows(2, at("a", 4)));
        assert!(!follows(2, None) && !follows(2, at("b", 4)) && !follows(2, at("a", 6)));
    }
}

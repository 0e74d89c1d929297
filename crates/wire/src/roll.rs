//! The roll: the nodes whose word a cell may count.
//!
//! etcd keeps it, since any replica's disk may be old. A node goes on etcd's roll before the cell counts it, and
//! comes off only after the cell has committed that it no longer does. So every commit and every election has
//! its majority on that roll, and a muster that hears all who are on it has missed nothing.
//!
//! ```text
//!   etcd enrols n ──> the cell counts n ──> the cell commits a roll without n ──> etcd strikes n off
//! ```
//!
//! A node that is off the roll keeps its vote in Raft. It is asked nothing, which Raft takes for lost packets.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::planted::{self, Bug};
use crate::{NodeId, Wish};

/// One version of a cell's roll: etcd's own, or the one that a membership carries in the cell's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roll {
    /// etcd raises it at every change. A membership has that of the wish that it was made from.
    pub edition: u64,
    pub nodes: BTreeSet<NodeId>,
}

/// Asks etcd to grant a muster, which has heard everybody on this edition of the roll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Petition {
    pub nonce: u64,
    pub edition: u64,
}

/// Tells etcd that its roll will not do for a muster, because the logs show what it has lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    /// The edition that will not do.
    pub against: u64,
    /// The latest edition in the logs, and the nodes that the best of them names.
    pub logged: Roll,
}

impl Petition {
    /// Whether etcd's roll has moved on without granting it, so that it never will.
    pub fn is_lost(&self, wish: &Wish) -> bool {
        let is_trusted = planted::is(Bug::TrustOldRoll) || planted::is(Bug::GrantOldPetition);
        wish.roll.edition > self.edition && wish.granted != Some(self.nonce) && !is_trusted
    }
}

impl Roll {
    /// Whether this node's copy of the wish may be acted on. An older one may name nodes that have been struck off.
    pub fn heeds(&self, wish: &Wish) -> bool {
        wish.roll.edition >= self.edition || planted::is(Bug::HeedOldWish)
    }

    /// Whether a muster has ended the group that has this roll. Its identities can meet again only if a node goes back to
    /// a machine that it has left, or to a snapshot.
    pub fn is_ended(&self, wish: &Wish) -> bool {
        self.edition < wish.mustered
    }

    /// Whether a replica whose newest membership has this roll counts `node`. A node that comes back is counted as
    /// soon as etcd enrols it, because the cell may need its vote to commit anything at all.
    pub fn counts(&self, wish: &Wish, node: NodeId) -> bool {
        (self.nodes.contains(&node) || self.enrols(wish, node)) && !self.is_ended(wish)
    }

    /// A doubted wish may have forgotten a muster that has ended this group. It brings a node back only by way of the log,
    /// and so with the word of a majority that the muster would have ended.
    pub fn enrols(&self, wish: &Wish, node: NodeId) -> bool {
        self.heeds(wish) && !wish.doubted && wish.enrolled().any(|it| it == node)
    }
}

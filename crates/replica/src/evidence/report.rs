//! What a replica without a leader tells the others about itself.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::membership::{Membership, ReplicaId};
use crate::position::Mark;
use crate::position::Position;
use crate::{Era, LostWrites, NodeId, Wish};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub id: ReplicaId,
    pub lineage: u64,
    pub lost_writes: LostWrites,
    /// Its node has heard from etcd how far its disk had got. Until then it may have lost writes, and not know.
    pub has_heard_etcd: bool,
    pub term: u64,
    /// The end of its log.
    pub last: Position,
    pub mark: Mark,
    /// See `Group::known_commit`.
    pub commit: Option<Mark>,
    pub floor: Position,
    pub membership: Membership,
    /// The same, or a later one that is in its log, and is not known to have committed.
    pub newest: Membership,
    /// Those of its voters that are on its roll.
    pub counted: BTreeSet<ReplicaId>,
    /// See [`vigil`](super::vigil).
    pub vouches_for_etcd: bool,
}

/// A replica as it was when it said hello. It joins a muster only if it is still the same, which shows that the cell
/// has done nothing since the muster was called. Otherwise a node that has reported could have been taken in again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness {
    id: ReplicaId,
    term: u64,
    last: Position,
}

pub(crate) type Reports = BTreeMap<NodeId, Report>;

impl Report {
    pub fn likeness(&self) -> Likeness {
        Likeness { id: self.id, term: self.term, last: self.last }
    }

    pub fn is_blank(&self) -> bool {
        self.last.index == 0
    }

    /// Whether its data is of an earlier era, and so of no use in this one.
    pub fn is_before(&self, era: Era) -> bool {
        !self.is_blank() && Era::of(self.term) < era
    }

    /// Whether its data and this era come of two recoveries.
    pub fn is_rival_of(&self, era: Era) -> bool {
        let own = Era::of(self.last.term);
        own != era && own.min(era) > Era(0)
    }

    /// Whether `other` is a later word from the same replica.
    pub fn is_overtaken_by(&self, other: &Report) -> bool {
        let age = |it: &Report| (it.term, it.membership.version, it.last);
        self.id == other.id && age(self) < age(other)
    }

    /// Whether these replicas would elect it, given time. A voter that it has stopped counting, but that is still on
    /// etcd's roll, is counted again as soon as etcd hears from it. But not if that roll is doubted.
    pub(crate) fn could_win(&self, others: &Reports, wish: &Wish) -> bool {
        let counts = |id: ReplicaId| {
            self.counted.contains(&id)
                || self.newest.roll.heeds(wish)
                    && !wish.doubted
                    && self.membership.electors().any(|it| it == id)
                    && wish.roll.nodes.contains(&id.node())
        };
        let would_vote = |it: &&Report| counts(it.id) && self.last >= it.last.max(it.floor);
        let is_for = |id| others.get(&ReplicaId::node(id)).filter(would_vote).is_some_and(|it| it.id == id);
        let is_ended =
            self.newest.roll.is_ended(wish) || self.membership.founded_in != self.newest.founded_in;
        !is_ended && is_for(self.id) && self.membership.is_quorum(is_for)
    }
}

/// The reports without those that `recover` has left behind.
pub(crate) fn of_newest_era(reports: &Reports) -> Reports {
    let era = Era::of(reports.values().map(|report| report.term).max().unwrap_or(0));
    reports.iter().filter(|(_, it)| !it.is_before(era)).map(|(&node, it)| (node, it.clone())).collect()
}

//! When a replica last heard that a majority of its cell is alive. Other cells wait for one that is. No vote depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::membership::{Membership, ReplicaId};
use crate::Time;

#[derive(Debug, Default)]
pub(crate) struct Company {
    heard: BTreeMap<ReplicaId, Time>,
}

impl Company {
    pub fn note(&mut self, now: Time, from: ReplicaId, membership: &Membership) {
        if self.heard.insert(from, now).is_none() {
            self.heard.retain(|&id, _| membership.contains(id));
        }
    }

    /// For how long `own` has not heard a majority. Among five replicas a follower hears only its `leader`, which steps down
    /// within two election timeouts of losing its own majority.
    pub fn missed_for(
        &self,
        now: Time,
        membership: &Membership,
        (own, leader): (ReplicaId, ReplicaId),
        election_timeout: Duration,
    ) -> Option<Duration> {
        let silence = |id| if id == own { Some(Duration::ZERO) } else { Some(now - *self.heard.get(&id)?) };
        let is_enough =
            |&most: &Duration| membership.is_quorum(|id| silence(id).is_some_and(|it| it <= most));
        let by_leader = self.heard.get(&leader).map(|&at| now - at + 2 * election_timeout);
        membership.electors().filter_map(silence).filter(is_enough).chain(by_leader).min()
    }
}

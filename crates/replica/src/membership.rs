//! Who belongs to a cell, and the one step that brings that closer to what the layout wishes.
//!
//! A replica takes up its old Raft identity only if its machine proves that the disk has lost nothing. Otherwise
//! it makes a new one, joins as a learner, and replaces the old one by an ordinary change of membership.
//! To Raft the old identity has simply crashed for good, and a crashed member forgets nothing.

use std::collections::BTreeSet;

use rand::Rng;
use serde::{Deserialize, Serialize};

use super::position::Position;
use crate::{NodeId, Origin, Roll, Wish};

/// One incarnation of a replica: 16 bits of its disk's lineage, 32 random ones, and its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    pub fn fresh(node: NodeId, lineage: u64, rng: &mut impl Rng) -> ReplicaId {
        ReplicaId(lineage << 48 | rng.random_range(2..1 << 32) << 16 | u64::from(node.0))
    }

    /// Whether etcd trusts its node under another lineage. It is then dead, or on a machine that the node has left.
    pub fn is_foreign(self, wish: &Wish) -> bool {
        let is_other = |&lineage: &u64| !self.is_of(lineage);
        self != ReplicaId::absent(self.node()) && wish.trusted.get(&self.node()).is_some_and(is_other)
    }

    /// Whether it was made under this lineage. A disk that still has that one has lost nothing since.
    pub fn is_of(self, lineage: u64) -> bool {
        self != ReplicaId::absent(self.node()) && lineage as u16 == (self.0 >> 48) as u16
    }

    /// An incarnation that never ran.
    pub fn absent(node: NodeId) -> ReplicaId {
        ReplicaId(1 << 16 | u64::from(node.0))
    }

    pub fn is_absent(self) -> bool {
        self == ReplicaId::absent(self.node())
    }

    pub fn node(self) -> NodeId {
        NodeId(self.0 as u16)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The entry that made it. A membership made by a muster has that muster's term, and index 0.
    pub version: Position,
    pub roll: Roll,
    /// Oldest first.
    pub voters: Vec<ReplicaId>,
    pub learners: Vec<ReplicaId>,
    /// While one voter takes another's place, the voters from before. Both sets must agree to everything.
    pub outgoing: Vec<ReplicaId>,
    /// The term of the muster that founded its group.
    pub founded_in: u64,
    pub origin: Origin,
}

/// What a leader knows of another replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Answers, and holds the current membership's entry and nearly all after it. Such a learner is given a vote.
    CaughtUp,
    Behind,
    /// Has not answered for an election timeout, or less where a change would depend on it.
    Silent,
    /// Has not answered for longer than a restart takes.
    Absent,
    /// Has not answered for much longer.
    Gone,
}

impl Membership {
    pub fn contains(&self, id: ReplicaId) -> bool {
        self.members().any(|member| member == id)
    }

    /// Raft panics at a start with an id of 0, or with one that is there twice.
    pub fn is_sound(&self) -> bool {
        let mut seen = BTreeSet::from([ReplicaId(0)]);
        let mut outgoing = seen.clone();
        self.members().all(|id| seen.insert(id))
            && self.outgoing.iter().all(|&id| outgoing.insert(id))
            && (self.outgoing.is_empty() || !self.voters.is_empty())
    }

    pub fn members(&self) -> impl Iterator<Item = ReplicaId> {
        self.electors().chain(self.learners.iter().copied())
    }

    /// The voters of both sets.
    pub fn electors(&self) -> impl Iterator<Item = ReplicaId> {
        self.voters.iter().chain(self.outgoing.iter().filter(|id| !self.voters.contains(id))).copied()
    }

    /// In a muster's membership, the voter whose disk has commits that a majority may lack.
    pub fn anchor(&self) -> Option<ReplicaId> {
        self.outgoing.first().copied().filter(|_| self.version.index == 0)
    }

    pub fn is_quorum(&self, agrees: impl Fn(ReplicaId) -> bool) -> bool {
        let has_majority = |ids: &[ReplicaId]| 2 * ids.iter().filter(|&&id| agrees(id)).count() > ids.len();
        has_majority(&self.voters) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }

    /// Whether the disks of these voters are enough for a commit. A node has two votes while one identity replaces another,
    /// but the old one has acknowledged nothing on that disk since the new one was made.
    pub fn is_quorum_of_disks(&self, agrees: impl Fn(ReplicaId) -> bool) -> bool {
        let has_majority = |ids: &[ReplicaId]| {
            2 * BTreeSet::from_iter(ids.iter().filter(|&&id| agrees(id)).map(|id| id.node())).len()
                > ids.len()
        };
        has_majority(&self.voters) && (self.outgoing.is_empty() || has_majority(&self.outgoing))
    }

    /// The nodes that have a member, or are on the roll. Some may come twice.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members().map(ReplicaId::node).chain(self.roll.nodes.iter().copied())
    }

    pub fn quorum(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Whether a voter that is off the roll has only just left. Those who have not heard of that may need its vote.
    pub fn has_leaver(&self) -> bool {
        self.learners.iter().any(|id| !self.roll.nodes.contains(&id.node()))
    }

    /// The next membership, if any change is due. It differs by one voter at most, or is joint, and no change takes
    /// its quorum below a majority of the seats. `applicants` have said hello; `leader` is never removed.
    pub fn next(
        &self,
        leader: ReplicaId,
        wish: &Wish,
        applicants: &[ReplicaId],
        health: impl Fn(ReplicaId) -> Health,
    ) -> Option<Membership> {
        // A new roll would revive the group. A lone voter needs nobody's count: `recover` has made it on an old map.
        if self.roll.is_ended(wish) && self.voters.len() > 1 {
            return None;
        }
        if !self.outgoing.is_empty() {
            // The leaver stays as a learner for one more change, by which a majority knows that it has no vote.
            let learners = self.members().filter(|id| !self.voters.contains(id)).collect();
            return Some(Membership { outgoing: Vec::new(), learners, ..self.clone() });
        }
        let seats = &wish.seats;
        // A node that is back under a new lineage can stand in at a muster only while its old self is not on the roll.
        // That one is never counted again, whatever late answers come from it.
        let is_stale = |id: &ReplicaId| {
            !self.roll.nodes.contains(&id.node()) && id.is_foreign(wish) && self.roll.heeds(wish)
        };
        let answers = |id: ReplicaId| health(id) < Health::Silent && !is_stale(&id);
        let can_commit = |it: &Membership| it.is_quorum(answers);
        let without = |voter: ReplicaId| {
            let mut next = self.clone();
            next.voters.retain(|&id| id != voter);
            (voter != leader && next.quorum() > seats.len() / 2 && can_commit(&next)).then_some(next)
        };
        // A strike that cannot commit does no good, and after etcd has lost its data it is taken for one that has.
        let has_restarted = |id: ReplicaId| applicants.iter().any(|&it| it.node() == id.node() && it != id);
        let can_strike = self.is_quorum(|id| answers(id) && !has_restarted(id));
        let roll = self.next_roll(wish, |id| can_strike && health(id) >= Health::Absent);
        let mut next = Membership { roll, ..self.clone() };
        let old_self = |id: ReplicaId| self.voters.iter().copied().find(|voter| voter.node() == id.node());
        let has_vacancy = self.voters.len() < seats.len();
        let is_wanted = |id: ReplicaId| seats.contains(&id.node()) || old_self(id).is_some() || has_vacancy;
        let welcome = |id: ReplicaId| next.roll.nodes.contains(&id.node()) && is_wanted(id);
        next.learners.retain(|&id| welcome(id) && health(id) != Health::Gone);
        for &id in
            applicants.iter().filter(|&&id| welcome(id) && !self.contains(id) && id.node() != leader.node())
        {
            next.learners.retain(|learner| learner.node() != id.node());
            next.learners.push(id);
        }
        let stale = self.voters.iter().copied().find(is_stale);
        if let Some(stale) = stale.filter(|&id| without(id).is_some() || !can_commit(self)) {
            // The new selves come in as the last old one goes, since a seat with no member leaves room for a stranger.
            let fewer = without(stale)?;
            let is_last = !fewer.voters.iter().any(is_stale);
            return Some(if is_last { Membership { voters: fewer.voters, ..next } } else { fewer });
        }
        if next != *self {
            return Some(next);
        }

        if let Some(next) = self.superseded().and_then(without) {
            return Some(next);
        }
        let mut unwished =
            self.voters.iter().copied().filter(|&id| id != leader && !seats.contains(&id.node()));
        let has_surplus = self.voters.len() > seats.len() && self.superseded().is_none();
        let surplus = unwished.clone().min_by_key(|&id| answers(id)).filter(|_| has_surplus);
        if let Some(next) = surplus.and_then(without) {
            return Some(next);
        }
        // A learner's old self is dead for certain. It goes first where that keeps the quorum, or the cell would depend
        // on the learner. A voter that is off the roll may or may not be, so it goes in the same step. Any other goes after.
        let learner = self.learners.iter().copied().find(|&id| health(id) == Health::CaughtUp)?;
        let struck = unwished.find(|id| !self.roll.nodes.contains(&id.node()));
        old_self(learner).filter(|_| !has_vacancy).and_then(without).or_else(|| {
            next.learners.retain(|&id| id != learner);
            next.voters.push(learner);
            if let Some(struck) = struck.filter(|_| !has_vacancy && old_self(learner).is_none()) {
                next.voters.retain(|&id| id != struck);
                next.outgoing = self.voters.clone();
            }
            Some(next).filter(can_commit)
        })
    }

    /// Adds those whom etcd has enrolled. Drops those that have no member, or that neither we nor etcd hear.
    fn next_roll(&self, wish: &Wish, is_absent: impl Fn(ReplicaId) -> bool) -> Roll {
        if !self.roll.heeds(wish) {
            return self.roll.clone();
        }
        let is_missed = |id: ReplicaId| wish.away.contains(&id.node()) && is_absent(id);
        let present = self.members().filter(|&id| !is_missed(id)).map(ReplicaId::node);
        let nodes = present.filter(|node| self.roll.nodes.contains(node)).chain(wish.enrolled()).collect();
        Roll { edition: wish.roll.edition, nodes }
    }

    /// A voter whose node has a newer one.
    fn superseded(&self) -> Option<ReplicaId> {
        let has_newer =
            |at: usize| self.voters[at + 1..].iter().any(|id| id.node() == self.voters[at].node());
        (0..self.voters.len()).find(|&at| has_newer(at)).map(|at| self.voters[at])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `21` is the first incarnation on node 2.
    fn id(short: u64) -> ReplicaId {
        ReplicaId((short % 10) << 16 | (short / 10))
    }

    fn wish(seats: &[u16]) -> Wish {
        Wish::new(seats.iter().copied().map(NodeId).collect(), unzoned_wire::Stage::Open)
    }

    /// The voters after each step that changes them, with 11 leading.
    fn check(voters: &[u64], wished: &[u16], applicants: &[u64], dead: &[u64], expected: &[&[u64]]) {
        let ids = |shorts: &[u64]| shorts.iter().copied().map(id).collect::<Vec<_>>();
        let wish = wish(wished);
        let health = |replica| if ids(dead).contains(&replica) { Health::Silent } else { Health::CaughtUp };
        let mut now = Membership {
            version: Position { term: 1, index: 1 },
            roll: Roll { edition: 0, nodes: ids(voters).iter().map(|voter| voter.node()).collect() },
            voters: ids(voters),
            ..Membership::default()
        };
        let mut steps = Vec::new();
        while let Some(next) = now.next(id(11), &wish, &ids(applicants), health) {
            assert!(next.quorum() > wished.len() / 2);
            steps.extend((next.voters != now.voters).then(|| next.voters.clone()));
            now = next;
        }
        assert_eq!(steps, expected.iter().map(|voters| ids(voters)).collect::<Vec<_>>());
    }

    #[test]
    fn a_restarted_replica_replaces_its_old_self() {
        check(&[11, 21, 31], &[1, 2, 3], &[32], &[31], &[&[11, 21], &[11, 21, 32]]);
    }

    #[test]
    fn a_lost_node_is_replaced_by_the_one_that_the_layout_names() {
        check(&[11, 21, 31], &[1, 2, 4], &[41], &[31], &[&[11, 21, 31, 41], &[11, 21, 41]]);
    }

    #[test]
    fn a_voter_that_the_quorum_depends_on_stays_until_another_can_stand_in() {
        check(&[11, 21, 31], &[1, 2, 4], &[41], &[21], &[&[11, 21, 31, 41], &[11, 21, 41]]);
    }

    #[test]
    fn a_live_voter_leaves_only_after_its_successor_votes() {
        check(&[11, 21, 31], &[1, 2, 4], &[41], &[], &[&[11, 21, 31, 41], &[11, 21, 41]]);
    }

    #[test]
    fn surplus_voters_that_the_quorum_needs_wait_for_those_that_have_restarted() {
        let steps: &[&[u64]] =
            &[&[11, 21, 31, 51], &[11, 31, 51], &[11, 31, 51, 42], &[11, 51, 42], &[11, 42], &[11, 42, 52]];
        check(&[11, 21, 31, 41, 51], &[1, 4, 5], &[42, 52], &[41, 51], steps);
    }

    #[test]
    fn with_an_even_number_of_seats_the_successor_is_promoted_first() {
        check(&[11, 21, 31, 41], &[1, 2, 3, 4], &[42], &[41], &[&[11, 21, 31, 41, 42], &[11, 21, 31, 42]]);
    }

    #[test]
    fn a_node_leaves_the_roll_only_if_neither_etcd_nor_the_leader_hears_it_and_keeps_its_vote() {
        let mut wish = wish(&[1, 2, 3]);
        let now = Membership {
            roll: wish.roll.clone(),
            voters: [11, 21, 31].map(id).into(),
            ..Membership::default()
        };
        let third_is = |it| move |replica| if replica == id(31) { it } else { Health::CaughtUp };
        assert_eq!(now.next(id(11), &wish, &[], third_is(Health::Gone)), None);
        wish.away.insert(NodeId(3));
        assert_eq!(now.next(id(11), &wish, &[], third_is(Health::Silent)), None);
        let next = now.next(id(11), &wish, &[], third_is(Health::Absent)).unwrap();
        assert_eq!((next.roll.nodes, next.voters), ([1, 2].map(NodeId).into(), now.voters));
    }

    #[test]
    fn no_node_leaves_the_roll_unless_the_rest_can_commit_that() {
        let wish = Wish { away: [NodeId(3)].into(), ..wish(&[1, 2, 3]) };
        let voters = [11, 21, 31].map(id).into();
        let now = Membership { roll: wish.roll.clone(), voters, ..Membership::default() };
        let strikes = |second, applicants: &[ReplicaId]| {
            let health =
                |it: ReplicaId| [Health::CaughtUp, second, Health::Gone][usize::from(it.node().0) - 1];
            now.next(id(11), &wish, applicants, health).is_some_and(|it| it.roll != now.roll)
        };
        assert!(strikes(Health::Behind, &[id(21)]));
        assert!(!strikes(Health::Silent, &[]) && !strikes(Health::CaughtUp, &[id(22)]));
    }

    #[test]
    fn nodes_that_are_back_under_new_lineages_come_onto_the_roll_as_the_last_of_their_old_selves_goes() {
        let wish = Wish { trusted: [(NodeId(4), 7), (NodeId(5), 7)].into(), ..wish(&[1, 2, 3, 4, 5]) };
        let old = |short| ReplicaId(id(short).0 + (1 << 16));
        let (voters, applicants) = ([11, 21, 31, 41, 51].map(old), [43, 53].map(id));
        let roll = Roll { edition: 0, nodes: [1, 2, 3].map(NodeId).into() };
        let step = |it: &Membership, wish: &Wish| it.next(old(11), wish, &applicants, |_| Health::CaughtUp);
        let now = Membership { roll, voters: voters.into(), ..Membership::default() };
        let first = Membership { voters: [11, 21, 31, 51].map(old).into(), ..now.clone() };
        assert_eq!(step(&now, &wish), Some(first));

        let wish = Wish { trusted: [(NodeId(5), 7)].into(), away: [NodeId(4)].into(), ..wish };
        let next = step(&now, &wish).unwrap();
        assert_eq!((next.voters, next.learners), (voters[..4].into(), vec![id(53)]));
        assert_eq!(next.roll.nodes, [1, 2, 3, 5].map(NodeId).into());
    }

    #[test]
    fn a_voter_that_is_off_the_roll_changes_places_with_its_successor_in_one_step() {
        let (wish, voters, learners) = (wish(&[1, 2, 4]), [11, 21, 31].map(id).into(), vec![id(41)]);
        let now = Membership { roll: wish.roll.clone(), voters, learners, ..Membership::default() };
        let health = |replica| if replica == id(31) { Health::Gone } else { Health::CaughtUp };
        let next = now.next(id(11), &wish, &[], health).unwrap();
        assert_eq!((next.voters, next.outgoing), ([11, 21, 41].map(id).into(), now.voters));
    }

    #[test]
    fn a_leader_from_before_a_muster_does_not_take_up_the_new_roll() {
        let mut wish = wish(&[1, 2, 3]);
        let now = Membership {
            roll: wish.roll.clone(),
            voters: [11, 21, 31].map(id).into(),
            ..Membership::default()
        };
        wish.roll.edition += 1;
        assert!(now.next(id(11), &wish, &[], |_| Health::CaughtUp).is_some());
        wish.mustered = wish.roll.edition;
        assert_eq!(now.next(id(11), &wish, &[], |_| Health::CaughtUp), None);
    }

    #[test]
    fn a_node_that_nobody_asked_for_is_not_taken_in() {
        check(&[11, 21, 31], &[1, 2, 3], &[41], &[31], &[]);
    }
}

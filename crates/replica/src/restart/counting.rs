//! Whose votes and acknowledgements count, by the [roll](crate::Roll) and by etcd's list of those who have had the cell's data.

use crate::evidence::listing::Listing;
use crate::evidence::report::Report;
use crate::group::Group;
use crate::membership::{Membership, ReplicaId};
use crate::message::Message;
use crate::planted::{self, Bug};
use crate::position::Position;
use crate::setting::Setting;
use crate::{Era, NodeId};

impl Setting<'_> {
    /// How many replicas the layout would rather see take over than this one. One that is not warm, or is
    /// shunned, comes after all the rest.
    pub fn rank(&self, group: &Group) -> usize {
        let rivals = self.wish.seats.iter().filter(|&&node| Some(node) != group.leader());
        // Before it has had a leader, the others are likely to be as cold.
        let is_cold = !self.is_warm && group.has_caught_up();
        let is_unfit = is_cold || self.fitness.is_some_and(|it| it.is_shunned);
        let fitter = if is_unfit { self.wish.seats.len().saturating_sub(1) } else { 0 };
        fitter + rivals.take_while(|&&node| node != group.id.node()).count()
    }

    pub fn counts(&self, group: &Group, id: ReplicaId) -> bool {
        let (applied, newest, node) = (group.membership(), group.log().newest_membership(), id.node());
        // A voter that is coming back onto the roll counts only under the lineage that etcd has enrolled. A muster may
        // rely on that disk, and could not end an identity on another.
        let is_on = applied.roll.nodes.contains(&node) && newest.roll.nodes.contains(&node);
        let is_returning = !is_on && applied.electors().any(|it| it == id);
        let is_admitted = !is_returning || newest.roll.enrols(self.wish, node) && !id.is_foreign(self.wish);
        // The roll of a later muster's group must not revive the voters of ours.
        let is_one_group = applied.founded_in == newest.founded_in;
        newest.roll.counts(self.wish, node) && is_admitted && is_one_group || planted::is(Bug::CountOffRoll)
    }

    /// Whether a muster has given this replica a vote, and etcd has yet to hear that it has data. Nothing may commit with
    /// its help, since its disk would not be missed. An operator's decree begins an era, and does not wait.
    pub fn is_unrecorded(&self, group: &Group) -> bool {
        let (wish, node) = (self.wish, group.id.node());
        let is_mustered = group.membership().version.index == 0 && group.floor().index > 0;
        let is_new = wish.roll.nodes.contains(&node) && !wish.holders.contains(&node);
        // A map from before the muster may have it off the roll, or name it as a holder though etcd no longer does.
        let is_unsure = !group.membership().roll.heeds(wish) && !group.was_sure_holder;
        // A decree's floor is of an earlier era. That of a later muster is not, however old the map.
        let era = Era::of(group.term());
        let is_shown = group.listings.show(Listing::of(node, group.membership()), wish);
        is_mustered
            && (is_new || is_unsure)
            && !is_shown
            && (wish.era == era || Era::of(group.floor().term) == era)
    }

    /// etcd drops no node from its holders whose vote is filled, and the best log, which ends at `floor`, knows of every removal.
    pub fn is_sure_holder(&self, group: &Group, floor: Position) -> bool {
        let node = group.id.node();
        let is_ours = |id: &ReplicaId| id.node() == node && !id.is_absent();
        let votes = |it: &Membership| it.voters.iter().any(is_ours) && it.roll.heeds(self.wish);
        let is_voter = votes(group.membership()) && votes(group.log().newest_membership());
        is_voter && floor <= group.log().last() && self.wish.holders.contains(&node)
    }

    /// A leader asks about its learners, and a voter that a muster has made about itself.
    pub fn listing_questions(&self, group: &Group) -> Vec<(NodeId, Message)> {
        let (membership, wish) = (group.membership(), self.wish);
        let learners = membership.learners.iter().filter(|_| group.is_in_office());
        let mut questions = Vec::new();
        for id in learners.chain(self.is_unrecorded(group).then_some(&group.id)) {
            let listing = Listing::of(id.node(), membership);
            if listing.is_later_than(wish) && !group.listings.show(listing, wish) {
                let others = membership.members().map(ReplicaId::node).filter(|&it| it != group.id.node());
                questions.extend(others.map(|node| (node, Message::AskListing(listing))));
            }
        }
        questions
    }

    pub fn report(&self, group: &Group) -> Report {
        let (log, membership) = (group.log(), group.membership().clone());
        let counted = membership.electors().filter(|&id| self.counts(group, id)).collect();
        Report {
            id: group.id,
            lineage: group.lineage,
            lost_writes: group.lost_writes,
            has_heard_etcd: group.vigil.has_been_in_touch(),
            term: log.state.term,
            last: log.last(),
            mark: group.marks.last(),
            commit: group.known_commit(),
            floor: group.floor(),
            membership,
            newest: log.newest_membership().clone(),
            counted,
            vouches_for_etcd: group.vigil.is_unbroken(),
        }
    }
}

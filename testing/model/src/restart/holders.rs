//! etcd's list of the nodes that have had the cell's data, by which a muster notices that too many disks are empty.
//!
//! To lose a majority of the disks is beyond the promise, but if they are empty the cell must stop, and not forget.

use super::logs::{Log, Membership};
use super::nodes::{NodeId, Nodes};
use super::world::{Muster, Wish, World};
use super::{Restart, eras, muster};
use crate::rules::Rule;

/// The nodes that may tell etcd that they have data.
pub fn unlisted(model: &Restart, world: &World) -> Nodes {
    let wish = world.wish();
    if model.extras.holders { wish.roll - wish.holders - world.blank() } else { Nodes::NONE }
}

/// That makes no new edition.
pub fn list(model: &Restart, world: &mut World, node: NodeId) {
    let wish = world.wishes.last_mut().expect("there is a wish from the start");
    wish.holders = wish.holders | node;
    // It has seen this edition, and so obeys no earlier order to erase.
    if model.size.erasures {
        world[node].admitted = world.wish().edition;
    }
}

/// Whether a leader that has this copy of the wish may give these learners a vote.
pub fn may_promote(model: &Restart, world: &World, copy: &Wish, learners: Nodes) -> bool {
    let is_listed = copy.holders.covers(learners) || !model.has(Rule::PromoteHolders);
    let is_believed = !copy.doubted || !model.has(Rule::PromoteAfterDoubt);
    let is_of_the_era = copy.is_recovered == world.spent.recovered || !model.has(Rule::PromoteInTheEra);
    !model.extras.holders || learners.is_empty() || is_listed && is_believed && is_of_the_era
}

/// Whether a node that is about to adopt a roster may rely on an earlier copy of the wish that names it as a holder.
pub fn is_sure(model: &Restart, world: &World, node: NodeId, best: Log) -> bool {
    let log = world[node].log;
    let known = if world.memberships(node, log).next().is_some_and(|(at, _)| world.has_committed(at)) {
        1
    } else {
        2
    };
    let votes = |copy: &Wish| {
        world
            .memberships(node, log)
            .take(known)
            .all(|(_, it)| (it.voters - it.vacant).has(node) && it.edition <= copy.edition)
    };
    log == best
        && model.extras.holders
        && world.wishes.iter().any(|copy| copy.holders.has(node) && votes(copy))
}

/// Whether a muster has given the node a vote, and no copy of the wish that it could have lets it help to commit.
pub fn is_unrecorded(model: &Restart, world: &World, node: NodeId) -> bool {
    if !model.extras.holders
        || !model.has(Rule::AwaitTheListing)
        || world[node].was_sure_holder
        || world[node].floor == Log::EMPTY
    {
        return false;
    }
    let muster = world[node].roster.map(|nonce| world.musters[usize::from(nonce)]);
    let Some(Muster::Founded { roster, .. }) = muster else { return false };
    let is_heeded = |copy: &&Wish| {
        copy.edition >= roster.edition || copy.needs().has(node) && !model.has(Rule::AwaitACurrentWish)
    };
    let is_excused =
        world.wishes.iter().filter(is_heeded).any(|it| it.holders.has(node) || !it.roll.has(node))
            || world.wishes.iter().any(|it| it.needs().has(node) && eras::is_exempt(model, world, node, it));
    !is_excused && world.committed_membership(node).is_some_and(|(_, it)| it == roster)
}

/// Whether a muster that has `heard` these nodes finds too many empty disks, whatever their replicas have applied.
pub fn are_emptied(model: &Restart, world: &World, heard: Nodes) -> bool {
    if !model.extras.holders {
        return false;
    }
    let (wish, blank) = (world.wish(), heard & world.blank());
    let could_commit = |it: Option<Membership>| it.is_some_and(|it| it.is_quorum(blank - it.vacant));
    let voters =
        muster::doubted_memberships(world).fold(Nodes::NONE, |all, it| all | it.voters | it.outgoing);
    let is_sifted = wish.doubted && model.has(Rule::DoubtTheHolders);
    let holders = if is_sifted { wish.holders & voters } else { wish.holders };
    could_commit(world.newest_in_force(heard)) && could_commit(world.surely_in_force(heard))
        || (holders & blank).len() > model.size.replicas / 2
            && model.has(Rule::CountTheHolders)
            && !(world.spent.recovered && eras::has_not_regrown(model, world, heard))
        || eras::newest_logged(world, heard)
            .is_some_and(|(_, it)| it.outgoing.len() == 1 && blank.covers(it.outgoing))
        || blank == heard
}

/// Whether nothing else stops a muster of the whole roll, and only a minority of disks were ever lost.
pub fn is_false_alarm(model: &Restart, world: &World) -> bool {
    2 * world.spent.disk_faults < model.size.replicas
        && are_emptied(model, world, world.wish().roll)
        && muster::may_believe_the_roll(model, world)
}

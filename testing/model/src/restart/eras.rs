//! `recover`: an operator's decree lets some survivors go on alone, in a new era, and etcd hears of that later.
//!
//! The others' replicas are erased at once. Only what the survivors have counts as acknowledged from then on.

use super::action::MusterStep;
use super::logs::{Edition, Log, Membership, Term};
use super::nodes::{NodeId, Nodes};
use super::world::{Muster, Node, Role, Wish, World};
use super::{Restart, roster};
use crate::rules::Rule;

/// Above all that the first era can reach.
const FIRST_TERM: Term = 100;

pub fn is_new(term: Term) -> bool {
    term >= FIRST_TERM
}

/// The caller may go by any copy of the wish, and one survivor may miss the outcome.
pub fn offer(model: &Restart, world: &World, offer: &mut impl FnMut(MusterStep)) {
    if !model.extras.recover || world.spent.recovered || world.musters.len() >= model.size.musters.into() {
        return;
    }
    for survivors in model.nodes().subsets().filter(|&it| !world.blank().covers(it)) {
        for missed_by in survivors.subsets().filter(|&it| it.len() <= 1 && it != survivors) {
            for copy in world.wishes {
                offer(MusterStep::Decree { survivors, missed_by, edition: copy.edition });
            }
        }
    }
}

pub fn decree(model: &Restart, world: &mut World, survivors: Nodes, missed_by: Nodes, edition: Edition) {
    let copy = *world.wishes.iter().rfind(|copy| copy.edition == edition).expect("it was offered");
    let logs = survivors.iter().map(|node| world[node].log);
    let best = logs.max_by_key(|&log| world.logs.rank(log)).expect("there is a survivor");
    let logged = survivors.iter().filter_map(|node| world.memberships(node, world[node].log).next());
    let edition = logged.map(|(_, it)| it.edition).fold(edition, Edition::max);
    let votes = roster::by_decree(model, world, survivors, survivors - missed_by);
    let roster = Membership { roll: copy.enrolled() | survivors, edition, mustered: copy.mustered, ..votes };

    let kept = world.logs.entries(best).find(|&at| world.has_committed(at));
    world.acknowledged = kept.unwrap_or_default();
    for id in model.nodes().iter() {
        world.drop_identity(id);
        world[id].role = Role::Follower;
        if !survivors.has(id) {
            world[id] = Node::default();
        } else if !missed_by.has(id) {
            let roster = Some(world.musters.len() as u8);
            world[id] = Node { term: FIRST_TERM, roster, floor: best, was_sure_holder: false, ..world[id] };
        }
    }
    world.musters.push(Muster::Founded { roster, term: FIRST_TERM });
    // A disk that lacks a commit is as bad as a damaged one, until it has caught up.
    world.damaged = (world.wish().roll | survivors) - world.holders(best);
    (world.has_lost_a_majority, world.spent.recovered) = (false, true);
}

/// A leader's report with this membership is the first that etcd hears of the new era.
pub fn notice(model: &Restart, wish: &mut Wish, reported: Membership) {
    wish.is_recovered = true;
    let is_fresh = reported.edition >= wish.mustered;
    if is_fresh || !model.has(Rule::DropHoldersOnFreshWord) {
        wish.holders = Nodes::NONE;
    }
    if model.has(Rule::ListTheSurvivors) {
        let unfilled =
            if is_fresh && model.has(Rule::SkipTheUnfilled) { reported.vacant } else { Nodes::NONE };
        wish.holders = wish.holders | ((reported.voters | reported.outgoing) - unfilled);
    }
}

/// Whether a voter from a roster need not wait to be listed, if it goes by this copy. That is meant for a decree's.
pub fn is_exempt(model: &Restart, world: &World, node: NodeId, copy: &Wish) -> bool {
    let era = is_new(world[node].term);
    let is_after_the_decree = is_new(world.logs[world[node].floor].term) == era;
    copy.is_recovered != era && !(is_after_the_decree && model.has(Rule::AwaitInANewEra))
}

/// Whether this node's log shows a recovered cell that has yet to commit a membership of full size.
pub fn is_short(model: &Restart, world: &World, node: NodeId) -> bool {
    let is_full = |(at, it): (Log, Membership)| at != Log::EMPTY && it.voters.len() >= model.size.replicas;
    is_new(world.logs[world[node].log].term) && !world.committed_membership(node).is_some_and(is_full)
}

/// The newest membership that one of these nodes knows, with the term that made it.
pub fn newest_logged(world: &World, heard: Nodes) -> Option<(Term, Membership)> {
    let newest =
        |node| world.memberships(node, world[node].log).next().map(|(at, it)| (world.version(node, at), it));
    heard.iter().filter_map(newest).max_by_key(|&(version, _)| version).map(|((term, _), it)| (term, it))
}

/// Whether the logs show that the cell has not grown since the decree, so that etcd's holders may be those given up.
pub fn has_not_regrown(model: &Restart, world: &World, heard: Nodes) -> bool {
    newest_logged(world, heard).is_some_and(|(term, it)| {
        let lacks_data = it.voters - (heard - world.blank());
        let is_ended = it.edition < world.wish().mustered && model.has(Rule::ShortUntilMustered);
        is_new(term) && !is_ended && it.voters.len() < model.size.replicas && !it.is_quorum(lacks_data)
    })
}

/// Whether these voters can commit on a minority of the seats, as only those of a recovered cell can.
pub fn is_minority(model: &Restart, it: &Membership) -> bool {
    it.voters.majority() <= model.size.replicas / 2
}

/// One node that has the best log, if a log that is heard shows that a minority may have committed it.
pub fn anchor(model: &Restart, world: &World, heard: Nodes) -> Nodes {
    let is_frail = |(_, it): (Log, Membership)| is_minority(model, &it) || it.outgoing.len() == 1;
    let shows = |node| world.memberships(node, world[node].log).next().is_some_and(is_frail);
    let best = heard.iter().map(|node| world[node].log).max_by_key(|&log| world.logs.rank(log));
    let copies = heard & world.holders(best.unwrap_or_default());
    let is_kept = model.has(Rule::KeepTheBestDisk) && heard.len() > 1 && heard.iter().any(shows);
    copies.iter().take(is_kept.into()).collect()
}

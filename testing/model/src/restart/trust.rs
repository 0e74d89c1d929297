//! Whose disk etcd trusts, and the muster that does without a node on that word.
//!
//! etcd notes a node's lineage when it comes onto the roll, and when it has caught up and votes. A fault that draws a
//! new lineage ends the trust. The model trusts as early as the runtime ever could.

use super::logs::{Log, Membership};
use super::nodes::{NodeId, Nodes};
use super::world::{Machine, Wish, World};
use super::{Restart, eras, vigil};
use crate::rules::Rule;

pub fn vouch(model: &Restart, world: &mut World) {
    for node in model.nodes().iter().filter(|_| model.extras.stand_ins) {
        let applied = world.committed_membership(node);
        let has_caught_up = |at| at != Log::EMPTY || !model.has(Rule::TrustAfterCatchingUp);
        if applied.is_some_and(|(at, it)| it.alive.has(node) && has_caught_up(at)) {
            trust(world, node);
        }
    }
}

/// These nodes are coming onto the roll, in this wish.
pub fn enrol(model: &Restart, world: &mut World, wish: &mut Wish, nodes: Nodes) {
    let is_noted = model.extras.stand_ins && !wish.doubted;
    for node in nodes.iter().filter(|_| is_noted) {
        if let Some(twin) = world.twin.filter(|twin| twin.id == node) {
            notice(world, wish);
            wish.machine = Some(twin.runs_on).filter(|_| !twin.is_refuted);
        }
        trust(world, node);
    }
}

/// The planner sees where the node with two machines runs, and forgets the other machine's lineage.
pub fn notice(world: &mut World, wish: &mut Wish) {
    if let Some(twin) = &mut world.twin {
        (twin.was_trusted, twin.has_been_seen) = (false, true);
        wish.machine.take_if(|machine| *machine != twin.runs_on);
    }
}

fn trust(world: &mut World, node: NodeId) {
    if world.twin.is_none_or(|twin| twin.id != node || !twin.is_refuted) {
        world.trusted = world.trusted | node;
    }
}

/// The voters that a replica does not count, if it has this membership in force and that one last in its log.
pub fn barred(model: &Restart, world: &World, in_force: &Membership, newest: &Membership) -> Nodes {
    // These rules only withhold steps, so they are left out where no id outlives a muster.
    let Some(twin) = world.twin else { return Nodes::NONE };
    let admits = |copy: &Wish, node: NodeId| {
        let is_here = copy.machine.is_none_or(|machine: Machine| machine == twin.runs_on);
        let is_enrolled =
            (copy.mustered..=copy.edition).contains(&newest.edition) && copy.enrolled().has(node);
        let is_believed = !copy.doubted || !model.has(Rule::DoubtTheReturn);
        match node == twin.id && model.has(Rule::CountTheEnrolledMachine) {
            true => is_enrolled && is_believed && is_here,
            false => is_enrolled && is_believed || !model.may_doubt(),
        }
    };
    let returning = in_force.alive - (in_force.roll & newest.roll);
    returning.iter().filter(|&node| !world.wishes.iter().any(|copy| admits(copy, node))).collect()
}

/// Whether a muster may do with those who were `heard`: they are a majority, and no majority can be made of the rest
/// of the roll and those that may have forgotten.
pub fn suffices(model: &Restart, world: &World, roll: Nodes, heard: Nodes, trusted: Nodes) -> bool {
    let majority = model.size.replicas / 2 + 1;
    let Some(best) = heard.iter().max_by_key(|&node| world.logs.rank(world[node].log)) else { return false };
    let memberships = || world.memberships(best, world[best].log);
    // Its replica may have applied the last, and forgotten the one before.
    let known = if memberships().next().is_some_and(|(at, _)| world.has_committed(at)) { 1 } else { 2 };
    let named = memberships().take(known).filter(|_| model.has(Rule::NoForeignVoter));
    let foreign = named.fold(Nodes::NONE, |all, (_, it)| all | (it.foreign & it.roll));
    let doubtful =
        memberships().take(known).fold(foreign, |all, (_, it)| all | vigil::doubtful(model, world, &it));
    let sound = if model.has(Rule::HearTheTrusted) { (heard & trusted) - doubtful } else { heard };
    let absent = |it: Membership| (it.voters | it.outgoing) - it.vacant - heard;
    let ends_the_group = memberships().take(known).all(|(_, it)| match model.has(Rule::EndTheGroupBefore) {
        true => absent(it).len() < majority,
        false => !it.is_quorum(absent(it)),
    });
    model.extras.stand_ins
        && (ends_the_group || !model.has(Rule::EndTheGroup))
        && !world.wish().doubted
        && !eras::is_short(model, world, best)
        && (eras::is_new(world.logs[world[best].log].term) || !world.wish().is_recovered)
        && vigil::allows_a_stand_in(model, world, heard)
        && heard.len() >= majority
        && (roll - sound).len() < majority
}

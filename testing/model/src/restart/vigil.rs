//! Who can vouch that it has not gone back in time, and the musters that need such a word.
//!
//! A replica vouches from when a leader counts it as caught up, until its process or its contact with etcd ends. The model
//! lets it begin as early as the runtime could, and ends it only by a fault that changes something else too.

use super::Restart;
use super::logs::Membership;
use super::nodes::Nodes;
use super::world::{Role, World};
use crate::rules::Rule;

pub fn keep(model: &Restart, world: &mut World) {
    for leader in model.nodes().iter().filter(|_| model.extras.vigil) {
        if world[leader].role != Role::Leader || !world.is_in_office(leader) {
            continue;
        }
        let (_, newest) = world.memberships(leader, world[leader].log).next().expect("a leader is a voter");
        let (_, applied) = world.committed_membership(leader).expect("it is in office");
        let members = (applied.alive | applied.learners) & newest.roll;
        let led: Nodes = members.iter().filter(|&node| world[node].term == world[leader].term).collect();
        world.vouchers = world.vouchers | if applied.is_quorum(led) { led } else { led - leader };
    }
}

/// The nodes that a muster with a stand-in does not rely on, for the voters that they have in this membership.
pub fn doubtful(model: &Restart, world: &World, it: &Membership) -> Nodes {
    if !model.extras.vigil {
        return Nodes::NONE;
    }
    let voters = (it.voters | it.outgoing) - it.vacant;
    let unvouched =
        if model.has(Rule::VotersVouch) { voters - it.unproved - world.vouchers } else { Nodes::NONE };
    unvouched | (voters & it.unproved & it.roll)
}

pub fn allows_a_stand_in(model: &Restart, world: &World, heard: Nodes) -> bool {
    !model.extras.vigil || !model.has(Rule::SomebodyVouches) || !(heard & world.vouchers).is_empty()
}

//! Who can vouch that neither it nor etcd has gone back in time, and the musters that need such a word.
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
        let (at, newest) = world.memberships(leader, world[leader].log).next().expect("a leader is a voter");
        let (_, applied) = world.committed_membership(leader).expect("it is in office");
        // A leader logs at its next tick whom its map enrols.
        if !newest.roll.covers(world.forgotten) {
            continue;
        }
        let members = (applied.alive | applied.learners) & newest.roll;
        let led: Nodes = members.iter().filter(|&node| world[node].term == world[leader].term).collect();
        let caught_up = if model.has(Rule::VouchWithTheRoll) { led & world.holders(at) } else { led };
        world.vouchers = world.vouchers | if applied.is_quorum(led) { caught_up } else { caught_up - leader };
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

/// Whether a muster that has `heard` these nodes has reason to fear that etcd has been restored.
pub fn suspects_etcd(model: &Restart, world: &World, heard: Nodes) -> bool {
    if !model.extras.vigil {
        return false;
    }
    let (wish, blank) = (world.wish(), heard & world.blank());
    let known = heard.iter().filter_map(|node| world.memberships(node, world[node].log).next());
    let logged = known.max_by_key(|&(at, it)| (it.edition, world.logs.rank(at))).unwrap_or_default().1;
    let has_later_roll = !((logged.roll & wish.needs()) - wish.roll).is_empty();
    let is_vouched_for = !(heard & world.vouchers).is_empty() && !has_later_roll;
    let rests_on_the_roll = !(wish.holders & blank).is_empty()
        && (heard - blank).len() <= model.size.replicas / 2
        && !heard.covers(wish.seats | wish.leaving);
    logged.edition > wish.edition || rests_on_the_roll && !is_vouched_for && model.has(Rule::VouchForTheRoll)
}

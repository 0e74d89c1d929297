//! Two ways in which the wait to be listed could stop a cell that is able to go on.
//!
//! The model has no notion of progress, so each is a kind of state that must not be reached.

use super::logs::{Edition, Membership};
use super::nodes::{NodeId, Nodes};
use super::world::{Role, Wish, World};
use super::{Restart, holders, raft};
use crate::rules::Rule;

/// The node's newest membership, if that has an edition which etcd has lost.
pub fn later(world: &World, node: NodeId) -> Option<Membership> {
    let (_, newest) = world.memberships(node, world[node].log).next()?;
    (newest.edition > world.wish().edition).then_some(newest)
}

/// Whether the newest log of those that a muster has `heard` shows that its wish is old.
pub fn stops_a_muster(world: &World, heard: Nodes) -> bool {
    heard.iter().any(|node| later(world, node).is_some())
}

/// etcd is told so, and doubts its wish. No edition is used again.
pub fn doubt(world: &mut World, wish: &mut Wish, node: NodeId) {
    let logged = later(world, node).expect("it was offered");
    wish.roll = wish.roll | logged.roll | logged.members();
    wish.edition = world.all_memberships().map(|it| it.edition).fold(wish.edition, Edition::max);
    wish.edition = world.wishes.iter().map(|it| it.edition).fold(wish.edition, Edition::max);
    (wish.away, wish.doubted) = (Nodes::NONE, true);
}

/// Whether a voter waits for an edition that etcd has lost, and no replica is bound to tell etcd.
pub fn is_silent_wait(model: &Restart, world: &World) -> bool {
    let waits = |&node: &NodeId| later(world, node).is_some() && holders::is_unrecorded(model, world, node);
    model.nodes().iter().filter(waits).any(|node| match world.leader_of(world[node].term) {
        // A replica that has a leader says no hello, and so does not object.
        Some(leader) => {
            later(world, leader).is_none() || !world.is_in_office(leader) && !model.has(Rule::ObjectAsLeader)
        }
        None => raft::could_elect(model, world) && !model.has(Rule::ObjectThoughElectable),
    })
}

/// Whether a leader may commit nothing, and has no loss to tell etcd of, while a majority of its voters may commit.
pub fn is_idle_leader(model: &Restart, world: &World) -> bool {
    let waits = |node| holders::is_unrecorded(model, world, node);
    let leaders = model.nodes().iter().filter(|&node| world[node].role == Role::Leader);
    leaders.filter(|&node| waits(node) && !world.spent.wiped).any(|leader| {
        let (_, it) = world.committed_membership(leader).expect("it has a roster");
        it.is_quorum(it.alive.iter().filter(|&node| !waits(node)).collect())
    })
}

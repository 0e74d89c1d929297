//! Restarts, and disks that lose what they had.
//!
//! Fewer than half of the replicas may be damaged at a time. Only damage on the roll counts: a node that was
//! damaged while off it is no fault, even when it is enrolled again.

use super::Restart;
use super::action::Fault;
use super::logs::{Log, Membership};
use super::muster::leave_rounds;
use super::nodes::NodeId;
use super::world::{Machine, Node, Role, Twin, Wish, World};
use crate::rules::Rule;

pub fn offer(model: &Restart, world: &World, id: NodeId, offer: &mut impl FnMut(Fault)) {
    let (node, size) = (world[id], model.size);
    // To Raft, any other restart is a pause.
    if matches!(node.role, Role::Pledged(_)) || node.floor != Log::EMPTY && !model.has(Rule::SyncFloor) {
        offer(Fault::Restart);
    }
    if size.reboots {
        offer(Fault::Reboot);
    }
    let may_be_damaged = if world.wish().roll.has(id) {
        world.spent.disk_faults < size.disk_faults && 2 * (world.damaged | id).len() < size.replicas
    } else {
        size.strays
    };
    let may_be_emptied = model.extras.holders
        && world.wish().roll.has(id)
        && world.spent.disk_faults < size.disk_faults
        && world.blank().covers(world.damaged - id);
    let may_switch = may_be_damaged && world.spent.switches < model.extras.switches;
    if may_switch && world.twin.is_some_and(|twin| twin.id == id) {
        offer(Fault::GoBack);
    }
    if (node.term, node.log) == (0, Log::EMPTY) {
        return;
    }
    if may_switch && world.twin.is_none() {
        offer(Fault::Move(Log::EMPTY));
        world.logs.entries(node.log).filter(|_| size.old_disks).for_each(|log| offer(Fault::Move(log)));
    }
    if may_be_damaged {
        // Any log that it could once have had, so nobody need have taken a copy.
        let is_older = |&log: &Log| {
            let term = world.logs[log].term;
            size.old_disks && (term < node.term || term == node.term && !world.logs.holds(log, node.log))
        };
        offer(Fault::Damage(Log::EMPTY));
        world.logs.all().filter(is_older).for_each(|log| offer(Fault::Damage(log)));
        let rewound = world.logs.all().filter(is_older).filter(|_| model.extras.vigil);
        rewound.for_each(|log| offer(Fault::Rewind(log)));
    } else if may_be_emptied {
        offer(Fault::Damage(Log::EMPTY));
    }
    if size.strays && world.wish().dismissed.has(id) {
        offer(Fault::Replace);
    }
    if size.erasures {
        let newest =
            world.memberships(id, node.log).next().map_or(0, |(_, it)| it.edition).max(node.admitted);
        let orders = world.wishes.iter().filter(|copy| copy.dismissed.has(id));
        let is_current = |copy: &Wish| copy.dismissed_under.unwrap_or(copy.edition) >= newest;
        let heeded = orders.filter(|copy| is_current(copy) || !model.has(Rule::IgnoreOlderErasures));
        heeded.for_each(|copy| offer(Fault::Erase(copy.edition)));
    }
}

pub fn take(model: &Restart, world: &mut World, id: NodeId, fault: Fault) {
    let keeps_id = fault == Fault::Restart && !matches!(world[id].role, Role::Pledged(_));
    if !keeps_id {
        leave_rounds(model, world, id);
    }
    // A leader that is left behind may only have been paused.
    if !matches!((fault, world[id].role), (Fault::Move(_) | Fault::GoBack, Role::Leader)) {
        world[id].role = Role::Follower;
    }
    world.vouchers = world.vouchers - id;
    let is_damage = matches!(fault, Fault::Damage(_) | Fault::Rewind(_) | Fault::Move(_) | Fault::GoBack);
    if is_damage && world.wish().roll.has(id) {
        world.spent.disk_faults += 1;
        world.damaged = world.damaged | id;
        world.has_lost_a_majority |= 2 * world.damaged.len() >= model.size.replicas;
        // After `recover` fewer can be a majority.
        let are_a_quorum = |(_, it): (Log, Membership)| it.is_quorum(world.damaged);
        world.has_lost_a_majority |=
            world.spent.recovered && world.logs.changes(world.acknowledged).take(2).any(are_a_quorum);
    }
    if matches!(fault, Fault::Reboot | Fault::Damage(_) | Fault::Replace) {
        world.trusted = world.trusted - id;
        for it in world.all_memberships().filter(|it| model.knows_lineages() && it.members().has(id)) {
            it.unproved = it.unproved | id;
        }
    }
    match fault {
        Fault::Move(log) => {
            let left = Node { term: world.logs[log].term, log, ..Node::default() };
            let (runs_on, was_trusted, has_been_seen, is_refuted) = (Machine::First, false, false, false);
            world.twin = Some(Twin { id, runs_on, left, was_trusted, has_been_seen, is_refuted });
            switch(world);
        }
        Fault::GoBack => switch(world),
        Fault::Restart if model.has(Rule::SyncFloor) => {}
        Fault::Restart => world[id].floor = Log::EMPTY,
        Fault::Reboot => world.drop_identity(id),
        // A folder that has gone back keeps its id too. What that does to Raft is for the model of witnesses.
        Fault::Damage(log) | Fault::Rewind(log) => {
            world[id] = Node { term: world.logs[log].term, log, ..Node::default() };
            if model.has(Rule::Proof) || log == Log::EMPTY {
                world.drop_identity(id);
            }
        }
        Fault::Replace | Fault::Erase(_) => {
            world[id] = Node::default();
            world.drop_identity(id);
        }
    }
}

fn switch(world: &mut World) {
    let Twin { id, runs_on, left, was_trusted, has_been_seen, is_refuted } =
        world.twin.expect("it was offered");
    world.spent.switches += 1;
    world.twin = Some(Twin {
        id,
        runs_on: if runs_on == Machine::First { Machine::Second } else { Machine::First },
        left: std::mem::replace(&mut world[id], left),
        was_trusted: world.trusted.has(id),
        has_been_seen: is_refuted,
        is_refuted: has_been_seen,
    });
    world.trusted = if was_trusted { world.trusted | id } else { world.trusted - id };
    for it in world.all_memberships() {
        let (here, there) = (it.alive & id.into(), it.foreign & id.into());
        (it.alive, it.foreign) = ((it.alive - id) | there, (it.foreign - id) | here);
    }
}

/// A node has caught up when it has the whole log of the latest leader. It need not be a voter yet.
pub fn heal(world: &mut World) {
    if !world.damaged.is_empty() {
        let latest =
            world.logs.all().max_by_key(|&log| world.logs.rank(log)).expect("there is a first entry");
        world.damaged = world.damaged - world.holders(latest);
    }
}

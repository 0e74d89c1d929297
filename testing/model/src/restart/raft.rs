//! Raft in large steps, and the effective roll that limits whom a replica counts.
//!
//! An election is one step. An entry commits as soon as enough have acknowledged it, since a leader that hears
//! of that late only does less. No replica records what it has applied: it may act on any membership that it
//! could have in force.

use super::action::RaftStep;
use super::logs::{Log, Membership};
use super::nodes::{NodeId, Nodes};
use super::world::{Role, Wish, World};
use super::{Restart, eras, holders, muster, trust};
use crate::rules::Rule;

pub fn offer(model: &Restart, world: &World, offer: &mut impl FnMut(RaftStep)) {
    for node in model.nodes().iter().filter(|&node| !matches!(world[node].role, Role::Pledged(_))) {
        if !model.has(Rule::StandOnceListed) || !holders::is_unrecorded(model, world, node) {
            offer_elections(model, world, node, offer);
        }
        if world[node].role == Role::Leader && world.spent.proposals < model.size.proposals {
            offer(RaftStep::RunTask { leader: node, entry: world.logs.next() });
            offer_memberships(model, world, node, offer);
        }
        for entry in world.logs.all().filter(|&entry| may_receive(model, world, node, entry)) {
            offer(RaftStep::Acknowledge { follower: node, entry });
        }
    }
}

/// Whether some replica would win an election, if it stood.
pub fn could_elect(model: &Restart, world: &World) -> bool {
    let mut could = false;
    model.nodes().iter().for_each(|node| offer_elections(model, world, node, &mut |_| could = true));
    could
}

pub fn take(model: &Restart, world: &mut World, step: RaftStep) {
    match step {
        RaftStep::Elect { candidate, voters, .. } => elect(world, candidate, voters),
        RaftStep::RunTask { leader, .. } => propose(world, leader, None),
        RaftStep::Propose { leader, voters, outgoing, learners, roll, edition, .. } => {
            let old = newest(world, leader, world[leader].log);
            let promoted = voters - old.voters;
            if model.size.erasures {
                promoted.iter().for_each(|node| world[node].admitted = world[node].admitted.max(edition));
            }
            let alive = (old.alive & (voters | outgoing)) | promoted;
            let foreign = old.foreign & (voters | outgoing);
            let vacant = old.vacant & (voters | outgoing);
            let unproved = (old.unproved & (voters | outgoing | learners)) - promoted;
            propose(
                world,
                leader,
                Some(Membership {
                    voters,
                    outgoing,
                    alive,
                    foreign,
                    learners,
                    vacant,
                    unproved,
                    roll,
                    edition,
                    ..old
                }),
            );
        }
        RaftStep::Acknowledge { follower, entry } => acknowledge(model, world, follower, entry),
    }
}

/// Commits all that can be, and forgets the acknowledgements that can no longer matter.
pub fn commit(model: &Restart, world: &mut World) {
    for entry in world.logs.all() {
        let acks = world.logs[entry].acks;
        // Only after `recover` can a leader be a quorum by itself.
        if acks.is_empty() && !world.spent.recovered {
            continue;
        }
        let leader = world.leader_of(world.logs[entry].term).filter(|_| !world.has_committed(entry));
        if let Some(leader) = leader {
            let heeded = match model.has(Rule::AskOnlyTheRoll) {
                true => acks,
                false => acks & counts(model, world, leader, entry, Rule::AcksOnRoll),
            };
            let counted = heeded | leader;
            let is_superseded = |it: &Membership| {
                let changed = world.memberships(leader, world.logs[entry].previous).next();
                eras::is_minority(model, it)
                    && changed.is_some_and(|(_, changed)| changed.voters != it.voters)
            };
            let may_commit = |it: &Membership| !is_superseded(it) || !model.has(Rule::ChangeBeforeTasks);
            if !in_force(model, world, leader, entry).filter(may_commit).any(|it| it.is_quorum(counted)) {
                continue;
            } else if world.logs.holds(entry, world.acknowledged) {
                world.acknowledged = entry;
            } else {
                world.led_without_acknowledged = true;
            }
        }
        world.logs[entry].acks = Nodes::NONE;
    }
}

fn newest(world: &World, node: NodeId, log: Log) -> Membership {
    world.memberships(node, log).next().map(|(_, membership)| membership).unwrap_or_default()
}

/// The memberships that may be in force at a node with this log: the last if it has committed, and the one before.
fn in_force(model: &Restart, world: &World, node: NodeId, log: Log) -> impl Iterator<Item = Membership> {
    let known = if model.has(Rule::AdoptAtStart) { 2 } else { usize::MAX };
    let recent = world.memberships(node, log).take(known).enumerate();
    recent.filter(|&(age, (at, _))| age > 0 || world.has_committed(at)).map(|(_, (_, membership))| membership)
}

/// The effective roll, under every copy of the wish at once. Without `rule` it is everybody.
fn counts(model: &Restart, world: &World, node: NodeId, log: Log, rule: Rule) -> Nodes {
    let effective = |membership: Membership| {
        let is_heeded = |edition| edition >= membership.edition || !model.has(Rule::IgnoreOlderEditions);
        // A copy that has the fence counts nobody.
        let copies =
            world.wishes.iter().filter(|it| is_heeded(it.edition) && it.mustered <= membership.edition);
        copies.fold(membership.roll, |roll, copy| roll | copy.enrolled())
    };
    if !model.has(rule) {
        model.nodes()
    } else if model.has(Rule::PendingRoll) {
        effective(newest(world, node, log))
    } else {
        let applied = world.memberships(node, log).find(|&(at, _)| world.has_committed(at));
        effective(applied.map(|(_, membership)| membership).unwrap_or_default())
    }
}

fn offer_elections(model: &Restart, world: &World, candidate: NodeId, offer: &mut impl FnMut(RaftStep)) {
    let log = world[candidate].log;
    if !counts(model, world, candidate, log, Rule::StandOnRoll).has(candidate) {
        return;
    }
    let rank = |log| world.logs.rank(log);
    // Without kept ids every voter has the floor, and would refuse.
    if model.extras.kept_ids && model.has(Rule::OwnFloor) && rank(log) < rank(world[candidate].floor) {
        return;
    }
    let agrees = |&node: &NodeId| {
        let voter = &world[node];
        !matches!(voter.role, Role::Pledged(_)) && rank(log) >= rank(voter.log).max(rank(voter.floor))
    };
    let asked = counts(model, world, candidate, log, Rule::VotesOnRoll) - candidate;
    let willing: Nodes = asked.iter().filter(agrees).collect();
    for membership in in_force(model, world, candidate, log).filter(|it| it.alive.has(candidate)) {
        let is_enough = |&voters: &Nodes| {
            let wins = |voters: Nodes| membership.is_quorum(voters | candidate);
            wins(voters) && !voters.iter().any(|node| wins(voters - node))
        };
        let newest = newest(world, candidate, log);
        let barred = trust::barred(model, world, &membership, &newest);
        if barred.has(candidate) || membership.mustered < newest.mustered && model.has(Rule::FenceInTheLog) {
            continue;
        }
        for voters in ((willing & membership.alive) - barred).subsets().filter(is_enough) {
            offer(RaftStep::Elect { candidate, voters, entry: world.logs.next() });
        }
    }
}

fn elect(world: &mut World, candidate: NodeId, voters: Nodes) {
    // The lowest term in which it can win is the likeliest to have been used before.
    let term = voters.iter().map(|node| world[node].term).fold(world[candidate].term, u8::max) + 1;
    let log = world[candidate].log;
    world.spent.elections += 1;
    world.led_without_acknowledged |= !world.logs.holds(log, world.acknowledged);
    // A term in which nothing has committed may be known only to the disks that were lost.
    world.reused_a_term |=
        !world.has_lost_a_majority && world.logs.all().any(|entry| world.logs[entry].term == term);
    for node in (voters | candidate).iter() {
        (world[node].term, world[node].role) = (term, Role::Follower);
    }
    // A roster is in no log until a leader puts it there.
    let roster = world.memberships(candidate, log).next().filter(|&(at, _)| at == Log::EMPTY);
    world[candidate].log = world.logs.append(log, term, roster.map(|(_, roster)| roster));
    world[candidate].role = Role::Leader;
}

/// A leader may remove a dead id or a node that has no seat, or promote one, whether or not it has caught up. It may
/// take any node for silent.
fn offer_memberships(model: &Restart, world: &World, leader: NodeId, offer: &mut impl FnMut(RaftStep)) {
    let log = world[leader].log;
    let (made_at, old) = world.memberships(leader, log).next().expect("a leader is a voter");
    if !world.is_in_office(leader) || !world.has_committed(made_at) {
        return;
    }
    let entry = world.logs.next();
    if !old.outgoing.is_empty() {
        let Membership { voters, learners, roll, edition, .. } = old;
        return offer(RaftStep::Propose {
            leader,
            entry,
            voters,
            outgoing: Nodes::NONE,
            learners,
            roll,
            edition,
        });
    }
    let (replicas, running) = (model.size.replicas, old.alive - muster::may_be_late(model, world));
    let removals = (old.voters - leader).iter().map(|node| old.voters - node);
    let removals = removals.filter(|voters| voters.majority() > replicas / 2 && voters.len() + 1 >= replicas);
    // The runtime does not go below its seats by removing a voter that runs. That matters only if the voter can be
    // counted again, by a replica that has not applied the change.
    let is_exact = model.extras.newcomers || model.may_doubt() && model.size.erasures;
    let removals = removals.filter(|&voters| !is_exact || voters.len() >= replicas || voters.covers(running));
    let learners = (model.nodes() - old.voters).iter().filter(|&node| world[node].role == Role::Follower);
    let learners: Nodes = learners.collect();
    let learners = if model.extras.newcomers { (learners & old.learners) - world.blank() } else { learners };
    let struck = if model.extras.swaps { old.voters - old.roll } else { Nodes::NONE };
    let swaps = struck.iter().flat_map(|out| learners.iter().map(move |node| (old.voters - out) | node));
    let promotions =
        learners.iter().map(|node| old.voters | node).filter(|voters| voters.len() <= replicas + 1);
    let itself = if model.has(Rule::LeaderOnRoll) { leader.into() } else { old.roll & leader.into() };

    for voters in removals.chain(promotions).chain(swaps).chain([old.voters]) {
        // A lone voter passes the fence, since `recover` may have made it on an old copy.
        let is_ended = |copy: &Wish| copy.mustered > old.edition && old.voters.len() > 1;
        for copy in world.wishes.iter().filter(|it| it.edition >= old.edition && !is_ended(it)) {
            let (leaving, joining) = (old.voters - voters, voters - old.voters);
            if !(leaving & running & copy.seats).is_empty() || !(copy.seats | old.roll).covers(joining) {
                continue;
            }
            // A leader whose own copy is older than its log leaves the roll as it is, and asks what the others' copies say.
            let others = world.wishes.iter().filter(|_| copy.edition == old.edition);
            let is_heeded = |it: &&Wish| it.edition >= old.edition || !model.has(Rule::PromoteOnCurrentWish);
            let mut own = others.filter(is_heeded).chain([copy]);
            if !own.any(|it| holders::may_promote(model, world, it, joining)) {
                continue;
            }
            let is_joint = !leaving.is_empty() && !joining.is_empty() && model.has(Rule::BothMajorities);
            let outgoing = if is_joint { old.voters } else { Nodes::NONE };
            let certain = copy.enrolled() | itself;
            for roll in (old.roll - certain).subsets().map(|kept| certain | kept) {
                let edition = copy.edition;
                let welcome = if model.extras.newcomers { roll - voters - outgoing } else { Nodes::NONE };
                for learners in welcome.subsets().filter(|it| it.covers(old.learners & welcome)) {
                    let is_new = (voters, learners, roll, edition)
                        != (old.voters, old.learners, old.roll, old.edition);
                    if is_new && (roll.covers(joining) || !model.has(Rule::PromoteOnRoll)) {
                        offer(RaftStep::Propose { leader, entry, voters, outgoing, learners, roll, edition });
                    }
                }
            }
        }
    }
}

fn propose(world: &mut World, leader: NodeId, change: Option<Membership>) {
    world.spent.proposals += 1;
    world[leader].log = world.logs.append(world[leader].log, world[leader].term, change);
}

/// An append may come late, or again, even after its sender has gone. It may have been sent as soon as its last
/// entry was made, so that entry's roll says who can get it. A learner gets entries only while their author leads.
fn may_receive(model: &Restart, world: &World, follower: NodeId, entry: Log) -> bool {
    let term = world.logs[entry].term;
    let leader = world.leader_of(term);
    if term < world[follower].term || leader == Some(follower) {
        return false;
    }
    let is_voter = world.logs.changes(entry).take(2).any(|(_, it)| it.alive.has(follower));
    // Where it matters whether a disk is empty, a deposed leader must not fill one. It could not have named a learner.
    let catches_up =
        |leader: NodeId| world.damaged.has(follower) && world[leader].log == entry && !model.extras.holders;
    let is_named =
        |leader| world.committed_membership(leader).is_some_and(|(_, it)| it.learners.has(follower));
    let is_addressed = is_voter
        || leader.is_some_and(|leader| model.size.learners || catches_up(leader) || is_named(leader));
    let asked = || counts(model, world, leader.unwrap_or(follower), entry, Rule::AcksOnRoll);
    let is_barred = || {
        let sender = leader.unwrap_or(follower);
        let newest = newest(world, sender, entry);
        let mut voting = in_force(model, world, sender, entry).filter(|it| it.alive.has(follower)).peekable();
        voting.peek().is_some() && voting.all(|it| trust::barred(model, world, &it, &newest).has(follower))
    };
    // An emptied disk that has got only some entries back is an old one, and a majority of those cannot be noticed.
    let would_be_old = world.has_lost_a_majority
        && world.damaged.has(follower)
        && !world.logs.holds(entry, world.acknowledged);
    let is_withheld = || {
        would_be_old
            || leader.is_some_and(|leader| holders::is_unrecorded(model, world, leader))
            || world.twin.is_some() && is_barred()
    };
    is_addressed && !is_withheld() && (!model.has(Rule::AskOnlyTheRoll) || asked().has(follower))
}

fn acknowledge(model: &Restart, world: &mut World, follower: NodeId, entry: Log) {
    let term = world.logs[entry].term;
    if !world.logs.holds(world[follower].log, entry) {
        world[follower].log = entry;
    }
    (world[follower].term, world[follower].role) = (term, Role::Follower);
    let Some(leader) = world.leader_of(term) else { return };
    if holders::is_unrecorded(model, world, follower) {
        return;
    }
    let sent = world.logs;
    for at in sent.entries(entry).take_while(|&at| sent[at].term == term) {
        if world.memberships(leader, at).take(2).any(|(_, it)| it.alive.has(follower)) {
            world.logs[at].acks = sent[at].acks | follower;
        }
    }
}

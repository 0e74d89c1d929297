//! The muster, which founds a cell again when its live ids cannot make a quorum.
//!
//! The model is harsher than the runtime. Anybody may call a muster at any time, even under a healthy leader,
//! so several can be under way and each report can be any age.
//!
//! A pledged node does nothing, so it makes no difference how long the grant takes to reach it. The grant and
//! the founding are one step here, in which the word may fail to reach any of them. Unless the size asks for slow
//! musters, the call and the reports are part of that step too, which leaves room for longer executions.

use super::action::MusterStep;
use super::logs::{Log, Membership};
use super::nodes::{NodeId, Nodes};
use super::world::{Muster, Nonce, Role, Round, Wish, World};
use super::{Restart, eras, holders, objections, roster, trust};
use crate::rules::Rule;

pub fn offer(model: &Restart, world: &World, offer: &mut impl FnMut(MusterStep)) {
    if world.musters.len() < model.size.musters.into() {
        let (nonce, wish) = (world.musters.len() as Nonce, world.wish());
        if !model.size.slow_musters {
            let mut offer_whole = |heard: Nodes| {
                if holders::are_emptied(model, world, heard) || objections::stops_a_muster(world, heard) {
                    return;
                }
                let missed = heard.subsets().filter(|it| it.len() <= u8::from(model.extras.newcomers));
                missed.for_each(|missed_by| offer(MusterStep::Whole { heard, missed_by, nonce }));
            };
            if may_believe_the_roll(model, world) {
                offer_whole(wish.roll);
            }
            let suffices = |&heard: &Nodes| trust::suffices(model, world, wish.roll, heard, world.trusted);
            let fewer = wish.roll.subsets().filter(|&heard| model.extras.stand_ins && heard != wish.roll);
            fewer.filter(suffices).for_each(offer_whole);
        } else if model.size.guess.is_some() || needs_current_edition(model) {
            // A muster that is sure to be refused only makes nodes drop their ids, as a reboot does.
            offer(MusterStep::Call(nonce, wish.edition));
        } else {
            world.wishes.iter().for_each(|copy| offer(MusterStep::Call(nonce, copy.edition)));
        }
    }
    for (muster, nonce) in world.musters.iter().zip(0..) {
        if let Muster::Founded { roster, .. } = muster {
            let absent = if model.extras.stand_ins { roster.alive } else { roster.alive - roster.roll };
            let unaware = absent.iter().filter(|&node| world[node].roster < Some(nonce));
            let is_free =
                |&node: &NodeId| world[node].role != Role::Leader || !model.has(Rule::StepDownFirst);
            unaware.filter(is_free).for_each(|node| offer(MusterStep::Hear(node, nonce)));
        }
        let Muster::Called(round) = muster else { continue };
        unchanged(model, world, round).iter().for_each(|node| offer(MusterStep::Report(node, nonce)));
        if model.size.late_hellos {
            let silent = world.wish().roll - round.reported - round.hellos;
            silent.iter().for_each(|node| offer(MusterStep::LateHello(node, nonce)));
        }
        let pledged = pledged(model, world, nonce);
        let has_heard_enough = match model.size.guess {
            // In those days a second round confirmed that all still stood by their reports.
            Some(guess) => guess.is_content(world, round) && pledged == round.reported,
            None => {
                round.reported.len() >= needed(model, round)
                    || trust::suffices(model, world, round.called, round.reported, round.trusted)
            }
        };
        for adopters in pledged.subsets().filter(|adopters| has_heard_enough && !adopters.is_empty()) {
            offer(MusterStep::Found(adopters, nonce));
        }
    }
}

pub fn take(model: &Restart, world: &mut World, step: MusterStep) {
    match step {
        MusterStep::Whole { heard, missed_by, nonce } => {
            take(model, world, MusterStep::Call(nonce, world.wish().edition));
            heard.iter().for_each(|node| take(model, world, MusterStep::Report(node, nonce)));
            take(model, world, MusterStep::Found(heard - missed_by, nonce));
        }
        MusterStep::Decree { survivors, missed_by, edition } => {
            eras::decree(model, world, survivors, missed_by, edition)
        }
        MusterStep::Call(_, edition) => {
            let copy = world.wishes.iter().rfind(|copy| copy.edition == edition).expect("it was offered");
            let called = if model.size.guess.is_some() { model.nodes() } else { copy.roll };
            let logs = std::array::from_fn(|node| world[NodeId(node as u8)].log);
            let round = Round { edition, called, awaited: called, logs, ..Round::default() };
            world.musters.push(Muster::Called(round));
        }
        MusterStep::Report(node, nonce) => {
            if model.has(Rule::SyncDrop) {
                world.drop_identity(node);
            }
            leave_rounds(model, world, node);
            world[node].role = Role::Pledged(nonce);
            let (own, logs, trusted) = (world[node], world.logs, world.trusted & node.into());
            let round = round_mut(world, nonce);
            round.trusted = round.trusted | trusted;
            (round.awaited, round.hellos) = (round.awaited - node, round.hellos - node);
            (round.reported, round.term) = (round.reported | node, round.term.max(own.term));
            round.best = std::cmp::max_by_key(round.best, own.log, |&log| logs.rank(log));
        }
        MusterStep::LateHello(node, nonce) => {
            let round = round_mut(world, nonce);
            round.hellos = round.hellos | node;
        }
        MusterStep::Found(adopters, nonce) => found(model, world, adopters, nonce),
        MusterStep::Hear(node, nonce) => world[node].roster = Some(nonce),
    }
}

pub fn may_believe_the_roll(model: &Restart, world: &World) -> bool {
    unheard(model, world).is_empty() && !may_have_forgotten_a_move(model, world)
}

/// Those of the best log on the roll, if that is doubted. If the last has committed, its replica may have forgotten the
/// one before.
pub fn doubted_memberships(world: &World) -> impl Iterator<Item = Membership> {
    let wish = world.wish();
    let best = wish.roll.iter().max_by_key(|&node| world.logs.rank(world[node].log));
    best.filter(|_| wish.doubted).into_iter().flat_map(move |best| {
        let memberships = || world.memberships(best, world[best].log);
        let known = if memberships().next().is_some_and(|(at, _)| world.has_committed(at)) { 1 } else { 2 };
        memberships().take(known).map(|(_, it)| it).chain(world.newest_in_force(wish.roll))
    })
}

/// The nodes that the best log on a doubted roll names, and that are not on it.
pub fn unheard(model: &Restart, world: &World) -> Nodes {
    let named = doubted_memberships(world).filter(|_| model.has(Rule::HearTheNamed));
    named.fold(Nodes::NONE, |all, it| all | it.members() | it.roll) - world.wish().roll
}

/// Whether the blank disks, with a minority of those that have no proof, could have committed more.
fn may_have_forgotten_a_move(model: &Restart, world: &World) -> bool {
    let blank = world.blank();
    doubted_memberships(world).filter(|_| model.has(Rule::AllowForErasure)).any(|it| {
        let doubtful = (it.voters | it.outgoing) - (it.alive & it.roll);
        let unproved = if model.has(Rule::ProveByIdentity) { it.unproved | doubtful } else { it.unproved };
        let old = |voters: Nodes| ((voters - blank) & unproved).len().min((model.size.replicas - 1) / 2);
        let could = |voters: Nodes, strangers: u8| {
            voters.is_empty()
                || 2 * (strangers + (voters & blank).len() + old(voters)) > voters.len() + strangers
        };
        let has_blank = |nodes: Nodes| !(nodes & blank).is_empty();
        let mustered = it.members() & it.roll;
        // Only a muster with a stand-in can give a vote to a node that no log names.
        let is_short = it.voters.len() < model.size.replicas
            && model.extras.stand_ins
            && !world.spent.recovered
            && model.has(Rule::CountTheStrangers);
        let strangers = if is_short { model.size.replicas.saturating_sub(mustered.len()) } else { 0 };
        let is_suspect = has_blank(mustered) || strangers > 0 && !unproved.is_empty();
        has_blank(it.voters | it.outgoing) && could(it.voters, 0) && could(it.outgoing, 0)
            || is_suspect && could(mustered, strangers) && model.has(Rule::CountTheLearners)
    })
}

/// The node has a new id, which no muster that has been called can have named.
pub fn leave_rounds(model: &Restart, world: &mut World, node: NodeId) {
    for muster in world.musters.iter_mut().filter(|_| model.has(Rule::NameIds) && model.size.guess.is_none())
    {
        if let Muster::Called(round) = muster {
            round.awaited = round.awaited - node;
        }
    }
}

/// Ends each muster that can no longer be granted. The pledges to a muster that is over lapse.
pub fn tidy(model: &Restart, world: &mut World) {
    for nonce in 0..world.musters.len() as Nonce {
        let (pledged, edition) = (pledged(model, world, nonce), world.wish().edition);
        let mut muster = world.musters[usize::from(nonce)];
        if let Muster::Called(round) = &mut muster {
            // Under one id a log only grows, so one that has changed will not do again.
            if model.has(Rule::NameIds) {
                round.awaited = unchanged(model, world, round);
            }
            for node in model.nodes().iter().filter(|&node| !names_logs(model) || !round.awaited.has(node)) {
                round.logs[usize::from(node.0)] = Log::EMPTY;
            }
            let is_late = round.edition != edition && needs_current_edition(model);
            let least = if model.extras.stand_ins { 2 } else { needed(model, round) };
            let is_short = (round.reported | round.awaited).len() < least;
            if (is_late || is_short) && model.size.guess.is_none() {
                muster = Muster::Failed;
            }
        }
        if !matches!(muster, Muster::Called(_)) {
            pledged.iter().for_each(|node| world[node].role = Role::Follower);
        }
        world.musters[usize::from(nonce)] = muster;
    }
}

/// Those that have a vote from a muster, and have not used it. Each may be yet to get the word. Until then it says hello
/// under another id, so a leader takes its voter for dead.
pub fn may_be_late(model: &Restart, world: &World) -> Nodes {
    let is_unused = |&node: &NodeId| {
        let muster = world[node].roster.map(|nonce| world.musters[usize::from(nonce)]);
        matches!(muster, Some(Muster::Founded { roster, term }) if roster.alive.has(node) && term == world[node].term)
    };
    model.nodes().iter().filter(|_| model.extras.late_founds).filter(is_unused).collect()
}

/// Those who are awaited, and whose logs are as the call says.
fn unchanged(model: &Restart, world: &World, round: &Round) -> Nodes {
    round
        .awaited
        .iter()
        .filter(|&node| !names_logs(model) || world[node].log == round.logs[usize::from(node.0)])
        .collect()
}

fn names_logs(model: &Restart) -> bool {
    model.has(Rule::NameLogs) && model.size.guess.is_none()
}

fn needs_current_edition(model: &Restart) -> bool {
    model.has(Rule::Grant) && model.has(Rule::GrantSameEdition)
}

fn needed(model: &Restart, round: &Round) -> u8 {
    if model.has(Rule::MusterAll) { round.called.len() } else { round.called.majority() }
}

fn found(model: &Restart, world: &mut World, adopters: Nodes, nonce: Nonce) {
    let Round { called, reported, best, term, mut edition, .. } = *round_mut(world, nonce);
    if model.has(Rule::Grant) && model.has(Rule::GrantRaisesEdition) {
        let mut wish = Wish { edition: world.wish().edition + 1, ..world.wish() };
        if model.is_fenced() {
            wish.mustered = wish.edition;
        }
        if model.extras.stand_ins {
            trust::notice(world, &mut wish);
        }
        world.wishes.push(wish);
        edition += 1;
    }
    for id in adopters.iter() {
        world.drop_identity(id);
        leave_rounds(model, world, id);
    }
    let votes = match model.extras.newcomers {
        true => roster::as_the_runtime_chooses(model, world, reported, adopters),
        false => roster::of_all_who_reported(model, world, best, reported, adopters),
    };
    for id in adopters.iter() {
        world[id].was_sure_holder = holders::is_sure(model, world, id, best);
        let node = &mut world[id];
        (node.role, node.roster) = (Role::Follower, Some(nonce));
        node.floor = if model.has(Rule::Floor) { best } else { Log::EMPTY };
        if model.has(Rule::HigherTerm) {
            node.term = term + 1;
        }
        if model.size.erasures {
            node.admitted = edition;
        }
    }
    // An order to erase names an id, and all who have reported have new ones. Only a count of empty disks can tell.
    for id in (reported - adopters).iter().filter(|_| model.size.erasures && model.extras.holders) {
        world[id].admitted = edition;
    }
    let roll = if model.extras.stand_ins { called } else { reported };
    let roster = Membership { roll, edition, mustered: world.wish().mustered, ..votes };
    world.musters[usize::from(nonce)] = Muster::Founded { roster, term: term + 1 };
}

fn pledged(model: &Restart, world: &World, nonce: Nonce) -> Nodes {
    model.nodes().iter().filter(|&node| world[node].role == Role::Pledged(nonce)).collect()
}

fn round_mut(world: &mut World, nonce: Nonce) -> &mut Round {
    match &mut world.musters[usize::from(nonce)] {
        Muster::Called(round) => round,
        _ => unreachable!("no step is offered to a muster that is over"),
    }
}

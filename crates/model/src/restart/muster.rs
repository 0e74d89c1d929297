//! The muster, which founds a cell again when its live ids cannot make a quorum.
//!
//! The model is harsher than the runtime. Anybody may call a muster at any time, even under a healthy leader,
//! so several can be under way and each report can be any age.
//!
//! A pledged node does nothing, so it makes no difference how long its confirmation takes, or the word to adopt
//! the roster. Those two rounds are one step here, in which the word may fail to reach any of them.
//!
//! For the same reason, a muster that is confirmed might as well have happened all at the instant at which its
//! nonce was noted. Unless the size asks for slow musters it does, which leaves room for longer executions.

use super::Restart;
use super::action::MusterStep;
use super::logs::{Log, Membership};
use super::nodes::{NodeId, Nodes};
use super::world::{Muster, Nonce, Reports, Role, Wish, World};
use crate::rules::Rule;

pub fn offer(model: &Restart, world: &World, offer: &mut impl FnMut(MusterStep)) {
    if model.size.slow_musters {
        offer_steps(model, world, offer);
    } else if world.musters.len() < model.size.musters.into() {
        offer(MusterStep::Whole(world.wish().roll, world.musters.len() as Nonce));
    }
}

fn offer_steps(model: &Restart, world: &World, offer: &mut impl FnMut(MusterStep)) {
    let ever_on_roll = world.wishes.iter().fold(Nodes::NONE, |nodes, wish| nodes | wish.roll);
    let next = (world.musters.len() < model.size.musters.into()).then(|| Muster::Called(Reports::default()));
    for (muster, nonce) in world.musters.iter().copied().chain(next).zip(0..) {
        let Muster::Called(reports) = muster else { continue };
        if reports.noted_in.is_none() || !model.has(Rule::NonceAfterReports) {
            (ever_on_roll - reports.from).iter().for_each(|node| offer(MusterStep::Report(node, nonce)));
        }
        if reports.from.is_empty() {
            continue;
        }
        if model.size.late_hellos {
            let silent = ever_on_roll - reports.from - reports.hellos;
            silent.iter().for_each(|node| offer(MusterStep::LateHello(node, nonce)));
        }
        let takes_nonce = model.has(Rule::Nonce) && model.size.guess.is_none();
        let may_be_all = reports.from.len() > model.size.replicas / 2 || !model.has(Rule::NonceAfterReports);
        if takes_nonce && reports.noted_in.is_none() && may_be_all {
            offer(MusterStep::Note(nonce));
        }
        for copy in copies_to_found_on(model, world, &reports) {
            for adopters in pledged(model, world, nonce).subsets().filter(|it| !it.is_empty()) {
                offer(MusterStep::Found { nonce, edition: copy.edition, adopters });
            }
        }
    }
}

pub fn take(model: &Restart, world: &mut World, step: MusterStep) {
    match step {
        MusterStep::Whole(nodes, nonce) => {
            nodes.iter().for_each(|node| take(model, world, MusterStep::Report(node, nonce)));
            take(model, world, MusterStep::Note(nonce));
            take(model, world, MusterStep::Found { nonce, edition: world.wish().edition, adopters: nodes });
        }
        MusterStep::Report(node, nonce) => {
            if usize::from(nonce) == world.musters.len() {
                world.musters.push(Muster::Called(Reports::default()));
            }
            if model.has(Rule::SyncDrop) {
                world.drop_identity(node);
            }
            world[node].role = Role::Pledged(nonce);
            let (own, logs) = (world[node], world.logs);
            let reports = reports_mut(world, nonce);
            (reports.from, reports.term) = (reports.from | node, reports.term.max(own.term));
            reports.best = std::cmp::max_by_key(reports.best, own.log, |&log| logs.rank(log));
            reports.hellos = reports.hellos - node;
        }
        MusterStep::LateHello(node, nonce) => {
            let reports = reports_mut(world, nonce);
            reports.hellos = reports.hellos | node;
        }
        MusterStep::Note(nonce) => {
            reports_mut(world, nonce).noted_in = Some(world.wishes.len() as u8);
            let wish = world.wish();
            let edition = wish.edition + u8::from(model.has(Rule::NonceRaisesEdition));
            world.wishes.push(Wish { edition, ..wish });
        }
        MusterStep::Found { nonce, edition, adopters } => {
            let reports = *reports_mut(world, nonce);
            let spare = (model.nodes() - reports.from).iter();
            let short = model.size.replicas.saturating_sub(reports.from.len());
            let padding: Nodes =
                spare.take(if model.has(Rule::Padding) { short.into() } else { 0 }).collect();
            adopters.iter().for_each(|node| adopt(model, world, node, nonce, &reports));
            if model.size.erasures {
                adopters.iter().for_each(|node| world[node].admitted = edition);
            }
            let roster =
                Membership { voters: reports.from | padding, alive: adopters, roll: reports.from, edition };
            world.musters[usize::from(nonce)] = Muster::Founded { roster, term: reports.term + 1 };
        }
    }
}

/// Ends each muster that cannot be confirmed, because a node no longer stands by its report. The pledges to a
/// muster that is over lapse.
pub fn tidy(model: &Restart, world: &mut World) {
    for nonce in 0..world.musters.len() as Nonce {
        let pledged = pledged(model, world, nonce);
        let muster = &mut world.musters[usize::from(nonce)];
        if model.has(Rule::Confirm) && matches!(muster, Muster::Called(reports) if reports.from != pledged) {
            *muster = Muster::Failed;
        }
        if !matches!(muster, Muster::Called(_)) {
            pledged.iter().for_each(|node| world[node].role = Role::Follower);
        }
    }
}

/// The copies of the wish by which all who must be heard have reported.
fn copies_to_found_on(model: &Restart, world: &World, reports: &Reports) -> impl Iterator<Item = Wish> {
    let oldest = match (model.size.guess, reports.noted_in) {
        (Some(_), _) => world.wishes.len() - 1,
        (None, Some(noted_in)) => noted_in.into(),
        (None, None) if model.has(Rule::Nonce) => world.wishes.len(),
        (None, None) => 0,
    };
    world.wishes[oldest..].iter().copied().filter(move |copy| match model.size.guess {
        Some(guess) => guess.is_content(world, reports),
        None if model.has(Rule::MusterAll) => reports.from == copy.roll,
        None => copy.roll.covers(reports.from) && reports.from.len() >= copy.roll.majority(),
    })
}

fn adopt(model: &Restart, world: &mut World, node: NodeId, nonce: Nonce, reports: &Reports) {
    world.drop_identity(node);
    let node = &mut world[node];
    (node.role, node.roster) = (Role::Follower, Some(nonce));
    node.floor = if model.has(Rule::Floor) { reports.best } else { Log::EMPTY };
    if model.has(Rule::HigherTerm) {
        node.term = reports.term + 1;
    }
}

fn pledged(model: &Restart, world: &World, nonce: Nonce) -> Nodes {
    model.nodes().iter().filter(|&node| world[node].role == Role::Pledged(nonce)).collect()
}

fn reports_mut(world: &mut World, nonce: Nonce) -> &mut Reports {
    match &mut world.musters[usize::from(nonce)] {
        Muster::Called(reports) => reports,
        _ => unreachable!("no step is offered to a muster that is over"),
    }
}

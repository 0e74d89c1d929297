//! The planner, which alone edits etcd's wish. It may move any seat, and lose sight of any node, at any time.

use super::action::PlannerStep;
use super::logs::{Edition, Log};
use super::nodes::{NodeId, Nodes};
use super::world::{Wish, World};
use super::{Restart, eras, holders, muster, objections, restores, trust};
use crate::rules::Rule;

pub fn offer(model: &Restart, world: &World, offer: &mut impl FnMut(PlannerStep)) {
    let wish = world.wish();
    // The first followers are alike, so the first of them to be picked may as well be the last.
    let is_first_pick = (world.spent.moves, world.spent.lapses) == (0, 0);
    let alike = if is_first_pick { Nodes::first(model.size.replicas - 1) - NodeId(0) } else { Nodes::NONE };
    if world.spent.moves < model.size.moves {
        for from in (wish.seats - alike).iter() {
            (model.nodes() - wish.seats).iter().for_each(|to| offer(PlannerStep::Move { from, to }));
        }
    }
    if world.spent.lapses < model.size.lapses {
        (wish.enrolled() - alike).iter().for_each(|node| offer(PlannerStep::Lapse(node)));
    }
    wish.leaving.iter().for_each(|node| offer(PlannerStep::Release(node)));
    wish.away.iter().for_each(|node| offer(PlannerStep::Return(node)));

    if model.extras.wipe && !world.spent.wiped {
        restores::earlier_wishes(world)
            .for_each(|(edition, unlisted)| offer(PlannerStep::PutBack(edition, unlisted)));
    }
    restores::offer(model, world, offer);
    if world.spent.restores > 0 {
        let objectors = model.nodes().iter().filter(|&node| objections::later(world, node).is_some());
        objectors.for_each(|node| offer(PlannerStep::Doubt(node)));
    }
    holders::unlisted(model, world).iter().for_each(|node| offer(PlannerStep::List(node)));
    if let Some(twin) = world.twin.filter(|twin| model.extras.stand_ins && !twin.has_been_seen) {
        offer(PlannerStep::Notice(twin.id));
    }
    let unheard = muster::unheard(model, world);
    if !unheard.is_empty() {
        offer(PlannerStep::Object(unheard));
    }

    // A leader's report may be of any age.
    for report in world.logs.all() {
        let Some(membership) = world.logs[report].change else { continue };
        let nodes = wish.roll - membership.roll - wish.enrolled();
        if eras::is_new(world.logs[report].term) && !wish.is_recovered {
            if world.has_committed(report) {
                offer(PlannerStep::NoticeEra(report));
            }
        } else if wish.doubted {
            if membership.edition == wish.edition && world.has_committed(report) {
                offer(PlannerStep::Confirm(report));
            }
        } else if !nodes.is_empty()
            && (membership.edition == wish.edition || !model.has(Rule::StrikeSameEdition))
            && (world.has_committed(report) || !model.has(Rule::StrikeAfterCommit))
        {
            offer(PlannerStep::Strike { nodes, report });
        }
    }
}

pub fn take(model: &Restart, world: &mut World, step: PlannerStep) {
    let mut wish = world.wish();
    let mut raises_edition = true;
    match step {
        PlannerStep::Move { from, to } => {
            world.spent.moves += 1;
            (wish.seats, wish.leaving) = ((wish.seats - from) | to, wish.leaving - to);
            if model.size.leaving {
                wish.leaving = wish.leaving | from;
            } else {
                wish.away = wish.away - from;
            }
            if model.size.guess.is_some() {
                wish.since = world.logs.changes(world.acknowledged).next().map_or(Log::EMPTY, |(at, _)| at);
            }
        }
        PlannerStep::Release(node) => (wish.leaving, wish.away) = (wish.leaving - node, wish.away - node),
        PlannerStep::Lapse(node) => {
            world.spent.lapses += 1;
            wish.away = wish.away | node;
        }
        PlannerStep::Return(node) => wish.away = wish.away - node,
        PlannerStep::Strike { nodes, report } => {
            let voters = world.logs[report].change.map_or(Nodes::NONE, |it| it.voters | it.outgoing);
            wish.roll = wish.roll - nodes;
            wish.dismissed = model.nodes() - wish.roll - voters - wish.seats;
            wish.dismissed_under = None;
            world.damaged = world.damaged - nodes;
            raises_edition = model.has(Rule::StrikeRaisesEdition);
        }
        PlannerStep::List(node) => return holders::list(model, world, node),
        PlannerStep::Restore(edition) => return restores::restore_in_silence(world, edition),
        PlannerStep::PutBack(edition, unlisted) => {
            wish = Wish { edition: wish.edition, ..put_back(model, world, edition, unlisted) }
        }
        PlannerStep::NewTerm { edition, unlisted, doubted_as } => {
            world.spent.restores += 1;
            (wish, raises_edition) =
                (Wish { edition: doubted_as, ..put_back(model, world, edition, unlisted) }, false);
        }
        PlannerStep::Doubt(node) => objections::doubt(world, &mut wish, node),
        PlannerStep::NoticeEra(report) => {
            eras::notice(model, &mut wish, world.logs[report].change.expect("it was offered"));
            raises_edition = false;
        }
        PlannerStep::Notice(_) => trust::notice(world, &mut wish),
        PlannerStep::Object(nodes) => wish.roll = wish.roll | nodes,
        PlannerStep::Confirm(report) => {
            let confirmed = world.logs[report].change.expect("it was offered");
            (wish.roll, wish.doubted) = (confirmed.roll, false);
            let unfilled = if model.has(Rule::SkipTheUnfilled) { confirmed.vacant } else { Nodes::NONE };
            let voters = (confirmed.voters | confirmed.outgoing) - unfilled;
            if model.has(Rule::SiftTheHolders) {
                wish.holders = wish.holders & voters;
            }
            if model.extras.holders && model.has(Rule::ListTheVoters) {
                wish.holders = wish.holders | voters;
            }
            if (world.twin.is_some() || model.extras.holders)
                && model.is_fenced()
                && model.has(Rule::FenceAfterDoubt)
            {
                wish.mustered = wish.edition;
            }
        }
    }
    let new = wish.enrolled() - wish.roll;
    trust::enrol(model, world, &mut wish, new);
    wish.roll = wish.roll | new;
    wish.dismissed = wish.dismissed - wish.roll;
    wish.edition += u8::from(raises_edition);
    wish.holders = wish.holders & wish.needs();
    world.wishes.push(wish);
}

/// That edition, doubted.
fn put_back(model: &Restart, world: &mut World, edition: Edition, unlisted: Nodes) -> Wish {
    (world.spent.wiped, world.vouchers) = (true, Nodes::NONE);
    let copy = *world.wishes.iter().rfind(|copy| copy.edition == edition).expect("it was offered");
    let away = if model.has(Rule::DoubtTheRoll) { Nodes::NONE } else { copy.away };
    let mut wish = Wish { away, doubted: true, holders: copy.holders - unlisted, ..copy };
    // It is a leader that gives the order to erase, and never to a node that its membership names.
    if model.size.erasures {
        let (_, it) = world.logs.changes(world.acknowledged).next().expect("the first entry has one");
        wish.dismissed = wish.dismissed - it.members() - it.roll;
        wish.dismissed_under = Some(it.edition).filter(|_| !wish.dismissed.is_empty());
    }
    wish
}

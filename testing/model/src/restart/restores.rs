//! etcd holds an election, and may have been restored to any earlier wish. Nobody can tell which.
//!
//! A wish is believed only in the term that wrote it, so the planner's next write doubts it. Until then no node takes
//! a copy and no muster is granted, which makes the election and that write one step.

use super::Restart;
use super::action::PlannerStep;
use super::logs::Edition;
use super::nodes::Nodes;
use super::world::World;
use crate::rules::Rule;

/// A doubt makes the edition jump by a random amount. So a restored etcd gives out no edition twice, but it may stay below
/// those of a doubt that it has forgotten. These are where the first may land, and the second.
const LANDINGS: [&[Edition]; 2] = [&[100], &[50, 200]];

pub fn offer(model: &Restart, world: &World, offer: &mut impl FnMut(PlannerStep)) {
    if world.spent.restores == model.extras.restores {
        return;
    }
    for (edition, unlisted) in earlier_wishes(world) {
        if model.has(Rule::BelieveOneTerm) {
            let landings = LANDINGS[usize::from(world.spent.restores)].iter().filter(|&&it| it > edition);
            landings.for_each(|&doubted_as| offer(PlannerStep::NewTerm { edition, unlisted, doubted_as }));
        } else if unlisted.is_empty() {
            offer(PlannerStep::Restore(edition));
        }
    }
}

/// Each edition, with each set of holders that it may have lacked at first.
pub fn earlier_wishes(world: &World) -> impl Iterator<Item = (Edition, Nodes)> {
    let mut listed = world.wishes[0].holders;
    world.wishes.into_iter().flat_map(move |copy| {
        let new = copy.holders - std::mem::replace(&mut listed, copy.holders);
        new.subsets().map(move |unlisted| (copy.edition, unlisted))
    })
}

/// Without the rule. No later copy is left, since a node that had one would notice. The editions are given out again.
pub fn restore_in_silence(world: &mut World, edition: Edition) {
    let kept = world.wishes.iter().take_while(|copy| copy.edition <= edition).count();
    world.wishes.truncate(kept);
    world.spent.restores += 1;
    (world.spent.wiped, world.vouchers) = (true, Nodes::NONE);
    world.trusted = world.trusted & world.wish().roll;
}

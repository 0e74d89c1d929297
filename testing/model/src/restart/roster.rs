//! Who has a vote in the group that a muster founds.

use super::logs::{Log, Membership};
use super::nodes::Nodes;
use super::world::World;
use super::{Restart, eras};
use crate::rules::Rule;

/// Even empty disks vote. Former voters, and then dead ids, make up the number.
pub fn of_all_who_reported(
    model: &Restart,
    world: &World,
    best: Log,
    reported: Nodes,
    adopters: Nodes,
) -> Membership {
    let short = if model.has(Rule::Padding) { model.size.replicas.saturating_sub(reported.len()) } else { 0 };
    let former = world.logs.changes(best).take(2).filter(|_| model.extras.kept_ids);
    let kept = former.fold(Nodes::NONE, |all, (_, it)| all | it.alive) - reported;
    let foreign = world.logs.changes(best).take(2).fold(Nodes::NONE, |all, (_, it)| all | it.foreign);
    let padding: Nodes =
        kept.iter().chain((model.nodes() - reported - kept).iter()).take(short.into()).collect();
    let (voters, alive) = (reported | padding, adopters | (kept & padding));
    let foreign = if model.extras.kept_ids { (foreign & padding) - alive } else { Nodes::NONE };
    Membership { voters, alive, foreign, ..Membership::default() }
}

/// An empty disk votes only if there is no majority without it. The votes that are left stay with former voters.
pub fn as_the_runtime_chooses(model: &Restart, world: &World, heard: Nodes, adopters: Nodes) -> Membership {
    let (wish, former) = (world.wish(), world.newest_in_force(heard).unwrap_or_default());
    let (electors, replicas) = (former.voters | former.outgoing, model.size.replicas);
    let (blank, with_data) = (heard & world.blank(), heard - world.blank());
    // Only after `recover` can a minority be heard, and it then gives the other seats no votes.
    let size = if 2 * heard.len() > replicas { replicas.max(with_data.len()) } else { heard.len() };
    let casting = fill(with_data, size / 2 + 1, &[blank & electors, blank]);
    let (kept, unheard) = (electors - former.vacant - heard, wish.seats - heard);
    let mut voters = fill(casting, size, &[kept & unheard, kept, blank, unheard]);
    if model.has(Rule::KeepStoodIn) {
        voters = fill(voters, 2 * casting.len() - 1, &[kept & wish.roll]);
    }
    let alive = (casting & adopters) | (kept & voters & former.alive);
    let vacant = voters - casting - kept;
    let unproved =
        if model.knows_lineages() { vacant | (kept & voters & former.unproved) } else { Nodes::NONE };
    let outgoing = eras::anchor(model, world, heard);
    Membership { voters, outgoing, alive, vacant, unproved, ..Membership::default() }
}

/// Only the survivors have votes.
pub fn by_decree(model: &Restart, world: &World, survivors: Nodes, adopters: Nodes) -> Membership {
    let casting = fill(survivors - world.blank(), survivors.majority(), &[survivors]);
    let vacant = survivors - casting;
    let unproved = if model.knows_lineages() { vacant } else { Nodes::NONE };
    Membership { voters: survivors, alive: casting & adopters, vacant, unproved, ..Membership::default() }
}

/// Adds nodes, in this order of preference, until there are so many.
fn fill(nodes: Nodes, count: u8, choices: &[Nodes]) -> Nodes {
    let choices = choices.iter().flat_map(|it| it.iter());
    choices.fold(nodes, |nodes, node| if nodes.len() < count { nodes | node } else { nodes })
}

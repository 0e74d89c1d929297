//! Players who each belong to one group, and deal with it and its other members: guilds, or zones with one crowded city.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use unzoned::prelude::*;

use super::heroes::{self, Hero, enlist, train};
use super::{Encoded, Load, by_home, crowd, seeded};
use crate::Args;
use crate::world::World;

/// On average.
const MEMBERS: u32 = 50;

/// The shares are of 1,000 tasks. The rest are `train`.
#[derive(Clone, Copy)]
pub struct Habits {
    contribute: u32,
    trade: u32,
    look: u32,
    switch: u32,
    /// Of the players. They are in the first group, besides those that it would have had anyway.
    city_share: f64,
}

pub const GUILDS: Habits = Habits { contribute: 250, trade: 200, look: 50, switch: 1, city_share: 0.0 };
pub const CITY: Habits = Habits { contribute: 400, trade: 300, look: 20, switch: 15, city_share: 0.2 };

#[derive(Object, Codec, Clone, Default)]
struct Group {
    renown: u64,
    arrivals: u64,
    departures: u64,
}

#[task]
fn found(tx: &mut Tx, groups: Vec<Ref<Group>>) -> Result<()> {
    groups.iter().try_for_each(|group| tx.create(group, Group::default()))
}

#[task]
fn contribute(tx: &mut Tx, group: Ref<Group>) -> Result<()> {
    tx.write(heroes::me(tx))?.xp += 1;
    tx.write(group)?.renown += 1;
    Ok(())
}

#[task]
fn trade(tx: &mut Tx, fellow: Ref<Hero>) -> Result<()> {
    tx.write(heroes::me(tx))?.xp += 1;
    tx.write(fellow)?.xp += 1;
    Ok(())
}

/// At any group.
#[task]
fn look(tx: &mut Tx, group: Ref<Group>) -> Result<u64> {
    Ok(tx.read(group)?.renown)
}

#[task]
fn switch(tx: &mut Tx, from: Ref<Group>, to: Ref<Group>) -> Result<()> {
    tx.write(heroes::me(tx))?.xp += 1;
    tx.write(from)?.departures += 1;
    tx.write(to)?.arrivals += 1;
    Ok(())
}

pub fn load(args: &Args, habits: Habits) -> anyhow::Result<(World, Load)> {
    let game = Game::new()
        .operator(enlist)
        .operator(found)
        .task(train)
        .task(contribute)
        .task(trade)
        .task(look)
        .task(switch);
    let groups = args.players.div_ceil(MEMBERS);
    let seeds = by_home(0..groups).into_iter().map(|groups| Encoded::new(found(groups)));
    let (world, first) = seeded(args, game, heroes::seeds(args.players).chain(seeds))?;

    let popular = crowd::by_popularity(groups);
    let choose = move |rng: &mut SmallRng| if rng.random_bool(habits.city_share) { 0 } else { popular(rng) };
    let (mut rng, mut members) = (SmallRng::seed_from_u64(!args.seed), vec![Vec::new(); groups as usize]);
    // A player is nobody's fellow before its first task.
    let mut group_of = vec![None; args.players as usize];
    let load = crowd::load(args, &world, first, move |turn| {
        let (me, Habits { contribute: uses, trade: trades, look: looks, switch: switches, .. }) =
            (turn.me, habits);
        let mut join = |members: &mut [Vec<u32>]| {
            let group = choose(&mut rng);
            members[group as usize].push(me);
            group
        };
        let mine = group_of[me as usize].get_or_insert_with(|| join(&mut members));
        let (group, fellows, dice) = (*mine, &mut members[*mine as usize], turn.rng.random_range(0..1000));
        if dice < uses {
            turn.send(contribute(Ref::named(group)))
        } else if dice < uses + trades {
            let fellow = fellows.choose(turn.rng).expect("it is a member itself");
            turn.send(trade(Ref::named(fellow)))
        } else if dice < uses + trades + looks {
            let other = popular(turn.rng);
            turn.send(look(Ref::named(other)))
        } else if dice < uses + trades + looks + switches {
            fellows.retain(|&fellow| fellow != me);
            *mine = join(&mut members);
            turn.send(switch(Ref::named(group), Ref::named(*mine)))
        } else {
            turn.send(train())
        }
    })?;
    Ok((world, load))
}

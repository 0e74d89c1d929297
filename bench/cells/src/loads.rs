//! What is played: the bank's transfers, or a scenario of Tidefall.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use strum::IntoEnumIterator;
use tidefall::Size;
use tidefall_load::object::Kind;
use tidefall_load::traffic::{Generator, Plan, SECOND_US, Scenario};
use tidefall_load::world::batches;
use unzoned::prelude::*;
use unzoned_api::{Handlers, Task};
use unzoned_cell::Config;

use crate::Args;
use crate::world::{STEP, World};

/// Sends what is due in the next step.
pub type Load = Box<dyn FnMut(&mut World)>;

const ACCOUNTS: u32 = 100_000;
/// The one gateway stands for so many.
const GATEWAYS: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Bank {
    Uniform,
    Zipf,
    /// Every transfer also pays a fee into one account
    Hot,
}

#[derive(Object, Codec, Clone)]
struct Account {
    gold: u64,
}

#[task]
fn open(tx: &mut Tx, accounts: Vec<Ref<Account>>) -> Result<()> {
    accounts.iter().try_for_each(|account| tx.create(account, Account { gold: 1 << 30 }))
}

#[task]
fn transfer(tx: &mut Tx, from: Ref<Account>, to: Ref<Account>, gold: u64, fee: u64) -> Result<u64> {
    let mut payer = tx.write(from)?;
    payer.gold -= gold + fee;
    tx.write(to)?.gold += gold;
    if fee > 0 {
        tx.write(Ref::<Account>::named(0))?.gold += fee;
    }
    Ok(payer.gold)
}

pub fn bank(args: &Args, bank: Bank) -> anyhow::Result<(World, Load)> {
    let mut accounts = Vec::from_iter((0..=ACCOUNTS).map(Ref::<Account>::named));
    accounts.sort_by_key(|account| account.key().slot());
    let seeds = accounts.chunks(100).map(|accounts| open(accounts.to_vec()));
    let (world, first) = seeded(args, Game::new().task(transfer).operator(open), seeds)?;
    let (mut rng, zipf) = (SmallRng::seed_from_u64(args.seed), Zipf::new(f64::from(ACCOUNTS), 1.0)?);
    let (players, burst) = (args.players as usize, args.burst);
    let bursts = (f64::from(args.rate) * STEP.as_secs_f64()) as usize / burst;
    let load = move |world: &mut World| {
        for _ in 0..bursts {
            let player = first + rng.random_range(0..players);
            for _ in 0..burst {
                let [from, to] = [(); 2].map(|()| match bank {
                    Bank::Zipf => rng.sample(zipf) as u32,
                    _ => rng.random_range(1..=ACCOUNTS),
                });
                let to = if to == from { from % ACCOUNTS + 1 } else { to };
                let args = Transfer { from, to, gold: 5, fee: (bank == Bank::Hot).into() };
                world.send(
                    player,
                    "transfer",
                    rmp_serde::to_vec_named(&args).expect("it is plain data"),
                    false,
                );
            }
        }
    };
    Ok((world, Box::new(load)))
}

#[derive(Serialize)]
struct Transfer {
    from: u32,
    to: u32,
    gold: u64,
    fee: u64,
}

pub fn tidefall(args: &Args, scenario: Scenario) -> anyhow::Result<(World, Load)> {
    let size = Size::new(args.players, Some(2 * args.players)).map_err(anyhow::Error::msg)?;
    let groups = batches::lanes(size, &Vec::from_iter(Kind::iter())).into_iter().flatten();
    let (world, first) =
        seeded(args, tidefall::game(), groups.map(|it| tidefall::operator::seed(size, it.batch())))?;
    let timed_us = args.warm_up * SECOND_US..(args.warm_up + args.seconds + 1) * SECOND_US;
    let (seed, storm_per_s, closed_lots) = (args.seed, args.rate, Default::default());
    let mut arrivals =
        Generator::new(Plan { scenario, size, seed, storm_per_s, timed_us, closed_lots })?.peekable();
    let began = world.now.time;
    let load = move |world: &mut World| {
        while let Some(arrival) = arrivals.next_if(|it| it.due_us <= world.now.time.0 - began.0) {
            world.send(
                first + arrival.player as usize,
                arrival.task.name(),
                arrival.task.args(),
                arrival.storm,
            );
        }
    };
    Ok((world, Box::new(load)))
}

/// With the players logged in, and the number of the first.
fn seeded<T: Task>(
    args: &Args,
    game: Game,
    seeds: impl Iterator<Item = T>,
) -> anyhow::Result<(World, usize)> {
    let (mut config, mut door) = (Config::default(), unzoned_gateway::Config::default());
    (config.pack_to, config.cache_bytes) = (config.pack_to.filter(|_| args.packed), 16 << 30);
    if args.waits {
        (door.min_in_flight, door.max_in_flight) =
            (GATEWAYS * door.min_in_flight, GATEWAYS * door.max_in_flight);
    } else {
        (config.max_waiting, config.gathering) = (1 << 20, 1 << 14);
        (door.min_in_flight, door.max_in_flight) = (1 << 20, 1 << 20);
    }
    let mut world = World::new(args.cells, &config, door, Arc::new(Handlers::from(game)));
    let mut operator = 0;
    for (number, seed) in seeds.enumerate() {
        // A session draws what it makes after it, so each makes little.
        if number % 8 == 0 {
            operator = world.log_in(format!("dev-operator:{number}"));
            world.run(Duration::from_millis(20));
        }
        world.send(operator, T::NAME, rmp_serde::to_vec_named(&seed)?, false);
        let deadline = world.now.time + Duration::from_secs(10);
        while world.players.pending > 0 {
            anyhow::ensure!(world.now.time < deadline, "the world could not be seeded");
            world.step();
        }
    }
    if args.waits {
        world.add_delays(args.threads.into());
    }
    world.run(Duration::from_secs(3));
    let began = world.now.time;
    let numbers = Vec::from_iter((0..args.players).map(|player| world.log_in(format!("dev:{player}"))));
    world.await_logins(numbers[0] + numbers.len());
    eprintln!("the logins took {:.1?}", world.now.time - began);
    Ok((world, numbers[0]))
}

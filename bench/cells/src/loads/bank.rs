//! Transfers between accounts that belong to no player.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use unzoned::prelude::*;

use super::{Encoded, Load, Ramp, by_home, seeded};
use crate::Args;
use crate::world::{STEP, World};

const ACCOUNTS: u32 = 100_000;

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

pub fn load(args: &Args, bank: Bank) -> anyhow::Result<(World, Load)> {
    let seeds = by_home(0..=ACCOUNTS).into_iter().map(|accounts| Encoded::new(open(accounts)));
    let (world, first) = seeded(args, Game::new().task(transfer).operator(open), seeds)?;
    let (mut rng, zipf) = (SmallRng::seed_from_u64(args.seed), Zipf::new(f64::from(ACCOUNTS), 1.0)?);
    let (players, burst, ramp) = (args.players, args.burst, Ramp::new(args, &world));
    let bursts = (f64::from(args.rate) * STEP.as_secs_f64()) as usize / burst;
    let load = move |world: &mut World| {
        for _ in 0..bursts {
            let player = rng.random_range(0..players);
            if !ramp.has_begun(player, world) {
                continue;
            }
            for _ in 0..burst {
                let [from, to] = [(); 2].map(|()| match bank {
                    Bank::Zipf => rng.sample(zipf) as u32,
                    _ => rng.random_range(1..=ACCOUNTS),
                });
                let to = if to == from { from % ACCOUNTS + 1 } else { to };
                let args = Transfer { from, to, gold: 5, fee: (bank == Bank::Hot).into() };
                world.send(
                    first + player as usize,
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

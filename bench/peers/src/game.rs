//! The bank as an Unzoned game. It says nothing about which accounts are hot or where they should live.

use std::time::{Duration, Instant};

use unzoned::prelude::*;

#[derive(Object, Codec, Clone)]
struct Account {
    gold: u64,
}

/// Moves gold, pays the fee into account 0, and replies with what the payer has left.
#[task]
fn transfer(tx: &mut Tx, from: Ref<Account>, to: Ref<Account>, gold: u64, fee: u64) -> Result<u64> {
    move_gold(tx, from, to, gold, fee)
}

/// A transfer that then computes, as a game does that finds a path or resolves a battle.
#[task]
fn slow_transfer(
    tx: &mut Tx,
    from: Ref<Account>,
    to: Ref<Account>,
    gold: u64,
    fee: u64,
    us: u64,
) -> Result<u64> {
    let left = move_gold(tx, from, to, gold, fee)?;
    // A real handler must not read the clock. Here it decides nothing that is stored or answered.
    let began = Instant::now();
    while began.elapsed() < Duration::from_micros(us) {}
    Ok(left)
}

fn move_gold(tx: &mut Tx, from: Ref<Account>, to: Ref<Account>, gold: u64, fee: u64) -> Result<u64> {
    let mut payer = tx.write(from)?;
    payer.gold = payer.gold.checked_sub(gold + fee).ok_or(reject!("not enough gold"))?;
    tx.write(to)?.gold += gold;
    if fee > 0 {
        tx.write(Ref::<Account>::named(0))?.gold += fee;
    }
    Ok(payer.gold)
}

#[task]
fn open(tx: &mut Tx, accounts: Vec<Ref<Account>>, gold: u64) -> Result<()> {
    accounts.iter().try_for_each(|account| tx.create(account, Account { gold }))
}

#[task]
fn balances(tx: &mut Tx, accounts: Vec<Ref<Account>>) -> Result<Vec<u64>> {
    accounts.iter().map(|account| Ok(tx.read(account)?.gold)).collect()
}

fn main() -> std::process::ExitCode {
    Game::new().task(transfer).task(slow_transfer).operator(open).operator(balances).main()
}

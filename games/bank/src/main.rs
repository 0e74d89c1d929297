//! The smallest useful game: players open accounts and pay each other. Start it with `cargo run -p bank -- dev`.

use unzoned::prelude::*;

const STARTING_GOLD: u64 = 100;

#[derive(Object, Codec, Clone)]
struct Account {
    gold: u64,
}

fn my_account(tx: &Tx) -> Ref<Account> {
    Ref::named(tx.caller())
}

/// Opens the caller's account. A second try is rejected as `already_exists`.
#[task]
fn open(tx: &mut Tx) -> Result<u64> {
    tx.create(my_account(tx), Account { gold: STARTING_GOLD })?;
    Ok(STARTING_GOLD)
}

/// Moves gold, and replies with what the caller has left. If `to` does not exist, nothing is taken.
#[task]
fn pay(tx: &mut Tx, to: Ref<Account>, gold: u64) -> Result<u64> {
    if to == my_account(tx) {
        return Err(reject!("you cannot pay yourself"));
    }
    let mut me = tx.write(my_account(tx))?;
    me.gold = me.gold.checked_sub(gold).ok_or(reject!("not enough gold"))?;
    tx.write(to)?.gold += gold;
    Ok(me.gold)
}

#[task]
fn balance(tx: &mut Tx) -> Result<u64> {
    Ok(tx.read(my_account(tx))?.gold)
}

fn game() -> Game {
    Game::new().task(open).task(pay).task(balance)
}

fn main() -> std::process::ExitCode {
    game().main()
}

#[cfg(test)]
mod tests;

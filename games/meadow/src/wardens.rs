//! Bans, and shepherds who want to be forgotten.

use unzoned::prelude::*;

use crate::{fair, shepherds};

const BANNED: &str = "you are banned from the meadow";

#[derive(Object, Codec, Clone)]
struct Ban;

pub fn add_to(game: Game) -> Game {
    game.on_login(not_banned).before_task(guard).on_erase(erase).operator(ban).task(forget_me)
}

#[task]
pub fn ban(tx: &mut Tx, account: String) -> Result<()> {
    tx.create(Ref::named(&account), Ban)?;
    tx.end_sessions(account, BANNED).map(drop)
}

fn not_banned(tx: &mut Tx, _: &str) -> Result<()> {
    if tx.exists(Ref::<Ban>::named(tx.caller()))? { Err(reject!("{BANNED}")) } else { Ok(()) }
}

/// Steps are many, and a last few do no harm.
fn guard(tx: &mut Tx, task: &str) -> Result<()> {
    if task == "step" { Ok(()) } else { not_banned(tx, task) }
}

/// Erases the caller's account, which ends its session.
#[task]
pub fn forget_me(tx: &mut Tx) -> Result<()> {
    tx.erase_account(tx.caller())
}

fn erase(tx: &mut Tx, account: &str) -> Result<bool> {
    if tx.exists(Ref::<shepherds::Shepherd>::named(account))? {
        shepherds::remove(tx, account)?;
    }
    fair::unrank(tx, account).map(|_| true)
}

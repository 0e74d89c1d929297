//! Bans, kicks and erasure, for the stage `kicks`.

use unzoned::prelude::*;

use crate::{append, load};

/// Returns the length of the account's own list, which the ban makes final.
#[task]
fn ban(tx: &mut Tx, account: String, erase: bool) -> Result<u64> {
    append(tx, &format!("ban-{account}"), 0)?;
    if erase {
        tx.erase_account(&account)?;
    } else {
        tx.end_sessions(&account, "banned")?;
    }
    Ok(load(tx, &account)?.len)
}

#[task]
fn is_being_erased(tx: &mut Tx, account: String) -> Result<bool> {
    tx.is_being_erased(&account)
}

fn not_banned(tx: &mut Tx, _: &str) -> Result<()> {
    let name = format!("ban-{}", tx.caller());
    if load(tx, &name)?.len > 0 { Err(reject!(code = "banned", "banned")) } else { Ok(()) }
}

/// Tracking changes how every session is kept, so it needs `INDEPENDENT_BANS`.
pub fn add_to(game: Game) -> Game {
    if std::env::var_os("INDEPENDENT_BANS").is_none() {
        return game;
    }
    game.task(ban)
        .task(is_being_erased)
        .before_task(not_banned)
        .on_erase(|tx, account| append(tx, &format!("erased-{account}"), 0).map(|_| true))
}

//! Guilds and their vaults. The members of one guild are spread over the whole sea.

use unzoned::prelude::*;

use super::Amount;
use crate::objects::{Movement, Player, Vault};
use crate::replies::{Banked, Joined};
use crate::turn::Turn;

/// Moves gold from the caller to its guild's vault.
#[task]
pub fn deposit(tx: &mut Tx, gold: Amount) -> Result<Banked> {
    let (turn, gold) = (Turn::new(tx), gold.get());
    let mut me = turn.write(turn.my::<Player>())?;
    me.pay(gold)?;
    let mut vault = turn.write(&me.guild)?;
    vault.gold += gold;
    vault.ledger.push(Movement { by: turn.my(), gold: gold.try_into()? });
    Ok(Banked { gold: me.gold, vault: vault.gold, seen: turn.seen() })
}

/// Moves gold from the vault of the caller's guild to the caller.
#[task]
pub fn withdraw(tx: &mut Tx, gold: Amount) -> Result<Banked> {
    let (turn, gold) = (Turn::new(tx), gold.get());
    let mut me = turn.write(turn.my::<Player>())?;
    let mut vault = turn.write(&me.guild)?;
    vault.gold =
        vault.gold.checked_sub(gold).ok_or_else(|| reject!("{} has only {} gold", me.guild, vault.gold))?;
    vault.ledger.push(Movement { by: turn.my(), gold: -i64::try_from(gold)? });
    me.gold += gold;
    Ok(Banked { gold: me.gold, vault: vault.gold, seen: turn.seen() })
}

/// Leaves one guild for another.
#[task]
pub fn join(tx: &mut Tx, guild: Ref<Vault>) -> Result<Joined> {
    let turn = Turn::new(tx);
    let mut me = turn.write(turn.my::<Player>())?;
    let vault = turn.read(&guild)?;
    me.guild = guild;
    Ok(Joined { vault: vault.gold, seen: turn.seen() })
}

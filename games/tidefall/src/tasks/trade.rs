//! Dealings between two players, who may be anywhere, or not online at all.

use unzoned::prelude::*;

use super::Amount;
use crate::objects::{Pack, Player, Ship};
use crate::replies::{Bought, Inspected};
use crate::turn::Turn;

/// Buys the seller's newest item. The gold and the item change hands together, or not at all.
#[task]
pub fn buy(tx: &mut Tx, seller: Ref<Player>, price: Amount) -> Result<Bought> {
    let turn = Turn::new(tx);
    turn.not_mine(&seller)?;
    let (me, my_pack, their_pack) = (turn.my::<Player>(), turn.my::<Pack>(), seller.sibling::<Pack>());
    // Optional: if several of these are far away, the task waits for them once and not once each.
    tx.prefetch([me.for_write(), my_pack.for_write(), seller.for_write(), their_pack.for_write()])?;

    let mut me = turn.write(me)?;
    me.pay(price.get())?;
    turn.write(&seller)?.gold += price.get();
    let item =
        turn.write(their_pack)?.items.pop_back().ok_or_else(|| reject!("{seller} has nothing to sell"))?;
    turn.write(my_pack)?.stow(item);
    Ok(Bought { gold: me.gold, item: item.id, seen: turn.seen() })
}

/// Looks at another player. All four figures are from the same instant.
#[task]
pub fn inspect(tx: &mut Tx, target: Ref<Player>) -> Result<Inspected> {
    let turn = Turn::new(tx);
    turn.not_mine(&target)?;
    let (ship, pack) = (target.sibling::<Ship>(), target.sibling::<Pack>());
    tx.prefetch([target.for_read(), ship.for_read(), pack.for_read()])?;

    let (player, ship, pack) = (turn.read(target)?, turn.read(ship)?, turn.read(pack)?);
    let items = pack.items.len() as u64;
    Ok(Inspected { gold: player.gold, xp: player.xp, hull: ship.hull, items, seen: turn.seen() })
}

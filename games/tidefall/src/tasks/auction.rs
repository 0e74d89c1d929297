//! The auction house. Whom a bid refunds is known only once the lot has been read, and changes with every
//! bid. The handler simply follows the reference.

use std::time::Duration;

use unzoned::prelude::*;

use super::Amount;
use crate::objects::{House, Lot, Pack, Player};
use crate::replies::{Closing, Outbid};
use crate::turn::Turn;

/// Outbids the last bidder by `raise`. The lot holds the gold until somebody bids higher.
#[task]
pub fn bid(tx: &mut Tx, lot: Ref<Lot>, raise: Amount) -> Result<Outbid> {
    let turn = Turn::new(tx);
    let me = turn.my::<Player>();
    tx.prefetch([me.for_write(), lot.for_write()])?;

    let mut lot = turn.write(lot)?;
    if !lot.open {
        return Err(reject!("the lot is closed"));
    }
    turn.read(Ref::<House>::singleton())?;
    if let Some(outbid) = lot.bidder.replace(me.clone()) {
        turn.write(outbid)?.gold += lot.price;
    }
    lot.price = lot.price.saturating_add(raise.get());
    let mut me = turn.write(me)?;
    me.pay(lot.price)?;
    Ok(Outbid { price: lot.price, gold: me.gold, seen: turn.seen() })
}

/// Has the lot settled after a while. If this commits, that happens exactly once, whichever servers fail.
#[task]
pub fn close_lot(tx: &mut Tx, lot: Ref<Lot>, after_ms: u64) -> Result<Closing> {
    let turn = Turn::new(tx);
    let price = turn.read(&lot)?.price;
    tx.schedule_after(Duration::from_millis(after_ms), settle(lot))?;
    Ok(Closing { price, seen: turn.seen() })
}

/// Closes an open lot: the item to the winner, the fee to the house, and the rest to the seller.
#[task]
pub fn settle(tx: &mut Tx, lot: Ref<Lot>) -> Result<()> {
    let turn = Turn::new(tx);
    if !turn.read(&lot)?.open {
        return Ok(());
    }
    let mut lot = turn.write(lot)?;
    lot.open = false;
    if let (Some(winner), Some(item)) = (lot.bidder.clone(), lot.item) {
        let mut house = turn.write(Ref::<House>::singleton())?;
        let fee = lot.price * house.fee_percent / 100;
        house.gold += fee;
        turn.write(&lot.seller)?.gold += lot.price - fee;
        turn.write(winner.sibling::<Pack>())?.stow(item);
        lot.item = None;
    }
    lot.seen = Some(turn.seen());
    Ok(())
}

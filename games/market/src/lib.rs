//! One auction house for a whole world. Traders offer goods at a price, and others search for them and buy.

pub mod load;

use std::time::Duration;

use unzoned::prelude::*;

pub const FIRST_GOLD: u64 = 1_000_000_000;
pub const FIRST_GOODS: u64 = 1_000_000;
pub const CHEAPEST: usize = 10;
const LONGEST_MS: u64 = 48 * 3_600_000;
/// Each takes a leaf of every index and a trader, and players wait while the task runs.
const ENDED_PER_TASK: usize = 50;

#[derive(Object, Codec, JsonSchema, Clone, Debug, PartialEq)]
pub struct Trader {
    pub gold: u64,
    pub goods: u64,
}

#[derive(Object, Codec, JsonSchema, Clone, Debug, PartialEq)]
#[index(by_price = (kind, price), by_seller = (seller, ends_ms), by_end = ends_ms)]
pub struct Listing {
    pub kind: u32,
    pub price: u64,
    pub seller: Ref<Trader>,
    pub ends_ms: u64,
}

pub fn game() -> Game {
    Game::new()
        .indexes::<Listing>()
        .task(enter)
        .task(sell)
        .task(buy)
        .task(reprice)
        .task(withdraw)
        .task(search)
        .task(mine)
        .task(ending_soon)
        .live_query(live::anyone, cheapest)
        .live_query(|tx, (seller,)| Ok(*seller == me(tx)), lots_of)
        .scheduled(expire)
        .on_new_world(|tx| tx.tick_every(Duration::from_millis(250), expire()).map(drop))
}

fn me(tx: &Tx) -> Ref<Trader> {
    Ref::named(tx.caller())
}

#[task]
pub fn enter(tx: &mut Tx) -> Result<Trader> {
    if !tx.exists(me(tx))? {
        tx.create(me(tx), Trader { gold: FIRST_GOLD, goods: FIRST_GOODS })?;
    }
    Ok(Trader::clone(&*tx.read(me(tx))?))
}

#[task]
pub fn sell(tx: &mut Tx, kind: u32, price: u64, lasts_ms: u64) -> Result<Ref<Listing>> {
    let mut seller = tx.write(me(tx))?;
    seller.goods = seller.goods.checked_sub(1).ok_or(reject!("you have nothing to sell"))?;
    tx.insert(Listing { kind, price, seller: me(tx), ends_ms: tx.now_ms() + lasts_ms.min(LONGEST_MS) })
}

/// `price` is what the buyer has seen, so that the seller cannot raise it meanwhile.
#[task]
pub fn buy(tx: &mut Tx, lot: Ref<Listing>, price: u64) -> Result<()> {
    let listing = tx.read(&lot)?;
    if listing.price != price || listing.ends_ms <= tx.now_ms() {
        return Err(reject!(code = "too_late", "that offer no longer stands"));
    }
    tx.write(&listing.seller)?.gold += price;
    let mut buyer = tx.write(me(tx))?;
    buyer.gold = buyer.gold.checked_sub(price).ok_or(reject!("not enough gold"))?;
    buyer.goods += 1;
    tx.delete(lot)
}

#[task]
pub fn reprice(tx: &mut Tx, lot: Ref<Listing>, price: u64) -> Result<()> {
    check_own(tx, &lot)?;
    tx.write(lot)?.price = price;
    Ok(())
}

#[task]
pub fn withdraw(tx: &mut Tx, lot: Ref<Listing>) -> Result<()> {
    check_own(tx, &lot)?;
    tx.write(me(tx))?.goods += 1;
    tx.delete(lot)
}

fn check_own(tx: &Tx, lot: &Ref<Listing>) -> Result<()> {
    if tx.read(lot)?.seller == me(tx) { Ok(()) } else { Err(reject!("that is not your lot")) }
}

#[task]
pub fn search(
    tx: &mut Tx,
    kind: u32,
    at_most: u64,
    after: Option<Cursor>,
    limit: usize,
) -> Result<Found<Listing>> {
    Listing::by_price().prefix(kind).range(..=at_most).after(after).page(tx, limit)
}

#[task]
pub fn mine(tx: &mut Tx, after: Option<Cursor>, limit: usize) -> Result<Found<Listing>> {
    Listing::by_seller().prefix(me(tx)).after(after).page(tx, limit)
}

#[task]
pub fn ending_soon(tx: &mut Tx, after: Option<Cursor>, limit: usize) -> Result<Found<Listing>> {
    Listing::by_end().after(after).page(tx, limit)
}

#[task]
pub fn cheapest(tx: &Tx, kind: u32) -> Result<Found<Listing>> {
    Listing::by_price().prefix(kind).page(tx, CHEAPEST)
}

#[task]
pub fn lots_of(tx: &Tx, seller: Ref<Trader>) -> Result<Found<Listing>> {
    Listing::by_seller().prefix(seller).page(tx, 50)
}

/// One timer ends all lots. So however many end together, few tasks are ever due.
#[task]
fn expire(tx: &mut Tx) -> Result<()> {
    let ended = Listing::by_end().range(..=tx.now_ms()).page(tx, ENDED_PER_TASK)?;
    tx.prefetch(ended.entries.iter().flat_map(|(lot, it)| [lot.for_write(), it.seller.for_write()]))?;
    for (lot, listing) in &ended.entries {
        tx.write(&listing.seller)?.goods += 1;
        tx.delete(lot)?;
    }
    if ended.entries.len() == ENDED_PER_TASK {
        tx.schedule(expire())?;
    }
    Ok(())
}

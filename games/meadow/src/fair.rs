//! The wool fair, where shepherds spin, sell for a place in the ranking, and buy for real money.

use std::time::Duration;

use unzoned::outside::{Outcome, Request, Service};
use unzoned::prelude::*;

use crate::shepherds::{Shepherd, me};

/// What one receipt is good for.
pub const BALE: u64 = 10;
pub const SPINNING: Duration = Duration::from_secs(30);
/// How long a player can enter a receipt again, and get the same answer.
const RETRYING: Duration = Duration::from_secs(7 * 24 * 3600);

/// All that a shepherd has sold.
#[derive(Object, Codec, Clone)]
struct Sold(i64);

#[derive(Object, Codec, Clone, Debug, PartialEq, JsonSchema)]
pub enum Receipt {
    Pending,
    Paid,
    Collected,
    Declined,
    /// The payment service may or may not have redeemed it.
    Unknown,
}

pub fn add_to(game: Game) -> Game {
    let url = std::env::var("MEADOW_PAYMENTS").unwrap_or("https://payments.invalid".into());
    let game = game.service("payments", Service::at(url)).topic("sales", &["warehouse"]);
    let game = game.watch(watch::anyone, Receipt::clone).expire_ids_after(RETRYING);
    let game = game.task(spin).scheduled(spun).cancel_on_erase(spun);
    game.task(sell).task(buy).scheduled(settle).task(collect)
}

/// By the negative of what each has sold, so that the best come first.
fn ranking() -> RankedMap<(i64, String), ()> {
    RankedMap::named("sold")
}

/// Puts all of the caller's wool on the wheel. It comes back later, with one more.
#[task]
pub fn spin(tx: &mut Tx) -> Result<()> {
    tx.schedule_after(SPINNING, spun(me(tx), take_wool(tx)? + 1)).map(drop)
}

#[task]
fn spun(tx: &mut Tx, shepherd: Ref<Shepherd>, wool: u64) -> Result<()> {
    tx.write(shepherd)?.wool += wool;
    Ok(())
}

fn take_wool(tx: &Tx) -> Result<u64> {
    match std::mem::take(&mut tx.write(me(tx))?.wool) {
        0 => Err(reject!("you have no wool")),
        wool => Ok(wool),
    }
}

/// Sells all of the caller's wool. Replies with its place, from 1, and how many have one.
#[task]
pub fn sell(tx: &mut Tx) -> Result<(u64, u64)> {
    let wool = take_wool(tx)?;
    let sold = unrank(tx, tx.caller())? + i64::try_from(wool)?;
    let key = (-sold, tx.caller().into());
    tx.create(Ref::named(tx.caller()), Sold(sold))?;
    ranking().insert(tx, &key, ())?;
    tx.emit("sales", tx.caller(), &wool)?;
    Ok((ranking().rank(tx, &key)? + 1, ranking().len(tx)?))
}

/// Takes a shepherd out of the ranking, and returns what it had sold.
pub fn unrank(tx: &Tx, account: &str) -> Result<i64> {
    let record = Ref::<Sold>::named(account);
    let Some(sold) = tx.try_write(&record)?.map(|it| it.0) else { return Ok(0) };
    ranking().remove(tx, &(-sold, account.into()))?;
    tx.delete(record).map(|()| sold)
}

/// Has the payment service redeem a receipt.
#[task]
pub fn buy(tx: &mut Tx, receipt: Ref<Receipt>) -> Result<()> {
    tx.create(&receipt, Receipt::Pending)?;
    tx.call(Request::post("payments", "/redeem").segment(receipt.name()), settle(receipt))
}

#[task]
fn settle(tx: &mut Tx, receipt: Ref<Receipt>) -> Result<()> {
    *tx.write(receipt)? = match tx.outcome()? {
        Outcome::Answered(response) if response.is_success() => Receipt::Paid,
        Outcome::Answered(_) => Receipt::Declined,
        Outcome::Unknown(_) => Receipt::Unknown,
    };
    Ok(())
}

/// Gives a bale to whoever shows a receipt that is paid. Replies with how much wool the caller has.
#[task]
pub fn collect(tx: &mut Tx, receipt: Ref<Receipt>) -> Result<u64> {
    let (mut me, mut receipt) = (tx.write(me(tx))?, tx.write(receipt)?);
    if *receipt != Receipt::Paid {
        return Err(reject!("that receipt is {receipt:?}"));
    }
    (*receipt, me.wool) = (Receipt::Collected, me.wool + BALE);
    Ok(me.wool)
}

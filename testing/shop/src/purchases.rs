//! Gems that are paid for at an outside service, reported as events, and ranked.

use unzoned_api::Handlers;
use unzoned_api::outside::{Outcome, Request, Service};
use unzoned_api::prelude::*;

use crate::accounts::Customer;

#[derive(Object, Serialize, Deserialize, Clone, Debug, PartialEq)]
pub enum Purchase {
    Pending,
    Delivered,
    Declined(u16),
    Unknown(String),
}

pub fn add_to(game: Handlers, payments: Service) -> Handlers {
    let game = game.service("payments", payments).topic("sales", &["warehouse", "audit"]);
    let game = game.task(subscribe).scheduled(begin_month);
    game.task(buy).task(buy_with_note).scheduled(deliver).task(purchase).task(standing).task(report)
}

/// The richest first.
fn ranking() -> RankedMap<(i64, String), ()> {
    RankedMap::named("gems").with_tiny_objects()
}

#[task]
pub fn buy(tx: &mut Tx, receipt: Ref<Purchase>) -> Result<()> {
    tx.create(&receipt, Purchase::Pending)?;
    let request = Request::post("payments", "/charge").segment(receipt.name()).json(tx.caller())?;
    tx.call(request, deliver(receipt))
}

#[task]
pub fn buy_with_note(tx: &mut Tx, receipt: Ref<Purchase>, note: String) -> Result<()> {
    tx.create(&receipt, Purchase::Pending)?;
    tx.call(Request::post("payments", "/charge").json(&note)?, deliver(receipt))
}

#[task]
fn subscribe(tx: &mut Tx, receipt: Ref<Purchase>) -> Result<()> {
    tx.create(&receipt, Purchase::Pending)?;
    tx.call(Request::post("payments", "/charge"), begin_month(receipt))
}

/// It sets a timer for each day.
#[task]
fn begin_month(tx: &mut Tx, receipt: Ref<Purchase>) -> Result<()> {
    for day in 1..=30 {
        tx.schedule_after(std::time::Duration::from_hours(24 * day), purchase(receipt.clone()))?;
    }
    tx.write(receipt).map(|mut it| *it = Purchase::Delivered)
}

/// It would deliver twice if it ran twice.
#[task]
pub fn deliver(tx: &mut Tx, receipt: Ref<Purchase>) -> Result<()> {
    *tx.write(receipt)? = match tx.outcome()? {
        Outcome::Answered(response) if response.is_success() => {
            let mut me = tx.write(Ref::<Customer>::named(tx.caller()))?;
            ranking().remove(tx, &(-me.gems, tx.caller().into()))?;
            me.gems += response.json::<i64>()?;
            ranking().insert(tx, &(-me.gems, tx.caller().into()), ())?;
            tx.emit("sales", tx.caller(), &me.gems)?;
            Purchase::Delivered
        }
        Outcome::Answered(response) => Purchase::Declined(response.status),
        Outcome::Unknown(why) => Purchase::Unknown(why),
    };
    Ok(())
}

#[task]
pub fn purchase(tx: &mut Tx, receipt: Ref<Purchase>) -> Result<Purchase> {
    Ok(Purchase::clone(&*tx.read(receipt)?))
}

/// The caller's gems and rank.
#[task]
pub fn standing(tx: &mut Tx) -> Result<(i64, u64)> {
    let gems = tx.read(Ref::<Customer>::named(tx.caller()))?.gems;
    Ok((gems, ranking().rank(tx, &(-gems, tx.caller().into()))?))
}

/// Emits so many numbers in a row, and is then rejected if it is not to commit.
#[task]
pub fn report(tx: &mut Tx, key: String, from: i64, count: i64, commits: bool) -> Result<()> {
    (from..from + count).try_for_each(|number| tx.emit("sales", &key, &number))?;
    if commits { Ok(()) } else { Err(reject!("as asked")) }
}

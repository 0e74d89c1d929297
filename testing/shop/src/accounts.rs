//! Customers who come, talk, are kicked or banned, and ask to be forgotten.

use std::time::Duration;

use unzoned_api::Handlers;
use unzoned_api::events::{Batch, Event};
use unzoned_api::prelude::*;

#[derive(Object, Serialize, Deserialize, Clone, Default)]
pub struct Customer {
    pub gems: i64,
    pub notes: u64,
}

#[derive(Object, Serialize, Deserialize, Clone)]
pub struct Ban;

/// How each session has ended, by its name.
#[derive(Object, Serialize, Deserialize, Clone, Default)]
pub struct Exits(pub Vec<Leaving>);

/// The caller of each `restock`.
#[derive(Object, Serialize, Deserialize, Clone, Default)]
pub struct Restockers(pub Vec<String>);

pub fn add_to(game: Handlers) -> Handlers {
    let game = game.on_login(arrive).on_leave(depart).before_task(not_banned).on_erase(forget);
    let game = game.task(note).task(say).task(whisper).task(cheat).task(quit).operator(kick).operator(ban);
    let game = game.task(plan).scheduled(remind).cancel_on_erase(remind).scheduled(restock).scheduled(nag);
    game.operator(erase)
        .operator(restockers)
        .operator(is_being_erased)
        .operator(exits)
        .operator(unlisted_batch)
        .watch(watch::anyone, |it: &Customer| it.notes)
}

/// With ids that expire.
pub fn forgetful(game: Handlers) -> Handlers {
    add_to(game).expire_ids_after(Duration::from_secs(80))
}

fn not_banned(tx: &mut Tx, _: &str) -> Result<()> {
    if tx.exists(Ref::<Ban>::named(tx.caller()))? {
        Err(reject!(code = "banned", "you are banned"))
    } else {
        Ok(())
    }
}

fn arrive(tx: &mut Tx, session: &str) -> Result<()> {
    not_banned(tx, session)?;
    let me = Ref::named(tx.caller());
    if tx.exists(&me)? { Ok(()) } else { tx.create(me, Customer::default()) }
}

fn depart(tx: &mut Tx, session: &str, why: Leaving) -> Result<()> {
    let exits = exits_of(session);
    if !tx.exists(&exits)? {
        tx.create(&exits, Exits::default())?;
    }
    tx.write(exits)?.0.push(why);
    Ok(())
}

fn exits_of(session: &str) -> Ref<Exits> {
    Ref::named(format!("of{session}"))
}

fn forget(tx: &mut Tx, account: &str) -> Result<bool> {
    let customer = Ref::<Customer>::named(account);
    if tx.exists(&customer)? {
        tx.delete(customer)?;
    }
    Ok(true)
}

/// Its reply has the text, and how many notes the caller has made.
#[task]
pub fn note(tx: &mut Tx, text: String) -> Result<(String, u64)> {
    let mut me = tx.write(Ref::<Customer>::named(tx.caller()))?;
    me.notes += 1;
    Ok((text, me.notes))
}

#[task]
pub fn say(tx: &mut Tx, room: String, text: String) -> Result<()> {
    tx.join(&room, tx.caller())?;
    tx.send(&room, &format!("{}: {text}", tx.caller()))
}

#[task]
pub fn whisper(tx: &mut Tx, to: String, text: String) -> Result<()> {
    tx.send_to(to, &format!("{}: {text}", tx.caller()))
}

/// Sets three timers: one that is the caller's own business, one that is the shop's, and one that repeats.
#[task]
pub fn plan(tx: &mut Tx, text: String, delay_ms: u64) -> Result<()> {
    let delay = Duration::from_millis(delay_ms);
    tx.schedule_after(delay, remind(tx.caller().into(), text))?;
    tx.schedule_after(delay, restock())?;
    tx.tick_every(delay, nag()).map(drop)
}

#[task]
fn remind(tx: &mut Tx, account: String, text: String) -> Result<()> {
    if text.is_empty() { Err(reject!("there is nothing to say")) } else { tx.send_to(account, &text) }
}

#[task]
fn restock(tx: &mut Tx) -> Result<()> {
    let all = Ref::<Restockers>::named("all");
    if !tx.exists(&all)? {
        tx.create(&all, Restockers::default())?;
    }
    tx.write(all)?.0.push(tx.caller().into());
    Ok(())
}

#[task]
fn nag(tx: &mut Tx) -> Result<()> {
    tx.read(Ref::<Customer>::named(tx.caller())).map(drop)
}

#[task]
pub fn restockers(tx: &mut Tx) -> Result<Vec<String>> {
    Ok(tx.try_read(Ref::<Restockers>::named("all"))?.map(|it| it.0.clone()).unwrap_or_default())
}

#[task]
pub fn cheat(tx: &mut Tx) -> Result<usize> {
    tx.end_sessions(tx.caller(), "caught cheating")
}

#[task]
pub fn quit(tx: &mut Tx) -> Result<()> {
    tx.erase_account(tx.caller())
}

#[task]
pub fn kick(tx: &mut Tx, account: String, reason: String) -> Result<usize> {
    tx.end_sessions(account, &reason)
}

#[task]
pub fn ban(tx: &mut Tx, account: String) -> Result<usize> {
    tx.create(Ref::named(&account), Ban)?;
    tx.end_sessions(account, "you are banned")
}

#[task]
pub fn erase(tx: &mut Tx, account: String) -> Result<()> {
    tx.erase_account(account)
}

#[task]
pub fn is_being_erased(tx: &mut Tx, account: String) -> Result<bool> {
    tx.is_being_erased(account)
}

/// What a session or an id got from a read in format 7, which listed none.
#[task]
pub fn unlisted_batch(_: &mut Tx, key: String) -> Result<Batch<i64>> {
    Ok(Batch { events: vec![Event { part: 8, number: 1, key, at_ms: 0, body: 0 }], more: 0 })
}

#[task]
pub fn exits(tx: &mut Tx, session: String) -> Result<Vec<Leaving>> {
    Ok(tx.try_read(exits_of(&session))?.map(|it| it.0.clone()).unwrap_or_default())
}

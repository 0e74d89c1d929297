//! Tasks that make up the names of their objects, so that no cell can fetch those in advance.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use unzoned::prelude::*;

use crate::{List, append};

#[derive(Object, Serialize, Deserialize, Clone)]
struct Club;

/// Makes a club, and what `after` says with it. The list of that name then grows by one.
#[task]
fn found_club(tx: &mut Tx, after: String) -> Result<()> {
    match after.as_str() {
        "channel" => _ = tx.join(format!("club/{}", tx.insert(Club)?.name()), tx.caller())?,
        "map" => _ = Map::<u8, u8>::named(format!("dues/{}", tx.insert(Club)?.name())).insert(tx, &0, 0)?,
        "dice" => tx.create(Ref::<Club>::named(tx.rng().random::<u64>()), Club)?,
        "time" => tx.create(Ref::<Club>::named(format!("{}.{}", tx.caller(), tx.now_ms())), Club)?,
        _ => return Err(reject!("no club is named after that")),
    }
    append(Ref::<List>::named(after), 0).run(tx).map(drop)
}

#[task]
fn found_club_later(tx: &mut Tx, after: String) -> Result<()> {
    tx.schedule(found_club(after)).map(drop)
}

#[task]
fn found_clubs(tx: &mut Tx, from: u64, to: u64) -> Result<()> {
    let clubs = Vec::from_iter((from..to).map(Ref::<Club>::named));
    tx.prefetch(clubs.iter().map(Ref::for_write))?;
    clubs.iter().try_for_each(|club| tx.create(club, Club))
}

/// Has a bug: every attempt asks for another object, whichever process makes it.
#[task]
fn roam(tx: &mut Tx) -> Result<()> {
    static ATTEMPTS: AtomicU64 = AtomicU64::new(0);
    let name = format!("{}.{}", std::process::id(), ATTEMPTS.fetch_add(1, Relaxed));
    tx.exists(Ref::<Club>::named(name)).map(drop)
}

#[task]
fn roam_later(tx: &mut Tx) -> Result<TimerHandle> {
    tx.schedule(roam())
}

pub fn add_to(game: Game) -> Game {
    game.task(found_club).task(found_club_later).task(found_clubs).task(roam).task(roam_later)
}

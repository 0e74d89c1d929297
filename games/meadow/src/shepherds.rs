//! The players.

use unzoned::prelude::*;

use crate::{Look, MEADOW, SIGHT, after_step};

/// The longest step, along each axis.
const STRIDE: u32 = 20;
/// From how far a shepherd who hides is heard.
pub const EARSHOT: u32 = 80;

#[derive(Object, Codec, Clone)]
pub struct Shepherd {
    pub spot: Spot,
    pub wool: u64,
}

pub fn me(tx: &Tx) -> Ref<Shepherd> {
    Ref::named(tx.caller())
}

/// Puts the caller into the meadow, unless it is there. Replies with its id among those in sight.
#[task]
pub fn arrive(tx: &mut Tx, x: i32, y: i32) -> Result<u64> {
    if !tx.exists(me(tx))? {
        let spot = MEADOW.enter(tx, after_step((0, 0), (x, y)), looks(tx, false))?;
        look_around(tx, &spot)?;
        tx.create(me(tx), Shepherd { spot, wool: 0 })?;
    }
    Ok(tx.read(me(tx))?.spot.id())
}

#[task]
pub fn step(tx: &mut Tx, dx: i32, dy: i32) -> Result<()> {
    if dx.unsigned_abs().max(dy.unsigned_abs()) > STRIDE {
        return Err(reject!("a step is {STRIDE} at most"));
    }
    let spot = &mut tx.write(me(tx))?.spot;
    MEADOW.move_to(tx, spot, after_step(spot.at(), (dx, dy)))?;
    look_around(tx, spot)
}

/// Others see nothing of a shepherd who hides, or only a rustle if they are close.
#[task]
pub fn hide(tx: &mut Tx, hiding: bool) -> Result<()> {
    MEADOW.show(tx, &tx.read(me(tx))?.spot, looks(tx, hiding))
}

/// Leaves the meadow, and the wool with it.
#[task]
pub fn depart(tx: &mut Tx) -> Result<()> {
    remove(tx, tx.caller())
}

pub fn remove(tx: &Tx, account: &str) -> Result<()> {
    let shepherd = Ref::<Shepherd>::named(account);
    MEADOW.leave(tx, &tx.read(&shepherd)?.spot)?;
    MEADOW.close_eye(tx, account)?;
    tx.delete(shepherd)
}

fn look_around(tx: &Tx, spot: &Spot) -> Result<()> {
    MEADOW.set_eye(tx, tx.caller(), Eye::new(spot.at(), SIGHT).tag(tx.caller()))
}

fn looks(tx: &Tx, hiding: bool) -> Looks<Look> {
    let look = Look::Shepherd { name: tx.caller().into(), hiding };
    if hiding { Looks::hidden().to(tx.caller(), look).within(EARSHOT, Look::Rustle) } else { look.into() }
}

//! The creatures. Each has a timer of its own.

use std::time::Duration;

use unzoned::prelude::*;

use crate::{Look, MEADOW, after_step, shepherds};

pub const TICK: Duration = Duration::from_millis(100);
pub const TICKS_TO_GROW_WOOL: u32 = 300;
/// How close a shepherd must be, along each axis.
const ARMS_LENGTH: u32 = 60;
/// A sheep turns back once it is this far from where it was born.
const TETHER: i32 = 200;

#[derive(Object, Codec, Clone)]
pub struct Sheep {
    pub spot: Spot,
    born_at: (i32, i32),
    heading: (i32, i32),
    bare_ticks: u32,
}

/// Adds up to 250 sheep, within the square that has this corner and side.
#[task]
pub fn breed(tx: &mut Tx, count: u32, x: i32, y: i32, side: u16) -> Result<()> {
    let along = || tx.rng().random_range(0..=side.into());
    for _ in 0..count {
        let born_at = after_step((x, y), (along(), along()));
        let spot = MEADOW.enter(tx, born_at, Looks::hidden())?;
        let name = tx.insert(Sheep { spot: spot.clone(), born_at, heading: (1, 1), bare_ticks: 0 })?;
        MEADOW.show(tx, &spot, Look::Sheep { name: name.clone(), woolly: true })?;
        tx.tick_every(TICK, graze(name))?;
    }
    Ok(())
}

#[task]
pub fn graze(tx: &mut Tx, name: Ref<Sheep>) -> Result<()> {
    let Sheep { spot, born_at, heading, bare_ticks } = &mut *tx.write(&name)?;
    if tx.rng().random_ratio(1, 20) {
        let turn = |astray: i32| match astray.abs() > TETHER {
            true => -2 * astray.signum(),
            false => tx.rng().random_range(-2..2) * 2 + 1,
        };
        *heading = (turn(spot.at().0 - born_at.0), turn(spot.at().1 - born_at.1));
    }
    MEADOW.move_to(tx, spot, after_step(spot.at(), *heading))?;
    if *bare_ticks == 1 {
        MEADOW.show(tx, spot, Look::Sheep { name: name.clone(), woolly: true })?;
    }
    *bare_ticks = bare_ticks.saturating_sub(1);
    Ok(())
}

/// Takes the wool of a sheep that is close by. Replies with how much the caller has.
#[task]
pub fn shear(tx: &mut Tx, name: Ref<Sheep>) -> Result<u64> {
    let (mut me, mut sheep) = (tx.write(shepherds::me(tx))?, tx.write(&name)?);
    let (mine, its) = (me.spot.at(), sheep.spot.at());
    if mine.0.abs_diff(its.0).max(mine.1.abs_diff(its.1)) > ARMS_LENGTH {
        return Err(reject!("that sheep is too far away"));
    } else if sheep.bare_ticks > 0 {
        return Err(reject!("that sheep has been shorn"));
    }
    (me.wool, sheep.bare_ticks) = (me.wool + 1, TICKS_TO_GROW_WOOL);
    MEADOW.show(tx, &sheep.spot, Look::Sheep { name, woolly: false })?;
    Ok(me.wool)
}

//! Moving about the sea, and living off it. A sector is an object like any other, and not a server.

use unzoned::prelude::*;

use super::chat::change_channel;
use crate::objects::{Pack, Sector, Ship};
use crate::replies::{Gathered, Sailed};
use crate::turn::Turn;

/// Moves the caller's ship, within its sector or to another. `chat` turns the sector's channel on or off,
/// and it stays so, from sector to sector, until it is given again.
#[task]
pub fn sail(tx: &mut Tx, sector: Ref<Sector>, x: i32, y: i32, chat: Option<bool>) -> Result<Sailed> {
    let turn = Turn::new(tx);
    let mut ship = turn.write(turn.my::<Ship>())?;
    if ship.sector != sector {
        turn.write(&ship.sector)?.ships -= 1;
        turn.write(&sector)?.ships += 1;
    }
    let ships = turn.read(&sector)?.ships;
    let chat = chat.unwrap_or(ship.chat);
    change_channel(tx, ship.chat.then_some(&ship.sector), chat.then_some(&sector))?;
    (ship.sector, ship.x, ship.y, ship.chat) = (sector, x, y, chat);
    Ok(Sailed { ships, seen: turn.seen() })
}

/// Takes one ore from the sector that the caller's ship is in.
#[task]
pub fn gather(tx: &mut Tx) -> Result<Gathered> {
    let turn = Turn::new(tx);
    let ship = turn.read(turn.my::<Ship>())?;
    let mut pack = turn.write(turn.my::<Pack>())?;
    let mut sector = turn.write(&ship.sector)?;
    pack.ore += 1;
    sector.gathered += 1;
    Ok(Gathered { ore: pack.ore, gathered: sector.gathered, seen: turn.seen() })
}

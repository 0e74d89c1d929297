//! Hooks, which the game has only if `TESTBED_GRACE_MS` is set.

use std::time::Duration;

use unzoned::prelude::*;

use crate::{List, change};

/// The list `expiries` has the time of each.
fn depart(tx: &mut Tx, _session: &str, _why: Leaving) -> Result<()> {
    change(tx, &Ref::<List>::named("expiries"), |list| list.entries.push(tx.now_ms()))
}

pub fn add_to(game: Game) -> Game {
    let Ok(grace_ms) = std::env::var("TESTBED_GRACE_MS") else { return game };
    game.on_leave(depart).grace_period(Duration::from_millis(grace_ms.parse().expect("it is a number")))
}

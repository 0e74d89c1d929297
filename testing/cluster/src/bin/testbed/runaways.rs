//! A handler that runs away only on the extra threads of a busy leader.

use std::hint::black_box;
use std::thread;

use unzoned::prelude::*;

use crate::{Wallet, change};

/// Adds a gold piece. On an extra thread it then never returns, and elsewhere it commits.
#[task]
fn stray(tx: &mut Tx, wallet: Ref<Wallet>, how: String) -> Result<u64> {
    change(tx, &wallet, |wallet| wallet.gold += 1)?;
    if !thread::current().name().is_some_and(|name| name.starts_with("run-")) {
        return Ok(0);
    }
    match how.as_str() {
        "overflow" => Ok(descend(0)),
        "block" => loop {
            thread::park();
        },
        _ => loop {
            std::hint::spin_loop();
        },
    }
}

fn descend(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(descend(depth + 1)) + 1 }
}

pub fn add_to(game: Game) -> Game {
    game.task(stray)
}

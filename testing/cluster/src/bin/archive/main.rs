//! The game that the tests of stored data play. `ARCHIVE_BUILD` says which build it is. Two are of another game, the market.

mod builds;
mod collections;
mod unindexed;

use std::process::ExitCode;

fn main() -> ExitCode {
    let game = collections::add_to(unzoned::Game::new());
    match std::env::var("ARCHIVE_BUILD").as_deref() {
        Ok("wider") => builds::wider::add_to(game).task(builds::wider::knight),
        Ok("reworked") => builds::reworked::add_to(game),
        Ok("market") => market::game(),
        Ok("unindexed") => unindexed::game(),
        _ => builds::first::add_to(game),
    }
    .main()
}

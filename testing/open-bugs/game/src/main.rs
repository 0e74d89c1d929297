//! The game that the cases of open bugs play.

mod bulk;
mod counters;
mod mistakes;
mod sets;
mod timers;

use std::time::{Duration, Instant};

use unzoned::prelude::*;

/// Stands for any sum that takes a while.
fn compute_for(time: Duration) {
    let began = Instant::now();
    while began.elapsed() < time {}
}

fn main() -> std::process::ExitCode {
    let parts = [bulk::install, counters::install, mistakes::install, sets::install, timers::install];
    parts.into_iter().fold(Game::new(), |game, install| install(game)).main()
}

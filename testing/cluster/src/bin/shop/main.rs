//! The game of `unzoned-shop`. `SHOP_PAYMENTS` and `SHOP_MIRROR` are the URLs of the services that it lists.
//! With `SHOP_UNTRACKED` it has only the tasks to be timed, `unlisted_batch` and those of this file, and tracks no accounts. With `SHOP_PATIENT` a try may take
//! minutes. With `SHOP_KEYED` the keys of its sales are accounts.

mod loads;
mod measure;

use std::process::ExitCode;
use std::time::Duration;

use unzoned::outside::{Request, Service};
use unzoned::prelude::*;

/// A call that needs no object of the game's.
#[task]
fn ping(tx: &mut Tx) -> Result<()> {
    tx.call(Request::post("payments", "/ping").segment(tx.caller()), pong())
}

#[task]
fn pong_later(tx: &mut Tx) -> Result<()> {
    tx.schedule_after(Duration::from_hours(1), pong()).map(drop)
}

#[task]
fn pong(_: &mut Tx) -> Result<()> {
    Ok(())
}

fn main() -> ExitCode {
    if std::env::args().nth(1).is_some_and(|command| command == "measure") {
        measure::main();
        return ExitCode::SUCCESS;
    }
    let timeout = Duration::from_secs(if std::env::var_os("SHOP_PATIENT").is_some() { 300 } else { 1 });
    let service = |variable: &str| {
        let url = std::env::var(variable).unwrap_or("http://unset.invalid".into());
        Service::at(url).header("x-secret", variable).timeout(timeout)
    };
    let shop =
        Game::from(unzoned_shop::game(service("SHOP_PAYMENTS"))).service("mirror", service("SHOP_MIRROR"));
    let shop =
        if std::env::var_os("SHOP_KEYED").is_some() { shop.erase_events_by_key("sales") } else { shop };
    // A game is known by the crate of its first task.
    let untracked =
        Game::new().task(unzoned_shop::accounts::note).service("payments", service("SHOP_PAYMENTS"));
    let untracked = untracked.operator(unzoned_shop::accounts::unlisted_batch);
    let game = if std::env::var_os("SHOP_UNTRACKED").is_some() { untracked } else { shop };
    loads::add_to(game.task(ping).task(pong_later).scheduled(pong)).main()
}

//! A game that uses what a studio needs around its rules. The test kit, the simulator and real clusters all play it.

pub mod accounts;

use unzoned_api::Handlers;

pub fn add_to(game: Handlers) -> Handlers {
    accounts::add_to(game)
}

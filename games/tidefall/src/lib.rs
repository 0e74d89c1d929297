//! Tidefall: ships, guilds, trade and raids, all in one world.
//!
//! This is Unzoned's reference game. Start with [`objects`] for what the world is made of, and go on to
//! [`tasks`] for what players can do. Nothing here knows where an object is, or how many servers there are.

mod lore;
pub mod objects;
pub mod operator;
pub mod replies;
mod size;
pub mod tasks;
mod turn;
pub mod views;

pub use lore::Lore;
pub use size::Size;
pub use turn::Seen;

use tasks::{auction, chat, combat, crafting, guilds, sailing, trade};
use unzoned::Game;

/// The whole game: every task, who may start it, and what may be watched.
pub fn game() -> Game {
    views::add_to(Game::new())
        .task(sailing::sail)
        .task(sailing::gather)
        .task(chat::say)
        .task(combat::strike)
        .task(combat::broadside)
        .task(combat::hit_boss)
        .task(crafting::craft)
        .task(crafting::quest)
        .task(crafting::retune)
        .task(trade::inspect)
        .task(trade::buy)
        .task(guilds::deposit)
        .task(guilds::withdraw)
        .task(guilds::join)
        .task(auction::bid)
        .task(auction::close_lot)
        .scheduled(auction::settle)
        .operator(operator::charter)
        .operator(operator::begin_seeding)
        .operator(operator::seed)
        .operator(operator::finish_seeding)
        .operator(operator::survey)
        .message::<chat::Said>()
}

//! A cluster runtime for games. Write plain handlers over plain structs; each runs as one transaction
//! against one replicated world, however many machines hold it.
//!
//! ```no_run
//! use unzoned::prelude::*;
//!
//! #[derive(Object, Serialize, Deserialize, Clone)]
//! struct Player { gold: u64 }
//!
//! #[task]
//! fn pay(tx: &mut Tx, to: Ref<Player>, gold: u64) -> Result<u64> {
//!     let mut me = tx.write(Ref::<Player>::named(tx.caller()))?;
//!     me.gold = me.gold.checked_sub(gold).ok_or(reject!("not enough gold"))?;
//!     tx.write(to)?.gold += gold;
//!     Ok(me.gold)
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     Game::new().task(pay).main()
//! }
//! ```
//!
//! That program is a whole server: `cargo run -- dev` starts it, and `--help` lists its other commands.

mod cli;
mod game;
pub mod testing;

pub use game::Game;
pub use unzoned_api::*;

/// What nearly every file of a game uses. Deriving `Serialize` also needs `serde` among its dependencies.
pub mod prelude {
    pub use unzoned_api::prelude::*;

    pub use crate::Game;
}

// The fuzzer brings an allocator that counts.
#[cfg(all(feature = "allocator", not(fuzzing)))]
#[global_allocator]
static ALLOCATOR: unzoned_node::Allocator = unzoned_node::Allocator;

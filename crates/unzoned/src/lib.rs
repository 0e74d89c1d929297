//! A cluster runtime for games. Write plain functions over plain structs. Each call is one durable transaction
//! against one world, however many machines hold it.
//!
//! This page is a tour. The repository's `docs/start/tutorial.md` goes from an empty folder to three nodes.
//!
//! # Objects and tasks
//!
//! The world is made of [`Object`](trait@Object)s, each named by a [`Ref`]. Players call [`task`]s, which reach objects through
//! a [`Tx`]. If a task returns an error, such as one from [`reject!`], nothing that it did has happened. A
//! [`Game`] lists the tasks.
//!
//! ```no_run
//! use unzoned::prelude::*;
//!
//! #[derive(Object, Serialize, Deserialize, Clone)]
//! struct Purse { gold: u64 }
//!
//! #[task]
//! fn pay(tx: &mut Tx, to: Ref<Purse>, gold: u64) -> Result<u64> {
//!     let mut mine = tx.write(Ref::<Purse>::named(tx.caller()))?;
//!     mine.gold = mine.gold.checked_sub(gold).ok_or(reject!("not enough gold"))?;
//!     tx.write(to)?.gold += gold;
//!     Ok(mine.gold)
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     Game::new().task(pay).main()
//! }
//! ```
//!
//! That program is a whole server: `cargo run -- dev` starts it, and `--help` lists its other commands.
//!
//! Reason as if the world ran one task at a time, and keep one rule: **act only through `tx`**. A handler may
//! be started several times, on any machine, before one attempt counts. So the [time](Tx::now_ms) and
//! [random numbers](Tx::rng) come from `tx` too, and errors are passed on with `?`.
//!
//! # The rest of a game
//!
//! Whatever else a handler does is part of its transaction.
//!
//! ```
//! use std::time::Duration;
//! use unzoned::prelude::*;
//!
//! #[derive(Object, Serialize, Deserialize, Clone)]
//! struct Boss { hp: u32, weakness: String }
//!
//! #[task]
//! fn hit(tx: &mut Tx) -> Result<()> {
//!     let mut boss = tx.write(Ref::<Boss>::singleton())?;
//!     boss.hp -= 1;
//!     if boss.hp == 0 {
//!         drop(boss);
//!         tx.delete(Ref::<Boss>::singleton())?;
//!         // A collection, a message to a channel, and a timer.
//!         Map::<String, u32>::named("kills").update(tx, &tx.caller().into(), |kills| {
//!             *kills.get_or_insert(0) += 1;
//!         })?;
//!         tx.send("news", &format!("{} has slain the boss", tx.caller()))?;
//!         tx.schedule_after(Duration::from_mins(5), spawn())?;
//!     }
//!     Ok(())
//! }
//!
//! #[task]
//! fn spawn(tx: &mut Tx) -> Result<()> {
//!     tx.create(Ref::singleton(), Boss { hp: 2, weakness: "fire".into() })
//! }
//!
//! let game = Game::new()
//!     .task(hit)
//!     .scheduled(spawn)
//!     .on_new_world(|tx| spawn().run(tx))
//!     .on_login(|tx, _session| tx.join("news", tx.caller()).map(drop))
//!     .watch(watch::anyone, |boss: &Boss| boss.hp);
//!
//! // The test kit plays it in memory.
//! let world = unzoned::testing::World::new(game);
//! let (ann, bob, boss) = (world.player("ann"), world.player("bob"), Ref::<Boss>::singleton());
//! let mut heard = bob.listen();
//!
//! ann.call(hit()).unwrap();
//! assert_eq!(bob.watch(&boss), Ok(Some(1)));
//! ann.call(hit()).unwrap();
//! assert_eq!(heard.messages::<String>(), ["ann has slain the boss"]);
//! world.advance(Duration::from_mins(5));
//! assert_eq!(bob.watch(&boss), Ok(Some(2)));
//! ```
//!
//! | to | see |
//! |---|---|
//! | read, write, create and delete objects | [`Tx::read`], [`Tx::write`], [`Tx::create`], [`Tx::delete`] |
//! | do something later, or again and again | [`Tx::schedule_after`], [`Tx::schedule_every`] |
//! | keep a leaderboard, a market or a queue | [`collections`] |
//! | show objects to players as they change | [`watch`](mod@watch) |
//! | find objects by their fields, and show a list as it changes | [`indexes`], [`live`] |
//! | send messages to one player or to many | [`Tx::send_to`], [`Tx::join`], [`Tx::send`] |
//! | know when players come and go | [`Game::on_login`], [`Game::on_leave`] |
//! | change a type that is already stored | [`Object`](trait@Object) |
//! | tell rejections apart | [`code`] |
//! | test all of that | [`testing`] |

#![warn(missing_docs)]

mod cli;
mod game;
pub mod testing;

pub use game::Game;
pub use unzoned_api::*;
pub use unzoned_node::Stoppable;

/// What nearly every file of a game uses. Deriving `Serialize` also needs `serde` among its dependencies.
pub mod prelude {
    pub use unzoned_api::prelude::*;

    pub use crate::Game;
}

// The fuzzer brings an allocator that counts, and the unit tests stand for a game that has its own.
#[cfg(all(feature = "allocator", not(fuzzing), not(test)))]
#[global_allocator]
static ALLOCATOR: unzoned_node::Allocator = unzoned_node::Allocator;

//! Tests a game's handlers in `cargo test`, against a world in memory. No threads, sockets or disks.
//!
//! ```
//! use std::time::Duration;
//! use unzoned::prelude::*;
//! use unzoned::testing::World;
//!
//! #[derive(Object, Serialize, Deserialize, Clone)]
//! struct Field { ripe: bool }
//!
//! #[task]
//! fn sow(tx: &mut Tx) -> Result<()> {
//!     let field = Ref::named(tx.caller());
//!     tx.create(&field, Field { ripe: false })?;
//!     tx.schedule_after(Duration::from_secs(3600), ripen(field))?;
//!     Ok(())
//! }
//!
//! #[task]
//! fn ripen(tx: &mut Tx, field: Ref<Field>) -> Result<()> {
//!     tx.write(field)?.ripe = true;
//!     Ok(())
//! }
//!
//! let world = World::new(Game::new().task(sow).scheduled(ripen));
//! let (ann, field) = (world.player("ann"), Ref::<Field>::named("ann"));
//!
//! ann.call(sow()).unwrap();
//! assert_eq!(ann.call(ripen(field.clone())).unwrap_err().code, "forbidden");
//! assert!(!world.read(&field).ripe);
//!
//! world.advance(Duration::from_secs(3600));
//! assert!(world.read(&field).ripe);
//! ```
//!
//! The handlers run through the same boundary as in a cell, so arguments, replies and objects are really
//! encoded, and every limit and rejection is the real one. As in a cell, a handler is started more than once:
//! every object begins elsewhere. If its attempts disagree, or never settle on which objects they want, the test
//! fails and says how. `docs/game/testing.md` has the details.

mod ear;
mod events;
mod player;
mod rehearsal;
mod services;
mod sessions;
mod shelf;
mod stage;
mod sweeps;
mod tracking;
mod world;

pub use ear::{Delivery, Ear};
pub use player::Player;
pub use stage::Unheard;
pub use unzoned_api::host::Rejection;
pub use world::{Options, Snapshot, World};

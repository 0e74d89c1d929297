//! All that a handler can see.
//!
//! A game is a set of [`Object`] types and a set of [`task`]s. Each task is a plain function that runs as
//! one transaction, a [`Tx`], and reaches objects through [`Ref`]s. All of its changes happen, or none.
//!
//! ```
//! use unzoned_api::prelude::*;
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
//! let game = unzoned_api::Handlers::new().task(pay);
//! ```
//!
//! A handler may be started several times before one attempt counts, so it must act only through `tx`.
//! `docs/game/handlers.md` specifies every case.

#![warn(missing_docs)]

// For the derives in this crate.
extern crate self as unzoned_api;

mod accounts;
#[doc(hidden)]
pub mod annotations;
mod arguments;
mod boundary;
mod builtin;
mod cached;
pub mod channels;
#[allow(missing_docs, reason = "most of it is public for the derive's output only")]
mod codec;
pub mod collections;
mod depth;
mod encoding;
mod error;
pub mod events;
mod guards;
mod guessable;
mod handlers;
mod handles;
mod hooks;
pub mod host;
pub mod indexes;
pub mod live;
mod logic;
mod mend;
mod nesting;
mod numbering;
mod object;
pub mod outside;
mod overflow;
mod panics;
mod periods;
mod prefetch;
mod random;
mod reference;
mod schema;
pub mod shape;
pub mod space;
mod storable;
#[doc(hidden)]
pub mod sweeps;
mod task;
mod timer_handle;
mod timers;
mod touched;
mod tx;
mod updating;
mod value;
pub mod watch;
mod which_world;

pub use accounts::{ERASED, Unsigned};
pub use boundary::Leaving;
/// A field of raw bytes. Unlike `Vec<u8>` it is stored as one MessagePack `bin`, and cloned without a copy.
pub use bytes::Bytes;
pub use error::{Error, Result, code};
pub use guards::{ReadGuard, WriteGuard};
pub use handlers::Handlers;
pub use object::{Object, has_codec};
pub use rand;
pub use random::Random;
pub use reference::{Name, Need, Ref};
pub use schemars;
pub use storable::Storable;
pub use task::{Handler, Task};
pub use timer_handle::TimerHandle;
pub use tx::Tx;
pub use unzoned_base::{Key, SLOTS, Slot};
pub use unzoned_macros::{Codec, Indexable, Object, map_key, task};

/// The name also stands for the derive of `schemars`. Ours takes the place of that only if this is imported with `*`.
mod schema_trait {
    pub use schemars::JsonSchema;
}

/// What nearly every file of a game uses. Deriving `Serialize` also needs `serde` among its dependencies.
pub mod prelude {
    pub use rand::Rng as _;
    // The derive finds its crate by this name, so a game need not depend on it.
    pub use schemars;
    pub use serde::{Deserialize, Serialize};
    pub use unzoned_macros::{Codec, Indexable, JsonSchema, map_key, task};

    pub use crate::collections::{Map, Page, Queue, RankedMap, SortedMap};
    pub use crate::indexes::{Cursor, Found};
    pub use crate::schema_trait::*;
    pub use crate::space::{Eye, Looks, Space, Spot};
    pub use crate::{Bytes, Leaving, Object, Ref, Result, Task as _, TimerHandle, Tx, live, reject, watch};
}

/// For the macros' output only.
#[doc(hidden)]
pub mod __private {
    pub use unzoned_macros::{DerivedKey, remove};
    pub use {inventory, serde};

    pub use crate::__field_default as field_default;
    pub use crate::panics::install_hook as silence_game_panics;
    pub use crate::schema::{Keeps, Reading, version_before};
    pub use crate::task::Outcome;

    pub fn nothing() {}

    pub fn always<T>(_: &T) -> bool {
        true
    }

    pub mod codec {
        pub use crate::codec::proof::{Proof, Prover, Unproved};
        pub use crate::codec::{Changes, Codec, Input, Sink, deepest};
    }
}

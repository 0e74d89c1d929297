//! Finding objects by their fields. Declare an index on the type, and every task keeps it, in its own transaction.
//!
//! ```
//! use unzoned_api::prelude::*;
//!
//! #[derive(Object, Codec, Clone)]
//! #[index(by_price = (kind, price), by_title = unique(title))]
//! struct Listing { kind: u32, price: u64, title: String }
//!
//! #[task]
//! fn cheapest(tx: &mut Tx, kind: u32, at_most: u64, after: Option<Cursor>) -> Result<Found<Listing>> {
//!     Listing::by_price().prefix(kind).range(..=at_most).after(after).page(tx, 20)
//! }
//!
//! let game = unzoned_api::Handlers::new().indexes::<Listing>().task(cheapest);
//! ```
//!
//! An index is a tree of ordinary objects, so a query keeps the same promises as a read. `docs/game/indexes.md` specifies every case.

// The rest of the crate knows this folder only through `Upkeep`, which is set here.
mod catalog;
mod declared;
mod lifecycle;
mod order;
mod query;
mod search;
mod upkeep;

#[doc(hidden)]
pub use self::declared::Declaration;
pub use self::declared::Indexed;
use self::declared::{Declared, Index};
#[doc(hidden)]
pub use self::lifecycle::DROP_INDEX;
#[doc(hidden)]
pub use self::order::write_variant;
pub use self::order::{AsField, Indexable, Ranged};
pub use self::query::{Found, Query};
pub use self::search::{Cursor, MAX_FOUND};
use crate::Handlers;
use crate::handlers::Upkeep;

impl Handlers {
    /// Keeps the indexes that the type declares. See `unzoned::Game::indexes`.
    #[track_caller]
    pub fn indexes<T: Indexed>(self) -> Handlers {
        self.add_indexes(T::KIND, T::INDEXES.len(), Index::new::<T>)
    }

    #[track_caller]
    fn add_indexes(mut self, kind: &str, count: usize, index: fn(usize) -> Index) -> Handlers {
        let indexes = &mut self.registry_mut::<Declared>().indexes;
        assert!(indexes.iter().all(|it| it.kind != kind), "the indexes of `{kind}` are registered twice");
        indexes.extend((0..count).map(index));
        for index in (0..count).map(index) {
            self.add_sweep(index.name.clone(), Box::new(lifecycle::Fill(index)));
        }
        self.had_indexes(kind)
    }

    /// Lets this build into a world that has had indexes of this kind. See `unzoned::Game::had_indexes`.
    pub fn had_indexes(mut self, kind: &str) -> Handlers {
        let upkeep = self.upkeep.get_or_insert(Upkeep {
            kinds: Vec::new(),
            open_world: lifecycle::open_world,
            follow_changes: |tx| upkeep::catch_up(tx, &|kind| tx.handlers.heeds_indexes_of(kind)),
        });
        if !upkeep.kinds.iter().any(|it| it == kind) {
            upkeep.kinds.push(kind.into());
        }
        self.add_builtins(&lifecycle::TASKS);
        self
    }

    /// Each index's name, such as `listing.by_price`, and its definition.
    pub fn declared_indexes(&self) -> impl Iterator<Item = (&str, &str)> {
        let indexes = self.registry::<Declared>().into_iter().flat_map(|it| &it.indexes);
        indexes.map(|index| (&*index.name, &*index.definition))
    }

    /// The indexes that must be filled again after the revision is raised, each with this build's.
    #[doc(hidden)]
    pub fn converted_indexes(&self) -> impl Iterator<Item = (&str, u16)> {
        let indexes = self.registry::<Declared>().into_iter().flat_map(|it| &it.indexes);
        indexes.filter(|it| it.declaration.is_converted).map(|it| (&*it.name, self.stamp.revision))
    }

    /// Splits the indexes' objects at four entries, so that a small test reaches every path.
    #[doc(hidden)]
    pub fn with_tiny_indexes(mut self) -> Handlers {
        self.registry_mut::<Declared>().has_tiny_objects = true;
        self
    }
}

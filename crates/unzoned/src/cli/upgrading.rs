//! Shows stored objects as this build's types and upgrades read them.

use std::cell::RefCell;

use anyhow::{Result, bail};
use unzoned_api::host::probe::Upgrades;
use unzoned_api::{Bytes, Handlers, Key};

pub(super) struct Upgrading {
    upgrades: Upgrades,
    /// How many objects this build could not read, and why not the first.
    unread: RefCell<Option<(u64, String)>>,
}

impl Upgrading {
    pub fn new(game: &Handlers) -> Upgrading {
        Upgrading { upgrades: Upgrades::of(game), unread: RefCell::default() }
    }

    /// The object as this build would store it. One that it cannot read stays as it is, and fails [`Upgrading::finish`].
    pub fn upgrade(&self, key: &Key, bytes: Bytes) -> Bytes {
        self.upgrades.apply(key, &bytes).unwrap_or_else(|why| {
            self.unread.borrow_mut().get_or_insert((0, why)).0 += 1;
            bytes
        })
    }

    /// `otherwise` says how to do without upgrades.
    pub fn finish(&self, otherwise: &str) -> Result<()> {
        let Some((count, why)) = self.unread.take() else { return Ok(()) };
        bail!(
            "this build cannot read {count} of the values, so those are as they were stored. Use the build that wrote them \
             or a later one, or {otherwise}. The first: {}",
            super::output::harmless(&why)
        )
    }
}

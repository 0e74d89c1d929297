//! The indexes that the world has. This one object is read by each task that changes an indexed kind, and by each query.
//!
//! ```text
//!              a sweep begins            it ends
//!   not kept -----------------> kept -------------> kept, and whole     (a new world starts here)
//!       ^                         |                        |
//!       +-------------------------+---- it is dropped -----+
//! ```
//!
//! A recovery may have lost commits, so after one no index is whole until it is filled again. Nor is any in a salvage.
//! And if a function of the game's reads an index's fields, it is whole only for the revisions up to the one that listed them.
//!
//! A build that cannot keep an index which is listed here changes no object of that kind. One that would not even look
//! here is shut out of the cluster before an index is listed: see [`Host::all_heed_indexes_of`](crate::host::Host::all_heed_indexes_of).

use serde::{Deserialize, Serialize};

use super::declared::{Declared, Index};
use crate::boundary::INDEXES_KEY;
use crate::collections::KeySet;
use crate::{Error, Key, Object, ReadGuard, Ref, Result, Tx, code, reject, sweeps};

pub(super) const TREE_KIND: &str = "@index";

/// It exists only while it lists any.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Catalog {
    indexes: Vec<Kept>,
}

impl Object for Catalog {
    const KIND: &'static str = INDEXES_KEY;
}

/// An index that every change keeps up to date.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Kept {
    pub kind: String,
    pub name: String,
    pub definition: String,
    /// The root. An index that is filled again gets another, so that the old one can be cleared meanwhile.
    pub tree: Key,
    /// It has the objects from before it was kept too.
    #[serde(rename = "is_whole")]
    pub is_filled: bool,
    /// The world's last recovery, when the filling began.
    #[serde(default)]
    pub recovery: u64,
    /// The lowest of the builds that have listed objects here. It is kept only if a field is [converted](super::Declaration).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u16>,
}

/// The catalog as a task has read it.
pub(super) struct Listed(Option<ReadGuard<Catalog>>);

impl Listed {
    pub fn read(tx: &Tx<'_>) -> Result<Listed> {
        tx.try_read(Ref::singleton()).map(Listed)
    }

    pub fn all(&self) -> &[Kept] {
        self.0.as_ref().map_or(&[], |catalog| &catalog.indexes)
    }

    /// `None` too if the world has another index of that name.
    pub fn find(&self, index: &Index) -> Option<&Kept> {
        self.all().iter().find(|kept| kept.name == index.name && kept.definition == index.definition)
    }
}

pub(super) fn change<R>(tx: &Tx<'_>, change: impl FnOnce(&mut Vec<Kept>) -> R) -> Result<R> {
    let place = Ref::<Catalog>::singleton();
    let mut catalog = tx.try_write(&place)?.as_deref().cloned().unwrap_or_default();
    let outcome = change(&mut catalog.indexes);
    tx.remove(place.key())?;
    if !catalog.indexes.is_empty() {
        tx.put(place.key(), catalog)?;
    }
    Ok(outcome)
}

pub(super) fn unfilled(name: &str) -> Error {
    reject!(
        code = code::UNINDEXED,
        "the index `{name}` has not been filled yet: an operator does that with `sweep {name}`"
    )
}

impl Kept {
    /// Fails unless the index has each object under the key that this build gives it.
    pub fn check_whole(&self, tx: &Tx<'_>, index: &Index) -> Result<()> {
        let name = &self.name;
        let since = match self.is_filled {
            false => return Err(unfilled(name)),
            true if self.recovery < tx.handlers.start().recovery => "a recovery",
            true if self.is_of_a_lower_revision(tx, index) => {
                "the revision was raised, as a function reads one of its fields"
            }
            true => return Ok(()),
        };
        Err(reject!(
            code = code::UNINDEXED,
            "the index `{name}` may lack objects since {since}: an operator makes it anew with `sweep {name} --again`"
        ))
    }

    pub fn is_of_a_lower_revision(&self, tx: &Tx<'_>, index: &Index) -> bool {
        index.revision(tx).is_some_and(|own| own > self.revision.unwrap_or(0))
    }

    /// From now on no build takes it for whole, until a new sweep has filled it.
    pub fn spoil(&self, tx: &Tx<'_>) -> Result<()> {
        if self.is_filled {
            self.update(tx, |it| it.is_filled = false)?;
        }
        sweeps::forget(tx, &self.name)
    }

    fn update(&self, tx: &Tx<'_>, update: impl Fn(&mut Kept)) -> Result<()> {
        change(tx, |all| all.iter_mut().filter(|it| it.name == self.name).for_each(update))
    }

    /// This build lists objects. A higher revision that has filled the index might read those in another way.
    /// That holds also if this one has no function for the field yet.
    pub fn note_revision(&self, tx: &Tx<'_>) -> Result<()> {
        let revision = Some(tx.handlers.stamp.revision);
        if revision < self.revision {
            self.update(tx, |it| it.revision = revision)?;
        }
        Ok(())
    }

    pub fn keys<'t, 'a>(&self, tx: &'t Tx<'a>) -> KeySet<'t, 'a> {
        KeySet::new(tx, self.tree.clone(), Declared::of(tx).has_tiny_objects)
    }

    /// Fails unless this build declares just this index.
    pub fn declared<'a>(&self, tx: &Tx<'a>) -> Result<&'a Index> {
        let Kept { kind, name, definition, .. } = self;
        Declared::of(tx).named(name).filter(|it| it.definition == *definition).ok_or_else(|| {
            reject!(
                code = code::OUTDATED,
                "the world has the index `{name}` on {definition}, and this build has not, so it cannot change any \
                 `{kind}`: run the build that has it, or give it up with `drop-index {name}`"
            )
        })
    }

    /// For when an index and an object are found to disagree. The object may be a player's, and so is not named.
    #[cold]
    pub fn damage(&self) -> Error {
        reject!(
            code = code::UNINDEXED,
            "the index `{0}` disagrees with an object, as it may if a field has changed its meaning, or its \
             `since` is wrong: an operator makes it anew with `sweep {0} --again`",
            self.name
        )
    }
}

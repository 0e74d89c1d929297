//! Reads stored objects as a task would, for tools that have bytes and no world.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::sorted::{Lists, sorted};
use super::stored_type::StoredType;
use super::{Reading, Stamp, Stored};
use crate::{Handlers, Key, Result, panics};

/// The latest type of each kind of object in this program.
pub struct Upgrades {
    stamp: Stamp,
    types: BTreeMap<&'static str, StoredType>,
}

impl Upgrades {
    /// For this build of the game.
    pub fn of(game: &Handlers) -> Upgrades {
        let mut types = Vec::from_iter(StoredType::objects().filter(|it| !it.name.starts_with(['@', '$'])));
        types.sort_by_key(|it| it.version);
        let types = types.into_iter().map(|it| (it.name, it)).collect();
        Upgrades { stamp: game.stamp, types }
    }

    /// Whether two stored values of an object differ in no more than the order of their maps and hashed sets. Only a type can
    /// tell a set from a list.
    pub fn are_alike(&self, key: &Key, one: &Bytes, other: &Bytes) -> bool {
        let plain = |bytes, lists| {
            let stored = Stored::of(bytes);
            Some((stored.version, sorted(stored.body, lists)?))
        };
        let typed = |bytes| {
            let latest = self.types.get(key.kind())?;
            let marked =
                panics::contain(latest.name, || (latest.marked)(Reading::new(bytes, self.stamp, key)));
            sorted(&marked.ok()??, Lists::Marked)
        };
        let agree = |lists| plain(one, lists).is_some_and(|it| Some(it) == plain(other, lists));
        // The first test keeps in view whatever the type would not read.
        agree(Lists::All) && (agree(Lists::Marked) || typed(one).is_some_and(|it| Some(it) == typed(other)))
    }

    /// The object as its latest type would store it, or else why that cannot read it. One of the runtime's, or of a kind that
    /// has no type, stays as it is.
    pub fn apply(&self, key: &Key, bytes: &Bytes) -> Result<Bytes, String> {
        let Some(latest) = self.types.get(key.kind()) else {
            return Ok(bytes.clone());
        };
        match panics::contain(latest.name, || (latest.upgrade)(Reading::new(bytes, self.stamp, key))) {
            Ok(Some(body)) => Ok([&self.stamp.with_version(latest.version)[..], &body].concat().into()),
            Ok(None) => Ok(bytes.clone()),
            Err(error) => Err(error.into_rejection().message),
        }
    }
}

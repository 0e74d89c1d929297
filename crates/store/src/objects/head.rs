//! How one object is stored.
//!
//! A task changes a few bytes of an object of some kilobytes, and an online player's objects change again
//! before every checkpoint. So a large object has two parts. Its *bulk* is an old version, and is seldom
//! written. Its *head* says where that lies, and holds one delta with all that has changed since. A checkpoint joins new
//! deltas to that one, and neither reads nor writes the bulk until half of the object has changed.

use serde::{Deserialize, Serialize};
use unzoned_base::Key;
use unzoned_wire::disk::{Damaged, Patched, Stored};

use super::files::{Reader, Span};
use crate::error::{Result, Trouble};

/// A smaller object is all in its head.
pub(super) const BULKY_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
pub(crate) enum Head {
    Whole(Stored),
    Split { bulk: Span, patched: Patched },
}

impl Head {
    pub(super) fn decode(key: &Key, bytes: &[u8]) -> Result<Head> {
        postcard::from_bytes(bytes)
            .map_err(|_| Trouble::Damaged(format!("the head of {key} cannot be decoded")))
    }

    pub(super) fn bulk(&self) -> Option<Span> {
        match *self {
            Head::Whole(_) => None,
            Head::Split { bulk, .. } => Some(bulk),
        }
    }

    pub(super) fn assemble(self, key: &Key, bulks: &mut Reader) -> Result<Stored> {
        match self {
            Head::Whole(stored) => Ok(stored),
            Head::Split { bulk, patched: Patched { stamp, delta } } => {
                Ok(Stored { stamp, bytes: delta.apply(&bulks.read(bulk)?).map_err(misfit(key))?.into() })
            }
        }
    }
}

pub(crate) fn misfit(key: &Key) -> impl Fn(Damaged) -> Trouble {
    move |damage| Trouble::Damaged(format!("{key}: {}", damage.0))
}

/// Where a slot's keys begin, in a run.
pub(super) fn slot_start(slot: u32) -> [u8; 2] {
    (slot as u16).to_be_bytes()
}

/// A key as runs have it. They sort by slot, and then by name.
pub(super) fn sortable(key: &Key) -> Vec<u8> {
    [&slot_start(key.slot().0), key.as_str().as_bytes()].concat()
}

pub(crate) fn key_of(sortable: &[u8]) -> Result<Key> {
    let name = sortable.get(2..).and_then(|name| str::from_utf8(name).ok());
    name.map(Key::from)
        .ok_or_else(|| Trouble::Damaged(format!("the key {} is malformed", sortable.escape_ascii())))
}

//! How one object lies in the tree.
//!
//! A task changes a few bytes of an object of some kilobytes, and an online player's objects change again
//! before every checkpoint. So a large object is two records. Its *bulk* is an old version, and is seldom
//! written. Its *head* holds one delta with all that has changed since. A checkpoint joins new deltas to
//! that one, and neither reads nor writes the bulk until half of the object has changed.

use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_cell::disk::{Changes, Damaged, Delta, Patched, Stored};

use super::keys::Generation;
use super::tree::{Batch, View};
use crate::error::{Result, Trouble};

/// A smaller object is all in its head.
const BULKY_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
pub(crate) enum Head {
    Whole(Stored),
    /// The two records are written in one batch. The bulk's stamp is here to make sure.
    Split {
        bulk_stamp: u64,
        patched: Patched,
    },
}

/// The objects of one generation.
#[derive(Clone, Copy)]
pub(super) struct Shelf(pub(super) Generation);

impl Shelf {
    pub(super) fn load(self, view: &View<'_>, key: &Key) -> Result<Option<Stored>> {
        view.get(&self.0.head(key))?.map(|head| self.assemble(view, key, head)).transpose()
    }

    pub(super) fn assemble(self, view: &View<'_>, key: &Key, head: Head) -> Result<Stored> {
        let (bulk_stamp, Patched { stamp, delta }) = match head {
            Head::Whole(stored) => return Ok(stored),
            Head::Split { bulk_stamp, patched } => (bulk_stamp, patched),
        };
        let bulk = view.get::<Stored>(&self.0.bulk(key))?.filter(|bulk| bulk.stamp == bulk_stamp);
        let bulk = bulk.ok_or_else(|| Trouble::Damaged(format!("{key} has lost its bulk")))?;
        Ok(Stored { stamp, bytes: delta.apply(&bulk.bytes).map_err(misfit(key))?.into() })
    }

    /// Writes an object that the shelf does not have.
    pub(super) fn add(self, batch: &mut Batch<'_>, key: &Key, stored: &Stored) {
        let Stored { stamp, ref bytes } = *stored;
        if bytes.len() < BULKY_BYTES {
            return batch.put(self.0.head(key), &Head::Whole(stored.clone()));
        }
        let patched = Patched { stamp, delta: Delta::unchanged(bytes.len()) };
        batch.put(self.0.head(key), &Head::Split { bulk_stamp: stamp, patched });
        batch.put(self.0.bulk(key), stored);
    }

    pub(super) fn merge(
        self,
        view: &View<'_>,
        batch: &mut Batch<'_>,
        key: &Key,
        changes: &Changes,
    ) -> Result<()> {
        let head: Option<Head> = view.get(&self.0.head(key))?;
        if let Some(Head::Split { bulk_stamp, ref patched }) = head
            && let Some(patched) = changes.merge_patched(patched).map_err(misfit(key))?
        {
            batch.put(self.0.head(key), &Head::Split { bulk_stamp, patched });
            return Ok(());
        }
        let (had_head, had_bulk) = (head.is_some(), matches!(head, Some(Head::Split { .. })));
        let head_bytes = match &head {
            Some(Head::Whole(stored)) => stored.bytes.len(),
            Some(Head::Split { .. }) => view.size(&self.0.head(key))?,
            None => 0,
        };
        let base = head.filter(|_| changes.needs_base()).map(|head| self.assemble(view, key, head));
        let merged = changes.merge(base.transpose()?).map_err(misfit(key))?;
        let bytes = merged.as_ref().map_or(0, |stored| stored.bytes.len());
        if had_bulk && bytes < BULKY_BYTES {
            batch.delete(&self.0.bulk(key));
        }
        if had_bulk {
            batch.free(&self.0.bulk(key), view.size(&self.0.bulk(key))?, bytes);
        }
        if bytes < BULKY_BYTES {
            batch.free(&self.0.head(key), head_bytes, bytes);
        }
        match merged {
            Some(stored) => self.add(batch, key, &stored),
            None if had_head => batch.delete(&self.0.head(key)),
            None => {}
        }
        Ok(())
    }
}

fn misfit(key: &Key) -> impl Fn(Damaged) -> Trouble {
    move |damage| Trouble::Damaged(format!("{key}: {}", damage.0))
}

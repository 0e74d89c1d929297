//! Brings the indexes up to date with what a task has changed. That happens when its handler returns, and before a query.
//!
//! It goes by the objects' kinds and their values before and after, so it does not matter who has changed them, or how.

use std::ops::Bound;

use super::catalog::{Kept, Listed};
use super::declared::{Index, fields_in};
use super::order::past;
use crate::codec::InlineBytes;
use crate::collections::{KeySet, MAX_KEY_BYTES};
use crate::touched::Change;
use crate::{Result, Tx, code, reject};

/// For the kinds that are wanted. If it fails, so does the task, unless it has not begun because a guard is held.
pub(super) fn catch_up(tx: &Tx<'_>, is_wanted: &dyn Fn(&str) -> bool) -> Result<()> {
    let changes = tx.take_changes(is_wanted)?;
    if changes.is_empty() { Ok(()) } else { tx.must_finish(tx.note_misfit(follow(tx, &changes))) }
}

fn follow(tx: &Tx<'_>, changes: &[Change]) -> Result<()> {
    let (listed, mut all) = (Listed::read(tx)?, Vec::new());
    for kept in listed.all().iter().filter(|kept| changes.iter().any(|it| it.key.kind() == kept.kind)) {
        let mut edits = Edits::new(tx, kept)?;
        for Change { key, before, after } in changes.iter().filter(|it| it.key.kind() == kept.kind) {
            let key_for =
                |value: &Option<_>| value.as_ref().map(|it| edits.index.key_for(tx, key, it)).transpose();
            let (old, new) = (key_for(before)?, key_for(after)?);
            // It is listed as the lower revision read it. After a rollback, that would not find it as it is stored now.
            if let Some(before) = before.as_ref().filter(|_| kept.is_of_a_lower_revision(tx, edits.index))
                && !edits.index.has_fields_as_stored(tx, key, before)?
            {
                kept.spoil(tx)?;
            }
            if old != new {
                edits.removed.extend(old);
                edits.added.extend(new);
            }
        }
        all.push(edits);
    }
    apply(tx, &all)
}

/// What is to be done to one index.
pub(super) struct Edits<'t, 'a> {
    kept: &'t Kept,
    pub index: &'a Index,
    keys: KeySet<'t, 'a>,
    removed: Vec<InlineBytes>,
    pub added: Vec<InlineBytes>,
}

impl<'t, 'a> Edits<'t, 'a> {
    pub fn new(tx: &'t Tx<'a>, kept: &'t Kept) -> Result<Self> {
        Ok(Edits {
            kept,
            index: kept.declared(tx)?,
            keys: kept.keys(tx),
            removed: Vec::new(),
            added: Vec::new(),
        })
    }

    fn check_size(&self, key: &[u8]) -> Result<()> {
        let length = fields_in(key).len();
        if length <= MAX_KEY_BYTES {
            return Ok(());
        }
        Err(reject!(
            code = code::TOO_LARGE,
            "in the index `{}`, {} may take at most {MAX_KEY_BYTES} bytes, and would take {length}",
            self.index.name,
            self.index.declaration.field_names()
        ))
    }

    fn check_unique(&self, tx: &Tx<'_>, key: &InlineBytes) -> Result<()> {
        let from = InlineBytes::from(fields_in(key));
        let to = past(from.to_vec()).map(|to| InlineBytes::from(&*to));
        let span = (Bound::Included(&from), to.as_ref().map_or(Bound::Unbounded, Bound::Excluded));
        let (found, _) = self.keys.page(span, false, 2)?;
        let Some(other) = found.iter().find(|other| *other != key) else { return Ok(()) };
        let (kind, fields) = (self.index.kind, self.index.declaration.field_names());
        // To know the other's name may be to have a right to it.
        let [one, other] = [key, other].map(|it| self.index.object_in(it));
        Err(match tx.is_operator() {
            true => reject!(code = code::DUPLICATE, "{one} and {other} may not have the same {fields}"),
            false => reject!(code = code::DUPLICATE, "another `{kind}` has the same {fields}"),
        })
    }
}

/// Duplicates are looked for last, so that two objects can swap their values.
pub(super) fn apply(tx: &Tx<'_>, all: &[Edits<'_, '_>]) -> Result<()> {
    all.iter().try_for_each(|edits| edits.added.iter().try_for_each(|key| edits.check_size(key)))?;
    let keys = all.iter().flat_map(|it| it.removed.iter().chain(&it.added).map(|key| (&it.keys, key)));
    KeySet::prefetch(tx, keys)?;
    for edits in all {
        let is_whole = || edits.kept.check_whole(tx, edits.index).is_ok();
        edits.kept.note_revision(tx)?;
        for key in &edits.removed {
            if !edits.keys.remove(key)? && is_whole() {
                return Err(edits.kept.damage());
            }
        }
        for key in &edits.added {
            if !edits.keys.insert(key)? && is_whole() {
                return Err(edits.kept.damage());
            }
        }
        if edits.index.declaration.is_unique {
            edits.added.iter().try_for_each(|key| edits.check_unique(tx, key))?;
        }
    }
    Ok(())
}

//! What tasks did to one object, and how that is merged with what the store holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::delta::{Delta, Plan};
use super::records::{Damaged, Stored};
use crate::encoding::{put_bytes, take_bytes};

/// What one task did to one object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Put(Bytes),
    Patch(Delta),
    Delete,
}

impl Change {
    /// Whether earlier changes still matter after this one.
    pub fn builds_on_earlier(&self) -> bool {
        matches!(self, Change::Patch(_))
    }

    /// A patch leaves an absent object absent. That happens only when the log is replayed over a store
    /// that has already seen a later delete.
    pub fn apply(&self, old: Option<&Bytes>) -> Result<Option<Bytes>, Damaged> {
        Ok(match (self, old) {
            (Change::Put(bytes), _) => Some(bytes.clone()),
            (Change::Patch(delta), Some(old)) => Some(delta.apply(old)?.into()),
            (Change::Patch(_), None) | (Change::Delete, _) => None,
        })
    }

    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "it is a size, and this is no container")]
    pub fn len(&self) -> usize {
        match self {
            Change::Put(bytes) => bytes.len(),
            Change::Patch(delta) => delta.len(),
            Change::Delete => 0,
        }
    }
}

/// A [`Change`] whose bytes lie elsewhere. The two are encoded alike.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ChangeRef<'a> {
    Put(#[serde(with = "serde_bytes")] &'a [u8]),
    Patch(#[serde(with = "serde_bytes")] &'a [u8]),
    Delete,
}

impl<'a> ChangeRef<'a> {
    /// Takes what [`ChangeRef::put`] has written.
    #[inline]
    pub fn take(rest: &mut &'a [u8]) -> Option<ChangeRef<'a>> {
        match rest.split_off_first()? {
            0 => take_bytes(rest).map(ChangeRef::Put),
            1 => take_bytes(rest).map(ChangeRef::Patch),
            2 => Some(ChangeRef::Delete),
            _ => None,
        }
    }

    /// Encodes it as serde would.
    #[inline]
    pub fn put(self, buffer: &mut Vec<u8>) {
        let (variant, bytes) = match self {
            ChangeRef::Put(bytes) => (0, bytes),
            ChangeRef::Patch(delta) => (1, delta),
            ChangeRef::Delete => return buffer.push(2),
        };
        buffer.push(variant);
        put_bytes(buffer, bytes);
    }
}

impl<'a> From<&'a Change> for ChangeRef<'a> {
    fn from(change: &'a Change) -> ChangeRef<'a> {
        match change {
            Change::Put(bytes) => ChangeRef::Put(bytes),
            Change::Patch(delta) => ChangeRef::Patch(delta.as_bytes()),
            Change::Delete => ChangeRef::Delete,
        }
    }
}

impl From<ChangeRef<'_>> for Change {
    fn from(change: ChangeRef) -> Change {
        match change {
            ChangeRef::Put(bytes) => Change::Put(Bytes::copy_from_slice(bytes)),
            ChangeRef::Patch(delta) => Change::Patch(Delta::from_encoded(delta)),
            ChangeRef::Delete => Change::Delete,
        }
    }
}

/// A change, with the index of its entry.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step<'a> {
    pub index: u64,
    kind: Kind,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Put,
    Patch,
    Delete,
}

impl<'a> Step<'a> {
    #[inline]
    pub fn new(index: u64, change: ChangeRef<'a>) -> Step<'a> {
        let (kind, bytes) = match change {
            ChangeRef::Put(bytes) => (Kind::Put, bytes),
            ChangeRef::Patch(delta) => (Kind::Patch, delta),
            ChangeRef::Delete => (Kind::Delete, &[][..]),
        };
        Step { index, kind, bytes }
    }
}

/// What happened to one object: its changes in order, of which only the first may be other than a patch.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// Each change's index and kind, and where its bytes end.
    steps: Vec<(u64, Kind, usize)>,
    bytes: Vec<u8>,
}

impl Changes {
    pub fn push(&mut self, index: u64, change: Change) {
        self.extend(&[Step::new(index, (&change).into())]);
    }

    pub(super) fn extend(&mut self, steps: &[Step<'_>]) {
        self.steps.reserve(steps.len());
        self.bytes.reserve(steps.iter().map(|step| step.bytes.len()).sum());
        for step in steps {
            if step.kind != Kind::Patch {
                self.steps.clear();
                self.bytes.clear();
            }
            self.bytes.extend_from_slice(step.bytes);
            self.steps.push((step.index, step.kind, self.bytes.len()));
        }
    }

    /// Whether [`Changes::merge`] looks at the stored object. If not, pass it `None`.
    pub fn needs_base(&self) -> bool {
        self.steps.first().is_none_or(|&(_, kind, _)| kind == Kind::Patch)
    }

    /// The entry of the last change, or 0 if there is none.
    pub fn last_index(&self) -> u64 {
        self.steps.last().map_or(0, |&(index, ..)| index)
    }

    pub fn ends_in_patch(&self) -> bool {
        self.steps.last().is_some_and(|&(_, kind, _)| kind == Kind::Patch)
    }

    /// What the store should hold from now on.
    pub fn merge(&self, base: Option<Stored>) -> Result<Option<Stored>, Damaged> {
        let (mut stamp, base) = base.map_or((0, None), |base| (base.stamp, Some(base.bytes)));
        let (mut old, mut chain, mut changed) =
            (base.as_deref(), Vec::with_capacity(self.steps.len()), false);
        for step in self.after(stamp) {
            (stamp, changed) = (step.index, true);
            match step.kind {
                Kind::Put => old = Some(step.bytes),
                Kind::Patch => chain.push(step.bytes),
                Kind::Delete => old = None,
            }
        }
        let bytes = match old {
            None => None,
            Some(_) if !changed => base,
            Some(old) if chain.is_empty() => Some(Bytes::copy_from_slice(old)),
            Some(old) => Some(Plan::of_chain(&chain)?.build(old)?.into()),
        };
        Ok(bytes.map(|bytes| Stored { stamp, bytes }))
    }

    /// As [`Changes::merge`], for a store that keeps an object as an older version and a delta. `None` if
    /// the object is better written whole: it has been replaced, or most of it has changed.
    pub fn merge_patched(&self, base: &Patched) -> Result<Option<Patched>, Damaged> {
        if !self.needs_base() {
            return Ok(None);
        }
        let (mut stamp, mut chain) = (base.stamp, Vec::with_capacity(1 + self.steps.len()));
        chain.push(base.delta.as_bytes());
        for step in self.after(stamp) {
            stamp = step.index;
            chain.push(step.bytes);
        }
        let plan = Plan::of_chain(&chain)?;
        Ok(Some(Patched { stamp, delta: plan.to_delta() }).filter(|it| 2 * it.delta.len() < plan.len()))
    }

    fn after(&self, stamp: u64) -> impl Iterator<Item = Step<'_>> {
        let mut start = 0;
        let steps = self.steps.iter().map(move |&(index, kind, end)| Step {
            index,
            kind,
            bytes: &self.bytes[std::mem::replace(&mut start, end)..end],
        });
        steps.filter(move |step| step.index > stamp)
    }
}

/// An object as of the entry `stamp`, told as the difference from an older version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patched {
    pub stamp: u64,
    pub delta: Delta,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn versions() -> ([Vec<u8>; 3], Changes) {
        let versions = ["a", "ab", "abc"].map(|end| format!("{}{end}", "lore".repeat(20)).into_bytes());
        let mut changes = Changes::default();
        changes.push(5, Change::Patch(Delta::between(&versions[0], &versions[1])));
        changes.push(8, Change::Patch(Delta::between(&versions[1], &versions[2])));
        (versions, changes)
    }

    #[test]
    fn changes_that_the_store_already_holds_are_skipped() {
        let (versions, changes) = versions();
        for (stamp, bytes) in [2, 5, 8].into_iter().zip(versions.clone()) {
            let merged = changes.merge(Some(Stored { stamp, bytes: bytes.into() })).unwrap();
            assert_eq!(merged, Some(Stored { stamp: 8, bytes: versions[2].clone().into() }));
        }
    }

    #[test]
    fn changes_that_a_stored_delta_already_holds_are_skipped() {
        let (versions, changes) = versions();
        for (stamp, bytes) in [2, 5, 8].into_iter().zip(&versions) {
            let base = Patched { stamp, delta: Delta::between(&versions[0], bytes) };
            let Patched { stamp, delta } = changes.merge_patched(&base).unwrap().unwrap();
            assert_eq!((stamp, &delta.apply(&versions[0]).unwrap()), (8, &versions[2]));
        }
    }
}

//! A sorted set of byte strings, for the runtime's own use. It is a tree without values, and is compiled only once.

use std::ops::Bound;

use bytes::Bytes;

use super::handle::{Capacity, Handle, Keys};
use super::node::Node;
use super::scan::{self, Span};
use super::tree::Tree;
use crate::host::Access;
use crate::{Key, Ref, Result, Tx};

pub(crate) struct KeySet<'t, 'a>(Tree<'t, 'a, Bytes>);

impl<'t, 'a> KeySet<'t, 'a> {
    /// The root's name must not begin with `~`.
    pub fn new(tx: &'t Tx<'a>, root: Key, has_tiny_objects: bool) -> Self {
        let capacity = if has_tiny_objects { Capacity::TINY } else { Capacity::USUAL };
        KeySet(Tree::new(tx, &Handle { keys: Keys::Fixed, capacity, ..Handle::new(root) }))
    }

    /// Fetches the leaves that changes to these keys will write, in one wait for all sets.
    pub fn prefetch<'k>(tx: &Tx, keys: impl Iterator<Item = (&'k Self, &'k Bytes)>) -> Result<()>
    where
        Self: 'k,
    {
        let leaves = keys.map(|(set, key)| set.leaf_for(key)).collect::<Result<Vec<_>>>()?;
        tx.prefetch(leaves.iter().map(Ref::for_write))
    }

    fn leaf_for(&self, key: &Bytes) -> Result<Ref<Node<Bytes>>> {
        let (mut place, mut node) = (self.0.root.clone(), self.0.open()?);
        while let Some(branch) = node.filter(|it| !it.is_leaf()) {
            place = branch.children[branch.child_for(key)].clone();
            node = (branch.height > 1).then(|| self.0.read(&place, Access::Read)).transpose()?;
        }
        Ok(place)
    }

    /// Says whether the key is new.
    pub fn insert(&self, key: &Bytes) -> Result<bool> {
        let is_new = self.0.get_to_change(key)?.is_none();
        if is_new { self.0.put(key, Some(Bytes::new())).map(|()| true) } else { Ok(false) }
    }

    /// Says whether the key was there.
    pub fn remove(&self, key: &Bytes) -> Result<bool> {
        self.0.get_to_change(key)?.map_or(Ok(false), |_| self.0.put(key, None).map(|()| true))
    }

    /// The first keys between the bounds, and whether there may be more.
    pub fn page(
        &self,
        (from, to): (Bound<&Bytes>, Bound<&Bytes>),
        is_reversed: bool,
        limit: usize,
    ) -> Result<(Vec<Bytes>, bool)> {
        let page = scan::page(&self.0, Span { from, to, is_reversed }, limit)?;
        Ok((page.entries.into_iter().map(|(key, _)| key).collect(), page.next.is_some()))
    }

    /// Does one task's worth, and says whether nothing is left.
    pub fn delete(&self) -> Result<bool> {
        self.0.delete()
    }
}

//! A sorted set of byte strings, for the runtime's own use. It is a tree without values, and is compiled only once.

use std::ops::Bound;

use bytes::Bytes;

use super::handle::{Capacity, Handle, Keys};
use super::node::Node;
use super::scan::{self, Span};
use super::tree::Tree;
use crate::boundary::Access;
use crate::codec::InlineBytes;
use crate::value::Value;
use crate::{Key, Ref, Result, Tx};

pub(crate) struct KeySet<'t, 'a>(Tree<'t, 'a, InlineBytes>);

impl<'t, 'a> KeySet<'t, 'a> {
    /// The root's name must not begin with `~`.
    pub fn new(tx: &'t Tx<'a>, root: Key, has_tiny_objects: bool) -> Self {
        let capacity = if has_tiny_objects { Capacity::TINY } else { Capacity::USUAL };
        KeySet(Tree::new(tx, &Handle { keys: Keys::Fixed, capacity, ..Handle::new(root) }))
    }

    /// Fetches the leaves that changes to these keys will write, in one wait for all sets.
    pub fn prefetch<'k>(tx: &Tx, keys: impl Iterator<Item = (&'k Self, &'k InlineBytes)>) -> Result<()>
    where
        Self: 'k,
    {
        let leaves = keys.map(|(set, key)| set.leaf_for(key)).collect::<Result<Vec<_>>>()?;
        tx.prefetch(leaves.iter().map(Ref::for_write))
    }

    fn leaf_for(&self, key: &InlineBytes) -> Result<Ref<Node<InlineBytes>>> {
        let (mut place, mut node) = (self.0.root.clone(), self.0.open()?);
        while let Some(branch) = node.filter(|it| !it.is_leaf()) {
            place = branch.children[branch.child_for(key)].clone();
            node = (branch.height > 1).then(|| self.0.read(&place, Access::Read)).transpose()?;
        }
        Ok(place)
    }

    /// Says whether the key is new.
    pub fn insert(&self, key: &InlineBytes) -> Result<bool> {
        self.0.put_in_leaf(key, Some(Bytes::new()))
    }

    /// Says whether the key was there.
    pub fn remove(&self, key: &InlineBytes) -> Result<bool> {
        self.0.put_in_leaf(key, None)
    }

    /// The first keys between the bounds, and whether there may be more. That depends only on the leaves that it reads.
    pub fn page(
        &self,
        (from, to): (Bound<&InlineBytes>, Bound<&InlineBytes>),
        is_reversed: bool,
        limit: usize,
    ) -> Result<(Vec<InlineBytes>, bool)> {
        let page = scan::page(&self.0, Span { from, to, is_reversed }, limit + 1)?;
        let has_more = page.entries.len() > limit || page.next.is_some();
        Ok((page.entries.into_iter().take(limit).map(|(key, _)| key).collect(), has_more))
    }

    /// Whether this is a set's branch, which has been decoded. It only shows the way: while a leaf has the same bytes, it
    /// has lost none of its stretch. That begins at its least key, unless the leaf is the first, and its end moves down only in a
    /// split, which the leaf counts.
    pub fn is_branch(value: &Value) -> bool {
        value
            .decoded()
            .is_some_and(|it| it.downcast_ref::<Node<InlineBytes>>().is_some_and(|it| !it.is_leaf()))
    }

    /// Does one task's worth, and says whether nothing is left.
    pub fn delete(&self) -> Result<bool> {
        self.0.delete()
    }
}

//! A map by cell, in the order of the ids.
//!
//! Each mail asks some twenty times about its sender. Among hundreds of cells, a `BTreeMap` would guess several branches wrong
//! each time. This is a hash table that is kept sorted, so to add a cell or remove one costs a pass over all.

use std::ops::Deref;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::CellId;

/// It is stored as a `BTreeMap` is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CellMap<V>(IndexMap<CellId, V, FxBuildHasher>);

impl<V> CellMap<V> {
    #[inline]
    pub fn get_mut(&mut self, cell: &CellId) -> Option<&mut V> {
        self.0.get_mut(cell)
    }

    #[inline]
    pub fn get_or_default(&mut self, cell: CellId) -> &mut V
    where
        V: Default,
    {
        let at = self.0.get_index_of(&cell).unwrap_or_else(|| self.0.insert_sorted(cell, V::default()).0);
        &mut self.0[at]
    }

    pub fn retain(&mut self, stays: impl FnMut(&CellId, &mut V) -> bool) {
        self.0.retain(stays);
    }

    pub fn remove(&mut self, cell: &CellId) {
        self.0.shift_remove(cell);
    }
}

impl<V> Default for CellMap<V> {
    fn default() -> CellMap<V> {
        CellMap(IndexMap::default())
    }
}

impl<V> FromIterator<(CellId, V)> for CellMap<V> {
    fn from_iter<I: IntoIterator<Item = (CellId, V)>>(all: I) -> CellMap<V> {
        let mut map = IndexMap::from_iter(all);
        map.sort_unstable_keys();
        CellMap(map)
    }
}

impl<V> Deref for CellMap<V> {
    type Target = IndexMap<CellId, V, FxBuildHasher>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_has_the_order_and_the_bytes_of_a_btree_map() {
        let first = [9, 2].map(|id| (CellId(id), id));
        let (mut map, mut tree) = (CellMap::from_iter(first), BTreeMap::from(first));
        for cell in [7, u32::MAX, 0, 7, 300].map(CellId) {
            *map.get_or_default(cell) += 1;
            *tree.entry(cell).or_default() += 1;
        }
        map.remove(&CellId(2));
        tree.remove(&CellId(2));
        let bytes = postcard::to_stdvec(&tree).unwrap();
        assert_eq!(postcard::to_stdvec(&map).unwrap(), bytes);
        assert!(postcard::from_bytes::<CellMap<u32>>(&bytes).unwrap().iter().eq(&tree));
    }
}

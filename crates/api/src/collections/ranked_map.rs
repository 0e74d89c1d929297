//! A sorted map whose branches count the entries below each child, which gives ranks.

use std::ops::Deref;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::handle::{Handle, impl_handle};
use super::keys::SortedKey;
use super::node::Node;
use super::sorted_map::SortedMap;
use super::tree::Tree;
use crate::boundary::Access;
use crate::handles::SORTED_KIND;
use crate::{ReadGuard, Ref, Result, Storable, Tx, code, reject};

/// A [`SortedMap`] that also knows each key's place, in logarithmic time. It has all the methods of one, and shares its
/// names. The price is that each insertion and removal writes the map's top, so those tasks all run in one cell.
///
/// ```
/// # use unzoned_api::prelude::*;
/// /// By the score's negative, so that the best come first.
/// fn ranking() -> RankedMap<(i64, String), ()> {
///     RankedMap::named("ranking")
/// }
///
/// #[task]
/// fn my_place(tx: &mut Tx, score: i64) -> Result<(u64, u64)> {
///     Ok((ranking().rank(tx, &(-score, tx.caller().into()))? + 1, ranking().len(tx)?))
/// }
/// ```
pub struct RankedMap<K, V>(SortedMap<K, V>);

impl_handle!(RankedMap<K, V>, SORTED_KIND, |handle: Handle| RankedMap(SortedMap::with_handle(handle.counting())));

impl<K, V> Deref for RankedMap<K, V> {
    type Target = SortedMap<K, V>;

    fn deref(&self) -> &SortedMap<K, V> {
        &self.0
    }
}

impl<K: Ord + Clone + Serialize + DeserializeOwned + Send + Sync + 'static, V: Storable> RankedMap<K, V> {
    /// Makes an empty one, with a name that has never been used. Store it, or it cannot be found again.
    pub fn new(tx: &Tx) -> Result<Self> {
        SortedMap::<K, V>::new(tx).map(|map| Self::at(map.handle))
    }

    /// How many entries it has.
    pub fn len(&self, tx: &Tx) -> Result<u64> {
        Ok(self.counted(&self.tree(tx, |_| true)?)?.and_then(|root| root.len()).unwrap_or(0))
    }

    /// How many keys are less than this one, which need not be there. So the first has rank 0.
    pub fn rank(&self, tx: &Tx, key: &K) -> Result<u64>
    where
        K: SortedKey,
    {
        let tree = self.tree(tx, |_| true)?;
        let Some(mut node) = self.counted(&tree)? else { return Ok(0) };
        let mut rank = 0;
        while !node.is_leaf() {
            let place = node.child_for(key);
            rank += node.counts[..place].iter().sum::<u64>();
            node = tree.read(&node.children[place], Access::Read)?;
        }
        Ok(rank + node.keys.partition_point(|other| other < key) as u64)
    }

    /// The key that has this rank, if there are so many.
    pub fn key_at(&self, tx: &Tx, mut rank: u64) -> Result<Option<K>>
    where
        K: SortedKey,
    {
        let tree = self.tree(tx, |_| true)?;
        let Some(mut node) = self.counted(&tree)?.filter(|root| Some(rank) < root.len()) else {
            return Ok(None);
        };
        while !node.is_leaf() {
            let is_passed = |&&count: &&u64| rank.checked_sub(count).map(|rest| rank = rest).is_some();
            let place = node.counts.iter().take_while(is_passed).count();
            node = tree.read(&node.children[place], Access::Read)?;
        }
        Ok(node.keys.get(rank as usize).cloned())
    }

    /// Counts some thousands of the entries of a map that has grown as a plain [`SortedMap`], and says whether all are
    /// counted. If not, schedule a task that calls this again. In between it can be used as usual, but ranks fail with `wrong_type`.
    #[must_use = "one call may not be enough: until it returns `true`, schedule another"]
    pub fn count_entries(&self, tx: &Tx) -> Result<bool> {
        let tree = self.tree(tx, |_| true)?;
        let Some(mut node) = tree.open()?.filter(|root| root.len().is_none()) else {
            return Ok(true);
        };
        let mut branch = tree.root.clone();
        loop {
            tx.prefetch(node.children.iter().map(Ref::for_read))?;
            let counts = node
                .children
                .iter()
                .map(|child| Ok(tree.read(child, Access::Read)?.len()))
                .collect::<Result<Vec<_>>>()?;
            let Some(uncounted) = counts.iter().position(Option::is_none) else {
                tx.write(&branch)?.counts = counts.into_iter().flatten().collect();
                return Ok(branch == tree.root);
            };
            branch = node.children[uncounted].clone();
            node = tx.read(&branch)?;
        }
    }

    /// The root, unless there is none.
    fn counted(&self, tree: &Tree<K>) -> Result<Option<ReadGuard<Node<K>>>> {
        match tree.open()? {
            Some(root) if root.len().is_none() => tree.tx.note_misfit(Err(reject!(
                code = code::WRONG_TYPE,
                "{self:?} has grown as a `SortedMap`, so it has no ranks yet: call `count_entries` until it is done"
            ))),
            root => tree.check_ends().map(|()| root),
        }
    }
}

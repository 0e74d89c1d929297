//! The B+ tree behind both maps. It is wide, since each level that is elsewhere costs a task a round trip.
//!
//! A change reads the branches and writes one leaf. A branch is written only when a child splits, merges or loses
//! its least key, so cells keep copies of the branches, and the leaf is all that a task has to fetch. But a branch
//! that has counts is written whenever an entry below it comes or goes.
//!
//! Each bound in a branch is the least key that is stored after it. So a removed key, which may name an erased
//! account, stays nowhere.

use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use bytes::Bytes;

use super::handle::{self, Capacity, Handle, Keys};
use super::key_type::{Fit, KeyType, OTHER_ORDER};
use super::node::{Bounds, Node, Sortable};
use crate::boundary::Access;
use crate::tx::not_found;
use crate::{Error, Key, ReadGuard, Ref, Result, Tx, code, reject};

/// How many leaves one step of clearing deletes. Each has to be fetched first.
const LEAVES_PER_STEP: usize = 64;
/// A root that is a leaf does without more samples than this. It has all of the real keys, and there may be one for each player.
const MAX_SAMPLE_BYTES_IN_LEAF: usize = 256;
/// A `Map`'s has room for some hundreds of variants, since without samples it cannot tell a newer one from a renamed one.
const MAX_SAMPLE_BYTES_IN_HASHED_LEAF: usize = 4096;
/// A root with more leaves than this has enough keys of its own to show their order.
const FEW_LEAVES: usize = 8;

pub(super) struct Tree<'t, 'a, K> {
    pub tx: &'t Tx<'a>,
    pub root: Ref<Node<K>>,
    pub capacity: Capacity,
    is_counting: bool,
    /// `None` if the keys are not checked.
    key_type: Option<&'static KeyType>,
    /// Set once the root's samples have been found to fit that type.
    fit: OnceCell<Rc<Fit>>,
    /// While a `Map` is searched for a key that is only read. One that is found has the very bytes, whatever lies near it.
    is_peeking: Cell<bool>,
}

/// The way down to a node.
struct Path<K> {
    /// From the root: each branch, and the place of the child that was taken.
    above: Vec<(Ref<Node<K>>, usize)>,
    node: Ref<Node<K>>,
}

impl<'t, 'a, K: Sortable> Tree<'t, 'a, K> {
    pub fn new(tx: &'t Tx<'a>, handle: &Handle) -> Self {
        Tree {
            tx,
            root: Ref::from_key(handle.key.clone()),
            capacity: handle.capacity,
            is_counting: handle.is_counting,
            key_type: match handle.keys {
                Keys::Sorted => Some(KeyType::sorted::<K>()),
                Keys::Hashed(key_type) => Some(key_type),
                Keys::Fixed => None,
            },
            fit: OnceCell::new(),
            is_peeking: Cell::new(false),
        }
    }

    /// For work that looks for no key.
    pub fn with_any_keys(self) -> Self {
        Tree { key_type: None, ..self }
    }

    /// The root, if there is one. Fails if this build might not find the keys below it.
    pub fn open(&self) -> Result<Option<ReadGuard<Node<K>>>> {
        let root = match self.try_read(&self.root, Access::Read)? {
            None => handle::open(self.tx, &self.root)?,
            found => found,
        };
        if let (Some(key_type), None) = (self.key_type, self.fit.get()) {
            let fit = key_type.fit(root.as_ref().map_or(&[], |root| &root.samples));
            _ = self.fit.set(self.tx.note_misfit(fit.map_err(|why| self.misfit(key_type, why)))?);
            if root.is_some() && key_type.is_hashed && self.checks_real_keys() {
                self.read(&self.root, Access::Read)?;
            }
        }
        Ok(root)
    }

    /// A node of a tree that is [open](Self::open). Fails if this build might not find the keys in it.
    pub fn read(&self, node: &Ref<Node<K>>, access: Access) -> Result<ReadGuard<Node<K>>> {
        self.try_read(node, access)?.ok_or_else(|| not_found(node.key()))
    }

    #[inline]
    fn try_read(&self, node: &Ref<Node<K>>, access: Access) -> Result<Option<ReadGuard<Node<K>>>> {
        let key_type = self.key_type.filter(|_| self.checks_real_keys());
        let check = key_type.map(|key_type| {
            move |node: &Node<K>| {
                let outcome = match (&node.keys as &dyn Any).downcast_ref::<Vec<Bytes>>() {
                    Some(keys) if key_type.is_hashed => {
                        keys.iter().try_for_each(|it| key_type.check_hashed(it))
                    }
                    _ => node
                        .keys
                        .is_sorted_by(|one, next| one.cmp(next).is_lt())
                        .then_some(())
                        .ok_or(OTHER_ORDER),
                };
                outcome.map_err(|why| self.misfit(key_type, why))
            }
        });
        self.tx.try_read_checked(node, access, check)
    }

    /// Fails unless a node's keys lie between those of the branches above it. A key that a new `Ord` has moved may be in order
    /// within its leaf, if it is the first or the last there.
    pub fn check_bounds(&self, node: &Node<K>, Bounds { least, below }: &Bounds<K>) -> Result<()> {
        let Some(key_type) = self.key_type.filter(|it| !it.is_hashed) else { return Ok(()) };
        let is_too_low = least.zip(node.keys.first()).is_some_and(|(least, first)| first.cmp(least).is_lt());
        let is_too_high = below.zip(node.keys.last()).is_some_and(|(below, last)| last.cmp(below).is_ge());
        match is_too_low || is_too_high {
            true => self.tx.note_misfit(Err(self.misfit(key_type, OTHER_ORDER))),
            false => Ok(()),
        }
    }

    /// Stands in for the samples that a root of format 8 or a type lacks, wherever an answer rests on a key's absence. The nodes on one
    /// way down may all be in order though the tree is not, so this holds the first leaf and the last against the root.
    pub fn check_ends(&self) -> Result<()> {
        let Some(fit) = self.fit.get().filter(|fit| !fit.is_whole) else { return Ok(()) };
        let Some(key_type) = self.key_type.filter(|it| !it.is_hashed) else { return Ok(()) };
        let Some(root) = self.open()?.filter(|root| !root.is_leaf()) else { return Ok(()) };
        // A type may never have samples, and in a large map that would make tasks conflict at its ends for good.
        let awaits_samples = root.samples.is_empty() && fit.more_samples.is_some();
        if !awaits_samples && (root.height > 1 || root.children.len() > FEW_LEAVES) {
            return Ok(());
        }
        let leaf = |choose: fn(&Node<K>) -> usize| {
            self.read(&self.descend(choose)?.expect("it has a root").node, Access::Read)
        };
        let (first, last) = (leaf(|_| 0)?, leaf(|branch| branch.children.len() - 1)?);
        match first
            .keys
            .iter()
            .chain(&root.keys)
            .chain(&last.keys)
            .is_sorted_by(|one, next| one.cmp(next).is_le())
        {
            true => Ok(()),
            false => self.tx.note_misfit(Err(self.misfit(key_type, OTHER_ORDER))),
        }
    }

    /// To encode a leaf's keys again costs more than to decode the leaf, so a `Map` relies on samples where it can.
    fn checks_real_keys(&self) -> bool {
        let is_in_doubt = || !self.is_peeking.get() && self.fit.get().is_some_and(|fit| !fit.is_whole);
        self.key_type.is_some_and(|it| !it.is_hashed || is_in_doubt())
    }

    #[cold]
    fn misfit(&self, key_type: &KeyType, why: &str) -> Error {
        reject!(
            code = code::WRONG_TYPE,
            "{} was stored with another type of key, and `{}` {why}, so entries would seem to be gone: restore the \
             type. To change it, move the entries to a collection with another name",
            self.root,
            (key_type.name)()
        )
    }

    /// Gives the root the samples that it lacks.
    fn add_samples(&self) -> Result<()> {
        let Some(samples) = self.fit.get().and_then(|fit| fit.more_samples.as_ref()) else { return Ok(()) };
        let Some(root) = self.tx.try_read(&self.root)?.filter(|root| !root.is_empty()) else { return Ok(()) };
        let is_hashed = self.key_type.is_some_and(|it| it.is_hashed);
        let room = if is_hashed { MAX_SAMPLE_BYTES_IN_HASHED_LEAF } else { MAX_SAMPLE_BYTES_IN_LEAF };
        if !root.is_leaf() || !root.samples.is_empty() || samples.len() <= room {
            drop(root);
            self.tx.write(&self.root)?.samples = samples.clone();
        }
        Ok(())
    }

    /// Makes a tree with a name that has never been used.
    pub fn mint(tx: &Tx, kind: &str) -> Result<Key> {
        tx.insert_as(kind, Node::<K>::empty())
    }

    pub fn is_empty(&self) -> Result<bool> {
        Ok(handle::open(self.tx, &self.root)?.is_none_or(|root| root.is_empty()))
    }

    pub fn get(&self, key: &K) -> Result<Option<Bytes>> {
        let find = || {
            let Some(path) = self.descend(|branch| branch.child_for(key))? else { return Ok(None) };
            self.read(&path.node, Access::Read).map(|leaf| Some(leaf.value(key).cloned()))
        };
        self.is_peeking.set(true);
        let found = find();
        self.is_peeking.set(false);
        match found? {
            Some(None) => {}
            found => return Ok(found.flatten()),
        }
        if self.key_type.is_some_and(|it| it.is_hashed) && self.checks_real_keys() {
            find()?;
        }
        self.check_ends().map(|()| None)
    }

    /// As `get`, but fetches the leaf for writing. To ask for one and then the other could take two trips.
    pub fn get_to_change(&self, key: &K) -> Result<Option<Bytes>> {
        let Some(path) = self.descend(|branch| branch.child_for(key))? else { return Ok(None) };
        let leaf = self.read(&path.node, Access::Write)?;
        for (branch, place) in path.above.iter().filter(|_| self.key_type.is_some_and(|it| !it.is_hashed)) {
            self.check_bounds(&leaf, &Bounds::NONE.of_child(&*self.tx.read(branch)?, *place))?;
        }
        let value = leaf.value(key).cloned();
        drop(leaf);
        self.check_ends()?;
        // Earlier releases left removed keys as bounds.
        self.tighten(&path)?;
        Ok(value)
    }

    /// Sets or removes an entry.
    pub fn put(&self, key: &K, value: Option<Bytes>) -> Result<()> {
        self.put_in_leaf(key, value)?;
        self.add_samples()
    }

    /// The same, for keys that need no samples. Says whether an entry has come or gone.
    pub fn put_in_leaf(&self, key: &K, value: Option<Bytes>) -> Result<bool> {
        let path = self.descend(|branch| branch.child_for(key))?;
        self.check_room(path.as_ref().map_or(0, |path| path.above.len()))?;
        let Some(path) = path else {
            let mut root = Node::empty();
            root.put(key, value);
            return if root.is_empty() {
                Ok(false)
            } else {
                self.tx.put(self.root.key(), root).map(|()| true)
            };
        };
        let mut leaf = self.tx.write(&path.node)?;
        if leaf.of.is_none() && !path.above.is_empty() {
            leaf.of = Some(self.root.key().clone());
        }
        let removes_least = value.is_none() && leaf.keys.binary_search(key) == Ok(0);
        let (before, has_shrunk) = (leaf.keys.len(), leaf.put(key, value));
        let change = leaf.keys.len() as i64 - before as i64;
        self.count(&path.above, change)?;
        drop(leaf);
        self.mend(path, has_shrunk)?;
        // Mending may have moved the bound to another branch, or put another leaf after it.
        if removes_least && let Some(path) = self.descend(|branch| branch.child_for(key))? {
            self.tighten(&path)?;
        }
        Ok(change != 0)
    }

    /// Fetches the leaves of all these keys for writing, with one wait for each level.
    pub fn prefetch(&self, keys: &[&K]) -> Result<()> {
        let Some(root) = self.open()? else { return Ok(()) };
        let mut nodes = vec![self.root.clone(); keys.len()];
        for height in (0..root.height).rev() {
            for (node, key) in nodes.iter_mut().zip(keys) {
                let branch = self.read(node, Access::Read)?;
                *node = branch.children[branch.child_for(key)].clone();
            }
            self.tx.prefetch(nodes.iter().map(if height == 0 { Ref::for_write } else { Ref::for_read }))?;
        }
        Ok(())
    }

    /// Deletes the last few leaves, and says whether the tree is now empty.
    pub fn clear(&self) -> Result<bool> {
        let Some(mut path) = self.descend(|branch| branch.children.len() - 1)? else { return Ok(true) };
        self.check_room(path.above.len() + LEAVES_PER_STEP)?;
        let Some((branch, last)) = path.above.pop() else {
            *self.tx.write(&self.root)? = Node::<K>::empty();
            return self.mend_root().map(|()| true);
        };
        let first = (last + 1).saturating_sub(LEAVES_PER_STEP);
        let leaves = self.tx.read(&branch)?.children[first..].to_vec();
        self.tx.prefetch(leaves.iter().chain([&branch]).map(Ref::for_write))?;
        self.count(&path.above, -(self.tx.read(&branch)?.counts.iter().skip(first).sum::<u64>() as i64))?;
        for (place, leaf) in leaves.iter().enumerate().rev() {
            self.tx.delete(leaf)?;
            self.tx.write(&branch)?.unlink(first + place);
        }
        // Merging would be wasted on a branch that goes in the next step.
        self.mend(Path { node: branch, ..path }, false)?;
        self.is_empty()
    }

    /// As `clear`, and the last step leaves no object behind.
    pub fn delete(&self) -> Result<bool> {
        let is_done = !self.tx.exists(&self.root)? || self.clear()?;
        if is_done && self.tx.exists(&self.root)? {
            self.tx.delete(&self.root)?;
        }
        Ok(is_done)
    }

    /// The way to a leaf, which is not touched unless it is the root. `None` if there is no root.
    fn descend(&self, choose: impl Fn(&Node<K>) -> usize) -> Result<Option<Path<K>>> {
        let Some(mut node) = self.open()? else { return Ok(None) };
        let mut path = Path { above: Vec::new(), node: self.root.clone() };
        for height in (0..node.height).rev() {
            let place = choose(&node);
            path.above.push((std::mem::replace(&mut path.node, node.children[place].clone()), place));
            if height > 0 {
                node = self.read(&path.node, Access::Read)?;
            }
        }
        Ok(Some(path))
    }

    /// Raises the bound before a leaf to the leaf's least key. The first leaf has no bound.
    fn tighten(&self, path: &Path<K>) -> Result<()> {
        let Some((branch, place)) = path.above.iter().rfind(|(_, place)| *place > 0) else { return Ok(()) };
        let leaf = self.tx.read(&path.node)?;
        if let Some(least) = leaf.keys.first()
            && self.tx.read(branch)?.keys[place - 1] < *least
        {
            self.tx.write(branch)?.keys[place - 1] = least.clone();
        }
        Ok(())
    }

    /// Entries have come or gone at the end of a path.
    fn count(&self, above: &[(Ref<Node<K>>, usize)], change: i64) -> Result<()> {
        let mut counted = Vec::new();
        for step @ (branch, _) in above.iter().rev() {
            if change == 0 || !self.tx.read(branch)?.has_counts() {
                break;
            }
            counted.push(step);
        }
        self.tx.prefetch(counted.iter().map(|(branch, _)| branch.for_write()))?;
        for (branch, place) in counted {
            let count = &mut self.tx.write(branch)?.counts[*place];
            *count = count.strict_add_signed(change);
        }
        Ok(())
    }

    /// A handler may catch `too_large` and commit, so that error must come before anything has changed.
    fn check_room(&self, levels: usize) -> Result<()> {
        self.tx.check_room(2 * levels + 3)
    }

    /// Splits or merges a node that has been changed, and then each parent that this changes in turn.
    fn mend(&self, Path { mut above, mut node }: Path<K>, mut has_shrunk: bool) -> Result<()> {
        while let Some((parent, place)) = above.pop() {
            let changed = self.tx.read(&node)?;
            has_shrunk = if changed.is_overfull(self.capacity) {
                self.split(&parent, place)?;
                false
            } else if changed.is_empty() {
                self.tx.delete(&node)?;
                self.tx.write(&parent)?.unlink(place);
                true
            } else if has_shrunk
                && changed.is_sparse(self.capacity)
                && self.tx.read(&parent)?.children.len() > 1
            {
                self.merge(&parent, place.saturating_sub(1))?;
                true
            } else {
                return Ok(());
            };
            node = parent;
        }
        self.mend_root()
    }

    fn insert(&self, node: Node<K>) -> Result<Ref<Node<K>>> {
        self.tx.insert(Node { of: Some(self.root.key().clone()), ..node })
    }

    fn split(&self, parent: &Ref<Node<K>>, place: usize) -> Result<()> {
        let mut parent = self.tx.write(parent)?;
        let (bound, upper) = self.tx.write(&parent.children[place])?.split();
        parent.link_after(place, bound, self.insert(upper)?);
        for place in [place, place + 1] {
            let half = self.tx.read(&parent.children[place])?;
            parent.recount(place, &half);
        }
        Ok(())
    }

    /// Joins the child at `place` and the next. If that is too much for one, they share it evenly.
    fn merge(&self, parent: &Ref<Node<K>>, place: usize) -> Result<()> {
        let before = self.tx.read(parent)?;
        let (lower, upper) = (&before.children[place], &before.children[place + 1]);
        self.tx.prefetch([parent, lower, upper].map(Ref::for_write))?;
        for (half, place) in [lower, upper].into_iter().zip(place..) {
            let (half, bounds) = (self.read(half, Access::Write), Bounds::NONE.of_child(&before, place));
            self.tx.must_finish(half.and_then(|half| self.check_bounds(&half, &bounds)))?;
        }
        let (mut joined, emptied) = (self.tx.write(lower)?, self.tx.read(upper)?);
        self.tx.delete(upper)?;
        joined.join(before.keys[place].clone(), &emptied);
        self.tx.write(parent)?.unlink(place + 1);
        self.tx.write(parent)?.recount(place, &joined);
        let is_overfull = joined.is_overfull(self.capacity);
        drop(joined);
        if is_overfull { self.split(parent, place) } else { Ok(()) }
    }

    /// The root keeps its name, so the tree grows by pushing its contents down, and shrinks by pulling them up.
    fn mend_root(&self) -> Result<()> {
        let mut root = self.tx.write(&self.root)?;
        if root.is_overfull(self.capacity) {
            let mut lower = std::mem::replace(&mut *root, Node::empty());
            let (bound, upper) = lower.split();
            (root.height, root.keys) = (lower.height + 1, vec![bound]);
            root.samples = std::mem::take(&mut lower.samples);
            if let (true, Some(lower), Some(upper)) =
                (self.is_counting || lower.has_counts(), lower.len(), upper.len())
            {
                root.counts = vec![lower, upper];
            }
            root.children = vec![self.insert(lower)?, self.insert(upper)?];
        }
        while let [only] = &root.children[..] {
            self.tx.prefetch([only.for_write()])?;
            let child = self.tx.read(only)?;
            self.tx.delete(only)?;
            *root = Node { samples: root.samples.clone(), of: None, ..Node::clone(&child) };
        }
        if !root.is_empty() {
            return Ok(());
        }
        *root = Node::empty();
        drop(root);
        if handle::is_minted(self.root.key()) { Ok(()) } else { self.tx.delete(&self.root) }
    }
}

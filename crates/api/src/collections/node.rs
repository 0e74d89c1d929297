//! One object of a map's B+ tree, and what can be done to it without looking at any other.

use std::any::Any;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::handle::{Capacity, weight};
use crate::codec::proof::{Proof, Prover};
use crate::codec::{Changes, Codec, InlineBytes, Input, Sink, around};
use crate::{Key, Object, Ref};

/// What a tree can be sorted by.
pub(super) trait Sortable: Ord + Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<K: Ord + Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Sortable for K {}

/// A leaf has a value for each key, or in a set none at all. A branch has one more child than keys, and each key is the least that
/// the child after it may hold. There are no links between leaves, and counts only in a ranked map: either has to be
/// written by tasks that otherwise have nothing in common.
#[derive(Serialize, Deserialize)]
#[serde(bound = "K: Sortable")]
pub(super) struct Node<K> {
    /// Zero in a leaf.
    pub height: u8,
    pub keys: Vec<K>,
    pub values: Vec<Bytes>,
    pub children: Vec<Ref<Node<K>>>,
    /// The entries below each child, or nothing. If a branch has counts, so have all below it, and every change keeps them.
    #[serde(default)]
    pub counts: Vec<u64>,
    /// Only a root has any. See [`key_type`](super::key_type).
    #[serde(default, skip_serializing_if = "Bytes::is_empty")]
    pub samples: Bytes,
    /// The root, for operators. Any other node has it, unless an earlier release was the last to change it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub of: Option<Key>,
    /// How often a set's leaf has given up the end of its stretch. It may then have just the keys that it had before it grew,
    /// and [live queries](super::KeySet::is_branch) go by its bytes. Its new bound would do too, but may name an erased account.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub splits: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// Where a node's keys must lie, by the branches above it.
pub(super) struct Bounds<'k, K> {
    pub least: Option<&'k K>,
    pub below: Option<&'k K>,
}

impl<'k, K> Bounds<'k, K> {
    pub const NONE: Self = Bounds { least: None, below: None };

    /// These are the branch's own.
    pub fn of_child(&self, branch: &'k Node<K>, place: usize) -> Self {
        Bounds {
            least: branch.keys[..place].last().or(self.least),
            below: branch.keys.get(place).or(self.below),
        }
    }
}

/// A node is copied to be changed, and about every other change adds an entry.
impl<K: Clone> Clone for Node<K> {
    fn clone(&self) -> Self {
        fn with_room<T: Clone>(items: &[T]) -> Vec<T> {
            let mut copy = Vec::with_capacity(items.len() + usize::from(!items.is_empty()));
            copy.extend_from_slice(items);
            copy
        }
        let Node { height, keys, values, children, counts, samples, of, splits } = self;
        let (keys, values) = (with_room(keys), with_room(values));
        Node {
            height: *height,
            keys,
            values,
            children: children.clone(),
            counts: counts.clone(),
            samples: samples.clone(),
            of: of.clone(),
            splits: *splits,
        }
    }
}

/// The derive cannot leave a field out. Without the last three, a node is just what format 8 has stored, and keeps its fast path.
macro_rules! impl_codec {
    ($($field:ident $name:literal)*) => {
        impl<K: Sortable + Codec> Codec for Node<K> {
            const NESTING: usize = around(&[Vec::<K>::NESTING]);

            #[inline]
            fn encode<S: Sink>(&self, sink: &mut S) {
                sink.put(&[FIVE_FIELDS[0] + self.optional_fields().map(u8::from).iter().sum::<u8>()]);
                $(sink.put($name); self.$field.encode(sink);)*
                if !self.samples.is_empty() {
                    sink.put(SAMPLES);
                    self.samples.encode(sink);
                }
                if self.of.is_some() {
                    sink.put(OF);
                    self.of.encode(sink);
                }
                if self.splits > 0 {
                    sink.put(SPLITS);
                    self.splits.encode(sink);
                }
            }

            #[inline]
            fn decode(input: &mut Input<'_>) -> Option<Self> {
                let mut left = input.entries()?.checked_sub(5)?;
                $(input.expect($name)?; let $field = Codec::decode(input)?;)*
                let mut node = Node { $($field,)* samples: Bytes::new(), of: None, splits: 0 };
                if left > 0 && input.expect(SAMPLES).is_some() {
                    (node.samples, left) = (Bytes::decode(input).filter(|it| !it.is_empty())?, left - 1);
                }
                if left > 0 && input.expect(OF).is_some() {
                    (node.of, left) = (Some(<Key as Codec>::decode(input)?), left - 1);
                }
                if left > 0 && input.expect(SPLITS).is_some() {
                    (node.splits, left) = (<u64 as Codec>::decode(input).filter(|&it| it > 0)?, left - 1);
                }
                (left == 0).then_some(node)
            }

            #[inline]
            fn is_same(&self, other: &Self) -> bool {
                $(self.$field.is_same(&other.$field) &&)* self.samples.is_same(&other.samples)
                    && (&self.of, self.splits) == (&other.of, other.splits)
            }

            #[inline]
            fn compare(&self, old: &Self, changes: &mut Changes) {
                if self.optional_fields() != old.optional_fields() {
                    return changes.replace(old, self);
                }
                changes.keep(FIVE_FIELDS.len());
                $(changes.keep($name.len()); self.$field.compare(&old.$field, changes);)*
                if !self.samples.is_empty() {
                    changes.keep(SAMPLES.len());
                    self.samples.compare(&old.samples, changes);
                }
                if self.of.is_some() {
                    changes.keep(OF.len());
                    self.of.compare(&old.of, changes);
                }
                if self.splits > 0 {
                    changes.keep(SPLITS.len());
                    self.splits.compare(&old.splits, changes);
                }
            }
        }
    };
}

const FIVE_FIELDS: &[u8; 1] = b"\x85";
const SAMPLES: &[u8; 8] = b"\xa7samples";
const OF: &[u8; 3] = b"\xa2of";
const SPLITS: &[u8; 7] = b"\xa6splits";
pub(super) const KIND: &str = "@node";

impl_codec!(height b"\xa6height" keys b"\xa4keys" values b"\xa6values" children b"\xa8children" counts b"\xa6counts");

/// A root has its collection's kind instead, so no handle can lead into the middle of a tree.
#[diagnostic::do_not_recommend]
impl<K: Sortable> Object for Node<K> {
    const KIND: &'static str = KIND;

    /// Generic code cannot ask whether `K` has a codec, so the usual keys are listed. A `Map`'s are `Bytes`, and an index's `InlineBytes`.
    #[inline]
    fn proof() -> Option<Proof<Self>> {
        macro_rules! of {
            ($($key:ty),*) => { [$(const { &Prover::<Node<$key>>::PROOF } as &dyn Any),*] };
        }
        let usual = of!(
            InlineBytes,
            Bytes,
            u64,
            u32,
            i64,
            i32,
            String,
            (u64, u64),
            (u32, u32),
            (u64, String),
            (i64, String)
        );
        usual.into_iter().find_map(|proof| *proof.downcast_ref()?)
    }
}

impl<K: Sortable> Node<K> {
    pub fn empty() -> Node<K> {
        let (keys, values, children, counts, samples, of, splits) = Default::default();
        Node { height: 0, keys, values, children, counts, samples, of, splits }
    }

    /// Whether each of those is stored.
    fn optional_fields(&self) -> [bool; 3] {
        [!self.samples.is_empty(), self.of.is_some(), self.splits > 0]
    }

    pub fn is_leaf(&self) -> bool {
        self.height == 0
    }

    pub fn is_empty(&self) -> bool {
        self.entries() == 0 && self.children.is_empty()
    }

    fn entries(&self) -> usize {
        if self.is_leaf() { self.keys.len() } else { 0 }
    }

    /// The entries in it and below it, if they are counted.
    pub fn len(&self) -> Option<u64> {
        (self.counts.len() == self.children.len())
            .then(|| self.counts.iter().sum::<u64>() + self.entries() as u64)
    }

    pub fn has_counts(&self) -> bool {
        !self.counts.is_empty()
    }

    /// The child at `place` has been split or merged.
    pub fn recount(&mut self, place: usize, child: &Node<K>) {
        if self.has_counts() {
            self.counts[place] = child.len().expect("all is counted below a count");
        }
    }

    pub fn is_overfull(&self, capacity: Capacity) -> bool {
        self.children.len() > capacity.children || self.entries() > 1 && self.weight() > capacity.weight
    }

    /// Far enough below half that one entry, coming and going, does not split and merge it in turn.
    pub fn is_sparse(&self, capacity: Capacity) -> bool {
        self.children.len() <= capacity.children / 4 && self.weight() <= capacity.weight / 4
    }

    /// The place of the child that would hold `key`.
    pub fn child_for(&self, key: &K) -> usize {
        self.keys.partition_point(|bound| bound <= key)
    }

    pub fn value(&self, key: &K) -> Option<&Bytes> {
        self.keys.binary_search(key).ok().map(|place| self.value_at(place))
    }

    /// In a set it is empty, as no map's is.
    pub fn value_at(&self, place: usize) -> &Bytes {
        static NONE: Bytes = Bytes::new();
        self.values.get(place).unwrap_or(&NONE)
    }

    /// Sets or removes an entry of a leaf, and says whether that made it lighter.
    pub fn put(&mut self, key: &K, value: Option<Bytes>) -> bool {
        match (self.keys.binary_search(key), value) {
            (Ok(_), Some(value)) if value.is_empty() => false,
            (Ok(place), Some(value)) => {
                weight(&value) < weight(&std::mem::replace(&mut self.values[place], value))
            }
            (Ok(place), None) => {
                self.keys.remove(place);
                if !self.values.is_empty() {
                    self.values.remove(place);
                }
                true
            }
            (Err(place), Some(value)) => {
                self.keys.insert(place, key.clone());
                if !value.is_empty() {
                    self.values.insert(place, value);
                }
                false
            }
            (Err(_), None) => false,
        }
    }

    /// Gives up the upper half, and returns it with the least key that it may hold.
    pub fn split(&mut self) -> (K, Node<K>) {
        let mut upper = Node { height: self.height, ..Node::empty() };
        if self.is_leaf() {
            let mut left = self.weight() / 2;
            let fits = |&place: &usize| {
                left.checked_sub(weight(self.value_at(place))).map(|rest| left = rest).is_some()
            };
            let middle = (0..self.keys.len()).take_while(fits).count().max(1);
            self.splits += u64::from(self.values.is_empty());
            upper.keys = self.keys.split_off(middle);
            upper.values = self.values.split_off(middle.min(self.values.len()));
            return (upper.keys[0].clone(), upper);
        }
        let middle = self.children.len() / 2;
        (upper.keys, upper.children) = (self.keys.split_off(middle), self.children.split_off(middle));
        upper.counts = self.counts.split_off(middle.min(self.counts.len()));
        (self.keys.pop().expect("a key lies between the halves"), upper)
    }

    /// The opposite of [`split`](Node::split).
    pub fn join(&mut self, bound: K, upper: &Node<K>) {
        self.keys.extend((!self.is_leaf()).then_some(bound));
        self.keys.extend_from_slice(&upper.keys);
        self.values.extend_from_slice(&upper.values);
        self.children.extend_from_slice(&upper.children);
        self.counts.extend_from_slice(&upper.counts);
        if self.counts.len() < self.children.len() {
            self.counts.clear();
        }
    }

    /// Adds a child after the one at `place`. Both must then be [recounted](Node::recount).
    pub fn link_after(&mut self, place: usize, bound: K, child: Ref<Node<K>>) {
        self.keys.insert(place, bound);
        self.children.insert(place + 1, child);
        if self.has_counts() {
            self.counts.insert(place + 1, 0);
        }
    }

    /// Removes a child, and leaves its share of the keys to a neighbour.
    pub fn unlink(&mut self, place: usize) {
        self.children.remove(place);
        if self.has_counts() {
            self.counts.remove(place);
        }
        if !self.keys.is_empty() {
            self.keys.remove(place.saturating_sub(1));
        }
    }

    fn weight(&self) -> usize {
        if self.values.is_empty() { self.entries() } else { self.values.iter().map(weight).sum() }
    }
}

//! Reads one page of a tree, forwards or backwards, fetching together the leaves that it expects to need.

use std::ops::{Bound, Range};

use bytes::Bytes;

use super::node::{Bounds, Node, Sortable};
use super::page::{MAX_PAGE_ENTRIES, Page};
use super::tree::Tree;
use crate::boundary::{Access, MAX_REPLY_BYTES};
use crate::{Result, code, reject};

/// A page ends once its values come to this.
const PAGE_BYTES: usize = 128 << 10;
/// With their keys they never come to more than this. The rest of a reply is for their framing, and for `next`.
const MAX_BYTES_WITH_KEYS: usize = MAX_REPLY_BYTES - (8 << 10);
const PAGE_LEAVES: usize = 128;
const LEAVES_AHEAD: usize = 32;

pub(super) struct Span<'k, K> {
    pub from: Bound<&'k K>,
    pub to: Bound<&'k K>,
    pub is_reversed: bool,
}

struct Scan<'s, K> {
    span: Span<'s, K>,
    limit: usize,
    entries: Vec<(K, Bytes)>,
    bytes: usize,
    key_bytes: Length,
    leaves: usize,
    /// The page was full before the span had ended.
    is_cut_short: bool,
}

/// Of all that is written to it.
struct Length(usize);

impl std::io::Write for Length {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

pub(super) fn page<K: Sortable>(tree: &Tree<K>, span: Span<K>, limit: usize) -> Result<Page<K, Bytes>> {
    if limit == 0 {
        return Err(reject!(code = code::BAD_ARGUMENTS, "a page cannot have 0 entries: ask for 1 or more"));
    }
    let limit = limit.min(MAX_PAGE_ENTRIES);
    let mut scan = Scan {
        span,
        limit,
        entries: Vec::new(),
        bytes: 0,
        key_bytes: Length(0),
        leaves: 0,
        is_cut_short: false,
    };
    if let Some(root) = tree.open()? {
        tree.check_ends()?;
        scan.visit(tree, &root, &Bounds::NONE)?;
    }
    let next = scan.entries.last().filter(|_| scan.is_cut_short).map(|(key, _)| key.clone());
    Ok(Page { entries: scan.entries, next })
}

impl<K: Sortable> Scan<'_, K> {
    fn visit(&mut self, tree: &Tree<K>, node: &Node<K>, bounds: &Bounds<K>) -> Result<()> {
        tree.check_bounds(node, bounds)?;
        let (all, is_reversed) = (self.span.places_in(node), self.span.is_reversed);
        let places = (0..all.len()).map(|nth| if is_reversed { all.end - 1 - nth } else { all.start + nth });
        for (done, place) in places.clone().enumerate() {
            self.is_cut_short |=
                self.entries.len() == self.limit || self.bytes >= PAGE_BYTES || self.leaves >= PAGE_LEAVES;
            if self.is_cut_short {
                break;
            }
            if node.is_leaf() {
                self.bytes += node.value_at(place).len();
                _ = rmp_serde::encode::write_named(&mut self.key_bytes, &node.keys[place]);
                if self.bytes + self.key_bytes.0 > MAX_BYTES_WITH_KEYS && !self.entries.is_empty() {
                    self.is_cut_short = true;
                    break;
                }
                self.entries.push((node.keys[place].clone(), node.value_at(place).clone()));
                continue;
            }
            if node.height == 1 {
                let expected = (self.limit - self.entries.len()).div_ceil(tree.capacity.weight / 2);
                let ahead = places.clone().skip(done).take(expected.min(LEAVES_AHEAD));
                tree.tx.prefetch(ahead.map(|place| node.children[place].for_read()))?;
            }
            self.visit(
                tree,
                &*tree.read(&node.children[place], Access::Read)?,
                &bounds.of_child(node, place),
            )?;
        }
        self.leaves += usize::from(node.is_leaf());
        Ok(())
    }
}

impl<K: Sortable> Span<'_, K> {
    /// A leaf's entries that lie in the span, or a branch's children that overlap it.
    fn places_in(&self, node: &Node<K>) -> Range<usize> {
        let start = match self.from {
            Bound::Unbounded => 0,
            Bound::Included(from) if node.is_leaf() => node.keys.partition_point(|key| key < from),
            Bound::Included(from) | Bound::Excluded(from) => node.keys.partition_point(|key| key <= from),
        };
        let end = match self.to {
            Bound::Unbounded => node.keys.len(),
            Bound::Included(to) => node.keys.partition_point(|key| key <= to),
            Bound::Excluded(to) => node.keys.partition_point(|key| key < to),
        };
        start..end + usize::from(!node.is_leaf())
    }
}

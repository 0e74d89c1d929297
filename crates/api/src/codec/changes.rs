//! What has changed between two values of one type, as stretches of the old encoding with new bytes between them.
//!
//! The old encoding is never looked at, and need not exist. Each part that is the same is only counted.

use unzoned_base::Stretch;

use super::sink::{Count, Family, Sink};
use super::{Codec, size};

/// How many items in a row may have come or gone, for two lists to be lined up again.
const REACH: usize = 4;
/// About what a stretch adds to a delta.
const STRETCH_BYTES: usize = 4;
/// With more than this replaced, and a 64th of the value, a search of the bytes may well find a shorter delta.
const MAX_REPLACED_BYTES: usize = 256;

/// How one version of an object's bytes is made from the last. Its room is used again.
#[derive(Debug, Default)]
pub struct Changes {
    fresh: Vec<u8>,
    /// For each: how much of `fresh` comes before it, where it starts in the old bytes, and its length.
    stretches: Vec<[usize; 3]>,
    /// Where the stretch that is being counted starts, and its length so far.
    from: usize,
    kept: usize,
    /// How much more may be replaced. `None` once it is too much.
    allowance: Option<usize>,
}

impl Changes {
    /// One after the other, they make the new version.
    #[inline]
    pub fn stretches(&self) -> impl Iterator<Item = Stretch<'_>> {
        let mut start = 0;
        self.stretches.iter().map(move |&[end, from, len]| Stretch {
            fresh: &self.fresh[std::mem::replace(&mut start, end)..end],
            from,
            len,
        })
    }

    /// Whether the two versions are the same.
    #[inline]
    pub fn is_empty(&self) -> bool {
        matches!(self.stretches[..], [[0, 0, len]] if len == self.from)
    }

    /// `None` if too much has been replaced.
    #[inline]
    pub(crate) fn find(
        &mut self,
        old_len: usize,
        compare: impl FnOnce(&mut Changes) -> Option<()>,
    ) -> Option<()> {
        self.fresh.clear();
        self.stretches.clear();
        (self.from, self.kept, self.allowance) = (0, 0, Some(MAX_REPLACED_BYTES + old_len / 64));
        compare(self).and(self.allowance)?;
        self.end_stretch();
        if self.stretches.last().map_or(0, |last| last[0]) < self.fresh.len() {
            self.stretches.push([self.fresh.len(), 0, 0]);
        }
        assert_eq!(self.from, old_len, "a codec has miscounted the bytes of a value");
        Some(())
    }

    /// The length of the new version.
    #[inline]
    pub(crate) fn new_len(&self) -> usize {
        self.fresh.len() + self.stretches.iter().map(|it| it[2]).sum::<usize>()
    }

    /// The next bytes of the old version are the next of the new.
    #[doc(hidden)]
    #[inline]
    pub fn keep(&mut self, bytes: usize) {
        self.kept = self.kept.wrapping_add(bytes);
    }

    #[doc(hidden)]
    #[inline(never)]
    pub fn replace<T: Codec>(&mut self, old: &T, new: &T) {
        let bytes = size(old);
        self.spend(bytes);
        self.leave_out(bytes);
        if self.allowance.is_some() {
            new.encode(&mut self.fresh);
        }
    }

    /// Takes the next bytes of the new version.
    #[inline(always)]
    pub(crate) fn fresh(&mut self) -> &mut Vec<u8> {
        self.end_stretch();
        &mut self.fresh
    }

    #[inline(always)]
    pub(crate) fn leave_out(&mut self, bytes: usize) {
        self.end_stretch();
        self.from += bytes;
    }

    /// For a list or a map: its length, and its items.
    #[inline]
    pub(super) fn compare_items<I>(&mut self, family: Family, mut old: I, mut new: I)
    where
        I: ExactSizeIterator<Item: Item> + Clone,
    {
        let mut header = Count(0);
        header.length(family, old.len());
        if old.len() == new.len() {
            self.keep(header.0);
        } else {
            self.leave_out(header.0);
            self.fresh().length(family, new.len());
        }
        while self.allowance.is_some() {
            let (kept, differing) = pass_same(&mut old, &mut new);
            self.keep(kept);
            match differing {
                [Some(was), Some(is)] => self.line_up([was, is], &mut old, &mut new),
                [was, is] => {
                    was.into_iter().chain(old).for_each(|item| self.leave_out(item.size()));
                    return is.into_iter().chain(new).for_each(|item| item.encode(self.fresh()));
                }
            }
        }
    }

    /// Two items differ. Either one has changed, or a few have gone, or a few have come.
    #[inline(never)]
    fn line_up<I: Iterator<Item: Item> + Clone>(
        &mut self,
        [was, is]: [I::Item; 2],
        old: &mut I,
        new: &mut I,
    ) {
        let is_in_step = match (old.clone().next(), new.clone().next()) {
            (Some(was), Some(is)) => is.is_same(was),
            (was, is) => was.is_none() && is.is_none(),
        };
        let find = |rest: &I, item: I::Item| rest.clone().take(REACH).position(|it| it.is_same(item));
        if !is_in_step && let Some(gone) = find(old, is) {
            [was].into_iter().chain(old.take(gone)).for_each(|item| self.leave_out(item.size()));
            old.next();
            self.keep(is.size());
        } else if !is_in_step && let Some(come) = find(new, was) {
            [is].into_iter().chain(new.take(come)).for_each(|item| item.encode(self.fresh()));
            new.next();
            self.keep(was.size());
        } else {
            return is.compare(was, self);
        }
        self.spend(0);
    }

    #[inline]
    fn spend(&mut self, bytes: usize) {
        self.allowance = self.allowance.and_then(|left| left.checked_sub(bytes.max(STRETCH_BYTES)));
    }

    #[inline(always)]
    fn end_stretch(&mut self) {
        if self.kept > 0 {
            self.stretches.push([self.fresh.len(), self.from, self.kept]);
            self.from += std::mem::take(&mut self.kept);
        }
    }
}

/// Steps over the items that are the same, and gives their size and the next of each list. It works on copies, which stay in registers.
#[inline]
fn pass_same<I: Iterator<Item: Item> + Clone>(old: &mut I, new: &mut I) -> (usize, [Option<I::Item>; 2]) {
    let (mut old_rest, mut new_rest, mut kept) = (old.clone(), new.clone(), Count(0));
    let differing = loop {
        match (old_rest.next(), new_rest.next()) {
            (Some(was), Some(is)) if is.is_same(was) => was.encode(&mut kept),
            (was, is) => break [was, is],
        }
    };
    (*old, *new) = (old_rest, new_rest);
    (kept.0, differing)
}

/// An item of a list, or an entry of a map.
pub(super) trait Item: Copy {
    fn encode<S: Sink>(self, sink: &mut S);
    fn is_same(self, other: Self) -> bool;
    fn compare(self, old: Self, changes: &mut Changes);

    fn size(self) -> usize {
        let mut count = Count(0);
        self.encode(&mut count);
        count.0
    }
}

impl<T: Codec> Item for &T {
    #[inline]
    fn encode<S: Sink>(self, sink: &mut S) {
        T::encode(self, sink);
    }

    #[inline]
    fn is_same(self, other: Self) -> bool {
        T::is_same(self, other)
    }

    fn compare(self, old: Self, changes: &mut Changes) {
        T::compare(self, old, changes);
    }
}

impl<K: Codec, V: Codec> Item for (&K, &V) {
    #[inline]
    fn encode<S: Sink>(self, sink: &mut S) {
        K::encode(self.0, sink);
        V::encode(self.1, sink);
    }

    #[inline]
    fn is_same(self, other: Self) -> bool {
        K::is_same(self.0, other.0) && V::is_same(self.1, other.1)
    }

    fn compare(self, old: Self, changes: &mut Changes) {
        K::compare(self.0, old.0, changes);
        V::compare(self.1, old.1, changes);
    }
}

//! A *draft* is the next version of a shelf: one more run of heads, and segments for the bulks that are new.
//!
//! It looks up every head that it replaces, so it knows to the byte what has become garbage.

use std::collections::BTreeSet;

use unzoned_base::Key;
use unzoned_wire::disk::{Changes, Delta, Patched, Stored};

use super::files::{Kind, Reader, Span, Writer};
use super::head::{BULKY_BYTES, Head, misfit, sortable};
use super::run::{Heads, RunWriter};
use super::shelf::{Segment, Shelf};
use crate::error::{Result, Trouble};
use crate::progress;

/// About what a head takes in a run, beyond its own bytes and its key's.
const HEAD_OVERHEAD_BYTES: usize = 4;

/// Keys must come [in order](in_order).
pub(super) struct Draft {
    shelf: Shelf,
    old_heads: Heads,
    old_bulks: Reader,
    heads: RunWriter,
    bulks: Writer<Key>,
    last: Vec<u8>,
    buffer: Vec<u8>,
    /// What was stored already, and has been written again because a delta came for it.
    pub(super) rewritten_bytes: u64,
}

/// An object's head in the shelf that the draft began from.
struct Old {
    bytes: usize,
    bulk: Option<Span>,
}

/// Sorts as runs do, and drops repeats.
pub(super) fn in_order<'a>(keys: impl Iterator<Item = &'a Key>) -> Vec<&'a Key> {
    let mut keys = Vec::from_iter(keys.map(|key| (key.slot(), key)));
    keys.sort_unstable();
    keys.dedup();
    keys.into_iter().map(|(_, key)| key).collect()
}

impl Draft {
    pub(super) fn new(shelf: Shelf) -> Draft {
        Draft {
            old_heads: shelf.heads(),
            old_bulks: shelf.bulks(),
            heads: RunWriter::new(&shelf.files),
            bulks: Writer::new(&shelf.files, Kind::Bulks),
            last: Vec::new(),
            buffer: Vec::new(),
            rewritten_bytes: 0,
            shelf,
        }
    }

    /// Adds an object. One that is out of order costs another run.
    pub(super) fn put(&mut self, key: &Key, stored: Stored) -> Result<()> {
        if sortable(key) <= self.last {
            let empty = Draft::new(Shelf::empty(&self.shelf.files));
            *self = Draft::new(std::mem::replace(self, empty).finish()?);
        }
        let (_, old) = self.find(key)?;
        let head = self.store(key, stored)?;
        self.replace(old, Some(head))
    }

    pub(super) fn merge(&mut self, key: &Key, changes: &Changes) -> Result<()> {
        let (head, old) = self.find(key)?;
        let rewritten = old.as_ref().filter(|_| changes.needs_base());
        self.rewritten_bytes += rewritten.map_or(0, |old| old.bytes as u64);
        if let Some(Head::Split { bulk, ref patched }) = head
            && let Some(patched) = changes.merge_patched(patched).map_err(misfit(key))?
        {
            return self.replace(old, Some(Head::Split { bulk, patched }));
        }
        self.rewritten_bytes += rewritten.and_then(|old| old.bulk).map_or(0, |bulk| bulk.bytes);
        let base = head.filter(|_| changes.needs_base()).map(|head| head.assemble(key, &mut self.old_bulks));
        let merged = changes.merge(base.transpose()?).map_err(misfit(key))?;
        let head = merged.map(|stored| self.store(key, stored)).transpose()?;
        self.replace(old, head)
    }

    /// Writes the object anew, if its bulk lies in one of these segments.
    pub(super) fn move_out(&mut self, key: &Key, segments: &BTreeSet<u64>) -> Result<()> {
        let (head, old) = self.find(key)?;
        let Some(head) = head.filter(|head| head.bulk().is_some_and(|bulk| segments.contains(&bulk.file)))
        else {
            return Ok(());
        };
        let stored = head.assemble(key, &mut self.old_bulks)?;
        let head = self.store(key, stored)?;
        self.replace(old, Some(head))
    }

    /// Syncs all that has been written. Nothing points to it until the shelf is in the manifest.
    pub(super) fn finish(self) -> Result<Shelf> {
        let Draft { mut shelf, heads, bulks, .. } = self;
        shelf.segments.retain(|_, segment| segment.live_bytes > 0);
        for file in bulks.finish()? {
            shelf.segments.insert(file.id(), Segment { live_bytes: file.record_bytes(), file });
        }
        shelf.runs.extend(heads.finish()?);
        Ok(shelf)
    }

    /// Goes on to this key.
    fn find(&mut self, key: &Key) -> Result<(Option<Head>, Option<Old>)> {
        progress::advance();
        let next = sortable(key);
        assert!(next > self.last, "a draft takes its keys in order");
        self.last = next;
        let Some(bytes) = self.old_heads.find(&self.last)? else { return Ok((None, None)) };
        let head = Head::decode(key, &bytes)?;
        let old = Old { bytes: bytes.len(), bulk: head.bulk() };
        Ok((Some(head), Some(old)))
    }

    fn store(&mut self, key: &Key, stored: Stored) -> Result<Head> {
        if stored.bytes.len() < BULKY_BYTES {
            return Ok(Head::Whole(stored));
        }
        let patched = Patched { stamp: stored.stamp, delta: Delta::unchanged(stored.bytes.len()) };
        Ok(Head::Split { bulk: self.bulks.push(&stored.bytes, |_| key.clone())?, patched })
    }

    /// Writes the head of the key that was last found, or its deletion.
    fn replace(&mut self, old: Option<Old>, new: Option<Head>) -> Result<()> {
        let room = |head_bytes: usize| (self.last.len() + head_bytes + HEAD_OVERHEAD_BYTES) as u64;
        self.buffer.clear();
        if let Some(head) = &new {
            postcard::to_io(head, &mut self.buffer).expect("a head is plain data");
            self.shelf.live_head_bytes += room(self.buffer.len());
        }
        if let Some(old) = &old {
            self.shelf.live_head_bytes -= room(old.bytes);
            if let Some(bulk) = old.bulk.filter(|&bulk| new.as_ref().and_then(Head::bulk) != Some(bulk)) {
                let segment = self.shelf.segments.get_mut(&bulk.file);
                segment.ok_or_else(|| Trouble::damaged("a head points to no segment"))?.live_bytes -=
                    bulk.bytes;
            }
        }
        if old.is_some() || new.is_some() { self.heads.push(&self.last, &self.buffer) } else { Ok(()) }
    }
}

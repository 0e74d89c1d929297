//! A *shelf* is one cell's objects and checkpoint, as of one moment. Readers share it, and a write makes a new one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unzoned_base::Key;
use unzoned_wire::disk::{Checkpoint, Stored};

use super::files::{DataFile, Files, Kind, Listed, Reader, Writer};
use super::head::{Head, key_of, slot_start, sortable};
use super::run::{Heads, Run};
use crate::error::Result;
use crate::progress;

#[derive(Clone)]
pub(super) struct Shelf {
    pub(super) files: Arc<Files>,
    /// The oldest first.
    pub(super) runs: Vec<Arc<Run>>,
    /// About what the runs would take, if they were merged into one.
    pub(super) live_head_bytes: u64,
    /// By id.
    pub(super) segments: BTreeMap<u64, Segment>,
    books: Option<DataFile>,
}

/// A file of bulks. Its trailer has their keys.
#[derive(Clone)]
pub(super) struct Segment {
    pub(super) file: DataFile,
    /// Of the bulks that the newest heads point to.
    pub(super) live_bytes: u64,
}

impl Segment {
    /// Of all of its bulks.
    pub(super) fn bytes(&self) -> u64 {
        self.file.record_bytes()
    }
}

/// A shelf, as the manifest has it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    runs: Vec<Vec<Listed>>,
    live_head_bytes: u64,
    segments: Vec<(Listed, u64)>,
    books: Option<Listed>,
}

impl Shelf {
    pub(super) fn empty(files: &Arc<Files>) -> Shelf {
        Shelf {
            files: files.clone(),
            runs: Vec::new(),
            live_head_bytes: 0,
            segments: BTreeMap::new(),
            books: None,
        }
    }

    pub(super) fn open(files: &Arc<Files>, listing: Listing) -> Result<Shelf> {
        let mut shelf = Shelf { live_head_bytes: listing.live_head_bytes, ..Shelf::empty(files) };
        for run in listing.runs {
            let adopted = run.into_iter().map(|listed| files.adopt(listed)).collect::<Result<_>>()?;
            shelf.runs.push(Run::open(files, adopted)?);
        }
        for (listed, live_bytes) in listing.segments {
            let file = files.adopt(listed)?;
            shelf.segments.insert(file.id(), Segment { file, live_bytes });
        }
        shelf.books = listing.books.map(|listed| files.adopt(listed)).transpose()?;
        Ok(shelf)
    }

    pub(super) fn listing(&self) -> Listing {
        Listing {
            runs: self.runs.iter().map(|run| run.files.iter().map(|file| file.listed).collect()).collect(),
            live_head_bytes: self.live_head_bytes,
            segments: self.segments.values().map(|it| (it.file.listed, it.live_bytes)).collect(),
            books: self.books.as_ref().map(|file| file.listed),
        }
    }

    pub(super) fn data_files(&self) -> impl Iterator<Item = &DataFile> {
        let heads = self.runs.iter().flat_map(|run| &run.files);
        heads.chain(self.segments.values().map(|segment| &segment.file)).chain(&self.books)
    }

    pub(super) fn with_checkpoint(self, checkpoint: &Checkpoint) -> Result<Shelf> {
        let mut writer = Writer::new(&self.files, Kind::Books);
        writer.push(&[], |_| checkpoint)?;
        Ok(Shelf { books: writer.finish()?.pop(), ..self })
    }

    pub(super) fn checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.books.as_ref().map_or(Ok(None), |file| Ok(file.notes(&self.files)?.pop()))
    }

    pub(super) fn heads(&self) -> Heads {
        Heads::new(&self.files, &self.runs)
    }

    pub(super) fn bulks(&self) -> Reader {
        Reader::new(&self.files, Kind::Bulks)
    }

    pub(super) fn load(&self, key: &Key) -> Result<Option<Stored>> {
        Ok(self.load_many(&[key], 0)?.pop().and_then(|(_, stored)| stored))
    }

    /// Until they exceed `max_bytes`. Keys must rise.
    pub(super) fn load_many(&self, keys: &[&Key], max_bytes: usize) -> Result<Vec<(Key, Option<Stored>)>> {
        let (mut heads, mut bulks, mut objects, mut bytes) = (self.heads(), self.bulks(), Vec::new(), 0);
        for &key in keys {
            let head = heads.find(&sortable(key))?;
            let stored = head.map(|head| Head::decode(key, &head)?.assemble(key, &mut bulks)).transpose()?;
            bytes += key.as_str().len() + stored.as_ref().map_or(0, |it| it.bytes.len());
            objects.push((key.clone(), stored));
            if bytes > max_bytes {
                break;
            }
        }
        Ok(objects)
    }

    /// See [`DiskRequest::Scan`](unzoned_wire::disk::DiskRequest::Scan).
    pub(super) fn scan(&self, after: Option<&Key>, max_bytes: usize) -> Result<Vec<(Key, Stored)>> {
        let objects = self.scan_where(after, max_bytes, &|_| true)?;
        Ok(objects.into_iter().filter_map(|(key, stored)| Some((key, stored?))).collect())
    }

    /// The same, but an object that is not wanted is only named.
    pub(super) fn scan_where(
        &self,
        after: Option<&Key>,
        max_bytes: usize,
        is_wanted: &dyn Fn(&Key) -> bool,
    ) -> Result<Vec<(Key, Option<Stored>)>> {
        let from = after.map_or(Vec::new(), |key| [sortable(key), vec![0]].concat());
        let (mut objects, mut bytes, mut bulks) = (Vec::new(), 0, self.bulks());
        for object in self.existing(&from)? {
            let (key, head) = object?;
            let read = || Head::decode(&key, &head)?.assemble(&key, &mut bulks);
            let stored = is_wanted(&key).then(read).transpose()?;
            bytes += key.as_str().len() + stored.as_ref().map_or(0, |it| it.bytes.len());
            objects.push((key, stored));
            if bytes > max_bytes {
                break;
            }
        }
        Ok(objects)
    }

    /// See [`DiskRequest::List`](unzoned_wire::disk::DiskRequest::List).
    pub(super) fn list(&self, slots: Range<u32>, enough: usize) -> Result<(Range<u32>, Vec<Key>)> {
        let mut keys: Vec<Key> = Vec::new();
        for object in self.existing(&slot_start(slots.start))? {
            let (key, _) = object?;
            let is_enough = keys.len() >= enough && keys.last().is_some_and(|last| last.slot() != key.slot());
            if is_enough || key.slot().0 >= slots.end {
                return Ok((slots.start..slots.end.min(key.slot().0), keys));
            }
            keys.push(key);
        }
        Ok((slots, keys))
    }

    pub(super) fn existing(&self, from: &[u8]) -> Result<impl Iterator<Item = Result<(Key, bytes::Bytes)>>> {
        let heads = self.heads().from(from)?.inspect(|_| progress::advance());
        let heads = heads.filter(|pair| !pair.as_ref().is_ok_and(|(_, head)| head.is_empty()));
        Ok(heads.map(|pair| pair.and_then(|(key, head)| Ok((key_of(&key)?, head)))))
    }
}

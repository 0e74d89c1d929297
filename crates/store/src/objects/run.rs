//! A *run* is a sorted list of objects' heads, as one checkpoint or one merge left them. A newer run outranks an older.
//!
//! It is read in blocks. Each block's first key and a Bloom filter of its keys stay in memory, which takes about a
//! fiftieth of the run's size. So to look a key up takes one read, or none.

use std::cmp::Ordering;
use std::iter;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::files::{DataFile, Files, Kind, Reader, Span, Writer};
use crate::error::{Result, Trouble};

const BLOCK_BYTES: usize = 8 << 10;
/// With these, about one absent key in a hundred passes a filter.
const FILTER_BITS_PER_KEY: usize = 10;
const FILTER_PROBES: u32 = 5;

/// A key and its head, which is empty if the object has been deleted. It is stored as two strings of bytes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Entry<'a> {
    #[serde(with = "serde_bytes")]
    key: &'a [u8],
    #[serde(with = "serde_bytes")]
    head: &'a [u8],
}

impl Entry<'_> {
    /// The entry that `bytes` begin with, and its length.
    fn first_in(bytes: &[u8]) -> Result<(Entry<'_>, usize)> {
        let (entry, rest) = postcard::take_from_bytes(bytes)
            .map_err(|_| Trouble::damaged("a block of heads cannot be decoded"))?;
        Ok((entry, bytes.len() - rest.len()))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Block {
    first: Box<[u8]>,
    span: Span,
    filter: Box<[u8]>,
}

/// The bytes and bits that a key with this hash sets, in a filter of this size.
fn probes(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..FILTER_PROBES).map(move |probe| {
        let mixed = (hash as u32).wrapping_add(probe.wrapping_mul((hash >> 32) as u32));
        let bit = (u64::from(mixed) * 8 * filter_bytes as u64) >> 32;
        (bit as usize / 8, 1 << (bit % 8))
    })
}

pub(super) struct Run {
    pub(super) files: Vec<DataFile>,
    blocks: Vec<Block>,
}

impl Run {
    pub(super) fn open(folder: &Arc<Files>, files: Vec<DataFile>) -> Result<Arc<Run>> {
        let mut blocks = Vec::new();
        for file in &files {
            blocks.extend(file.notes(folder)?);
        }
        blocks.shrink_to_fit();
        Ok(Arc::new(Run { files, blocks }))
    }

    pub(super) fn bytes(&self) -> u64 {
        self.files.iter().map(DataFile::bytes).sum()
    }
}

pub(super) struct RunWriter {
    files: Arc<Files>,
    writer: Writer<Block>,
    block: Vec<u8>,
    hashes: Vec<u64>,
}

impl RunWriter {
    pub(super) fn new(files: &Arc<Files>) -> RunWriter {
        let writer = Writer::new(files, Kind::Heads);
        RunWriter { files: files.clone(), writer, block: Vec::new(), hashes: Vec::new() }
    }

    /// Keys must rise.
    pub(super) fn push(&mut self, key: &[u8], head: &[u8]) -> Result<()> {
        postcard::to_io(&Entry { key, head }, &mut self.block).expect("an entry is plain data");
        self.hashes.push(xxh3_64(key));
        if self.block.len() >= BLOCK_BYTES { self.end_block() } else { Ok(()) }
    }

    /// `None` if it is empty.
    pub(super) fn finish(mut self) -> Result<Option<Arc<Run>>> {
        if !self.block.is_empty() {
            self.end_block()?;
        }
        let files = self.writer.finish()?;
        (!files.is_empty()).then(|| Run::open(&self.files, files)).transpose()
    }

    fn end_block(&mut self) -> Result<()> {
        let filter_bytes = (self.hashes.len() * FILTER_BITS_PER_KEY).div_ceil(8);
        let mut filter = vec![0; filter_bytes];
        for (byte, bit) in self.hashes.drain(..).flat_map(|hash| probes(hash, filter_bytes)) {
            filter[byte] |= bit;
        }
        let first = Entry::first_in(&self.block)?.0.key.into();
        self.writer.push(&self.block, |span| Block { first, span, filter: filter.into() })?;
        self.block.clear();
        Ok(())
    }
}

/// A place in one run. It only moves forward.
struct Cursor {
    run: Arc<Run>,
    reader: Reader,
    block: usize,
    /// What is left of that block, if it has been read.
    rest: Option<Bytes>,
}

impl Cursor {
    /// Goes to the block that would have this key, and reads nothing.
    fn skip_to(&mut self, key: &[u8]) {
        let later = &self.run.blocks[self.block + 1..];
        if later.first().is_some_and(|next| *next.first <= *key) {
            self.block += later.partition_point(|block| *block.first <= *key);
            self.rest = None;
        }
    }

    fn rest(&mut self) -> Result<&mut Bytes> {
        match &mut self.rest {
            Some(rest) => Ok(rest),
            none => Ok(none.insert(self.reader.read(self.run.blocks[self.block].span)?)),
        }
    }

    /// Passes over the block's entries before this key. Returns its head, if it is the next.
    fn seek(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        let rest = self.rest()?;
        while !rest.is_empty() {
            let (entry, length) = Entry::first_in(rest)?;
            match entry.key.cmp(key) {
                Ordering::Less => rest.advance(length),
                Ordering::Equal => return Ok(Some(rest.slice_ref(entry.head))),
                Ordering::Greater => break,
            }
        }
        Ok(None)
    }

    fn next(&mut self) -> Result<Option<(Bytes, Bytes)>> {
        if self.rest()?.is_empty() {
            if self.block + 1 == self.run.blocks.len() {
                return Ok(None);
            }
            (self.block, self.rest) = (self.block + 1, None);
        }
        let rest = self.rest()?;
        let (entry, length) = Entry::first_in(rest)?;
        let pair = (rest.slice_ref(entry.key), rest.slice_ref(entry.head));
        rest.advance(length);
        Ok(Some(pair))
    }
}

/// Reads several runs as one.
pub(super) struct Heads(
    /// The newest first.
    Vec<Cursor>,
);

impl Heads {
    /// `runs` has the oldest first.
    pub(super) fn new(files: &Arc<Files>, runs: &[Arc<Run>]) -> Heads {
        let cursor = |run: &Arc<Run>| Cursor {
            run: run.clone(),
            reader: Reader::new(files, Kind::Heads),
            block: 0,
            rest: None,
        };
        Heads(runs.iter().rev().map(cursor).collect())
    }

    /// The head of an object that exists. Keys must rise from call to call, and then no block is read twice.
    pub(super) fn find(&mut self, key: &[u8]) -> Result<Option<Bytes>> {
        let hash = xxh3_64(key);
        for cursor in &mut self.0 {
            cursor.skip_to(key);
            let filter = &cursor.run.blocks[cursor.block].filter;
            if probes(hash, filter.len()).all(|(byte, bit)| filter[byte] & bit != 0)
                && let Some(head) = cursor.seek(key)?
            {
                return Ok(Some(head).filter(|head| !head.is_empty()));
            }
        }
        Ok(None)
    }

    /// Each key from this one on, with its newest head, which may be empty.
    pub(super) fn from(mut self, key: &[u8]) -> Result<impl Iterator<Item = Result<(Bytes, Bytes)>> + use<>> {
        let mut fronts = Vec::new();
        for cursor in &mut self.0 {
            cursor.skip_to(key);
            cursor.seek(key)?;
            fronts.push(cursor.next()?);
        }
        let mut next = move || {
            // Of equal keys, this takes the first.
            let Some(least) = fronts.iter().flatten().min_by_key(|(key, _)| key).cloned() else {
                return Ok(None);
            };
            for (front, cursor) in fronts.iter_mut().zip(&mut self.0) {
                if front.as_ref().is_some_and(|(key, _)| *key == least.0) {
                    *front = cursor.next()?;
                }
            }
            Ok(Some(least))
        };
        Ok(iter::from_fn(move || next().transpose()))
    }
}

//! The changes between two checkpoints, by key.
//!
//! Every replica files every change, and few are ever looked at before the checkpoint. So filing one is a
//! copy to the end of a page, and allocates nothing. Each record points to the one before it for the same key.

use unzoned_base::Key;
use unzoned_base::SaltedMap;

use super::changes::{ChangeRef, Changes, Step};

const PAGE_BYTES: usize = 64 << 10;
/// The most that a record adds to its change's bytes.
const HEADER_BYTES: usize = 32;
/// About what a key costs in the table, which is half empty just after it has grown.
const KEY_BYTES: usize = 64;

#[derive(Clone, Copy, Debug)]
struct Record {
    page: u32,
    offset: u32,
    /// The key's record that this one builds on, or [`NONE`].
    earlier: u32,
}

const NONE: u32 = u32::MAX;
/// Until [`Layer::link`], which sets more bits, and so leaves a [`NONE`] as it is.
const UNLINKED: u32 = 0;

#[derive(Debug, Default)]
pub struct Layer {
    latest: SaltedMap<Key, u32>,
    records: Vec<Record>,
    /// The keys of the last records, until [`Layer::link`].
    unlinked: Vec<Key>,
    pages: Vec<Vec<u8>>,
    record_bytes: usize,
}

impl Layer {
    /// An empty layer whose table will not stall the cell by growing, if the load stays the same.
    pub fn successor(&self) -> Layer {
        let latest = SaltedMap::with_capacity_and_hasher(self.latest.len(), Default::default());
        Layer { latest, records: Vec::with_capacity(self.records.len()), ..Layer::default() }
    }

    pub fn bytes(&self) -> usize {
        self.record_bytes + size_of_val(&self.records[..]) + KEY_BYTES * self.latest.len()
    }

    #[inline]
    pub fn push(&mut self, key: Key, index: u64, change: ChangeRef) {
        let needed = HEADER_BYTES + Step::new(index, change).bytes.len();
        if self.pages.last().is_none_or(|page| page.capacity() - page.len() < needed) {
            self.record_bytes += self.pages.last().map_or(0, |page| page.capacity() - page.len());
            self.pages.push(Vec::with_capacity(needed.max(PAGE_BYTES)));
        }
        let number = self.pages.len() - 1;
        let page = &mut self.pages[number];
        let offset = page.len();
        page.extend_from_slice(&index.to_le_bytes());
        change.put(page);
        self.record_bytes += page.len() - offset;
        let earlier = if matches!(change, ChangeRef::Patch(_)) { UNLINKED } else { NONE };
        self.records.push(Record { page: number as u32, offset: offset as u32, earlier });
        self.unlinked.push(key);
    }

    /// Makes what was pushed visible. Each lookup waits for memory, and in a loop this tight the waits overlap.
    pub fn link(&mut self) {
        let first = self.records.len() - self.unlinked.len();
        for (number, key) in (first..).zip(self.unlinked.drain(..)) {
            self.records[number].earlier |= self.latest.insert(key, number as u32).unwrap_or(NONE);
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.latest.keys()
    }

    pub fn has(&self, key: &Key) -> bool {
        self.latest.contains_key(key)
    }

    /// Each key, with the entry of its last change.
    pub fn last_changes(&self) -> impl Iterator<Item = (&Key, u64)> {
        self.latest.iter().map(|(key, &number)| (key, self.step(self.records[number as usize]).index))
    }

    fn step(&self, Record { page, offset, .. }: Record) -> Step<'_> {
        let record = self.pages[page as usize][offset as usize..].split_first_chunk();
        let step = record.and_then(|(index, mut rest)| Some((*index, ChangeRef::take(&mut rest)?)));
        let (index, change) = step.expect("the layer wrote this record");
        Step::new(u64::from_le_bytes(index), change)
    }

    /// Brings these keys' records into the processor's cache. It follows all of their chains at once, so the waits overlap.
    pub fn prefetch(&self, keys: &[&Key]) {
        let mut chains = Vec::from_iter(keys.iter().filter_map(|&key| self.latest.get(key).copied()));
        while !chains.is_empty() {
            for next in &mut chains {
                let Record { page, offset, earlier } = self.records[*next as usize];
                std::hint::black_box(self.pages[page as usize][offset as usize]);
                *next = earlier;
            }
            chains.retain(|&next| next != NONE);
        }
    }

    /// Adds this layer's changes to the key.
    pub fn read(&self, key: &Key, changes: &mut Changes) {
        assert!(self.unlinked.is_empty(), "a read would miss the last changes");
        let (mut next, mut steps) = (self.latest.get(key).copied().unwrap_or(NONE), Vec::new());
        while let Some(&record) = self.records.get(next as usize) {
            steps.push(self.step(record));
            next = record.earlier;
        }
        steps.reverse();
        changes.extend(&steps);
    }
}

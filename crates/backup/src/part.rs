//! How a node turns a snapshot and the changes since into a part: first the objects that have not changed, then the rest.
//! For a cut of a chain it looks only at a list of keys.

use std::collections::{BinaryHeap, VecDeque};

use anyhow::Result;
use bytes::Bytes;
use unzoned_api::Key;
use unzoned_cell::disk::Stored;
use unzoned_cell::flatten::Rerun;

use crate::Snapshot;
use crate::call::{Copied, Ranked, Selection, Since};
use crate::frames::{FULL_FRAME_BYTES, Framer, KEYS_IN_A_FRAME, Objects};

/// They share their reads and their waits for memory. Each may have a megabyte.
const LOADS_AT_ONCE: usize = 32;

pub(crate) struct Packer {
    pub framer: Framer,
    selection: Selection,
    next: Next,
    matches: u64,
    /// For a page: the least keys so far.
    least: BinaryHeap<Ranked>,
    /// The keys that it has yet to look at one by one, the store's first last, and then the values of some.
    listed: Vec<Key>,
    loaded: VecDeque<(Key, Option<Stored>)>,
    gone: Vec<Key>,
    plain_bytes: u64,
    doubts: Vec<String>,
}

#[derive(PartialEq, Eq)]
enum Next {
    Unchanged { after: Option<Key> },
    Listed,
    Page,
    Nothing,
}

impl Selection {
    fn has(&self, key: &Key) -> bool {
        self.keys.has(key) && !self.except.has(key)
    }
}

impl Packer {
    /// For [`Since::Changed`], `written` must have the keys of the snapshot's checkpoints since that cut.
    pub fn new(number: u32, mut selection: Selection, rerun: &Rerun, written: Vec<Key>) -> Packer {
        let next = if selection.since.is_some() { Next::Listed } else { Next::Unchanged { after: None } };
        let mut listed = match &mut selection.since {
            None => rerun.changed_from(0).cloned().collect(),
            Some(Since::Changed { index, .. }) => {
                written.into_iter().chain(rerun.changed_from(*index).cloned()).collect()
            }
            Some(Since::UnchangedAmong { keys, .. }) => std::mem::take(keys),
        };
        listed.retain(|key| selection.since.is_some() || selection.has(key));
        listed.sort_unstable_by(|one, other| (other.slot(), other.as_str()).cmp(&(one.slot(), one.as_str())));
        listed.dedup();
        let (matches, least, loaded, gone, plain_bytes, doubts) = Default::default();
        Packer {
            framer: Framer::new(number),
            selection,
            next,
            matches,
            least,
            listed,
            loaded,
            gone,
            plain_bytes,
            doubts,
        }
    }

    /// Gets through about this many bytes, whether or not they are selected.
    pub fn step(&mut self, snapshot: &impl Snapshot, rerun: &Rerun, bytes: usize) -> Result<Copied> {
        let mut frames = Vec::with_capacity(bytes.min(16 * FULL_FRAME_BYTES) + FULL_FRAME_BYTES);
        for _ in 0..bytes.div_ceil(FULL_FRAME_BYTES) {
            let bytes = bytes.min(FULL_FRAME_BYTES);
            let objects = match std::mem::replace(&mut self.next, Next::Nothing) {
                Next::Unchanged { after } => self.unchanged(snapshot, rerun, after, bytes)?,
                Next::Page => self.page(),
                Next::Listed => self.listed(snapshot, rerun, bytes)?,
                Next::Nothing => break,
            };
            if !objects.is_empty() {
                self.plain_bytes += self.framer.frame(&objects, &mut frames);
            }
            if self.next == Next::Nothing {
                self.framer.close(&mut frames);
            }
        }
        let (doubts, is_last) = (std::mem::take(&mut self.doubts), self.next == Next::Nothing);
        let Packer { framer: Framer { part, .. }, matches, plain_bytes, .. } = *self;
        Ok(Copied {
            part,
            matches,
            plain_bytes,
            gone: std::mem::take(&mut self.gone),
            frames: frames.into(),
            doubts,
            is_last,
        })
    }

    fn unchanged(
        &mut self,
        snapshot: &impl Snapshot,
        rerun: &Rerun,
        after: Option<Key>,
        bytes: usize,
    ) -> Result<Objects> {
        let counts = |key: &Key| self.selection.has(key) && !rerun.has_changed(key);
        let found =
            snapshot.scan(after.as_ref(), bytes, &|key| self.selection.page.is_none() && counts(key))?;
        self.next = match found.last() {
            Some((last, _)) => Next::Unchanged { after: Some(last.clone()) },
            None => Next::Listed,
        };
        let found = found.into_iter().filter(|(key, stored)| stored.is_some() || counts(key));
        let objects =
            found.map(|(key, stored)| (key, stored.map(|it| it.bytes).unwrap_or_default())).collect();
        Ok(self.sift(objects))
    }

    fn listed(&mut self, snapshot: &impl Snapshot, rerun: &Rerun, bytes: usize) -> Result<Objects> {
        let (mut objects, mut read) = (Vec::new(), 0);
        while read <= bytes {
            if self.loaded.is_empty() {
                self.load(snapshot, rerun)?;
            }
            let Some((key, stored)) = self.loaded.pop_front() else { break };
            read += key.as_str().len() + stored.as_ref().map_or(0, |it| it.bytes.len());
            match (&self.selection.since, stored) {
                (None, Some(it)) => objects.push((key, it.bytes)),
                (Some(Since::Changed { .. }), None) => self.gone.push(key),
                (Some(Since::Changed { index, .. }), Some(it)) if it.stamp >= *index => {
                    objects.push((key, it.bytes))
                }
                (Some(Since::UnchangedAmong { index, .. }), Some(it)) if it.stamp < *index => {
                    objects.push((key, it.bytes))
                }
                _ => {}
            }
        }
        self.next = if self.listed.is_empty() && self.loaded.is_empty() { Next::Page } else { Next::Listed };
        Ok(self.sift(objects))
    }

    /// Finds the values of the next few listed keys.
    fn load(&mut self, snapshot: &impl Snapshot, rerun: &Rerun) -> Result<()> {
        let keys = Vec::from_iter(std::iter::from_fn(|| self.listed.pop()).take(LOADS_AT_ONCE));
        let changes = rerun.changes_of(&Vec::from_iter(&keys));
        let based = keys.iter().zip(&changes).filter(|(_, it)| it.needs_base()).map(|(key, _)| key);
        let mut bases = snapshot.load(&Vec::from_iter(based))?.into_iter();
        for (key, changes) in keys.into_iter().zip(changes) {
            let base = changes.needs_base().then(|| bases.next().expect("each was loaded")).flatten();
            let stored = changes.merge(base).unwrap_or_else(|_| {
                self.doubts
                    .push(format!("{key} is lost: its last changes were made to another version of it"));
                None
            });
            self.loaded.push_back((key, stored));
        }
        Ok(())
    }

    /// Counts the objects. For a page it keeps their keys back, since only the end shows which are the least.
    fn sift(&mut self, objects: Objects) -> Objects {
        self.matches += objects.len() as u64;
        let Some(page) = &self.selection.page else { return objects };
        for key in objects.into_iter().filter_map(|(key, _)| page.start.rank(key)) {
            if self.least.len() < page.limit {
                self.least.push(key);
            } else if let Some(mut greatest) = self.least.peek_mut().filter(|greatest| key < **greatest) {
                *greatest = key;
            }
        }
        Vec::new()
    }

    fn page(&mut self) -> Objects {
        let keys = std::iter::from_fn(|| self.least.pop()).take(KEYS_IN_A_FRAME);
        let objects = keys.map(|(_, key)| (key, Bytes::new())).collect();
        self.next = if self.least.is_empty() { Next::Nothing } else { Next::Page };
        objects
    }
}

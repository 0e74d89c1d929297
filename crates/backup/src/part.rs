//! How a node turns a snapshot and the changes since into a part: first the objects that have not changed, then the rest.
//! For a cut of a chain it looks only at a list of keys.

use std::collections::BinaryHeap;

use anyhow::Result;
use bytes::Bytes;
use unzoned_api::Key;
use unzoned_cell::disk::Stored;
use unzoned_cell::flatten::Rerun;

use crate::Snapshot;
use crate::call::{Copied, Selection, Since};
use crate::frames::{FULL_FRAME_BYTES, Framer, KEYS_IN_A_FRAME, Objects};

pub(crate) struct Packer {
    pub framer: Framer,
    selection: Selection,
    next: Next,
    matches: u64,
    /// For a page: the least keys so far.
    least: BinaryHeap<Key>,
    /// For a cut of a chain: the keys that it has yet to look at.
    listed: Vec<Key>,
    gone: Vec<Key>,
    plain_bytes: u64,
    doubts: Vec<String>,
}

#[derive(PartialEq, Eq)]
enum Next {
    Unchanged { after: Option<Key> },
    Changed { position: usize },
    Page,
    Listed,
    Nothing,
}

impl Selection {
    fn has(&self, key: &Key) -> bool {
        self.keys.has(key) && !self.except.contains(key)
    }
}

impl Packer {
    /// For [`Since::Changed`], `written` must have the keys of the snapshot's checkpoints since that cut.
    pub fn new(number: u32, mut selection: Selection, rerun: &Rerun, written: Vec<Key>) -> Packer {
        let next = if selection.since.is_some() { Next::Listed } else { Next::Unchanged { after: None } };
        let mut listed = match &mut selection.since {
            None => Vec::new(),
            Some(Since::Changed { index, .. }) => {
                written.into_iter().chain(rerun.changed_from(*index).cloned()).collect()
            }
            Some(Since::UnchangedAmong { keys, .. }) => std::mem::take(keys),
        };
        listed.sort_unstable_by(|one, other| other.cmp(one));
        listed.dedup();
        let (matches, least, gone, plain_bytes, doubts) = Default::default();
        Packer {
            framer: Framer::new(number),
            selection,
            next,
            matches,
            least,
            listed,
            gone,
            plain_bytes,
            doubts,
        }
    }

    /// Gets through about this many bytes, whether or not they are selected.
    pub fn step(&mut self, snapshot: &impl Snapshot, rerun: &Rerun, bytes: usize) -> Result<Copied> {
        let mut frames = Vec::new();
        for _ in 0..bytes.div_ceil(FULL_FRAME_BYTES) {
            let bytes = bytes.min(FULL_FRAME_BYTES);
            let objects = match std::mem::replace(&mut self.next, Next::Nothing) {
                Next::Unchanged { after } => self.unchanged(snapshot, rerun, after, bytes)?,
                Next::Changed { position } => self.changed(snapshot, rerun, position, bytes)?,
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
        let counts = |key: &Key| self.selection.has(key) && rerun.changes_of(key).is_none();
        let found =
            snapshot.scan(after.as_ref(), bytes, &|key| self.selection.page.is_none() && counts(key))?;
        self.next = match found.last() {
            Some((last, _)) => Next::Unchanged { after: Some(last.clone()) },
            None => Next::Changed { position: 0 },
        };
        let found = found.into_iter().filter(|(key, stored)| stored.is_some() || counts(key));
        let objects =
            found.map(|(key, stored)| (key, stored.map(|it| it.bytes).unwrap_or_default())).collect();
        Ok(self.sift(objects))
    }

    fn changed(
        &mut self,
        snapshot: &impl Snapshot,
        rerun: &Rerun,
        mut position: usize,
        bytes: usize,
    ) -> Result<Objects> {
        let (mut objects, mut read) = (Vec::new(), 0);
        while let Some(key) = rerun.changed(position).filter(|_| read <= bytes) {
            (position, read) = (position + 1, read + key.as_str().len());
            if !self.selection.has(key) {
                continue;
            }
            if let Some(stored) = self.value_of(snapshot, rerun, key)? {
                read += stored.bytes.len();
                objects.push((key.clone(), stored.bytes));
            }
        }
        self.next = rerun.changed(position).map_or(Next::Page, |_| Next::Changed { position });
        Ok(self.sift(objects))
    }

    fn listed(&mut self, snapshot: &impl Snapshot, rerun: &Rerun, bytes: usize) -> Result<Objects> {
        let (mut objects, mut read) = (Vec::new(), 0);
        while let Some(key) = self.listed.pop_if(|_| read <= bytes) {
            let stored = self.value_of(snapshot, rerun, &key)?;
            read += key.as_str().len() + stored.as_ref().map_or(0, |it| it.bytes.len());
            match (&self.selection.since, stored) {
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
        self.next = if self.listed.is_empty() { Next::Nothing } else { Next::Listed };
        Ok(objects)
    }

    fn value_of(&mut self, snapshot: &impl Snapshot, rerun: &Rerun, key: &Key) -> Result<Option<Stored>> {
        let Some(changes) = rerun.changes_of(key) else { return snapshot.load(key) };
        Ok(changes.merge(if changes.needs_base() { snapshot.load(key)? } else { None }).unwrap_or_else(
            |_| {
                self.doubts
                    .push(format!("{key} is lost: its last changes were made to another version of it"));
                None
            },
        ))
    }

    /// Counts the objects. For a page it keeps their keys back, since only the end shows which are the least.
    fn sift(&mut self, objects: Objects) -> Objects {
        self.matches += objects.len() as u64;
        let Some(page) = &self.selection.page else { return objects };
        for (key, _) in objects.into_iter().filter(|(key, _)| Some(key) > page.after.as_ref()) {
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
        let objects = keys.map(|key| (key, Bytes::new())).collect();
        self.next = if self.least.is_empty() { Next::Nothing } else { Next::Page };
        objects
    }
}

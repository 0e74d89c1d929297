//! How a node turns a snapshot and the changes since into a part: first the objects that have not changed, then the rest.

use std::collections::BinaryHeap;

use anyhow::Result;
use bytes::Bytes;
use unzoned_api::Key;
use unzoned_cell::flatten::Rerun;

use crate::Snapshot;
use crate::call::{Copied, Keys, Selection};
use crate::frames::{FULL_FRAME_BYTES, Objects, Part};

const KEYS_IN_A_FRAME: usize = 4096;

pub(crate) struct Packer {
    pub part: Part,
    selection: Selection,
    next: Next,
    matches: u64,
    /// For a page: the least keys so far.
    least: BinaryHeap<Key>,
    doubts: Vec<String>,
}

#[derive(PartialEq, Eq)]
enum Next {
    Unchanged { after: Option<Key> },
    Changed { position: usize },
    Page,
    Nothing,
}

impl Selection {
    fn has(&self, key: &Key) -> bool {
        let is_wanted = match &self.keys {
            Keys::All => true,
            Keys::WithPrefix(prefix) => key.as_str().starts_with(prefix),
            Keys::OfKind(kind) => key.kind() == kind,
        };
        is_wanted && !self.except.contains(key)
    }
}

impl Packer {
    pub fn new(number: u32, selection: Selection) -> Packer {
        let (part, next) = (Part::new(number), Next::Unchanged { after: None });
        Packer { part, selection, next, matches: 0, least: BinaryHeap::new(), doubts: Vec::new() }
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
                Next::Nothing => break,
            };
            if !objects.is_empty() || self.next == Next::Nothing {
                self.part.frame(&objects, &mut frames);
            }
        }
        let (doubts, is_last) = (std::mem::take(&mut self.doubts), self.next == Next::Nothing);
        Ok(Copied { part: self.part, matches: self.matches, frames: frames.into(), doubts, is_last })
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
        while let Some((key, changes)) = rerun.changed(position).filter(|_| read <= bytes) {
            (position, read) = (position + 1, read + key.as_str().len());
            if !self.selection.has(key) {
                continue;
            }
            match changes.merge(if changes.needs_base() { snapshot.load(key)? } else { None }) {
                Ok(None) => {}
                Ok(Some(stored)) => {
                    read += stored.bytes.len();
                    objects.push((key.clone(), stored.bytes));
                }
                Err(_) => self
                    .doubts
                    .push(format!("{key} is lost: its last changes were made to another version of it")),
            }
        }
        self.next = rerun.changed(position).map_or(Next::Page, |_| Next::Changed { position });
        Ok(self.sift(objects))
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

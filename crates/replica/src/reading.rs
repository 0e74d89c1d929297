//! What a backup may read of a replica's log and checkpoint, and how long the log is kept for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::eraftpb::EntryType;

use super::Replication;
use super::log::size_of;
use super::setting::Setting;
use crate::query::Reply;
use crate::{Position, Role, Time};

/// In election timeouts: how long the log is kept for a reader that has stopped asking.
const BOOKMARK_LASTS: u32 = 40;
const MAX_READERS: usize = 8;

/// How far each reader has come. A bookmark keeps no more log than a replica that is catching up may.
#[derive(Debug, Default)]
pub(super) struct Bookmarks(BTreeMap<u64, (u64, Time)>);

impl Bookmarks {
    fn place(&mut self, setting: &Setting, reader: u64, index: u64) {
        self.0.retain(|_, (_, until)| setting.now < *until);
        if self.0.len() < MAX_READERS || self.0.contains_key(&reader) {
            self.0.insert(reader, (index, setting.now + BOOKMARK_LASTS * setting.config.election_timeout));
        }
    }

    pub fn earliest(&self, now: Time) -> Option<u64> {
        self.0.values().filter(|(_, until)| now < *until).map(|&(index, _)| index).min()
    }
}

impl Replication {
    /// Returns the place of the last checkpoint. `None` from a replica that is still catching up, whose checkpoint may be
    /// older than anybody's log.
    pub fn set_bookmark(&mut self, setting: &Setting, reader: u64, after: Option<u64>) -> Option<Position> {
        match after {
            Some(index) => self.bookmarks.place(setting, reader, index),
            None => drop(self.bookmarks.0.remove(&reader)),
        }
        let index = self.stored_index().filter(|_| matches!(self.role(), Role::Follower | Role::Leader))?;
        Some(Position { index, term: self.group.log().checkpoint.as_ref().map_or(0, |it| it.term) })
    }

    /// `None` if this replica has not come that far.
    pub fn read_log(
        &mut self,
        setting: &Setting,
        reader: u64,
        after: u64,
        max_bytes: usize,
    ) -> Option<Reply> {
        let (log, mut bytes) = (self.group.log(), 0);
        if after < log.base().index.max(log.spill.indexes().end.saturating_sub(1)) {
            return Some(Reply::Gone);
        }
        self.bookmarks.place(setting, reader, after);
        let committed = log.applied.index.checked_sub(after)?;
        let entries = log.after(after).take(committed as usize).take_while(|entry| {
            let fits = bytes <= max_bytes;
            bytes += size_of(entry);
            fits
        });
        let ops = entries.map(|entry| match entry.get_entry_type() {
            EntryType::EntryNormal => entry.data.clone(),
            _ => Bytes::new(),
        });
        Some(Reply::Entries(ops.collect()))
    }

    /// The entry up to which the store is sure to be written. `None` while a snapshot may be on its way into it.
    pub fn stored_index(&self) -> Option<u64> {
        let index = self.group.log().checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.index);
        self.group.writer.is_settled().then_some(index)
    }
}

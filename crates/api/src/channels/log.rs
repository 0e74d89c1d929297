//! The latest of a run of numbered entries.

use std::iter::{repeat, repeat_n};
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::limits::WINDOW_BYTES;
use crate::Result;
use crate::numbering::{Lineage, Missed, Skips, Start};

/// What a [`Log`] holds.
pub trait Entry: Serialize + DeserializeOwned {
    /// How many of them are kept.
    const WINDOW: u64;

    /// What this one counts for, against [`WINDOW_BYTES`].
    fn bytes(&self) -> usize;

    /// What is left of a message that has been taken back: an empty body, which no other has.
    fn unsent() -> Self;
}

/// A hash of the account whose task sent a message. The default is nobody's.
#[derive(Clone, Copy, Default)]
pub(super) struct Sender([u8; SENDER_BYTES]);

const SENDER_BYTES: usize = 8;

impl Sender {
    pub fn of(account: &str) -> Sender {
        Sender(*Sha256::digest(account).first_chunk().expect("a digest is longer"))
    }

    /// A name can be chosen so that this is the same as another's.
    fn of_format_7(account: &str) -> Sender {
        Sender(xxhash_rust::xxh3::xxh3_64(account.as_bytes()).max(1).to_le_bytes())
    }
}

/// Entries are numbered in a row, but for a skip at each restore, and a number is never used twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Log<T> {
    /// The number of the last entry that is no longer kept.
    forgotten: u64,
    last: u64,
    bytes: usize,
    /// The entries as MessagePack, end to end, so that adding one only copies the others.
    kept: Bytes,
    /// A [`Sender`] for each of the last entries, from the first that had one.
    #[serde(default, skip_serializing_if = "Bytes::is_empty")]
    senders: Bytes,
    /// How many of those, from the last one back, are not of format 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    newer_senders: Option<usize>,
    #[serde(default, skip_serializing_if = "Skips::is_empty")]
    skips: Skips,
    #[serde(skip)]
    entry: PhantomData<T>,
}

/// A [`Log`], decoded for reading.
#[derive(Debug)]
pub struct Window<T> {
    forgotten: u64,
    last: u64,
    kept: Vec<T>,
    bytes: usize,
    skips: Skips,
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        let (kept, senders, newer_senders, skips) = Default::default();
        Log { forgotten: 0, last: 0, bytes: 0, kept, senders, newer_senders, skips, entry: PhantomData }
    }
}

impl<T: Entry> Log<T> {
    /// The number of the latest entry.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// Skips the numbers that lost tasks may have used.
    pub fn enter_world(&mut self, start: Start) {
        self.skips.enter(&mut self.last, start);
    }

    /// What [`Log::last`] is once it has entered that world.
    pub(super) fn last_in_world(&self, start: Start) -> u64 {
        let mut last = self.last;
        self.skips.clone().enter(&mut last, start);
        last
    }

    /// Decodes every entry that is kept.
    pub fn window(&self) -> Result<Window<T>> {
        let (mut rest, mut kept) = (&self.kept[..], Vec::new());
        while !rest.is_empty() {
            kept.push(rmp_serde::from_read(&mut rest)?);
        }
        let Log { forgotten, last, bytes, .. } = *self;
        Ok(Window { forgotten, last, kept, bytes, skips: self.skips.clone() })
    }

    pub(super) fn push(&mut self, start: Start, entry: T, sender: Option<Sender>) -> Result<()> {
        self.enter_world(start);
        let mut rest = &self.kept[..];
        (self.last, self.bytes) = (self.last + 1, self.bytes + entry.bytes());
        while self.skips.count(self.forgotten, self.last) > T::WINDOW || self.bytes > WINDOW_BYTES {
            self.bytes -= rmp_serde::from_read::<_, T>(&mut rest)?.bytes();
            self.forgotten = self.skips.past(self.forgotten) + 1;
        }
        self.kept = [rest, &rmp_serde::to_vec(&entry)?].concat().into();
        if sender.is_some() || !self.senders.is_empty() {
            let others = (self.skips.count(self.forgotten, self.last) - 1) as usize;
            let earlier = &self.senders[self.senders.len().saturating_sub(others * SENDER_BYTES)..];
            self.senders = [earlier, &sender.unwrap_or_default().0].concat().into();
            self.newer_senders = Some(self.newer_senders.unwrap_or(0).min(others) + 1);
        }
        Ok(())
    }

    /// Takes back all of the account's messages.
    pub(super) fn unsend(&mut self, account: &str) -> Result<()> {
        let its = repeat_n(Sender::of(account), self.newer_senders.unwrap_or(0));
        self.unsend_marked(its.chain(repeat(Sender::of_format_7(account))))
    }

    /// Takes back all messages that have no sender.
    pub(super) fn unsend_unsigned(&mut self) -> Result<()> {
        self.unsend_marked(repeat(Sender::default()))
    }

    /// `unwanted` has a mark for each entry, from the last one back.
    fn unsend_marked(&mut self, unwanted: impl Iterator<Item = Sender>) -> Result<()> {
        let (mut entries, mut senders, mut kept) = (self.window()?.kept, self.senders.to_vec(), Vec::new());
        let mut marks = senders.rchunks_exact_mut(SENDER_BYTES);
        for (entry, unwanted) in entries.iter_mut().rev().zip(unwanted) {
            let mut none = Sender::default().0;
            let mark = marks.next().unwrap_or(&mut none);
            // A join or a leave has no bytes.
            if *mark == unwanted.0 && entry.bytes() > 0 {
                mark.fill(0);
                self.bytes -= std::mem::replace(entry, T::unsent()).bytes();
            }
        }
        entries.iter().try_for_each(|entry| rmp_serde::encode::write(&mut kept, entry))?;
        (self.kept, self.senders) = (kept.into(), senders.into());
        Ok(())
    }

    pub(super) fn clear(&mut self) {
        let (last, skips) = (self.last, std::mem::take(&mut self.skips));
        *self = Log { forgotten: last, last, skips, ..Log::default() };
    }

    /// An empty one, whose first entry will follow `last` and the world's `start`.
    pub(super) fn after(mut last: u64, start: Start) -> Log<T> {
        let skips = Skips::of_new_run(&mut last, start);
        Log { forgotten: last, last, skips, ..Log::default() }
    }
}

impl<T> Window<T> {
    /// The number of the last entry that is no longer kept.
    pub fn forgotten(&self) -> u64 {
        self.forgotten
    }

    /// The cursor, moved past the numbers right after it that were forgotten or skipped.
    pub fn past_gap(&self, cursor: u64) -> u64 {
        self.skips.past(cursor.max(self.forgotten))
    }

    /// Where a cursor of another history goes on. `trail` has the far jumps that it has made.
    pub fn rewind(&self, cursor: u64, trail: &[(u64, u64)], lineage: &Lineage) -> Option<u64> {
        self.skips.rewind(cursor, trail, self.last, lineage)
    }

    /// Whether it has had no entry since this recovery, so that its next will skip.
    pub fn awaits(&self, recovery: u64) -> bool {
        self.skips.awaits(recovery)
    }

    /// What a listener misses whose cursor goes straight to `until`. It was owed the entries after `owed_after`.
    ///
    /// A cursor of another history, which its `trail` does not place, may have had any of them, or none.
    pub fn missed(
        &self,
        owed_after: u64,
        cursor: u64,
        until: u64,
        trail: &[(u64, u64)],
        lineage: &Lineage,
    ) -> Missed {
        let between = |after| self.skips.missed(after, until, lineage);
        match between(cursor) {
            Missed::Exactly(count)
                if self.skips.is_adrift(cursor, trail, self.last, lineage)
                    && between(owed_after) != Missed::Exactly(count) =>
            {
                Missed::Unsure(count)
            }
            missed => missed,
        }
    }

    /// The kept entries that follow this number.
    pub fn after(&self, number: u64) -> &[T] {
        self.kept.get(self.skips.count(self.forgotten, number) as usize..).unwrap_or_default()
    }

    /// The number of the latest entry.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// Whether a version of its log has just these entries: none has been added or taken back.
    pub fn shows(&self, log: &Log<T>) -> bool {
        (self.last(), self.bytes) == (log.last, log.bytes)
    }

    /// The entry with this number, if it is kept.
    pub fn get(&self, number: u64) -> Option<&T> {
        let before = number.checked_sub(1).filter(|&before| self.past_gap(before) == before)?;
        self.after(before).first()
    }
}

//! The queue in front of the disk. A message that vouches for a write waits here behind that write, so
//! nothing can be sent before it is true.

use std::collections::VecDeque;

use raft::eraftpb::Entry;

use super::log::{State, size_of};
use super::message::Message;
use super::patience::SyncTimes;
use crate::disk::{Append, Checkpoint, DiskRequest};
use crate::{NodeId, Time};

#[derive(Debug, Default)]
pub struct Writer {
    queued: VecDeque<(Write, Synced)>,
    in_flight: Option<Synced>,
    /// Of the entries that have been queued since a write last began.
    queued_bytes: usize,
    /// What had no write to wait for.
    done: Synced,
    pub times: SyncTimes,
}

#[derive(Debug)]
enum Write {
    Append(Append),
    Install(Checkpoint),
    Preserve(String),
}

/// What may happen once a write is on disk.
#[derive(Debug, Default)]
pub struct Synced {
    /// The last of Raft's readies that is now durable.
    pub ready: Option<u64>,
    pub messages: Vec<(NodeId, Message)>,
    /// The write held a state or a snapshot, or made a copy.
    unsettling: bool,
}

impl Writer {
    pub fn append(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first() else { return };
        self.queued_bytes += entries.iter().map(size_of).sum::<usize>();
        let queued = &mut self.open_append().0.entries;
        queued.truncate(queued.partition_point(|entry| entry.index < first.index));
        queued.extend(entries);
    }

    pub fn save(&mut self, state: &State) {
        let (append, synced) = self.open_append();
        append.state = Some(state.encode());
        synced.unsettling = true;
    }

    pub fn reset_log(&mut self) {
        let (append, _) = self.open_append();
        append.reset = true;
        append.entries.clear();
    }

    pub fn install(&mut self, checkpoint: Checkpoint) {
        self.queued.push_back((Write::Install(checkpoint), Synced { unsettling: true, ..Synced::default() }));
        self.reset_log();
    }

    /// The copy has all that was queued before, and nothing that is queued later.
    pub fn preserve(&mut self, name: String) {
        self.queued.push_back((Write::Preserve(name), Synced { unsettling: true, ..Synced::default() }));
    }

    /// What waits for everything written so far.
    pub fn after_sync(&mut self) -> &mut Synced {
        let queued = self.queued.back_mut().map(|(_, synced)| synced);
        queued.or(self.in_flight.as_mut()).unwrap_or(&mut self.done)
    }

    /// Raft has started over, and its old readies mean nothing.
    pub fn forget_readies(&mut self) {
        let queued = self.queued.iter_mut().map(|(_, synced)| synced);
        queued.chain(&mut self.in_flight).chain([&mut self.done]).for_each(|synced| synced.ready = None);
    }

    /// Whether only entries are on their way. Otherwise the store must be left alone, and the log kept.
    pub fn is_settled(&self) -> bool {
        !self.queued.iter().map(|(_, synced)| synced).chain(&self.in_flight).any(|synced| synced.unsettling)
    }

    /// How much has gathered behind the write that is under way.
    pub fn backlog_bytes(&self) -> usize {
        if self.in_flight.is_some() { self.queued_bytes } else { 0 }
    }

    pub fn poll_request(&mut self, now: Time) -> Option<DiskRequest> {
        if self.in_flight.is_some() {
            return None;
        }
        let (write, synced) = self.queued.pop_front()?;
        (self.in_flight, self.queued_bytes) = (Some(synced), 0);
        self.times.last_began_at = now;
        Some(match write {
            Write::Append(append) => DiskRequest::Append(append),
            Write::Install(checkpoint) => DiskRequest::Install(checkpoint),
            Write::Preserve(name) => DiskRequest::Preserve { name },
        })
    }

    pub fn handle_synced(&mut self, now: Time) {
        self.times.note_synced(now);
        let mut synced = self.in_flight.take().expect("the disk answers only what it was asked");
        self.done.ready = synced.ready.or(self.done.ready);
        self.done.messages.append(&mut synced.messages);
    }

    pub fn poll_synced(&mut self) -> Synced {
        std::mem::take(&mut self.done)
    }

    /// For [`Bug::ReplyBeforeSync`](crate::planted::Bug): stops waiting.
    pub fn pretend_synced(&mut self) {
        for synced in self.in_flight.iter_mut().chain(self.queued.iter_mut().map(|(_, synced)| synced)) {
            self.done.ready = synced.ready.take().or(self.done.ready);
            self.done.messages.append(&mut synced.messages);
        }
    }

    fn open_append(&mut self) -> (&mut Append, &mut Synced) {
        if !matches!(self.queued.back(), Some((Write::Append(_), _))) {
            self.queued.push_back((Write::Append(Append::default()), Synced::default()));
        }
        match self.queued.back_mut() {
            Some((Write::Append(append), synced)) => (append, synced),
            _ => unreachable!("one was just queued"),
        }
    }
}

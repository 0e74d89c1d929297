//! The queue in front of the disk. A message that vouches for a write waits here behind that write, so
//! nothing can be sent before it is true.
//!
//! Entries that only lengthen the log go to the disk while earlier ones are being synced, so that they are in its very next
//! sync. Any other write is alone.

use std::collections::VecDeque;
use std::ops::Range;

use raft::eraftpb::Entry;

use super::log::{State, size_of};
use super::message::Message;
use super::patience::SyncTimes;
use crate::disk::{Append, Checkpoint, DiskRequest};
use crate::{NodeId, Time};

/// Behind so many appends the entries gather, and go as one.
const MAX_IN_FLIGHT: usize = 8;

#[derive(Debug, Default)]
pub struct Writer {
    queued: VecDeque<(Write, Synced)>,
    /// In the order in which the disk answers them.
    in_flight: VecDeque<InFlight>,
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

impl Write {
    /// The indexes of its entries, if it has nothing else.
    fn only_entries(&self) -> Option<Range<u64>> {
        let Write::Append(Append { reset: false, state: None, entries, .. }) = self else { return None };
        Some(entries.first()?.index..entries.last()?.index + 1)
    }
}

#[derive(Debug)]
struct InFlight {
    synced: Synced,
    bytes: usize,
    /// The index with which another write must begin to follow it at once.
    leads_to: Option<u64>,
    /// Only one is at a time, or a single stall would count as many.
    is_timed: bool,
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
        queued.or(self.in_flight.back_mut().map(|it| &mut it.synced)).unwrap_or(&mut self.done)
    }

    /// Raft has started over, and its old readies mean nothing.
    pub fn forget_readies(&mut self) {
        let queued = self.queued.iter_mut().map(|(_, synced)| synced);
        let in_flight = self.in_flight.iter_mut().map(|it| &mut it.synced);
        queued.chain(in_flight).chain([&mut self.done]).for_each(|synced| synced.ready = None);
    }

    /// Whether only entries are on their way. Otherwise the store must be left alone, and the log kept.
    pub fn is_settled(&self) -> bool {
        let in_flight = self.in_flight.iter().map(|it| &it.synced);
        !self.queued.iter().map(|(_, synced)| synced).chain(in_flight).any(|synced| synced.unsettling)
    }

    /// How much has gathered behind the oldest write that is under way.
    pub fn backlog_bytes(&self) -> usize {
        let submitted: usize = self.in_flight.iter().skip(1).map(|it| it.bytes).sum();
        if self.in_flight.is_empty() { 0 } else { submitted + self.queued_bytes }
    }

    pub fn poll_request(&mut self, now: Time) -> Option<DiskRequest> {
        let indexes = self.queued.front()?.0.only_entries();
        let follows = |last: &InFlight| indexes.as_ref().is_some_and(|it| last.leads_to == Some(it.start));
        if self.in_flight.len() == MAX_IN_FLIGHT || !self.in_flight.back().is_none_or(follows) {
            return None;
        }
        let (write, synced) = self.queued.pop_front()?;
        let is_timed = !self.in_flight.iter().any(|it| it.is_timed);
        if is_timed {
            self.times.last_began_at = now;
        }
        let (bytes, leads_to) = (std::mem::take(&mut self.queued_bytes), indexes.map(|it| it.end));
        self.in_flight.push_back(InFlight { synced, bytes, leads_to, is_timed });
        Some(match write {
            Write::Append(append) => DiskRequest::Append(append),
            Write::Install(checkpoint) => DiskRequest::Install(checkpoint),
            Write::Preserve(name) => DiskRequest::Preserve { name },
        })
    }

    pub fn handle_synced(&mut self, now: Time) {
        let InFlight { mut synced, is_timed, .. } =
            self.in_flight.pop_front().expect("the disk answers only what it was asked");
        if is_timed {
            self.times.note_synced(now);
        }
        self.done.ready = synced.ready.or(self.done.ready);
        self.done.messages.append(&mut synced.messages);
    }

    pub fn poll_synced(&mut self) -> Synced {
        std::mem::take(&mut self.done)
    }

    /// For [`Bug::ReplyBeforeSync`](crate::planted::Bug): stops waiting.
    pub fn pretend_synced(&mut self) {
        let in_flight = self.in_flight.iter_mut().map(|it| &mut it.synced);
        for synced in in_flight.chain(self.queued.iter_mut().map(|(_, synced)| synced)) {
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn entry(index: u64) -> Entry {
        Entry { index, data: vec![0; 1000].into(), ..Entry::default() }
    }

    /// Queues an entry, with a ready of the same number. Says whether a write begins.
    fn write(writer: &mut Writer, index: u64) -> bool {
        writer.append(vec![entry(index)]);
        writer.after_sync().ready = Some(index);
        writer.poll_request(Time(0)).is_some()
    }

    fn sync(writer: &mut Writer) -> Option<u64> {
        writer.handle_synced(Time(0));
        writer.poll_synced().ready
    }

    #[test]
    fn entries_follow_each_other_to_the_disk_and_each_is_vouched_for_only_after_its_own_sync() {
        let mut writer = Writer::default();
        assert_eq!((1..=20).filter(|&index| write(&mut writer, index)).count(), MAX_IN_FLIGHT);
        assert_eq!(writer.backlog_bytes(), 19 * size_of(&entry(1)));
        assert_eq!(writer.poll_synced().ready, None);
        assert!((1..=MAX_IN_FLIGHT as u64).all(|index| sync(&mut writer) == Some(index)));
        assert!(writer.poll_request(Time(0)).is_some());
        assert_eq!(sync(&mut writer), Some(20));
    }

    #[test]
    fn a_write_that_does_more_than_lengthen_the_log_waits_for_all_before_it() {
        type Change = fn(&mut Writer);
        let changes: [(Change, u64); 5] = [
            (|_| {}, 2),
            (|it| it.save(&State::default()), 3),
            (Writer::reset_log, 3),
            (|it| it.preserve("copy".into()), 3),
            (|it| it.install(Checkpoint { index: 2, term: 1, books: "".into() }), 3),
        ];
        for (change, index) in changes {
            let mut writer = Writer::default();
            assert!(write(&mut writer, 1) && write(&mut writer, 2));
            change(&mut writer);
            assert!(!write(&mut writer, index));
            let begins = [(); 2].map(|()| sync(&mut writer).and(writer.poll_request(Time(0))).is_some());
            assert_eq!(begins, [false, true]);
        }
    }

    #[test]
    fn no_entry_follows_a_new_state_before_that_is_on_disk() {
        let mut writer = Writer::default();
        writer.save(&State::default());
        assert_eq!([1, 2].map(|index| write(&mut writer, index)), [true, false]);
    }

    #[test]
    fn one_stall_counts_once_however_many_writes_it_holds_up() {
        let mut writer = Writer::default();
        (1..=4).for_each(|index| assert!(write(&mut writer, index) && sync(&mut writer).is_some()));
        (5..=10).for_each(|index| assert!(write(&mut writer, index)));
        (5..=10).for_each(|_| writer.handle_synced(Time(1_000_000)));
        assert_eq!(writer.times.usual(), Duration::ZERO);
    }
}

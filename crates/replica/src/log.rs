//! The log in memory, which is where Raft reads it. The copy on disk is read at a start, and for what has been [spilled](super::spill).

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::membership::{Membership, ReplicaId};
use super::pace::Pace;
use super::position::{Mark, Position};
use super::spill::Spill;
use crate::disk::{Checkpoint, Damaged};
use crate::query::ENTRY_OVERHEAD_BYTES;
use crate::{Era, NodeId};

/// Centuries away, and far enough from the end that counting on cannot overflow.
const MAX_TERM_OR_INDEX: u64 = u64::MAX / 2;

/// What a replica syncs beside its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub term: u64,
    pub membership: Membership,
    /// `None` while it has one that must not outlive the process.
    pub identity: Option<Identity>,
    /// The last term in which this disk has led, under any identity. See [`forks`](super::restart::forks).
    pub led_in: Option<u64>,
    /// The latest era that it has seen released. After a restart the log does not say so until there is a leader.
    pub released: Era,
    pub stranded: Option<Stranded>,
    /// The objects of a snapshot may reflect the cell's log up to here, though this one has not come so far.
    #[serde(skip)]
    pub filled_to: Position,
}

impl State {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(self, self.filled_to)).expect("it is plain data").into()
    }

    /// That of format 6 has no `filled_to`.
    pub fn decode(bytes: &[u8]) -> postcard::Result<State> {
        match postcard::take_from_bytes(bytes)? {
            (state, []) => Ok(state),
            (state, rest) => Ok(State { filled_to: postcard::from_bytes(rest)?, ..state }),
        }
    }
}

/// A leader has committed on another branch, so this log may be the last copy of its own. It is kept on disk, because the two
/// cannot be compared once the leader has dropped that part of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stranded {
    pub theirs: Mark,
    /// It holds while the log ends here. If that changes, a leader has built on this branch.
    pub last: Mark,
}

/// Who a replica is to Raft, and what it has promised under that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub id: ReplicaId,
    /// The disk's, when the id was made. With any other, the disk may have lost some of the promises.
    pub lineage: u64,
    /// In the state's term.
    pub vote: u64,
    /// No log that ends before this gets its vote. See [`muster`](super::restart::muster).
    pub floor: Position,
}

impl Identity {
    pub fn new(id: ReplicaId, lineage: u64) -> Identity {
        Identity { id, lineage, vote: raft::INVALID_ID, floor: Position::default() }
    }
}

#[derive(Debug, Default)]
pub struct Log {
    pub state: State,
    pub checkpoint: Option<Checkpoint>,
    /// The last entry handed to the books.
    pub applied: Position,
    pub pace: Pace,
    /// The place just before the first of `entries`.
    base: Position,
    /// Those that are spilled have no data.
    entries: VecDeque<Entry>,
    pub spill: Spill,
    /// The disk may lack the entries before this one.
    on_disk_from: u64,
    /// The memberships among the entries.
    memberships: Vec<Membership>,
    /// With what is spilled.
    bytes: usize,
}

/// Roughly what an entry costs in memory.
pub fn size_of(entry: &Entry) -> usize {
    entry.data.len() + ENTRY_OVERHEAD_BYTES
}

/// The membership that an entry brings in, if it is that kind of entry.
pub(crate) fn membership_in(entry: &Entry) -> Result<Option<Membership>, Damaged> {
    if entry.get_entry_type() == EntryType::EntryNormal {
        return Ok(None);
    }
    let membership: Membership =
        postcard::from_bytes(&entry.context).map_err(|error| Damaged(format!("a membership: {error}")))?;
    Ok(Some(Membership { version: Position::of(entry), ..membership }))
}

/// The context of an ordinary entry that this node has proposed. It may say how many of the entries before it were `pending`.
/// All the others had committed, and so a log knows of its commits after a restart, with no write of its own for that.
pub(super) fn signature(node: NodeId, pending: Option<u64>) -> Vec<u8> {
    let name = Vec::from(node.0.to_le_bytes());
    pending.iter().fold(name, |name, it| postcard::to_extend(it, name).expect("it is plain data"))
}

/// The node in an entry's [`signature`], if it has one.
pub(super) fn proposer(entry: &Entry) -> Option<NodeId> {
    let name = entry.context.first_chunk().filter(|_| entry.get_entry_type() == EntryType::EntryNormal)?;
    Some(NodeId(u16::from_le_bytes(*name)))
}

/// What `Log::snapshot` put in a snapshot.
pub fn decode_snapshot(data: &[u8]) -> Result<(Checkpoint, Membership), Damaged> {
    postcard::from_bytes(data).map_err(|error| Damaged(format!("a snapshot: {error}")))
}

pub(super) fn encode_snapshot(checkpoint: &Checkpoint, membership: &Membership) -> Bytes {
    postcard::to_stdvec(&(checkpoint, membership)).expect("it is plain data").into()
}

impl Log {
    /// Also says whether no entry was of use, so that the log on disk must be started afresh.
    pub fn recover(
        state: State,
        checkpoint: Option<Checkpoint>,
        entries: Vec<Entry>,
    ) -> Result<(Log, bool), Damaged> {
        let numbers = checkpoint
            .iter()
            .map(|it| [it.term, it.index])
            .chain(entries.iter().map(|it| [it.term, it.index]));
        if numbers.flatten().chain([state.term]).any(|number| number > MAX_TERM_OR_INDEX) {
            return Err(Damaged("the log has a term or an index that no cell could reach".into()));
        }
        let mut log = Log { state, ..Log::default() };
        if let Some(checkpoint) = checkpoint {
            log.restore(checkpoint);
        }
        let in_order =
            entries.is_sorted_by(|a, b| a.index.checked_add(1) == Some(b.index) && a.term <= b.term);
        let first = entries.first().map_or(log.base.index + 1, |entry| entry.index);
        if !in_order || first == 0 || first - 1 > log.base.index {
            return Err(Damaged("the log has a gap".into()));
        }
        // A crash just after a snapshot was installed leaves the log that the snapshot replaced.
        let stale = first <= log.base.index && !entries.iter().any(|entry| Position::of(entry) == log.base);
        if !stale {
            let mut entries = entries.into_iter();
            if first <= log.base.index {
                log.base = Position::of(&entries.next().expect("it has a first entry"));
            }
            log.append(entries.as_slice());
        }
        if log.last().term > log.state.term {
            (log.state.term, log.state.identity) =
                (log.last().term, log.state.identity.map(|it| Identity { vote: 0, ..it }));
        }
        log.entries.iter().try_for_each(|entry| membership_in(entry).map(drop))?;
        // A leader proposes a change only when the last one has committed. Raft is safe if a replica is one
        // change behind its own log, and no more.
        let committed = log.pending_memberships().nth_back(1).cloned();
        log.state.membership = committed.unwrap_or(log.state.membership);
        if !log.state.membership.is_sound() || log.state.identity.is_some_and(|it| it.id.0 == 0) {
            return Err(Damaged(format!("the log's state is impossible: {:?}", log.state)));
        }
        let reset = log.entries.is_empty();
        Ok((log, reset))
    }

    pub fn base(&self) -> Position {
        self.base
    }

    /// Where the log ended when this era did. Only for a held cell, which writes no checkpoints.
    pub fn end_of(&self, era: Era) -> Position {
        let mut positions = self.after(self.base().index).map(Position::of);
        positions.rfind(|position| Era::of(position.term) <= era).unwrap_or(self.base())
    }

    /// Its end without the *tentative* eras: those that have not been released, and have only empty entries here.
    pub fn firm_end(&self) -> Position {
        let is_firm = |it: &&Entry| {
            Era::of(it.term) <= self.state.released
                || self.spill.length_at(it.index).unwrap_or(it.data.len()) > 0
                || it.get_entry_type() != raft::eraftpb::EntryType::EntryNormal
        };
        let firm = self.after(self.base().index).rfind(is_firm).map_or(self.base(), Position::of);
        self.end_of(Era::of(firm.term))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, Position::of)
    }

    /// The entries after this one, which must not be before the base.
    pub fn after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(self.entries.len().min((index - self.base.index) as usize)..)
    }

    /// Who proposed this log's entries of that term, if one of them says.
    pub fn leader_in(&self, term: u64) -> Option<NodeId> {
        let until = self.entries.partition_point(|it| it.term <= term);
        self.entries.range(..until).rev().take_while(|it| it.term == term).find_map(proposer)
    }

    /// The latest commit that an entry after `index` tells of. A leader in office has committed in its own term.
    pub fn commit_told_after(&self, index: u64) -> Option<Position> {
        let mut ordinary = self.after(index).rev().filter(|it| it.get_entry_type() == EntryType::EntryNormal);
        let entry = ordinary.find(|it| !it.context.is_empty())?;
        let pending = postcard::from_bytes(entry.context.get(2..)?).ok()?;
        Some(Position { term: entry.term, index: (entry.index - 1).checked_sub(pending)? })
    }

    /// The memberships in the log that have not taken effect, oldest first.
    fn pending_memberships(&self) -> impl DoubleEndedIterator<Item = &Membership> {
        self.memberships.iter().filter(|membership| membership.version > self.state.membership.version)
    }

    /// A membership's voters count from when it has committed, but its roll counts at once.
    pub fn newest_membership(&self) -> &Membership {
        self.pending_memberships().next_back().unwrap_or(&self.state.membership)
    }

    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        assert!(self.base.index < first.index && first.index <= self.last().index + 1, "a gap in the log");
        self.drop_after(first.index - 1);
        self.bytes += entries.iter().map(size_of).sum::<usize>();
        self.entries.extend(entries.iter().cloned());
        self.memberships.extend(entries.iter().filter_map(|entry| membership_in(entry).ok().flatten()));
    }

    /// `index` must be the base, or in the log.
    pub fn drop_after(&mut self, index: u64) {
        let dropped = self.entries.drain((index - self.base.index) as usize..);
        self.bytes -= dropped.map(|entry| size_of(&entry)).sum::<usize>();
        self.memberships.retain(|it| (self.base.index + 1..=index).contains(&it.version.index));
    }

    /// Starts over from a checkpoint.
    pub fn restore(&mut self, checkpoint: Checkpoint) {
        self.base = Position { term: checkpoint.term, index: checkpoint.index };
        self.applied = self.base;
        self.checkpoint = Some(checkpoint);
        self.entries.clear();
        self.memberships.clear();
        (self.bytes, self.spill, self.on_disk_from) = Default::default();
    }

    /// Drops entries up to `through`, while more than `keep_bytes` remain. Their data goes to `dropped`,
    /// and their size is returned.
    pub fn truncate(&mut self, through: u64, keep_bytes: usize, dropped: &mut Vec<Bytes>) -> usize {
        let before = self.bytes;
        while self.base.index < through && self.bytes > keep_bytes {
            dropped.push(self.drop_first());
        }
        before - self.bytes
    }

    fn drop_first(&mut self) -> Bytes {
        let entry = self.entries.pop_front().expect("bytes are counted");
        self.bytes -= size_of(&entry) + self.spill.pop(entry.index);
        self.base = Position::of(&entry);
        entry.data
    }

    /// Spills the entries up to `through`, but for the log's last `keep_bytes`. Their data goes to `dropped`.
    pub fn spill(&mut self, through: u64, keep_bytes: usize, dropped: &mut Vec<Bytes>) {
        let first = self.on_disk_from.max(self.base.index + 1).max(self.spill.indexes().end);
        if first > through {
            return;
        }
        let mut bytes: usize = self.after(first - 1).map(size_of).sum();
        for entry in self.entries.range_mut((first - 1 - self.base.index) as usize..) {
            if entry.index > through || bytes <= keep_bytes {
                break;
            }
            bytes -= size_of(entry);
            // It may be a slice of the buffer in which the data came.
            entry.context = Bytes::copy_from_slice(&entry.context);
            dropped.push(self.spill.push(entry));
        }
    }

    /// As [`Log::truncate`], but it counts only what is in memory. Even a spilled entry takes some.
    pub fn fit_in_memory(&mut self, through: u64, max_bytes: usize, dropped: &mut Vec<Bytes>) -> usize {
        let before = self.bytes;
        while self.base.index < through && self.bytes - self.spill.bytes() > max_bytes {
            dropped.push(self.drop_first());
        }
        before - self.bytes
    }

    /// Returns the index before which the disk may drop its entries, which is `wanted` at most.
    pub fn release_disk(&mut self, wanted: u64) -> u64 {
        let before = self.spill.indexes().next().map_or(wanted, |first| first.min(wanted));
        self.on_disk_from = self.on_disk_from.max(before);
        before
    }

    /// The checkpoint, unless the disk is known to keep no entries from before it.
    pub fn kept_behind(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref().filter(|it| self.on_disk_from < it.index)
    }

    /// For when the disk has nothing from before the checkpoint.
    pub fn forget_spilled(&mut self) {
        while !self.spill.indexes().is_empty() {
            self.drop_first();
        }
        self.on_disk_from = self.checkpoint.as_ref().map_or(0, |it| it.index + 1);
    }

    fn conf_state(&self) -> ConfState {
        let ids = |ids: &[ReplicaId]| ids.iter().map(|id| id.0).collect::<Vec<_>>();
        let Membership { voters, outgoing, learners, .. } = &self.state.membership;
        ConfState { voters_outgoing: ids(outgoing), ..ConfState::from((ids(voters), ids(learners))) }
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        // Raft tells of its commit when it asks for votes. A learner may find out in no other way that it has one.
        let made = self.state.membership.version;
        let has_entry = self.term(made.index).is_ok_and(|term| term == made.term);
        let commit = self.applied.index.max(if has_entry { made.index } else { 0 });
        let vote = self.state.identity.map_or(raft::INVALID_ID, |identity| identity.vote);
        let hard_state = HardState { term: self.state.term, vote, commit, ..Default::default() };
        Ok(RaftState::new(hard_state, self.conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let first = self.base.index + 1;
        if low < first {
            return Err(StorageError::Compacted.into());
        }
        // Only a read for a follower may be put off. Raft asks again at the next proposal, answer or heartbeat.
        let pace = (context.can_async() && low <= self.applied.index).then_some(&self.pace);
        let allowed = pace.map_or(u64::MAX, |pace| pace.left_bytes() as u64);
        if allowed == 0 {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let (max_size, mut size) = (max_size.into().unwrap_or(u64::MAX).min(allowed), 0);
        let fits = |entry: &&Entry| {
            let is_first = size == 0;
            size += size_of(entry) as u64;
            entry.index < high && (is_first || size <= max_size)
        };
        let spilled = self.spill.indexes();
        let entries: Vec<_> = if spilled.contains(&low) {
            let read_back = self.spill.entries_from(low).ok_or(StorageError::LogTemporarilyUnavailable)?;
            read_back.iter().take_while(fits).cloned().collect()
        } else {
            self.after(low - 1)
                .take_while(|it| !spilled.contains(&it.index))
                .take_while(fits)
                .cloned()
                .collect()
        };
        if let Some(pace) = pace {
            pace.note_sent(entries.iter().map(size_of).sum());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.base.term),
            Some(offset) => Ok(self.entries.get(offset as usize - 1).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// The checkpoint, with today's membership: Raft takes only a snapshot that names its receiver, and a
    /// membership is safe to know early, because it is committed. The books and the objects are pulled separately.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let checkpoint = self.checkpoint.as_ref().ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        let data =
            encode_snapshot(&Checkpoint { books: Bytes::new(), ..*checkpoint }, &self.state.membership);
        let mut snapshot = Snapshot { data, ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (checkpoint.index, checkpoint.term);
        metadata.set_conf_state(self.conf_state());
        Ok(snapshot)
    }
}

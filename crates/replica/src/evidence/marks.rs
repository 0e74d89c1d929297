//! Telling apart two logs that have the same terms and indexes.
//!
//! Raft takes entries for the same if their term and index are. A leader whose machine goes back in time breaks that: it
//! numbers new entries as it did those that it has forgotten, and its log *forks*. So each replica keeps a digest of its
//! log up to each entry, and a message names an entry by its [`Mark`]. Raft never sees a message whose marks are of another
//! branch, so no append, acknowledgement, vote or commit crosses a fork.
//!
//! A digest is the sum of its entries' hashes. So one in each checkpoint gives all the others, in both directions.
//!
//! A replica that returns late can be compared only by marks of entries that the others have dropped. So they keep some, and
//! save them in their checkpoints, which snapshots bring along. The first mark of each term outlasts the others: it is enough to
//! show any branch that has committed in an earlier term at that index or beyond.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use raft::RaftLog;
use raft::eraftpb::{Entry, Message, MessageType, Snapshot};

use crate::disk::Checkpoint;
use crate::log::{Log, decode_snapshot, proposer};
use crate::planted::{self, Bug};
use crate::position::{Mark, Position};
use crate::{Era, NodeId};

/// So many marks are kept, of the entries that follow the last that an absent voter has acknowledged.
const KEPT_FOR_EACH: u64 = 1 << 14;
const KEPT_IN_ALL: usize = 1 << 16;
/// Of those, so many are the first of the latest terms, which no others push out.
const KEPT_TERMS: usize = 1 << 14;

fn saved_in(checkpoint: &Checkpoint) -> (VecDeque<Mark>, BTreeMap<u64, NodeId>) {
    let (kept, rest) =
        checkpoint.marks().and_then(|it| postcard::take_from_bytes(it).ok()).unwrap_or_default();
    (kept, postcard::from_bytes(rest).unwrap_or_default())
}

/// What the marks of a message show.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    /// Its sender's log had moved on before it left. It counts as lost.
    Unmarked,
    /// The sender has this, on another branch.
    Forked(Mark),
}

/// The marks of one log, from its base to its end, with what Raft has not handed out yet.
#[derive(Debug, Default)]
pub struct Marks {
    log: VecDeque<Mark>,
    /// Some from before the base, in order. The log of a replica that returns late may end at one of them.
    kept: VecDeque<Mark>,
    /// Who proposed the applied entries of each term that still has a mark.
    leaders: BTreeMap<u64, NodeId>,
    /// The index of the checkpoint from which this log was taken up. A voter that nobody has heard from since is looked for there.
    inherited_at: u64,
    /// The latest commit that a leader has told of, whether or not this log has it.
    pub hearsay: Mark,
}

impl Marks {
    /// Call it after each change to the log, and before the marks are read.
    pub fn follow(&mut self, log: &RaftLog<Log>) {
        let base = log.first_index() - 1;
        while self.log.front().is_some_and(|it| it.at.index < base) {
            self.log.pop_front();
        }
        while self.log.back().is_some_and(|it| !log.match_term(it.at.index, it.at.term) && it.at.index > 0) {
            self.log.pop_back();
        }
        if self.log.front().is_none_or(|it| it.at.index != base) {
            self.start_over(log);
        }
        self.extend(log);
    }

    fn start_over(&mut self, log: &RaftLog<Log>) {
        if let Some(snapshot) = &log.unstable.snapshot {
            let at = Position { term: snapshot.get_metadata().term, index: snapshot.get_metadata().index };
            // If it makes no sense, that is found again when it is taken.
            let digest = decode_snapshot(&snapshot.data).map_or(0, |(checkpoint, _)| checkpoint.digest());
            self.log = [Mark { at, digest }].into();
            return;
        }
        self.log = [Mark { at: log.store.base(), digest: 0 }].into();
        self.extend(log);
        let known = log.store.checkpoint.as_ref().map(Mark::of).unwrap_or_default();
        let shift = known.digest.wrapping_sub(self.at(known.at.index).map_or(0, |it| it.digest));
        self.log.iter_mut().for_each(|it| it.digest = it.digest.wrapping_add(shift));
    }

    fn extend(&mut self, log: &RaftLog<Log>) {
        let (mut last, unstable) = (self.last(), &log.unstable);
        let stored = log.store.after(last.at.index).take_while(|entry| entry.index < unstable.offset);
        let known = (last.at.index + 1).saturating_sub(unstable.offset) as usize;
        for entry in stored.chain(unstable.entries.iter().skip(known)) {
            last = last.then(entry);
            self.log.push_back(last);
        }
    }

    pub fn at(&self, index: u64) -> Option<Mark> {
        self.log.get(index.checked_sub(self.log.front()?.at.index)? as usize).copied()
    }

    pub fn last(&self) -> Mark {
        self.log.back().copied().unwrap_or_default()
    }

    /// The entries before `base` have committed, and are being dropped. The voters have `acknowledged` these indexes.
    pub fn keep(&mut self, base: u64, acknowledged: &[u64]) {
        self.kept = self.worth_keeping(base, acknowledged);
        let first = self.at(base).map_or(0, |it| it.at.term);
        self.leaders.retain(|term, _| {
            *term >= first || self.kept.binary_search_by_key(term, |it| it.at.term).is_ok()
        });
    }

    pub fn note_applied(&mut self, entry: &Entry) {
        self.leaders.extend(proposer(entry).map(|node| (entry.term, node)));
    }

    /// Unlike [`Log::leader_in`], it outlasts the entries.
    pub fn leader_in(&self, term: u64) -> Option<NodeId> {
        self.leaders.get(&term).copied()
    }

    fn worth_keeping(&self, before: u64, acknowledged: &[u64]) -> VecDeque<Mark> {
        let from = self.kept.back().map_or(0, |it| it.at.index + 1);
        let dropped = self.log.iter().take_while(|it| it.at.index < before).filter(|it| it.at.index >= from);
        // From a restart until the first heartbeat, it has heard from nobody.
        let acknowledged = if acknowledged.is_empty() { &[0] } else { acknowledged };
        let starts = acknowledged.iter().map(|&it| if it == 0 { self.inherited_at } else { it });
        let is_needed = |index| starts.clone().any(|it| (it..it + KEPT_FOR_EACH).contains(&index));
        let mut kept = self.kept.clone();
        for &mark in dropped {
            if is_needed(mark.at.index) || kept.back().is_none_or(|it| it.at.term != mark.at.term) {
                kept.push_back(mark);
            }
        }
        make_room(&mut kept);
        kept
    }

    /// What a checkpoint at `index` is to carry.
    pub fn save(&self, index: u64, acknowledged: &[u64]) -> Vec<u8> {
        let kept = self.worth_keeping(index, acknowledged);
        if kept.is_empty() {
            return Vec::new();
        }
        postcard::to_stdvec(&(kept, &self.leaders)).expect("it is plain data")
    }

    /// The log goes on from this checkpoint. Nothing else is kept, so all marks are of the log's own past.
    pub fn inherit(&mut self, checkpoint: &Checkpoint) {
        ((self.kept, self.leaders), self.inherited_at) = (saved_in(checkpoint), checkpoint.index);
    }

    /// The last entry of a snapshot's past that is known to differ from this log's.
    pub fn fork_in(&self, snapshot: &Snapshot, undoes_commit: impl Fn(&Mark) -> bool) -> Option<Mark> {
        Marks::in_snapshot(snapshot).rfind(|mark| self.contradicts(*mark) || undoes_commit(mark))
    }

    /// Those of its past that it brings along.
    pub fn in_snapshot(snapshot: &Snapshot) -> impl DoubleEndedIterator<Item = Mark> {
        let decoded = decode_snapshot(&snapshot.data).ok();
        decoded.into_iter().flat_map(|(checkpoint, _)| saved_in(&checkpoint).0)
    }

    /// Who led that term, if the snapshot says.
    pub fn leader_named_in(snapshot: &Snapshot, term: u64) -> Option<NodeId> {
        let (checkpoint, _) = decode_snapshot(&snapshot.data).ok()?;
        saved_in(&checkpoint).1.get(&term).copied()
    }

    /// Unlike [`Marks::at`], it also looks before the base.
    pub fn recall(&self, index: u64) -> Option<Mark> {
        let kept = || self.kept.binary_search_by_key(&index, |it| it.at.index).ok().map(|at| self.kept[at]);
        self.at(index).or_else(kept)
    }

    /// That of this index, or else the nearest before it.
    pub fn recall_up_to(&self, index: u64) -> Option<Mark> {
        self.at(index).or_else(|| self.around(index)?.0)
    }

    /// Whether this log has left the era of `last`, and had got at least that far in it, by the rule of Raft's elections.
    pub fn had_reached(&self, last: Position) -> bool {
        let era = Era::of(last.term);
        let [kept, log] = [&self.kept, &self.log].map(|marks| {
            let next = marks.partition_point(|it| Era::of(it.at.term) <= era);
            (next.checked_sub(1).map(|it| marks[it].at), marks.get(next).map(|it| it.at))
        });
        // The first mark of each term is kept, so these are of the era's last term, and of the first entry after it.
        let (Some(within), Some(after)) = (kept.0.max(log.0), kept.1.or(log.1)) else { return false };
        Era::of(within.term) == era && last < Position { term: within.term, index: after.index }
    }

    /// The nearest marks on either side of an entry that has been dropped.
    fn around(&self, index: u64) -> Option<(Option<Mark>, Mark)> {
        let base = self.log.front().filter(|it| index < it.at.index)?;
        let next = self.kept.partition_point(|it| it.at.index <= index);
        Some((next.checked_sub(1).map(|it| self.kept[it]), *self.kept.get(next).unwrap_or(base)))
    }

    /// So does an honest tail that has not committed. Where the mark is gone, it goes by terms, which only rise.
    pub fn differs_from(&self, mark: Mark) -> bool {
        let is_out_of_order = |(before, after): (Option<Mark>, Mark)| {
            !(before.map_or(0, |it| it.at.term)..=after.at.term).contains(&mark.at.term)
        };
        match self.recall(mark.at.index) {
            Some(own) => own != mark,
            None => self.around(mark.at.index).is_some_and(is_out_of_order),
        }
    }

    pub fn contradicts(&self, mark: Mark) -> bool {
        self.recall(mark.at.index).is_some_and(|own| own.at == mark.at && own != mark)
            && !planted::is(Bug::TrustTermAndIndex)
    }

    /// The marks for a message that leaves in `term`.
    pub fn of(&self, message: &Message, term: u64, committed: u64) -> Vec<Mark> {
        use MessageType::*;
        let (at, last) = (|index| self.at(index), Some(self.last()));
        let marks = match message.get_msg_type() {
            MsgRequestVote | MsgRequestPreVote => [last, at(message.commit), None],
            // Only the longer of two logs can be compared with the other, and that is the candidate's.
            MsgRequestVoteResponse | MsgRequestPreVoteResponse => {
                [last, at(message.commit), Some(self.hearsay)]
            }
            _ if message.term != term => [None; 3],
            MsgAppendResponse if !message.reject => {
                [at(message.index), last.filter(|it| it.at.index != message.index), None]
            }
            MsgAppend | MsgAppendResponse => [at(message.index), None, None],
            MsgHeartbeat => [at(committed), at(message.commit).filter(|it| it.at.index != committed), None],
            MsgSnapshot => [at(message.get_snapshot().get_metadata().index), None, None],
            _ => [None; 3],
        };
        marks.into_iter().flatten().collect()
    }

    /// `leads_in` is this replica's term, if it leads.
    pub fn judge(
        &mut self,
        message: &Message,
        marks: &[Mark],
        leaders_commit: Option<u64>,
        leads_in: Option<u64>,
    ) -> Verdict {
        // A leader that writes the same entries again does not fork its log. It has still forgotten those that followed.
        let is_forgotten = |mark: Mark| {
            leads_in == Some(mark.at.term) && mark.at > self.last().at && !planted::is(Bug::TrustTermAndIndex)
        };
        if let Some(&mark) = marks.iter().find(|&&mark| self.contradicts(mark) || is_forgotten(mark)) {
            return Verdict::Forked(mark);
        }
        let named =
            marks.first().copied().filter(|it| it.at.index == leaders_commit.unwrap_or(message.index));
        let fork = match (message.get_msg_type(), named) {
            (MessageType::MsgHeartbeat, Some(commit)) if commit.at > self.hearsay.at => {
                self.hearsay = commit;
                None
            }
            (MessageType::MsgAppend, None) => return Verdict::Unmarked,
            (MessageType::MsgAppend, Some(mark)) => {
                let shared = message.entries.iter().take_while(|it| it.index <= self.last().at.index);
                mark.followed_by(shared).find(|&mark| self.contradicts(mark))
            }
            // Raft counts this without a look at its log, though a follower acknowledges its own commit, whatever it was sent.
            (MessageType::MsgAppendResponse, _) if !message.reject && leads_in == Some(message.term) => {
                let is_comparable = message.index > 0 && message.index >= self.log[0].at.index;
                match named {
                    _ if !is_comparable || planted::is(Bug::TrustTermAndIndex) => None,
                    None => return Verdict::Unmarked,
                    Some(mark) => (self.at(message.index) != named).then_some(mark),
                }
            }
            _ => None,
        };
        fork.map_or(Verdict::Sound, Verdict::Forked)
    }
}

/// The oldest go first, but for those that begin one of the latest terms.
fn make_room(kept: &mut VecDeque<Mark>) {
    let mut excess = kept.len().saturating_sub(KEPT_IN_ALL);
    if excess == 0 {
        return;
    }
    let terms = kept.make_contiguous().chunk_by(|a, b| a.at.term == b.at.term);
    let firsts = BTreeSet::from_iter(terms.rev().take(KEPT_TERMS).map(|it| it[0].at.index));
    kept.retain(|it| {
        let goes = excess > 0 && !firsts.contains(&it.at.index);
        excess -= usize::from(goes);
        !goes
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(index: u64) -> Mark {
        Mark { at: Position { term: 1, index }, digest: index }
    }

    fn after_a_restart(marks: &Marks, index: u64, acknowledged: &[u64]) -> Marks {
        let mut next = Marks { log: (index..index + 100_000).map(mark).collect(), ..Marks::default() };
        next.inherit(&Checkpoint::new(index, 1, "books".into(), &marks.save(index, acknowledged), index));
        next
    }

    #[test]
    fn a_log_knows_how_far_it_got_in_each_era_that_it_has_left_though_those_entries_are_gone() {
        let at = |era, elections, index| Position { term: Era(era).first_term() + elections, index };
        let ends = [at(0, 1, 4), at(0, 3, 10), at(7, 1, 20), at(9, 1, 30)];
        let term = |index| ends.iter().find(|end| index <= end.index).unwrap().term;
        let log = (0..=30).map(|index| Mark { at: Position { term: term(index), index }, digest: 0 });
        for base in [0, 8, 11, 15, 30] {
            let mut marks = Marks { log: log.clone().collect(), ..Marks::default() };
            marks.keep(base, &[30]);
            marks.log.drain(..base as usize);
            assert!([at(0, 3, 10), at(0, 2, u64::MAX), at(7, 1, 20)].iter().all(|&it| marks.had_reached(it)));
            let beyond = [at(0, 3, 11), at(0, 4, 1), at(5, 1, 1), at(7, 1, 21), at(9, 1, 25)];
            assert!(!beyond.iter().any(|&it| marks.had_reached(it)));
        }
    }

    #[test]
    fn a_terms_leader_is_known_for_as_long_as_one_of_its_marks() {
        let of_term = |term| Mark { at: Position { term, index: term }, digest: 0 };
        let mut marks = Marks { log: (1..=4).map(of_term).collect(), ..Marks::default() };
        for term in 1..=4 {
            let context = crate::log::signature(NodeId(term as u16), None).into();
            marks.note_applied(&Entry { term, index: term, context, ..Entry::default() });
        }
        marks.keep(4, &[2]);
        let next = after_a_restart(&marks, 4, &[2]);
        assert_eq!(
            [1, 2, 3, 4].map(|term| next.leader_in(term).map(|it| it.0)),
            [Some(1), Some(2), Some(3), Some(4)]
        );
    }

    #[test]
    fn the_marks_that_an_absent_voter_may_need_outlast_restarts_that_forget_how_far_it_had_got() {
        let first = Marks { log: (0..100_000).map(mark).collect(), ..Marks::default() };
        let second = after_a_restart(&first, 50_000, &[50_000, 49_990]);
        let third = after_a_restart(&second, 90_000, &[90_000, 0]);
        let recalled = (0..90_000).filter_map(|index| third.recall(index));
        assert!(recalled.eq([0].into_iter().chain(49_990..50_000 + KEPT_FOR_EACH).map(mark)));
    }

    #[test]
    fn so_they_do_a_checkpoint_before_the_first_heartbeat() {
        let first = Marks { log: (0..100).map(mark).collect(), ..Marks::default() };
        let third = after_a_restart(&after_a_restart(&first, 50, &[40]), 90, &[]);
        assert_eq!(third.recall(80), Some(mark(80)));
    }

    #[test]
    fn the_first_marks_of_the_latest_terms_outlast_all_others_and_show_a_branch_of_another_term() {
        let of = |term, index| Mark { at: Position { term, index }, digest: 0 };
        let log = (0..=200_000).map(|index| of(index / 8, index)).collect();
        let mut marks = Marks { log, ..Marks::default() };
        marks.keep(200_000, &Vec::from_iter((1..200_000).step_by(10_000)));
        marks.log.drain(..200_000);
        assert_eq!(marks.kept.len(), KEPT_IN_ALL);
        assert_eq!(marks.kept[0].at.term, 25_000 - KEPT_TERMS as u64);
        assert_eq!((marks.recall(80_003), marks.recall_up_to(80_003)), (None, Some(of(10_000, 80_000))));
        let differs = [9_999, 10_000, 10_002].map(|term| marks.differs_from(of(term, 80_003)));
        assert_eq!(differs, [true, false, true]);
        assert!(!marks.differs_from(of(1, 8)) && !marks.differs_from(of(1, 200_001)));
    }
}

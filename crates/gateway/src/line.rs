//! One connection's unanswered tasks, in the order in which they must run and be answered.
//!
//! ```text
//!   acknowledged | finished | in flight, then waiting | not admitted
//!             ack ^  finished ^                        ^ next
//! ```
//!
//! A finished task that is sent again also waits and flies, since only the cell has its answer.

use std::collections::VecDeque;
use std::collections::vec_deque::Iter;
use std::ops::Range;

use unzoned_wire::Path;
use unzoned_wire::planted::{self, Bug};
use unzoned_wire::request::{Answer, Seq, Task};

use crate::Config;

/// How many copies of one task get an answer each. Further ones share those answers.
const MAX_COPIES: u32 = 64;

/// No task follows one that has been in flight for longer. The cell is behind, and does better with fewer, larger requests.
const EARLY_WITHIN_US: u64 = 50_000;

/// Roughly the memory that a task takes here.
pub(crate) fn weight(task: &Task) -> usize {
    size_of::<Entry>() + task.name.len() + task.args.len() + task.id.as_ref().map_or(0, |id| id.len())
}

pub(crate) struct Line {
    ack: Seq,
    finished: Seq,
    next: Seq,
    /// Those in flight, and then those that wait, each in rising order. An empty line has no buffer, so the next task
    /// at any connection gets this one while it is in the processor's cache.
    entries: VecDeque<Entry>,
    flying: usize,
    bytes: usize,
    /// Tasks that were sent early have been refused, so no more go before those in flight are answered.
    is_held: bool,
}

pub(crate) struct Entry {
    pub task: Task,
    pub born_us: u64,
    launched_us: u64,
    may_go_early: bool,
    /// How many times the client has sent it.
    pub copies: u32,
    /// Held until the tasks before it have been answered.
    fate: Option<Fate>,
}

impl Entry {
    /// How long it waited here for earlier tasks.
    pub fn held_us(&self) -> u64 {
        self.launched_us.saturating_sub(self.born_us)
    }
}

#[derive(Clone)]
pub(crate) enum Fate {
    Finished(Answer, Path),
    Forgotten,
}

impl Fate {
    pub fn answer_bytes(&self) -> usize {
        match self {
            Fate::Finished(Ok(reply), _) => reply.len(),
            Fate::Finished(Err(why), _) => why.message.len(),
            Fate::Forgotten => 0,
        }
    }
}

/// Where an arriving task stands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Acknowledged,
    /// It is here already, and will be answered once more.
    Repeated,
    Finished,
    Next,
    OutOfTurn,
}

impl Line {
    pub fn new(next: Seq) -> Line {
        Line {
            ack: 0,
            finished: next.saturating_sub(1),
            next,
            entries: VecDeque::new(),
            flying: 0,
            bytes: 0,
            is_held: false,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_flying(&self) -> bool {
        self.flying > 0
    }

    pub fn can_launch(&self) -> bool {
        self.flying == 0 && !self.entries.is_empty()
    }

    /// Whether waiting tasks could follow those in flight, without waiting for their answers.
    pub fn can_follow(&self, config: &Config) -> bool {
        let ends = self.in_flight().next_back().zip(self.entries.get(self.flying));
        ends.is_some_and(|(last, next)| last.task.seq < next.task.seq && next.may_go_early)
            && !self.is_held
            && self.flying < config.early_below.min(config.request_tasks)
            && self.flying_bytes() < config.request_bytes
    }

    fn in_flight(&self) -> Iter<'_, Entry> {
        self.entries.range(..self.flying)
    }

    /// The first of these places whose task is not below `seq`, or their end.
    fn place_of(&self, seq: Seq, Range { mut start, mut end }: Range<usize>) -> usize {
        // Tasks mostly come last, and are answered first.
        if start == end || self.entries[start].task.seq >= seq {
            return start;
        } else if self.entries[end - 1].task.seq < seq {
            return end;
        }
        while start < end {
            let middle = start.midpoint(end);
            if self.entries[middle].task.seq < seq { start = middle + 1 } else { end = middle }
        }
        start
    }

    fn find(&self, seq: Seq, places: Range<usize>) -> Option<usize> {
        Some(self.place_of(seq, places.clone()))
            .filter(|&at| at < places.end && self.entries[at].task.seq == seq)
    }

    fn flying_bytes(&self) -> usize {
        self.in_flight().map(|entry| weight(&entry.task)).sum()
    }

    /// The first task in flight.
    pub fn oldest(&self) -> Option<&Entry> {
        self.in_flight().next()
    }

    pub fn ack(&self) -> Seq {
        self.ack
    }

    /// A client cannot have answers that do not exist yet, whatever it says.
    pub fn acknowledge(&mut self, ack: Seq) {
        self.ack = self.ack.max(ack.min(self.finished));
    }

    pub fn next(&self) -> Seq {
        self.next
    }

    pub fn arrive(&mut self, seq: Seq) -> Standing {
        if seq >= self.next {
            let is_next = seq == self.next || planted::is(Bug::TaskOutOfTurn);
            return if is_next { Standing::Next } else { Standing::OutOfTurn };
        }
        if seq <= self.ack {
            return Standing::Acknowledged;
        }
        match self.find(seq, 0..self.flying).or_else(|| self.find(seq, self.flying..self.len())) {
            Some(at) => {
                self.entries[at].copies = MAX_COPIES.min(self.entries[at].copies + 1);
                Standing::Repeated
            }
            None => Standing::Finished,
        }
    }

    /// For a task that stands as `Next` or `Finished`.
    pub fn admit(&mut self, task: Task, born_us: u64, is_calm: bool) {
        let is_prompt = |oldest: &Entry| born_us.saturating_sub(oldest.born_us) < EARLY_WITHIN_US;
        let may_go_early = is_calm && self.oldest().is_none_or(is_prompt);
        self.next = self.next.max(task.seq + 1);
        self.bytes += weight(&task);
        let at = self.place_of(task.seq, self.flying..self.len());
        // Most players have one task at a time, and the usual first room is for four.
        self.entries.reserve_exact(self.entries.is_empty().into());
        self.entries.insert(at, Entry { task, born_us, launched_us: 0, may_go_early, copies: 1, fate: None });
    }

    /// Makes the next request of the first waiting tasks. Returns the first of them, and when it arrived.
    pub fn launch(&mut self, now_us: u64, config: &Config) -> (Seq, u64) {
        let (before, mut bytes) = (self.flying, self.flying_bytes());
        while let Some(entry) = self.entries.get_mut(self.flying) {
            bytes += weight(&entry.task);
            (entry.launched_us, self.flying) = (now_us, self.flying + 1);
            if self.flying >= config.request_tasks || bytes >= config.request_bytes {
                break;
            }
        }
        self.is_held = false;
        (self.entries[before].task.seq, self.entries[before].born_us)
    }

    /// The tasks in flight that lack an answer, from this one on.
    pub fn unanswered(&self, from: Seq) -> impl Iterator<Item = &Task> {
        let entries = self.entries.range(self.place_of(from, 0..self.flying)..self.flying);
        entries.filter(|entry| entry.fate.is_none()).map(|entry| &entry.task)
    }

    /// False if this is no news.
    pub fn settle(&mut self, seq: Seq, fate: Fate) -> bool {
        let entry = self
            .find(seq, 0..self.flying)
            .map(|at| &mut self.entries[at])
            .filter(|entry| entry.fate.is_none());
        entry.map(|entry| entry.fate = Some(fate)).is_some()
    }

    /// The next answer that is due to the client.
    pub fn pop_settled(&mut self) -> Option<(Fate, Entry)> {
        let mut entry = self.entries.pop_front_if(|entry| entry.fate.is_some())?;
        self.flying -= 1;
        self.bytes -= weight(&entry.task);
        self.finished = self.finished.max(entry.task.seq);
        Some((entry.fate.take()?, entry))
    }

    /// No copy of the request runs anything from `from` on. Takes back those tasks, and all that wait behind
    /// them, and returns the number of each once for every time that it was sent. If they `were_early`,
    /// the cell may only have tired of waiting for an earlier task, so they go back to waiting here.
    pub fn take_back(&mut self, from: Seq, were_early: bool) -> Vec<Seq> {
        let may_run = |entry: &Entry| entry.task.seq < from || entry.fate.is_some();
        let kept = self.in_flight().rposition(may_run).map_or(0, |last| last + 1);
        let Some(first) = self.in_flight().nth(kept).map(|entry| entry.task.seq) else { return Vec::new() };
        self.flying = kept;
        self.entries.make_contiguous()[kept..].sort_by_key(|entry| entry.task.seq);
        if were_early {
            self.is_held = true;
            return Vec::new();
        }
        let mut refused = Vec::new();
        for entry in self.entries.drain(self.place_of(first, kept..self.len())..) {
            self.bytes -= weight(&entry.task);
            if entry.task.seq > self.finished {
                self.next = self.next.min(entry.task.seq);
            }
            refused.extend(std::iter::repeat_n(entry.task.seq, entry.copies as usize));
        }
        refused
    }

    pub fn shrink(&mut self) {
        if self.entries.is_empty() {
            self.entries = VecDeque::new();
        }
    }
}

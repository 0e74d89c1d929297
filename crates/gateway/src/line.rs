//! One connection's unanswered tasks, in the order in which they must run and be answered.
//!
//! ```text
//!   acknowledged | finished | in flight, then waiting | not admitted
//!             ack ^  finished ^                        ^ next
//! ```
//!
//! A finished task that is sent again also waits and flies, since only the cell has its answer.

use std::collections::VecDeque;

use unzoned_cell::Path;
use unzoned_cell::planted::{self, Bug};
use unzoned_cell::request::{Answer, Seq, Task};

use crate::Config;

/// How many copies of one task get an answer each. Further ones share those answers.
const MAX_COPIES: u32 = 64;

/// Roughly the memory that a task takes here.
pub(crate) fn weight(task: &Task) -> usize {
    size_of::<Entry>() + task.name.len() + task.args.len() + task.id.as_ref().map_or(0, |id| id.len())
}

pub(crate) struct Line {
    ack: Seq,
    finished: Seq,
    next: Seq,
    /// Both in rising order.
    flying: VecDeque<Entry>,
    waiting: VecDeque<Entry>,
    bytes: usize,
}

pub(crate) struct Entry {
    pub task: Task,
    pub born_us: u64,
    launched_us: u64,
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
        let (flying, waiting) = Default::default();
        Line { ack: 0, finished: next.saturating_sub(1), next, flying, waiting, bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.flying.len() + self.waiting.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_flying(&self) -> bool {
        !self.flying.is_empty()
    }

    pub fn can_launch(&self) -> bool {
        self.flying.is_empty() && !self.waiting.is_empty()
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
        match find(&mut self.flying, seq).or_else(|| find(&mut self.waiting, seq)) {
            Some(entry) => {
                entry.copies = MAX_COPIES.min(entry.copies + 1);
                Standing::Repeated
            }
            None => Standing::Finished,
        }
    }

    /// For a task that stands as `Next` or `Finished`.
    pub fn admit(&mut self, task: Task, born_us: u64) {
        self.next = self.next.max(task.seq + 1);
        self.bytes += weight(&task);
        let at = self.waiting.partition_point(|entry| entry.task.seq < task.seq);
        self.waiting.insert(at, Entry { task, born_us, launched_us: 0, copies: 1, fate: None });
    }

    /// Makes the next request of the first waiting tasks. Returns when the first of them arrived.
    pub fn launch(&mut self, now_us: u64, config: &Config) -> u64 {
        let mut bytes = 0;
        while let Some(entry) = self.waiting.pop_front() {
            bytes += weight(&entry.task);
            self.flying.push_back(Entry { launched_us: now_us, ..entry });
            if self.flying.len() >= config.request_tasks || bytes >= config.request_bytes {
                break;
            }
        }
        self.flying.front().expect("something was waiting").born_us
    }

    /// What a copy of the request must carry.
    pub fn unanswered(&self) -> VecDeque<Task> {
        self.flying.iter().filter(|entry| entry.fate.is_none()).map(|entry| entry.task.clone()).collect()
    }

    /// False if this is no news.
    pub fn settle(&mut self, seq: Seq, fate: Fate) -> bool {
        let entry = find(&mut self.flying, seq).filter(|entry| entry.fate.is_none());
        entry.map(|entry| entry.fate = Some(fate)).is_some()
    }

    /// The next answer that is due to the client.
    pub fn pop_settled(&mut self) -> Option<(Fate, Entry)> {
        let mut entry = self.flying.pop_front_if(|entry| entry.fate.is_some())?;
        self.bytes -= weight(&entry.task);
        self.finished = self.finished.max(entry.task.seq);
        Some((entry.fate.take()?, entry))
    }

    /// No copy of the request runs anything from `from` on. Takes back those tasks, and all that wait behind
    /// them, and returns the number of each once for every time that it was sent.
    pub fn take_back(&mut self, from: Seq) -> Vec<Seq> {
        let may_run = |entry: &Entry| entry.task.seq < from || entry.fate.is_some();
        let kept = self.flying.iter().rposition(may_run).map_or(0, |last| last + 1);
        let Some(first) = self.flying.get(kept).map(|entry| entry.task.seq) else { return Vec::new() };
        let behind = self.waiting.partition_point(|entry| entry.task.seq < first);
        let mut refused = Vec::new();
        for entry in self.flying.drain(kept..).chain(self.waiting.drain(behind..)) {
            self.bytes -= weight(&entry.task);
            if entry.task.seq > self.finished {
                self.next = self.next.min(entry.task.seq);
            }
            refused.extend(std::iter::repeat_n(entry.task.seq, entry.copies as usize));
        }
        refused
    }

    /// Gives back the memory that a burst left behind.
    pub fn shrink(&mut self) {
        if self.len() == 0 {
            self.flying.shrink_to(4);
            self.waiting.shrink_to(4);
        }
    }
}

fn find(entries: &mut VecDeque<Entry>, seq: Seq) -> Option<&mut Entry> {
    let at = entries.binary_search_by_key(&seq, |entry| entry.task.seq).ok()?;
    entries.get_mut(at)
}

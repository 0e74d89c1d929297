//! The record that the checkers judge.
//!
//! The world is a set of lists that only grow. A task reads some of them, and appends its own mark to some.
//! A list therefore spells out the order of its writers, and no order has to be guessed.

use std::fmt;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// The name of a list. One that does not exist is empty.
pub type Key = SmolStr;

/// A number that belongs to one task alone.
pub type Mark = u64;

/// An instant on the one clock that all of a history's clients share.
pub type Micros = u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub tasks: Vec<Task>,
    pub splits: Vec<Split>,
    #[serde(default)]
    pub resumes: Vec<Resume>,
}

/// One task, however many times it was sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Task {
    pub mark: Mark,
    /// `None` for a task that the world starts by itself, such as a timer's.
    pub turn: Option<Turn>,
    /// The caller's own id, made unique among accounts.
    pub id: Option<SmolStr>,
    /// Lists that it is bound to append to if it commits. They let a task with no answer be judged too.
    pub intends: Vec<Key>,
    /// When each copy was about to be sent, in order. For a timer, any instant before it could fire.
    pub sent: Vec<Micros>,
    /// Every answer, in order, including repeated ones.
    pub heard: Vec<Heard>,
}

/// A task's place in its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Turn {
    pub session: u64,
    pub seq: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heard {
    pub at: Micros,
    /// The node that the client was connected to.
    pub node: u16,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Committed(Reply),
    /// With what the handler had read when it refused, if it said.
    Rejected {
        code: SmolStr,
        reads: Vec<Read>,
    },
    Busy,
}

/// What a handler says that it did.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The task that ran. It is an earlier one if the caller's id was a repeat.
    pub mark: Mark,
    pub reads: Vec<Read>,
    /// The lists that `mark` was appended to, once each.
    pub appends: Vec<Key>,
}

/// A list as it was before the task's own append. A long one may leave out its start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub key: Key,
    /// How many marks come before `marks`.
    pub skipped: usize,
    pub marks: Vec<Mark>,
}

/// A connection that got its session. Its client sends nothing more on the connections before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Resume {
    /// When the client was about to connect.
    pub dialled: Micros,
    /// The first task that had not run, as the answer said.
    pub next: Turn,
}

/// For this whole time, these nodes heard nothing from the others, and were too few to commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Split {
    pub from: Micros,
    pub until: Micros,
    pub minority: Vec<u16>,
}

impl Task {
    /// The first answer that is not `busy`.
    pub fn outcome(&self) -> Option<&Heard> {
        self.heard.iter().find(|heard| heard.answer != Answer::Busy)
    }

    /// The reply, if this very task committed, and not an earlier one with its id.
    pub fn own_reply(&self) -> Option<&Reply> {
        match &self.outcome()?.answer {
            Answer::Committed(reply) if reply.mark == self.mark => Some(reply),
            _ => None,
        }
    }

    /// What this very task saw, whether it then committed or refused.
    pub fn reads(&self) -> &[Read] {
        match self.outcome().map(|heard| &heard.answer) {
            Some(Answer::Rejected { reads, .. }) => reads,
            _ => self.own_reply().map_or(&[], |reply| &reply.reads),
        }
    }

    /// The task cannot have taken effect before this.
    pub fn began(&self) -> Micros {
        self.sent.first().copied().unwrap_or(0)
    }
}

impl Read {
    /// The length of the whole list.
    pub fn end(&self) -> usize {
        self.skipped + self.marks.len()
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "task {} (", self.mark)?;
        if let Some(Turn { session, seq }) = self.turn {
            write!(f, "session {session}, seq {seq}, ")?;
        }
        write!(f, "sent at {} µs", self.began())?;
        match self.outcome() {
            Some(heard) => write!(f, ", answered at {} µs)", heard.at),
            None => write!(f, ", not answered)"),
        }
    }
}

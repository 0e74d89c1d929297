//! Every entry that was ever made, as a tree. A log is the path from the root to one entry.

use std::fmt;
use std::ops::{Index, IndexMut};

use tinyvec::ArrayVec;

use super::nodes::Nodes;

pub const MAX_ENTRIES: usize = 10;

pub type Term = u8;
pub type Edition = u8;

/// A log, named by its last entry. Entries are numbered in the order in which they were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(u8);

impl Log {
    pub const EMPTY: Log = Log(0);
}

impl fmt::Display for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "entry {}", self.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Membership {
    pub voters: Nodes,
    /// While it is joint, the voters from before.
    pub outgoing: Nodes,
    /// The voters that still have the Raft id by which this membership names them. No id is used twice, so
    /// this is all that the model needs to know of ids. No replica can see it.
    pub alive: Nodes,
    /// The voters whose ids are on the machine that their node is not running on.
    pub foreign: Nodes,
    /// Only with `--newcomers`.
    pub learners: Nodes,
    /// Only with `--newcomers`: the voters whose ids never ran.
    pub vacant: Nodes,
    /// Where etcd may be wiped, the members whose disks have drawn a new lineage since they joined.
    pub unproved: Nodes,
    pub roll: Nodes,
    pub edition: Edition,
    /// That of the muster which founded its group, if there is a fence.
    pub mustered: Edition,
}

impl Membership {
    pub fn members(&self) -> Nodes {
        self.voters | self.outgoing | self.learners
    }

    pub fn is_quorum(&self, nodes: Nodes) -> bool {
        let has_majority = |voters: Nodes| (nodes & voters).len() >= voters.majority();
        has_majority(self.voters) && (self.outgoing.is_empty() || has_majority(self.outgoing))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub previous: Log,
    pub term: Term,
    pub change: Option<Membership>,
    /// The voters that have acknowledged it to its author, whatever has become of them since.
    pub acks: Nodes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Logs(ArrayVec<[Entry; MAX_ENTRIES + 3]>);

impl Default for Logs {
    fn default() -> Logs {
        Logs(ArrayVec::from_iter([Entry::default()]))
    }
}

impl Logs {
    pub fn append(&mut self, previous: Log, term: Term, change: Option<Membership>) -> Log {
        let entry = self.next();
        self.0.push(Entry { previous, term, change, acks: Nodes::NONE });
        entry
    }

    /// The name that the next entry will have.
    pub fn next(&self) -> Log {
        Log(self.0.len() as u8)
    }

    /// Each entry, oldest first.
    pub fn all(&self) -> impl Iterator<Item = Log> + use<> {
        (1..self.0.len() as u8).map(Log)
    }

    /// The entries of one log, newest first.
    pub fn entries(&self, log: Log) -> impl Iterator<Item = Log> {
        std::iter::successors(Some(log), |&at| Some(self[at].previous)).take_while(|&at| at != Log::EMPTY)
    }

    /// The memberships in one log, newest first.
    pub fn changes(&self, log: Log) -> impl Iterator<Item = (Log, Membership)> {
        self.entries(log).filter_map(|at| Some((at, self[at].change?)))
    }

    pub fn holds(&self, log: Log, entry: Log) -> bool {
        entry == Log::EMPTY || self.entries(log).any(|at| at == entry)
    }

    /// How good Raft finds a log. One leader's entries are made in the order of their indexes.
    pub fn rank(&self, log: Log) -> (Term, u8) {
        (self[log].term, log.0)
    }

    pub fn memberships_mut(&mut self) -> impl Iterator<Item = &mut Membership> {
        self.0.iter_mut().filter_map(|entry| entry.change.as_mut())
    }
}

impl Index<Log> for Logs {
    type Output = Entry;
    fn index(&self, log: Log) -> &Entry {
        &self.0[usize::from(log.0)]
    }
}

impl IndexMut<Log> for Logs {
    fn index_mut(&mut self, log: Log) -> &mut Entry {
        &mut self.0[usize::from(log.0)]
    }
}

//! The replicated half of the ordered channel between this cell and one other.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Directory, Letter, LetterNo};
use crate::state::format::NoAdvances;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Channel {
    /// The last of their letters that we have taken.
    pub taken: LetterNo,
    /// The last of our letters that they have committed.
    pub acknowledged: LetterNo,
    /// Our letters after that one.
    outbox: VecDeque<Letter>,
    /// We have said farewell, and from now on only end their loans.
    pub closed: bool,
    /// They have.
    pub closed_by_peer: bool,
    retired: NoAdvances,
    /// What has come ahead of their next `Slots`.
    pub titles: Directory,
}

impl Channel {
    pub fn last_posted(&self) -> LetterNo {
        LetterNo(self.acknowledged.0 + self.outbox.len() as u64)
    }

    pub fn unacknowledged(&self) -> impl DoubleEndedIterator<Item = (LetterNo, &Letter)> {
        let first = self.acknowledged.next().0;
        self.outbox.iter().enumerate().map(move |(offset, letter)| (LetterNo(first + offset as u64), letter))
    }

    pub(super) fn post(&mut self, letter: Letter) -> LetterNo {
        self.outbox.push_back(letter);
        self.last_posted()
    }

    /// Drops the oldest letter, if it is covered by `through`.
    pub(super) fn pop_through(&mut self, through: LetterNo) -> Option<(LetterNo, Letter)> {
        (self.acknowledged < through).then(|| {
            self.acknowledged = self.acknowledged.next();
            (self.acknowledged, self.outbox.pop_front().expect("only posted letters are acknowledged"))
        })
    }
}

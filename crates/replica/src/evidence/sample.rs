//! What two replicas send each other, to find out whether their logs have forked.

use serde::{Deserialize, Serialize};

use crate::position::Mark;
use crate::{Era, NodeId};

/// A piece of its sender's branch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub mark: Mark,
    /// Who led that term, if the sender knows.
    pub leader: Option<NodeId>,
    pub committed: u64,
    /// The last entry up to `mark` that the sender knows to have committed, and the sender's term.
    pub commit: Option<(Mark, u64)>,
    /// It gets none in its turn.
    pub is_answer: bool,
}

impl Sample {
    /// The era in which its sender has committed all of the log that ends at `last`, if it shows that.
    pub fn outgrows(&self, last: Mark) -> Option<Era> {
        self.commit.filter(|&(commit, _)| commit == last).map(|(_, term)| Era::of(term))
    }

    /// A commit of its sender's, if that is in a later era than this.
    pub fn commit_after(&self, era: Era) -> Option<Mark> {
        self.commit.filter(|&(_, term)| Era::of(term) > era).map(|(commit, _)| commit)
    }
}

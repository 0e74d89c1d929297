//! What a node knows of writes that its disk has lost.

use serde::{Deserialize, Serialize};

/// Of one cell. It is one value, so that nobody sees a loss end without seeing how.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostWrites {
    #[default]
    NoneKnown,
    /// The cell is not founded again if they may have been the only copies of a commit.
    Missed,
    /// An operator has given them up, and the replica has not caught up since. If they may have been the only copies of a commit,
    /// the cell is founded again in a new era.
    Accepted,
}

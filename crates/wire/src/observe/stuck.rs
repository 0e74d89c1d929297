//! How a leader lists a scheduled task or a hook that gets nowhere.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_base::Key;

use crate::CellId;

/// The kind of the objects in which a cell stores alarms that are not due soon.
pub const SHEET_KIND: &str = "$alarms";
/// The anchor of an untried entry which says that a list may have been lost. What was on it rings by its `due_ms`.
pub const LOSS: &str = "$loss";
/// The `why` of an untried entry that counts only beside a [`LOSS`]. Earlier builds give none, and theirs always count.
pub const UNLISTED: &str = "it is not listed here";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stuck {
    /// Its timer, or the session whose hook it is.
    pub anchor: Key,
    pub task: SmolStr,
    pub caller: SmolStr,
    pub due_ms: u64,
    /// Where and when it was last tried.
    pub cell: CellId,
    pub tried_ms: u64,
    /// In words for an operator.
    pub why: String,
}

impl Stuck {
    /// Whether this is no stuck task, but only serves [`Stuck::count_missing`].
    pub fn is_untried(&self) -> bool {
        self.tried_ms == 0
    }

    /// Whether this says that a list may lately have been lost.
    pub fn is_loss(&self) -> bool {
        self.is_untried() && self.anchor == Key::from(LOSS)
    }

    /// From the answers of all leaders: how many tasks, or sheets of them, may be stuck though none lists them.
    ///
    /// A task is listed where it is tried, and its alarm may be in another cell. So only the answers together can tell.
    pub fn count_missing(all: &[Stuck]) -> usize {
        let refilled_ms = all.iter().filter(|it| it.is_loss()).map(|it| it.due_ms).max();
        let may_be_lost = |it: &Stuck| {
            it.why != UNLISTED
                || refilled_ms.is_some_and(|ms| it.anchor.kind() != SHEET_KIND || it.due_ms < ms)
        };
        let doubted = all.iter().filter(|it| it.is_untried() && !it.is_loss() && may_be_lost(it));
        let mut missing = BTreeSet::from_iter(doubted.map(|it| &it.anchor));
        all.iter().filter(|it| !it.is_untried()).for_each(|it| _ = missing.remove(&it.anchor));
        missing.len()
    }
}

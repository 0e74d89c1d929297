//! Which loans may leave before their entries commit, and what a new leader must wait for because of those.
//!
//! ```text
//!   Hail(term) ──> Hailed(term) ──> the line is opened ──> that commits ──> advances ──> the line is closed
//! ```
//!
//! An advance carries only a committed value, on a committed line. If its `Lend` is lost, the next leader finds the
//! line open. It hails that cell, and is *frozen* until the answer, which comes behind the returns of all such advances.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use crate::planted::{self, Bug};
use crate::state::books::LetterNo;
use crate::{CellId, Time};

/// A line that has carried nothing for this long is closed.
const IDLE_AFTER: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Lines {
    lines: BTreeMap<CellId, Line>,
    /// How many of the inherited lines have not answered.
    awaited: usize,
    /// The last entry that has touched each object, as long as that may not have committed.
    touched: SaltedMap<Key, u64>,
    committed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Line {
    Hailed { hail: LetterNo, is_inherited: bool },
    Closed,
    Open { since_index: u64, used_at: Time },
}

impl Lines {
    pub fn get(&self, to: CellId) -> Option<Line> {
        self.lines.get(&to).copied()
    }

    pub fn set(&mut self, to: CellId, line: Line) {
        let is_awaited = |line| usize::from(matches!(line, Some(Line::Hailed { is_inherited: true, .. })));
        self.awaited = self.awaited + is_awaited(Some(line)) - is_awaited(self.lines.insert(to, line));
    }

    pub fn is_frozen(&self) -> bool {
        self.awaited > 0 && !planted::is(Bug::SkipFreeze)
    }

    pub fn touch(&mut self, key: &Key, index: u64) {
        self.touched.insert(key.clone(), index);
    }

    pub fn note_commit(&mut self, index: u64) {
        self.committed = index;
    }

    pub fn may_advance(&self, key: &Key, to: CellId) -> bool {
        let Some(Line::Open { since_index, .. }) = self.get(to) else { return false };
        (since_index <= self.committed || planted::is(Bug::AdvanceOnNewLine))
            && (self.touched.get(key).is_none_or(|&at| at <= self.committed)
                || planted::is(Bug::AdvanceUnsettled))
    }

    /// Returns the open lines, and whether each is idle.
    pub fn sweep(&mut self, now: Time) -> Vec<(CellId, bool)> {
        self.touched.retain(|_, at| *at > self.committed);
        let open = self.lines.iter().filter_map(|(&to, line)| match *line {
            Line::Open { used_at, .. } => Some((to, now - used_at >= IDLE_AFTER)),
            _ => None,
        });
        open.collect()
    }
}

//! Where a live query should run: in the cell where its objects change. Those that do not change can be copied there, while
//! to copy the others would hold up their writers. It is only a guess.

use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::SaltedMap;
use unzoned_wire::{CellId, Time};

/// So many changes in a row must have been in one cell. Not fewer, because that cell's rules must then be asked about every watcher.
const CONVINCING: u8 = 8;
/// A query whose watchers have followed it to a cell stays there this long.
const LEAST_STAY: Duration = Duration::from_secs(2);
/// And this much longer for each of them, so its moves cause at most 500 asks a second.
const STAY_PER_WATCHER: Duration = Duration::from_millis(2);

/// What speaks for one query's moving, and against it.
#[derive(Default)]
pub(super) struct Stay {
    changes: Streak,
    until: Time,
}

impl Stay {
    /// A watcher has been judged in the query's cell, to which that `has_brought` the query.
    pub fn note_judged(&mut self, now: Time, has_brought: bool) {
        self.until =
            if has_brought { self.until.max(now + LEAST_STAY) } else { self.until } + STAY_PER_WATCHER;
    }
}

/// The cell of the last change, and how many in a row have been there.
#[derive(Clone, Copy, Default)]
struct Streak(Option<(CellId, u8)>);

impl Streak {
    fn note(&mut self, cell: CellId) {
        let earlier = self.0.filter(|it| it.0 == cell).map_or(0, |(_, changes)| changes);
        self.0 = Some((cell, earlier.saturating_add(1)));
    }

    fn cell(self, least: u8) -> Option<CellId> {
        self.0.filter(|&(_, changes)| changes >= least).map(|(cell, _)| cell)
    }
}

/// The changes of all queries of one name together. Only a query that has run has any, so the game bounds them.
#[derive(Default)]
pub(super) struct Places(SaltedMap<SmolStr, Streak>);

impl Places {
    pub fn note_change(&mut self, query: &Key, stay: &mut Stay, cell: CellId) {
        stay.changes.note(cell);
        self.0.entry(query.kind().into()).or_default().note(cell);
    }

    /// For a query that has not run yet.
    pub fn usual(&self, query: &Key) -> Option<CellId> {
        self.0.get(query.kind())?.cell(CONVINCING)
    }

    /// One change is enough if it was where the others of this name have theirs. A streak counts only once, since the cell may
    /// turn out to be lost.
    pub fn better(&self, now: Time, query: &Key, stay: &mut Stay) -> Option<CellId> {
        let its_own = (stay.until <= now).then_some(&mut stay.changes)?;
        let as_usual = its_own.cell(1).filter(|&cell| self.usual(query) == Some(cell));
        its_own.cell(CONVINCING).or(as_usual).inspect(|_| *its_own = Streak::default())
    }
}

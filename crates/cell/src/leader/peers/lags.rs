//! How far each cell is behind with its mail, this one included.
//!
//! Every cell may write to one, so no limit at the senders keeps its queue short. Once its answers are late, whatever is
//! sent for that reason makes them later still. So all who would add to its mail look here first.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{CellId, Time};

/// It is well under a job's patience, so that those which are under way get their objects.
const SWAMPED_FROM: Duration = Duration::from_millis(150);
const REMEMBERED_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Lags(BTreeMap<CellId, Lag>);

#[derive(Debug)]
struct Lag {
    last_behind: Time,
    latest: Duration,
}

impl Lags {
    /// Takes a cell's [`mail_lag`](crate::wire::mail::Load::mail_lag).
    pub fn note(&mut self, now: Time, cell: CellId, lag: Duration) {
        if lag.is_zero() {
            self.0.entry(cell).and_modify(|it| it.latest = lag);
        } else {
            self.0.insert(cell, Lag { last_behind: now, latest: lag });
        }
    }

    pub(super) fn sweep(&mut self, now: Time) {
        self.0.retain(|_, it| now - it.last_behind < REMEMBERED_FOR);
    }

    /// A cell's word counts only until it may have read all that it had then. So nobody stays away for want of news.
    pub fn of(&self, now: Time, cell: CellId) -> Duration {
        self.0.get(&cell).filter(|it| now - it.last_behind < it.latest).map_or(Duration::ZERO, |it| it.latest)
    }

    /// Whether the cell has so much mail that no new task may add to it.
    pub fn is_swamped(&self, now: Time, cell: CellId) -> bool {
        self.of(now, cell) >= SWAMPED_FROM
    }

    /// Such a cell finishes few tasks, and must not be taken for idle.
    pub fn was_behind_of_late(&self, cell: CellId) -> bool {
        self.0.contains_key(&cell)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_is_swamped_until_it_says_otherwise_or_may_have_read_all_its_mail() {
        let (mut lags, lag) = (Lags::default(), Duration::from_millis(200));
        let (speaks, is_silent) = (CellId(1), CellId(2));
        [speaks, is_silent].into_iter().for_each(|cell| lags.note(Time(0), cell, lag));
        lags.note(Time(1), speaks, Duration::ZERO);
        assert_eq!([speaks, is_silent].map(|cell| lags.is_swamped(Time(2), cell)), [false, true]);
        assert!(!lags.is_swamped(Time(0) + lag, is_silent));
        assert!(lags.was_behind_of_late(speaks));
        lags.sweep(Time(0) + REMEMBERED_FOR);
        assert!(lags.is_empty());
    }
}

//! Which cells have of late had more asks than they could read, this one included.

use std::collections::BTreeMap;
use std::time::Duration;

use super::LEAST_CREDITS;
use crate::wire::mail::Load;
use crate::{CellId, Time};

const REMEMBERED_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Lags(BTreeMap<CellId, Time>);

impl Lags {
    pub(super) fn note(&mut self, now: Time, cell: CellId, load: Load) {
        if load.credits <= LEAST_CREDITS && load.mail_lag >= Duration::from_millis(10) {
            self.0.insert(cell, now);
        }
    }

    pub(super) fn sweep(&mut self, now: Time) {
        self.0.retain(|_, at| now - *at < REMEMBERED_FOR);
    }

    /// Such a cell finishes few tasks, and must not be taken for idle.
    pub fn was_behind_of_late(&self, cell: CellId) -> bool {
        self.0.contains_key(&cell)
    }
}

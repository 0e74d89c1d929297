//! How soon after its time a lot was settled. Nobody hears from `settle`, but bids are rejected from then on.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::history::{Fate, NEVER, Record};
use crate::task::Task;

/// With fewer rejected bids than this, the first says more about the bidders than about the lot.
const ENOUGH_BIDS: u64 = 1_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Settling(BTreeMap<u32, Lot>);

#[derive(Serialize, Deserialize)]
struct Lot {
    /// Its timer cannot have been due before this.
    due_us: u64,
    /// When a bidder first heard that it was closed.
    heard_us: u64,
    rejected: u64,
}

const UNTOUCHED: Lot = Lot { due_us: NEVER, heard_us: NEVER, rejected: 0 };

impl Settling {
    pub fn add(&mut self, record: &Record) {
        let ((&Task::CloseLot { lot, .. }, _) | (&Task::Bid { lot, .. }, Fate::Rejected(_))) =
            (&record.task, &record.fate)
        else {
            return;
        };
        let lot = self.0.entry(lot).or_insert(UNTOUCHED);
        match (&record.task, &record.fate) {
            (Task::CloseLot { after_ms, .. }, Fate::Committed(_)) => {
                lot.due_us = lot.due_us.min(record.sent_us.saturating_add(after_ms.saturating_mul(1000)));
            }
            (Task::Bid { .. }, Fate::Rejected(why)) if why.contains("closed") => {
                (lot.heard_us, lot.rejected) = (lot.heard_us.min(record.answered_us), lot.rejected + 1);
            }
            _ => {}
        }
    }

    pub fn absorb(&mut self, other: Settling) {
        for (lot, Lot { due_us, heard_us, rejected }) in other.0 {
            let lot = self.0.entry(lot).or_insert(UNTOUCHED);
            (lot.due_us, lot.heard_us) = (lot.due_us.min(due_us), lot.heard_us.min(heard_us));
            lot.rejected += rejected;
        }
    }

    /// At most how late the latest of the busy lots was. It includes the waits of `close_lot` and of that bid.
    pub fn finish(self) -> Option<f64> {
        let busy = self.0.into_values().filter(|lot| lot.due_us != NEVER && lot.rejected >= ENOUGH_BIDS);
        busy.map(|lot| lot.heard_us.saturating_sub(lot.due_us)).max().map(|late_us| late_us as f64 / 1e3)
    }
}

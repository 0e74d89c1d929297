//! Keeps a full cell from starving any watch: of the asks that it has refused, the oldest gets the next free place.
//!
//! Renewals never end, and a connection sends its next as soon as one is answered. So they would take every place the
//! moment that it is free, and an ask that comes back by the clock would never find one.

use crate::wire::mail::Forward;

/// A younger ask is only refused, so that a short overload ends as soon as it can.
const OLD_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct Standby(Option<Forward>);

impl Standby {
    /// Its gateway has been told `busy`, but still takes a verdict.
    pub fn handle_refused(&mut self, now_us: u64, ask: Forward) {
        let before_us = self.0.as_ref().map_or(now_us.saturating_sub(OLD_US), |oldest| oldest.born_us);
        if ask.errand.is_watch() && ask.born_us < before_us {
            self.0 = Some(ask);
        }
    }

    pub fn peek(&self) -> Option<&Forward> {
        self.0.as_ref()
    }

    pub fn take(&mut self) -> Option<Forward> {
        self.0.take()
    }
}

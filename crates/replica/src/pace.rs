//! How fast a leader sends committed entries to replicas that lack them.
//!
//! Raft would send a replica that returns all that it has missed at once. The leader's thread would encode
//! tens of megabytes while its tasks waited, and nobody is waiting for those entries: they have committed without
//! that replica. So they go a little each tick, unless the cell has stopped committing.

use std::cell::Cell;

/// While a laggard is being served, its allowance doubles in this many ticks. The cell is short of a copy until it is done.
const TICKS_TO_DOUBLE: usize = 16;
/// In a quiet cell, Raft tries a laggard again only at a heartbeat. So a gap this short is no sign that it has caught up.
const LONGEST_GAP_TICKS: usize = 8;

#[derive(Debug, Default)]
pub struct Pace {
    /// For about how many ticks that has been going on.
    ticks: usize,
    /// Since anything was sent.
    gap_ticks: usize,
    /// In this tick.
    committed_bytes: usize,
    allowed_bytes: usize,
    /// Raft reads the log through a shared reference.
    sent_bytes: Cell<usize>,
}

impl Pace {
    pub fn note_committed(&mut self, bytes: usize) {
        self.committed_bytes += bytes;
    }

    pub fn note_sent(&self, bytes: usize) {
        self.sent_bytes.set(self.sent_bytes.get().saturating_add(bytes));
    }

    pub fn left_bytes(&self) -> usize {
        self.allowed_bytes.saturating_sub(self.sent_bytes.get())
    }

    pub fn tick(&mut self, least_bytes: usize, members: usize) {
        let gap_ticks = if self.sent_bytes.get() > 0 { 0 } else { self.gap_ticks + 1 };
        let ticks = match gap_ticks {
            0 => self.ticks + 1,
            1..=LONGEST_GAP_TICKS => self.ticks,
            _ => self.ticks / 2,
        };
        let allowed_bytes = match self.committed_bytes {
            // Either the cell is idle, and nobody is disturbed, or it needs the laggard for its majority.
            0 => self.allowed_bytes.saturating_mul(2).max(least_bytes),
            // One share more than there are followers, so they gain on the log even if all of them are behind.
            bytes => least_bytes.max(bytes * members).saturating_mul(1 << (ticks / TICKS_TO_DOUBLE).min(20)),
        };
        *self = Pace { ticks, gap_ticks, allowed_bytes, ..Pace::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What may be sent after each tick in which so much committed.
    fn allowances(committed_bytes: &[usize]) -> Vec<usize> {
        let mut pace = Pace::default();
        let next = |&bytes: &usize| {
            pace.note_committed(bytes);
            pace.tick(100, 3);
            let left = pace.left_bytes();
            pace.note_sent(left);
            assert_eq!(pace.left_bytes(), 0);
            left
        };
        committed_bytes.iter().map(next).collect()
    }

    #[test]
    fn laggards_gain_on_the_log_however_fast_it_grows() {
        assert_eq!(allowances(&[1, 50, 1_000_000, 1]), [100, 150, 3_000_000, 100]);
    }

    #[test]
    fn a_catch_up_that_is_served_only_at_heartbeats_gathers_speed_and_then_loses_it() {
        let mut pace = Pace::default();
        let mut tick = |sent| {
            pace.note_committed(1);
            pace.note_sent(sent);
            pace.tick(100, 3);
            pace.left_bytes()
        };
        assert_eq!((0..64).map(|n| tick(usize::from(n % 2 == 0))).last(), Some(400));
        assert_eq!((0..16).map(|_| tick(0)).last(), Some(100));
    }

    #[test]
    fn a_long_catch_up_gathers_speed() {
        let allowed = allowances(&[1; 200]);
        assert_eq!([allowed[15], allowed[16], allowed[199]], [100, 200, 409_600]);
    }

    #[test]
    fn the_limit_lifts_while_nothing_commits() {
        assert_eq!(allowances(&[1, 0, 0, 0, 1]), [100, 200, 400, 800, 100]);
        assert_eq!(allowances(&[0; 100])[99], usize::MAX);
    }
}

//! A leader that has been deposed lets the others elect one of themselves.
//!
//! It has the longest log, so it would win whenever it stood, and whatever cost it the lead would then hold the cell up again.

use super::group::ELECTION_TICKS;

/// Long enough for two elections. It is counted in ticks, so that a pause uses none of it up.
const YIELDS_FOR_TICKS: usize = 3 * ELECTION_TICKS;

#[derive(Debug, Default)]
pub(crate) struct Deposal {
    led_in: u64,
    ticks_left: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Candidacy {
    AsUsual,
    /// It has lost its majority, which may need it.
    Last,
    /// A majority has begun a new term without it.
    NotYet,
}

impl Deposal {
    /// Call it at each tick while the replica leads, and does not hand over.
    pub fn note_lead(&mut self, term: u64) {
        *self = Deposal { led_in: term, ticks_left: YIELDS_FOR_TICKS };
    }

    /// Call it at each tick without a leader.
    pub fn tick(&mut self, term: u64) -> Candidacy {
        let Some(left) = self.ticks_left.checked_sub(1) else { return Candidacy::AsUsual };
        self.ticks_left = left;
        if term > self.led_in { Candidacy::NotYet } else { Candidacy::Last }
    }
}

//! A cell that rests or retires hands all of its load to the cells that work, as fast as those have room.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::leader::peers::Peers;
use crate::wire::mail::Hint;
use crate::{CellId, Time};

/// The share of a cell's room that is filled in a round. Its meter takes a few rounds to show that.
const STEP: f32 = 0.25;
/// Each move counts as this share of a thread at least, since the taker has objects to fetch.
const MOVE: f32 = 0.00025;

#[derive(Debug, Default)]
pub(crate) struct Gathering {
    /// Whose room was asked for, and when.
    asked: Option<(CellId, Time)>,
    /// The last to answer, and the share of its thread that may still be filled. A large anchor overdraws that.
    taker: Option<(CellId, f32)>,
}

impl Gathering {
    /// Whether a session that lives here is likely to leave after its next task.
    pub fn is_open(&self) -> bool {
        self.taker.is_none_or(|(_, credit)| credit > 0.0)
    }

    /// Where something that `brings` so much of a thread's work should go, if anywhere yet.
    pub fn take(&mut self, brings: f32) -> Option<CellId> {
        let (to, credit) = self.taker.as_mut().filter(|(_, credit)| *credit > 0.0)?;
        *credit -= brings.max(MOVE);
        Some(*to)
    }

    pub fn pause(&mut self) {
        let (to, credit) = self.taker.unwrap_or_default();
        self.taker = Some((to, credit.min(0.0)));
    }

    /// Call it each round in which the cell has any load.
    pub fn ask(&mut self, now: Time, working: &[CellId], peers: &mut Peers, rng: &mut impl Rng) {
        if self.asked.is_some() {
            self.pause();
        }
        self.asked = working.choose(rng).map(|&cell| (cell, now));
        self.asked.iter().for_each(|&(cell, _)| peers.hint(cell, Hint::HowBusy));
    }

    /// Takes the answer, if that has come.
    pub fn listen(&mut self, peers: &Peers) {
        let answer = |(cell, at): (CellId, Time)| Some((cell, peers.heard(cell).filter(|it| it.0 > at)?.1));
        let Some((to, load)) = self.asked.and_then(answer) else { return };
        let debt = self.taker.map_or(0.0, |(_, credit)| credit.min(0.0));
        (self.asked, self.taker) = (None, Some((to, debt + if load.stuck { 0.0 } else { STEP * load.room })));
    }
}

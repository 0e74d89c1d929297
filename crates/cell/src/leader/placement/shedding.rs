//! A working cell whose thread is nearly full hands a part of its load to idler ones, at once.
//!
//! It pays for its own moves, so a gentle pace would keep it behind for longer. Each look allows half of the excess to go.
//! That is spent on whatever the next tasks use, so the busiest anchors go first and nothing has to be listed.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom};

use crate::leader::peers::Peers;
use crate::wire::mail::Hint;
use crate::{CellId, Time};

/// The meters take about this long to show what the last move did.
const INTERVAL: Duration = Duration::from_millis(400);
/// A cell sheds only with so many times the mean load.
const UNEVEN: f32 = 1.1;
/// So many cells that have not written are asked for their load in each round. In a large world most never write.
const ASKED: usize = 4;
/// What moves may make up this much of the difference between two cells. So an object that fills its cell stays, and all else goes.
const OF_THE_GAP: f32 = 0.6;

/// All loads are shares of a thread's time.
#[derive(Debug, Default)]
pub(crate) struct Shedding {
    shed_at: Time,
    ours: f32,
    mean: f32,
    /// The cells below the mean, each with its load and what has been sent there.
    takers: Vec<(CellId, f32)>,
    allowance: f32,
}

impl Shedding {
    /// Call it each round, with this cell's load, and the load from which it is `pressed`.
    pub fn look(
        &mut self,
        now: Time,
        (ours, pressed): (f32, f32),
        working: &[CellId],
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) {
        let here = peers.news().cell;
        let load = |peers: &Peers, cell| {
            peers.heard(cell).filter(|(at, _)| now - *at < 2 * INTERVAL).map(|(_, load)| (cell, load.busy))
        };
        let others = || working.iter().copied().filter(|&cell| cell != here && !peers.is_quiet(now, cell));
        self.takers = others().filter_map(|cell| load(peers, cell)).collect();
        let all = ours + self.takers.iter().map(|(_, load)| load).sum::<f32>();
        (self.ours, self.mean) = (ours, all / (self.takers.len() + 1) as f32);
        // What is given to a dead cell is out of reach until that has a new leader.
        let is_up = |cell| peers.heard(cell).is_some_and(|(at, load)| now - at < INTERVAL && !load.stuck);
        self.takers.retain(|&(cell, load)| load < self.mean && is_up(cell));
        if ours <= pressed {
            self.allowance = 0.0;
            return;
        }
        let unheard = Vec::from_iter(others().filter(|&cell| peers.misses(now, cell)));
        unheard.choose_multiple(rng, ASKED).for_each(|&cell| peers.hint(cell, Hint::HowBusy));
        if now - self.shed_at >= INTERVAL && !self.takers.is_empty() {
            self.shed_at = now;
            self.allowance = if ours > UNEVEN * self.mean { (ours - self.mean) / 2.0 } else { 0.0 };
            tracing::debug!(ours, self.mean, self.allowance, takers = self.takers.len(), "the cell is full");
        }
    }

    pub fn is_shedding(&self) -> bool {
        self.allowance > 0.0
    }

    /// Where something that `brings` so much load should go, if anywhere.
    pub fn take(&mut self, brings: f32, rng: &mut impl Rng) -> Option<CellId> {
        let (ours, mean) = (self.ours, self.mean);
        let room = |&(_, theirs): &(CellId, f32)| (mean - theirs).max(0.0);
        let (to, theirs) = self.takers.choose_weighted_mut(rng, room).ok()?;
        (brings <= OF_THE_GAP * (ours - *theirs)).then(|| {
            (self.ours, *theirs, self.allowance) = (ours - brings, *theirs + brings, self.allowance - brings);
            *to
        })
    }

    /// Where an anchor should go that nobody follows yet, and that therefore costs little to move.
    pub fn place_new(&self, rng: &mut impl Rng) -> Option<CellId> {
        let room = |&(_, theirs): &(CellId, f32)| (self.mean - theirs).max(0.0);
        self.takers.choose_weighted(rng, room).ok().filter(|_| self.ours > self.mean).map(|(to, _)| *to)
    }
}

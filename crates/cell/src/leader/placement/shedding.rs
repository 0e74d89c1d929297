//! A working cell whose thread is nearly full, or that has a bulk load, hands a part of its load to idler ones, at once.
//!
//! It pays for its own moves, so a gentle pace would keep it behind for longer. Each look allows half of the excess to go.
//! That is spent on whatever the latest tasks have used, so the busiest anchors go first and nothing has to be listed.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom};

use super::SETTLING;
use super::load::LoadMeter;
use super::packing::Packing;
use crate::leader::peers::Peers;
use crate::wire::mail::Hint;
use crate::{CellId, Time};

/// The meters take about this long to show what the last move did.
const INTERVAL: Duration = Duration::from_millis(400);
/// A thread that is this busy hides how much more is wanted of it.
const SATURATED: f32 = 0.95;
/// A cell sheds only with so many times the mean load.
pub(super) const UNEVEN: f32 = 1.1;
/// With so many times the mean load, and half of a thread, one that credits cannot protect is *drowning*. It sheds all that it may.
const DROWNING: f32 = 1.5;
/// So many cells that have not written are asked for their load in each round, until there are takers enough. In a large world most never write.
const ASKED: usize = 4;
/// What moves may make up this much of the difference between two cells. So an object that fills its cell stays, and all else goes.
const OF_THE_GAP: f32 = 0.6;

/// All loads are shares of a thread's time.
#[derive(Debug, Default)]
pub(crate) struct Shedding {
    shed_at: Time,
    ours: f32,
    mean: f32,
    takers: Vec<Taker>,
    allowance: f32,
    /// When it was last seen to be drowning, until that is over.
    drowned_at: Option<Time>,
    is_pressed: bool,
}

/// A cell with less than the mean load.
#[derive(Debug)]
struct Taker {
    cell: CellId,
    /// With what has been sent there.
    load: f32,
    /// What our load would cost it, if it is clearly the faster. Otherwise one.
    discount: f32,
}

impl Shedding {
    /// Call it each round.
    pub fn look(
        &mut self,
        now: Time,
        (meter, packing): (&LoadMeter, &Packing),
        working: &[CellId],
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) {
        let (here, ours) = (peers.news().cell, meter.burden());
        let others = || working.iter().copied().filter(|&cell| cell != here && !peers.is_quiet(now, cell));
        let heard =
            others().filter_map(|cell| Some((cell, peers.heard(cell).filter(|it| now - it.0 < SETTLING)?)));
        let (count, sum) =
            heard.clone().fold((0.0, 0.0), |(count, sum), (_, (_, it))| (count + 1.0, sum + it.busy));
        let theirs = if count > 0.0 { sum / count } else { ours };
        let mean = theirs + (ours - theirs) / working.len().max(1) as f32;
        let drowns = peers.is_swamped() && ours > (DROWNING * mean).max(0.5);
        self.drowned_at = drowns.then_some(now).or(self.drowned_at.filter(|&at| now - at < SETTLING));
        // It cannot wait to hear from the idlest.
        let mean = if drowns { mean.midpoint(ours) } else { mean };
        // What is given to a dead cell is out of reach until that has a new leader.
        let takers = heard.filter(|(_, (at, load))| load.busy < mean && now - *at < INTERVAL && !load.stuck);
        let takers = takers.map(|(cell, (_, load))| {
            // Its tasks may just be cheaper than ours, so only a part of the difference is believed.
            let ratio = 2.0 * load.handler_s / meter.handler_s();
            Taker { cell, load: load.busy, discount: if ratio > 0.0 { ratio.min(1.0) } else { 1.0 } }
        });
        (self.ours, self.mean, self.takers) = (ours, mean, takers.collect());
        self.is_pressed = ours > packing.pressed();
        if !self.is_pressed && !drowns {
            self.allowance = 0.0;
            return;
        }
        let unheard = Vec::from_iter(others().filter(|&cell| peers.misses(now, cell)));
        let asked = ASKED.min((2 * ASKED).saturating_sub(self.takers.len()));
        unheard.choose_multiple(rng, asked).for_each(|&cell| peers.hint(cell, Hint::HowBusy));
        if (drowns || now - self.shed_at >= INTERVAL) && !self.takers.is_empty() {
            // A saturated thread hides a part of its excess.
            let share = if ours > SATURATED { 1.0 } else { 0.5 };
            (self.shed_at, self.allowance) =
                (now, if ours > UNEVEN * mean { share * (ours - mean) } else { 0.0 });
            tracing::debug!(
                cell = here.0,
                meter.tasks.per_s,
                ours,
                mean,
                self.allowance,
                takers = self.takers.len(),
                "the cell is full"
            );
        }
    }

    /// Whether credits have lately failed to protect this cell, while others had room.
    pub fn is_drowning(&self) -> bool {
        self.drowned_at.is_some()
    }

    /// Whether the cell has more than its share, and too much.
    pub fn has_excess(&self) -> bool {
        self.is_pressed && self.ours > UNEVEN * self.mean
    }

    pub fn is_shedding(&self) -> bool {
        self.allowance > 0.0
    }

    /// Where something should go, if anywhere, that `brings` so much load, and has handlers that take at least so much.
    pub fn take(&mut self, brings: f32, handlers: f32, rng: &mut impl Rng) -> Option<CellId> {
        let (ours, mean) = self.is_shedding().then_some((self.ours, self.mean))?;
        let taker = self.takers.choose_weighted_mut(rng, |it| (mean - it.load).max(0.0)).ok()?;
        let (here, there) = (brings.max(handlers), (brings * taker.discount).max(handlers));
        (there <= OF_THE_GAP * (ours - taker.load)).then(|| {
            // Nobody can tell how many threads its load would fill.
            let relief = if self.drowned_at == Some(self.shed_at) { 0.0 } else { here };
            (self.ours, taker.load, self.allowance) =
                (ours - relief, taker.load + there, self.allowance - relief);
            taker.cell
        })
    }

    /// Where an anchor should go that nobody follows yet, and that therefore costs little to move.
    pub fn place_new(&self, rng: &mut impl Rng) -> Option<CellId> {
        let taker = self.takers.choose_weighted(rng, |it| (self.mean - it.load).max(0.0));
        taker.ok().filter(|_| self.ours > self.mean).map(|it| it.cell)
    }
}

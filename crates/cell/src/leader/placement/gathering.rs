//! A resting cell hands all of its [groups](super::groups) to the cells that work, as fast as those have room.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::groups::Groups;
use super::load::LoadMeter;
use super::packing::ROUND;
use crate::leader::peers::Peers;
use crate::wire::mail::Hint;
use crate::{CellId, Time};

/// What a session that has just begun costs the cell that takes it, while its objects are fetched.
const HOUSEHOLD: Duration = Duration::from_micros(200);
/// The share of a cell's room that is filled in a round. Its meter takes a few rounds to show that.
const STEP: f32 = 0.25;

#[derive(Debug, Default)]
pub(crate) struct Gathering {
    /// Whose room was asked for, and when.
    asked: Option<(CellId, Time)>,
    /// In threads. It adds up until a large group can go.
    credit: f32,
    /// How many more sessions that no heavy object draws may leave in this round. `None` until a cell has said what room it has.
    departures: Option<u32>,
}

impl Gathering {
    /// Whether a session that lives here is likely to leave after its next task.
    pub fn is_open(&self) -> bool {
        self.departures != Some(0)
    }

    pub fn take_departure(&mut self) -> bool {
        let left = self.departures.and_then(|it| it.checked_sub(1));
        self.departures = left.or(self.departures);
        left.is_some()
    }

    pub fn pause(&mut self, groups: &mut Groups) {
        (self.departures, self.credit) = (Some(0), 0.0);
        groups.call_off();
    }

    /// Call it each round in which the cell has any load.
    pub fn ask(&mut self, now: Time, working: &[CellId], peers: &mut Peers, rng: &mut impl Rng) {
        if self.asked.is_some() {
            self.departures = Some(0);
        }
        self.asked = working.choose(rng).map(|&cell| (cell, now));
        self.asked.iter().for_each(|&(cell, _)| peers.hint(cell, Hint::HowBusy));
    }

    /// Picks groups to go, once the answer has come.
    pub fn plan(
        &mut self,
        now: Time,
        peers: &Peers,
        meter: &LoadMeter,
        groups: &mut Groups,
        rng: &mut impl Rng,
    ) {
        let answer = |&(cell, at): &(CellId, Time)| Some((cell, peers.heard(cell).filter(|it| it.0 > at)?.1));
        let Some((to, load)) = self.asked.as_ref().and_then(answer) else { return };
        let room = if load.stuck { 0.0 } else { load.room };
        self.departures = Some((room * ROUND.div_duration_f32(HOUSEHOLD)).ceil() as u32);
        self.asked = None;
        let cost = meter.work.per_s / groups.total().max(meter.tasks.per_s).max(1.0);
        self.credit = (self.credit + STEP * room).min(meter.work.per_s + STEP * room);
        let mut candidates = Vec::from_iter(groups.movable(now, true).filter(|_| room > 0.0));
        candidates.shuffle(rng);
        for (group, tasks_per_s) in candidates {
            let brings = cost * tasks_per_s;
            if brings <= self.credit {
                self.credit -= brings;
                groups.send(now, group, to);
            }
        }
    }
}

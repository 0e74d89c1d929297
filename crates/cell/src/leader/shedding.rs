//! A cell that has more than its share of the load hands some to idler ones. It gives heavy objects, whose users
//! follow. If the load is not about heavy objects, it gives households.

use indexmap::IndexSet;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustc_hash::FxBuildHasher;
use unzoned_api::Key;

use super::heat::HEAVY;
use super::holdings::Holdings;
use super::load::LoadMeter;
use super::placement::SETTLING;
use super::post::Post;
use crate::books::Tenure;
use crate::{CellId, Time};

/// A cell with fewer tasks a second than this is no burden to its node.
const LEAST_LOAD: f32 = 500.0;
/// Differences of less than an eighth of the mean load are not worth acting on, within these bounds.
const NOISE: (f32, f32) = (100.0, 500.0);
/// A heavy object brings about this many tasks with it for each of its own uses, as its users follow it.
const FOLLOWING: f32 = 2.5;
/// The most households that are sent away in a second.
const HOUSEHOLDS: f32 = 100.0;

#[derive(Debug, Default)]
pub(super) struct Shedding {
    /// Our own objects that have been heavy of late.
    heavy: IndexSet<Key, FxBuildHasher>,
    shed_at: Time,
    exodus: Option<Exodus>,
}

/// Households are to go to a cell, until they have taken this many tasks a second with them.
#[derive(Debug)]
struct Exodus {
    to: CellId,
    room: f32,
    /// What a household counts for at least.
    least: f32,
}

impl Shedding {
    pub fn note_heavy(&mut self, key: &Key) {
        if !self.heavy.contains(key) {
            self.heavy.insert(key.clone());
        }
    }

    pub fn heavy(&self) -> &IndexSet<Key, FxBuildHasher> {
        &self.heavy
    }

    /// Where a household that nothing holds here should go, if anywhere.
    pub fn evict(&mut self, tasks_per_s: impl FnOnce() -> f32) -> Option<CellId> {
        let exodus = self.exodus.as_mut().filter(|exodus| exodus.room > 0.0)?;
        exodus.room -= tasks_per_s().max(exodus.least);
        Some(exodus.to)
    }

    /// If this cell is overloaded, picks heavy objects to hand to an idler one. Call it about once a second.
    pub fn shed(
        &mut self,
        now: Time,
        (holdings, post, load): (&Holdings, &Post, &mut LoadMeter),
        rng: &mut impl Rng,
    ) -> Vec<(Key, CellId)> {
        self.heavy.retain(|key| holdings.cache.get(key).is_some_and(|entry| entry.heat.weight(now) >= HEAVY));
        self.exodus = None;
        let (draft, ours) = (&holdings.draft, load.demand_per_s());
        if ours < LEAST_LOAD {
            load.compare(ours);
            return Vec::new();
        }
        // A cell that has not written lately is taken to be idle. If it is dead, it has our letters to answer.
        let others =
            draft.layout.open_cells().filter(|&cell| cell != draft.here() && !post.is_quiet(now, cell));
        let recent_load =
            |cell| post.heard(cell).filter(|(at, _)| now - *at < SETTLING).map(|(_, load)| load.tasks_per_s);
        let loads: Vec<_> = others.map(|cell| (cell, recent_load(cell).unwrap_or(0) as f32)).collect();
        let mean = (ours + loads.iter().map(|(_, load)| load).sum::<f32>()) / (loads.len() + 1) as f32;
        load.compare(mean);
        let noise = (mean / 8.0).clamp(NOISE.0, NOISE.1);
        let idler: Vec<_> = loads.into_iter().filter(|&(_, load)| load < mean).collect();
        let least = idler.iter().map(|&(_, load)| load).fold(mean, f32::min);
        let is_uneven = ours > 1.1 * mean + noise / 2.0 || ours > mean && least < 0.8 * mean - noise;
        // Each move drags its users after it, so a mild excess waits until the last move has had its effect.
        let is_due = ours > 1.3 * mean + noise || is_uneven && now - self.shed_at >= SETTLING;
        let taker = idler.choose_weighted(rng, |(_, load)| (mean - load).powi(2));
        let Some(&(to, theirs)) = taker.ok().filter(|_| is_due) else { return Vec::new() };
        self.shed_at = now;
        // Others may pick the same cell, and users follow only slowly: go part of the way.
        let room = (ours - mean).min(2.0 * (mean - theirs)) / 2.0;
        let heavy_uses: f32 = self
            .heavy
            .iter()
            .filter_map(|key| holdings.cache.get(key))
            .map(|it| it.heat.uses_per_s(now))
            .sum();
        if FOLLOWING * heavy_uses < ours / 4.0 {
            self.exodus = Some(Exodus { to, room, least: room / HOUSEHOLDS });
            return Vec::new();
        }
        self.pick(now, holdings, room, ours - theirs).into_iter().map(|key| (key, to)).collect()
    }

    /// Heavy objects that would take about `room` tasks a second to a cell that has `gap` fewer than this one.
    fn pick(&self, now: Time, holdings: &Holdings, mut room: f32, gap: f32) -> Vec<Key> {
        let mut candidates: Vec<_> = (self.heavy.iter().filter(|key| holdings.tenure(key) == Tenure::Owned))
            .filter_map(|key| Some((key, holdings.cache.get(key)?)))
            .filter(|(_, entry)| {
                now - entry.since >= SETTLING
                    && !entry.heat.is_read_mostly()
                    && !entry.heat.is_often(now, 2.0 * entry.heat.joint_per_s)
            })
            .map(|(key, entry)| (key, FOLLOWING * entry.heat.uses_per_s(now)))
            .collect();
        candidates.sort_by(|a, b| b.1.total_cmp(&a.1));
        let (mut picked, smallest) = (Vec::new(), candidates.last().copied());
        for (key, brings) in candidates {
            if brings <= room {
                room -= brings;
                picked.push(key.clone());
            }
        }
        // If all are too large for that, the smallest will do, as long as it does not just move the problem.
        let smallest = smallest.filter(|&(_, brings)| picked.is_empty() && brings < gap / 2.0);
        picked.extend(smallest.map(|(key, _)| key.clone()));
        picked
    }
}

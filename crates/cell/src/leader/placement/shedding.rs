//! A cell that has more than its share of the load hands some to idler ones. It gives heavy objects, whose users
//! follow. If the load is not about heavy objects, it gives households.
//!
//! A cell counts as busier if the cells that its node leads are, and as idler if they are not. So nodes come out
//! even though some objects are too heavy to share, and the neighbours of a hot cell leave it the machine.

use std::collections::BTreeMap;

use indexmap::IndexSet;
use rand::Rng;
use rand::seq::IndexedRandom;
use unzoned_api::Key;
use unzoned_api::host::Salted;

use super::SETTLING;
use super::load::LoadMeter;
use super::panel::Panel;
use crate::leader::objects::heat::{HEAVY, HOT};
use crate::leader::objects::{Entry, Objects};
use crate::leader::peers::Peers;
use crate::state::books::Tenure;
use crate::{CellId, Layout, NodeId, Stage, Time};

/// A cell with fewer tasks a second than this is no burden to its node.
const LEAST_LOAD: f32 = 500.0;
/// Differences of less than an eighth of the mean load are not worth acting on, within these bounds.
const NOISE: (f32, f32) = (100.0, 500.0);
/// A heavy object brings about this many tasks with it for each of its own uses, as its users follow it.
const FOLLOWING: f32 = 2.5;
/// The most households that are sent away in a second.
const HOUSEHOLDS: f32 = 100.0;

#[derive(Debug, Default)]
pub(crate) struct Shedding {
    /// Our own objects that have been heavy of late.
    heavy: IndexSet<Key, Salted>,
    shed_at: Time,
    panel: Panel,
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

    pub fn heavy(&self) -> &IndexSet<Key, Salted> {
        &self.heavy
    }

    /// Where a household that nothing holds here should go, if anywhere.
    pub fn evict(&mut self, tasks_per_s: impl FnOnce() -> f32) -> Option<CellId> {
        let exodus = self.exodus.as_mut().filter(|exodus| exodus.room > 0.0)?;
        exodus.room -= tasks_per_s().max(exodus.least);
        Some(exodus.to)
    }

    /// If this cell is overloaded or retiring, picks heavy objects to hand to an idler one. Call it about once a second.
    pub fn shed(
        &mut self,
        now: Time,
        (objects, peers, load): (&Objects, &mut Peers, &LoadMeter),
        rng: &mut impl Rng,
    ) -> Vec<(Key, CellId)> {
        self.heavy.retain(|key| objects.cached(key).is_some_and(|entry| entry.heat.weight(now) >= HEAVY));
        self.exodus = None;
        let is_retiring = objects.draft.layout().stage(objects.here()) >= Some(Stage::Retiring);
        let real = load.demand_per_s();
        if real < LEAST_LOAD && !is_retiring {
            return Vec::new();
        }
        let others = self.panel.poll(now, (objects.draft.layout(), objects.here()), peers, rng);
        let loads = Loads::of(objects.draft.layout(), (objects.here(), real), others);
        let Loads { ours, mean, .. } = loads;
        let (idler, is_due) = (loads.idler(is_retiring), loads.is_due(now - self.shed_at >= SETTLING));
        let taker = idler.choose_weighted(rng, |(_, load)| (mean - load).powi(2) + 1.0);
        let Some(&(to, theirs)) = taker.ok().filter(|_| is_due || is_retiring) else { return Vec::new() };
        self.shed_at = now;
        // Others may pick the same cell, and users follow only slowly: go part of the way.
        let (room, gap) = match is_retiring {
            true => (real / 4.0, f32::MAX),
            false => ((ours - mean).min(2.0 * (mean - theirs)).min(real) / 2.0, ours - theirs),
        };
        let heavy_uses: f32 = self.shared(objects).map(|(_, entry)| entry.heat.uses_per_s(now)).sum();
        if FOLLOWING * heavy_uses < real / 4.0 {
            self.exodus = Some(Exodus { to, room, least: room / HOUSEHOLDS });
            return Vec::new();
        }
        self.pick(now, objects, room, gap).into_iter().map(|key| (key, to)).collect()
    }

    /// The heavy objects, but for those that live with a player's session, and would only come back to it.
    /// One that is hot takes its session along.
    fn shared<'a>(&'a self, objects: &'a Objects) -> impl Iterator<Item = (&'a Key, &'a Entry)> {
        let entries = self.heavy.iter().filter_map(|key| Some((key, objects.cached(key)?)));
        entries.filter(|(_, entry)| {
            entry.heat.attended_at.is_none()
                || entry.heat.last_used.is_some_and(|at| entry.heat.weight(at) >= HOT)
        })
    }

    /// Heavy objects that would take about `room` tasks a second to a cell that has `gap` fewer than this one.
    fn pick(&self, now: Time, objects: &Objects, mut room: f32, gap: f32) -> Vec<Key> {
        let mut candidates: Vec<_> =
            (self.shared(objects).filter(|(key, _)| objects.tenure(key) == Tenure::Owned))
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

/// The loads of the panel's cells, each with its node's excess added.
struct Loads {
    ours: f32,
    others: Vec<(CellId, f32)>,
    mean: f32,
}

impl Loads {
    fn of(layout: &Layout, ours: (CellId, f32), mut loads: Vec<(CellId, f32)>) -> Loads {
        loads.push(ours);
        let mean = loads.iter().map(|(_, load)| load).sum::<f32>() / loads.len() as f32;

        let node = |cell| layout.replicas(cell).first().copied();
        let mut nodes: BTreeMap<Option<NodeId>, (f32, f32)> = BTreeMap::new();
        for &(cell, load) in &loads {
            let (excess, cells) = nodes.entry(node(cell)).or_default();
            (*excess, *cells) = (*excess + load - mean, *cells + 1.0);
        }
        for (cell, load) in &mut loads {
            let (excess, cells) = nodes[&node(*cell)];
            *load += if cells > 1.0 { excess / cells } else { 0.0 };
        }
        let (_, ours) = loads.pop().expect("ours is the last");
        Loads { ours, others: loads, mean }
    }

    fn noise(&self) -> f32 {
        (self.mean / 8.0).clamp(NOISE.0, NOISE.1)
    }

    /// The cells that could take some of ours.
    fn idler(&self, is_retiring: bool) -> Vec<(CellId, f32)> {
        let limit = self.mean + if is_retiring { self.noise() } else { 0.0 };
        self.others.iter().copied().filter(|&(_, load)| load < limit).collect()
    }

    /// Each move drags its users after it, so a mild excess waits until the last move `has_settled`.
    fn is_due(&self, has_settled: bool) -> bool {
        let (ours, mean, noise) = (self.ours, self.mean, self.noise());
        let least = self.others.iter().map(|&(_, load)| load).fold(mean, f32::min);
        let is_uneven = ours > 1.1 * mean + noise / 2.0 || ours > mean && least < 0.8 * mean - noise;
        ours > 1.3 * mean + noise || is_uneven && has_settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each cell, those that it would shed to. Three nodes lead two cells each.
    fn takers(loads: [u16; 6]) -> [Vec<u32>; 6] {
        let seats = [1, 1, 2, 2, 3, 3].map(|node| vec![NodeId(node)]);
        let layout = Layout::founded(Vec::new(), seats.into(), true);
        std::array::from_fn(|here| {
            let mut others = Vec::from_iter(layout.cell_ids().zip(loads.map(f32::from)));
            let loads = Loads::of(&layout, others.remove(here), others);
            loads.idler(false).iter().filter(|_| loads.is_due(true)).map(|(cell, _)| cell.0).collect()
        })
    }

    #[test]
    fn the_neighbour_of_a_hot_cell_sheds_to_other_nodes_though_it_has_less_than_the_mean() {
        let [_, neighbour, elsewhere @ ..] = takers([9000, 2000, 2000, 2000, 2000, 2000]);
        assert_eq!(neighbour, [2, 3, 4, 5]);
        assert!(elsewhere.iter().all(Vec::is_empty));
    }

    #[test]
    fn the_neighbour_of_a_hot_cell_is_not_given_its_load_back_until_that_one_has_cooled() {
        assert!(takers([9000, 1000, 2250, 2250, 2250, 2250])[2..].iter().all(Vec::is_empty));
        assert!(takers([2000, 1000, 2250, 2250, 2250, 2250])[2..].iter().all(|takers| takers.contains(&1)));
    }

    #[test]
    fn even_loads_stay_where_they_are() {
        assert!(takers([2100, 2000, 1900, 2000, 2050, 1950]).iter().all(Vec::is_empty));
    }
}

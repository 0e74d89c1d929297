//! A working cell that has more than its share of the load hands some of its [groups](super::groups) to idler ones.
//!
//! A cell counts as busier if the cells that its node leads are, and as idler if they are not. So nodes come out
//! even though some objects are too heavy to share, and the neighbours of a hot cell leave it the machine.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedMutRandom;

use super::SETTLING;
use super::groups::Groups;
use super::load::LoadMeter;
use super::panel::Panel;
use crate::leader::peers::Peers;
use crate::wire::mail::Hint;
use crate::{CellId, Layout, NodeId, Time};

/// The meters take about this long to show what the last move did.
const INTERVAL: Duration = Duration::from_secs(1);
/// How long takers have to answer.
const ANSWER_WITHIN: Duration = Duration::from_millis(50);
/// A cell with fewer tasks a second than this is no burden to its node.
const LEAST_LOAD: f32 = 500.0;
/// A thread that is less busy than this can wait to see whether its excess is only a burst.
const PRESSING: f32 = 0.3;
/// Differences of less than an eighth of the mean load are not worth acting on, within these bounds.
const NOISE: (f32, f32) = (100.0, 500.0);

#[derive(Debug, Default)]
pub(crate) struct Shedding {
    looked_at: Time,
    shed_at: Time,
    /// It had too much at the last look.
    was_due: bool,
    panel: Panel,
    /// What is to go, once the takers have had time to show that they are alive.
    plan: Option<Plan>,
}

#[derive(Debug)]
struct Plan {
    made_at: Time,
    ours: f32,
    mean: f32,
    takers: Vec<(CellId, f32)>,
    /// So much should go.
    excess: f32,
    is_urgent: bool,
    is_retiring: bool,
}

impl Shedding {
    /// More cells work now, and should not be kept waiting.
    pub fn hurry(&mut self) {
        self.looked_at = Time::default();
    }

    /// Plans to hand load to others of the `working` cells, if this one is overloaded or retiring.
    pub fn look(
        &mut self,
        now: Time,
        (layout, working, is_retiring): (&Layout, &[CellId], bool),
        (peers, meter): (&mut Peers, &LoadMeter),
        rng: &mut impl Rng,
    ) {
        if now - self.looked_at < INTERVAL {
            return;
        }
        self.looked_at = now;
        let real = meter.demand() * meter.load();
        let was_due = std::mem::take(&mut self.was_due);
        if real < LEAST_LOAD && !is_retiring {
            return;
        }
        let others = self.panel.poll(now, layout, working, peers, rng);
        let loads = Loads::of(layout, (peers.news().cell, real), others);
        let Loads { ours, mean, .. } = loads;
        self.was_due = loads.is_due(now - self.shed_at >= SETTLING);
        let has_lasted = was_due || meter.strain() >= PRESSING;
        if !(is_retiring || self.was_due && has_lasted) {
            return;
        }
        // Others may be shedding too, so a mild excess goes only half way.
        let (is_urgent, excess) = match (ours - mean).min(real) {
            _ if is_retiring => (true, real / 4.0),
            excess if excess > mean / 2.0 => (true, excess),
            excess => (false, excess / 2.0),
        };
        let takers = loads.idler(is_retiring);
        takers.iter().for_each(|&(cell, _)| peers.hint(cell, Hint::HowBusy));
        self.shed_at = now;
        self.plan = Some(Plan { made_at: now, ours, mean, takers, excess, is_urgent, is_retiring });
    }

    /// Sends groups away, if a plan is due.
    pub fn shed(
        &mut self,
        now: Time,
        peers: &Peers,
        meter: &LoadMeter,
        groups: &mut Groups,
        rng: &mut impl Rng,
    ) {
        let Some(mut plan) = self.plan.take_if(|plan| now - plan.made_at >= ANSWER_WITHIN) else { return };
        plan.takers.retain(|&(cell, _)| peers.is_awake(now, cell) && !peers.lags.was_behind_of_late(cell));
        let weight = meter.demand() * meter.load() / groups.total().max(meter.tasks.per_s).max(1.0);
        let movable = groups.movable(now, plan.is_urgent).map(|(group, per_s)| (group, weight * per_s));
        let mut candidates = Vec::from_iter(movable.filter(|&(_, brings)| brings > meter.load() / 1e4));
        candidates.sort_by(|a, b| b.1.total_cmp(&a.1));
        // If all are too large, the smallest will do, as long as it does not just move the problem.
        let room = plan.excess - weight * groups.leaving();
        let mut room = candidates.last().filter(|_| room > 0.0).map_or(0.0, |&(_, least)| room.max(least));
        let mut picks = Vec::new();
        for (group, brings) in candidates {
            let weigh = |&(_, theirs): &(CellId, f32)| (plan.mean - theirs).max(0.0).powi(2) + 1.0;
            let Ok((to, theirs)) = plan.takers.choose_weighted_mut(rng, weigh) else { return };
            if brings <= room && (plan.is_retiring || brings < (plan.ours - *theirs) / 2.0) {
                (room, *theirs) = (room - brings, *theirs + brings);
                picks.push((group, *to, brings));
            }
        }
        // To clear a cell for a group that cannot be split is worth it only if the thread is needed.
        let helps = picks.iter().map(|(.., brings)| brings).sum::<f32>() >= plan.excess / 3.0;
        if helps || plan.is_retiring || meter.strain() >= PRESSING {
            picks.into_iter().for_each(|(group, to, _)| groups.send(now, group, to));
        }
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

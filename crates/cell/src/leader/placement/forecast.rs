//! How busy the busiest cell would be, if the world's load were spread over so many.
//!
//! More cells are more threads, but a task that needs two of them costs many times what it costs in one. So a world of
//! cheap tasks and strong ties does best in one cell, even when that one is full.

use std::time::Duration;

use crate::wire::mail::Report;

/// What two leaders together spend on a task's loans. See journal/173-staying-in-one-cell.md.
pub(crate) const CROSSING: Duration = Duration::from_micros(200);
/// The least share of tasks that is taken to cross. Groups need seconds to show their ties, and a split is dear to undo.
const LEAST_CROSSING: f32 = 0.15;
/// Spreading must promise this many times the capacity of one cell. It also takes the other threads of every node.
const WORTH_SPREADING: f32 = 1.45;
/// It must promise this if it is [dear](Forecast::dear_move).
const WORTH_A_DEAR_MOVE: f32 = 1.7;
const WORTH_STAYING_SPREAD: f32 = 1.3;
/// How long a cell takes to hand over the players who send it one task a second.
const MOVING: Duration = Duration::from_micros(25);
const DEAR_MOVE: Duration = Duration::from_secs(2);

/// In threads.
const TRIFLING: f32 = 0.2;

/// In threads.
#[derive(Debug, Default)]
pub(super) struct Forecast {
    tasks_per_s: f32,
    work: f32,
    /// What loans would add, if no two groups shared a cell.
    crossings: f32,
    /// The share of all tasks that the largest group has. That cannot be split.
    largest: f32,
    /// In cells: what the objects in use need of memory or of the disks.
    bulk: f32,
}

impl Forecast {
    pub fn of<'a>(reports: impl Iterator<Item = &'a Report>) -> Forecast {
        let (mut sum, mut tasks_per_s) = (Forecast::default(), 0.0);
        for report in reports {
            sum.work += report.work;
            sum.crossings +=
                report.crossings_per_s.max(LEAST_CROSSING * report.tasks_per_s) * CROSSING.as_secs_f32();
            sum.largest = sum.largest.max(report.largest_group_per_s);
            sum.bulk += report.bulk;
            tasks_per_s += report.tasks_per_s;
        }
        Forecast { tasks_per_s, largest: (sum.largest / tasks_per_s.max(1.0)).min(1.0), ..sum }
    }

    /// The share of each cell's thread, memory or disk that would be in use, if the load could be shared evenly.
    pub fn mean_strain(&self, cells: usize) -> f32 {
        self.threads(cells).max(self.bulk) / cells as f32
    }

    /// The same of memory and disk alone.
    pub fn bulk_strain(&self, cells: usize) -> f32 {
        self.bulk / cells as f32
    }

    /// That of the busiest cell.
    pub fn strain(&self, cells: usize) -> f32 {
        self.mean_strain(cells).max(self.largest * self.threads(cells))
    }

    fn threads(&self, cells: usize) -> f32 {
        self.work + self.crossings * (1.0 - 1.0 / cells as f32)
    }

    /// The fewest cells that stay within `aim`, but for the one with the largest group. Or one, if more are no better.
    pub fn cells_for(&self, aim: f32, most: usize) -> usize {
        let enough = (1..most).find(|&cells| self.mean_strain(cells) <= aim).unwrap_or(most).max(1);
        if WORTH_STAYING_SPREAD * self.strain(enough) < self.strain(1) { enough } else { 1 }
    }

    /// Whether so few tasks run that next to nothing would move, if the load were gathered.
    pub fn is_trifling(&self) -> bool {
        self.tasks_per_s * CROSSING.as_secs_f32() < TRIFLING && self.work < TRIFLING
    }

    /// Whether so many do that a lull is more likely a stall than their end.
    pub fn is_crowd(&self) -> bool {
        self.tasks_per_s * CROSSING.as_secs_f32() >= 10.0 * TRIFLING
    }

    /// How long so many cells would do little else than hand their load over, if that is long.
    pub fn dear_move(&self, cells: usize) -> Option<Duration> {
        Some(MOVING * (self.tasks_per_s / cells as f32) as u32).filter(|time| *time > DEAR_MOVE)
    }

    pub fn is_worth_spreading_to(&self, cells: usize) -> bool {
        self.dear_move(1).map_or(WORTH_SPREADING, |_| WORTH_A_DEAR_MOVE) * self.strain(cells) < self.strain(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cells, of twelve, for 100,000 tasks a second that cost so much, cross groups so often, and have such a share in one.
    fn cells(cost_us: f32, crossing: f32, largest: f32) -> usize {
        let report = Report {
            tasks_per_s: 1e5,
            work: cost_us / 10.0,
            crossings_per_s: 1e5 * crossing,
            largest_group_per_s: 1e5 * largest,
            ..Report::default()
        };
        let forecast = Forecast::of([report].iter());
        Some(forecast.cells_for(0.6, 12)).filter(|&it| forecast.is_worth_spreading_to(it)).unwrap_or(1)
    }

    #[test]
    fn a_world_takes_as_many_cells_as_its_load_needs() {
        assert_eq!([5.0, 10.0, 20.0, 200.0].map(|cost_us| cells(cost_us, 0.02, 0.01)), [1, 6, 8, 12]);
    }

    #[test]
    fn cheap_tasks_between_any_two_objects_stay_in_a_full_cell_and_dear_ones_spread() {
        assert_eq!([8.0, 200.0].map(|cost_us| cells(cost_us, 1.0, 0.0)), [1, 12]);
    }

    #[test]
    fn slow_handlers_between_any_two_objects_spread_though_eight_threads_share_them() {
        let report = Report { tasks_per_s: 36e3, crossings_per_s: 36e3, work: 0.95, ..Report::default() };
        assert!(Forecast::of([report].iter()).is_worth_spreading_to(12));
    }

    #[test]
    fn dear_tasks_get_cells_enough_though_one_object_overloads_its_own() {
        assert_eq!([30.0, 60.0].map(|cost_us| cells(cost_us, 0.4, 0.25)), [1, 12]);
    }

    #[test]
    fn a_world_whose_tasks_all_need_one_object_stays_in_its_cell() {
        assert_eq!(cells(200.0, 1.0, 1.0), 1);
    }
}

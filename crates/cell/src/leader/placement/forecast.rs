//! How busy the cells would be, if the world's load were spread over so many.
//!
//! More cells are more threads, but a task that needs two of them costs many times what it costs in one. So a world of
//! cheap tasks and strong ties does best in one cell, even when that one is full, unless it has many nodes.

use std::time::Duration;

use super::load::BULK_BYTES_PER_S;
use crate::wire::mail::Report;

/// What two leaders together spend on a task's loans. See journal/411-spreading-in-time.md.
pub(crate) const CROSSING: Duration = Duration::from_micros(150);
/// The least share of tasks that is taken to cross. Ties need seconds to show, and a split is dear to undo.
const LEAST_CROSSING: f32 = 0.15;
/// The least that a task is taken to cost a full cell. The meter leaves out what its log and its packets take.
const LEAST_WORK: Duration = Duration::from_micros(4);
/// All cells together must promise this many times the capacity of one for the load to be spread, and the second for it to stay so.
const GAIN: (f32, f32) = (1.45, 1.3);
/// With so many nodes, even cheap tasks are likely to outgrow one cell. They are then spread while there is still time for that.
pub(super) const MANY_NODES: usize = 8;
/// The time to spare, in multiples of what crossings take: for a steady load, and for one that is all new.
const SPARE: (f32, f32) = (0.4, 2.0);
/// So many recent logins are a *rush*. Their players' objects would fill one node's link, on their way in and again on their way out.
const RUSH: f32 = 4000.0;

/// Whether all cells should work for so many recent logins, before any of their tasks has come.
pub(super) fn is_rush(nodes: usize, logins: f32) -> bool {
    nodes >= MANY_NODES && logins >= RUSH
}

/// In threads.
#[derive(Debug, Default)]
pub(super) struct Forecast {
    nodes: usize,
    pub tasks_per_s: f32,
    /// The share of them that has only lately been added.
    pub growth: f32,
    logins: f32,
    added_bytes_per_s: f32,
    pub work: f32,
    /// What loans would add, if no two anchors shared a cell.
    crossings: f32,
    /// The share of all tasks that the largest anchor has. That cannot be split.
    largest: f32,
    /// In cells: what the objects in use need of memory or of the disks.
    bulk: f32,
}

impl Forecast {
    pub fn of<'a>(nodes: usize, reports: impl Iterator<Item = &'a Report>) -> Forecast {
        let mut sum = Forecast { nodes, ..Forecast::default() };
        for report in reports {
            sum.work += report.work.max(report.tasks_per_s * LEAST_WORK.as_secs_f32());
            sum.crossings +=
                report.crossings_per_s.max(LEAST_CROSSING * report.tasks_per_s) * CROSSING.as_secs_f32();
            sum.largest = sum.largest.max(report.largest_group_per_s);
            sum.bulk += report.bulk;
            sum.added_bytes_per_s += report.added_bytes_per_s;
            sum.logins += report.logins;
            sum.tasks_per_s += report.tasks_per_s;
        }
        Forecast { largest: (sum.largest / sum.tasks_per_s.max(1.0)).min(1.0), ..sum }
    }

    pub fn is_rush(&self) -> bool {
        is_rush(self.nodes, self.logins)
    }

    /// Whether tasks add data so fast that all disks should share it. If they do already, half of that is enough.
    ///
    /// Disks that keep up give no sign of how near their limit they are, so this does not go by them.
    pub fn is_bulk_load(&self, is_on_all: bool) -> bool {
        self.added_bytes_per_s >= if is_on_all { BULK_BYTES_PER_S / 2.0 } else { BULK_BYTES_PER_S }
    }

    /// The share of each cell's thread, memory or disk that the load needs, if it can be shared evenly.
    ///
    /// Among [`MANY_NODES`] that includes time to spare. A cell that hands load on has a part in most crossings, and
    /// a load that is growing will be larger by the time that it has.
    pub fn strain(&self, cells: usize) -> f32 {
        let spare = if self.nodes >= MANY_NODES {
            self.crossings * (SPARE.0 + self.growth * (SPARE.1 - SPARE.0))
        } else {
            0.0
        };
        (self.work + self.loans(cells) + spare).max(self.bulk) / cells as f32
    }

    /// As much of that as is reason to spread, though no thread is full yet.
    pub fn foreseen_strain(&self, cells: usize) -> f32 {
        if self.nodes >= MANY_NODES { self.strain(cells) } else { self.bulk / cells as f32 }
    }

    fn loans(&self, cells: usize) -> f32 {
        self.crossings * (1.0 - 1.0 / cells as f32)
    }

    /// How many times as much of this load so many cells hold as one does.
    pub fn gain(&self, cells: usize) -> f32 {
        // Loans also take a node's other threads and its network, which all its cells share.
        let mean = self.work / cells as f32 + self.loans(cells) / cells.min(self.nodes).max(1) as f32;
        let busiest = self.largest * (self.work + self.loans(cells));
        self.work.max(self.bulk) / mean.max(busiest).max(self.bulk / cells as f32).max(f32::MIN_POSITIVE)
    }

    /// Whether the `most` cells that there are would be better than one.
    pub fn pays(&self, most: usize, is_spread: bool) -> bool {
        self.gain(most)
            > match is_spread {
                false => GAIN.0,
                // New players cross far more than others. To gather for that would overload a world that is growing.
                true if self.nodes >= MANY_NODES => 0.5,
                true => GAIN.1,
            }
    }

    /// The fewest cells that stay within `aim`, but for the one with the largest anchor.
    pub fn cells_for(&self, aim: f32, most: usize) -> usize {
        let enough = (1..most).find(|&cells| self.strain(cells) <= aim).unwrap_or(most).max(1);
        // Each further step would move the households again, and resting cells would go on sending theirs to the full ones.
        if enough > 1 && self.nodes >= MANY_NODES && self.crossings > self.work { most } else { enough }
    }
}

//! Nodes that a supervisor starts again and again, and that never stay up, as on a disk that is full.
//!
//! A node takes its lease before it opens its store, and each start takes another. So a lease alone is no sign of life.
//! A node is *unsteady* from when it is missing or starting, until the same process is back, as after a hiccup of etcd, or
//! a new one has run for a while. A fault of the disk that ends the lineage counts as a new process.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_wire::{NodeId, Stage, Time};

use crate::report::led_cells;
use crate::{ClusterMap, Health, Report};

/// A node that is starting counts as present for as long as a dead one's lease would last.
const GRACE: Duration = Duration::from_secs(5);
/// Ten seconds, and as long as the report of a process that has stopped stays in etcd.
const STEADY_AFTER: Duration = Duration::from_secs(16);

#[derive(Debug, Default)]
pub(super) struct Relapses(BTreeMap<NodeId, Course>);

#[derive(Debug, Default)]
struct Course {
    /// The last that it has reported.
    lineage: Option<u64>,
    process: Option<u64>,
    unsteady_since: Option<Time>,
    running_since: Option<Time>,
    /// Its last life ended while it was unsteady.
    was_cut_short: bool,
}

impl Course {
    /// A quick one may fall between two plans.
    fn has_missed_a_start(&self, report: &Report) -> bool {
        let differs = |last: Option<u64>, new| last.zip(new).is_some_and(|(last, new)| last != new);
        self.running_since.is_some()
            && (differs(self.lineage, report.lineage) || differs(self.process, report.process))
    }
}

impl Relapses {
    /// Returns the reports without those of the nodes that are away, though they have leases.
    pub fn sift<'a>(&mut self, now: Time, map: &ClusterMap, health: &'a Health) -> Cow<'a, Health> {
        let mut present = Cow::Borrowed(health);
        self.0.retain(|&id, _| map.member(id).is_some());
        // Founders are starting for as long as they wait for each other.
        for member in map.nodes.iter().filter(|_| map.opened) {
            let (course, report) = (self.0.entry(member.id).or_default(), health.get(&member.id));
            if let Some(report) = report.filter(|it| !it.is_starting && !course.has_missed_a_start(it)) {
                let is_as_before = course.running_since.is_none()
                    && (course.lineage, course.process) == (report.lineage, report.process);
                // A newcomer's first start ends no earlier life.
                let is_first = course.process.is_none() && report.process.is_some() && member.away_ms == 0;
                if now - *course.running_since.get_or_insert(now) >= STEADY_AFTER || is_as_before || is_first
                {
                    course.unsteady_since = None;
                }
                (course.lineage, course.process) = (report.lineage.or(course.lineage), report.process);
                // Or each short life would call its replacement off.
                let has_relapsed = member.lost && course.was_cut_short && course.unsteady_since.is_some();
                if has_relapsed && can_be_spared(map, health, member.id) {
                    present.to_mut().remove(&member.id);
                }
                continue;
            }
            if course.running_since.take().is_some() {
                course.was_cut_short = course.unsteady_since.is_some();
            }
            let has_lasted = now - *course.unsteady_since.get_or_insert(now) >= GRACE;
            // An earlier planner may have seen it go.
            if report.is_some() && (has_lasted || member.away_ms > 0) {
                present.to_mut().remove(&member.id);
            }
        }
        present
    }

    pub fn unsteady_since(&self, id: NodeId) -> Option<Time> {
        self.0.get(&id)?.unsteady_since
    }

    /// For a planner that cannot trust what it has seen.
    pub fn forgive(&mut self) {
        self.0.values_mut().for_each(|course| course.unsteady_since = None);
    }
}

/// Whether each of the node's cells has a leader elsewhere. Nothing can replace it in any other, and a muster may need its report.
fn can_be_spared(map: &ClusterMap, health: &Health, id: NodeId) -> bool {
    let led = led_cells(health);
    let mut own = map.cells.iter().filter(|(_, wish)| wish.stage != Stage::Founding && wish.needs(id));
    own.all(|(cell, _)| led.get(cell).is_some_and(|&led| !health[&id].led.contains(led)))
}

//! How the players came through a fault: those whom it affected, and the others.

mod fault;
mod passage;
mod timeline;

use std::ops::Range;

use serde::Serialize;
use tidefall::Size;

pub use fault::Fault;
pub use passage::Passage;
pub use timeline::STEP_US;

use super::timing::Figures;
use crate::object::Kind;
use crate::play::Played;
use crate::servers::NodeLoad;

#[derive(Debug, Serialize)]
pub struct Recovery {
    /// Known only from a census.
    #[serde(flatten)]
    pub target: Option<Target>,
    /// From the start of the run.
    pub at_s: f64,
    pub back_s: f64,
    pub sessions_connected: usize,
    pub sessions_affected: usize,
    /// Until 99% of those connected to it had resumed elsewhere.
    pub moved_ms: Option<u64>,
    /// `None` if they had not recovered when the node came back.
    pub time_to_recover_ms: Option<u64>,
    /// Everybody, in the timed part before the fault.
    pub before: Figures,
    /// These two cover the 10 s after the fault, or until the node came back.
    pub affected: Figures,
    pub others: Figures,
    pub others_within_tick: bool,
    /// Everybody, from the node's return to the end.
    pub after_return: Figures,
    /// Whether any one second of that was not within the tick.
    pub second_stall: bool,
    /// In the timed part. One for each cell that the node led is needed.
    pub elections: u64,
    /// Planned changes of leader, as when the node takes its cells back.
    pub handovers: u64,
    pub timeline: Vec<Moment>,
}

/// What was done to which node, and what that node had.
#[derive(Debug, Serialize)]
pub struct Target {
    pub fault: String,
    pub node: String,
    pub cells_led: usize,
    pub objects_owned: usize,
    pub bosses_owned: Vec<u32>,
}

/// The tasks that were due in 100 ms.
#[derive(Debug, Serialize)]
pub struct Moment {
    /// From the fault.
    pub from_ms: i64,
    pub commits_answered: u64,
    pub affected_p99_ms: Option<f64>,
    pub others_p99_ms: Option<f64>,
}

impl Recovery {
    /// Each is judged from the end of the fault before it to the start of the next.
    pub fn of_each(
        faults: &[Fault],
        played: &Played,
        size: Size,
        start_unix_us: u64,
        timed_us: Range<u64>,
        nodes: &[NodeLoad],
    ) -> Vec<Recovery> {
        let in_run = |unix_us: u64| unix_us.saturating_sub(start_unix_us);
        let starts = [timed_us.start].into_iter().chain(faults.iter().map(|it| in_run(it.back_unix_us)));
        let ends = faults.iter().skip(1).map(|it| in_run(it.census_unix_us)).chain([timed_us.end]);
        let spans = faults.iter().zip(starts.zip(ends));
        spans
            .map(|(fault, (start, end))| Recovery::of(fault, played, size, start_unix_us, start..end, nodes))
            .collect()
    }

    fn of(
        fault: &Fault,
        played: &Played,
        size: Size,
        start_unix_us: u64,
        timed_us: Range<u64>,
        nodes: &[NodeLoad],
    ) -> Recovery {
        let [at_us, back_us] =
            [fault.at_unix_us, fault.back_unix_us].map(|us| us.saturating_sub(start_unix_us));
        let (connected, victims) = fault.victims(played, start_unix_us);
        let movers = played.sessions.iter().filter(|session| connected.contains(&session.player));
        let moved_us = movers.map(|session| session.left_after(at_us, fault.index)).collect();
        let passage = Passage::of(played, &victims, moved_us, at_us..back_us, timed_us);

        let world = fault.whereabouts();
        let bosses = world.lost_objects(size).filter(|object| object.kind == Kind::Boss);
        let target = Target {
            fault: fault.kind.clone(),
            node: fault.node.clone(),
            cells_led: world.lost.len(),
            objects_owned: world.lost_objects(size).count(),
            bosses_owned: bosses.map(|boss| boss.number).collect(),
        };
        Recovery { target: Some(target), ..passage.finish(nodes) }
    }
}

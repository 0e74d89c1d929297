//! Counts how much of the world stops when some cells have lost their majority.

use unzoned_cell::{CellId, NodeId};
use unzoned_check::{Answer, Task};

use crate::env::{MS, Micros, SECOND};
use crate::scale::{Plan, found, start_players};
use crate::{Fault, World};

const WINDOW: Micros = 10 * SECOND;

/// The shares are of the tasks that were committed in as long a time before the fault.
#[derive(Clone, Copy, Debug)]
pub struct Blast {
    pub cells: usize,
    pub cells_lost: usize,
    pub committed: f64,
    pub committed_within_tick: f64,
    /// Of the tasks that were answered at all, committed or not.
    pub answered_late: f64,
}

/// Two nodes that share a cell die, and the count begins five seconds later.
pub fn measure(plan: Plan) -> Blast {
    let mut world = found(plan);
    let layout = world.cluster.layout();
    let dead: &[NodeId] = &layout.replicas(CellId(0))[..2];
    let is_lost = |&cell: &CellId| dead.iter().all(|node| layout.replicas(cell).contains(node));

    start_players(&mut world, plan.tasks_per_s);
    world.run_for(6 * SECOND);
    let before = watch(&mut world).len() as f64;
    dead.iter().for_each(|&node| world.cluster.apply(Fault::PowerCut(node)));
    world.run_for(5 * SECOND);
    let after = watch(&mut world);
    let share =
        |is: fn(bool, Micros) -> bool| after.iter().filter(|it| is(it.0, it.1)).count() as f64 / before;
    Blast {
        cells: layout.cells.len(),
        cells_lost: layout.cell_ids().filter(is_lost).count(),
        committed: share(|committed, _| committed),
        committed_within_tick: share(|committed, took| committed && took <= 50 * MS),
        answered_late: share(|_, took| took > 50 * MS),
    }
}

/// For each answer in the next window, whether it was a commit, and how long it took.
fn watch(world: &mut World) -> Vec<(bool, Micros)> {
    let from = world.now();
    world.run_for(WINDOW);
    let fate = |task: &Task| {
        let heard = task.outcome().filter(|heard| heard.at >= from)?;
        Some((matches!(heard.answer, Answer::Committed(_)), heard.at - task.began()))
    };
    world.record.history.tasks.iter().filter_map(fate).collect()
}

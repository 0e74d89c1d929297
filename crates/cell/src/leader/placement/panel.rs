//! The working cells that a leader compares its load with.
//!
//! In a small world that is all of them, and one that has not written lately is idle. In a large one most cells
//! never write to each other, however busy they are. So the leader draws some nodes at random, asks their cells
//! how busy they are, and goes by the answers.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::SETTLING;
use crate::leader::peers::Peers;
use crate::wire::mail::Hint;
use crate::{CellId, Layout, NodeId, Time};

/// Among up to this many cells, the busy ones keep hearing from each other.
pub(crate) const FEW_CELLS: usize = 32;
const NODES: usize = 16;
/// A cell that has written this lately need not be asked: its word will still count at the next comparison.
const FRESH_FOR: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(crate) struct Panel(Vec<CellId>);

impl Panel {
    /// The tasks a second of the other `working` cells. Call it about once a second: each call asks for the next one.
    pub fn poll(
        &mut self,
        now: Time,
        layout: &Layout,
        working: &[CellId],
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) -> Vec<(CellId, f32)> {
        let here = peers.news().cell;
        let load = |peers: &Peers, cell, within| {
            peers.heard(cell).filter(|(at, _)| now - *at < within).map(|(_, load)| load.tasks_per_s as f32)
        };
        // A dead cell looks idle, but it has our letters to answer.
        let is_other = |cell: &CellId| *cell != here && !peers.is_quiet(now, *cell);
        if working.len() <= FEW_CELLS {
            let others = working.iter().copied().filter(is_other);
            return others.map(|cell| (cell, load(peers, cell, SETTLING).unwrap_or(0.0))).collect();
        }
        let asked =
            std::mem::replace(&mut self.0, draw(layout, working, here, rng)).into_iter().filter(is_other);
        let still_open = asked.filter(|cell| working.binary_search(cell).is_ok());
        let loads = still_open.filter_map(|cell| Some((cell, load(peers, cell, SETTLING)?))).collect();
        for &cell in &self.0 {
            if load(peers, cell, FRESH_FOR).is_none() {
                peers.hint(cell, Hint::HowBusy);
            }
        }
        loads
    }
}

/// Whole nodes, and ours among them, since a cell's load is judged together with its node's.
fn draw(layout: &Layout, working: &[CellId], here: CellId, rng: &mut impl Rng) -> Vec<CellId> {
    let node = |&cell: &CellId| layout.replicas(cell).first();
    let nodes: Vec<&NodeId> = working.choose_multiple(rng, NODES).chain([&here]).filter_map(node).collect();
    working.iter().copied().filter(|cell| node(cell).is_some_and(|it| nodes.contains(&it))).collect()
}

//! A sample of the whole cluster, to be compared with. A node's fellows are few, and may all be as sick as it is.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_cell::{Fitness, Layout, NodeId, Time};

/// However large the cluster is, so that a node keeps only so many more links open.
const SIZE: usize = 12;
/// One is asked at a time.
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// Two rounds.
const BELIEVED_FOR: Duration = ASK_INTERVAL.saturating_mul(2 * SIZE as u32);

#[derive(Debug, Default)]
pub(super) struct Panel {
    /// Each that has been asked lately, when that was, and its last answer.
    asked: BTreeMap<NodeId, (Time, Option<(Time, Fitness)>)>,
    asks_at: Time,
    turn: usize,
}

impl Panel {
    /// The next node to probe. The panel is spread evenly over the layout, from this node on.
    pub fn poll_question(&mut self, now: Time, node: NodeId, layout: &Layout) -> Option<NodeId> {
        if now < self.asks_at {
            return None;
        }
        self.asked.retain(|_, (at, _)| now - *at < BELIEVED_FOR);
        let (nodes, own) = (&layout.nodes, layout.nodes.iter().position(|&it| it == node)?);
        let size = SIZE.min(nodes.len() - 1);
        (self.asks_at, self.turn) = (now + ASK_INTERVAL, (self.turn + 1).checked_rem(size)?);
        let next = nodes[(own + (self.turn + 1) * nodes.len() / (size + 1)) % nodes.len()];
        self.asked.entry(next).or_default().0 = now;
        Some(next)
    }

    /// Only those that were asked count. Echoes come most often from busy nodes, which are no fair sample.
    pub fn note_answer(&mut self, now: Time, from: NodeId, fitness: Option<Fitness>) {
        self.asked.entry(from).and_modify(|(_, answer)| *answer = fitness.map(|it| (now, it)));
    }

    pub fn answers(&self, now: Time) -> impl Iterator<Item = (NodeId, Fitness)> {
        self.asked.iter().filter_map(move |(&node, &(_, answer))| {
            answer.filter(|&(at, _)| now - at < BELIEVED_FOR).map(|(_, fitness)| (node, fitness))
        })
    }
}

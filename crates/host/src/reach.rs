//! Whether this node reaches the rest of its world. A lease in etcd does not show that, so the planner is told.
//!
//! A replica that its cell counts is proof enough. Without one the node probes those that share its cells, and any echo
//! will do. A node that shares no cell needs only one echo in its life, so an idle spare stays quiet.

use std::collections::BTreeSet;
use std::time::Duration;

use unzoned_cell::{Layout, NodeId, Role, Stage, Status, Time};

/// As long as a lease in etcd lasts.
const CUT_OFF_AFTER: Duration = Duration::from_secs(5);
/// Most elections and restarts are over sooner.
const PROBE_AFTER: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A node that shares no cell probes so many others at a time, in turn.
const STRANGERS: usize = 3;

#[derive(Debug, Default)]
pub struct Reach {
    /// For how long it has been owed a sign of the others. It is counted in looks, so that a pause is only one of them.
    silence: Option<Duration>,
    looks_at: Time,
    turn: usize,
    /// During this silence.
    probed: BTreeSet<NodeId>,
}

impl Reach {
    pub fn note_echo(&mut self, from: NodeId) {
        if self.probed.contains(&from) {
            self.note_proof();
        }
    }

    fn note_proof(&mut self) {
        self.silence = Some(Duration::ZERO);
        self.probed.clear();
    }

    pub fn is_cut_off(&self) -> bool {
        self.silence >= Some(CUT_OFF_AFTER)
    }

    /// Call it often. Returns the nodes to probe.
    pub fn look<'a>(
        &mut self,
        now: Time,
        node: NodeId,
        layout: &Layout,
        replicas: impl IntoIterator<Item = &'a Status>,
    ) -> Vec<NodeId> {
        // A leader that has no majority steps down at once.
        let is_in_use = |it: &Status| it.role == Role::Leader || it.counted_until > Some(now);
        // A muster that has heard all whom it needs, who may be nobody, waits for the planner to read this node's report.
        let is_proof = |it: &Status| is_in_use(it) || it.petition.is_some() || it.objection.is_some();
        if !layout.opened || replicas.into_iter().any(is_proof) {
            self.note_proof();
            return Vec::new();
        } else if now < self.looks_at {
            return Vec::new();
        }
        self.looks_at = now + PROBE_INTERVAL;
        let own = || layout.cells.values().filter(|wish| wish.needs(node));
        let silence = *self.silence.insert(match self.silence {
            Some(silence) if own().next().is_some() || !silence.is_zero() => silence + PROBE_INTERVAL,
            Some(silence) => silence,
            None if own().any(|wish| wish.enrolled().any(|it| it == node)) => Duration::ZERO,
            // A newcomer, or a node that is away, must not be given work on the strength of a start.
            None => CUT_OFF_AFTER,
        });
        if silence < PROBE_AFTER { Vec::new() } else { self.next_to_probe(node, layout) }
    }

    /// Newcomers that reach only each other have not reached the world, so a cell that is being founded does not count.
    fn next_to_probe(&mut self, node: NodeId, layout: &Layout) -> Vec<NodeId> {
        let (mut fellows, mut strangers) = (BTreeSet::new(), BTreeSet::new());
        for wish in layout.cells.values().filter(|wish| wish.stage != Stage::Founding) {
            let others = wish.seats.iter().chain(&wish.leaving).copied().filter(|&it| it != node);
            if wish.needs(node) { fellows.extend(others) } else { strangers.extend(others) }
        }
        self.turn = (self.turn + STRANGERS) % strangers.len().max(1);
        // The nodes of a zone that is cut off reach each other, and share no cell.
        if fellows.is_empty() {
            fellows.extend(strangers.iter().cycle().skip(self.turn).take(STRANGERS));
        }
        self.probed.extend(&fellows);
        Vec::from_iter(fellows)
    }
}

//! What a replica tells other cells while no leader answers them.
//!
//! If its cell has no leader it says so, and they need not each find out at a task's expense. That is only a hint: they probe
//! the cell themselves. Before they give it up they ask when it last heard a majority, so they wait for a cell that is only
//! electing, or whose leader is slow. Nothing is sent while all is well.

use std::time::Duration;

use super::Replica;
use crate::packet::{Body, CellMessage, Message};
use crate::replication::Setting;
use crate::{CellId, NodeId, Stage, Time};

/// In election timeouts: a replica may go on believing in a lost leader for this long.
const NOTICED_WITHIN: u32 = 2;

pub(super) struct Leaderless {
    since: Time,
    /// The word may be lost, so it is repeated, less and less often.
    tells_after: Duration,
}

impl Replica {
    pub(super) fn tell_all_if_leaderless(&mut self) {
        // A newcomer has no leader until one takes it in.
        if self.replication.leader().is_some() || !self.replication.voters().contains(&self.node) {
            return self.leaderless = None;
        }
        let (now, tells_after) = (self.cx.now.time, self.cx.config.election_timeout);
        let leaderless = self.leaderless.get_or_insert(Leaderless { since: now, tells_after });
        if now - leaderless.since >= leaderless.tells_after {
            leaderless.tells_after = 2 * (now - leaderless.since);
            self.cells_to_tell().into_iter().for_each(|cell| self.tell_if_leaderless(cell));
        }
    }

    /// Tells one cell's leader, as far as that is known.
    pub(super) fn tell_if_leaderless(&mut self, cell: CellId) {
        let Some(Leaderless { since, .. }) = self.leaderless else { return };
        let (lasted, timeout) = (self.cx.now.time - since, self.cx.config.election_timeout);
        if let Some(leader) = self.cx.routes.leader(cell).filter(|_| cell != self.cell && lasted >= timeout) {
            // An election that takes long is no outage.
            let at_most = self.replication.majority_missed_for(setting!(self)).map(|it| it + timeout);
            let lasted = (lasted + NOTICED_WITHIN * timeout).min(at_most.unwrap_or(Duration::MAX));
            let message = Message::Leaderless { cell: self.cell, lasted };
            self.send(leader, Body::Cell { cell, message: CellMessage(message) });
        }
    }

    pub(super) fn vouch_for_the_cell(&mut self, to: NodeId, asker: CellId) {
        if let Some(ago) = self.replication.majority_missed_for(setting!(self)) {
            let message = CellMessage(Message::Alive { cell: self.cell, ago });
            self.send(to, Body::Cell { cell: asker, message });
        }
    }
}

//! Notices a leader that keeps its office and gets nothing done. Its heartbeats pass, so no election would show that.

use super::Replica;
use crate::Time;

/// In election timeouts.
const REPORTED_AFTER: u32 = 10;
const MAKES_WAY_AFTER: u32 = 3;

/// This replica leads, and has had entries waiting since then, with no commit beyond this one.
#[derive(Clone, Copy)]
pub(super) struct Standstill {
    committed: u64,
    since: Time,
}

impl Replica {
    pub(super) fn note_standstill(&mut self) {
        let (committed, since) = (self.replication.committed(), self.cx.now.time);
        let waits = self.is_elected() && self.replication.last_index() > committed;
        let lasting = self.standstill.filter(|it| it.committed == committed);
        self.standstill = waits.then(|| lasting.unwrap_or(Standstill { committed, since }));
    }

    /// Whether a leader that is shunned should no longer wait for a handover.
    pub(super) fn is_at_a_standstill(&self) -> bool {
        self.standstill.is_some_and(|it| {
            self.cx.now.time - it.since >= MAKES_WAY_AFTER * self.cx.config.election_timeout
        })
    }

    pub(super) fn standstill_trouble(&self) -> Option<String> {
        let (now, patience) = (self.cx.now.time, REPORTED_AFTER * self.cx.config.election_timeout);
        if self.standstill.is_some_and(|it| now - it.since >= patience) {
            return Some("it leads, but commits nothing: look at the other replicas' disks and links".into());
        }
        let deaf = self.leader.as_ref()?.deaf_cell(now, 2 * patience)?;
        Some(format!(
            "cell {deaf} takes none of its letters, so no object can move there: look at their link"
        ))
    }
}

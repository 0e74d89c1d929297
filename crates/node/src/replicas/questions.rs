//! Operators' questions about objects, while a replica has them.

use tokio::sync::oneshot::Sender;
use unzoned_api::Key;
use unzoned_api::host::SaltedMap;
use unzoned_cell::Replica;
use unzoned_cell::finding::Finding;

#[derive(Default)]
pub struct Questions {
    askers: SaltedMap<u64, Sender<Finding>>,
    last_ticket: u64,
}

impl Questions {
    /// If the replica will not take it, `asker` is dropped, and so knows at once.
    pub fn ask(&mut self, replica: &mut Replica, key: Key, asker: Sender<Finding>) {
        // A leader that was deposed has left its questions unanswered.
        self.askers.retain(|_, asker| !asker.is_closed());
        self.last_ticket += 1;
        if replica.inspect(self.last_ticket, key) {
            self.askers.insert(self.last_ticket, asker);
        }
    }

    pub fn answer(&mut self, finding: Finding) {
        if let Some(asker) = self.askers.remove(&finding.ticket) {
            drop(asker.send(finding));
        }
    }
}

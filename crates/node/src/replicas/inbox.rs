//! The lock and the wake-ups around a replica's [queue of inputs](unzoned_host::Inbox).

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use unzoned_api::Key;
use unzoned_cell::disk::DiskReply;
use unzoned_cell::finding::Finding;
use unzoned_cell::packet::{CellMessage, LeaderNews};
use unzoned_cell::{Layout, NodeId, Time};
use unzoned_host::Lane;

use crate::clock;
use crate::queries::Asked;
use crate::waits::{Wait, Waits};

pub enum Input {
    Message(NodeId, CellMessage),
    News(LeaderNews),
    Suspicion(NodeId),
    /// They have changed. They are read with every batch, which a quiescent replica seldom has.
    Surroundings,
    /// A brief turn has left work for the replica's own thread.
    Leftovers,
    Disk(DiskReply),
    Layout(Arc<Layout>),
    Inspect(Key, oneshot::Sender<Finding>),
    Query(Asked),
}

impl Input {
    /// Whether a follower needs only a [brief turn](super::hosted) for it.
    fn is_routine(&self) -> bool {
        match self {
            Input::Message(_, message) => message.brings_entries(),
            Input::Disk(reply) => matches!(reply, DiskReply::Appended),
            _ => false,
        }
    }
}

impl From<(NodeId, CellMessage)> for Input {
    fn from((from, message): (NodeId, CellMessage)) -> Input {
        Input::Message(from, message)
    }
}

/// Takes a brief turn on the caller's thread, if it can, and says whether it did.
pub type BriefTurn = Box<dyn Fn(&Inbox) -> bool + Send + Sync>;

#[derive(Default)]
pub struct Inbox {
    shared: Mutex<Shared>,
    arrival: Condvar,
    pub(super) brief_turn: OnceLock<BriefTurn>,
}

#[derive(Default)]
struct Shared {
    lanes: unzoned_host::Inbox<Input>,
    /// The replica is between two beats, and will look at the ordinary lane on the next.
    deaf: bool,
    /// When the first message of replication came that has not been taken.
    urgent_since: Option<Time>,
}

impl Inbox {
    /// False if the message was dropped.
    pub fn push_message(&self, from: NodeId, message: CellMessage, bytes: usize) -> bool {
        let (now, is_routine) = (clock::time(), message.brings_entries());
        let mut shared = self.shared.lock();
        let (lane, deaf) = (shared.lanes.push_message(now, from, message, bytes), shared.deaf);
        if matches!(lane, Ok(Lane::Urgent)) {
            shared.urgent_since.get_or_insert(now);
        }
        drop(shared);
        if lane.as_ref().is_ok_and(|&lane| lane == Lane::Urgent || !deaf) {
            self.announce(is_routine);
        }
        lane.is_ok()
    }

    pub fn push_news(&self, news: LeaderNews) {
        self.push_urgent(Input::News(news), 0);
    }

    pub fn push_query(&self, asked: Asked, bytes: usize) {
        self.push_urgent(Input::Query(asked), bytes);
    }

    pub fn push_suspicion(&self, node: NodeId) {
        self.push_urgent(Input::Suspicion(node), 0);
    }

    /// An operator's question goes with the urgent inputs, since overload is when it is asked.
    pub fn inspect(&self, key: Key) -> oneshot::Receiver<Finding> {
        let ((asker, finding), bytes) = (oneshot::channel(), key.as_str().len());
        self.push_urgent(Input::Inspect(key, asker), bytes);
        finding
    }

    /// For inputs that nobody would send again. The replica itself bounds how many there can be.
    pub fn push_certain(&self, input: Input) {
        let is_routine = input.is_routine();
        self.shared.lock().lanes.push_certain(input);
        self.announce(is_routine);
    }

    fn announce(&self, is_routine: bool) {
        if !(is_routine && self.brief_turn.get().is_some_and(|take| take(self))) {
            self.arrival.notify_one();
        }
    }

    fn push_urgent(&self, input: Input, bytes: usize) {
        let pushed = self.shared.lock().lanes.push_urgent(input, bytes);
        if pushed.is_ok() {
            self.arrival.notify_one();
        }
    }

    /// Returns when there is an input, or after `timeout`. For the first `deaf_for`, only urgent inputs count.
    pub fn wait(&self, timeout: Duration, deaf_for: Duration) {
        let mut shared = self.shared.lock();
        if shared.lanes.is_empty() && !timeout.is_zero() {
            shared.deaf = !deaf_for.is_zero();
            let timeout = if shared.deaf { timeout.min(deaf_for) } else { timeout };
            self.arrival.wait_for(&mut shared, timeout);
        }
    }

    /// Appends the urgent inputs if all of them are routine, and says whether they were. So none overtakes another.
    pub fn take_routine(&self, batch: &mut Vec<Input>, waits: &Waits) -> bool {
        let Shared { lanes, urgent_since, .. } = &mut *self.shared.lock();
        let are_routine = lanes.urgent().iter().all(Input::is_routine);
        if are_routine {
            urgent_since.take().inspect(|&since| waits.record(Wait::Inbox, since));
            lanes.take_urgent(batch);
        }
        are_routine
    }

    /// Appends the next batch. Returns when the oldest of its ordinary messages was queued.
    pub fn take(&self, batch: &mut Vec<Input>, waits: &Waits) -> Option<Time> {
        let Shared { lanes, urgent_since, .. } = &mut *self.shared.lock();
        urgent_since.take().inspect(|&since| waits.record(Wait::Inbox, since));
        let oldest = lanes.oldest();
        lanes.take(batch);
        oldest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brief_turn_takes_the_word_of_a_sync_but_never_ahead_of_another_input() {
        let (inbox, taken) = (Inbox::default(), Arc::new(Mutex::new(Vec::new())));
        let theirs = taken.clone();
        let turn = move |inbox: &Inbox| inbox.take_routine(&mut theirs.lock(), &Waits::default());
        assert!(inbox.brief_turn.set(Box::new(turn)).is_ok());
        let synced = || inbox.push_certain(Input::Disk(DiskReply::Appended));
        synced();
        inbox.push_certain(Input::Surroundings);
        synced();
        let mut left = Vec::new();
        inbox.take(&mut left, &Waits::default());
        assert!(matches!(taken.lock()[..], [Input::Disk(_)]));
        assert!(matches!(left[..], [Input::Surroundings, Input::Disk(_)]));
    }
}

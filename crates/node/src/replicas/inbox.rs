//! A replica's queue of inputs. What keeps the cell alive has a lane of its own, and overtakes requests.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use unzoned_api::Key;
use unzoned_cell::disk::DiskReply;
use unzoned_cell::finding::Finding;
use unzoned_cell::packet::{CellMessage, LeaderNews};
use unzoned_cell::{Layout, NodeId, Time};

use crate::clock;
use crate::queries::Asked;

/// A lane that holds this much drops messages. So one message always fits in an empty lane.
const URGENT_BYTES: usize = 128 << 20;
const ORDINARY_BYTES: usize = 32 << 20;
/// About what a message takes in memory, beyond its encoded size.
const OVERHEAD_BYTES: usize = 256;
/// A batch takes no more ordinary messages once it has this much: a few milliseconds of work.
const BATCH_BYTES: usize = 256 << 10;

pub enum Input {
    Message(NodeId, CellMessage),
    News(LeaderNews),
    Suspicion(NodeId),
    /// They have changed. They are read with every batch, which a quiescent replica seldom has.
    Surroundings,
    Disk(DiskReply),
    Layout(Arc<Layout>),
    Inspect(Key, oneshot::Sender<Finding>),
    Query(Asked),
}

#[derive(Default)]
pub struct Inbox {
    lanes: Mutex<Lanes>,
    arrival: Condvar,
}

#[derive(Default)]
struct Lanes {
    urgent: Vec<Input>,
    urgent_bytes: usize,
    ordinary: VecDeque<Queued>,
    ordinary_bytes: usize,
    /// The replica is between two beats, and will look at the ordinary lane on the next.
    deaf: bool,
}

struct Queued {
    input: Input,
    bytes: usize,
    since: Time,
}

impl Inbox {
    /// False if the message was dropped.
    pub fn push_message(&self, from: NodeId, message: CellMessage, bytes: usize) -> bool {
        if message.is_replication() {
            return self.push_urgent(Input::Message(from, message), bytes);
        }
        let queued = Queued {
            input: Input::Message(from, message),
            bytes: bytes + OVERHEAD_BYTES,
            since: clock::time(),
        };
        let mut lanes = self.lanes.lock();
        if lanes.ordinary_bytes >= ORDINARY_BYTES {
            return false;
        }
        lanes.ordinary_bytes += queued.bytes;
        lanes.ordinary.push_back(queued);
        let deaf = lanes.deaf;
        drop(lanes);
        if !deaf {
            self.arrival.notify_one();
        }
        true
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
        self.lanes.lock().urgent.push(input);
        self.arrival.notify_one();
    }

    fn push_urgent(&self, input: Input, bytes: usize) -> bool {
        let mut lanes = self.lanes.lock();
        if lanes.urgent_bytes >= URGENT_BYTES {
            return false;
        }
        lanes.urgent_bytes += bytes + OVERHEAD_BYTES;
        lanes.urgent.push(input);
        drop(lanes);
        self.arrival.notify_one();
        true
    }

    /// Returns when there is an input, or after `timeout`. For the first `deaf_for`, only urgent inputs count.
    pub fn wait(&self, timeout: Duration, deaf_for: Duration) {
        let mut lanes = self.lanes.lock();
        if lanes.urgent.is_empty() && lanes.ordinary.is_empty() && !timeout.is_zero() {
            lanes.deaf = !deaf_for.is_zero();
            let timeout = if lanes.deaf { timeout.min(deaf_for) } else { timeout };
            self.arrival.wait_for(&mut lanes, timeout);
        }
    }

    /// Appends every urgent input, then some ordinary ones. Returns when the oldest of those was queued.
    pub fn take(&self, batch: &mut Vec<Input>) -> Option<Time> {
        let mut lanes = self.lanes.lock();
        batch.append(&mut lanes.urgent);
        lanes.urgent_bytes = 0;
        let oldest = lanes.ordinary.front().map(|queued| queued.since);
        let mut taken = 0;
        while taken < BATCH_BYTES
            && let Some(queued) = lanes.ordinary.pop_front()
        {
            taken += queued.bytes;
            batch.push(queued.input);
        }
        lanes.ordinary_bytes -= taken;
        oldest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_request(inbox: &Inbox, bytes: usize) -> bool {
        let requests =
            unzoned_cell::request::Requests::new(unzoned_cell::GatewayId { node: NodeId(1), shard: 0 });
        inbox.push_message(NodeId(1), CellMessage::requests(Default::default(), requests), bytes)
    }

    #[test]
    fn a_disk_reply_overtakes_a_flood_of_requests() {
        let inbox = Inbox::default();
        while push_request(&inbox, 1000) {}
        inbox.push_certain(Input::Disk(DiskReply::Appended));
        let mut batch = Vec::new();
        inbox.take(&mut batch);
        assert!(matches!(batch[0], Input::Disk(_)));
        assert!(batch.len() < 1000);
    }

    #[test]
    fn a_full_lane_takes_requests_again_once_it_is_drained() {
        let inbox = Inbox::default();
        assert!(push_request(&inbox, 2 * ORDINARY_BYTES));
        assert!(!push_request(&inbox, 1));
        inbox.take(&mut Vec::new());
        assert!(push_request(&inbox, 1));
    }
}

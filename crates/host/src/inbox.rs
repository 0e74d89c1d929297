//! What waits for a replica's thread, and in which order it is taken.
//!
//! What keeps the cell alive has a lane of its own, and overtakes requests and mail. Whoever drives the replica adds the
//! lock and the wake-ups.

use std::collections::VecDeque;

use unzoned_cell::packet::CellMessage;
use unzoned_cell::{NodeId, Time};

/// A lane that holds this much drops messages. So one message always fits in an empty lane.
const URGENT_BYTES: usize = 128 << 20;
const ORDINARY_BYTES: usize = 32 << 20;
/// About what a message takes in memory, beyond its encoded size.
const OVERHEAD_BYTES: usize = 256;
/// A batch takes no more ordinary messages once it has this much: a few milliseconds of work.
const BATCH_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// It wakes the replica, even between two beats.
    Urgent,
    Ordinary,
}

/// An `I` is a message with its sender, or whatever else the driver has for the replica.
pub struct Inbox<I = (NodeId, CellMessage)> {
    urgent: Vec<I>,
    urgent_bytes: usize,
    ordinary: VecDeque<Queued>,
    ordinary_bytes: usize,
}

struct Queued {
    from: NodeId,
    message: CellMessage,
    bytes: usize,
    since: Time,
}

impl<I> Default for Inbox<I> {
    fn default() -> Inbox<I> {
        Inbox { urgent: Vec::new(), urgent_bytes: 0, ordinary: VecDeque::new(), ordinary_bytes: 0 }
    }
}

impl<I: From<(NodeId, CellMessage)>> Inbox<I> {
    /// Returns the message's lane, or the message itself if that is full, to be dropped outside of any lock.
    pub fn push_message(
        &mut self,
        now: Time,
        from: NodeId,
        message: CellMessage,
        bytes: usize,
    ) -> Result<Lane, I> {
        if message.is_replication() {
            return self.push_urgent((from, message).into(), bytes).map(|()| Lane::Urgent);
        } else if self.ordinary_bytes >= ORDINARY_BYTES {
            return Err((from, message).into());
        }
        self.ordinary_bytes += bytes + OVERHEAD_BYTES;
        self.ordinary.push_back(Queued { from, message, bytes: bytes + OVERHEAD_BYTES, since: now });
        Ok(Lane::Ordinary)
    }

    /// Returns the input if the lane is full.
    pub fn push_urgent(&mut self, input: I, bytes: usize) -> Result<(), I> {
        if self.urgent_bytes >= URGENT_BYTES {
            return Err(input);
        }
        self.urgent_bytes += bytes + OVERHEAD_BYTES;
        self.urgent.push(input);
        Ok(())
    }

    /// For urgent inputs that nobody would send again. The replica itself bounds how many there can be.
    pub fn push_certain(&mut self, input: I) {
        self.urgent.push(input);
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.ordinary.is_empty()
    }

    /// When the oldest ordinary message was queued.
    pub fn oldest(&self) -> Option<Time> {
        self.ordinary.front().map(|queued| queued.since)
    }

    pub fn urgent(&self) -> &[I] {
        &self.urgent
    }

    pub fn take_urgent(&mut self, batch: &mut Vec<I>) {
        batch.append(&mut self.urgent);
        self.urgent_bytes = 0;
    }

    /// Appends every urgent input, and then some ordinary ones.
    pub fn take(&mut self, batch: &mut Vec<I>) {
        self.take_urgent(batch);
        let mut taken = 0;
        while taken < BATCH_BYTES
            && let Some(Queued { from, message, bytes, .. }) = self.ordinary.pop_front()
        {
            taken += bytes;
            batch.push((from, message).into());
        }
        self.ordinary_bytes -= taken;
    }
}

#[cfg(test)]
mod tests {
    use unzoned_cell::GatewayId;
    use unzoned_cell::request::Requests;

    use super::*;

    fn push_request(inbox: &mut Inbox, at: u64, bytes: usize) -> bool {
        let requests = Requests::new(GatewayId { node: NodeId(1), shard: 0 });
        let message = CellMessage::requests(Default::default(), requests);
        inbox.push_message(Time(at), NodeId(1), message, bytes).is_ok_and(|lane| lane == Lane::Ordinary)
    }

    fn push_excuse(inbox: &mut Inbox, bytes: usize) -> bool {
        inbox
            .push_message(Time(0), NodeId(2), CellMessage::excuse(), bytes)
            .is_ok_and(|it| it == Lane::Urgent)
    }

    fn senders_of_a_batch(inbox: &mut Inbox) -> Vec<u16> {
        let mut batch = Vec::new();
        inbox.take(&mut batch);
        batch.iter().map(|(from, _)| from.0).collect()
    }

    #[test]
    fn replication_and_certain_inputs_overtake_a_flood_of_requests() {
        let mut inbox = Inbox::default();
        while push_request(&mut inbox, 0, 1000) {}
        assert!(push_excuse(&mut inbox, 10));
        inbox.push_certain((NodeId(3), CellMessage::excuse()));
        let senders = senders_of_a_batch(&mut inbox);
        assert_eq!(senders[..3], [2, 3, 1]);
        assert!(senders.len() < 1000);
    }

    #[test]
    fn a_full_lane_takes_requests_again_once_it_is_drained() {
        let mut inbox = Inbox::default();
        assert!(push_request(&mut inbox, 0, 2 * ORDINARY_BYTES));
        assert!(!push_request(&mut inbox, 0, 1));
        senders_of_a_batch(&mut inbox);
        assert!(push_request(&mut inbox, 0, 1));
    }

    #[test]
    fn a_full_urgent_lane_drops_all_but_certain_inputs_until_it_is_drained() {
        let mut inbox = Inbox::default();
        assert!(push_excuse(&mut inbox, URGENT_BYTES) && !push_excuse(&mut inbox, 1));
        inbox.push_certain((NodeId(3), CellMessage::excuse()));
        assert_eq!(senders_of_a_batch(&mut inbox), [2, 3]);
        assert!(inbox.is_empty() && push_excuse(&mut inbox, 1));
    }

    #[test]
    fn the_delay_is_that_of_the_oldest_ordinary_message_that_still_waits() {
        let mut inbox = Inbox::default();
        assert!(push_excuse(&mut inbox, 1));
        assert_eq!(inbox.oldest(), None);
        assert!(push_request(&mut inbox, 5, BATCH_BYTES) && push_request(&mut inbox, 7, 1));
        assert_eq!(inbox.oldest(), Some(Time(5)));
        senders_of_a_batch(&mut inbox);
        assert_eq!(inbox.oldest(), Some(Time(7)));
    }
}

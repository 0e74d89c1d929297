//! The frames that wait to go to one node. Replication overtakes the rest, and neither lane starves.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use unzoned_api::host::MAX_OBJECT_BYTES;
use unzoned_cell::feed::LINK_WINDOW_BYTES;

use super::wire::Wire;

/// A lane that holds this much drops frames. So one frame always fits in an empty lane.
const URGENT_BYTES: usize = 64 << 20;
const ORDINARY_BYTES: usize = 32 << 20;
/// Frames are gathered in chunks of about this size. A heartbeat waits for one ordinary chunk at most.
const CHUNK_BYTES: usize = 256 << 10;
/// A chunk starts with this much room, which spares most of them from growing. The allocator is slow with much more.
const FIRST_BYTES: usize = 8 << 10;
/// More than this is left to the link. A sender has other work, and so much is no quick write.
const QUICK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox {
    /// The last connection failed, and no other has been made.
    pub is_down: AtomicBool,
    /// The connection is relayed, or in doubt.
    pub is_indirect: AtomicBool,
    /// How many cells this node leads.
    pub leaders_here: AtomicUsize,
    lanes: Mutex<(Lane, Lane)>,
    arrival: Notify,
    sent: Mutex<Sent>,
    /// The connection in use, and whether it is in doubt.
    wire: Mutex<Option<(Arc<Wire>, watch::Receiver<bool>)>>,
}

/// Once this is dropped, no sender writes to the wire.
pub struct Lent<'a>(&'a Outbox);

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        *self.0.wire.lock() = None;
    }
}

/// All that has been taken to be written. What was dropped is not in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub frames: u64,
    pub writes: u64,
    pub bytes: u64,
}

#[derive(Default)]
struct Lane {
    /// Each with how many frames it holds.
    chunks: VecDeque<(Vec<u8>, u64)>,
    bytes: usize,
}

impl Lane {
    fn push(&mut self, frame: &[u8], limit: usize) -> bool {
        if self.bytes >= limit {
            return false;
        }
        let (chunk, frames) = match self.chunks.back_mut() {
            Some(last) if last.0.len() + frame.len() <= CHUNK_BYTES => last,
            _ => self.chunks.push_back_mut((Vec::with_capacity(FIRST_BYTES.max(frame.len())), 0)),
        };
        chunk.extend_from_slice(frame);
        *frames += 1;
        self.bytes += frame.len();
        true
    }

    fn pop(&mut self, sent: &mut Sent) -> Vec<u8> {
        let (chunk, frames) = self.chunks.pop_front().unwrap_or_default();
        sent.frames += frames;
        sent.bytes += chunk.len() as u64;
        self.bytes -= chunk.len();
        chunk
    }
}

impl Outbox {
    /// Whether a direct call to this node would probably fail.
    pub fn is_troubled(&self) -> bool {
        self.is_down.load(Relaxed) || self.is_indirect.load(Relaxed)
    }

    /// False if the frame was dropped.
    pub fn push(&self, frame: &[u8], is_urgent: bool) -> bool {
        let mut lanes = self.lanes.lock();
        let (urgent, ordinary) = &mut *lanes;

        if is_urgent { urgent.push(frame, URGENT_BYTES) } else { ordinary.push(frame, self.ordinary_limit()) }
    }

    /// Each leader's feeds may go beyond their window by one value. If that were dropped, its feed would begin again.
    fn ordinary_limit(&self) -> usize {
        ORDINARY_BYTES.max(2 * LINK_WINDOW_BYTES + self.leaders_here.load(Relaxed) * MAX_OBJECT_BYTES)
    }

    /// Has what was pushed sent. It may cost a system call, so push all that there is first.
    pub fn flush(&self) {
        self.arrival.notify_one();
    }

    /// As [`Outbox::flush`], but on the caller's own thread if the connection is free. It never blocks.
    pub fn flush_now(&self) {
        if self.bytes() <= QUICK_BYTES
            && let Some(Some((wire, is_in_doubt))) = self.wire.try_lock().as_deref()
            && !*is_in_doubt.borrow()
        {
            wire.try_write(self);
        }
        if !self.is_empty() {
            self.flush();
        }
    }

    /// Lets senders write to a connection themselves.
    pub fn lend(&self, wire: Arc<Wire>, is_in_doubt: watch::Receiver<bool>) -> Lent<'_> {
        *self.wire.lock() = Some((wire, is_in_doubt));
        Lent(self)
    }

    /// Returns once there is something to take.
    pub async fn wait(&self) {
        while self.is_empty() {
            self.arrival.notified().await;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes() == 0
    }

    fn bytes(&self) -> usize {
        let lanes = self.lanes.lock();
        lanes.0.bytes + lanes.1.bytes
    }

    /// One write's worth: a chunk of urgent frames, and a chunk of ordinary ones. Either may be empty.
    pub fn take(&self) -> (Vec<u8>, Vec<u8>) {
        let (mut lanes, mut sent) = (self.lanes.lock(), self.sent.lock());
        sent.writes += 1;
        (lanes.0.pop(&mut sent), lanes.1.pop(&mut sent))
    }

    pub fn sent(&self) -> Sent {
        *self.sent.lock()
    }

    pub fn clear(&self) {
        *self.lanes.lock() = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_goes_in_the_next_write_however_much_else_is_waiting() {
        let outbox = Outbox::default();
        while outbox.push(&[0; 1000], false) {}
        assert!(outbox.push(b"heartbeat", true));
        let (urgent, ordinary) = outbox.take();
        assert_eq!(urgent, b"heartbeat");
        assert!((1..=CHUNK_BYTES).contains(&ordinary.len()));
    }

    #[test]
    fn the_feeds_of_many_leaders_fit_though_each_goes_a_value_beyond_its_window() {
        let (outbox, leaders) = (Outbox::default(), 200);
        outbox.leaders_here.store(leaders, Relaxed);
        let push = vec![0; LINK_WINDOW_BYTES / leaders + (256 << 10)];
        assert_eq!((0..leaders).filter(|_| outbox.push(&push, false)).count(), leaders);
    }

    #[test]
    fn frames_that_leave_together_count_as_one_write_and_dropped_ones_not_at_all() {
        let outbox = Outbox::default();
        outbox.push(b"dropped", false);
        outbox.clear();
        for is_urgent in [true, false, false] {
            outbox.push(b"frame", is_urgent);
        }
        outbox.take();
        assert_eq!(outbox.sent(), Sent { frames: 3, writes: 1, bytes: 15 });
    }
}

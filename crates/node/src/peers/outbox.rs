//! The frames that wait to go to one node. Replication overtakes the rest, and neither lane starves.
//!
//! A heartbeat overtakes a backlog of replication too. Otherwise an entry that takes longer to send than an election timeout
//! would depose every leader that proposed it. Mail that must wait sends a sign of life the same way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use unzoned_api::host::MAX_OBJECT_BYTES;
use unzoned_cell::Time;
use unzoned_cell::feed::LINK_WINDOW_BYTES;

use super::frame::{self, LeftOut};
use super::wire::Wire;
use crate::clock;
use crate::waits::{Wait, Waits};

/// A lane that holds this much drops packets. So one packet always fits in an empty lane.
const OVERTAKING_BYTES: usize = 1 << 20;
const URGENT_BYTES: usize = 64 << 20;
const ORDINARY_BYTES: usize = 32 << 20;
/// Signs of life leave the rest of their lane to heartbeats.
const SIGNS_BYTES: usize = OVERTAKING_BYTES / 16;
/// Frames are gathered in chunks of about this size. A heartbeat waits for one chunk of each lane at most.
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
    /// It has carried replication's packets. Its connection is then kept, so that no election waits for a new one.
    pub is_vital: AtomicBool,
    /// How many cells this node leads.
    pub leaders_here: AtomicUsize,
    /// Tells a link that has a connection that another process has taken the place of the one at its end.
    pub superseded: Notify,
    waits: Arc<Waits>,
    lanes: Mutex<Lanes>,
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
struct Lanes {
    overtaking: Lane,
    urgent: Lane,
    ordinary: Lane,
    /// The next sweep has this outbox on its list.
    is_held: bool,
}

impl Lanes {
    fn bytes(&self) -> usize {
        self.overtaking.bytes + self.urgent.bytes + self.ordinary.bytes
    }
}

#[derive(Default)]
struct Lane {
    chunks: VecDeque<Chunk>,
    bytes: usize,
}

/// Whole frames, which go in one write.
#[derive(Default)]
struct Chunk {
    copied: Vec<u8>,
    shared: LeftOut,
    frames: u64,
    bytes: usize,
    since: Time,
}

impl Lane {
    fn push(&mut self, frame: &[u8], left_out: LeftOut, limit: usize) -> bool {
        if self.bytes >= limit {
            return false;
        }
        let bytes = frame.len() + left_out.iter().map(|(_, piece)| piece.len()).sum::<usize>();
        let chunk = match self.chunks.back_mut() {
            Some(last) if last.bytes + bytes <= CHUNK_BYTES => last,
            _ => {
                let copied = Vec::with_capacity(FIRST_BYTES.max(frame.len()));
                self.chunks.push_back_mut(Chunk { copied, since: clock::time(), ..Chunk::default() })
            }
        };
        chunk.shared.extend(left_out.into_iter().map(|(at, piece)| (chunk.copied.len() + at, piece)));
        chunk.copied.extend_from_slice(frame);
        chunk.frames += 1;
        chunk.bytes += bytes;
        self.bytes += bytes;
        true
    }

    /// Returns when the first of them was queued.
    fn pop(&mut self, pieces: &mut VecDeque<Bytes>, sent: &mut Sent) -> Option<Time> {
        let Chunk { copied, shared, frames, bytes, since } = self.chunks.pop_front()?;
        sent.frames += frames;
        sent.bytes += bytes as u64;
        self.bytes -= bytes;
        pieces.extend(frame::parts(copied.into(), shared));
        Some(since)
    }
}

impl Outbox {
    pub fn new(waits: Arc<Waits>) -> Outbox {
        Outbox { waits, ..Outbox::default() }
    }

    /// Whether a direct call to this node would probably fail.
    pub fn is_troubled(&self) -> bool {
        self.is_down.load(Relaxed) || self.is_indirect.load(Relaxed)
    }

    /// False if the frame was dropped.
    pub fn push(&self, frame: &[u8], is_urgent: bool) -> bool {
        self.push_around(frame, Vec::new(), is_urgent)
    }

    /// The same for a frame that has parts left out.
    pub fn push_around(&self, frame: &[u8], left_out: LeftOut, is_urgent: bool) -> bool {
        let mut lanes = self.lanes.lock();
        let (lane, limit) = self.lane(&mut lanes, is_urgent);
        lane.push(frame, left_out, limit)
    }

    /// The same for a long packet, of whose frames all or none are dropped.
    pub fn push_in_pieces(&self, packet: VecDeque<Bytes>, is_urgent: bool) -> bool {
        let has_room = |lanes: &mut Lanes| {
            let (lane, limit) = self.lane(lanes, is_urgent);
            lane.bytes < limit
        };
        // Checksums take long, so they are made outside the lock, and not for a packet that is sure to be dropped.
        if !has_room(&mut self.lanes.lock()) {
            return false;
        }
        let (frames, mut lanes) = (frame::in_pieces(packet, is_urgent), self.lanes.lock());
        let (fits, (lane, _)) = (has_room(&mut lanes), self.lane(&mut lanes, is_urgent));
        fits && frames.into_iter().all(|(frame, left_out)| lane.push(&frame, left_out, usize::MAX))
    }

    pub fn has_backlog_to_overtake(&self) -> bool {
        self.lanes.lock().urgent.bytes >= CHUNK_BYTES
    }

    /// Whether mail would wait behind a backlog, and there is room ahead of it.
    pub fn needs_signs_of_life(&self) -> bool {
        let lanes = self.lanes.lock();
        lanes.ordinary.bytes >= CHUNK_BYTES && lanes.overtaking.bytes < SIGNS_BYTES
    }

    /// Puts a heartbeat, the answer to one, or a sign of life ahead of all backlogs.
    pub fn push_heartbeat(&self, frame: &[u8]) -> bool {
        self.lanes.lock().overtaking.push(frame, Vec::new(), OVERTAKING_BYTES)
    }

    fn lane<'a>(&self, lanes: &'a mut Lanes, is_urgent: bool) -> (&'a mut Lane, usize) {
        if is_urgent {
            (&mut lanes.urgent, URGENT_BYTES)
        } else {
            (&mut lanes.ordinary, self.ordinary_limit())
        }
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

    /// Whether the caller must put it on the list of the next [sweep](super::beat). So much as fills a write does not wait for that.
    pub fn hold(&self) -> bool {
        let mut lanes = self.lanes.lock();
        match lanes.bytes() {
            0 => false,
            1..=QUICK_BYTES => !std::mem::replace(&mut lanes.is_held, true),
            _ => {
                self.flush();
                false
            }
        }
    }

    /// The sweep has come to it.
    pub fn release(&self) {
        self.lanes.lock().is_held = false;
        self.flush_now();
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
        self.lanes.lock().bytes()
    }

    /// One write's worth: a chunk of each lane that has one.
    pub fn take(&self) -> VecDeque<Bytes> {
        let (mut lanes, mut sent) = (self.lanes.lock(), self.sent.lock());
        sent.writes += 1;
        let mut pieces = VecDeque::new();
        let Lanes { overtaking, urgent, ordinary, .. } = &mut *lanes;
        let queued_at = [overtaking, urgent, ordinary].map(|lane| lane.pop(&mut pieces, &mut sent));
        queued_at.into_iter().flatten().min().inspect(|&since| self.waits.record(Wait::Outbox, since));
        pieces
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
    use crate::peers::frame::Kind;

    #[test]
    fn a_heartbeat_goes_in_the_next_write_however_much_else_is_waiting() {
        let outbox = Outbox::default();
        while outbox.push(&[0; 1000], false) {}
        assert!(outbox.push(b"heartbeat", true));
        let [urgent, ordinary] = Vec::from(outbox.take()).try_into().unwrap();
        assert_eq!(urgent, "heartbeat");
        assert!((1..=CHUNK_BYTES).contains(&ordinary.len()));
    }

    #[test]
    fn a_heartbeat_overtakes_a_long_entry() {
        let outbox = Outbox::default();
        assert!(outbox.push_in_pieces([vec![0; URGENT_BYTES].into()].into(), true));
        assert!(!outbox.push_in_pieces(["another".into()].into(), true));
        assert!(outbox.push_heartbeat(b"heartbeat"));
        let write = Vec::from(outbox.take()).concat();
        assert!(write.starts_with(b"heartbeat") && write.len() < 2 * CHUNK_BYTES);
    }

    #[test]
    fn a_frame_with_pieces_left_out_is_sent_as_the_whole_one_would_be() {
        let (outbox, mut whole, mut around) = (Outbox::default(), Vec::new(), Vec::new());
        frame::write(&mut whole, Kind::Packet, |body| body.extend(b"abcde"));
        let left_out = frame::write_around(&mut around, Kind::Packet, |body| {
            body.extend(b"ad");
            vec![(body.len() - 1, "bc".into()), (body.len(), "e".into())]
        });
        (0..2).for_each(|_| assert!(outbox.push_around(&around, left_out.clone().unwrap(), true)));
        assert_eq!(Vec::from(outbox.take()).concat(), whole.repeat(2));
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

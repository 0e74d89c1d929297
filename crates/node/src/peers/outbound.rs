//! Puts each packet in the outbox for its node, and starts a link to empty it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::broadcast;
use unzoned_api::host::SaltedMap;
use unzoned_cell::NodeId;
use unzoned_cell::packet::{Body, Packet};

use super::Caller;
use super::beat::Beat;
use super::frame::{self, Kind};
use super::link::Link;
use super::outbox::Outbox;
use crate::births::Births;
use crate::board::Board;
use crate::runaway::Offence;
use crate::waits::Wait;
use crate::{clock, priority};

/// The reader is timed at one in so many writes of replication, so that a quiet node seldom wakes it for that.
const SENDS_PER_TIMING: u64 = 101;

pub(super) type Outboxes = RwLock<SaltedMap<NodeId, Arc<Outbox>>>;

thread_local! {
    /// Each sender encodes on its own thread, outside any lock.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Whose thread sends. That decides which writes it makes itself, and which it leaves to the beat's thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sender {
    /// It writes only to the links that have replication's packets or urgent mail, which are few in a cluster of any size. A leader
    /// may have answers for every node, and no time for so many system calls.
    Replica,
    /// A gateway's, or the one that sends for a busy leader. It also makes a sweep that is due, since it costs more to wake another.
    Other,
}

/// This node's links to all the others.
pub struct Links {
    pub births: Arc<Births>,
    pub(super) caller: Arc<Caller>,
    /// Names each node whose receipts stop.
    pub(super) doubted: broadcast::Sender<NodeId>,
    /// The thread that reads what other nodes send, once it has started.
    pub(super) reader: OnceLock<Handle>,
    pub(super) beat: Arc<Beat>,
    sends: AtomicU64,
    reactor: Handle,
    outboxes: Arc<Outboxes>,
    board: Arc<Board>,
}

/// The writes that one thread owes to the links that it has queued packets for.
pub struct Writes<'a> {
    links: &'a Links,
    sender: Sender,
    /// The links that have replication's packets, which go first.
    urgent: VecDeque<Arc<Outbox>>,
    /// Those that have others, until they join the beat.
    ordinary: Vec<Arc<Outbox>>,
    /// What is left of a sweep that has fallen to this thread.
    swept: VecDeque<Arc<Outbox>>,
}

impl Writes<'_> {
    /// False if the packet was dropped at once. It may still be later.
    pub fn add(&mut self, packet: &Packet) -> bool {
        let outbox = self.links.outbox(packet.to);
        self.links.push_sign_of_life(&outbox, packet);
        let is_queued = self.links.push(&outbox, packet);
        match &packet.body {
            Body::Cell { message, .. } if message.is_replication() || message.is_urgent() => {
                outbox.is_vital.fetch_or(message.is_replication(), Relaxed);
                if !self.urgent.iter().any(|listed| Arc::ptr_eq(listed, &outbox)) {
                    self.urgent.push_back(outbox);
                }
            }
            // A failover waits for it, and it may be for every node.
            Body::News(_) => outbox.flush(),
            _ => self.ordinary.push(outbox),
        }
        is_queued
    }

    /// False if none was left.
    pub fn make_next(&mut self) -> bool {
        if let Some(outbox) = self.urgent.pop_front() {
            outbox.flush_now();
            self.links.time_the_reader();
            return true;
        }
        if self.swept.is_empty() {
            self.swept = self.links.beat.join(&mut self.ordinary, self.sender == Sender::Other).into();
        }
        self.swept.pop_front().inspect(|outbox| outbox.release()).is_some()
    }
}

impl Links {
    pub fn new(caller: Caller, reactor: Handle, board: Arc<Board>) -> std::io::Result<Links> {
        reactor.spawn(async { priority::wake_promptly() });
        let ((births, reader, sends, outboxes), doubted) = (Default::default(), broadcast::Sender::new(64));
        let (caller, beat) = (caller.into(), Beat::start()?);
        Ok(Links { births, caller, doubted, reader, beat, sends, reactor, outboxes, board })
    }

    pub fn writes(&self, sender: Sender) -> Writes<'_> {
        let (urgent, ordinary, swept) = Default::default();
        Writes { links: self, sender, urgent, ordinary, swept }
    }

    /// A task waits for that thread as long as a packet that arrived now would.
    fn time_the_reader(&self) {
        if let Some(reader) = self.reader.get()
            && self.sends.fetch_add(1, Relaxed).is_multiple_of(SENDS_PER_TIMING)
        {
            let (waits, since) = (self.board.waits.clone(), clock::time());
            reader.spawn(async move { waits.record(Wait::Reader, since) });
        }
    }

    fn push_sign_of_life(&self, outbox: &Outbox, packet: &Packet) {
        if let Body::Cell { cell, message } = &packet.body
            && let Some(message) = message.sign_of_life()
            && outbox.needs_signs_of_life()
        {
            let (sign, mut frame) =
                (Packet { body: Body::Cell { cell: *cell, message }, ..*packet }, Vec::new());
            // Only entries of the log are ever left out.
            frame::write(&mut frame, Kind::Packet, |body| drop(self.births.encode(&sign, body)));
            outbox.push_heartbeat(&frame);
        }
    }

    fn push(&self, outbox: &Outbox, packet: &Packet) -> bool {
        let is_urgent = match &packet.body {
            Body::Cell { message, .. } => message.is_replication(),
            Body::Gateway { .. } => false,
            Body::News(_) => true,
        };
        let overtaking = match &packet.body {
            Body::Cell { cell, message } if message.is_heartbeat() && outbox.has_backlog_to_overtake() => {
                Some(Packet {
                    body: Body::Cell { cell: *cell, message: message.for_overtaking() },
                    ..*packet
                })
            }
            _ => None,
        };
        let packet = overtaking.as_ref().unwrap_or(packet);
        SCRATCH.with_borrow_mut(|scratch| {
            let framed = frame::write_around(scratch, Kind::Packet, |body| self.births.encode(packet, body));
            outbox.leaders_here.store(self.board.leaders.load(Relaxed), Relaxed);
            let queued = match framed {
                Ok(_) if overtaking.is_some() => outbox.push_heartbeat(scratch),
                Ok(left_out) => outbox.push_around(scratch, left_out, is_urgent),
                Err(long) => outbox.push_in_pieces(long, is_urgent),
            };
            scratch.clear();
            scratch.shrink_to(1 << 20);
            queued
        })
    }

    /// Whether there are links, and none of them works, even through a relay.
    pub fn are_all_down(&self) -> bool {
        let outboxes = self.outboxes.read();
        !outboxes.is_empty() && outboxes.values().all(|outbox| outbox.is_down.load(Relaxed))
    }

    pub(super) fn is_troubled(&self, to: NodeId) -> bool {
        self.outboxes.read().get(&to).is_some_and(|outbox| outbox.is_troubled())
    }

    pub(super) fn reconnect(&self, to: NodeId) {
        self.outbox(to).superseded.notify_waiters();
    }

    pub(super) fn frames_sent(&self) -> u64 {
        self.outboxes.read().values().map(|outbox| outbox.sent().frames).sum()
    }

    /// Asks for an echo.
    pub fn probe(&self, to: NodeId) {
        self.send_frame(to, &frame::of(Kind::Probe, &clock::time().0));
    }

    /// Asks for an echo from each node that has shared a cell with this one.
    pub(super) fn probe_companions(&self) {
        let probe = frame::of(Kind::Probe, &clock::time().0);
        for outbox in self.outboxes.read().values().filter(|outbox| outbox.is_vital.load(Relaxed)) {
            outbox.push(&probe, true);
            outbox.flush();
        }
    }

    /// Tells the other nodes of a runaway. One that misses this finds out the hard way.
    pub fn announce(&self, nodes: &[NodeId], offence: &Offence) {
        let frame = frame::of(Kind::Offence, offence);
        for &node in nodes.iter().filter(|&&node| node != self.caller.id) {
            self.send_frame(node, &frame);
        }
    }

    /// One of the transport's own, which goes with the urgent packets.
    pub(super) fn send_frame(&self, to: NodeId, frame: &[u8]) {
        let outbox = self.outbox(to);
        outbox.push(frame, true);
        outbox.flush_now();
    }

    /// Counters of all that has gone to other nodes, by their names in the metrics.
    pub fn traffic(&self) -> [(&'static str, u64); 3] {
        let all = Vec::from_iter(self.outboxes.read().values().map(|outbox| outbox.sent()));
        [
            ("peer_packets_sent", self.frames_sent()),
            ("peer_writes", all.iter().map(|sent| sent.writes).sum()),
            ("peer_bytes_sent", all.iter().map(|sent| sent.bytes).sum()),
        ]
    }

    fn outbox(&self, to: NodeId) -> Arc<Outbox> {
        if let Some(outbox) = self.outboxes.read().get(&to) {
            return outbox.clone();
        }
        let mut outboxes = self.outboxes.write();
        let outbox = outboxes.entry(to).or_insert_with(|| {
            let link = Link {
                to,
                caller: self.caller.clone(),
                outbox: Arc::new(Outbox::new(self.board.waits.clone())),
                doubted: self.doubted.clone(),
                others: self.outboxes.clone(),
                board: self.board.clone(),
            };
            let outbox = link.outbox.clone();
            self.reactor.spawn(link.run());
            outbox
        });
        outbox.clone()
    }
}

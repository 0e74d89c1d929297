//! Bringing a replica up to date when the log that it lacks is gone.
//!
//! Raft's snapshot message only names a checkpoint. The receiver holds it back, pulls the books and then the objects
//! one piece at a time, and shows it to Raft when it has all. The sender keeps those books meanwhile. Its store moves
//! on, so each object is stamped with the last entry that it reflects. Until the receiver's log has come as far, its
//! store is no moment of the cell. A backup and `recover` allow for that.
//!
//! A request is repeated until its piece has come, and each piece is sent once. A repeat is answered by [`Message::Sent`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb;
use unzoned_base::Key;

use super::log::{decode_snapshot, encode_snapshot};
use super::membership::ReplicaId;
use super::message::Message;
use super::position::Position;
use crate::disk::{Checkpoint, DiskRequest, Stored};
use crate::{NodeId, Time};

/// Generous, since the sender's disk may be slow, and all that was pulled is lost.
const GIVE_UP_AFTER_RETRIES: u32 = 100;

/// The receiving side.
#[derive(Debug, Default)]
pub(crate) struct Download {
    pull: Option<Pull>,
    /// The disk is staging a chunk, perhaps of a pull that has been given up.
    staging: bool,
    /// The disk has staged objects that no install has taken.
    has_staged: bool,
}

#[derive(Debug, Default)]
struct Pull {
    offer: eraftpb::Message,
    /// The size that the offer gave.
    offered_bytes: u64,
    pulled_bytes: u64,
    books: Vec<u8>,
    has_books: bool,
    after: Option<Key>,
    reflects: Position,
    /// Names the chunk that is awaited.
    ticket: u64,
    ask_at: Time,
    /// When the last chunk was staged, or later if the rate limit holds the next one back.
    progress_at: Time,
    complete: bool,
}

impl Pull {
    fn note_piece(&mut self, now: Time, bytes: usize, bytes_per_s: u64) {
        self.progress_at = now + Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64);
        self.ticket = self.ticket.wrapping_add(1);
        self.pulled_bytes += bytes as u64;
    }

    /// Puts the books in. If the offer makes no sense, that is found again when Raft has taken it.
    fn into_offer(mut self) -> (eraftpb::Message, Position) {
        if let Ok((checkpoint, membership)) = decode_snapshot(&self.offer.get_snapshot().data) {
            let checkpoint = Checkpoint { books: self.books.into(), ..checkpoint };
            self.offer.mut_snapshot().data = encode_snapshot(&checkpoint, &membership);
        }
        (self.offer, self.reflects)
    }
}

impl Download {
    pub fn is_active(&self) -> bool {
        self.pull.is_some() || self.staging
    }

    pub fn is_pulling(&self) -> bool {
        self.pull.is_some()
    }

    pub fn awaited_bytes(&self) -> u64 {
        self.pull.as_ref().map_or(0, |pull| pull.offered_bytes.saturating_sub(pull.pulled_bytes))
    }

    pub fn pulled_bytes(&self) -> u64 {
        self.pull.as_ref().map_or(0, |pull| pull.pulled_bytes)
    }

    /// Returns whether this starts a new pull.
    pub fn handle_offer(
        &mut self,
        now: Time,
        (offer, offered_bytes): (eraftpb::Message, u64),
        ticket: u64,
    ) -> bool {
        let source = |offer: &eraftpb::Message| (offer.from, offer.get_snapshot().get_metadata().index);
        match &mut self.pull {
            Some(pull) if offer.term < pull.offer.term => false,
            Some(pull) if source(&offer) == source(&pull.offer) => {
                pull.offer = offer;
                false
            }
            _ => {
                self.pull = Some(Pull {
                    offer,
                    offered_bytes,
                    ticket,
                    ask_at: now,
                    progress_at: now,
                    ..Pull::default()
                });
                true
            }
        }
    }

    pub fn abandon(&mut self) {
        self.pull = None;
    }

    pub fn abandon_unless(&mut self, is_needed: impl Fn(&eraftpb::Message) -> bool) {
        self.pull.take_if(|pull| !is_needed(&pull.offer));
    }

    /// Frees the space that a pull has taken, once it has been given up. The store must be free.
    pub fn poll_clearing(&mut self) -> Option<DiskRequest> {
        (!self.is_active() && std::mem::take(&mut self.has_staged)).then(|| {
            self.staging = true;
            DiskRequest::Stage { first: true, objects: Vec::new() }
        })
    }

    /// The request for the next chunk, if one is due. While our own disk or rate limit is the slow part, the sender
    /// is told so, or it would offer a newer snapshot, and a slow receiver would start over for ever.
    ///
    /// While an offer `still_stands`, its pieces may take any time.
    pub fn poll_pull(
        &mut self,
        now: Time,
        retry: Duration,
        still_stands: impl Fn(&eraftpb::Message) -> bool,
    ) -> Option<(NodeId, Message)> {
        let is_stuck = |pull: &Pull| !self.staging && now - pull.progress_at > GIVE_UP_AFTER_RETRIES * retry;
        self.pull.take_if(|pull| is_stuck(pull) && !still_stands(&pull.offer));
        let pull = self.pull.as_mut().filter(|pull| now >= pull.ask_at)?;
        let is_resting = now < pull.progress_at;
        pull.ask_at = if is_resting { pull.progress_at.min(now + retry) } else { now + retry };
        let of = ReplicaId(pull.offer.from);
        let (ticket, index) = (pull.ticket, pull.offer.get_snapshot().get_metadata().index);
        let request = || match pull.has_books {
            false => Message::PullBooks { of, ticket, index, offset: pull.books.len() },
            true => Message::Pull { of, ticket, after: pull.after.clone() },
        };
        Some((of.node(), if self.staging || is_resting { Message::Staging } else { request() }))
    }

    /// The piece was lost, so it is asked for under a new ticket.
    pub fn handle_sent(&mut self, now: Time, ticket: u64) {
        if let Some(pull) = self.pull.as_mut().filter(|pull| pull.ticket == ticket) {
            (pull.ticket, pull.ask_at) = (ticket.wrapping_add(1), now);
        }
    }

    pub fn handle_books(&mut self, now: Time, ticket: u64, piece: &[u8], is_last: bool, bytes_per_s: u64) {
        let Some(pull) = self.pull.as_mut().filter(|pull| pull.ticket == ticket) else { return };
        pull.note_piece(now, piece.len(), bytes_per_s);
        pull.ask_at = pull.ask_at.min(pull.progress_at);
        pull.books.extend_from_slice(piece);
        pull.has_books = is_last;
    }

    pub fn handle_chunk(
        &mut self,
        now: Time,
        ticket: u64,
        (objects, reflects): (Vec<(Key, Stored)>, Position),
        bytes_per_s: u64,
    ) -> Option<DiskRequest> {
        let pull = self.pull.as_mut().filter(|pull| pull.ticket == ticket)?;
        let first = pull.after.is_none();
        let bytes: usize = objects.iter().map(|(_, stored)| stored.bytes.len()).sum();
        pull.pulled_bytes += objects.iter().map(|(key, _)| key.as_str().len() as u64).sum::<u64>();
        pull.note_piece(now, bytes, bytes_per_s);
        pull.after = objects.last().map(|(key, _)| key.clone());
        pull.reflects = pull.reflects.max(reflects);
        pull.complete = objects.is_empty();
        (self.staging, self.has_staged) = (true, true);
        Some(DiskRequest::Stage { first, objects })
    }

    /// Returns Raft's message once all its objects are staged, and the last entry that they may reflect.
    pub fn handle_staged(&mut self, now: Time) -> Option<(eraftpb::Message, Position)> {
        self.staging = false;
        if let Some(pull) = &mut self.pull {
            pull.progress_at = pull.progress_at.max(now);
            pull.ask_at = pull.ask_at.min(pull.progress_at);
        }
        let whole = self.pull.take_if(|pull| pull.complete);
        self.has_staged &= whole.is_none();
        whole.map(Pull::into_offer)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.pull.as_ref().map(|pull| pull.ask_at)
    }
}

/// The sending side. It remembers who is pulling, and which books.
#[derive(Debug, Default)]
pub(crate) struct Uploads {
    last_pulled: BTreeMap<NodeId, Time>,
    /// Who has not been heard from since its last offer.
    offered: BTreeSet<NodeId>,
    /// By ticket, who waits for a scan.
    scanning: BTreeMap<u64, NodeId>,
    /// The ticket of the last piece that each was sent.
    sent: BTreeMap<NodeId, u64>,
    /// Or a puller would have to start over at each new checkpoint.
    checkpoints: BTreeMap<NodeId, Checkpoint>,
}

impl Uploads {
    pub fn note_activity(&mut self, now: Time, node: NodeId) {
        self.last_pulled.insert(node, now);
        self.offered.remove(&node);
    }

    pub fn note_offer(&mut self, now: Time, node: NodeId) {
        self.last_pulled.insert(node, now);
        self.offered.insert(node);
    }

    pub fn note_sent(&mut self, node: NodeId, ticket: u64) {
        self.sent.insert(node, ticket);
    }

    pub fn has_sent(&self, node: NodeId, ticket: u64) -> bool {
        self.sent.get(&node) == Some(&ticket)
    }

    pub fn has_taken_up_offer(&self, node: NodeId) -> bool {
        !self.offered.contains(&node)
    }

    pub fn idle_for(&self, now: Time, node: NodeId) -> Duration {
        self.last_pulled.get(&node).map_or(Duration::MAX, |&at| now - at)
    }

    /// The books at `index`, if we still have them. Otherwise the node counts as idle, and is made a new offer.
    pub fn books_for(
        &mut self,
        now: Time,
        node: NodeId,
        index: u64,
        latest: Option<&Checkpoint>,
    ) -> Option<Bytes> {
        let checkpoint =
            latest.into_iter().chain(self.checkpoints.get(&node)).find(|it| it.index == index)?.clone();
        self.note_activity(now, node);
        self.keep_books(node, &checkpoint);
        Some(checkpoint.books)
    }

    pub fn keep_books(&mut self, node: NodeId, checkpoint: &Checkpoint) {
        self.checkpoints.insert(node, checkpoint.clone());
    }

    /// Lets go of the books of those who have stopped pulling.
    pub fn sweep(&mut self, now: Time, patience: Duration) {
        self.checkpoints.retain(|node, _| self.last_pulled.get(node).is_some_and(|&at| now - at <= patience));
    }

    /// Whether to start a scan. Each node has one at a time.
    pub fn handle_pull(&mut self, now: Time, node: NodeId, ticket: u64) -> bool {
        self.note_activity(now, node);
        !self.scanning.values().any(|&waiting| waiting == node)
            && self.scanning.insert(ticket, node).is_none()
    }

    pub fn handle_scanned(&mut self, ticket: u64) -> Option<NodeId> {
        self.scanning.remove(&ticket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pull_outlasts_a_disk_that_takes_minutes_over_a_chunk() {
        let (mut download, retry) = (Download::default(), Duration::from_millis(300));
        download.handle_offer(Time(0), Default::default(), 6);
        download.handle_books(Time(0), 6, &[], true, 1 << 20);
        download.poll_pull(Time(0), retry, |_| false);
        let chunk = vec![(Key::from("x"), Stored { stamp: 1, bytes: "x".into() })];
        download.handle_chunk(Time(0), 7, (chunk, Position::default()), 1 << 20);
        let second = |n: u64| Time(n * 1_000_000);
        assert!(
            (1..200).all(|n| matches!(
                download.poll_pull(second(n), retry, |_| false),
                Some((_, Message::Staging))
            ))
        );
        download.handle_staged(second(200));
        assert!(matches!(
            download.poll_pull(second(200), retry, |_| false),
            Some((_, Message::Pull { after: Some(_), .. }))
        ));
    }

    #[test]
    fn books_that_are_being_pulled_outlast_a_newer_checkpoint_until_the_puller_stops() {
        let checkpoint = |index: u64| Checkpoint { index, term: 1, books: index.to_string().into() };
        let (mut uploads, node) = (Uploads::default(), NodeId(2));
        for latest in [7, 9] {
            assert_eq!(uploads.books_for(Time(0), node, 7, Some(&checkpoint(latest))), Some("7".into()));
        }
        uploads.sweep(Time(2_000_000), Duration::from_secs(1));
        assert_eq!(uploads.books_for(Time(2_000_000), node, 7, Some(&checkpoint(9))), None);
        assert_eq!(uploads.idle_for(Time(2_000_000), node), Duration::from_secs(2));
    }
}

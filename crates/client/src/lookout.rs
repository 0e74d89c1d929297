//! Tells a node that has stopped from one that is slow, once for all the sessions that share it.
//!
//! A session cannot tell by itself: its task may rightly take seconds. But a node that lives answers a
//! WebSocket ping at once. So while a node owes an answer and says nothing to anybody, one session pings
//! it, and if that too goes unanswered, all of them leave together.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::Waker;
use std::time::Duration;

/// Time is counted in looks, so that a pause of this process is only one of them.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A node is lost after this many silent looks, and a few round trips more.
const SILENT_LOOKS: u32 = 4;
const ROUND_TRIPS: u32 = 4;
/// For this many looks a lost node is avoided.
const AVOIDED_LOOKS: u32 = 40;
/// For this many, the next verdict takes twice as long.
const WARY_LOOKS: u32 = 200;
const MAX_DOUBLINGS: u32 = 4;

/// Watches the nodes that sessions are connected to. Clones share what they know.
#[derive(Clone, Debug, Default)]
pub struct Lookout(Arc<Mutex<Watch>>);

#[derive(Debug, Default)]
struct Watch {
    nodes: HashMap<String, Arc<Node>>,
    recent_verdicts: u32,
    looks_since_verdict: u32,
}

#[derive(Debug, Default)]
struct Node {
    is_heard: AtomicBool,
    wants_ping: AtomicBool,
    /// How many sessions wait for it to say something.
    waiting: AtomicUsize,
    silent_looks: AtomicU32,
    avoided_looks: AtomicU32,
    verdicts: AtomicU32,
    /// The quickest handshake, which is two round trips. 0 before the first.
    handshake_us: AtomicU64,
    last_visit: AtomicU64,
    /// By whether they are connected yet, and then by their number.
    visitors: Mutex<BTreeMap<(bool, u64), Waker>>,
}

/// One session's stay at a node, from when it begins to connect.
pub(crate) struct Visit {
    node: Arc<Node>,
    key: (bool, u64),
    verdicts: u32,
    is_waiting: bool,
}

impl Lookout {
    pub(crate) fn avoids(&self, url: &str) -> bool {
        lock(&self.0).nodes.get(url).is_some_and(|node| node.avoided_looks.load(Relaxed) > 0)
    }

    /// `waker` is woken when the node is lost, or should be pinged.
    pub(crate) fn visit(&self, url: &str, waker: &Waker) -> Visit {
        if lock(&self.0).nodes.is_empty() {
            tokio::spawn(keep_watch(Arc::downgrade(&self.0)));
        }
        lock(&self.0).visit(url, waker)
    }
}

async fn keep_watch(watch: Weak<Mutex<Watch>>) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let Some(watch) = watch.upgrade() else { return };
        lock(&watch).look();
    }
}

impl Watch {
    fn visit(&mut self, url: &str, waker: &Waker) -> Visit {
        let node = self.nodes.entry(url.into()).or_default().clone();
        let key = (false, node.last_visit.fetch_add(1, Relaxed));
        lock(&node.visitors).insert(key, waker.clone());
        Visit { key, verdicts: node.verdicts.load(Relaxed), is_waiting: false, node }
    }

    fn look(&mut self) {
        self.looks_since_verdict = self.looks_since_verdict.saturating_add(1);
        if self.looks_since_verdict > WARY_LOOKS {
            self.recent_verdicts = 0;
        }
        self.nodes.values().for_each(|node| node.look());
        // If all are silent, the trouble is on our side or everywhere, and moving would only add to it. Each
        // starts afresh, or else the first to speak again would condemn the rest.
        if self.nodes.len() > 1 && self.nodes.values().all(|node| node.silent_looks.load(Relaxed) > 1) {
            return self.nodes.values().for_each(|node| node.silent_looks.store(1, Relaxed));
        }
        let doublings = self.recent_verdicts.min(MAX_DOUBLINGS);
        if let Some(node) = self.nodes.values().find(|node| node.is_overdue(doublings)) {
            (self.recent_verdicts, self.looks_since_verdict) = (doublings + 1, 0);
            node.verdicts.fetch_add(1, Relaxed);
            node.silent_looks.store(0, Relaxed);
            node.avoided_looks.store(AVOIDED_LOOKS, Relaxed);
            lock(&node.visitors).values().for_each(Waker::wake_by_ref);
        }
    }
}

impl Node {
    fn look(&self) {
        self.avoided_looks.store(self.avoided_looks.load(Relaxed).saturating_sub(1), Relaxed);
        if self.is_heard.swap(false, Relaxed) || self.waiting.load(Relaxed) == 0 {
            return self.silent_looks.store(0, Relaxed);
        }
        self.silent_looks.fetch_add(1, Relaxed);
        self.wants_ping.store(true, Relaxed);
        if let Some(((true, _), connected)) = lock(&self.visitors).last_key_value() {
            connected.wake_by_ref();
        }
    }

    fn is_overdue(&self, doublings: u32) -> bool {
        let round_trip = Duration::from_micros(self.handshake_us.load(Relaxed)) / 2;
        let allowed = (LOOK_EVERY * SILENT_LOOKS + round_trip * ROUND_TRIPS) * (1 << doublings);
        !round_trip.is_zero() && LOOK_EVERY * self.silent_looks.load(Relaxed).saturating_add(1) > allowed
    }
}

impl Visit {
    pub fn connected(&mut self, handshake: Duration) {
        let took_us = (handshake.as_micros() as u64).max(2);
        let quicker = |least_us| (least_us == 0 || took_us < least_us).then_some(took_us);
        let _ = self.node.handshake_us.fetch_update(Relaxed, Relaxed, quicker);
        let mut visitors = lock(&self.node.visitors);
        let waker = visitors.remove(&self.key).expect("a visit is listed until it is dropped");
        self.key.0 = true;
        visitors.insert(self.key, waker);
    }

    pub fn heard(&self) {
        self.node.is_heard.store(true, Relaxed);
    }

    pub fn set_waiting(&mut self, is_waiting: bool) {
        match (std::mem::replace(&mut self.is_waiting, is_waiting), is_waiting) {
            (false, true) => _ = self.node.waiting.fetch_add(1, Relaxed),
            (true, false) => _ = self.node.waiting.fetch_sub(1, Relaxed),
            _ => {}
        }
    }

    /// If so, the caller must send one.
    pub fn takes_ping(&self) -> bool {
        self.node.wants_ping.load(Relaxed) && self.node.wants_ping.swap(false, Relaxed)
    }

    pub fn is_alive(&self) -> bool {
        self.node.handshake_us.load(Relaxed) > 0 && self.node.silent_looks.load(Relaxed) < SILENT_LOOKS
    }

    pub fn ignore_verdict(&mut self) {
        self.verdicts = self.node.verdicts.load(Relaxed);
    }

    pub fn is_lost(&self) -> bool {
        self.node.verdicts.load(Relaxed) != self.verdicts
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.set_waiting(false);
        lock(&self.node.visitors).remove(&self.key);
    }
}

/// Nothing under these locks can be left half done.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waiting_at(watch: &mut Watch, url: &str, handshake_ms: u64) -> Visit {
        let mut visit = watch.visit(url, Waker::noop());
        visit.connected(Duration::from_millis(handshake_ms));
        visit.set_waiting(true);
        visit
    }

    /// How many looks it takes to lose `silent`, while `alive` answer their pings and nothing else.
    fn looks_until_lost(watch: &mut Watch, silent: &Visit, alive: &[&Visit]) -> Option<u32> {
        (1..100).find(|_| {
            alive.iter().filter(|visit| visit.takes_ping()).for_each(|visit| visit.heard());
            watch.look();
            assert!(alive.iter().all(|visit| !visit.is_lost()));
            silent.is_lost()
        })
    }

    #[test]
    fn a_silent_node_is_lost_for_all_its_sessions_and_a_slow_one_for_none() {
        let mut watch = Watch::default();
        let [first, mut idle, slow] = ["a", "a", "b"].map(|url| waiting_at(&mut watch, url, 0));
        idle.set_waiting(false);
        assert_eq!(looks_until_lost(&mut watch, &first, &[&slow]), Some(4));
        assert!(idle.is_lost());
    }

    #[test]
    fn a_far_node_gets_longer_and_so_does_one_that_follows_a_verdict() {
        let mut watch = Watch::default();
        for expected in [12, 24] {
            let far = waiting_at(&mut watch, "a", 200);
            assert_eq!(looks_until_lost(&mut watch, &far, &[]), Some(expected));
        }
    }

    #[test]
    fn nobody_moves_when_every_node_is_silent_or_nothing_is_owed() {
        let mut watch = Watch::default();
        let [mut first, second] = ["a", "b"].map(|url| waiting_at(&mut watch, url, 0));
        assert_eq!(looks_until_lost(&mut watch, &first, &[]), None);
        drop(second);
        first.set_waiting(false);
        assert_eq!(looks_until_lost(&mut watch, &first, &[]), None);
    }
}

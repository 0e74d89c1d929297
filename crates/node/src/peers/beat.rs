//! Lets a node's tasks, answers and mail share one write to each other node.
//!
//! A write costs both machines and the network about the same whatever it holds. Replication has few links, which are on every
//! task's way, so it is written at once. So is the mail that moves an anchor. All else is spread thinly over all links, and is written in *sweeps*: one write to each
//! link that has anything. Each sweep earns a pause, in which the next one gathers. A node that sends little, or over a network
//! with room, has served its pause before it sends again, and holds nothing back. See journal/530-one-write-for-each-beat.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use unzoned_cell::{NodeId, Time};

use super::outbox::Outbox;
use crate::threads::SpawnOwn;
use crate::{clock, priority};

/// On the quickest network, sweeps make one write in this time. That takes about a third of a core at the two ends.
const PAUSE_PER_WRITE: Duration = Duration::from_micros(50);
/// A sweep of this many links earns so many times as long as a round trip spends in queues, and one of fewer links less. So the
/// fuller the network is, the less it is asked to carry. Mere distance earns nothing.
const BROAD_SWEEP: u32 = 8;
const TIMES_QUEUED: u32 = 2;
const LONGEST_PAUSE: Duration = Duration::from_millis(16);
/// But on a full network a sweep of many links may earn this much for each, up to that. Those writes would otherwise be half of
/// a node's packets. See journal/701-full-size-again.md.
const WHEN_FULL: (Duration, Duration) = (Duration::from_micros(350), Duration::from_millis(50));
/// Sweeps may run this far ahead of their pauses. A shorter wait would cost a wake-up, and gather next to nothing.
const SLACK: Duration = Duration::from_millis(1);
/// A link's quickest round trip counts as this much longer at each echo, in case its way has changed.
const FORGETTING: Duration = Duration::from_micros(5);

#[derive(Default)]
pub struct Beat {
    state: Mutex<State>,
    wanted: Condvar,
}

#[derive(Default)]
struct State {
    held: Vec<Arc<Outbox>>,
    pace: Pace,
}

impl Beat {
    /// Its thread makes the sweeps that no sender does, and never ends.
    pub fn start() -> std::io::Result<Arc<Beat>> {
        let beat = Arc::<Beat>::default();
        let ours = beat.clone();
        std::thread::Builder::new().name("peers-beat".into()).spawn_own(move || ours.run())?;
        Ok(beat)
    }

    /// Has these written with the next sweep. If that is due and the caller `may_write`, returns those that it must [`Outbox::release`].
    pub fn join(&self, outboxes: &mut Vec<Arc<Outbox>>, may_write: bool) -> Vec<Arc<Outbox>> {
        outboxes.retain(|outbox| outbox.hold());
        if outboxes.is_empty() {
            return Vec::new();
        }
        let (now, mut state) = (clock::time(), self.state.lock());
        state.held.append(outboxes);
        if may_write && state.pace.wait(now).is_zero() {
            return state.sweep(now);
        }
        drop(state);
        self.wanted.notify_one();
        Vec::new()
    }

    pub fn note_round_trip(&self, to: NodeId, took: Duration) {
        self.state.lock().pace.note_round_trip(to, took);
    }

    fn run(&self) {
        priority::wake_promptly();
        let mut state = self.state.lock();
        loop {
            let now = clock::time();
            let wait = state.pace.wait(now);
            if !wait.is_zero() {
                // Even with nothing held. On a busy node there will be by then, and no sender has to wake this thread.
                MutexGuard::unlocked(&mut state, || std::thread::sleep(wait));
            } else if state.held.is_empty() {
                self.wanted.wait(&mut state);
            } else {
                let swept = state.sweep(now);
                MutexGuard::unlocked(&mut state, || swept.iter().for_each(|outbox| outbox.release()));
            }
        }
    }
}

impl State {
    fn sweep(&mut self, now: Time) -> Vec<Arc<Outbox>> {
        // A write for replication takes along all that was held.
        self.pace.note_sweep(now, self.held.iter().filter(|outbox| !outbox.is_empty()).count() as u32);
        std::mem::take(&mut self.held)
    }
}

#[derive(Default)]
struct Pace {
    quickest: BTreeMap<NodeId, Duration>,
    /// By how much round trips exceed those. It is about the median, which one sick node does not move far.
    queued: Duration,
    /// When the pauses of all sweeps so far will have been served.
    served_at: Time,
}

impl Pace {
    fn note_round_trip(&mut self, to: NodeId, took: Duration) {
        let quickest = self.quickest.entry(to).or_insert(took);
        *quickest = took.min(*quickest + FORGETTING);
        let step = (self.queued / 16).max(Duration::from_micros(50));
        self.queued = (took - *quickest).clamp(self.queued.saturating_sub(step), self.queued + step);
    }

    fn note_sweep(&mut self, now: Time, writes: u32) {
        let for_the_network = self.queued * TIMES_QUEUED * writes.min(BROAD_SWEEP) / BROAD_SWEEP;
        let longest = (WHEN_FULL.0 * writes).clamp(LONGEST_PAUSE, WHEN_FULL.1);
        let pause = for_the_network.min(longest).max((PAUSE_PER_WRITE * writes).min(LONGEST_PAUSE));
        self.served_at = self.served_at.max(now) + pause;
    }

    /// Until the next sweep may be made.
    fn wait(&self, now: Time) -> Duration {
        self.served_at - (now + SLACK)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Sends a second's packets, evenly and to each link in turn. Returns the writes, and the longest wait in µs.
    /// Each of the nodes that are probed has a quickest round trip, and a usual one.
    fn send(packets: u64, links: u64, round_trips_us: &[[u64; 2]]) -> (usize, u64) {
        let (mut pace, mut held, mut writes, mut longest_us) = (Pace::default(), BTreeSet::new(), 0, 0);
        for echo in 0..100 {
            for (node, took_us) in (0..).zip(round_trips_us) {
                pace.note_round_trip(NodeId(node), Duration::from_micros(took_us[echo.min(1)]));
            }
        }
        for packet in 0..packets {
            let now = Time(packet * 1_000_000 / packets);
            held.insert(packet % links);
            longest_us = longest_us.max(pace.wait(now).as_micros() as u64);
            if pace.wait(now).is_zero() {
                pace.note_sweep(now, held.len() as u32);
                writes += std::mem::take(&mut held).len();
            }
        }
        (writes, longest_us)
    }

    #[test]
    fn nothing_is_held_back_on_a_network_with_room_however_far_or_by_a_quiet_node() {
        assert_eq!(send(15_000, 79, &[[200, 300], [20_000, 20_200]]), (15_000, 0));
        assert_eq!(send(500, 11, &[[1000, 4000]]), (500, 0));
    }

    #[test]
    fn a_busy_node_writes_to_each_link_once_in_twice_the_time_that_round_trips_queue_whatever_one_sick_node_takes()
     {
        for third_us in [5000, 900_000] {
            let (writes, longest_us) = send(20_000, 11, &[[1000, 5000], [1000, 5000], [1000, third_us]]);
            assert!((1350..1700).contains(&writes) && longest_us < 9000, "{writes}, {longest_us}");
        }
    }

    #[test]
    fn a_large_cluster_makes_a_bounded_number_of_writes_and_no_packet_waits_long() {
        let (writes, longest_us) = send(100_000, 79, &[]);
        assert!(writes < 20_100 && longest_us < 4000, "{writes}, {longest_us}");
        assert!(send(100_000, 999, &[]).1 <= LONGEST_PAUSE.as_micros() as u64);
        assert!(send(100_000, 999, &[[1000, 900_000]]).1 <= WHEN_FULL.1.as_micros() as u64);
    }

    #[test]
    fn on_a_full_network_only_a_node_with_many_links_pauses_for_longer() {
        let [few, many] = [39, 149].map(|links| send(20_000, links, &[[1000, 30_000]; 3]));
        assert!(few.1 <= 16_000 && many.1 > 40_000 && many.0 < 4000, "{few:?}, {many:?}");
    }

    #[tokio::test]
    async fn what_is_held_is_passed_on_though_nothing_more_is_sent() {
        let (beat, outbox) = (Beat::start().unwrap(), Arc::<Outbox>::default());
        for may_write in [true, false, true] {
            let mut passed_on = std::pin::pin!(outbox.wait());
            assert!(futures_util::poll!(&mut passed_on).is_pending());
            beat.state.lock().pace.served_at = clock::time() + LONGEST_PAUSE;
            outbox.push(b"frame", false);
            beat.join(&mut vec![outbox.clone(); 2], may_write).iter().for_each(|outbox| outbox.release());
            passed_on.await;
            assert_eq!(outbox.take(), ["frame"]);
        }
    }
}

//! The threads that run a node's gateways: as few as the load needs.
//!
//! A round costs a wake-up, and a write for each node that it has packets for, however few tasks it holds. Gateways
//! on one thread share those. So all start on the first thread. One that is nearly full gives each of its gateways
//! a thread of its own, and two that would fit on one are joined again.
//!
//! A thread that works always has the gateway of its own number, and is woken through that one's mailbox.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use unzoned_cell::Time;

use super::{Shard, rounds};
use crate::board::POST_INTERVAL;
use crate::clock;
use crate::peers::Sender;
use crate::process::Fatal;
use crate::router::Router;
use crate::threads::SpawnOwn;

/// A thread gives its gateways away once it has been awake for this share of so short a time.
const FULL: (f32, Duration) = (0.85, Duration::from_millis(20));
/// Two are joined if together they have been awake for less than this share of this time.
const FITTING: (f32, Duration) = (0.6, Duration::from_millis(250));

struct Pool {
    threads: Mutex<Vec<Slot>>,
    router: Arc<Router>,
    /// The least that a round lasts. What arrives meanwhile travels together, and shares every wake-up and
    /// system call from here to the disk.
    round: Duration,
    fatal: Fatal,
}

#[derive(Default)]
struct Slot {
    /// `None` until the thread is first needed.
    handover: Option<mpsc::Sender<Shard>>,
    /// The share of its time for which it is awake. `None` while it has no gateway.
    load: Option<f32>,
}

struct Worker {
    number: usize,
    pool: Arc<Pool>,
    handed: Receiver<Shard>,
    shards: Vec<Shard>,
    lately: Stopwatch,
    steadily: Stopwatch,
}

/// Runs the gateways for ever. They are in the order of their numbers.
pub fn start(shards: Vec<Shard>, router: Arc<Router>, round: Duration, fatal: Fatal) -> anyhow::Result<()> {
    let threads = Mutex::new(shards.iter().map(|_| Slot::default()).collect());
    let pool = Arc::new(Pool { threads, router, round, fatal });
    let first = &mut pool.threads.lock()[0];
    pool.start_thread(0, first).context("cannot start a thread: raise this user's limit on processes")?;
    shards.into_iter().for_each(|shard| first.give(shard, 0.0));
    Ok(())
}

impl Pool {
    fn start_thread(self: &Arc<Pool>, number: usize, slot: &mut Slot) -> std::io::Result<()> {
        if slot.handover.is_none() {
            let ((handover, handed), (shards, lately, steadily)) = (mpsc::channel(), Default::default());
            let mut worker = Worker { number, pool: self.clone(), handed, shards, lately, steadily };
            let work = move || worker.run().unwrap_or_else(|error| worker.pool.fatal.raise(error));
            thread::Builder::new().name(format!("gateway-{number}")).spawn_own(work)?;
            slot.handover = Some(handover);
        }
        Ok(())
    }
}

impl Slot {
    fn give(&mut self, shard: Shard, load: f32) {
        *self.load.get_or_insert(0.0) += load;
        // A thread ends only as it stops the node.
        _ = self.handover.as_ref().expect("the thread has been started").send(shard);
    }
}

impl Worker {
    /// Returns only if the operating system fails it.
    fn run(&mut self) -> anyhow::Result<()> {
        let (mut packets, mut post_at, mut reads) = (Vec::new(), clock::time(), true);
        let mut round_ends = post_at;
        loop {
            if self.shards.is_empty() {
                self.shards.push(self.handed.recv()?);
                (self.lately, self.steadily) = Default::default();
            }
            self.shards.extend(self.handed.try_iter());

            let began = clock::now();
            self.shards.iter_mut().try_for_each(|shard| shard.gather(reads, &mut packets))?;
            self.pool.router.send(&mut packets, Sender::Other);
            let now = clock::now();
            self.shards.iter_mut().for_each(|shard| shard.answer(now));
            if now.time >= post_at {
                post_at = now.time + POST_INTERVAL;
                self.shards.iter_mut().for_each(|shard| shard.tidy_up(now));
            }

            self.balance(began.time, clock::time());
            if reads {
                let connections = self.shards.iter().map(Shard::connections).sum();
                let are_eager = self.shards.iter().any(Shard::has_eager_clients);
                round_ends = rounds::end(began, self.pool.round, connections, are_eager);
            }
            reads = self.rest(began.time, round_ends, post_at)?;
        }
    }

    fn balance(&mut self, began: Time, now: Time) {
        let lately = self.lately.lap(began, now, FULL.1);
        let steadily = self.steadily.lap(began, now, FITTING.1);
        if lately.is_some_and(|load| load > FULL.0) && self.shards.len() > 1 {
            self.scatter();
        } else if let Some(load) = steadily {
            let mut threads = self.pool.threads.lock();
            let host = host_for(load, &threads[..self.number]);
            threads[self.number].load = host.is_none().then_some(load);
            let Some(host) = host else { return };
            self.shards.extend(self.handed.try_iter());
            let each = load / self.shards.len() as f32;
            self.shards.drain(..).for_each(|shard| threads[host].give(shard, each));
            self.pool.router.gateways[host].wake();
        }
    }

    /// Each thread counts as full until it has been timed. A gateway for which there is no thread stays here.
    fn scatter(&mut self) {
        let mut threads = self.pool.threads.lock();
        (threads[self.number].load, self.steadily) = (Some(1.0), Stopwatch::default());
        for shard in std::mem::take(&mut self.shards) {
            let number = shard.number();
            if number != self.number && self.pool.start_thread(number, &mut threads[number]).is_ok() {
                threads[number].give(shard, 1.0);
            } else {
                self.shards.push(shard);
            }
        }
    }

    /// Returns when the next turn is due, and says whether that begins a round.
    fn rest(&mut self, began: Time, round_ends: Time, post_at: Time) -> anyhow::Result<bool> {
        // This turn may have taken the wake-up that came with them.
        self.shards.extend(self.handed.try_iter());
        if self.shards.is_empty() || self.shards.iter().any(|shard| shard.has_input(began)) {
            return Ok(true);
        }
        if self.await_answers(rounds::for_answers(began, round_ends, self.pool.round), round_ends) {
            return Ok(false);
        }
        thread::sleep(round_ends - clock::time());
        let now = clock::time();
        if self.shards.iter().all(|shard| shard.doze(now)) {
            let timeout = self.shards.iter().filter_map(Shard::wake_at).fold(post_at, Time::min) - now;
            let mut all =
                Vec::from_iter(self.shards.iter().map(|it| PollFd::new(it.sockets(), PollFlags::IN)));
            match poll(&mut all, Some(&timeout.try_into()?)) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(error).context("cannot wait for players' sockets"),
            }
        }
        Ok(true)
    }

    /// Returns true within the `window` if there is mail by then.
    fn await_answers(&self, window: Range<Time>, round_ends: Time) -> bool {
        while clock::time().max(window.start) < window.end {
            if self.shards.iter().any(|shard| shard.mailbox().expect_mail(window.end)) {
                thread::sleep(window.start - clock::time());
                return true;
            }
            thread::park_timeout(round_ends - clock::time());
        }
        false
    }
}

/// The first of these threads that works, and has room for this much more.
fn host_for(load: f32, threads: &[Slot]) -> Option<usize> {
    threads.iter().position(|thread| thread.load.is_some_and(|theirs| theirs + load < FITTING.0))
}

/// Finds for what share of its time a thread is awake.
#[derive(Default)]
struct Stopwatch {
    since: Option<Time>,
    awake: Duration,
}

impl Stopwatch {
    /// Takes one round. Once in each `window` it returns the share, and starts again.
    fn lap(&mut self, began: Time, now: Time, window: Duration) -> Option<f32> {
        self.awake += now - began;
        let length = now - *self.since.get_or_insert(began);
        let fresh = Stopwatch { since: Some(now), awake: Duration::ZERO };
        (length >= window).then(|| std::mem::replace(self, fresh).awake.div_duration_f32(length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateways_join_the_first_thread_that_works_and_has_room() {
        let threads = [Some(0.5), None, Some(0.3), Some(0.0)].map(|load| Slot { handover: None, load });
        let hosts = [0.05, 0.2, 0.5, 0.7].map(|load| host_for(load, &threads));
        assert_eq!(hosts, [Some(0), Some(2), Some(3), None]);
    }

    #[test]
    fn a_threads_load_is_its_share_of_time_awake_in_the_last_window_alone() {
        let mut stopwatch = Stopwatch::default();
        let rounds = [(0, 10), (60, 100), (150, 160), (185, 200)];
        let loads = rounds.map(|(from, to)| stopwatch.lap(Time(from), Time(to), Duration::from_micros(100)));
        assert_eq!(loads, [None, Some(0.5), None, Some(0.25)]);
    }
}

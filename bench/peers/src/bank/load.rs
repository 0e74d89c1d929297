//! The closed loop: each client takes the script's next transfer, and tries it until it commits.
//!
//! Each thread has its own event loop, connections and tally, and shares only the number of the next transfer.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Runtime;

use super::workload::{Ledger, Script, Transfer};
use crate::machine::{Waits, cores};

/// How long the last transfers of a step may take before the system counts as stuck.
const PATIENCE: Duration = Duration::from_secs(60);
const LOGINS_AT_ONCE: usize = 32;
/// With this many clients, an idle thread sleeps for a [`NAP`] whatever arrives. That adds little to their waits,
/// and a wake-up for each answer would take cores from the servers.
const CLIENTS_TO_NAP: usize = 2048;
const NAP: Duration = Duration::from_micros(300);

thread_local!(static NAPS: Cell<bool> = const { Cell::new(false) });

pub type Counters = BTreeMap<String, u64>;
/// Reads counters, when the window opens and when it closes.
pub type Gauge<'a> = dyn Fn() -> Result<Counters> + 'a;

/// A spell of load from a fixed number of clients.
pub struct Step<'a> {
    pub script: &'a Script,
    /// The number of the next transfer to take.
    pub next: &'a AtomicU64,
    pub clients: usize,
    /// How many transfers each sends before it waits for their answers.
    pub in_flight: u64,
    pub warm_up: Duration,
    pub window: Duration,
}

pub struct Tally {
    /// Every transfer, in the warm-up too.
    pub ledger: Ledger,
    /// Commits in each second from the start of the warm-up.
    pub by_second: Vec<u64>,
    /// Transfers that committed inside the window.
    pub committed: u64,
    /// The failed attempts of those.
    pub retries: u64,
    /// From first attempt to commit. Those that ended after the window are here too, so that starving a
    /// client does not hide it.
    pub waits: Waits,
    /// How far the gauge's counters rose inside the window.
    pub counted: Counters,
}

/// One client's connection.
pub trait Teller: Send {
    /// Sends these at once, each as a request of its own, and tries until all have committed. Returns how many attempts failed.
    async fn commit(&mut self, transfers: &[Transfer]) -> Result<u64>;
}

/// Clients keep their connections from one step to the next. They are dealt to the threads in turn.
pub struct Clients<T>(Vec<(Vec<T>, Runtime)>);

impl<T: Teller> Clients<T> {
    pub fn new() -> Result<Clients<T>> {
        let shard = |_| {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_all().on_thread_park(|| thread::sleep(NAP * NAPS.get().into()));
            Ok((Vec::new(), builder.build()?))
        };
        Ok(Clients((0..cores().div_ceil(2)).map(shard).collect::<Result<_>>()?))
    }

    /// `connect` is given the number of each client that is missing.
    pub fn run(
        &mut self,
        step: &Step,
        gauge: &Gauge,
        connect: impl AsyncFn(usize) -> Result<T> + Sync,
    ) -> Result<Tally> {
        let threads = self.0.len();
        let numbers = |thread: usize| (thread..step.clients).step_by(threads);
        let log_in = async |thread, tellers: &mut Vec<T>| {
            tellers.truncate(numbers(thread).len());
            let missing = stream::iter(numbers(thread).skip(tellers.len())).map(|number| connect(number));
            tellers.extend(missing.buffered(LOGINS_AT_ONCE).try_collect::<Vec<T>>().await?);
            Ok(())
        };
        self.on_every_thread(log_in, || Ok(()))?;

        let began = Instant::now();
        let (opens, closes) = (began + step.warm_up, began + step.warm_up + step.window);
        let play = async |thread, tellers: &mut Vec<T>| {
            NAPS.set(step.clients >= CLIENTS_TO_NAP);
            let tally = RefCell::new(Tally::new(step));
            let clients =
                numbers(thread).zip(tellers).map(|(number, it)| client(number, it, step, began, &tally));
            let all = clients.collect::<FuturesUnordered<_>>().try_collect::<()>();
            // Under the budget of one task, the clients would be polled in vain whenever it runs out.
            let all = tokio::time::timeout_at((closes + PATIENCE).into(), tokio::task::unconstrained(all));
            all.await.context("some transfers never committed")??;
            Ok(tally.into_inner())
        };
        let read_at = |at: Instant| {
            thread::sleep(at.saturating_duration_since(Instant::now()));
            gauge()
        };
        let (tallies, (before, after)) =
            self.on_every_thread(play, || Ok((read_at(opens)?, read_at(closes)?)))?;

        let mut total = Tally::new(step);
        tallies.into_iter().for_each(|tally| total.absorb(tally));
        for (name, count) in after {
            let rise = count.saturating_sub(before.get(&name).copied().unwrap_or(0));
            total.counted.extend((rise > 0).then_some((name, rise)));
        }
        Ok(total)
    }

    fn on_every_thread<R: Send, M>(
        &mut self,
        work: impl AsyncFn(usize, &mut Vec<T>) -> Result<R> + Sync,
        meanwhile: impl FnOnce() -> Result<M>,
    ) -> Result<(Vec<R>, M)> {
        thread::scope(|scope| {
            let (work, mut threads) = (&work, Vec::new());
            for (thread, (tellers, runtime)) in self.0.iter_mut().enumerate() {
                threads.push(scope.spawn(move || runtime.block_on(work(thread, tellers))));
            }
            let seen = meanwhile();
            let results = threads.into_iter().map(|thread| thread.join().expect("no client panics"));
            Ok((results.collect::<Result<_>>()?, seen?))
        })
    }
}

async fn client(
    number: usize,
    teller: &mut impl Teller,
    step: &Step<'_>,
    began: Instant,
    tally: &RefCell<Tally>,
) -> Result<()> {
    let window = step.warm_up..step.warm_up + step.window;
    let (mut now, mut transfers) = (began.elapsed(), Vec::new());
    while now < window.end {
        let first = step.next.fetch_add(step.in_flight, Ordering::Relaxed);
        transfers.extend((first..first + step.in_flight).map(|at| step.script.get(at, number)));
        let retries = teller.commit(&transfers).await?;
        let sent = std::mem::replace(&mut now, began.elapsed());
        let mut tally = tally.borrow_mut();
        for transfer in transfers.drain(..) {
            tally.ledger.apply(transfer);
            tally.by_second.get_mut(now.as_secs() as usize).into_iter().for_each(|commits| *commits += 1);
            if now >= window.start {
                tally.waits.add(now - sent);
            }
        }
        if window.contains(&now) {
            tally.committed += step.in_flight;
            tally.retries += retries;
        }
    }
    Ok(())
}

impl Tally {
    fn new(step: &Step) -> Tally {
        Tally {
            ledger: step.script.ledger(),
            by_second: vec![0; (step.warm_up + step.window).as_secs() as usize],
            committed: 0,
            retries: 0,
            waits: Waits::default(),
            counted: Counters::new(),
        }
    }

    fn absorb(&mut self, other: Tally) {
        self.ledger.absorb(&other.ledger);
        self.by_second.iter_mut().zip(other.by_second).for_each(|(commits, more)| *commits += more);
        self.committed += other.committed;
        self.retries += other.retries;
        self.waits.absorb(other.waits.buckets());
    }
}

//! Tasks that are hard on the runtime: they make up names as they go, never settle, or set timers by the thousand.

use std::cell::Cell;
use std::time::Duration;

use unzoned_api::prelude::*;
use unzoned_api::{Handlers, code};
use unzoned_check::{Mark, Reply};

use crate::World;
use crate::game::{Witness, chase, named, require};
use crate::workload::Order;

#[derive(Clone, Copy, Debug)]
pub enum Unruly {
    /// Creates this many objects, named after a minted key, random numbers and the time.
    Christen(usize),
    /// The same, and prefetches their names first.
    ChristenAtOnce(usize),
    /// Asks for another object at each attempt.
    Wander,
    WanderLater,
    /// Sets this many timers, spread over so many milliseconds after the first.
    Flood {
        timers: u64,
        after_ms: u64,
        spread_ms: u64,
    },
    /// Commits only if that many of the account's timers have run.
    Count(u64),
    /// Finds this many lists one after another, and the same ones in every attempt.
    Chase(u8),
    /// Cancels the timers that the account's last such task set, and sets this many for next year.
    Renew(usize),
    /// Writes the tome with this number, of nearly a megabyte.
    Pen(u8),
    /// Prefetches this many tomes for reading or writing, and decodes them. That counts as a timer's run.
    Study {
        tomes: u8,
        writes: bool,
        later: bool,
    },
    /// Reads the same tokens in every attempt, in another order each time, as from a `HashSet`.
    Browse,
}

#[derive(Object, Codec, Clone)]
struct Token;

#[derive(Object, Codec, Clone)]
struct Tally(u64);

#[derive(Object, Codec, Clone)]
struct Leases(Vec<TimerHandle>);

#[derive(Object, Codec, Clone)]
struct Tome(u64, String);

pub(crate) fn add_to(handlers: Handlers) -> Handlers {
    let handlers = handlers.task(renew).task(christen_at_once).task(pen).task(study).task(browse);
    handlers.task(christen).task(wander).task(wander_later).task(flood).task(count).scheduled(tick)
}

/// Whether a correct runtime may reject this task so.
pub(crate) fn may_be_rejected(task: &str, why: &str) -> bool {
    matches!((task, why), ("wander", code::UNSETTLED) | ("flood" | "renew", code::OVER_QUOTA))
}

pub(crate) fn order(mark: Mark, task: Unruly) -> Order {
    match task {
        Unruly::Christen(names) => Order::new(mark, christen(mark, names), &[named("font", 0)]),
        Unruly::ChristenAtOnce(names) => Order::new(mark, christen_at_once(mark, names), &[named("font", 0)]),
        Unruly::Wander => Order::new(mark, wander(mark), &[]),
        Unruly::WanderLater => Order::new(mark, wander_later(mark), &[]),
        Unruly::Flood { timers, after_ms, spread_ms } => {
            Order::new(mark, flood(mark, timers, after_ms, spread_ms), &[])
        }
        Unruly::Count(expected) => Order::new(mark, count(mark, expected), &[]),
        Unruly::Chase(hops) => Order::new(mark, chase(mark, 0, 1000, hops), &[]),
        Unruly::Renew(timers) => Order::new(mark, renew(mark, timers), &[]),
        Unruly::Pen(number) => Order::new(mark, pen(mark, number), &[]),
        Unruly::Study { tomes, writes, later } => Order::new(mark, study(mark, tomes, writes, later), &[]),
        Unruly::Browse => Order::new(mark, browse(mark), &[]),
    }
}

impl World {
    pub fn send_unruly(&mut self, player: usize, task: Unruly) -> Mark {
        self.submit(player, |mark| order(mark, task))
    }
}

/// If a minted key were ever given out twice, the second task would find its token's name taken.
#[task]
fn christen(tx: &mut Tx, mark: Mark, names: usize) -> Result<Reply> {
    create_tokens(tx, mark, names, false)
}

#[task]
fn christen_at_once(tx: &mut Tx, mark: Mark, names: usize) -> Result<Reply> {
    create_tokens(tx, mark, names, true)
}

fn create_tokens(tx: &mut Tx, mark: Mark, names: usize, prefetches: bool) -> Result<Reply> {
    let minted = tx.insert(Token)?;
    let name = |n| match n % 3 {
        0 => format!("{n}-{}", minted.name()),
        1 => format!("{mark}-{}", tx.rng().random::<u64>()),
        _ => format!("{mark}-{n}-{}", tx.now_ms()),
    };
    let tokens = Vec::from_iter((0..names).map(name).map(Ref::<Token>::named));
    if prefetches {
        tx.prefetch(tokens.iter().map(Ref::for_write))?;
    }
    tokens.iter().try_for_each(|token| tx.create(token, Token))?;
    let mut witness = Witness::new(tx, mark);
    witness.append(&named("font", 0), |_| ())?;
    Ok(witness.notes)
}

#[task]
fn wander(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    thread_local!(static ATTEMPTS: Cell<u64> = const { Cell::new(0) });
    tx.exists(Ref::<Token>::named(ATTEMPTS.replace(ATTEMPTS.get() + 1)))?;
    Ok(Witness::new(tx, mark).notes)
}

#[task]
fn browse(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    thread_local!(static ATTEMPTS: Cell<u64> = const { Cell::new(0) });
    let first = ATTEMPTS.replace(ATTEMPTS.get() + 7);
    (0..16)
        .try_for_each(|n| tx.exists(Ref::<Token>::named(format!("shelf-{}", (first + n) % 16))).map(drop))?;
    Ok(Witness::new(tx, mark).notes)
}

#[task]
fn pen(tx: &mut Tx, mark: Mark, number: u8) -> Result<Reply> {
    let tome = Ref::<Tome>::named(number);
    match tx.try_write(&tome)? {
        Some(mut tome) => tome.0 += 1,
        None => tx.create(&tome, Tome(0, "a".repeat(900_000)))?,
    }
    Ok(Witness::new(tx, mark).notes)
}

#[task]
fn study(tx: &mut Tx, mark: Mark, tomes: u8, writes: bool, later: bool) -> Result<Reply> {
    if later {
        tx.schedule(study(mark, tomes, writes, false))?;
        return Ok(Witness::new(tx, mark).notes);
    }
    let tomes = Vec::from_iter((0..tomes).map(Ref::<Tome>::named));
    tx.prefetch(tomes.iter().map(if writes { Ref::for_write } else { Ref::for_read }))?;
    tomes
        .iter()
        .try_for_each(|tome| if writes { tx.write(tome).map(drop) } else { tx.read(tome).map(drop) })?;
    add_to_tally(tx)?;
    Ok(Witness::new(tx, mark).notes)
}

#[task]
fn wander_later(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    tx.schedule(wander(mark))?;
    Ok(Witness::new(tx, mark).notes)
}

#[task]
fn flood(tx: &mut Tx, mark: Mark, timers: u64, after_ms: u64, spread_ms: u64) -> Result<Reply> {
    for _ in 0..timers {
        let delay = Duration::from_millis(after_ms + tx.rng().random_range(0..=spread_ms));
        tx.schedule_after(delay, tick())?;
    }
    Ok(Witness::new(tx, mark).notes)
}

#[task]
fn renew(tx: &mut Tx, mark: Mark, timers: usize) -> Result<Reply> {
    let (mine, year) = (Ref::<Leases>::named(tx.caller()), Duration::from_secs(365 * 24 * 3600));
    if tx.try_write(&mine)?.is_none() {
        tx.create(&mine, Leases(Vec::new()))?;
    }
    let new = (0..timers).map(|_| tx.schedule_after(year, tick())).collect::<Result<_>>()?;
    let old = std::mem::replace(&mut tx.write(mine)?.0, new);
    old.iter().try_for_each(|timer| tx.cancel(timer).map(drop))?;
    Ok(Witness::new(tx, mark).notes)
}

#[task]
pub fn tick(tx: &mut Tx) -> Result<()> {
    add_to_tally(tx)
}

fn add_to_tally(tx: &Tx) -> Result<()> {
    let tally = Ref::<Tally>::named(tx.caller());
    match tx.try_write(&tally)? {
        Some(mut tally) => tally.0 += 1,
        None => tx.create(tally.clone(), Tally(1))?,
    }
    Ok(())
}

#[task]
fn count(tx: &mut Tx, mark: Mark, expected: u64) -> Result<Reply> {
    let runs = tx.try_read(Ref::<Tally>::named(tx.caller()))?.map_or(0, |tally| tally.0);
    require(runs == expected, || format!("{runs} timers have run, and not {expected}"))?;
    Ok(Witness::new(tx, mark).notes)
}

//! Small objects, and the ways to use one or many.

use std::time::Duration;

use unzoned::prelude::*;

use crate::compute_for;

#[derive(Object, Codec, Clone, Default)]
pub struct Counter {
    value: u64,
}

pub fn increment(tx: &Tx, counter: Ref<Counter>) -> Result<()> {
    if tx.try_write(&counter)?.is_none() {
        tx.create(&counter, Counter::default())?;
    }
    tx.write(counter)?.value += 1;
    Ok(())
}

fn value(tx: &Tx, counter: Ref<Counter>) -> Result<u64> {
    Ok(tx.try_read(counter)?.map_or(0, |it| it.value))
}

/// Finds its objects one by one.
fn sum(tx: &Tx, from: u32, count: u32) -> Result<u64> {
    (from..from + count).map(|name| value(tx, Ref::named(name))).sum()
}

#[task]
fn add(tx: &mut Tx, counter: Ref<Counter>) -> Result<()> {
    increment(tx, counter)
}

/// Finds its objects one by one.
#[task]
fn add_each(tx: &mut Tx, names: Vec<String>) -> Result<()> {
    names.into_iter().try_for_each(|name| increment(tx, Ref::named(name)))
}

#[task]
fn count(tx: &mut Tx, counter: Ref<Counter>) -> Result<u64> {
    value(tx, counter)
}

#[task]
fn total(tx: &Tx, from: u32, count: u32) -> Result<u64> {
    sum(tx, from, count)
}

#[task]
fn total_of(tx: &Tx, counters: Vec<Ref<Counter>>) -> Result<u64> {
    counters.into_iter().map(|it| value(tx, it)).sum()
}

/// Picks an object by the pointer's value, as a ranking's top does, and then goes through many.
#[task]
fn search(tx: &mut Tx, pointer: Ref<Counter>, count: u32) -> Result<u64> {
    increment(tx, Ref::named(format!("picked-{}", value(tx, pointer)?)))?;
    sum(tx, 1, count)
}

/// Names the boss, and does not touch it unless it `hits`.
#[task]
fn strike(tx: &mut Tx, boss: Ref<Counter>, hits: bool) -> Result<()> {
    if hits {
        increment(tx, boss)?;
    }
    increment(tx, Ref::named(tx.caller()))
}

fn rate(tx: &Tx, counter: Ref<Counter>, ms: u64) -> Result<()> {
    compute_for(Duration::from_millis(ms));
    increment(tx, counter)
}

pub fn install(game: Game) -> Game {
    game.task(add)
        .task(add_each)
        .task(count)
        .task(total)
        .task(total_of)
        .task(search)
        .task(strike)
        .live_query(live::anyone, total)
        .watch(watch::anyone, |it: &Counter| it.value)
        .sweep("rate-in-1-ms", |tx, counter| rate(tx, counter, 1))
        .sweep("rate-in-10-ms", |tx, counter| rate(tx, counter, 10))
}

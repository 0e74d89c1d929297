//! Timers that are due together, and zones that tick.

use std::time::Duration;

use unzoned::prelude::*;

use crate::compute_for;
use crate::counters::{Counter, increment};

#[task]
fn ring(tx: &mut Tx, name: String) -> Result<()> {
    increment(tx, Ref::named(name))?;
    compute_for(Duration::from_micros(200));
    Ok(())
}

#[task]
fn set_timers(tx: &mut Tx, counter: String, count: u32, due_ms: u64) -> Result<()> {
    let wait = Duration::from_millis(due_ms.saturating_sub(tx.now_ms()));
    (0..count).try_for_each(|_| tx.schedule_after(wait, ring(counter.clone())).map(drop))
}

#[task]
fn tick(tx: &mut Tx, zone: Ref<Counter>) -> Result<()> {
    increment(tx, zone)
}

fn start_zones(tx: &mut Tx) -> Result<()> {
    for zone in (0..12u32).map(Ref::named) {
        increment(tx, zone.clone())?;
        tx.schedule_every(Duration::from_millis(100), tick(zone))?;
    }
    Ok(())
}

pub fn install(game: Game) -> Game {
    let game = game.task(set_timers).scheduled(ring).scheduled(tick);
    if std::env::var_os("WITH_ZONES").is_some() { game.on_new_world(start_zones) } else { game }
}

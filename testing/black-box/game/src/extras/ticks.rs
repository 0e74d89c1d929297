//! Periodic timers of both kinds, which note the time of each run.

use std::time::Duration;
use unzoned::prelude::*;

#[derive(Serialize, Deserialize, Clone)]
pub struct Start {
    period_ms: u64,
    skips: bool,
    /// A list that each run reads, so that it may have to wait for another cell.
    reads: String,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Metronome {
    timer: TimerHandle,
    start_ms: u64,
    /// Since the start.
    runs_ms: Vec<i64>,
}

pub fn start(tx: &mut Tx, start: &Start, tag: u64) -> Result<()> {
    let (period, run) = (Duration::from_millis(start.period_ms), click(Ref::named(tag), start.reads.clone()));
    let timer = if start.skips { tx.tick_every(period, run)? } else { tx.schedule_every(period, run)? };
    tx.create(Ref::named(tag), Metronome { timer, start_ms: tx.now_ms(), runs_ms: Vec::new() })
}

/// Whether the timer was still going, and how often it has run.
pub fn stop(tx: &mut Tx, started_by: u64) -> Result<Vec<u64>> {
    let metronome = Metronome::clone(&*tx.read(Ref::<Metronome>::named(started_by))?);
    Ok(vec![tx.cancel(&metronome.timer)?.into(), metronome.runs_ms.len() as u64])
}

#[task]
fn click(tx: &mut Tx, metronome: Ref<Metronome>, reads: String) -> Result<()> {
    crate::load(tx, &reads)?;
    let mut metronome = tx.write(metronome)?;
    let since_ms = tx.now_ms() as i64 - metronome.start_ms as i64;
    metronome.runs_ms.push(since_ms);
    Ok(())
}

#[task]
fn metronomes(tx: &mut Tx, names: Vec<Ref<Metronome>>) -> Result<Vec<Option<Metronome>>> {
    super::read_all(tx, &names)
}

pub fn add_to(game: Game) -> Game {
    game.scheduled(click).task(metronomes)
}

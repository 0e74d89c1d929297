//! Large objects and full channels.

use unzoned::prelude::*;

use crate::counters::increment;

#[derive(Object, Codec, Clone)]
struct Blob {
    text: String,
}

#[task]
fn fill(tx: &mut Tx, blob: Ref<Blob>) -> Result<()> {
    if tx.exists(&blob)? {
        tx.delete(&blob)?;
    }
    let text = format!("{:016x}", tx.rng().random::<u64>()).repeat(1_000_000 / 16);
    tx.create(blob, Blob { text })
}

#[task]
fn weigh(tx: &Tx, blobs: Vec<Ref<Blob>>) -> Result<usize> {
    blobs.into_iter().map(|it| Ok(tx.read(it)?.text.len())).sum()
}

#[task]
fn survey_later(tx: &mut Tx, blobs: u32) -> Result<()> {
    tx.schedule(survey(blobs)).map(drop)
}

#[task]
fn survey(tx: &mut Tx, blobs: u32) -> Result<()> {
    let all = Vec::from_iter((0..blobs).map(Ref::<Blob>::named));
    tx.prefetch(all.iter().map(Ref::for_read))?;
    increment(tx, Ref::named("surveys"))
}

/// Joins these channels, and fills their windows.
#[task]
fn chat(tx: &mut Tx, channels: Vec<String>) -> Result<()> {
    for channel in channels {
        tx.join(channel.as_str(), tx.caller())?;
        for _ in 0..4 {
            tx.send(channel.as_str(), &"x".repeat(16_000))?;
        }
    }
    Ok(())
}

pub fn install(game: Game) -> Game {
    game.task(fill).task(weigh).task(survey_later).scheduled(survey).task(chat)
}

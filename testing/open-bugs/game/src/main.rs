//! The game that the cases of open bugs play.

use unzoned::prelude::*;

#[derive(Object, Codec, Clone, Default)]
struct Counter {
    value: u64,
}

fn increment(tx: &Tx, counter: Ref<Counter>) -> Result<()> {
    if tx.try_write(&counter)?.is_none() {
        tx.create(&counter, Counter::default())?;
    }
    tx.write(counter)?.value += 1;
    Ok(())
}

#[task]
fn add(tx: &mut Tx, counter: Ref<Counter>) -> Result<()> {
    increment(tx, counter)
}

#[task]
fn count(tx: &mut Tx, counter: Ref<Counter>) -> Result<u64> {
    Ok(tx.try_read(counter)?.map_or(0, |it| it.value))
}

#[derive(Object, Codec, Clone)]
struct Blob {
    text: String,
}

#[task]
fn fill(tx: &mut Tx, blob: Ref<Blob>) -> Result<()> {
    tx.create(blob, Blob { text: "x".repeat(1_000_000) })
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

fn main() -> std::process::ExitCode {
    Game::new().task(add).task(count).task(fill).task(survey_later).scheduled(survey).main()
}

//! Handlers that loop, block or exit.

use std::time::Duration;

use unzoned::prelude::*;

use crate::compute_for;

#[task]
fn spin(_tx: &mut Tx, number: u32) -> Result<u32> {
    compute_for(Duration::MAX);
    Ok(number)
}

#[task]
fn nap(_tx: &mut Tx, ms: u64) -> Result<()> {
    std::thread::sleep(Duration::from_millis(ms));
    Ok(())
}

#[task]
fn quit(_tx: &mut Tx, status: i32) -> Result<()> {
    std::process::exit(status)
}

#[derive(Object, Codec, Clone)]
struct Note {
    text: String,
}

/// Loops if the text is "spin".
fn show(note: &Note) -> String {
    if note.text == "spin" {
        compute_for(Duration::MAX);
    }
    note.text.clone()
}

#[task]
fn write_note(tx: &mut Tx, note: Ref<Note>, text: String) -> Result<()> {
    if tx.exists(&note)? {
        tx.write(note).map(|mut it| it.text = text)
    } else {
        tx.create(note, Note { text })
    }
}

#[task]
fn read_note(tx: &Tx, note: Ref<Note>, reader: u32) -> Result<(u32, String)> {
    Ok((reader, show(&*tx.read(note)?)))
}

pub fn install(game: Game) -> Game {
    game.task(spin)
        .task(nap)
        .task(quit)
        .task(write_note)
        .live_query(live::anyone, read_note)
        .watch(watch::anyone, show)
}

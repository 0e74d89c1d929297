//! A game that is full of bugs, and the node that runs it.

use std::hint::black_box;
use std::process::Command;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unzoned_api::Handlers;
use unzoned_api::prelude::*;

/// Holds the settings, as JSON, when the test binary is started as a node.
pub const SETTINGS: &str = "UNZONED_TEST_NODE";
pub const OPEN_FILES: u64 = 512;

#[global_allocator]
static ALLOCATOR: unzoned_node::Allocator = unzoned_node::Allocator;

#[derive(Object, Serialize, Deserialize, Clone)]
struct Counter(u64);

fn counter() -> Ref<Counter> {
    Ref::named("counter")
}

#[task]
fn count(tx: &mut Tx) -> Result<u64> {
    let mut counter = tx.write(counter())?;
    counter.0 += 1;
    Ok(counter.0)
}

#[task]
fn shout(_tx: &mut Tx) -> Result<String> {
    Ok("a".repeat(200_000))
}

/// Writes before it goes wrong, so that the tests can see that nothing of it remains.
#[task]
fn misbehave(tx: &mut Tx, how: String) -> Result<()> {
    tx.write(counter())?.0 += 1000;
    match how.trim() {
        "loop" => loop {
            black_box(vec![0u8; 100]);
        },
        "block" => loop {
            std::thread::park();
        },
        "overflow" => _ = recurse(0),
        "abort" => std::process::abort(),
        "exit" => std::process::exit(0),
        "kill" => _ = Command::new("sh").args(["-c", "kill -KILL $PPID"]).status(),
        _ => {}
    }
    panic!("the handler gives up")
}

fn recurse(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box([recurse(depth + 1); 100])[0] }
}

/// Does nothing unless [`SETTINGS`] is set.
#[test]
#[ignore = "not a test: it is how the tests start a node"]
fn node() {
    let Ok(settings) = std::env::var(SETTINGS) else { return };
    // So that a test can reach it.
    rlimit::Resource::NOFILE.set(OPEN_FILES, OPEN_FILES).unwrap();
    let game = Handlers::default().task(count).task(shout).task(misbehave);
    let game = game.on_new_world(|tx| tx.create(counter(), Counter(0)).map(drop));
    if let Err(error) = unzoned_node::run(serde_json::from_str(&settings).unwrap(), Arc::new(game)) {
        eprintln!("{error:#}");
        std::process::exit(1);
    }
}

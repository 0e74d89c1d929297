//! A short run of the command that `make chaos` runs.

use std::process::Command;

#[test]
fn both_games_keep_every_promise_through_random_faults() {
    run("");
}

/// A cell is full at a few percent of a thread, so that the load is split and gathered among the faults.
#[test]
fn both_games_keep_every_promise_through_random_faults_while_their_load_is_packed() {
    run("--pack-to-percent 10");
}

fn run(more: &str) {
    let flags = "run --seed 1 --seconds 20 --round-seconds 10 --longest-pause-s 3 --nodes 4 --cells-per-node 1 \
                 --list-players 12 --list-rate 300 --tidefall-players 60 --under";
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_chaos"));
    let output = chaos
        .args(flags.split_whitespace())
        .arg(env!("CARGO_TARGET_TMPDIR"))
        .args(more.split_whitespace())
        .output()
        .unwrap();
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
}

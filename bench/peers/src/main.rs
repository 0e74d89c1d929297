//! The yardsticks that Unzoned is measured against. Start them with `bank.sh`, `peak.sh` and `features.sh` in `bench/`.

mod bank;
mod cluster;
mod features;
mod floor;
mod interrupt;
mod machine;
mod servers;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

/// The allocator that Unzoned uses.
#[global_allocator]
static HEAP: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
enum Command {
    /// Compare Unzoned, the floor, Aeron Cluster, Valkey and PostgreSQL on transfers between accounts
    Bank(bank::Args),
    /// Play traffic like Tidefall's `peak` on the floor: the least work that a replicated task needs
    Floor(floor::peak::Args),
    /// Time what `peak` leaves out, through the Rust and the TypeScript client
    Features(features::Args),
    /// Time many players who log in at once, and weigh their connections
    Logins(bank::logins::Args),
    #[command(hide = true)]
    LoginsShare(bank::logins::Share),
    #[command(hide = true)]
    FloorNode(floor::node::Args),
    #[command(hide = true)]
    FloorPlayers(floor::players::Args),
}

fn main() -> ExitCode {
    let Err(error) = execute(Command::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn execute(command: Command) -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    match command {
        Command::Bank(args) => bank::compare(&args),
        Command::Floor(args) => floor::peak::measure(&args),
        Command::Features(args) => features::measure(&args),
        Command::Logins(args) => bank::logins::measure(&args),
        Command::LoginsShare(share) => bank::logins::play(&share),
        Command::FloorNode(args) => floor::node::serve(&args),
        Command::FloorPlayers(args) => floor::players::play(&args),
    }
}

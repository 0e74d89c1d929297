//! Runs a range of seeds, or replays one with a trace.

use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use unzoned_cell::planted::Bug;
use unzoned_sim::{Coverage, SECOND, sweep, trace};

/// Simulates whole clusters under faults. Build it with `--profile sim`.
#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(short = 'n', long, default_value_t = 1)]
    count: u64,
    /// Default: one for each core.
    #[arg(short = 'j', long)]
    threads: Option<NonZeroUsize>,
    /// Prints what happens in one seed: `info` for faults, `debug` for decisions, `trace` for every packet.
    /// Any filter that RUST_LOG takes will do.
    #[arg(long, value_name = "FILTER", conflicts_with = "count")]
    trace: Option<String>,
    /// Takes one rule out of the runtime, such as `skip-recall`, to see how often that is noticed.
    #[arg(long, value_name = "BUG")]
    plant: Option<Bug>,
    /// Stops after this many failures.
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Lists how often each path was reached.
    #[arg(long)]
    coverage: bool,
}

fn main() -> ExitCode {
    let options = Options::parse();
    if options.plant.is_some() && !cfg!(debug_assertions) {
        eprintln!("A release build has no bugs to plant. Build with `--profile sim`.");
        return ExitCode::from(2);
    }
    options.trace.iter().for_each(|filter| trace::print(filter));
    let threads = options.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);

    let (started, mut reported) = (Instant::now(), Instant::now());
    let (mut coverage, mut failed) = (Coverage::default(), Vec::new());
    let (mut seeds, mut tasks, mut steps, mut virtual_time) = (0, 0, 0, 0);
    sweep(
        options.seed..options.seed.saturating_add(options.count),
        threads,
        options.plant,
        |seed, outcome| {
            (seeds, tasks, steps) = (seeds + 1, tasks + outcome.tasks, steps + outcome.steps);
            virtual_time += outcome.virtual_time;
            coverage.merge(&outcome.coverage);
            if let Some(failure) = outcome.failure {
                println!("seed {seed} failed: {failure}\n");
                failed.push(seed);
            }
            if reported.elapsed() > Duration::from_secs(30) {
                reported = Instant::now();
                eprintln!("{seeds} of {} seeds, {} failed", options.count, failed.len());
            }
            if failed.len() < options.max_failures {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        },
    );

    if options.coverage {
        println!("{coverage}\n");
    }
    let (simulated, real) = (virtual_time / SECOND, started.elapsed());
    println!("{seeds} seeds, {tasks} tasks, {steps} steps, {simulated} simulated seconds, in {real:.1?}.");
    if failed.is_empty() {
        println!("All passed.");
        return ExitCode::SUCCESS;
    }
    failed.sort_unstable();
    println!("{} failed: {failed:?}. Replay one with `unzoned-sim SEED --trace debug`.", failed.len());
    ExitCode::FAILURE
}

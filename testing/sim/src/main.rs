//! Sweeps many seeds, or replays one with a trace.

use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use strum::IntoEnumIterator;
use unzoned_cell::planted::Bug;
use unzoned_sim::{Coverage, Mode, SECOND, Seed, sweep, trace};

/// Simulates whole clusters under faults. Build it with `--profile sim`.
#[derive(Parser)]
#[command(after_help = format!(
    "Modes. Those with a + also take +moves, +talk and +watchers, and the first eight +late-listings:\n{}",
    Mode::table()
))]
struct Options {
    /// The first seed, such as `hooks/17` or `backups+talk+watchers`. Without it, new seeds of every mode are run.
    seed: Option<Seed>,
    /// How many seeds to run.
    #[arg(short = 'n', long, default_value_t = 1)]
    count: usize,
    /// Takes the new seeds from these modes only.
    #[arg(long, value_delimiter = ',', conflicts_with = "seed")]
    modes: Vec<Mode>,
    /// Default: one for each core.
    #[arg(short = 'j', long)]
    threads: Option<NonZeroUsize>,
    /// Prints what happens in one seed: `info` for faults, `debug` for decisions, `trace` for every packet.
    /// Any filter that RUST_LOG takes will do.
    #[arg(long, value_name = "FILTER", conflicts_with = "count", requires = "seed")]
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

impl Options {
    fn seeds(&self) -> Box<dyn Iterator<Item = Seed> + Send> {
        if let Some(first) = self.seed {
            return Box::new(first.onwards());
        }
        let modes = Mode::iter().filter(|mode| self.modes.is_empty() || self.modes.contains(mode));
        Box::new(Seed::mixed(modes.collect(), rand::random()))
    }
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
    sweep(options.seeds().take(options.count), threads, options.plant, |seed, outcome| {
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
        if failed.len() < options.max_failures { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });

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
    let names = Vec::from_iter(failed.iter().map(Seed::to_string)).join(" ");
    println!("{} failed: {names}\nReplay one with `unzoned-sim SEED --trace debug`.", failed.len());
    ExitCode::FAILURE
}

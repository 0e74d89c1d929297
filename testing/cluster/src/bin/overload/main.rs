//! Measures what a real cluster does under ten times the load that it can take. See `docs/concepts/overload.md`.

mod trial;

use std::time::Duration;

use clap::{Parser, ValueEnum};
use serde_json::json;
use trial::Trial;
use unzoned_e2e::crowd::{Crowd, Manners, Pace};

/// Starts three nodes for each scenario, finds their capacity, and then exceeds it.
#[derive(Parser)]
struct Args {
    /// Which to run [default: all]
    scenarios: Vec<Scenario>,
    /// How long the overload lasts
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The load, as a multiple of the capacity
    #[arg(long, default_value_t = 10.0)]
    times: f64,
    #[arg(long, default_value_t = 900)]
    players: usize,
    /// How players take `busy` [default: one way, then the other]
    #[arg(long)]
    manners: Option<Manners>,
    /// Measure each overload this many times in a row, to show a trend
    #[arg(long, default_value_t = 1)]
    rows: u32,
    /// And the half load after it this many times, to follow a backlog to its end
    #[arg(long, default_value_t = 1)]
    rows_after: u32,
    /// Also print what the nodes counted in each phase
    #[arg(long)]
    counters: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// Handlers of about 1 ms, all on one object
    Hot,
    /// The same, beside 300 other players who send 1,500 cheap tasks a second
    Bystanders,
    /// Handlers of about 1 ms, each player on an object of their own
    Spread,
    /// The same, with handlers of about 20 ms
    Slow,
    /// Handlers that cost nothing, with all nodes on one core. Needs Linux's `taskset`
    Cheap,
    /// As `spread` at half its capacity, beside one client who floods and then one who never reads
    Neighbours,
}

#[tokio::main(worker_threads = 6)]
async fn main() {
    let args = Args::parse();
    let scenarios = if args.scenarios.is_empty() { Scenario::value_variants() } else { &args.scenarios };
    for &scenario in scenarios {
        // An interrupted run still stops its cluster.
        tokio::select! {
            () = run(&args, scenario) => {}
            _ = tokio::signal::ctrl_c() => return,
        }
    }
}

async fn run(args: &Args, scenario: Scenario) {
    let micros = match scenario {
        Scenario::Hot | Scenario::Bystanders | Scenario::Spread | Scenario::Neighbours => 1000,
        Scenario::Slow => 20_000,
        Scenario::Cheap => 0,
    };
    let wallet = |player| if matches!(scenario, Scenario::Hot | Scenario::Bystanders) { 0 } else { player };
    let task = |player| ("toil", json!({"wallet": wallet(player), "micros": micros}));
    let mut trial = Trial::start(args.players, scenario == Scenario::Cheap, task).await;
    trial.shows_counters = args.counters;
    let capacity = trial.find_capacity().await;
    trial.print_heading(&format!("{scenario:?}"));

    if scenario == Scenario::Bystanders {
        let crowd =
            Crowd::gather(&trial.urls, 300, |it| ("toil", json!({"wallet": 1 + it, "micros": 0}))).await;
        crowd.set_pace(Pace::Rate { per_s: 1500.0, manners: Manners::Polite });
        trial.bystanders = Some(crowd);
    }
    let (long, short) = (Duration::from_secs(args.seconds), Duration::from_secs(3));
    let half = Pace::Rate { per_s: capacity / 2.0, manners: Manners::Polite };
    trial.measure("half", half, short).await;
    if scenario == Scenario::Neighbours {
        let flood = ("flood", task(args.players), 1e6, Manners::Rude);
        let deaf = ("deaf", ("recite", json!({"bytes": 128 << 10})), 200.0, Manners::Deaf);
        for (name, task, per_s, manners) in [flood, deaf] {
            let neighbour = Crowd::gather(&trial.urls, 1, |_| task.clone()).await;
            neighbour.set_pace(Pace::Rate { per_s, manners });
            trial.measure(name, half, long).await;
            let tally = neighbour.take_tally();
            let (sent, committed, gone) = (tally.sent, tally.committed.len(), tally.disconnected > 0);
            println!("  that client: {sent} sent, {committed} committed, disconnected: {gone}");
        }
    } else {
        for manners in args.manners.map_or(vec![Manners::Polite, Manners::Rude], |manners| vec![manners]) {
            let name = format!("{manners:?}").to_lowercase();
            for _ in 0..args.rows {
                trial.measure(&name, Pace::Rate { per_s: capacity * args.times, manners }, long).await;
            }
            for _ in 0..args.rows_after {
                trial.measure("half", half, short).await;
            }
        }
    }
    // A machine that others use may have become faster or slower meanwhile.
    trial.measure("again", trial.best_pace, short).await;
}

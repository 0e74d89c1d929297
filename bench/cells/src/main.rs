//! Times the one thread that a cell cannot spread its work over. A cell's most tasks a second is one over that.

mod cell;
mod clock;
mod loads;
mod players;
mod waits;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use tidefall_load::traffic::Scenario;

use self::loads::Bank;
use self::world::{STEP, World};

#[derive(Parser)]
#[command(about)]
struct Args {
    /// Play this scenario of Tidefall
    #[arg(long, value_enum, default_value = "peak")]
    scenario: Scenario,
    /// Make transfers instead
    #[arg(long, value_enum, conflicts_with = "scenario")]
    bank: Option<Bank>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=256))]
    cells: u32,
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(2..))]
    players: u32,
    /// Transfers a second, or the storm's tasks
    #[arg(long, default_value_t = 30_000)]
    rate: u32,
    /// How many transfers a session sends at once
    #[arg(long, default_value_t = 1, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..))]
    burst: usize,
    /// In virtual seconds
    #[arg(long, default_value_t = 6)]
    warm_up: u64,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Also print the cells' counters, for each task
    #[arg(long)]
    counters: bool,
    /// Let the cells' work, packets and commits take virtual time, and print how long the players wait
    #[arg(long)]
    waits: bool,
    /// Pack the load into as few cells as it needs
    #[arg(long, requires = "waits")]
    packed: bool,
    /// How many threads a cell is taken to have for its handlers
    #[arg(long, default_value_t = 8, requires = "waits", value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
    /// Stall every commit for this long, in the middle of the timed part
    #[arg(long, default_value_t = 0, requires = "waits")]
    stall_ms: u32,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    assert!(unzoned_api::host::salt_tables(args.seed), "nothing has been hashed yet");
    let (mut world, mut load) = match args.bank {
        Some(bank) => loads::bank(&args, bank)?,
        None => loads::tidefall(&args, args.scenario)?,
    };
    let mut play = |world: &mut World, seconds: u64| {
        for _ in 0..Duration::from_secs(seconds).as_micros() / STEP.as_micros() {
            load(world);
            world.step();
        }
    };
    let began = world.now.time;
    world.players.waits = args.waits.then(Vec::new);
    play(&mut world, args.warm_up);
    let timed = world.now.time..world.now.time + Duration::from_secs(args.seconds);
    let before = counts(&world);
    world.cells.iter_mut().for_each(|cell| cell.spent = Duration::ZERO);
    eprintln!("timing");
    play(&mut world, args.seconds / 2);
    let stalled_until = world.now.time + Duration::from_millis(args.stall_ms.into());
    world.cells.iter_mut().for_each(|cell| cell.stalled_until = stalled_until);
    play(&mut world, args.seconds.div_ceil(2));
    let counted =
        BTreeMap::from_iter(counts(&world).into_iter().map(|(name, count)| (name, count - before[name])));
    let tasks = counted["tasks_committed"] as f64;
    anyhow::ensure!(tasks > 0.0, "no task committed: raise --rate or --seconds");
    let spent = || world.cells.iter().map(|cell| cell.spent.as_secs_f64());
    println!(
        "{:.0} tasks/s, {:.2} µs and {:.0} log bytes each, busiest thread {:.0}%, {:.1}% waited, {} unanswered",
        tasks / args.seconds as f64,
        1e6 * spent().sum::<f64>() / tasks,
        counted["log_bytes"] as f64 / tasks,
        100.0 * spent().fold(0.0, f64::max) / args.seconds as f64,
        100.0 * counted["tasks_waited"] as f64 / tasks,
        world.players.pending,
    );
    for (name, count) in counted.iter().filter(|(_, count)| args.counters && **count as f64 >= tasks / 2000.0)
    {
        println!("{name} {:.3}", *count as f64 / tasks);
    }
    if args.waits {
        world.run(Duration::from_millis(500));
        let mut all = world.players.waits.take().unwrap_or_default();
        all.extend(world.players.unanswered());
        waits::print(&all, began, timed);
    }
    Ok(())
}

fn counts(world: &World) -> BTreeMap<&'static str, u64> {
    let mut sums = BTreeMap::new();
    for (name, count) in world
        .cells
        .iter()
        .flat_map(|cell| cell.replica.counters().iter())
        .chain(world.gateway.counters().iter())
    {
        *sums.entry(name).or_default() += count;
    }
    sums
}

//! What each command does, step by step.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidefall::Size;

use crate::cli::{Command, Judging, Run, Traffic};
use crate::judge::{judge, outcome};
use crate::part::{self, Part};
use crate::play::{Clock, Job, Script, Share, unix_us, workers};
use crate::progress::{Scoreboard, step};
use crate::report::{Fault, Machine};
use crate::servers::Watch;
use crate::traffic::{Generator, Plan, SECOND_US, trace};
use crate::world::World;

/// This keeps a thread well under half busy. At twice as many it fell behind, and its lateness counts as waiting.
const TASKS_PER_THREAD_PER_S: f64 = 12_000.0;
/// Time for every thread and worker to hear of the start before it comes.
const START_DELAY_US: u64 = 200_000;

/// Returns whether everything that was checked passed.
pub fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Seed { cluster, players, accounts } => {
            let world = World::at(&cluster.addresses.play)?;
            let size = choose_size(Some(players), accounts, world.charter()?.map(|charter| charter.size))?;
            world.seed(size)?;
            println!("The world is seeded, for {size}.");
        }
        Command::Run(options) => return run(options),
        Command::Audit { cluster } => {
            let world = World::at(&cluster.addresses.play)?;
            let findings = world.audit(world.size()?, None)?;
            println!("{:>18} {}", "audit", outcome(&findings));
            return Ok(findings.anomalies.is_empty());
        }
        Command::Trace { traffic, out } => {
            let plan = plan(&traffic, choose_size(traffic.players, traffic.accounts, None)?)?;
            let (size, seed) = (plan.size, plan.seed);
            let tasks = trace::write(&out, size, Generator::new(plan)?)?;
            println!("Wrote {} tasks to {}, from seed {seed}.", HumanCount(tasks), out.display());
        }
        Command::Merge { cluster, judging, clock_tolerance_ms, parts } => {
            let run = Part::merge(parts.iter().map(|path| part::load(path)).collect::<Result<_>>()?)?;
            let world = World::at(&cluster.addresses.play)?;
            ensure!(world.size()? == run.script.size(), "these parts were played in another world");
            return conclude(&world, run, &judging, u64::from(clock_tolerance_ms) * 1000);
        }
        Command::Worker { file } => workers::serve(&file)?,
    }
    Ok(true)
}

fn run(options: Run) -> Result<bool> {
    let Run { cluster, traffic, judging, .. } = &options;
    ensure!(
        options.part.is_none() || options.trace.is_some() || traffic.seed.is_some(),
        "every part must draw the same traffic; give them all the same --seed"
    );
    options.out.iter().chain(&judging.report).try_for_each(|path| check_writable(path))?;
    let share = options.part.unwrap_or(Share::ALL);
    let admin = cluster.access.client(&cluster.addresses)?;
    let leads = share.index == 0;
    let world = World::at(&cluster.addresses.play)?;
    let script = prepare(&world, &options)?;
    let opening = leads.then(|| world.opening(script.size())).transpose()?;

    let (began, players) = (Instant::now(), share.players(script.size()).len());
    let half_of_the_cores = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    // After a fault, the same threads must also connect a node's players anew.
    let headroom = if judging.fault.is_some() { 2.0 } else { 1.0 };
    let needed = (headroom * script.most_per_s() / f64::from(share.of) / TASKS_PER_THREAD_PER_S).ceil();
    let threads = options.threads.unwrap_or((needed as usize).clamp(1, half_of_the_cores) as u32);
    let job =
        Job { script, urls: cluster.addresses.play.clone(), share, threads, patience_us: options.patience };
    let crowd = workers::connect(&job, options.processes)?;
    let took_s = began.elapsed().as_secs_f64();
    step("connecting", &format!("{} players in {took_s:.1} s", HumanCount(players as u64)));

    let start_unix_us = options.start_at.map_or(unix_us() + START_DELAY_US, |at| u64::from(at) * SECOND_US);
    ensure!(start_unix_us > unix_us(), "--start-at passed before this part was ready; choose a later time");
    let (clock, timed_us) = (Clock::starting_at(start_unix_us), job.script.timed_us());
    let watch =
        Watch::start(&admin, if leads { &cluster.addresses.admin } else { &[] }, clock, timed_us.clone());
    let mut scoreboard = Scoreboard::new(&timed_us);
    let played = crowd.play(clock, &mut |pulse| scoreboard.show(clock.now_us(), pulse))?;
    scoreboard.finish(played.history.len());

    let (machines, nodes) = (vec![Machine::this(played.clocks)], watch.finish());
    let part = Part { script: job.script, share, start_unix_us, played, machines, opening, nodes };
    let Some(out) = &options.out else { return conclude(&world, part, judging, 0) };
    part::save(out, &part)?;
    println!("Wrote {}. Once every part is done, give the files to `tidefall-load merge`.", out.display());
    Ok(true)
}

/// Decides what to play, and makes sure that the world is fit for it.
fn prepare(world: &World, options: &Run) -> Result<Script> {
    let traffic = &options.traffic;
    let mut script = match &options.trace {
        Some(path) => {
            let reader = trace::Reader::open_in(path, world.charter()?.map(|charter| charter.size))?;
            let (size, (last_us, skipped)) = (reader.size, reader.validate()?);
            if let Some(first) = skipped.first {
                let lines = HumanCount(skipped.lines);
                step(
                    "skipping",
                    &format!("{lines} recorded tasks that cannot be played. The first is {first:#}"),
                );
            }
            let end_us = last_us.saturating_add(1);
            ensure!(
                end_us > traffic.warm_up,
                "the trace ends within the warm-up, so nothing would be timed; give a shorter --warm-up"
            );
            Script::Trace { path: path.clone(), size, timed_us: timed_us(traffic, end_us - traffic.warm_up)? }
        }
        None => {
            let seeded = world.charter()?.map(|charter| charter.size);
            Script::Scenario(plan(traffic, choose_size(traffic.players, traffic.accounts, seeded)?)?)
        }
    };
    world.seed(script.size())?;
    if let Script::Scenario(plan) = &mut script {
        plan.closed_lots = world.settled(plan.size)?.into_keys().collect();
        plan.validate()?;
    }
    Ok(script)
}

fn conclude(world: &World, run: Part, judging: &Judging, machine_tolerance_us: u64) -> Result<bool> {
    let fault = judging.fault.as_deref().map(Fault::read).transpose()?;
    let report = judge(world, run, fault, judging.check, machine_tolerance_us)?;
    print!("{report}");
    judging.report.iter().try_for_each(|path| report.save(path))?;
    Ok(report.verdict.passed())
}

/// The size that the flags ask for. What they leave out is taken from the world, if there is one.
fn choose_size(players: Option<u32>, accounts: Option<u32>, seeded: Option<Size>) -> Result<Size> {
    let players = players.or(seeded.map(|size| size.players));
    let players = players.context("the world is empty, so say how large to make it with --players")?;
    let accounts = accounts.or(seeded.filter(|size| size.players == players).map(|size| size.accounts));
    Size::new(players, accounts).map_err(anyhow::Error::msg)
}

fn plan(traffic: &Traffic, size: Size) -> Result<Plan> {
    let plan = Plan {
        scenario: traffic.scenario.context("say what to play with --scenario")?,
        size,
        // Small enough to type, and for any reader of JSON to hold exactly.
        seed: traffic.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        storm_per_s: traffic.storm_rate,
        timed_us: timed_us(traffic, 60 * SECOND_US)?,
        closed_lots: BTreeSet::new(),
    };
    plan.validate()?;
    Ok(plan)
}

fn timed_us(traffic: &Traffic, default_us: u64) -> Result<Range<u64>> {
    let length_us = traffic.seconds.unwrap_or(default_us);
    ensure!(
        (1..=10_000_000 * SECOND_US).contains(&length_us),
        "the timed part must last between 0 s and 100 days"
    );
    Ok(traffic.warm_up..traffic.warm_up + length_us)
}

/// So that a mistyped path shows before the run, and not after it.
fn check_writable(path: &Path) -> Result<()> {
    ensure!(!path.is_dir(), "{} is a folder; give the name of a file", path.display());
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let writable = path.exists() || tempfile::tempfile_in(folder).is_ok();
    ensure!(writable, "cannot write {}: its folder is missing or read-only", path.display());
    Ok(())
}

//! What each command does, step by step.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tidefall::Size;

use crate::cli::{Command, Judging, Run, Sharing, Traffic};
use crate::fleet::run::Stay;
use crate::fleet::{self, Span, Summary};
use crate::judge::{await_rest, judge, outcome};
use crate::part::{self, Part};
use crate::play::{Clock, Job, Script, Share, unix_us, workers};
use crate::progress::{Scoreboard, step};
use crate::report::{Fault, Machine, Report};
use crate::servers::Watch;
use crate::traffic::{Generator, Plan, SECOND_US, Scenario, trace};
use crate::world::World;

/// Time for every thread and worker to hear of the start before it comes.
const START_DELAY_US: u64 = 200_000;

/// Returns whether everything that was checked passed.
pub fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Seed { cluster, players, accounts, shrunk, sharing: Sharing { part, summary } } => {
            summary.iter().try_for_each(|path| check_writable(path))?;
            let (world, began_unix_us) = (World::at(&cluster.addresses.play)?, unix_us());
            let size = choose_size(Some(players), accounts, world.charter()?.map(|charter| charter.size))?;
            let size = Size { shrunk, ..size };
            let seeded = world.seed(size, part.unwrap_or(Share::ALL))?;
            let seeding = Summary::Seeding { span: Span::since(began_unix_us), objects: seeded.objects };
            summary.iter().try_for_each(|path| part::save(path, &seeding))?;
            match seeded.is_whole {
                true => println!("The world is seeded, for {size}."),
                false => println!("This part is seeded. Others are not yet."),
            }
        }
        Command::Run(options) => return run(*options),
        Command::Audit { cluster, sharing: Sharing { part: Some(share), summary: Some(path) } } => {
            check_writable(&path)?;
            let (world, began_unix_us) = (World::at(&cluster.addresses.play)?, unix_us());
            let survey = Box::new(world.audit_share(world.size()?, share)?);
            leave(&path, &Summary::Audit { span: Span::since(began_unix_us), survey })?;
        }
        Command::Audit { cluster, .. } => {
            let world = World::at(&cluster.addresses.play)?;
            let findings = world.audit(world.size()?, None)?;
            println!("{:>18} {}", "audit", outcome(&findings.anomalies));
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
        Command::Summarize { part, fault_at, back_at, summary } => {
            let part: Part = part::load(&part)?;
            let in_run = |us: u64| us.checked_sub(part.start_unix_us).unwrap_or(us);
            let outage_us = in_run(fault_at)..back_at.map_or(part.script.timed_us().end, in_run);
            leave(&summary, &Summary::Run(Box::new(fleet::run::Run::of(&part, Some(outage_us))?)))?;
        }
        Command::Combine { report, start_at, summaries } => {
            let summaries = summaries.iter().map(|path| part::load(path)).collect::<Result<_>>()?;
            let start_unix_us = start_at.map(|at| u64::from(at) * SECOND_US);
            return publish(&fleet::combine(summaries, start_unix_us)?, report.as_deref());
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
    ensure!(
        options.summary.is_none() || traffic.scenario != Some(Scenario::Crowd),
        "what watchers saw cannot be summarized; play `crowd` with --out alone, and use `merge`"
    );
    options
        .out
        .iter()
        .chain(&options.summary)
        .chain(&judging.report)
        .try_for_each(|path| check_writable(path))?;
    let share = options.part.unwrap_or(Share::ALL);
    let admin = cluster.access.client(&cluster.addresses)?;
    let leads = share.index == 0;
    let world = World::at(&cluster.addresses.play)?;
    let (script, world_looked_new) = prepare(&world, &options)?;
    let opening = (leads && options.summary.is_none()).then(|| world.opening(script.size())).transpose()?;

    if let Some(command) = &options.before_connecting {
        let status =
            std::process::Command::new("sh").args(["-c", command]).status().context("cannot start sh")?;
        ensure!(status.success(), "the command of --before-connecting has failed ({status})");
    }

    let (began_unix_us, players) =
        (unix_us(), share.players(script.size()).filter(|&it| script.logs_in_at_us(it) == 0).count());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // One machine among many is taken to have no servers on it.
    let most_threads = if options.summary.is_some() { (cores - 1).max(1) } else { cores.div_ceil(2) };
    // After a fault, the same threads must also connect a node's players anew.
    let headroom = if !judging.fault.is_empty() || options.summary.is_some() { 2.0 } else { 1.0 };
    let needed = script.threads(headroom / f64::from(share.of));
    let threads = options.threads.unwrap_or(needed.min(most_threads as u32));
    let job = Job {
        script,
        urls: cluster.addresses.play.clone(),
        share,
        threads,
        patience_us: options.patience,
        give_up_after: options.give_up_after.map(Duration::from_micros),
    };
    let crowd = workers::connect(&job, options.processes)?;
    let login = Span::since(began_unix_us);
    let took_s = login.ended_unix_us.saturating_sub(began_unix_us) as f64 / 1e6;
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
    let stay = Stay { world_looked_new, login, left_unix_us: unix_us() };
    let part = Part { script: job.script, share, start_unix_us, stay, played, machines, opening, nodes };
    if options.part.is_none() {
        return conclude(&world, part, judging, 0);
    }
    options.out.iter().try_for_each(|out| part::save(out, &part))?;
    if let Some(path) = &options.summary {
        if let Err(error) = await_rest(&world, part.script.size(), &part.played.history) {
            unzoned_node::remark!("warning: a lot may still be waiting to be settled: {error:#}");
        }
        leave(path, &Summary::Run(Box::new(fleet::run::Run::of(&part, None)?)))?;
    } else if let Some(out) = &options.out {
        println!(
            "Wrote {}. Once every part is done, give the files to `tidefall-load merge`.",
            out.display()
        );
    }
    Ok(true)
}

fn leave(path: &Path, summary: &Summary) -> Result<()> {
    part::save(path, summary)?;
    println!("Wrote {}, for `tidefall-load combine`.", path.display());
    Ok(())
}

/// Decides what to play, and makes sure that the world is fit for it. Also says whether the world looks new.
fn prepare(world: &World, options: &Run) -> Result<(Script, bool)> {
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
    if options.summary.is_some() {
        // A world that takes many machines to play in is not one to seed by accident, from each of them.
        world.size()?;
    }
    world.seed(script.size(), Share::ALL)?;
    let (settled, looks_new) = world.lots(script.size())?;
    if let Script::Scenario(plan) = &mut script {
        plan.closed_lots = settled.into_keys().collect();
        plan.validate()?;
    }
    Ok((script, looks_new))
}

fn conclude(world: &World, run: Part, judging: &Judging, machine_tolerance_us: u64) -> Result<bool> {
    let faults = Result::<Vec<_>>::from_iter(judging.fault.iter().map(|path| Fault::read(path)))?;
    publish(&judge(world, run, &faults, judging.check, machine_tolerance_us)?, judging.report.as_deref())
}

fn publish(report: &Report, path: Option<&Path>) -> Result<bool> {
    print!("{report}");
    path.iter().try_for_each(|path| report.save(path))?;
    Ok(report.verdict.passed())
}

/// The size that the flags ask for. What they leave out is taken from the world, if there is one.
fn choose_size(players: Option<u32>, accounts: Option<u32>, seeded: Option<Size>) -> Result<Size> {
    let players = players.or(seeded.map(|size| size.players));
    let players = players.context("the world is empty, so say how large to make it with --players")?;
    let accounts = accounts.or(seeded.filter(|size| size.players == players).map(|size| size.accounts));
    let shrunk = seeded.is_some_and(|size| size.shrunk);
    Ok(Size { shrunk, ..Size::new(players, accounts).map_err(anyhow::Error::msg)? })
}

fn plan(traffic: &Traffic, size: Size) -> Result<Plan> {
    let plan = Plan {
        scenario: traffic.scenario.context("say what to play with --scenario")?,
        size,
        // Small enough to type, and for any reader of JSON to hold exactly.
        seed: traffic.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        storm_per_s: traffic.storm_rate,
        timed_us: timed_us(traffic, 60 * SECOND_US)?,
        ramp_us: traffic.ramp.unwrap_or(0),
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

//! After the players are done: wait for the world to come to rest, check, audit, and write the report.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidefall::Size;

use crate::anomaly::Anomaly;
use crate::audit::{Expected, Findings};
use crate::check::settlements::{Closings, Settled};
use crate::check::{Depth, check};
use crate::history::{History, NEVER};
use crate::model::Model;
use crate::part::Part;
use crate::play::Clock;
use crate::progress::step;
use crate::report::{Cost, Fault, PASSED, Reach, Recovery, Report, Setup, Timing, Verdict};
use crate::world::World;

/// A `settle` that is due within this long of the last answer is waited for.
pub const TIMER_HORIZON_US: u64 = 30_000_000;
/// How long the cluster has for those.
const TIMER_PATIENCE: Duration = Duration::from_secs(90);
/// How often the world is read again while tasks of unknown fate keep changing it.
const MAX_REREADS: usize = 5;

/// `machine_tolerance_us` is how far the clocks of different machines may be apart.
pub fn judge(
    world: &World,
    run: Part,
    faults: &[Fault],
    depth: Option<Depth>,
    machine_tolerance_us: u64,
) -> Result<Report> {
    let Part { script, start_unix_us, played, machines, opening, nodes, .. } = run;
    let opening = opening.context("no part of the run has read the world before it")?;
    let tolerance_us = match (machines.len(), played.clocks) {
        (1, 1) => 0,
        (1, _) => Clock::ERROR_US,
        _ => Clock::ERROR_US + machine_tolerance_us,
    };
    let timing = Timing::of(&played.history, script.timed_us());
    let mut recoveries =
        Recovery::of_each(faults, &played, script.size(), start_unix_us, script.timed_us(), &nodes)
            .into_iter();
    let depth = depth.unwrap_or(Depth::for_tasks(played.history.len()));
    let to_watchers = Reach::of(&played.history, &played.pushes, script.timed_us());
    let generator_cpu_us_per_task = Some(played.cpu_us as f64 / played.history.len().max(1) as f64);
    let mut verdict = verdict(world, played.history, opening, depth, tolerance_us);
    if verdict.check == PASSED && !played.pushes.complaints.is_empty() {
        verdict.check = format!("FAILED watching: {}", played.pushes.complaints.join("; "));
    }
    Ok(Report {
        setup: Setup::new(&script, start_unix_us),
        verdict,
        cost: Cost::new(&nodes, &timing),
        timing,
        resumes: played.resumes,
        generator_cpu_us_per_task,
        recovery: recoveries.next(),
        later_recoveries: recoveries.collect(),
        to_watchers,
        fleet: None,
        nodes,
        machines,
    })
}

fn verdict(world: &World, mut history: History, opening: Model, depth: Depth, tolerance_us: u64) -> Verdict {
    let (size, tasks_checked) = (opening.size, history.len());
    let horizon_us = horizon_us(&history);
    let closings = Closings::of(&history, &opening);
    let (settled, unreadable) = match await_settlements(world, size, &closings, horizon_us) {
        Ok(settled) => (settled, None),
        Err(error) => (Settled::new(), Some(format!("not done, since the world cannot be read: {error:#}"))),
    };
    let settlements = closings.record(&mut history, &opening, &settled, horizon_us);
    let mut expected = Expected::after(&history, &opening);

    let checked = match &unreadable {
        Some(problem) => Err(problem.clone()),
        None => {
            let began = Instant::now();
            let checked = settlements.and_then(|()| check(&history, opening, depth, tolerance_us));
            step("checking", &format!("took {:.1} s", began.elapsed().as_secs_f64()));
            checked.map(|replayed| expected.replayed = replayed).map_err(|anomaly| failed(&[anomaly]))
        }
    };
    drop(history);
    let audit = unreadable.unwrap_or_else(|| match audit_at_rest(world, size, &expected) {
        Ok(findings) => outcome(&findings.anomalies),
        Err(error) => format!("not done, since the world cannot be read: {error:#}"),
    });
    Verdict {
        check: checked.err().unwrap_or(PASSED.into()),
        audit,
        check_depth: depth,
        tasks_checked,
        tasks_of_unknown_fate: expected.doubts.tasks(),
        replies_not_compared: expected.replayed.map_or(0, |replayed| replayed.skipped),
        clock_tolerance_ms: tolerance_us as f64 / 1e3,
    }
}

fn horizon_us(history: &History) -> u64 {
    let answers = history.iter().map(|(_, record)| record.answered_us).filter(|&at_us| at_us != NEVER);
    answers.max().unwrap_or(0) + TIMER_HORIZON_US
}

/// Waits for the lots that these players closed, so that an audit which follows finds the world at rest.
pub fn await_rest(world: &World, size: Size, history: &History) -> Result<()> {
    let (closings, horizon_us) = (Closings::of(history, &Model::new(size)), horizon_us(history));
    if closings.overdue(&Settled::new(), horizon_us).is_some() {
        await_settlements(world, size, &closings, horizon_us)?;
    }
    Ok(())
}

fn await_settlements(world: &World, size: Size, closings: &Closings, horizon_us: u64) -> Result<Settled> {
    let deadline = Instant::now() + TIMER_PATIENCE;
    loop {
        let settled = world.settled(size)?;
        if closings.overdue(&settled, horizon_us).is_none() || Instant::now() > deadline {
            return Ok(settled);
        }
        std::thread::sleep(Duration::from_millis(250));
    }
}

/// The audit reads one batch at a time, so its sums hold only if nothing moves meanwhile. Only a task
/// of unknown fate can move anything, and only then is the world read again, until it has stood still.
fn audit_at_rest(world: &World, size: Size, expected: &Expected) -> Result<Findings> {
    let mut findings = world.audit(size, Some(expected))?;
    for _ in 0..MAX_REREADS {
        if findings.anomalies.is_empty() || expected.doubts.tasks() == 0 {
            break;
        }
        let writes_before = findings.writes;
        findings = world.audit(size, Some(expected))?;
        if findings.writes == writes_before {
            break;
        }
    }
    Ok(findings)
}

/// [`PASSED`], or what failed.
pub fn outcome(anomalies: &[Anomaly]) -> String {
    if anomalies.is_empty() { PASSED.into() } else { failed(anomalies) }
}

fn failed(anomalies: &[Anomaly]) -> String {
    let all: Vec<_> = anomalies.iter().map(Anomaly::to_string).collect();
    format!("FAILED {}", all.join("; "))
}

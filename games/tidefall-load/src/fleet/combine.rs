//! From all the summaries of one world to the report of one of its runs.
//!
//! Reading a large world takes minutes, and warms its caches. So no run reads it first: the audit after one run
//! is also the opening of the next, a new world needs none, and runs with no audit between are checked together.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidefall::Size;

use super::run::{Run, Stall};
use super::survey::Survey;
use super::writes::{Judgement, Writes};
use super::{Span, Summary};
use crate::check::Depth;
use crate::judge::outcome;
use crate::play::Share;
use crate::report::{Cost, Report, Setup, Verdict};
use crate::traffic::SECOND_US;

/// How far apart the machines' wall clocks are taken to be, at most, when telling which step came first.
const CLOCKS_APART_US: u64 = SECOND_US / 4;

/// What only a report made of summaries has. Times run from the first machine's beginning to the last one's end.
#[derive(Debug, Serialize)]
pub struct Fleet {
    pub parts: u32,
    pub seeding_s: Option<f64>,
    /// Fewer than the world has, if some were there from an earlier try.
    pub objects_seeded: u64,
    pub login_s: f64,
    pub audit_s: Option<f64>,
    pub runs_checked_together: usize,
    pub stalls: Vec<Stall>,
}

/// The parts of a run, and the audits that began after it and before the next.
#[derive(Default)]
struct Round {
    parts: Vec<Run>,
    surveys: Vec<(Span, Survey)>,
}

/// Reports the run that started at `start_unix_us`, or else the last.
pub fn combine(summaries: Vec<Summary>, start_unix_us: Option<u64>) -> Result<Report> {
    let (mut seeding, mut objects_seeded, mut surveys) = (Vec::new(), 0, Vec::new());
    // The first round has no run, and holds the audits that came before all.
    let mut rounds = BTreeMap::from([(0, Round::default())]);
    for summary in summaries {
        match summary {
            Summary::Seeding { objects: 0, .. } => {}
            Summary::Seeding { span, objects } => {
                seeding.push(span);
                objects_seeded += objects;
            }
            Summary::Run(run) => rounds.entry(run.start_unix_us).or_default().parts.push(*run),
            Summary::Audit { span, survey } => surveys.push((span, *survey)),
        }
    }
    for (span, survey) in surveys {
        let (_, round) = rounds.range_mut(..=span.began_unix_us).next_back().expect("a round begins at 0");
        round.surveys.push((span, survey));
    }
    let starts: Vec<_> = rounds.keys().copied().collect();
    let nth = starts.iter().rposition(|&start| start > 0 && start_unix_us.is_none_or(|it| it == start));
    let nth = nth.with_context(|| {
        let starts_s: Vec<_> = starts[1..].iter().map(|start| start / SECOND_US).collect();
        format!("there is no summary of such a run; these are of runs that started at {starts_s:?}")
    })?;
    let mut rounds: Vec<_> = rounds.into_values().collect();
    rounds[nth].check_parts()?;
    let size = rounds[nth].parts[0].script.size();
    let mut sizes = rounds.iter().flat_map(|round| {
        round.parts.iter().map(|part| part.script.size()).chain(round.surveys.iter().map(|it| it.1.size))
    });
    ensure!(sizes.all(|other| other == size), "these summaries are of several worlds; give those of one");

    let judged = judge(&rounds, nth, size);
    let parts = std::mem::take(&mut rounds[nth].parts);
    let login_s = Span::seconds_of_all(parts.iter().map(|part| part.stay.login)).unwrap_or(0.0);
    let mut parts = parts.into_iter();
    let mut run = parts.next().expect("a run has a part");
    parts.try_for_each(|part| run.absorb(part))?;
    let fleet = Fleet {
        parts: run.share.of,
        seeding_s: Span::seconds_of_all(seeding.into_iter()),
        objects_seeded,
        login_s,
        audit_s: judged.as_ref().ok().map(|judged| judged.audit_s),
        runs_checked_together: judged.as_ref().map_or(0, |judged| judged.runs),
        stalls: run.steps.stalls(),
    };
    let timing = run.tallies.finish();
    Ok(Report {
        setup: Setup::new(&run.script, run.start_unix_us),
        verdict: judged.map_or_else(|why| not_done(&format!("{why:#}")), |judged| judged.verdict),
        cost: Cost::new(&run.nodes, &timing),
        timing,
        resumes: run.resumes,
        generator_cpu_us_per_task: None,
        recovery: run.passage.map(|passage| passage.finish(&run.nodes)),
        later_recoveries: Vec::new(),
        to_watchers: None,
        fleet: Some(fleet),
        nodes: run.nodes,
        machines: run.machines,
    })
}

struct Judged {
    verdict: Verdict,
    runs: usize,
    audit_s: f64,
}

/// Checks all that was played between the last whole audit before this round's run, and the first after it.
fn judge(rounds: &[Round], nth: usize, size: Size) -> Result<Judged> {
    let audited = |nth: usize| Some((nth, rounds[nth].audit()?));
    let Some((last, (after, audit_s))) = (nth..rounds.len()).find_map(audited) else {
        bail!("no audit after this run has all of its parts here");
    };
    let opening = (0..nth).rev().find_map(audited);
    let played = &rounds[opening.as_ref().map_or(0, |&(nth, _)| nth) + 1..=last];
    let before = match opening {
        Some((_, (before, _))) => before,
        None if played[0].parts.iter().all(|part| part.stay.world_looked_new) => {
            Survey::blank(size, Share::ALL)
        }
        None => bail!(
            "the world had been played in; add the summaries of the audit before, or of all earlier runs"
        ),
    };
    let mut writes = Writes::default();
    for round in played {
        round.check_parts()?;
        round.parts.iter().for_each(|part| writes.absorb(&part.writes));
    }

    let (tasks_checked, unknown) = (writes.tasks, writes.doubts.tasks());
    let Judgement { check, audit, is_undecided } = writes.judge(&before, &after);
    let mut verdict =
        not_done(&format!("the writes of {unknown} unanswered tasks are too many to tell from wrong ones"));
    (verdict.tasks_checked, verdict.tasks_of_unknown_fate) = (tasks_checked, unknown);
    if !is_undecided || check.is_some() {
        verdict.check = outcome(check.as_slice());
    }
    if !is_undecided || !audit.is_empty() {
        verdict.audit = outcome(&audit);
    }
    Ok(Judged { verdict, runs: played.len(), audit_s })
}

fn not_done(why: &str) -> Verdict {
    Verdict {
        check: format!("not done, since {why}"),
        audit: format!("not done, since {why}"),
        check_depth: Depth::Shrunken,
        tasks_checked: 0,
        tasks_of_unknown_fate: 0,
        replies_not_compared: 0,
        clock_tolerance_ms: 0.0,
    }
}

impl Round {
    fn check_parts(&self) -> Result<()> {
        let first = &self.parts[0];
        let start_s = first.start_unix_us / SECOND_US;
        Share::check_whole(self.parts.iter().map(|part| part.share))
            .with_context(|| format!("the run that started at {start_s} is not whole"))?;
        ensure!(
            self.parts.iter().all(|part| part.script.is_same_as(&first.script)),
            "the parts that started at {start_s} played different things; all need the same flags, but for --part"
        );
        Ok(())
    }

    /// The whole world, and how long it took to read, by the latest audit of each share. One that began while
    /// somebody was still playing does not count.
    fn audit(&self) -> Option<(Survey, f64)> {
        let at_rest_us = self.parts.iter().map(|part| part.stay.left_unix_us).max().unwrap_or(0);
        let mut surveys: Vec<_> = self.surveys.iter().collect();
        surveys.retain(|(span, _)| span.began_unix_us + CLOCKS_APART_US >= at_rest_us);
        surveys.sort_by_key(|(span, _)| span.began_unix_us);
        let Survey { size, share: Share { of, .. }, .. } = surveys.last()?.1;
        let latest: BTreeMap<_, _> =
            surveys.into_iter().filter(|it| it.1.share.of == of).map(|it| (it.1.share.index, it)).collect();
        Share::check_whole(latest.values().map(|it| it.1.share)).ok()?;
        let mut whole = Survey::blank(size, Share::ALL);
        latest.values().for_each(|it| whole.absorb(&it.1));
        Some((whole, Span::seconds_of_all(latest.values().map(|it| it.0))?))
    }
}

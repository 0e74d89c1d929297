//! Judges a history twice: with our checkers, one for each promise, and with `adya`, which we did not write.

use std::fmt::Write;
use std::time::Duration;

use adya::{Opts, Valid, Workload};
use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use unzoned_cell::feed::TICK;
use unzoned_check::watching::{self, Watch};
use unzoned_check::{Answer, History, Task, busy, durability, minority, once, serializability, session};

/// Fails with all that any checker has found.
pub fn judge(history: &History) -> Result<()> {
    let ours = [
        durability::check,
        once::check,
        minority::check,
        busy::check,
        // A history with no order at all has none that follows the sessions either.
        |history: &History| serializability::check(history).and_then(|()| session::check(history)),
    ];
    let found = ours.iter().filter_map(|check| check(history).err().map(|anomaly| anomaly.to_string()));
    let found: Vec<String> = found.chain(by_adya(history).err().map(|error| error.to_string())).collect();
    ensure!(found.is_empty(), "{}", found.join("\n"));
    Ok(())
}

/// `is_finished` if the history ends by reading every list.
pub fn judge_watches(history: &History, watches: &[Watch], is_finished: bool) -> Result<()> {
    // Nothing says when a value left its node, so only their number can be held against the tick.
    watching::check(history, watches, 0)?;
    for Watch { key, sent, sights } in watches {
        let span = sights.last().map_or(0, |last| last.at - sent);
        let most = 1 + u128::from(span) / TICK.as_micros();
        ensure!(sights.len() as u128 <= most, "the watch of {key} had {} values in {span} µs", sights.len());
    }
    Ok(if is_finished { watching::check_lasting(history, watches) } else { Ok(()) }?)
}

/// Fails unless `adya` is sure that the history is strictly serializable.
pub fn by_adya(history: &History) -> Result<()> {
    let models = vec!["strict-serializable".into()];
    let options = Opts { models, timeout: Duration::from_secs(10), ..Opts::default() };
    let report = adya::check(&adya::History::from_json(&as_jepsen(history))?, Workload::ListAppend, &options);
    if report.valid != Valid::True {
        let example = report.anomalies.values().flatten().next().map_or("", |it| it.explanation.as_str());
        bail!("adya: {:?}\n{example}", report.anomaly_types);
    }
    Ok(())
}

/// The history in Jepsen's format, one operation to a line, as Elle also reads it.
///
/// A process there does one thing at a time, and a session here does not, so each task is a process.
pub fn as_jepsen(history: &History) -> String {
    let mut operations = Vec::new();
    for task in history.tasks.iter().filter(|task| !task.sent.is_empty()) {
        let (at, kind) = match task.outcome() {
            None => (u64::MAX, "info"),
            Some(heard) if task.own_reply().is_some() => (heard.at, "ok"),
            // Rejected, or given the reply of an earlier task with its id: it must leave no trace.
            Some(heard) => (heard.at, "fail"),
        };
        // At equal times invocations come first, which claims the least.
        operations.extend([(task.began(), false, "invoke", task), (at, true, kind, task)]);
    }
    operations.sort_by_key(|&(at, completes, ..)| (at, completes));
    let mut lines = String::new();
    for (_, _, kind, task) in operations {
        let line =
            json!({"type": kind, "f": "txn", "process": task.mark, "value": steps(task, kind == "ok")});
        writeln!(lines, "{line}").expect("writing to a string cannot fail");
    }
    lines
}

fn steps(task: &Task, with_values: bool) -> Vec<Value> {
    let reads = task.own_reply().into_iter().flat_map(|reply| &reply.reads);
    let reads = reads.map(|read| json!(["r", read.key, with_values.then_some(&read.marks)]));
    reads.chain(task.intends.iter().map(|key| json!(["append", key, task.mark]))).collect()
}

/// How much a history had in it to go wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    pub tasks: usize,
    pub committed: usize,
    pub unavailable: usize,
    /// Their players walked out.
    pub unanswered: usize,
    pub resent: usize,
    pub got_busy: usize,
    pub ids_repeated: usize,
    /// Sent during a split, and told `busy` by a node on its smaller side.
    pub refused_by_minority: usize,
}

impl Census {
    pub fn add(&mut self, history: &History) {
        for task in &history.tasks {
            self.tasks += 1;
            match task.outcome().map(|heard| &heard.answer) {
                Some(Answer::Committed(reply)) if reply.mark == task.mark => self.committed += 1,
                Some(Answer::Committed(_)) => self.ids_repeated += 1,
                Some(Answer::Rejected { code, .. }) => self.unavailable += usize::from(code == "unavailable"),
                Some(Answer::Busy) | None => self.unanswered += 1,
            }
            let refusals = || task.heard.iter().filter(|heard| heard.answer == Answer::Busy);
            let mut splits = history.splits.iter().filter(|split| split.from < task.began());
            self.resent += usize::from(task.sent.len() > 1);
            self.got_busy += refusals().take(1).count();
            self.refused_by_minority += usize::from(splits.any(|split| {
                refusals().any(|heard| heard.at < split.until && split.minority.contains(&heard.node))
            }));
        }
    }
}

impl std::fmt::Display for Census {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Census { tasks, committed, unavailable, unanswered, resent, got_busy, .. } = self;
        write!(
            f,
            "{tasks} tasks: {committed} committed, {} repeated an id, {unavailable} unavailable, \
             {unanswered} abandoned; {resent} were resent, {got_busy} got busy, {} of them from a minority",
            self.ids_repeated, self.refused_by_minority
        )
    }
}

//! One round of Tidefall: `tidefall-load run`, with its check and its audit, in a process of its own.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::task::JoinSet;

use crate::within;

/// The part of the report that matters here.
#[derive(Debug, Default, Deserialize)]
pub struct Outcome {
    pub tasks_checked: u64,
    pub committed: u64,
    pub unavailable: u64,
    pub resumes: u64,
    unanswered: u64,
    check: String,
    audit: String,
}

pub struct Round {
    /// Dropping it kills the process.
    running: JoinSet<Result<String>>,
    report: PathBuf,
}

pub struct Plan<'a> {
    /// The `chaos` program, which has `tidefall-load` in it.
    pub program: &'a Path,
    pub urls: &'a [String],
    pub players: u32,
    pub scenario: &'a str,
    pub seconds: u64,
    pub seed: u64,
}

impl Round {
    /// Seeds the world if it is empty, and returns when the players have connected.
    pub async fn start(plan: Plan<'_>, report: PathBuf) -> Result<Round> {
        let Plan { program, urls, players, scenario, seconds, seed } = plan;
        let flags = format!(
            "tidefall run --cluster {} --scenario {scenario} --players {players} --seconds {seconds} \
             --warm-up 0 --seed {seed} --patience 300 --processes 1 --check full",
            urls.join(",")
        );
        let mut command = Command::new(program);
        command.args(flags.split_whitespace()).arg("--report").arg(&report).kill_on_drop(true);
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(child.stderr.take().expect("it is piped")).lines();
        let mut said = String::new();
        while !said.contains("connecting ") {
            let line = within("Tidefall's players to connect", lines.next_line()).await??;
            said = line.with_context(|| format!("Tidefall could not start: {said}"))?;
        }
        let mut running = JoinSet::new();
        running.spawn(async move {
            while let Some(line) = lines.next_line().await? {
                said = line;
            }
            Ok(format!("{}: {said}", child.wait().await?))
        });
        Ok(Round { running, report })
    }

    /// Fails unless the check and the audit passed, and every task got its answer.
    pub async fn finish(mut self) -> Result<Outcome> {
        let ending = self.running.join_next().await.expect("it was started")??;
        let report = std::fs::read(&self.report).with_context(|| format!("Tidefall ended with {ending}"))?;
        let outcome: Outcome = serde_json::from_slice(&report)?;
        let Outcome { check, audit, unanswered, .. } = &outcome;
        ensure!(
            check == "passed" && audit == "passed",
            "Tidefall's check: {check}\nTidefall's audit: {audit}"
        );
        ensure!(*unanswered == 0, "no progress: {unanswered} of Tidefall's tasks were never answered");
        Ok(outcome)
    }
}

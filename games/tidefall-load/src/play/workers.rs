//! Players in several processes, for when one may not open enough connections.
//!
//! A worker is this same program. It is told its job and then the start, as JSON lines on its standard
//! input. It writes a pulse to its standard output once it is connected and often after that, and leaves
//! what was played in a file.

use std::io::{BufRead, BufReader, Lines, Write, stdin, stdout};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tempfile::TempDir;

use super::{Clock, Crowd, Job, Played, Players, Pulse};
use crate::part;

/// Open files that a process needs besides its players' connections.
const SPARE_FILES: u64 = 512;

/// Connects a job's players: in this process if they fit, or else in as few workers as it takes.
pub fn connect(job: &Job, processes: Option<u32>) -> Result<Box<dyn Players>> {
    let players = job.share.players(job.script.size()).len() as u64;
    let files = allow_files()?;
    // This process may also be watching each node.
    let spare = SPARE_FILES + job.urls.len() as u64;
    ensure!(
        files >= spare + SPARE_FILES / 2,
        "a process may open only {files} files; it needs {}",
        spare + SPARE_FILES / 2
    );
    let needed = players.div_ceil(files - spare).max(1) as u32;
    // A player who moves has two connections for a moment, and at the start many move at once.
    let processes = processes.unwrap_or((players + players / 4).div_ceil(files - spare).max(1) as u32);
    ensure!(
        processes >= needed,
        "a process may open only {files} files, so {players} players need --processes {needed} or more"
    );
    Ok(if processes == 1 {
        Box::new(Crowd::connect(job)?)
    } else {
        Box::new(Workers::connect(job, processes)?)
    })
}

/// Lets this process open as many files as its hard limit allows, and returns how many that is.
fn allow_files() -> Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot read the limit on open files")
}

/// The life of a worker.
pub fn serve(file: &Path) -> Result<()> {
    allow_files()?;
    let mut orders = stdin().lines();
    let mut order = || orders.next().context("the process that started this worker has gone");
    let crowd = Crowd::connect(&serde_json::from_str(&order()??)?)?;
    tell(stdout(), &Pulse::default())?;
    let clock = Clock::starting_at(serde_json::from_str(&order()??)?);
    let played = Box::new(crowd).play(clock, &mut |pulse| {
        if tell(stdout(), &pulse).is_err() {
            // Nobody is left to want the result.
            std::process::exit(1);
        }
    })?;
    part::save(file, &played)
}

fn tell(mut pipe: impl Write, message: &impl Serialize) -> Result<()> {
    Ok(writeln!(pipe, "{}", serde_json::to_string(message)?)?)
}

struct Workers {
    workers: Vec<Worker>,
    _files: TempDir,
}

struct Worker {
    process: Child,
    pulses: Lines<BufReader<ChildStdout>>,
    pulse: Pulse,
    file: PathBuf,
}

impl Worker {
    fn tell(&mut self, message: &impl Serialize) -> Result<()> {
        tell(self.process.stdin.as_mut().expect("its input is a pipe"), message)
    }

    /// Waits for its next pulse. False once it has ended.
    fn listen(&mut self) -> Result<bool> {
        let Some(line) = self.pulses.next() else {
            let status = self.process.wait()?;
            ensure!(status.success(), "a worker process failed ({status})");
            return Ok(false);
        };
        self.pulse = serde_json::from_str(&line?)?;
        Ok(true)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

impl Workers {
    fn connect(job: &Job, processes: u32) -> Result<Workers> {
        let files = TempDir::with_prefix("tidefall-load-")?;
        let mut workers = Vec::new();
        for share in job.share.split(processes) {
            let file = files.path().join(share.index.to_string());
            let mut command = Command::new(std::env::current_exe()?);
            command
                .arg("worker")
                .arg(&file)
                .args(crate::credentials::flags())
                .stdin(Stdio::piped())
                .stdout(Stdio::piped());
            let mut process = command.spawn().context("cannot start a worker process")?;
            let pulses = BufReader::new(process.stdout.take().expect("its output is a pipe")).lines();
            let mut worker = Worker { process, pulses, pulse: Pulse::default(), file };
            worker.tell(&Job { share, threads: job.threads.div_ceil(processes), ..job.clone() })?;
            workers.push(worker);
        }
        workers.iter_mut().try_for_each(|worker| worker.listen().map(drop))?;
        Ok(Workers { workers, _files: files })
    }
}

impl Players for Workers {
    fn play(mut self: Box<Self>, clock: Clock, report: &mut dyn FnMut(Pulse)) -> Result<Played> {
        self.workers.iter_mut().try_for_each(|worker| worker.tell(&clock.start_unix_us))?;
        while self.workers.iter_mut().try_fold(false, |any, worker| anyhow::Ok(worker.listen()? | any))? {
            report(self.workers.iter().fold(Pulse::default(), |sum, worker| sum + worker.pulse));
        }
        let mut played = Played::default();
        for worker in &self.workers {
            played.absorb(part::load(&worker.file)?);
        }
        Ok(played)
    }
}

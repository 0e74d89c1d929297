//! Server processes on loopback, each in a folder of its own.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

const PATIENCE: Duration = Duration::from_secs(30);

/// Dropping it ends them.
pub struct Servers {
    processes: Vec<Process>,
    dir: PathBuf,
}

/// Dropping it ends it.
pub struct Process(pub Child);

impl Servers {
    /// `command` is given the server's number.
    pub fn start(dir: &Path, count: usize, command: impl Fn(usize) -> Command) -> Result<Servers> {
        let mut processes = Vec::new();
        for number in 0..count {
            let home = dir.join(number.to_string());
            std::fs::create_dir(&home)?;
            let log = File::create(home.join("log"))?;
            let mut command = command(number);
            command.current_dir(home).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            processes.push(Process(command.spawn().with_context(|| format!("cannot run {command:?}"))?));
        }
        Ok(Servers { processes, dir: dir.into() })
    }

    /// Tries until it succeeds. If it never does, the error has the end of each server's log.
    pub fn patiently<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + PATIENCE;
        let logs = || (0..self.processes.len()).map(|number| self.last_words(number)).collect::<String>();
        loop {
            match attempt() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
                outcome => return outcome.with_context(logs),
            }
        }
    }

    fn last_words(&self, number: usize) -> String {
        let log = std::fs::read_to_string(self.dir.join(format!("{number}/log"))).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        format!("server {number}:\n{}\n", lines[lines.len().saturating_sub(5)..].join("\n"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

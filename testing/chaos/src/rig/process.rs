//! A node or etcd, kept running as a service manager would, except while a fault holds it down.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};

const LOG_LINES_SHOWN: usize = 12;

/// Killed when it is dropped.
pub struct Process {
    pub name: String,
    pub data: PathBuf,
    command: Command,
    child: Option<Child>,
    /// Whether its disk has given it a reason to stop by itself.
    pub may_stop: bool,
    /// How many cells it is told to lead.
    share: u8,
    /// Set while it is being drained: the share of the stranger that will get its place.
    pub heirs_share: Option<u8>,
}

/// What became of a process that was left to itself.
pub enum Fate {
    AsItWas,
    /// Its disk stopped it, and it has been started again.
    Revived,
    Drained {
        heirs_share: u8,
    },
}

impl Process {
    pub fn new(name: String, data: PathBuf, command: Command) -> Process {
        Process { name, data, command, child: None, may_stop: false, share: 0, heirs_share: None }
    }

    pub fn share(&self) -> u8 {
        self.share
    }

    /// From its next start.
    pub fn set_share(&mut self, share: u8) {
        self.share = share;
        self.command.env("UNZONED_CELLS_PER_NODE", share.to_string());
    }

    pub fn start(&mut self) -> Result<()> {
        if self.child.is_none() {
            let log = File::options().create(true).append(true).open(self.log())?;
            let child = self.command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
            self.child = Some(child.with_context(|| format!("cannot run {:?}", self.command.get_program()))?);
        }
        Ok(())
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // Until we wait for it, even a dead child keeps its pid.
            kill_process(Pid::from_child(child), signal).expect("the process is ours");
        }
    }

    /// Leaves it down. The caller waits for the child to go.
    pub fn stop(&mut self, signal: Signal) -> Option<Child> {
        self.signal(signal);
        self.child.take()
    }

    /// Starts it again if it has stopped by itself, unless it has been drained. It must have had a reason.
    pub fn revive(&mut self) -> Result<Fate> {
        let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() else {
            return Ok(Fate::AsItWas);
        };
        self.child = None;
        let has_left = matches!(status.code(), Some(0 | 1)) && self.times_logged("has left its cluster") > 0;
        if let Some(heirs_share) = self.heirs_share.filter(|_| has_left) {
            return Ok(Fate::Drained { heirs_share });
        }
        if !self.may_stop || status.code() != Some(1) {
            bail!("{} stopped by itself ({status}). {}", self.name, self.last_words());
        }
        self.start().map(|()| Fate::Revived)
    }

    /// Over all its lives.
    pub fn times_logged(&self, words: &str) -> usize {
        String::from_utf8_lossy(&fs::read(self.log()).unwrap_or_default()).matches(words).count()
    }

    pub fn last_words(&self) -> String {
        let log = fs::read(self.log()).unwrap_or_default();
        let text = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = text.lines().collect();
        let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        format!("The end of {}:\n  {last}", self.log().display())
    }

    pub fn pid(&self) -> u32 {
        self.child.as_ref().map_or(0, Child::id)
    }

    fn log(&self) -> PathBuf {
        self.data.with_extension("log")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(mut child) = self.stop(Signal::KILL) {
            // If it cannot be waited for, it has gone.
            let _ = child.wait();
        }
    }
}

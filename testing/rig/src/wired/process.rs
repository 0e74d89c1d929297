//! A node or etcd, kept running as a service manager would, except while a fault holds it down.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::{Daemon, log};

const LOG_LINES_SHOWN: usize = 12;

/// Killed when it is dropped.
pub struct Process {
    pub name: String,
    pub data: PathBuf,
    command: Command,
    daemon: Option<Daemon>,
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
        Process { name, data, command, daemon: None, may_stop: false, share: 0, heirs_share: None }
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
        if self.daemon.is_none() {
            let log = self.log();
            self.daemon = Some(Daemon::start(&mut self.command, log)?);
        }
        Ok(())
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(Daemon { child, .. }) = &self.daemon {
            // Until we wait for it, even a dead child keeps its pid.
            kill_process(Pid::from_child(child), signal).expect("the process is ours");
        }
    }

    /// Leaves it down. The caller waits for the child to go.
    pub fn stop(&mut self, signal: Signal) -> Option<Daemon> {
        self.signal(signal);
        self.daemon.take()
    }

    /// Starts it again if it has stopped by itself, unless it has been drained. It must have had a reason.
    pub fn revive(&mut self) -> Result<Fate> {
        let Some(status) = self.daemon.as_mut().map(|it| it.child.try_wait()).transpose()?.flatten() else {
            return Ok(Fate::AsItWas);
        };
        self.daemon = None;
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
        log::read(&self.log()).matches(words).count()
    }

    pub fn last_words(&self) -> String {
        log::end(&self.log(), LOG_LINES_SHOWN)
    }

    pub fn pid(&self) -> u32 {
        self.daemon.as_ref().map_or(0, |it| it.child.id())
    }

    fn log(&self) -> PathBuf {
        self.data.with_extension("log")
    }
}

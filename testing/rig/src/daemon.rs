//! One process that runs beside a test.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::{Patience, log};

/// Killed when it is dropped. Its log is shown if the test is failing.
pub struct Daemon {
    pub(crate) child: Child,
    log: PathBuf,
}

/// For a process whose output goes elsewhere.
impl From<Child> for Daemon {
    fn from(child: Child) -> Daemon {
        Daemon { child, log: PathBuf::new() }
    }
}

impl Daemon {
    /// Of its own waits.
    pub const PATIENCE: Patience =
        Patience { limit: Duration::from_secs(90), pause: |_| Duration::from_millis(20) };
    const LOG_LINES_SHOWN: usize = 200;

    pub fn start(command: &mut Command, log: PathBuf) -> Result<Daemon> {
        let child = log::attach(command, &log)?.spawn();
        Ok(Daemon { child: child.with_context(|| format!("cannot run {:?}", command.get_program()))?, log })
    }

    pub fn log(&self) -> String {
        log::read(&self.log)
    }

    /// Waits for a line with these words, since a node's log is written by a thread of its own.
    pub async fn logged(&self, words: &str) -> String {
        let find = || self.log().lines().find(|line| line.contains(words)).map(String::from);
        Daemon::PATIENCE.until(&format!("{words:?} to be logged"), async || find().is_some()).await.unwrap();
        find().unwrap()
    }

    pub fn open_files(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.child.id())).unwrap().count()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub async fn ending(&mut self) -> ExitStatus {
        Daemon::PATIENCE.until("a process to end", async || !self.is_running()).await.unwrap();
        self.child.wait().unwrap()
    }

    /// Returns once none of its threads runs.
    pub async fn pause(&self) {
        self.signal("STOP");
        let threads = || fs::read_dir(format!("/proc/{}/task", self.child.id())).unwrap().flatten();
        let is_stopped =
            |it: fs::DirEntry| fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "));
        Daemon::PATIENCE.until("a process to pause", async || threads().all(is_stopped)).await.unwrap();
    }

    /// Sends a signal, such as `STOP`.
    pub fn signal(&self, name: &str) {
        signal(self.child.id(), name);
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        // If it cannot be killed or waited for, it has gone.
        _ = self.child.kill();
        _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("{}", log::end(&self.log, Daemon::LOG_LINES_SHOWN));
        }
    }
}

pub(crate) fn signal(pid: u32, name: &str) {
    let kill = format!("kill -{name} {pid}");
    assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success(), "`{kill}` failed");
}

/// An etcd of one member, with these two URLs.
pub fn etcd(client: &str, peer: &str, data: &Path) -> Command {
    let mut command = Command::new(std::env::var_os("UNZONED_ETCD_BIN").unwrap_or("etcd".into()));
    command.args(["--listen-client-urls", client, "--advertise-client-urls", client]);
    command.args(["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]);
    command
        .args(["--initial-cluster", &format!("default={peer}"), "--logger", "zap", "--data-dir"])
        .arg(data);
    command
}

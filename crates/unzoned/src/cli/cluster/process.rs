//! Finds, starts and stops the processes of a local cluster.
//!
//! A process is known by the data folder on its command line, never by a stored pid: a node that was
//! started again by hand has a new pid, and its old one may now be a stranger's.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use sysinfo::{Process, ProcessRefreshKind, ProcessesToUpdate, Signal, System, UpdateKind};
use unzoned_control::local::ClusterFile;

use super::commands;
use crate::cli::{notes, ports};

/// How long a process gets to obey each signal. A node hands over its work first.
const GRACE: Duration = Duration::from_secs(25);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_LINES_SHOWN: usize = 8;

/// A node, or etcd.
#[derive(Clone, Debug)]
pub(super) struct Service {
    pub name: String,
    pub data: PathBuf,
    data_flag: &'static str,
    command: Vec<String>,
}

impl Service {
    /// etcd first, and then the nodes.
    pub fn all(file: &ClusterFile) -> Vec<Service> {
        let new = |name: &str, data: &PathBuf, data_flag, command: &Vec<String>| Service {
            name: name.into(),
            data: data.clone(),
            data_flag,
            command: command.clone(),
        };
        let etcd = file.etcd.iter().map(|etcd| new("etcd", &etcd.data, "--data-dir", &etcd.command));
        etcd.chain(file.nodes.iter().map(|node| new(&node.name, &node.data, "--data", &node.command)))
            .collect()
    }

    pub fn log(&self) -> PathBuf {
        self.data.with_extension("log")
    }

    /// Starts it apart from our terminal, to run on after we have gone.
    pub fn start(&self) -> anyhow::Result<Started> {
        let name = &self.name;
        if let Some(taken) = commands::listens_on(&self.command).find(|&port| !ports::becomes_free(port)) {
            bail!("{name} cannot start, because another program listens on {taken}: stop that program");
        }
        notes::prepare(&self.command);
        let log = File::options().create(true).append(true).open(self.log());
        let log = log.with_context(|| format!("cannot write to {}", self.log().display()))?;
        let log_start = log.metadata()?.len();
        let (program, arguments) = self.command.split_first().context("cluster.json has an empty command")?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("cannot run {program}"))?;
        Ok(Started { service: self.clone(), child, log_start })
    }

    fn is(&self, process: &Process) -> bool {
        process.cmd().windows(2).any(|pair| pair[0] == self.data_flag && pair[1] == self.data)
    }
}

/// A process that we started ourselves.
pub(super) struct Started {
    pub service: Service,
    pub child: Child,
    log_start: u64,
}

impl Started {
    /// Fails, with the process's last words, if it has ended.
    pub fn check(&mut self) -> anyhow::Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        bail!("{} stopped ({status}). {}", self.service.name, self.last_words())
    }

    pub fn last_words(&self) -> String {
        let mut bytes = Vec::new();
        // With no log to read there are just fewer words.
        let _ = File::open(self.service.log())
            .and_then(|mut log| log.seek(SeekFrom::Start(self.log_start)).and(log.read_to_end(&mut bytes)));
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().collect();
        let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        format!("The end of {}:\n  {last}", self.service.log().display())
    }
}

/// The machine's processes, at one moment.
pub(super) struct Census(System);

impl Census {
    pub fn take() -> Census {
        let mut system = System::new();
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
        system.refresh_processes_specifics(ProcessesToUpdate::All, true, wanted);
        Census(system)
    }

    /// If it was started through a wrapper such as `strace`, the pid of the innermost process.
    pub fn pid(&self, service: &Service) -> Option<u32> {
        self.processes(service).min_by_key(|process| process.cmd().len()).map(|it| it.pid().as_u32())
    }

    fn processes(&self, service: &Service) -> impl Iterator<Item = &Process> {
        self.0.processes().values().filter(|process| service.is(process))
    }
}

/// Stops these services, by force if need be, and says how many were running.
pub(super) fn stop(services: &[Service]) -> anyhow::Result<usize> {
    let census = Census::take();
    let running: Vec<&Service> = services.iter().filter(|service| census.pid(service).is_some()).collect();
    // A paused process acts on SIGTERM only once it runs again.
    let stopped = signal(&running, &[Signal::Term, Signal::Continue]) || signal(&running, &[Signal::Kill]);
    ensure!(stopped, "some of the cluster's processes will not stop: do they belong to another user?");
    // So that they can be started again as soon as we return.
    running.iter().flat_map(|service| commands::listens_on(&service.command)).all(ports::becomes_free);
    Ok(running.len())
}

/// True once all have gone.
fn signal(services: &[&Service], signals: &[Signal]) -> bool {
    let census = Census::take();
    for process in services.iter().flat_map(|service| census.processes(service)) {
        for &signal in signals {
            process.kill_with(signal);
        }
    }
    let give_up = Instant::now() + GRACE;
    while Instant::now() < give_up {
        let census = Census::take();
        if services.iter().all(|service| census.pid(service).is_none()) {
            return true;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    false
}

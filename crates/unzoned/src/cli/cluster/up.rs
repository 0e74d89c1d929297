//! `cluster up`: starts whatever is not running, and waits until every node serves.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::value_parser;
use unzoned_api::host::Logic;
use unzoned_control::Policy;
use unzoned_control::local::{ClusterFile, NodeEntry, SecretsFolder};

use super::commands::{self, Shape};
use super::delays::Delays;
use super::drained;
use super::process::{Census, Service, Started};
use crate::cli::admin::Admin;
use crate::cli::disaster::{Found, Restoring};
use crate::cli::folder::Folder;
use crate::cli::notes::Relocation;
use crate::cli::ports::Ports;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(in crate::cli) struct Up {
    /// The cluster's folder. If it holds a cluster already, that world is started again
    #[arg(long)]
    dir: PathBuf,
    /// How many nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=500))]
    nodes: Option<u16>,
    /// How many replicas each cell has, once there are that many nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    replicas: Option<u16>,
    /// How many cells each node leads [default: 1 to 4, by its share of the cores]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    cells_per_node: Option<u16>,
    /// Deal the nodes into this many zones
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    zones: Option<u16>,
    /// Use TLS and tokens everywhere, as a real cluster does. They are made in DIR/secrets
    #[arg(long)]
    secure: bool,
    #[command(flatten)]
    restoring: Restoring,
    #[command(flatten)]
    relocation: Relocation,
    /// How long to wait for the nodes to serve
    #[arg(long, default_value_t = 180, value_name = "SECONDS")]
    timeout_s: u32,
    /// More flags for every node (see `node --help`). They are kept until others are given
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_flags: Vec<String>,
    #[command(flatten)]
    delays: Delays,
}

impl Up {
    pub fn run(self, game: &dyn Logic) -> anyhow::Result<()> {
        let folder = Folder::lock(&self.dir)?;
        let mut ports = Ports::default();
        let existing = super::load(&folder)?;
        let is_new = existing.is_none();
        let mut file = match existing {
            Some(file) => self.reuse(file, &folder, &mut ports)?,
            None => commands::new_cluster(&folder.path, self.shape(), &mut ports)?,
        };
        if self.secure && is_new {
            super::secure::begin(&folder.path, &self.node_flags)?;
        }
        ensure!(
            !self.secure || SecretsFolder::find(&folder.path).is_some(),
            "the cluster in {} was made without --secure: leave that out, or choose another --dir",
            folder.path.display()
        );
        let are_delays_new = self.delays.apply(&mut file);
        commands::set_programs(&mut file, &self.node_flags)?;
        let config = file.nodes.first().and_then(|node| crate::cli::node_config(&node.command).ok());
        let renamed = config.as_ref().and_then(|config| config.game.as_deref());
        let backup = self.restoring.prepare(&folder.path, is_new, renamed.unwrap_or(game.game()))?;
        if is_new && backup.is_some() {
            commands::await_restore(&mut file);
        }

        let mut started = Vec::new();
        if let Err(error) = self.launch(&mut file, &folder, is_new, backup.as_ref(), &mut started) {
            undo(&folder, &file, started, is_new);
            return Err(error);
        }
        file.nodes.iter().for_each(print);
        if let Some(delays) = config.and_then(|config| config.simulated_delays()) {
            say!("Simulated delays: {delays}");
        }
        let is_started = |node: &NodeEntry| started.iter().any(|process| process.service.name == node.name);
        if are_delays_new && !file.nodes.iter().all(is_started) {
            say!("Nodes that were running keep the delays that they had, until `cluster restart`");
        }
        say!("The cluster is serving. Stop it with `cluster down --dir {}`", self.dir.display());
        Ok(())
    }

    fn launch(
        &self,
        file: &mut ClusterFile,
        folder: &Folder,
        is_new: bool,
        backup: Option<&Found>,
        started: &mut Vec<Started>,
    ) -> anyhow::Result<()> {
        if is_new {
            unzoned_control::order_world(&file.nodes[0].data, file.nodes.len().try_into()?)?;
        }
        if let Some(backup) = backup {
            launch_until("world", file, folder, |_| true, self.timeout_s, started)?;
            let nodes: Vec<String> = file.nodes.iter().map(|node| node.admin.clone()).collect();
            Restoring::finish(&folder.path, &nodes, backup, Duration::from_secs(self.timeout_s.into()))?;
        }
        // A node that is being drained must run, but it never gets ready, and stops by itself.
        let leaving = drained::leaving(file);
        start_missing(file, |_| true, started)?;
        launch(file, folder, |name| !leaving.iter().any(|it| it == name), self.timeout_s, started)
    }

    fn shape(&self) -> Shape {
        let usual = Policy::default();
        let nodes = self.nodes.unwrap_or(usual.nodes as u16);
        // With no network between the nodes, more cells cost little, and share the work among more threads.
        let cores = std::thread::available_parallelism().map_or(1, usize::from) / usize::from(nodes);
        let cells_per_node = cores.div_ceil(3).clamp(1, 4) as u16;
        Shape {
            nodes,
            replicas: self.replicas.unwrap_or(usual.replicas as u16),
            cells_per_node: self.cells_per_node.unwrap_or(cells_per_node),
            zones: self.zones.unwrap_or(0),
        }
    }

    fn reuse(
        &self,
        mut file: ClusterFile,
        folder: &Folder,
        ports: &mut Ports,
    ) -> anyhow::Result<ClusterFile> {
        let last = file.nodes.first().map(|node| node.data.clone()).unwrap_or_default();
        if commands::relocate(&mut file, &folder.path) {
            if self.relocation.is_copy(&folder.path, &last)? {
                commands::assign_notes(&mut file)?;
            }
            // An original may be running, whatever the user has said.
            commands::assign_ports(&mut file, ports)?;
        }
        drained::forget(&mut file, folder)?;
        let shape = Shape::of(&file);
        for (flag, wanted, actual) in [
            ("--nodes", self.nodes, shape.nodes),
            ("--replicas", self.replicas, shape.replicas),
            ("--cells-per-node", self.cells_per_node, shape.cells_per_node),
            ("--zones", self.zones.map(|zones| zones.min(shape.nodes)), shape.zones),
        ] {
            ensure!(
                wanted.is_none_or(|wanted| wanted == actual),
                "the cluster in {} was made with {flag} {actual}: leave {flag} out to start it again, \
                 or choose another --dir for a new world",
                folder.path.display()
            );
        }
        Ok(file)
    }
}

pub(super) fn print(node: &NodeEntry) {
    say!("{:<4} {}  {}  pid {}", node.name, node.url, node.admin, node.pid);
}

/// Starts those of the `chosen` processes that are not running, and waits until the nodes among them serve.
pub(super) fn launch(
    file: &mut ClusterFile,
    folder: &Folder,
    chosen: impl Fn(&str) -> bool,
    timeout_s: u32,
    started: &mut Vec<Started>,
) -> anyhow::Result<()> {
    launch_until("readyz", file, folder, chosen, timeout_s, started)
}

/// The same, but it is enough that they serve this page.
pub(super) fn launch_until(
    page: &str,
    file: &mut ClusterFile,
    folder: &Folder,
    chosen: impl Fn(&str) -> bool,
    timeout_s: u32,
    started: &mut Vec<Started>,
) -> anyhow::Result<()> {
    let admin = Admin::of_folder(&folder.path)?;
    let give_up = Instant::now() + Duration::from_secs(timeout_s.into());
    let mut saved = None;
    loop {
        // Every time round, since a process that seemed to be running may have been on its way out.
        start_missing(file, &chosen, started)?;
        if saved.replace(file.clone()).as_ref() != Some(file) {
            file.save(&folder.path)?;
        }
        let nodes = || file.nodes.iter().filter(|node| chosen(&node.name));
        let ready = admin.serving(page, nodes().map(|node| &node.admin));
        started.iter_mut().filter(|process| chosen(&process.service.name)).try_for_each(Started::check)?;
        let Some((late, _)) = nodes().zip(ready).find(|(_, ready)| !ready) else { return Ok(()) };
        if Instant::now() >= give_up {
            let ours = started.iter().find(|process| process.service.name == late.name);
            let hint = ours.map_or("It was running already: is it paused?".into(), Started::last_words);
            bail!("{} does not serve after {timeout_s} s. {hint}", late.name);
        }
        super::alone::vouch_once_all_are_heard(&admin, file)?;
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Brings the pids in `file` up to date.
fn start_missing(
    file: &mut ClusterFile,
    chosen: impl Fn(&str) -> bool,
    started: &mut Vec<Started>,
) -> anyhow::Result<()> {
    let (services, census) = (Service::all(file), Census::take());
    let etcd_pid = file.etcd.iter_mut().map(|etcd| &mut etcd.pid);
    for (service, pid) in services.iter().zip(etcd_pid.chain(file.nodes.iter_mut().map(|node| &mut node.pid)))
    {
        if !chosen(&service.name) || started.iter().any(|process| process.service.name == service.name) {
            continue;
        }
        if let Some(running) = census.pid(service) {
            *pid = running;
        } else {
            let process = service.start()?;
            *pid = process.child.id();
            started.push(process);
        }
    }
    Ok(())
}

/// Ends what we started, unless it is a new world that may have opened. Of one that was never founded, only the logs are left.
fn undo(folder: &Folder, file: &ClusterFile, started: Vec<Started>, is_new: bool) {
    let is_founded = || file.nodes.iter().any(|node| unzoned_control::has_joined(&node.data).unwrap_or(true));
    if is_new && is_founded() {
        return unzoned_node::remark!(
            "The world has been founded, so its nodes are left running. Run `cluster up` again, or `cluster down --dir {}`",
            folder.path.display()
        );
    }
    // The error that brought us here is the one to report.
    for mut process in started {
        let _ = process.child.kill().and_then(|()| process.child.wait());
    }
    if is_new && !is_founded() {
        Service::all(file).iter().for_each(|service| drop(fs::remove_dir_all(&service.data)));
        let _ = fs::remove_file(ClusterFile::path(&folder.path));
    }
}

//! `cluster add`, `cluster drain` and `cluster restart`: changes to a local cluster while it serves.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::value_parser;
use unzoned_cell::Role;
use unzoned_control::local::{Addresses, ClusterFile};

use super::process::{self, Service};
use super::{commands, open_in_place, up};
use crate::cli::admin::Admin;
use crate::cli::drain::drain;
use crate::cli::ports::Ports;

const TIMEOUT_S: u32 = 180;
/// A restart goes on to the next node after this long, even if some cells are not led where they should be.
const LEADS_RETURN_WITHIN: Duration = Duration::from_secs(20);
const READY_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(in crate::cli) struct Add {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// How many nodes to add
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u16).range(1..=500))]
    nodes: u16,
    /// How many cells each should lead [default: as many as the first node]
    #[arg(long, value_name = "N")]
    cells_per_node: Option<u16>,
}

#[derive(clap::Args)]
pub(in crate::cli) struct Drain {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// The nodes. Several at once are quicker than one by one
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
}

#[derive(clap::Args)]
pub(in crate::cli) struct Restart {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    /// More flags for every node, in place of those that were given before
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_flags: Vec<String>,
}

impl Add {
    pub fn run(self) -> anyhow::Result<()> {
        let (folder, mut file) = open_in_place(&self.dir)?;
        let (before, mut ports) = (file.clone(), Ports::default());
        let admin = Admin::of_folder(&folder.path)?;
        ensure!(
            admin.serving("world", file.nodes.iter().map(|node| &node.admin)).contains(&true),
            "the cluster in {} is not serving: start it with `cluster up`",
            folder.path.display()
        );
        for _ in 0..self.nodes {
            commands::add_node(&mut file, &folder.path, self.cells_per_node, &mut ports)?;
        }
        super::secure::lock_up(&mut file)?;
        let names: Vec<_> = file.nodes[before.nodes.len()..].iter().map(|node| node.name.clone()).collect();
        // If this fails they stay in the file, since they may have joined, and be given replicas.
        // They are ready only once those have caught up, which in a large world takes far longer.
        let is_new = |name: &str| names.iter().any(|it| it == name);
        up::launch_until("world", &mut file, &folder, is_new, TIMEOUT_S, &mut Vec::new())?;
        file.nodes[before.nodes.len()..].iter().for_each(up::print);
        println!("Serving. They take their shares over the next minutes: see `status`");
        Ok(())
    }
}

impl Drain {
    pub fn run(self) -> anyhow::Result<()> {
        let (folder, mut file) = open_in_place(&self.dir)?;
        drain(&Admin::of_folder(&folder.path)?, Addresses::from(&file).admin, &self.names)?;
        let mut drained = Service::all(&file);
        drained.retain(|service| service.name != "etcd" && self.names.contains(&service.name));
        process::stop(&drained)?;
        file.nodes.retain(|node| !self.names.contains(&node.name));
        file.save(&folder.path)?;
        for Service { data, .. } in drained.iter().filter(|service| service.data.exists()) {
            std::fs::remove_dir_all(data).with_context(|| format!("cannot remove {}", data.display()))?;
        }
        Ok(())
    }
}

impl Restart {
    pub fn run(self) -> anyhow::Result<()> {
        let (folder, mut file) = open_in_place(&self.dir)?;
        let (admin, mut upgraded) = (Admin::of_folder(&folder.path)?, file.clone());
        commands::set_programs(&mut upgraded, &self.node_flags)?;
        for (at, node) in upgraded.nodes.into_iter().enumerate() {
            let name = node.name.clone();
            if let Some(other) = not_ready(&admin, &file, &name) {
                bail!(
                    "{other} is not ready, so stopping {name} could cost a cell its majority. Run `cluster up` first"
                );
            }
            process::stop(&Service::all(&file)[1 + at..=1 + at])?;
            let old = std::mem::replace(&mut file.nodes[at], node);
            if let Err(error) = up::launch(&mut file, &folder, |it| it == name, TIMEOUT_S, &mut Vec::new()) {
                process::stop(&Service::all(&file)[1 + at..=1 + at])?;
                file.nodes[at] = old;
                up::launch(&mut file, &folder, |it| it == name, TIMEOUT_S, &mut Vec::new())
                    .with_context(|| format!("{name} did not start as it was either, after: {error:#}"))?;
                return Err(
                    error.context(format!("{name} runs as it did before, and the rest are untouched"))
                );
            }
            let give_up = Instant::now() + LEADS_RETURN_WITHIN;
            while !leads_its_own(&admin, &file, at) && Instant::now() < give_up {
                std::thread::sleep(Duration::from_millis(100));
            }
            up::print(&file.nodes[at]);
        }
        println!("Every node has been restarted");
        Ok(())
    }
}

/// Another node than `name`, if one stays not ready for longer than an election explains.
fn not_ready<'a>(admin: &Admin, file: &'a ClusterFile, name: &str) -> Option<&'a str> {
    let (others, began) = (|| file.nodes.iter().filter(|node| node.name != name), Instant::now());
    loop {
        let ready = admin.readiness(others().map(|node| &node.admin));
        let (late, _) = others().zip(ready).find(|(_, ready)| !ready)?;
        if began.elapsed() > READY_WITHIN {
            return Some(&late.name);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn leads_its_own(admin: &Admin, file: &ClusterFile, at: usize) -> bool {
    let address = &file.nodes[at].admin;
    let (Ok(map), Some(Ok(status))) =
        (admin.map(address), admin.statuses(std::slice::from_ref(address)).pop())
    else {
        return false;
    };
    let is_its_own = |cell| map.cells.get(cell).is_some_and(|wish| wish.seats.first() == Some(&status.id));
    status.replicas.iter().all(|replica| replica.role == Role::Leader || !is_its_own(&replica.cell))
}

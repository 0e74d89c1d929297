//! `cluster add`, `cluster drain` and `cluster restart`: changes to a local cluster while it serves.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::value_parser;
use unzoned_cell::Role;
use unzoned_control::local::{Addresses, ClusterFile};

use super::process::{self, Service};
use super::{commands, drained, open_in_place, up};
use crate::cli::admin::Admin;
use crate::cli::drain::drain;
use crate::cli::folder::Folder;
use crate::cli::ports::Ports;
use crate::cli::turn::await_turn;

const TIMEOUT_S: u32 = 180;
/// A restart goes on to the next nodes after this long, even if some cells are not led where they should be.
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
        drained::forget(&mut file, &folder)?;
        let (before, mut ports) = (file.clone(), Ports::default());
        let admin = Admin::of_folder(&folder.path)?;
        ensure!(
            is_serving(&admin, &file),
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
        say!("Serving. They take their shares over the next minutes: see `status`");
        Ok(())
    }
}

impl Drain {
    pub fn run(self) -> anyhow::Result<()> {
        let (folder, mut file) = open_in_place(&self.dir)?;
        let admin = Admin::of_folder(&folder.path)?;
        if !is_serving(&admin, &file) {
            let gone = drained::forget(&mut file, &folder)?;
            if self.names.iter().all(|name| gone.contains(name)) {
                return Ok(());
            }
        }
        drain(&admin, Addresses::from(&file).admin, &self.names)?;
        let mut drained = Service::all(&file);
        drained.retain(|service| service.name != "etcd" && self.names.contains(&service.name));
        process::stop(&drained)?;
        file.nodes.retain(|node| !self.names.contains(&node.name));
        file.save(&folder.path)?;
        drained.iter().filter(|service| service.data.exists()).try_for_each(|service| remove(&service.data))
    }
}

/// Removes the folder of a drained node, unless it may have the last copy of tasks.
fn remove(data: &Path) -> anyhow::Result<()> {
    let preserved = data.join(unzoned_node::PRESERVED);
    match fs::read_dir(&preserved).map(Iterator::count).map_err(|error| error.kind()) {
        Ok(0) | Err(ErrorKind::NotFound) => {
            fs::remove_dir_all(data).with_context(|| format!("cannot remove {}", data.display()))?
        }
        _ => say!(
            "The folder {} stays, for the copies in {}. See \"Data that is preserved\" in docs/operate/recovery.md",
            data.display(),
            preserved.display()
        ),
    }
    Ok(())
}

impl Restart {
    pub fn run(self) -> anyhow::Result<()> {
        let (folder, mut file) = open_in_place(&self.dir)?;
        drained::forget(&mut file, &folder)?;
        let (admin, mut upgraded) = (Admin::of_folder(&folder.path)?, file.clone());
        commands::set_programs(&mut upgraded, &self.node_flags)?;
        let mut waiting = Vec::from_iter(file.nodes.iter().map(|node| node.name.clone()));
        while !waiting.is_empty() {
            let turn = await_turn(&admin, &Addresses::from(&file), &waiting, READY_WITHIN)?;
            waiting.retain(|name| !turn.contains(name));
            let (before, names) = (file.clone(), turn.join(", "));
            if let Err(error) = restart(&mut file, &folder, &turn, &upgraded) {
                restart(&mut file, &folder, &turn, &before)
                    .with_context(|| format!("{names} did not start as it was either, after: {error:#}"))?;
                return Err(
                    error.context(format!("{names} runs as it did before, and the rest are untouched"))
                );
            }
            let give_up = Instant::now() + LEADS_RETURN_WITHIN;
            for (at, node) in file.nodes.iter().enumerate().filter(|(_, node)| turn.contains(&node.name)) {
                while !leads_its_own(&admin, &file, at) && Instant::now() < give_up {
                    std::thread::sleep(Duration::from_millis(100));
                }
                up::print(node);
            }
        }
        say!("Every node has been restarted");
        Ok(())
    }
}

fn is_serving(admin: &Admin, file: &ClusterFile) -> bool {
    admin.serving("world", file.nodes.iter().map(|node| &node.admin)).contains(&true)
}

/// Stops these nodes, and starts them with the commands that they have in `like`.
fn restart(
    file: &mut ClusterFile,
    folder: &Folder,
    names: &[String],
    like: &ClusterFile,
) -> anyhow::Result<()> {
    let is_named = |name: &str| names.iter().any(|it| it == name);
    process::stop(&Vec::from_iter(Service::all(file).into_iter().filter(|it| is_named(&it.name))))?;
    for (node, like) in file.nodes.iter_mut().zip(&like.nodes).filter(|(node, _)| is_named(&node.name)) {
        node.clone_from(like);
    }
    up::launch(file, folder, is_named, TIMEOUT_S, &mut Vec::new())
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

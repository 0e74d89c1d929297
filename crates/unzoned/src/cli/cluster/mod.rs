//! `cluster`: etcd and several nodes, as processes on this machine.
//!
//! The cluster's folder holds `cluster.json`, and a data folder and a log for each process.

mod alone;
mod commands;
mod delays;
mod drained;
mod process;
mod reshape;
mod secure;
mod up;

use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use unzoned_api::host::Logic;
use unzoned_control::ControlError;
use unzoned_control::local::ClusterFile;

use super::folder::Folder;
use process::Service;

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Start a new cluster, or whatever is not running of an old one. Returns when all nodes serve
    Up(up::Up),
    /// Add nodes to a cluster that is serving. Returns when they serve too
    Add(reshape::Add),
    /// Take nodes out of a cluster for good. Returns when they hold nothing and have stopped
    Drain(reshape::Drain),
    /// Restart the nodes one by one on this program, while the cluster serves
    Restart(reshape::Restart),
    /// Stop a cluster. Its world stays in its folder
    Down {
        /// The cluster's folder
        #[arg(long)]
        dir: PathBuf,
    },
}

impl Command {
    pub fn run(self, game: &dyn Logic) -> anyhow::Result<()> {
        match self {
            Command::Up(up) => up.run(game),
            Command::Add(add) => add.run(),
            Command::Drain(drain) => drain.run(),
            Command::Restart(restart) => restart.run(),
            Command::Down { dir } => down(&dir),
        }
    }
}

fn open(dir: &Path) -> anyhow::Result<(Folder, ClusterFile)> {
    let no_cluster = format!("{} holds no cluster: give the --dir of `cluster up`", dir.display());
    ensure!(ClusterFile::path(dir).exists(), no_cluster);
    let folder = Folder::lock(dir)?;
    let Some(file) = load(&folder)? else { bail!(no_cluster) };
    Ok((folder, file))
}

/// The same, for a command that acts on the running cluster.
fn open_in_place(dir: &Path) -> anyhow::Result<(Folder, ClusterFile)> {
    let (folder, mut file) = open(dir)?;
    ensure!(!commands::relocate(&mut file, &folder.path), ControlError::Copied(folder.path));
    Ok((folder, file))
}

fn down(dir: &Path) -> anyhow::Result<()> {
    let (folder, mut file) = open(dir)?;
    // The file of a copied folder names the original's processes, which are not ours to stop.
    commands::relocate(&mut file, &folder.path);
    // etcd goes last, because it waits for its clients to hang up.
    let services = Service::all(&file);
    let (etcd, nodes) = services.split_at(1);
    let stopped = process::stop(nodes)? + process::stop(etcd)?;
    say!("Stopped {stopped} processes. The world stays in {}", folder.path.display());
    Ok(())
}

fn load(folder: &Folder) -> anyhow::Result<Option<ClusterFile>> {
    let file = ClusterFile::load(&folder.path)?;
    ensure!(
        file.as_ref().is_none_or(|file| file.etcd.is_some()),
        "{} holds the world of `dev`, not a cluster: run `dev` on it, or choose another --dir",
        folder.path.display()
    );
    Ok(file)
}
